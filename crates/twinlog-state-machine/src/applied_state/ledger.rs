//! The part of a group's state that its system records determine, and that no key lookup could find.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;
use twinlog_consensus::{LogIndex, prefetch_address, prefetch_value};
use twinlog_core::{DecodeError, Decoder, StoredVersion, put_prefixed_bytes, put_varint};

use super::overdue_holds::{HoldConflict, HoldLocation, OverdueHolds};
use crate::clock_reading::DeadlineShifts;
use crate::system_record::read_outbox_prefix;
use crate::{ChannelPosition, ClockReading, CommandHeader, CreditRef, Record, RecordAttributes, Records, SystemRecord};

/// Further rejected credits join the last range, so the age of the oldest one can be overstated.
const MAX_REJECTED_RANGE_COUNT: usize = 64;

/// A search compares this many of the last credits, before it bisects the outbox.
const LINEAR_SEARCH_CREDIT_COUNT: usize = 8;

/// A debited credit that its destination has not been logged to have on two copies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutboxCredit {
    pub sequence: u64,
    /// The entry of the debit.
    pub index: LogIndex,
    pub timestamp_ms: u64,
    pub logical_time: u64,
    pub destination_group: u32,
    pub generation: u64,
    pub term: u64,
    /// The encoding of a [`CreditRef`]. Two keys of 24 bytes and a UUID as the reference need no allocation.
    pub(crate) body: SmallVec<[u8; 96]>,
}

impl OutboxCredit {
    pub fn get_position(&self) -> ChannelPosition {
        ChannelPosition { sequence: self.sequence, generation: self.generation, term: self.term }
    }

    /// Returns the outbox record of the credit, without what depends on the rest of its append.
    pub fn to_record(&self) -> Record {
        let mut value = Vec::new();
        let Self { timestamp_ms, logical_time, destination_group, generation, term, .. } = *self;
        let credit = CreditRef::parse(&self.body).expect("the body has been parsed");
        SystemRecord::Outbox { destination_group, generation, term, credit }.encode_value(&mut value);
        let attributes = RecordAttributes { timestamp_ms, logical_time, is_system: true, ..Default::default() };
        Record { offset: self.sequence, key: Bytes::new(), value: value.into(), is_tombstone: false, attributes }
    }

    /// Returns the size of the amount, the key and the headers.
    pub fn get_body_bytes(&self) -> usize {
        self.body.len()
    }

    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + if self.body.spilled() { self.body.len() } else { 0 }
    }
}

/// The timers that have one delay. They are due in the order of their numbers, unless the group time steps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct TimerQueue {
    pub delay_ms: u64,
    /// Not empty.
    pub numbers: Range<u64>,
}

/// The time by which holds expire. It is the timestamp, except while wrong clocks have left that in the future.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct HoldClock {
    /// The start of the last timer, or the time of a later step.
    time_ms: u64,
    /// That of the timer's record.
    timestamp_ms: u64,
    /// The timers below this offset precede the last step.
    step_offset: u64,
}

/// The open rejected credits from `first_offset` up to that of the next range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct RejectedRange {
    first_offset: u64,
    timestamp_ms: u64,
    credit_count: u64,
}

/// The outbox, the bounds of the timer queues, and the counts of holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LedgerState {
    /// In ascending order of sequence.
    outbox: VecDeque<OutboxCredit>,
    /// The sequence of each credit of `outbox`. A search in the credits themselves would miss the CPU's cache at each step.
    outbox_sequences: VecDeque<u64>,
    outbox_bytes: usize,
    timer_queues: Vec<TimerQueue>,
    /// The default while there is no timer.
    hold_clock: HoldClock,
    /// Empty while there is no open hold.
    deadline_shifts: DeadlineShifts,
    /// Set only after a restore, and never empty.
    overdue_holds: Option<Box<OverdueHolds>>,
    /// Without rejected credits.
    open_hold_count: u64,
    rejected_ranges: Vec<RejectedRange>,
    pub(super) trim_logical_time: u64,
}

impl LedgerState {
    pub(super) const fn new() -> Self {
        Self {
            outbox: VecDeque::new(),
            outbox_sequences: VecDeque::new(),
            outbox_bytes: 0,
            timer_queues: Vec::new(),
            hold_clock: HoldClock { time_ms: 0, timestamp_ms: 0, step_offset: 0 },
            deadline_shifts: DeadlineShifts::new(),
            overdue_holds: None,
            open_hold_count: 0,
            rejected_ranges: Vec::new(),
            trim_logical_time: 0,
        }
    }

    /// Returns the credits of all channels, in ascending order of sequence.
    pub fn get_outbox(&self) -> &VecDeque<OutboxCredit> {
        &self.outbox
    }

    /// Iterates over the credits in the outbox from `sequence` on.
    pub fn iterate_credits_from(&self, sequence: u64) -> impl Iterator<Item = &OutboxCredit> {
        self.outbox.range(self.count_credits_before(sequence)..)
    }

    pub fn find_credit(&self, sequence: u64) -> Option<&OutboxCredit> {
        self.iterate_credits_from(sequence).next().filter(|credit| credit.sequence == sequence)
    }

    fn count_credits_before(&self, sequence: u64) -> usize {
        // Nearly every search is for one of the last credits.
        let sequences = &self.outbox_sequences;
        match sequences.iter().rev().take(LINEAR_SEARCH_CREDIT_COUNT).position(|other| *other < sequence) {
            Some(later_count) => sequences.len() - later_count,
            None => sequences.partition_point(|other| *other < sequence),
        }
    }

    /// Starts to load what the search for one of the newest credits reads.
    #[inline]
    pub fn prefetch_last_credits(&self) {
        self.outbox_sequences.back().into_iter().for_each(prefetch_value);
        self.outbox.iter().rev().take(2).for_each(prefetch_value);
    }

    /// Starts to load the last sequence and the slot of the next credit into the CPU's cache.
    #[inline]
    pub fn prefetch_outbox_end(&self) {
        if let Some((last_credit, last_sequence)) = self.outbox.back().zip(self.outbox_sequences.back()) {
            prefetch_value(last_sequence);
            prefetch_address(std::ptr::from_ref(last_credit).wrapping_add(1));
        }
    }

    /// Returns the approximate memory of the outbox, which exceeds the size of its encoding.
    pub fn get_outbox_bytes(&self) -> usize {
        self.outbox_bytes
    }

    pub(crate) fn get_timer_queues(&self) -> &[TimerQueue] {
        &self.timer_queues
    }

    pub(crate) fn get_deadline_shifts(&self) -> &DeadlineShifts {
        &self.deadline_shifts
    }

    pub(super) fn get_last_timer_start_ms(&self) -> u64 {
        self.hold_clock.time_ms
    }

    /// Returns the lowest hold time of an entry at `timestamp_ms` that is no step back, before version 6.
    pub fn get_min_hold_time_ms(&self, timestamp_ms: u64) -> u64 {
        let HoldClock { time_ms, timestamp_ms: timer_timestamp_ms, .. } = self.hold_clock;
        if time_ms < timer_timestamp_ms { time_ms } else { timestamp_ms }
    }

    /// Moves the deadlines in the records below `end_offset` by the step of `reading`, and makes their timers due.
    pub(super) fn apply_clock_step(&mut self, end_offset: u64, reading: ClockReading) {
        let ClockReading { time_ms, step_ms, follows_restore, .. } = reading;
        if follows_restore && step_ms > 0 && self.open_hold_count > 0 {
            let last_timers = self.timer_queues.iter().map(|queue| (queue.delay_ms, queue.numbers.end - 1)).collect();
            self.overdue_holds.get_or_insert_default().start_restore(end_offset, time_ms, last_timers);
        }
        self.update_overdue_holds(|index| index.add_step(step_ms));
        if step_ms != 0 && self.open_hold_count > 0 {
            self.deadline_shifts.add_step(end_offset, step_ms);
        }
        if step_ms != 0 && !self.timer_queues.is_empty() {
            self.hold_clock = HoldClock { time_ms, step_offset: end_offset, ..self.hold_clock };
        }
    }

    /// Returns whether a restored hold may be open after its original deadline.
    #[inline]
    pub fn has_overdue_holds(&self) -> bool {
        self.overdue_holds.is_some()
    }

    /// Returns the restored holds that must expire to end `conflict`, as far as they are known yet. Returns `None` if
    /// the refusal is final.
    pub fn select_overdue_holds(&self, conflict: HoldConflict<'_>) -> Option<Vec<HoldLocation>> {
        self.overdue_holds.as_ref()?.select_holds(conflict)
    }

    fn update_overdue_holds(&mut self, update: impl FnOnce(&mut OverdueHolds)) {
        self.overdue_holds.take_if(|index| {
            update(index);
            index.is_empty()
        });
    }

    /// Returns the offset below which timers must be started again at `hold_time_ms`.
    pub(crate) fn get_clock_step_offset(&self, hold_time_ms: u64) -> u64 {
        if hold_time_ms < self.hold_clock.time_ms { u64::MAX } else { self.hold_clock.step_offset }
    }

    /// Returns a bound on the logical times of the trimmed records of transfers.
    pub fn get_trim_logical_time(&self) -> u64 {
        self.trim_logical_time
    }

    pub fn get_open_hold_count(&self) -> u64 {
        self.open_hold_count
    }

    /// Returns the number of rejected credits whose holds are open.
    pub fn count_rejected_credits(&self) -> u64 {
        self.rejected_ranges.iter().map(|range| range.credit_count).sum()
    }

    /// Returns a timestamp that is not above that of any open rejected credit.
    pub fn get_oldest_rejection_ms(&self) -> Option<u64> {
        self.rejected_ranges.first().map(|range| range.timestamp_ms)
    }

    /// Applies the system records of the append at `index`.
    pub(super) fn apply_records(&mut self, index: LogIndex, header: &CommandHeader<'_>, records: Records<'_>) {
        let (mut settled_sequences, mut ended_timers) = (Vec::new(), Vec::new());
        for (offset, record) in records.filter(|(_, record)| record.is_system) {
            let previous_offset = record.change.and_then(|change| change.previous_offset).unwrap_or(0);
            match SystemRecord::parse(record.key, record.value, record.is_tombstone) {
                Ok(SystemRecord::Outbox { destination_group, generation, term, credit }) => {
                    let mut body = Vec::with_capacity(record.value.len() + record.debit.len() + 8);
                    CreditRef { debit: record.debit, ..credit }.encode(&mut body);
                    self.add_credit(OutboxCredit {
                        sequence: offset,
                        index,
                        timestamp_ms: header.timestamp_ms,
                        logical_time: header.get_logical_time(),
                        destination_group,
                        generation,
                        term,
                        body: SmallVec::from_slice(&body),
                    });
                }
                Ok(SystemRecord::Settled { destination_group, position, .. }) => {
                    settled_sequences.push((destination_group, position.sequence));
                }
                Ok(SystemRecord::Hold { hold, .. }) if hold.deadline_ms == 0 => {
                    self.add_rejected_credit(offset, header.timestamp_ms);
                }
                Ok(SystemRecord::ClosedHold { hold, .. }) if hold.deadline_ms == 0 => {
                    self.remove_rejected_credit(previous_offset);
                }
                Ok(SystemRecord::Hold { .. }) if record.change.is_none() => self.open_hold_count += 1,
                // With a previous record, it only changes the deadline.
                Ok(SystemRecord::Hold { id, hold }) => {
                    self.update_overdue_holds(|index| index.replace_hold(previous_offset, offset, id, hold));
                }
                Ok(SystemRecord::ClosedHold { .. }) => {
                    self.update_overdue_holds(|index| index.remove_hold(previous_offset));
                    self.open_hold_count = self.open_hold_count.saturating_sub(1);
                    if self.open_hold_count == 0 {
                        (self.deadline_shifts, self.overdue_holds) = (DeadlineShifts::new(), None);
                    }
                }
                Ok(SystemRecord::Timer { delay_ms, number, timer }) => {
                    self.apply_timer(delay_ms, number, timer.is_some());
                    if let Some(time_ms) = timer.map(|timer| timer.due_ms.saturating_sub(delay_ms)) {
                        let step_offset = self.get_clock_step_offset(time_ms).min(offset);
                        self.hold_clock = HoldClock { time_ms, timestamp_ms: header.timestamp_ms, step_offset };
                    } else {
                        ended_timers.extend(self.has_overdue_holds().then_some((delay_ms, number)));
                    }
                    if self.timer_queues.is_empty() {
                        self.hold_clock = HoldClock::default();
                    }
                }
                _ => {}
            }
        }
        // The tombstone of a timer precedes the new record of its hold, which the index must still get.
        for (delay_ms, number) in ended_timers {
            self.update_overdue_holds(|index| index.remove_timer(delay_ms, number));
        }
        if !settled_sequences.is_empty() {
            self.remove_settled_credits(settled_sequences);
        }
    }

    pub(super) fn set_outbox_indexes(&mut self, index: LogIndex) {
        self.outbox.iter_mut().for_each(|credit| credit.index = index);
    }

    fn add_credit(&mut self, credit: OutboxCredit) {
        self.outbox_bytes += credit.get_memory_bytes();
        self.outbox_sequences.push_back(credit.sequence);
        self.outbox.push_back(credit);
    }

    /// `settled_sequences` has at most one sequence for each destination.
    fn remove_settled_credits(&mut self, mut settled_sequences: Vec<(u32, u64)>) {
        settled_sequences.sort_unstable();
        self.outbox.retain(|credit| {
            let position = settled_sequences.binary_search_by_key(&credit.destination_group, |(group, _)| *group);
            let is_settled = position.is_ok_and(|position| credit.sequence <= settled_sequences[position].1);
            self.outbox_bytes -= if is_settled { credit.get_memory_bytes() } else { 0 };
            !is_settled
        });
        self.outbox_sequences.clear();
        self.outbox_sequences.extend(self.outbox.iter().map(|credit| credit.sequence));
        if self.outbox.capacity() > 4 * self.outbox.len().max(32) {
            self.outbox.shrink_to(2 * self.outbox.len());
            self.outbox_sequences.shrink_to(2 * self.outbox.len());
        }
    }

    fn apply_timer(&mut self, delay_ms: u64, number: u64, is_new: bool) {
        let next_number = number.saturating_add(1);
        match self.timer_queues.iter_mut().find(|queue| queue.delay_ms == delay_ms) {
            Some(queue) if is_new => queue.numbers.end = next_number,
            Some(queue) => queue.numbers.start = next_number,
            None if is_new => self.timer_queues.push(TimerQueue { delay_ms, numbers: number..next_number }),
            None => {}
        }
        self.timer_queues.retain(|queue| !queue.numbers.is_empty());
    }

    fn add_rejected_credit(&mut self, offset: u64, timestamp_ms: u64) {
        match self.rejected_ranges.get_mut(MAX_REJECTED_RANGE_COUNT - 1) {
            Some(last_range) => last_range.credit_count += 1,
            None => self.rejected_ranges.push(RejectedRange { first_offset: offset, timestamp_ms, credit_count: 1 }),
        }
    }

    fn remove_rejected_credit(&mut self, offset: u64) {
        if let Some(range) = self.rejected_ranges.iter_mut().rfind(|range| range.first_offset <= offset) {
            range.credit_count = range.credit_count.saturating_sub(1);
        }
        self.rejected_ranges.retain(|range| range.credit_count > 0);
    }

    pub(super) fn encode(&self, format_version: StoredVersion, output: &mut Vec<u8>) {
        put_varint(output, self.outbox.len() as u64);
        let mut previous_fields = [0; 4];
        for credit in &self.outbox {
            let fields = [credit.sequence, credit.index.0, credit.timestamp_ms, credit.logical_time];
            for (field, previous_field) in fields.into_iter().zip(std::mem::replace(&mut previous_fields, fields)) {
                put_varint(output, field.wrapping_sub(previous_field));
            }
            put_varint(output, credit.destination_group.into());
            put_varint(output, credit.generation);
            put_varint(output, credit.term);
            put_prefixed_bytes(output, &credit.body);
        }
        put_varint(output, self.timer_queues.len() as u64);
        for TimerQueue { delay_ms, numbers } in &self.timer_queues {
            [*delay_ms, numbers.start, numbers.end].into_iter().for_each(|field| put_varint(output, field));
        }
        if !self.timer_queues.is_empty() {
            let HoldClock { time_ms, timestamp_ms, step_offset } = self.hold_clock;
            [time_ms, timestamp_ms, step_offset].into_iter().for_each(|field| put_varint(output, field));
        }
        put_varint(output, self.trim_logical_time);
        put_varint(output, self.open_hold_count);
        put_varint(output, self.rejected_ranges.len() as u64);
        for range in &self.rejected_ranges {
            let fields = [range.first_offset, range.timestamp_ms, range.credit_count];
            fields.into_iter().for_each(|field| put_varint(output, field));
        }
        if format_version >= StoredVersion::V6 {
            self.deadline_shifts.encode(output);
            self.overdue_holds.iter().for_each(|index| index.encode(output));
        }
    }

    pub(super) fn decode(format_version: StoredVersion, decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        let (mut state, mut fields) = (Self::new(), [0_u64; 4]);
        for _ in 0..decoder.read_varint()? {
            for field in &mut fields {
                *field = field.wrapping_add(decoder.read_varint()?);
            }
            let [sequence, index, timestamp_ms, logical_time] = fields;
            let ((destination_group, generation, term), body) =
                (read_outbox_prefix(decoder)?, decoder.read_prefixed_bytes()?);
            CreditRef::parse(body)?;
            let (index, body) = (LogIndex(index), SmallVec::from_slice(body));
            state.add_credit(OutboxCredit {
                sequence,
                index,
                timestamp_ms,
                logical_time,
                destination_group,
                generation,
                term,
                body,
            });
        }
        for _ in 0..decoder.read_varint()? {
            let (delay_ms, numbers) = (decoder.read_varint()?, decoder.read_varint()?..decoder.read_varint()?);
            state.timer_queues.push(TimerQueue { delay_ms, numbers });
        }
        if !state.timer_queues.is_empty() {
            state.hold_clock = HoldClock {
                time_ms: decoder.read_varint()?,
                timestamp_ms: decoder.read_varint()?,
                step_offset: decoder.read_varint()?,
            };
        }
        state.trim_logical_time = decoder.read_varint()?;
        state.open_hold_count = decoder.read_varint()?;
        for _ in 0..decoder.read_varint()? {
            state.rejected_ranges.push(RejectedRange {
                first_offset: decoder.read_varint()?,
                timestamp_ms: decoder.read_varint()?,
                credit_count: decoder.read_varint()?,
            });
        }
        if format_version >= StoredVersion::V6 {
            state.deadline_shifts = DeadlineShifts::decode(decoder)?;
            if !decoder.remaining.is_empty() {
                state.overdue_holds = Some(OverdueHolds::decode(decoder)?.into());
            }
        }
        Ok(state)
    }
}
