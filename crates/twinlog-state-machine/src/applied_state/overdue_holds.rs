//! The restored holds whose original deadline had passed when the restore opened their group (X19).
//!
//! The lost cluster may have captured such a hold after the snapshot, so it stays open. It may also have expired it, and
//! applied a payment that spends its amount. The holds that had expired before a payment have earlier deadlines than
//! those that were captured after it. So the repeat of the payment may expire the earliest ones, until it fits.

use std::collections::BTreeMap;

use twinlog_core::{DecodeError, Decoder, put_prefixed_bytes, put_signed_varint, put_varint};
use xxhash_rust::xxh3::xxh3_128;

use crate::HoldRef;

/// At twice this number of holds, the index keeps only this many with the earliest deadlines.
const MIN_INDEXED_HOLD_COUNT: usize = 1 << 14;

/// Why open holds may be the only cause of a request's refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldConflict<'a> {
    /// The balance of `key` is too low by `amount`.
    Shortfall { key: &'a [u8], amount: i128 },
    /// The ID of the request's new hold is in use.
    HoldId(&'a [u8]),
}

impl<'a> HoldConflict<'a> {
    pub(crate) fn from_overdraft(key: &'a [u8], balance: i64, delta: i64, minimum: i64) -> Self {
        Self::Shortfall { key, amount: i128::from(minimum) - i128::from(balance) - i128::from(delta) }
    }
}

/// An open hold, and the offset of its latest record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldLocation {
    pub(crate) id: Box<[u8]>,
    pub(crate) offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct OverdueHold {
    /// Without [`OverdueHolds::shift_ms`].
    deadline_ms: i64,
    key_hash: u128,
    amount: i64,
    id: Box<[u8]>,
}

/// The index of the overdue holds. The records that give the restored holds their new deadlines fill it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct OverdueHolds {
    /// By the offset of the hold's latest record.
    holds: BTreeMap<u64, OverdueHold>,
    /// The sum of the steps of the group time, from that of the restore on.
    shift_ms: i64,
    /// The highest deadline of an overdue hold, without `shift_ms`.
    max_deadline_ms: i64,
    /// The restored records are below this offset.
    end_offset: u64,
    /// The delay and the last number of each queue that still has a restored timer.
    restored_timers: Vec<(u64, u64)>,
}

impl OverdueHolds {
    /// Starts to index the holds below `end_offset` that have expired at `time_ms`. [`Self::add_step`] must follow.
    pub(super) fn start_restore(&mut self, end_offset: u64, time_ms: u64, last_timers: Vec<(u64, u64)>) {
        // A failover within `Open` repeats the mark, whose step is then not the outage.
        if std::mem::replace(&mut self.end_offset, end_offset) != end_offset {
            self.max_deadline_ms = self.remove_shift(time_ms);
        }
        self.restored_timers = last_timers;
    }

    pub(super) fn add_step(&mut self, step_ms: i64) {
        self.shift_ms = self.shift_ms.saturating_add(step_ms);
    }

    /// Records that the record at `offset` replaces that of the hold `id` at `previous_offset`.
    pub(super) fn replace_hold(&mut self, previous_offset: u64, offset: u64, id: &[u8], hold: HoldRef<'_>) {
        let deadline_ms = self.remove_shift(hold.deadline_ms);
        if let Some(indexed_hold) = self.holds.remove(&previous_offset) {
            self.holds.insert(offset, indexed_hold);
        } else if previous_offset < self.end_offset && deadline_ms <= self.max_deadline_ms {
            let (key_hash, amount) = (xxh3_128(hold.credit.key), hold.credit.amount);
            self.holds.insert(offset, OverdueHold { deadline_ms, key_hash, amount, id: id.into() });
        }
        if self.holds.len() >= 2 * MIN_INDEXED_HOLD_COUNT {
            let mut order = Vec::from_iter(self.holds.iter().map(|(offset, hold)| (hold.deadline_ms, *offset)));
            let (_, last_retained, removed) = order.select_nth_unstable(MIN_INDEXED_HOLD_COUNT - 1);
            self.max_deadline_ms = last_retained.0;
            removed.iter().for_each(|(_, offset)| self.remove_hold(*offset));
        }
    }

    pub(super) fn remove_hold(&mut self, offset: u64) {
        self.holds.remove(&offset);
    }

    pub(super) fn remove_timer(&mut self, delay_ms: u64, number: u64) {
        self.restored_timers.retain(|last_timer| *last_timer != (delay_ms, number));
    }

    /// Returns whether the index neither has a hold nor awaits one.
    pub(super) fn is_empty(&self) -> bool {
        self.holds.is_empty() && self.restored_timers.is_empty()
    }

    /// Returns the fewest earliest holds whose expiry ends `conflict`, or none while the index is incomplete. Returns
    /// `None` if the refusal is final.
    pub fn select_holds(&self, conflict: HoldConflict<'_>) -> Option<Vec<HoldLocation>> {
        if !self.restored_timers.is_empty() {
            return Some(Vec::new());
        }
        let locate_hold = |(offset, hold): (&u64, &OverdueHold)| HoldLocation { id: hold.id.clone(), offset: *offset };
        match conflict {
            HoldConflict::HoldId(id) => Some(vec![locate_hold(self.holds.iter().find(|(_, hold)| *hold.id == *id)?)]),
            HoldConflict::Shortfall { key, mut amount } => {
                let key_hash = xxh3_128(key);
                let mut holds = Vec::from_iter(self.holds.iter().filter(|(_, hold)| hold.key_hash == key_hash));
                holds.sort_by_key(|(_, hold)| hold.deadline_ms);
                let last_index = holds.iter().position(|(_, hold)| {
                    amount -= i128::from(hold.amount);
                    amount <= 0
                })?;
                Some(holds[..=last_index].iter().copied().map(locate_hold).collect())
            }
        }
    }

    fn remove_shift(&self, time_ms: u64) -> i64 {
        i64::try_from(time_ms).unwrap_or(i64::MAX).saturating_sub(self.shift_ms)
    }

    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        put_signed_varint(output, self.shift_ms);
        put_signed_varint(output, self.max_deadline_ms);
        put_varint(output, self.end_offset);
        put_varint(output, self.restored_timers.len() as u64);
        for (delay_ms, number) in &self.restored_timers {
            put_varint(output, *delay_ms);
            put_varint(output, *number);
        }
        put_varint(output, self.holds.len() as u64);
        for (offset, hold) in &self.holds {
            put_varint(output, *offset);
            put_signed_varint(output, hold.deadline_ms);
            output.extend_from_slice(&hold.key_hash.to_le_bytes());
            put_signed_varint(output, hold.amount);
            put_prefixed_bytes(output, &hold.id);
        }
    }

    pub(super) fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        let mut index = Self {
            shift_ms: decoder.read_signed_varint()?,
            max_deadline_ms: decoder.read_signed_varint()?,
            end_offset: decoder.read_varint()?,
            ..Self::default()
        };
        for _ in 0..decoder.read_varint()? {
            index.restored_timers.push((decoder.read_varint()?, decoder.read_varint()?));
        }
        for _ in 0..decoder.read_varint()? {
            let (offset, deadline_ms) = (decoder.read_varint()?, decoder.read_signed_varint()?);
            let key_hash = u128::from(decoder.read_u64()?) | u128::from(decoder.read_u64()?) << 64;
            let (amount, id) = (decoder.read_signed_varint()?, decoder.read_prefixed_bytes()?.into());
            index.holds.insert(offset, OverdueHold { deadline_ms, key_hash, amount, id });
        }
        Ok(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CreditRef;

    const END_OFFSET: u64 = 1 << 20;
    const OUTAGE_MS: u64 = 1_000_000;

    /// Indexes a hold of 1 for each of `deadlines_ms`, with its deadline as its ID, in a restore at [`OUTAGE_MS`].
    fn index_holds(deadlines_ms: impl Iterator<Item = u64>) -> OverdueHolds {
        let mut index = OverdueHolds::default();
        index.start_restore(END_OFFSET, OUTAGE_MS, vec![(7, 1)]);
        index.add_step(OUTAGE_MS as i64);
        for (offset, deadline_ms) in (0..).zip(deadlines_ms) {
            let credit = CreditRef { key: b"alice", amount: 1, requires_existing: true, ..CreditRef::default() };
            let hold = HoldRef { deadline_ms: deadline_ms + OUTAGE_MS, credit };
            index.replace_hold(offset, END_OFFSET + offset, deadline_ms.to_string().as_bytes(), hold);
        }
        index
    }

    fn select_deadlines(index: &OverdueHolds, amount: usize) -> Option<Vec<u64>> {
        let holds = index.select_holds(HoldConflict::Shortfall { key: b"alice", amount: amount as i128 })?;
        Some(holds.iter().map(|hold| str::from_utf8(&hold.id).unwrap().parse().unwrap()).collect())
    }

    #[test]
    fn no_refusal_is_final_before_the_last_restored_timer() {
        let mut index = index_holds([30, OUTAGE_MS + 1, 10, 20].into_iter());
        index.remove_timer(7, 0);
        let mut bytes = Vec::new();
        index.encode(&mut bytes);
        assert_eq!(OverdueHolds::decode(&mut Decoder::new(&bytes)).as_ref(), Ok(&index));
        assert_eq!(select_deadlines(&index, 4), Some(vec![]));
        index.remove_timer(7, 1);
        assert_eq!([2, 4].map(|amount| select_deadlines(&index, amount)), [Some(vec![10, 20]), None]);
    }

    #[test]
    fn repeated_mark_of_a_restore_keeps_the_overdue_deadlines() {
        let mut index = index_holds(std::iter::empty());
        index.start_restore(END_OFFSET, OUTAGE_MS + 5, Vec::new());
        index.add_step(5);
        let credit = CreditRef { key: b"alice", amount: 1, requires_existing: true, ..CreditRef::default() };
        index.replace_hold(0, END_OFFSET, b"30", HoldRef { deadline_ms: 30 + OUTAGE_MS + 5, credit });
        assert_eq!(select_deadlines(&index, 1), Some(vec![30]));
    }

    #[test]
    #[ignore = "expected failure: the index is part of the group's state, whose size is bounded"]
    fn payment_can_spend_more_overdue_holds_than_the_index_keeps() {
        let hold_count = 2 * MIN_INDEXED_HOLD_COUNT;
        let mut index = index_holds(1..=hold_count as u64);
        index.remove_timer(7, 1);
        assert_eq!(select_deadlines(&index, hold_count).map(|deadlines| deadlines.len()), Some(hold_count));
    }

    #[test]
    fn full_index_keeps_the_earliest_deadlines_without_a_gap() {
        let hold_count = 5 * MIN_INDEXED_HOLD_COUNT as u64;
        let mut index = index_holds((0..hold_count).map(|number| 1 + number * 7919 % hold_count));
        index.remove_timer(7, 1);
        let indexed_count = index.holds.len();
        assert!((MIN_INDEXED_HOLD_COUNT..2 * MIN_INDEXED_HOLD_COUNT).contains(&indexed_count));
        assert_eq!(select_deadlines(&index, indexed_count), Some(Vec::from_iter(1..=indexed_count as u64)));
    }
}
