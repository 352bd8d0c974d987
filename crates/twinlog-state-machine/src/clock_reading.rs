//! The *group time*, by which a group stamps entries, expires holds and measures ages, and its steps.
//!
//! It follows the leader's estimate of the Unix time. Where that departs from the time that has passed, the leader logs
//! the difference as a step, by which all earlier deadlines and timestamps move.

use twinlog_core::{DecodeError, Decoder, put_signed_varint, put_varint};

/// The open holds from before more steps share the largest of their shifts.
const MAX_SHIFT_COUNT: usize = 16;

/// What a time mark of version 6 says about the group time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockReading {
    /// The group time at the mark. Unlike the mark's timestamp, it can be below that of earlier entries.
    pub time_ms: u64,
    /// By how much the group time has advanced since the previous mark, beyond the time that is known to have passed.
    pub step_ms: i64,
    /// The part of the other time since the previous entry that only the wall clocks of two boots show. It counts for holds,
    /// but can be a step too. It is negative if `step_ms` has an allowance for `age_error_ms` that the node has measured.
    pub downtime_ms: i64,
    /// Whether `downtime_ms` is positive, and ages no record, idempotency key or producer. Needs version 7.
    pub is_downtime_ageless: bool,
    /// By how much the leader's `max_clock_offset` lets confirmed timestamps overstate an age.
    pub age_error_ms: u64,
    /// Whether `time_ms` is or continues a confirmed time, so that another node can compare its clock with it.
    pub has_confirmed_origin: bool,
    /// Whether the step is the outage before a restore.
    pub follows_restore: bool,
    /// Whether the time up to the next mark is a step too, because the restore has yet to open other groups.
    pub stops_time: bool,
}

impl ClockReading {
    /// Returns the part of the time since the previous mark that is no age. An early expiry of an idempotency key would
    /// repeat a payment, while a late one is safe.
    pub(crate) fn get_ageless_ms(&self) -> i64 {
        self.step_ms.saturating_add(if self.is_downtime_ageless { self.downtime_ms } else { 0 })
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        put_varint(output, self.time_ms);
        put_signed_varint(output, self.step_ms);
        put_varint(output, self.age_error_ms);
        output.push(
            u8::from(self.has_confirmed_origin)
                | u8::from(self.follows_restore) << 1
                | u8::from(self.stops_time) << 2
                | u8::from(self.downtime_ms != 0) << 3
                | u8::from(self.is_downtime_ageless) << 4,
        );
        if self.downtime_ms != 0 {
            put_signed_varint(output, self.downtime_ms);
        }
    }

    pub(crate) fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        let (time_ms, step_ms) = (decoder.read_varint()?, decoder.read_signed_varint()?);
        let (age_error_ms, flags) = (decoder.read_varint()?, decoder.read_u8()?);
        Ok(Self {
            time_ms,
            step_ms,
            downtime_ms: if flags & 8 != 0 { decoder.read_signed_varint()? } else { 0 },
            is_downtime_ageless: flags & 16 != 0,
            age_error_ms,
            has_confirmed_origin: flags & 1 != 0,
            follows_restore: flags & 2 != 0,
            stops_time: flags & 4 != 0,
        })
    }
}

/// By how much the deadlines in the records of holds must move, because steps have followed those records.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct DeadlineShifts {
    /// The offset at each step in ascending order, with the sum of that step and all later ones.
    shifts_ms: Vec<(u64, i64)>,
}

impl DeadlineShifts {
    pub const fn new() -> Self {
        Self { shifts_ms: Vec::new() }
    }

    /// Moves the deadlines in the records below `end_offset` by `step_ms`.
    pub fn add_step(&mut self, end_offset: u64, step_ms: i64) {
        if self.shifts_ms.last().is_none_or(|(last_offset, _)| *last_offset < end_offset) {
            self.shifts_ms.push((end_offset, 0));
        }
        self.shifts_ms.iter_mut().for_each(|(_, shift_ms)| *shift_ms = shift_ms.saturating_add(step_ms));
        if self.shifts_ms.len() > MAX_SHIFT_COUNT {
            let (_, removed_shift_ms) = self.shifts_ms.remove(0);
            self.shifts_ms[0].1 = self.shifts_ms[0].1.max(removed_shift_ms);
        }
    }

    /// Returns the current value of `deadline_ms`, from the record at `hold_offset`. 0 stands for no deadline.
    pub fn shift_deadline(&self, hold_offset: u64, deadline_ms: u64) -> u64 {
        match self.shifts_ms.iter().find(|(end_offset, _)| hold_offset < *end_offset) {
            Some((_, shift_ms)) if deadline_ms > 0 => deadline_ms.saturating_add_signed(*shift_ms).max(1),
            _ => deadline_ms,
        }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        put_varint(output, self.shifts_ms.len() as u64);
        for (end_offset, shift_ms) in &self.shifts_ms {
            put_varint(output, *end_offset);
            put_signed_varint(output, *shift_ms);
        }
    }

    pub fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        let shifts_ms =
            (0..decoder.read_varint()?).map(|_| Ok((decoder.read_varint()?, decoder.read_signed_varint()?)));
        Ok(Self { shifts_ms: shifts_ms.collect::<Result<_, DecodeError>>()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deadline_moves_by_the_steps_after_its_record_and_never_by_less() {
        let mut shifts = DeadlineShifts::new();
        for (end_offset, step_ms) in [(10, 500), (20, -300), (20, 100)] {
            shifts.add_step(end_offset, step_ms);
        }
        assert_eq!([9, 10, 19, 20].map(|offset| shifts.shift_deadline(offset, 1000)), [1300, 800, 800, 1000]);
        assert_eq!([0, 100].map(|deadline_ms| shifts.shift_deadline(10, deadline_ms)), [0, 1]);
        (21..41).for_each(|end_offset| shifts.add_step(end_offset, 1));
        assert_eq!([9, 10, 39].map(|offset| shifts.shift_deadline(offset, 1000)), [1320, 1320, 1001]);
    }
}
