//! The reference model of one group in one generation: its committed entries and their effects.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use twinlog_consensus::{Epoch, Generation, LogIndex, LogSummary};
use twinlog_proto::v1::{AppendRequest, Condition, Record, condition::Kind};
use twinlog_state_machine::{Command, ProducerId, ProducerTag};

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
    logged_outcomes: BTreeSet<(ProducerId, u64)>,
    confirmed_sequences: BTreeMap<ProducerId, u64>,
    expired_producers: BTreeSet<ProducerId>,
}

/// The first condition or balance change of an append that fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    Condition(u32),
    Overdraft(u32),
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

    pub fn has_outcome(&self, producer_id: ProducerId, sequence: u64) -> bool {
        self.logged_outcomes.contains(&(producer_id, sequence)) || self.is_confirmed(producer_id, sequence)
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

    /// Returns the records that `request` produces if the log ends at `end_offset`.
    pub fn evaluate_append(&self, request: &AppendRequest, end_offset: u64) -> Result<Vec<Record>, Refusal> {
        if let Some(index) = request.conditions.iter().position(|condition| !self.is_satisfied(condition, end_offset)) {
            return Err(Refusal::Condition(index as u32));
        }
        let mut records: Vec<Record> = Vec::new();
        for (index, new_record) in (0..).zip(&request.records) {
            let mut value = new_record.value.clone();
            if let Some(change) = new_record.add {
                let latest = records.iter().rfind(|record| record.key == new_record.key);
                let latest = latest.or_else(|| self.find_latest_record(&new_record.key, end_offset));
                let balance = latest.and_then(Record::parse_balance).unwrap_or(0) + change.delta;
                if change.minimum.is_some_and(|minimum| balance < minimum) {
                    return Err(Refusal::Overdraft(index));
                }
                value = balance.to_string().into();
            }
            let offset = end_offset + u64::from(index);
            records.push(Record {
                offset,
                key: new_record.key.clone(),
                value,
                tombstone: new_record.tombstone,
                ..Default::default()
            });
        }
        Ok(records)
    }

    fn is_satisfied(&self, condition: &Condition, end_offset: u64) -> bool {
        match &condition.kind {
            Some(Kind::KeyVersion(expected)) => self
                .find_latest_record(&expected.key, end_offset)
                .is_some_and(|record| record.offset == expected.version),
            Some(Kind::KeyAbsent(key)) => self.find_latest_record(key, end_offset).is_none(),
            Some(Kind::NextOffset(next_offset)) => *next_offset == end_offset,
            None => false,
        }
    }

    /// Applies the command of the committed entry at `index`.
    pub fn apply_command(&mut self, index: LogIndex, command: Command) -> Result<(), Violation> {
        match command {
            Command::Append { header, records } => {
                let end_of_append = records.get_offsets().end;
                self.append_indexes.insert(self.get_end_offset(), index);
                for (offset, record) in records {
                    let end_offset = self.get_end_offset();
                    require!(offset == end_offset, CommitOrder, "entry {index} has offset {offset}, not {end_offset}");
                    let (key, value) = (Bytes::copy_from_slice(record.key), Bytes::copy_from_slice(record.value));
                    if !key.is_empty() {
                        self.offsets_by_key.entry(key.clone()).or_default().push(offset);
                    }
                    self.records.push(Record {
                        offset,
                        key,
                        value,
                        tombstone: record.is_tombstone,
                        timestamp: header.timestamp_ms,
                        last_in_append: offset + 1 == end_of_append,
                        delta: record.change.map(|change| change.delta),
                        previous_offset: record.change.and_then(|change| change.previous_offset),
                        ..Default::default()
                    });
                }
                header.get_producer().map_or(Ok(()), |producer| self.log_outcome(index, producer))?;
            }
            Command::Refusal { header } => {
                header.get_producer().map_or(Ok(()), |producer| self.log_outcome(index, producer))?
            }
            Command::ExpireIdempotencyKeys { .. } | Command::TimeMark(_) => {}
            Command::Trim { before_offset } => {
                let end_offset = self.get_end_offset();
                require!(before_offset <= end_offset, RequestOutcome, "entry {index} trims beyond offset {end_offset}");
                self.start_offset = self.start_offset.max(before_offset);
            }
            Command::ExpireProducers(producer_ids) => self.expired_producers.extend(producer_ids),
        }
        Ok(())
    }

    fn log_outcome(&mut self, index: LogIndex, tag: ProducerTag) -> Result<(), Violation> {
        let ProducerTag { producer_id, sequence, confirmed_sequence } = tag;
        require!(
            !self.has_outcome(producer_id, sequence) && !self.is_expired(producer_id),
            RequestOutcome,
            "entry {index} logs sequence {sequence} of {producer_id:?}, which is logged, confirmed or expired"
        );
        self.logged_outcomes.insert((producer_id, sequence));
        let highest_confirmed = self.confirmed_sequences.entry(producer_id).or_default();
        *highest_confirmed = confirmed_sequence.max(*highest_confirmed);
        Ok(())
    }
}
