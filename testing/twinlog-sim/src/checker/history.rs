//! The reference model of one group in one generation: its committed entries and their effects.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use twinlog_consensus::{Entry, Epoch, Generation, LogIndex, LogSummary};
use twinlog_proto::v1::{AppendRequest, Condition, Error, ErrorCode, Payment, Record, condition::Kind};
use twinlog_state_machine::{
    Command, CommandHeader, Fingerprint, MAX_ATTEMPT_LEAD_MS, ProducerId, ProducerTag, RequestResult, TimeMarkCommand,
    iterate_records,
};

use super::accounts::{Declaration, change_account, find_ledger, is_counted_hold, read_payment};
use super::idempotency::KeyBindings;
use super::transfer_model::{ExpectedRecords, LedgerIndex, SystemKey};
use crate::{Violation, violation::require};

/// Identifies an entry, and therefore every entry before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EntryId {
    pub index: LogIndex,
    pub generation: Generation,
    pub epoch: Epoch,
}

impl EntryId {
    /// Returns the ID of the entry at `index` of a log, or `None` for index 0 and a compacted run.
    pub fn find(summary: &LogSummary, index: LogIndex) -> Option<Self> {
        let run = summary.get_runs().iter().rfind(|run| run.first_index <= index)?;
        Some(Self { index, generation: run.start.generation, epoch: run.epoch })
    }
}

/// The committed log of a group. Unlike a replica, it drops no record at a trim.
#[derive(Default)]
pub(crate) struct History {
    pub entry_ids: Vec<EntryId>,
    /// Indexed by offset.
    pub records: Vec<Record>,
    pub start_offset: u64,
    /// The offset at which each append begins, and the index of its entry.
    pub append_indexes: BTreeMap<u64, LogIndex>,
    /// The ascending offsets of each key's records.
    offsets_by_key: BTreeMap<Bytes, Vec<u64>>,
    pub idempotency_keys: KeyBindings,
    pub ledger: LedgerIndex,
    pub declarations: Vec<Declaration>,
    /// The events that readers get, by the offset of their record.
    pub payments: BTreeMap<u64, Box<Payment>>,
    /// The state after each trim.
    trims: Vec<LogState>,
    /// The timestamp of the last request of format version 2.
    last_timestamp_ms: u64,
    logged_outcomes: BTreeMap<(ProducerId, u64), Option<Fingerprint>>,
    confirmed_sequences: BTreeMap<ProducerId, u64>,
    expired_producers: BTreeSet<ProducerId>,
    /// For each producer that the group remembers, the end offset before its first request and the timestamp of its last.
    producer_activities: BTreeMap<ProducerId, (u64, u64)>,
    /// The latest of those timestamps among the forgotten producers.
    forgotten_timestamp_ms: Option<u64>,
    holding_cursors: BTreeMap<String, twinlog_state_machine::Cursor>,
}

/// What decides the latest records of keys at one point of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LogState {
    pub start_offset: u64,
    pub end_offset: u64,
    /// The number of changes of the ledgers.
    pub ledger_version: usize,
}

/// The first condition or balance change of an append that fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    Condition(u32),
    Overdraft(u32),
    Hold(ErrorCode),
    /// By a rule of a ledger, with the `failed_index`.
    Rule(ErrorCode, u32),
}

impl Refusal {
    pub fn from_error(error: &Error) -> Option<Self> {
        match error.code() {
            ErrorCode::ConditionFailed => Some(Self::Condition(error.failed_index)),
            ErrorCode::Overdraft => Some(Self::Overdraft(error.failed_index)),
            code @ (ErrorCode::HoldExists | ErrorCode::HoldNotOpen | ErrorCode::HoldExceeded) => Some(Self::Hold(code)),
            code @ (ErrorCode::AccountBlocked
            | ErrorCode::AccountNotFound
            | ErrorCode::AccountExists
            | ErrorCode::AccountNotEmpty) => Some(Self::Rule(code, error.failed_index)),
            code @ ErrorCode::InvalidArgument if error.is_logged_in_generation() => {
                Some(Self::Rule(code, error.failed_index))
            }
            _ => None,
        }
    }
}

impl History {
    pub fn contains(&self, entry_id: EntryId) -> bool {
        self.entry_ids.get(entry_id.index.0 as usize - 1) == Some(&entry_id)
    }

    pub fn get_end_offset(&self) -> u64 {
        self.records.len() as u64
    }

    pub fn list_keys(&self) -> impl Iterator<Item = &Bytes> {
        self.offsets_by_key.keys()
    }

    /// Returns the latest record of `key` below `end_offset`, unless that is a tombstone.
    pub fn find_latest_record(&self, key: &[u8], end_offset: u64) -> Option<&Record> {
        let offsets = self.offsets_by_key.get(key)?;
        let offset = offsets[..offsets.partition_point(|offset| *offset < end_offset)].last()?;
        Some(&self.records[*offset as usize]).filter(|record| !record.tombstone)
    }

    /// Returns whether `record` is the latest of its key below `end_offset`, and does not delete it.
    pub fn is_latest_record(&self, record: &Record, end_offset: u64) -> bool {
        let latest = match SystemKey::from_record(record) {
            Some(key) => self.ledger.find_record(&self.records, &key, end_offset),
            None => self.find_latest_record(&record.key, end_offset),
        };
        latest == Some(record)
    }

    /// Iterates over the states in which the log has ended at `end_offset`, in order. Trims tell them apart.
    pub fn list_states(&self, end_offset: u64) -> impl Iterator<Item = LogState> {
        let (earlier, later) = self.trims.split_at(self.trims.partition_point(|trim| trim.end_offset < end_offset));
        let ledger_version = self.get_ledger_version(end_offset);
        let first =
            LogState { start_offset: earlier.last().map_or(0, |trim| trim.start_offset), end_offset, ledger_version };
        let later = later.iter().take_while(move |trim| trim.end_offset == end_offset);
        [first].into_iter().chain(later.map(move |trim| LogState { ledger_version, ..*trim }))
    }

    /// Returns false if no trim has removed a record, or a record from before `logical_time` follows the last one.
    pub fn may_have_trim_since(&self, logical_time: u64) -> bool {
        self.trims.last().filter(|trim| trim.start_offset > 0).is_some_and(|trim| {
            self.records.get(trim.end_offset as usize).is_none_or(|record| record.logical_time >= logical_time)
        })
    }

    /// Returns the state in which the append at `first_offset` was logged, or would be.
    pub fn get_state_before(&self, first_offset: u64) -> LogState {
        self.list_states(first_offset).last().expect("every offset has a state")
    }

    /// Returns the latest record of `key` in `state`, unless that is a tombstone or has expired.
    pub fn find_live_record(&self, key: &[u8], state: LogState) -> Option<&Record> {
        let record = self.find_latest_record(key, state.end_offset)?;
        (!record.expires || record.offset >= state.start_offset).then_some(record)
    }

    /// Returns whether another request than `request` has used its sequence.
    pub fn is_sequence_mismatched(&self, request: &AppendRequest) -> bool {
        let logged = self.logged_outcomes.get(&(ProducerId::from_name(&request.producer_id), request.sequence));
        logged.copied().flatten().is_some_and(|fingerprint| fingerprint != Fingerprint::from_request(request))
    }

    pub fn has_outcome(&self, producer_id: ProducerId, sequence: u64) -> bool {
        self.logged_outcomes.contains_key(&(producer_id, sequence)) || self.is_confirmed(producer_id, sequence)
    }

    pub fn is_confirmed(&self, producer_id: ProducerId, sequence: u64) -> bool {
        self.confirmed_sequences.get(&producer_id).is_some_and(|confirmed| sequence <= *confirmed)
    }

    pub fn count_expired_producers(&self) -> usize {
        self.expired_producers.len()
    }

    pub fn is_expired(&self, producer_id: ProducerId) -> bool {
        self.expired_producers.contains(&producer_id)
    }

    /// Returns whether the group could not tell `request` from one of a forgotten producer, at `end_offset` or later.
    pub fn may_be_forgotten(&self, request: &AppendRequest, end_offset: u64) -> bool {
        let Some(forgotten_timestamp_ms) = self.forgotten_timestamp_ms else { return false };
        let has_unconfirmed_predecessor = request.sequence > request.confirmed_sequence + 1;
        request.first_attempt_ms > 0
            && (request.first_attempt_ms <= forgotten_timestamp_ms + MAX_ATTEMPT_LEAD_MS || has_unconfirmed_predecessor)
            && self
                .producer_activities
                .get(&ProducerId::from_name(&request.producer_id))
                .is_none_or(|(first_offset, _)| *first_offset >= end_offset)
    }

    /// Returns the records that `request` produces in `state`, without their timestamp.
    pub fn evaluate_append(&self, request: &AppendRequest, state: LogState) -> Result<Vec<Record>, Refusal> {
        let prefixes = self.get_prefixes(state.ledger_version);
        let mut records = request.records.iter();
        if let Some(index) =
            records.position(|record| find_ledger(prefixes, &record.key).is_some() != record.account.is_some())
        {
            return Err(Refusal::Rule(ErrorCode::InvalidArgument, index as u32));
        }
        if let Some(index) = request.conditions.iter().position(|condition| !self.is_satisfied(condition, state)) {
            return Err(Refusal::Condition(index as u32));
        }
        let mut records: Vec<Record> = Vec::new();
        for (index, new_record) in (0..).zip(&request.records) {
            let mut record = Record {
                offset: state.end_offset + u64::from(index),
                key: new_record.key.clone(),
                value: new_record.value.clone(),
                tombstone: new_record.tombstone,
                headers: new_record.headers.clone(),
                expires: new_record.expires,
                last_in_append: index as usize + 1 == request.records.len(),
                ..Default::default()
            };
            if let Some(change) = new_record.add.or(new_record.account.as_ref().map(|_| Default::default())) {
                let latest = records.iter().rfind(|record| record.key == new_record.key);
                let latest = latest.or_else(|| self.find_live_record(&new_record.key, state));
                if let Some(change) = &new_record.account {
                    record.account = change_account(latest, change).map_err(|code| Refusal::Rule(code, index))?;
                }
                let balance = latest.and_then(Record::parse_balance).unwrap_or(0) + change.delta;
                if change.minimum.is_some_and(|minimum| balance < minimum) {
                    return Err(Refusal::Overdraft(index));
                }
                record.value = balance.to_string().into();
                record.delta = Some(change.delta);
                record.previous_offset = latest.filter(|latest| !latest.tombstone).map(|latest| latest.offset);
            }
            records.push(record);
        }
        Ok(records)
    }

    /// Like [`Self::evaluate_append`], with the records of the request's transfer at `timestamp_ms`, whose group
    /// time is `time_ms`. With `has_debits`, its credits name their payment, as from format version 7 on.
    pub fn evaluate_with_transfer(
        &self,
        request: &AppendRequest,
        state: LogState,
        timestamp_ms: u64,
        time_ms: u64,
        has_debits: bool,
    ) -> Result<Vec<Record>, Refusal> {
        let (records, group) = (self.evaluate_append(request, state)?, request.group());
        let find_earlier_record = &|key: &[u8]| self.find_live_record(key, state).cloned();
        let leadership = self.entry_ids.last().map_or((0, 0), |id| (id.generation.0, id.epoch.term.0));
        let mut expected = ExpectedRecords {
            group,
            leadership,
            first_offset: state.end_offset,
            prefixes: self.get_prefixes(state.ledger_version),
            find_earlier_record,
            records,
            held_change: None,
        };
        let find_hold = |id: &Bytes| {
            let record = self.ledger.find_record(&self.records, &SystemKey::Hold(id.clone()), state.end_offset)?;
            Some((
                record,
                self.ledger.compute_deadline_ms(record, timestamp_ms),
                self.ledger.counted_holds.contains(&record.offset),
            ))
        };
        expected.add_transfer(request, find_hold, time_ms, has_debits.then_some(timestamp_ms)).map_err(
            |(code, index)| match code {
                ErrorCode::Overdraft => Refusal::Overdraft(index),
                ErrorCode::HoldExists | ErrorCode::HoldNotOpen | ErrorCode::HoldExceeded => Refusal::Hold(code),
                code => Refusal::Rule(code, index),
            },
        )?;
        let end_offset = state.end_offset + expected.records.len() as u64;
        expected.records.iter_mut().for_each(|record| record.last_in_append = record.offset + 1 == end_offset);
        Ok(expected.records)
    }

    fn is_satisfied(&self, condition: &Condition, state: LogState) -> bool {
        match &condition.kind {
            Some(Kind::KeyVersion(expected)) => {
                self.find_live_record(&expected.key, state).is_some_and(|record| record.offset == expected.version)
            }
            Some(Kind::KeyAbsent(key)) => self.find_live_record(key, state).is_none(),
            Some(Kind::NextOffset(next_offset)) => *next_offset == state.end_offset,
            None => false,
        }
    }

    /// Applies `command`, which is that of the committed `entry`.
    pub fn apply_command(&mut self, entry: &Entry, command: Command) -> Result<(), Violation> {
        let index = entry.index;
        let ledger_version = self.declarations.len();
        let state = LogState { start_offset: self.start_offset, end_offset: self.get_end_offset(), ledger_version };
        match command {
            Command::Append { header, .. } => {
                self.append_indexes.insert(state.end_offset, index);
                for record in iterate_records(entry, 0) {
                    let (offset, end_offset) = (record.offset, self.get_end_offset());
                    require!(offset == end_offset, CommitOrder, "entry {index} has offset {offset}, not {end_offset}");
                    if !record.key.is_empty() && !record.attributes.is_system {
                        self.offsets_by_key.entry(record.key.clone()).or_default().push(offset);
                    }
                    self.ledger.counted_holds.extend(is_counted_hold(&record).then_some(offset));
                    let api_record = record.clone().into();
                    self.ledger.add_record(&api_record);
                    self.records.push(api_record);
                }
                self.payments.extend(read_payment(entry));
                self.apply_header(index, &command, &header, state)?;
            }
            Command::SetLedgers(ledgers) => self.record_declaration(index, &ledgers.decode())?,
            Command::Refusal { header } => self.apply_header(index, &command, &header, state)?,
            Command::ExpireIdempotencyKeys { before_index } => {
                self.idempotency_keys.expire_keys(before_index, self.start_offset)?;
            }
            Command::Renewal { header, outcome_index, .. } => {
                self.idempotency_keys.renew_key(index, &header, outcome_index)?
            }
            Command::TimeMark(TimeMarkCommand { timestamp_ms, clock_reading: Some(reading), .. }) => {
                self.ledger.clock_steps.push((state.end_offset, timestamp_ms, reading.step_ms));
                // A mark alone raises the timestamp by 1 ms.
                self.ledger.future_timestamps_ms.extend(Some(timestamp_ms).filter(|ms| *ms > reading.time_ms + 1));
            }
            Command::TimeMark(_)
            | Command::RecoveryMark(_)
            | Command::GenerationFence { .. }
            | Command::AcceptLoss { .. }
            | Command::Seal { .. } => {}
            Command::SetCursor { name, cursor } => match cursor.filter(|cursor| cursor.is_holding) {
                Some(cursor) => drop(self.holding_cursors.insert(name.to_owned(), cursor)),
                None => drop(self.holding_cursors.remove(name)),
            },
            Command::RestorePhase(_) | Command::RestoreBase { .. } => {}
            // Their outcomes stay here, so none of their sequences may be logged again.
            Command::ForgetProducers(producer_ids) => {
                let timestamps_ms = producer_ids.filter_map(|id| Some(self.producer_activities.remove(&id)?.1));
                self.forgotten_timestamp_ms = timestamps_ms.chain(self.forgotten_timestamp_ms).max();
            }
            Command::Trim { before_offset } => {
                let end_offset = state.end_offset;
                require!(before_offset <= end_offset, RequestOutcome, "entry {index} trims beyond offset {end_offset}");
                // A forced recovery logs a trim again that has lost its entry, and with it the commit that allowed it.
                let generation = self.entry_ids.last().map_or(1, |entry_id| entry_id.generation.0);
                let mut cursors = self.holding_cursors.values().filter(|cursor| cursor.generation == generation);
                let passed = cursors.find(|cursor| before_offset > cursor.offset.max(self.start_offset));
                require!(passed.is_none(), Retention, "entry {index} trims to {before_offset}, beyond {passed:?}");
                self.start_offset = self.start_offset.max(before_offset);
                self.trims.push(LogState { start_offset: self.start_offset, ..state });
            }
            Command::ExpireProducers(producer_ids) => self.expired_producers.extend(producer_ids),
        }
        Ok(())
    }

    /// Applies the header of the request that was logged in `state`, after its records.
    fn apply_header(
        &mut self,
        index: LogIndex,
        command: &Command,
        header: &CommandHeader,
        state: LogState,
    ) -> Result<(), Violation> {
        let previous_ms = std::mem::replace(&mut self.last_timestamp_ms, header.timestamp_ms);
        require!(previous_ms <= header.timestamp_ms, CommitOrder, "the timestamp of entry {index} decreases");
        let outcome =
            RequestResult::from_command(index, command).map(|result| result.to_request_outcome()).unwrap_or_default();
        self.idempotency_keys.bind_key(index, header, state, (self.get_end_offset() - state.end_offset, outcome))?;
        let Some(ProducerTag { producer_id, sequence, confirmed_sequence }) = header.get_producer() else {
            return Ok(());
        };
        require!(
            !self.has_outcome(producer_id, sequence) && !self.is_expired(producer_id),
            RequestOutcome,
            "entry {index} logs sequence {sequence} of {producer_id:?}, which is logged, confirmed or expired"
        );
        self.logged_outcomes.insert((producer_id, sequence), header.result.and_then(|result| result.fingerprint));
        self.producer_activities.entry(producer_id).or_insert((state.end_offset, 0)).1 = header.timestamp_ms;
        let highest_confirmed = self.confirmed_sequences.entry(producer_id).or_default();
        *highest_confirmed = confirmed_sequence.max(*highest_confirmed);
        Ok(())
    }
}
