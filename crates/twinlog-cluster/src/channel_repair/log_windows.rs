//! Collects the debits and the outcomes of channels that a loss can concern. It reads each log backward, once for each role.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use futures::{StreamExt, TryStreamExt, stream};
use twinlog_proto::v1::{self as api, system_record::Row};

use super::reader::{ChannelRow, Debit, GroupReader, Position, RowKind, copy_credit, copy_debit};
use super::{ChannelId, GroupCaller};

/// The number of logs that are read at a time. This bounds the memory of pages.
const CONCURRENT_LOG_COUNT: usize = 32;

/// A credit that the destination has applied or rejected.
#[derive(Clone, Debug)]
pub struct Outcome {
    pub reversal: api::CreditReversal,
    pub timestamp_ms: u64,
    /// Its debit is of no later generation.
    pub(super) max_generation: u64,
}

/// The last credits of one channel at both ends.
#[derive(Default)]
pub(super) struct ChannelWindow {
    /// It was read before everything else.
    pub received: ChannelRow,
    /// Neither end has lost a record of the channel before this logical time.
    loss_logical_time: u64,
    pub is_stopped: bool,
    /// The last credit that is not pending, unless its row is lost.
    pub acknowledged: Option<Position>,
    pub first_pending_sequence: Option<u64>,
    /// At least that of every debit.
    pub logical_time: u64,
    /// By sequence. It has every debit from `start_sequence` on.
    pub debits: BTreeMap<u64, Debit>,
    pub start_sequence: u64,
    /// The credit before `start_sequence`, if a copy of a debit names it.
    predecessor: Option<Position>,
    /// The copies of debits by sequence, each with the previous credit of the channel.
    debit_copies: BTreeMap<u64, (Debit, Position)>,
    /// Set if every earlier debit has its outcome.
    pub has_all_debits: bool,
    /// The outcomes that are not reversed, the latest first.
    pub outcomes: Vec<Outcome>,
    /// Set if `outcomes` has all those from `start_sequence` on.
    pub has_all_outcomes: bool,
    /// The destination's records that were not read have at most this logical time.
    pub unread_logical_time: u64,
    /// The reversals whose outcomes have not been read yet, by sequence and offset.
    unmatched_reversals: BTreeSet<(u64, u64)>,
    /// That of the earliest `received` record so far.
    last_read_generation: u64,
}

/// The windows of one group's channels, by their other end.
type GroupWindows<'a> = BTreeMap<u32, &'a mut ChannelWindow>;

pub(super) async fn read_windows(
    reader: &GroupReader<'_, impl GroupCaller>,
    received_rows: BTreeMap<ChannelId, ChannelRow>,
) -> Result<BTreeMap<ChannelId, ChannelWindow>, api::Error> {
    let create_window = |(id @ (source, destination), received): (ChannelId, _)| {
        let loss_logical_time =
            compute_loss_time([source, destination].map(|group| reader.get_groups()[&group].recovery));
        (id, ChannelWindow { received, loss_logical_time, ..ChannelWindow::default() })
    };
    let mut windows: BTreeMap<_, _> = received_rows.into_iter().map(create_window).collect();
    let sources =
        stream::iter(group_windows(&mut windows, |id| id)).map(|(group, windows)| read_debits(reader, group, windows));
    sources.buffer_unordered(CONCURRENT_LOG_COUNT).try_collect::<()>().await?;
    let destinations = stream::iter(group_windows(&mut windows, |(source, destination)| (destination, source)));
    let destinations = destinations.map(|(group, windows)| read_outcomes(reader, group, windows));
    destinations.buffer_unordered(CONCURRENT_LOG_COUNT).try_collect::<()>().await?;
    Ok(windows)
}

/// Returns a logical time before which the ends with `marks` have lost nothing that is not repaired.
fn compute_loss_time(marks: [Option<api::RecoveryMark>; 2]) -> u64 {
    let marks = marks.iter().flatten();
    let loss_time = marks.clone().filter(|mark| !mark.checked).map(|mark| mark.loss_logical_time).min().unwrap_or(0);
    // The loss can include the corrections for an earlier one.
    let may_lose_repair = marks.clone().any(|mark| mark.checked_logical_time >= loss_time);
    marks.filter(|_| may_lose_repair).map(|mark| mark.first_loss_logical_time).fold(loss_time, u64::min)
}

fn group_windows(
    windows: &mut BTreeMap<ChannelId, ChannelWindow>,
    order_ends: impl Fn(ChannelId) -> (u32, u32),
) -> BTreeMap<u32, GroupWindows<'_>> {
    let mut groups = BTreeMap::<_, GroupWindows<'_>>::new();
    for (id, window) in windows {
        let (group, other_group) = order_ends(*id);
        groups.entry(group).or_default().insert(other_group, window);
    }
    groups
}

/// Collects each debit that was not settled before the loss.
async fn read_debits(
    reader: &GroupReader<'_, impl GroupCaller>,
    group: u32,
    mut windows: GroupWindows<'_>,
) -> Result<(), api::Error> {
    let view = reader.read_view(group).await?;
    let rows = reader.read_rows(group, RowKind::Settled, &windows.keys().copied().collect::<Vec<_>>()).await?;
    let mut start_offset = u64::MAX;
    for ((destination, window), row) in windows.iter_mut().zip(rows) {
        window.acknowledged = view.find_acknowledged_position(*destination, row);
        window.is_stopped = view.stopped_destinations.contains(destination);
        window.logical_time = view.logical_time.max(row.logical_time);
        start_offset =
            start_offset.min(view.acknowledged_credits.get(destination).map_or(u64::MAX, |(sequence, _)| *sequence));
    }
    for (sequence, debit) in view.pending_debits {
        if let Some(window) = windows.get_mut(&debit.get_destination_group()) {
            window.first_pending_sequence.get_or_insert(sequence);
            window.debits.insert(sequence, debit);
        }
    }
    let loss_logical_time = windows.values().map(|window| window.loss_logical_time).min().unwrap_or(0);
    let mut first_read_offset = u64::MAX;
    let visit_record = |record: &api::Record| {
        if record.logical_time < loss_logical_time && record.offset < start_offset {
            first_read_offset = record.offset + 1;
            return ControlFlow::Break(());
        }
        first_read_offset = record.offset;
        match record.get_system_row() {
            Some(Row::Settled(api::Settlement { position: Some(position), first_sequence }))
                if record.logical_time >= loss_logical_time && windows.contains_key(&position.group) =>
            {
                start_offset = start_offset.min(*first_sequence);
            }
            Some(Row::Outbox(api::OutboxCredit { credit: Some(credit), .. })) => {
                if let Some(window) = windows.get_mut(&credit.group()) {
                    window.logical_time = window.logical_time.max(record.logical_time);
                    window.debits.extend(Debit::from_record(record).map(|debit| (record.offset, debit)));
                }
            }
            Some(Row::DebitCopy(api::DebitCopy {
                outbox: Some(outbox),
                predecessor: Some(predecessor),
                timestamp,
                logical_time,
            })) => {
                if let Some(window) = windows.get_mut(&predecessor.group) {
                    let debit = Debit::new(outbox, *timestamp, *logical_time);
                    window.debit_copies.insert(outbox.sequence, (debit, (*predecessor).into()));
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    };
    let unread_time = reader.visit_log_backward(group, visit_record).await?;
    let is_log_empty = unread_time.is_none() && first_read_offset == u64::MAX;
    for (destination, window) in windows {
        let unacknowledged_start = window.acknowledged.map(|position| position.sequence.saturating_add(1));
        let starts = [unacknowledged_start, window.first_pending_sequence, is_log_empty.then_some(0)];
        window.start_sequence = starts.into_iter().flatten().fold(first_read_offset, u64::min);
        // Only a destination with a loss needs the debits that the source has settled.
        let is_destination_intact =
            reader.get_groups()[&destination].recovery.is_none() && window.loss_logical_time > 0;
        window.has_all_debits = (is_destination_intact && window.acknowledged.is_some())
            || unread_time.is_none_or(|time| time < window.loss_logical_time && first_read_offset <= start_offset);
        if window.has_all_debits {
            // If a trim has taken the destination's earlier records, only this shows that its row precedes the first debit.
            window.predecessor = window.find_copied_predecessor();
        } else {
            window.add_copied_debits();
        }
    }
    Ok(())
}

async fn read_outcomes(
    reader: &GroupReader<'_, impl GroupCaller>,
    group: u32,
    mut windows: GroupWindows<'_>,
) -> Result<(), api::Error> {
    // The row is the last record of its channel, which can precede the loss by any time.
    windows.retain(|_, window| {
        let position = window.received.position.filter(|_| window.received.offset.is_some());
        !position.is_some_and(|position| window.add_position(position))
    });
    // No outcome precedes its debit (X12).
    let compute_start_time = |window: &&mut ChannelWindow| {
        window.debits.values().next().map_or(u64::MAX, |debit| debit.logical_time).min(window.loss_logical_time)
    };
    let start_time = windows.values().map(compute_start_time).min().unwrap_or(0);
    let visit_record = |record: &api::Record| {
        if record.logical_time < start_time || windows.is_empty() {
            return ControlFlow::Break(());
        }
        if let Some(Row::Received(position)) = record.get_system_row() {
            if windows.get_mut(&position.group).is_some_and(|window| window.add_position((*position).into())) {
                windows.remove(&position.group);
            }
        } else if let Some(window) = record.source_group.and_then(|source| windows.get_mut(&source)) {
            window.add_outcome(group, record);
        }
        ControlFlow::Continue(())
    };
    let unread_time = reader.visit_log_backward(group, visit_record).await?;
    for window in windows.into_values() {
        let is_unused = window.received.position == Some(Position::default());
        window.has_all_outcomes = is_unused || unread_time.is_none_or(|time| time < compute_start_time(&window));
        window.unread_logical_time = unread_time.unwrap_or(0);
    }
    Ok(())
}

impl ChannelWindow {
    /// Returns the credit before the first debit from `start_sequence` on, if that debit has a copy.
    fn find_copied_predecessor(&self) -> Option<Position> {
        let (first_sequence, _) = self.debits.range(self.start_sequence..).next()?;
        self.debit_copies.get(first_sequence).map(|(_, predecessor)| *predecessor)
    }

    /// Lowers `start_sequence` past a trim, as far as the copies of debits continue `debits` without a gap.
    fn add_copied_debits(&mut self) {
        let Some(acknowledged) = self.acknowledged else { return };
        loop {
            self.predecessor = if acknowledged.sequence < self.start_sequence {
                Some(acknowledged)
            } else {
                self.find_copied_predecessor()
            };
            let Some(predecessor) = self.predecessor else { return };
            if predecessor == Position::default() {
                (self.start_sequence, self.has_all_debits) = (0, true);
                return;
            }
            let Some((debit, _)) = self
                .debit_copies
                .get(&predecessor.sequence)
                .filter(|(debit, _)| debit.get_position() == predecessor && predecessor.sequence < self.start_sequence)
            else {
                return;
            };
            self.start_sequence = predecessor.sequence;
            self.debits.insert(predecessor.sequence, debit.clone());
        }
    }

    /// Notes the next earlier `received` record. Returns true if both ends agree up to it, which completes the window.
    fn add_position(&mut self, position: Position) -> bool {
        self.last_read_generation = position.generation;
        let is_debited = [self.acknowledged, self.predecessor].contains(&Some(position))
            || self.debits.get(&position.sequence).is_some_and(|debit| debit.get_position() == position);
        let is_common = is_debited && self.unmatched_reversals.is_empty();
        if is_common {
            self.start_sequence = position.sequence + 1;
            (self.has_all_debits, self.has_all_outcomes) = (true, true);
        }
        is_common
    }

    /// Notes the next earlier record that applies, rejects or reverses a credit.
    fn add_outcome(&mut self, group: u32, record: &api::Record) {
        let api::Record { sequence, offset, .. } = *record;
        let (key, amount, headers, debit, hold_id) = match (record.get_system_row(), record.delta) {
            (Some(Row::Hold(hold)), _) => (&hold.key, hold.amount, &hold.headers, &hold.debit, hold.id.to_vec()),
            (None, Some(delta @ 0..)) => {
                (&record.key, delta.cast_unsigned(), &record.headers, &record.debit, Vec::new())
            }
            _ => {
                self.unmatched_reversals.insert((sequence, offset));
                return;
            }
        };
        if let Some(&reversal) = self.unmatched_reversals.range((sequence, 0)..=(sequence, u64::MAX)).next() {
            self.unmatched_reversals.remove(&reversal);
            return;
        }
        let credit =
            api::Credit { group: Some(group), headers: headers.clone(), ..api::Credit::new(key.clone(), amount) };
        let reversal = api::CreditReversal {
            sequence,
            offset,
            credit: Some(copy_credit(&credit)),
            hold_id: hold_id.into(),
            debit: debit.as_deref().map(copy_debit),
        };
        self.outcomes.push(Outcome {
            reversal,
            timestamp_ms: record.timestamp,
            max_generation: self.last_read_generation,
        });
    }
}
