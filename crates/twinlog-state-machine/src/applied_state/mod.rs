//! The replicated state of a group that is not in its records or its key index: offsets, time, producers and
//! the outbox.

mod encoding;
mod ledger;
mod overdue_holds;
mod restore;

use std::collections::BTreeSet;
use std::ops::Range;

use twinlog_consensus::{Entry, LogIndex, prefetch_value};
use twinlog_core::StoredVersion;
use twinlog_proto::v1::RecoveryMark;

pub(crate) use self::ledger::TimerQueue;
pub use self::ledger::{LedgerState, OutboxCredit};
pub use self::overdue_holds::{HoldConflict, HoldLocation};
use self::restore::Restore;
pub(crate) use self::restore::advance_restore_position;
use crate::{Command, CommandHeader, Cursors, Ledgers, Producer, ProducerId, RequestResult, TimeMarks, get_command};

/// How much of a group's history is gone. Neither field ever decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrimPoint {
    /// The lowest offset that has not been trimmed. A key whose latest record expires and lies below it is absent.
    pub start_offset: u64,
    /// The idempotency keys of the entries below this index are forgotten.
    pub idempotency_start_index: LogIndex,
}

/// The state that results from applying a prefix of a group's log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AppliedState {
    /// The newest version among the applied commands. The state is encoded in it, so it needs no gate of its own.
    format_version: StoredVersion,
    next_offset: u64,
    trim_point: TrimPoint,
    /// The highest timestamp of the commands of version 2.
    last_timestamp_ms: u64,
    /// The highest logical time of the commands whose timestamp was lower.
    logical_time: u64,
    /// `None` until the group logs a system record.
    ledger: Option<Box<LedgerState>>,
    ledgers: Ledgers,
    recovery_mark: Option<Box<RecoveryMark>>,
    /// The generation and the `first_lost_index` of each mark with one that a later generation has replaced.
    earlier_recoveries: Vec<(u64, u64)>,
    min_generation_sum: u64,
    /// The offsets of each [`Command::AcceptLoss`].
    accepted_losses: Vec<Range<u64>>,
    time_marks: TimeMarks,
    cursors: Cursors,
    restore: Option<Box<Restore>>,
    expired_producer_count: u64,
    /// No forgotten producer has logged a request with a later `first_attempt_ms`.
    forgotten_attempt_ms: u64,
    /// In ascending order of ID. Unlike the nodes of a tree, a vector can be prefetched.
    producers: Vec<(ProducerId, Producer)>,
    producer_bytes: usize,
}

impl Default for AppliedState {
    fn default() -> Self {
        Self {
            format_version: StoredVersion::V1,
            next_offset: 0,
            trim_point: TrimPoint::default(),
            last_timestamp_ms: 0,
            logical_time: 0,
            ledger: None,
            ledgers: Ledgers::default(),
            recovery_mark: None,
            earlier_recoveries: Vec::new(),
            min_generation_sum: 0,
            accepted_losses: Vec::new(),
            time_marks: TimeMarks::default(),
            cursors: Cursors::default(),
            restore: None,
            expired_producer_count: 0,
            forgotten_attempt_ms: 0,
            producers: Vec::new(),
            producer_bytes: 0,
        }
    }
}

impl AppliedState {
    /// Applies the next entry of the log.
    #[inline]
    pub fn apply_entry(&mut self, entry: &Entry) {
        if let Some(command) = get_command(entry) {
            self.apply(entry.index, &command);
        }
    }

    /// Applies the command of the entry at `index`.
    #[inline]
    pub fn apply(&mut self, index: LogIndex, command: &Command<'_>) {
        if let Some(restore) = &mut self.restore {
            restore.count_command(command);
        }
        match command {
            Command::Append { header, records } => {
                self.next_offset = records.get_offsets().end;
                self.apply_header(index, header, command);
                if header.logical_lead_ms > 0 {
                    self.raise_logical_time(header.get_logical_time());
                }
                if header.has_system_records {
                    self.raise_format_version(StoredVersion::V5);
                    self.ledger.get_or_insert_default().apply_records(index, header, *records);
                }
            }
            Command::RecoveryMark(mark) => {
                self.raise_format_version(if mark.first_lost_index > 0 {
                    StoredVersion::V6
                } else {
                    StoredVersion::V5
                });
                if let Some(previous) = self.recovery_mark.replace(Box::new(*mark))
                    && previous.generation < mark.generation
                    && previous.first_lost_index > 0
                {
                    self.earlier_recoveries.push((previous.generation, previous.first_lost_index));
                }
            }
            Command::GenerationFence { min_generation_sum } => {
                self.raise_format_version(StoredVersion::V6);
                self.min_generation_sum = self.min_generation_sum.max(*min_generation_sum);
            }
            Command::AcceptLoss { start_offset, end_offset, is_accepted } => {
                self.raise_format_version(StoredVersion::V6);
                self.accepted_losses.retain(|offsets| *offsets != (*start_offset..*end_offset));
                self.accepted_losses.extend(is_accepted.then_some(*start_offset..*end_offset));
            }
            Command::SetLedgers(ledgers) => {
                self.raise_format_version(StoredVersion::V7);
                self.ledgers = ledgers.decode();
            }
            Command::RestorePhase(state) => self.apply_restore_phase(*state),
            Command::RestoreBase { part, is_last } => self.apply_base_part(index, part, *is_last),
            Command::Seal { logical_time } => self.raise_logical_time(*logical_time),
            Command::Refusal { header } | Command::Renewal { header, .. } => self.apply_header(index, header, command),
            Command::Trim { before_offset } => {
                let start_offset = &mut self.trim_point.start_offset;
                *start_offset = self.next_offset.min(*before_offset).max(*start_offset);
                let logical_time = self.get_logical_time();
                self.ledger.iter_mut().for_each(|ledger| ledger.trim_logical_time = logical_time);
            }
            Command::ExpireProducers(producer_ids) => {
                self.expired_producer_count += producer_ids.count() as u64;
                self.remove_producers(*producer_ids);
            }
            Command::ForgetProducers(producer_ids) => {
                let times = producer_ids.filter_map(|id| self.get_producer(id)?.get_max_attempt_ms());
                self.forgotten_attempt_ms = times.fold(self.forgotten_attempt_ms, u64::max);
                self.remove_producers(*producer_ids);
            }
            Command::ExpireIdempotencyKeys { before_index } => {
                self.raise_format_version(StoredVersion::V2);
                let start_index = &mut self.trim_point.idempotency_start_index;
                *start_index = index.min(*before_index).max(*start_index);
            }
            Command::SetCursor { name, cursor } => {
                self.raise_format_version(StoredVersion::V5);
                self.cursors.set_cursor(name, *cursor);
            }
            Command::TimeMark(mark) => {
                self.raise_format_version(StoredVersion::V2);
                self.time_marks.record_upgrade(self.next_offset, self.last_timestamp_ms, mark);
                self.last_timestamp_ms = self.last_timestamp_ms.max(mark.timestamp_ms);
                self.time_marks.apply_command(index, *mark);
                if let Some(reading) = mark.clock_reading {
                    self.raise_format_version(StoredVersion::V6);
                    self.ledger.iter_mut().for_each(|ledger| ledger.apply_clock_step(self.next_offset, reading));
                }
            }
        }
    }

    #[inline]
    fn apply_header(&mut self, index: LogIndex, header: &CommandHeader<'_>, command: &Command<'_>) {
        if header.format_version >= StoredVersion::V2 {
            self.raise_format_version(StoredVersion::V2);
            self.last_timestamp_ms = self.last_timestamp_ms.max(header.timestamp_ms);
        }
        let Some(tag) = header.get_producer() else { return };
        let result = RequestResult::from_command(index, command).expect("a producer's tag is part of a result");
        let position = match self.find_producer(tag.producer_id) {
            Ok(position) => {
                self.producer_bytes -= self.producers[position].1.get_memory_bytes();
                position
            }
            Err(position) => {
                self.producers.insert(position, (tag.producer_id, Producer::default()));
                position
            }
        };
        let producer = &mut self.producers[position].1;
        producer.record_result(header.timestamp_ms, tag, result);
        producer.has_untimed_request |= !header.is_producer_timed;
        self.producer_bytes += producer.get_memory_bytes();
        if header.is_producer_timed {
            self.raise_format_version(StoredVersion::V5);
        }
    }

    /// Returns the newest version among the applied commands.
    pub fn get_format_version(&self) -> StoredVersion {
        self.format_version
    }

    #[inline]
    fn raise_format_version(&mut self, format_version: StoredVersion) {
        self.format_version = self.format_version.max(format_version);
    }

    fn raise_logical_time(&mut self, logical_time: u64) {
        self.raise_format_version(StoredVersion::V5);
        self.logical_time = self.logical_time.max(logical_time);
    }

    fn remove_producers(&mut self, producer_ids: impl Iterator<Item = ProducerId>) {
        let producer_ids: BTreeSet<_> = producer_ids.collect();
        for (_, producer) in self.producers.extract_if(.., |(id, _)| producer_ids.contains(id)) {
            self.producer_bytes -= producer.get_memory_bytes();
        }
        self.producers.shrink_to(2 * self.producers.len());
    }

    /// Returns the latest `first_attempt_ms` that a request of a forgotten producer can have, or 0.
    pub fn get_forgotten_attempt_ms(&self) -> u64 {
        self.forgotten_attempt_ms
    }

    /// Returns the IDs of the command that expires `producer_ids`: those, and their end markers.
    pub fn list_expiry_ids(&self, producer_ids: &[ProducerId]) -> Vec<ProducerId> {
        let derive_marker = |id: &ProducerId| Some(id.derive_end_marker(self.get_producer(*id)?.get_last_sequence()));
        // By this marker an import tells a refused last request from an applied one.
        let derive_refusal_marker = |id: &ProducerId| {
            let producer = self.get_producer(*id)?;
            let sequence = producer.get_last_sequence();
            let is_refused = producer.get_result(sequence)?.first_offset.is_none();
            (is_refused && !sequence > sequence).then(|| id.derive_end_marker(!sequence))
        };
        let markers = producer_ids.iter().flat_map(|id| [derive_marker(id), derive_refusal_marker(id)]).flatten();
        producer_ids.iter().copied().chain(markers).collect()
    }

    /// Returns the offset that the next record takes.
    pub fn get_next_offset(&self) -> u64 {
        self.next_offset
    }

    /// Returns the lowest offset that has not been trimmed.
    pub fn get_start_offset(&self) -> u64 {
        self.trim_point.start_offset
    }

    /// Returns how much of the history is gone.
    pub fn get_trim_point(&self) -> TrimPoint {
        self.trim_point
    }

    /// Returns the lowest timestamp that the next command may have.
    pub fn get_last_timestamp_ms(&self) -> u64 {
        self.last_timestamp_ms
    }

    /// Returns the group time at the last time mark or the last start of a timer, whichever is later.
    pub fn get_last_clock_time_ms(&self) -> u64 {
        self.time_marks.get_last_time_ms().max(self.get_ledger().get_last_timer_start_ms())
    }

    /// Returns the highest group time that the entries from the last time mark on show, if that mark has version 6.
    #[inline]
    pub fn get_min_group_time_ms(&self) -> u64 {
        let is_group_time = self.time_marks.is_after_last_mark(self.last_timestamp_ms);
        self.get_last_clock_time_ms().max(if is_group_time { self.last_timestamp_ms } else { 0 })
    }

    /// Returns the lowest logical time that the next command may have.
    pub fn get_logical_time(&self) -> u64 {
        self.logical_time.max(self.last_timestamp_ms)
    }

    /// Returns the last mark that a leader has logged after a forced recovery.
    pub fn get_recovery_mark(&self) -> Option<RecoveryMark> {
        self.recovery_mark.as_deref().copied()
    }

    /// Iterates over the generation and the first lost index of each forced recovery from format version 6 on.
    pub fn iterate_first_lost_indexes(&self) -> impl Iterator<Item = (u64, u64)> {
        let last = self.recovery_mark.iter().map(|mark| (mark.generation, mark.first_lost_index));
        self.earlier_recoveries.iter().copied().chain(last.filter(|(_, index)| *index > 0))
    }

    pub fn get_accepted_losses(&self) -> &[Range<u64>] {
        &self.accepted_losses
    }

    /// Returns whether a [`Command::AcceptLoss`] includes all of `offsets`.
    pub fn is_loss_accepted(&self, offsets: &Range<u64>) -> bool {
        self.accepted_losses.iter().any(|accepted| accepted.start <= offsets.start && offsets.end <= accepted.end)
    }

    /// Returns the highest value of a [`Command::GenerationFence`], or 0.
    pub fn get_min_generation_sum(&self) -> u64 {
        self.min_generation_sum
    }

    /// Returns whether the group has logged a system record.
    pub fn has_ledger(&self) -> bool {
        self.ledger.is_some()
    }

    /// Returns the outbox, and the summary of the holds.
    pub fn get_ledger(&self) -> &LedgerState {
        static EMPTY: LedgerState = LedgerState::new();
        self.ledger.as_deref().unwrap_or(&EMPTY)
    }

    /// Returns the declared ledgers.
    pub fn get_ledgers(&self) -> &Ledgers {
        &self.ledgers
    }

    /// Returns the named cursors.
    pub fn get_cursors(&self) -> &Cursors {
        &self.cursors
    }

    /// Returns what bounds the ages of the entries.
    pub fn get_time_marks(&self) -> &TimeMarks {
        &self.time_marks
    }

    /// Returns how many IDs of producers and end markers have expired. While it is 0, an unknown producer is a new one.
    pub fn get_expired_producer_count(&self) -> u64 {
        self.expired_producer_count
    }

    /// Returns the approximate memory of all producers and their results.
    pub fn get_producer_bytes(&self) -> usize {
        self.producer_bytes
    }

    /// Returns the state of a producer that has logged a result and has not expired.
    pub fn get_producer(&self, producer_id: ProducerId) -> Option<&Producer> {
        self.find_producer(producer_id).ok().map(|position| &self.producers[position].1)
    }

    /// Iterates over the producers that have not expired, in ascending order of ID.
    pub fn get_producers(&self) -> impl ExactSizeIterator<Item = (ProducerId, &Producer)> {
        self.producers.iter().map(|(producer_id, producer)| (*producer_id, producer))
    }

    fn find_producer(&self, producer_id: ProducerId) -> Result<usize, usize> {
        self.producers.binary_search_by_key(&producer_id, |(id, _)| *id)
    }

    /// Starts to load the table of producers and the ledger's state into the CPU's cache.
    #[inline]
    pub fn prefetch_producers(&self) {
        prefetch_value(&self.producers[..]);
        self.ledgers.prefetch_prefixes();
        self.ledger.as_deref().inspect(|ledger| prefetch_value(*ledger));
    }

    /// Starts to load the oldest result of `producer_id`. Call [`Self::prefetch_producers`] some time before.
    pub fn prefetch_results(&self, producer_id: ProducerId) {
        if let Some(producer) = self.get_producer(producer_id) {
            producer.prefetch_results();
        }
    }

    /// Starts to load what [`Self::apply_entry`] needs. Call [`Self::prefetch_producers`] some time before.
    pub fn prefetch_for_entry(&self, entry: &Entry) {
        self.ledger.as_deref().inspect(|ledger| ledger.prefetch_outbox_end());
        if let Some(tag) = get_command(entry).and_then(|command| command.get_header()?.get_producer()) {
            self.prefetch_results(tag.producer_id);
        }
    }
}
