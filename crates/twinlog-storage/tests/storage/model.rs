//! A group's log as a plain list of entries, and what storage must answer for it.

use std::collections::BTreeMap;

use bytes::Bytes;
use twinlog_consensus::{
    Entry, EntryPayload, Epoch, EpochStart, Generation, LogIndex, NodeId, Pair, ReplicaId, StorageId, StoreId, Subterm,
    Term,
};
use twinlog_state_machine::{
    AppliedState, Command, CommandEncoder, CommandHeader, Fingerprint, KeyBinding, LatestRecord, ProducerId,
    ProducerTag, Record, RecordRef, RequestId, ResultRef, iterate_records,
};
use twinlog_storage::StoredVersion;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ModelLog {
    pub entries: Vec<Entry>,
}

/// The result of applying a prefix of a [`ModelLog`].
#[derive(Default)]
pub struct ModelState {
    pub state: AppliedState,
    pub records: Vec<Record>,
    pub latest_records: BTreeMap<Bytes, LatestRecord>,
    pub expired_producers: Vec<ProducerId>,
    /// The result of every idempotency key that was ever used, or `None` if it is forgotten.
    pub results: BTreeMap<Vec<u8>, Option<KeyBinding>>,
}

/// Returns the result of a producer's request in format version 1.
pub fn create_result(tag: ProducerTag, outcome: &[u8]) -> ResultRef<'_> {
    ResultRef { request_id: RequestId::Producer(tag), fingerprint: None, outcome }
}

/// Returns a header in the format version of `result`.
pub fn create_idempotent_result(idempotency_key: &[u8]) -> ResultRef<'_> {
    let request_id = RequestId::IdempotencyKey(idempotency_key);
    ResultRef { request_id, fingerprint: Some(Fingerprint::from_bits(1)), outcome: b"" }
}

pub fn create_header(timestamp_ms: u64, result: Option<ResultRef<'_>>) -> CommandHeader<'_> {
    let has_fingerprint = result.is_some_and(|result| result.fingerprint.is_some());
    let format_version = if has_fingerprint { StoredVersion::V2 } else { StoredVersion::V1 };
    CommandHeader { result, ..CommandHeader::new(format_version, timestamp_ms) }
}

impl ModelLog {
    pub fn get_last_index(&self) -> LogIndex {
        LogIndex(self.entries.len() as u64)
    }

    pub fn get_next_offset(&self) -> u64 {
        let get_end_offset = |entry| match parse_command(entry)? {
            Command::Append { records, .. } => Some(records.get_offsets().end),
            _ => None,
        };
        self.entries.iter().rev().find_map(get_end_offset).unwrap_or(0)
    }

    pub fn push_epoch_start(&mut self, term: u64) -> Entry {
        let create_replica_id = |node| ReplicaId { node_id: NodeId(node), storage_id: StorageId(1) };
        let start = EpochStart {
            pair: Pair::new(create_replica_id(0), create_replica_id(1)),
            is_solo: false,
            is_move: false,
            tail: Default::default(),
            generation: Generation(1),
            store_id: StoreId(1),
            two_copy_index: LogIndex(0),
        };
        self.push_entry(Epoch { term: Term(term), subterm: Subterm(0) }, EntryPayload::EpochStart(Box::new(start)))
    }

    pub fn push_command(&mut self, command: Bytes) -> Entry {
        self.push_entry(self.entries.last().unwrap().epoch, EntryPayload::Command(command))
    }

    /// Appends (key, value) records. A missing value is a tombstone. The timestamp is the first offset.
    pub fn push_records(&mut self, records: &[(Vec<u8>, Option<Vec<u8>>)], result: Option<ResultRef<'_>>) -> Entry {
        let records = records.iter().map(|(key, value)| RecordRef {
            key,
            value: value.as_deref().unwrap_or_default(),
            is_tombstone: value.is_none(),
            ..RecordRef::default()
        });
        self.push_append(result, records)
    }

    /// Appends `records` in the format version of `result`. The timestamp is the first offset.
    pub fn push_append<'a>(
        &mut self,
        result: Option<ResultRef<'_>>,
        records: impl ExactSizeIterator<Item = RecordRef<'a>>,
    ) -> Entry {
        let first_offset = self.get_next_offset();
        let command =
            CommandEncoder::default().encode_append(create_header(first_offset, result), first_offset, records);
        // The copy frees the encoder's chunk.
        self.push_command(Bytes::copy_from_slice(&command))
    }

    fn push_entry(&mut self, epoch: Epoch, payload: EntryPayload) -> Entry {
        self.entries.push(Entry { index: self.get_last_index().get_next(), epoch, payload });
        self.entries.last().unwrap().clone()
    }

    pub fn compute_state(&self, applied_index: LogIndex) -> ModelState {
        let mut model = ModelState::default();
        for entry in &self.entries[..applied_index.0 as usize] {
            let Some(command) = parse_command(entry) else { continue };
            model.state.apply(entry.index, &command);
            if let Some(key) = command.get_header().and_then(CommandHeader::get_idempotency_key) {
                model.results.insert(key.to_vec(), KeyBinding::from_command(entry.index, &command));
            }
            if let Command::ExpireProducers(producer_ids) = command {
                model.expired_producers.extend(producer_ids);
            }
            for record in iterate_records(entry, 0) {
                if record.is_tombstone {
                    model.latest_records.remove(&record.key);
                } else if !record.key.is_empty() && !record.attributes.is_system {
                    model.latest_records.insert(record.key.clone(), record.clone().into());
                }
                model.records.push(record);
            }
        }
        let trim_point = model.state.get_trim_point();
        model.latest_records.retain(|_, record| !record.attributes.expires || record.offset >= trim_point.start_offset);
        for result in model.results.values_mut() {
            result.take_if(|result| result.index < trim_point.idempotency_start_index);
        }
        model
    }
}

fn parse_command(entry: &Entry) -> Option<Command<'_>> {
    match &entry.payload {
        EntryPayload::Command(bytes) => Some(Command::parse(bytes).unwrap()),
        EntryPayload::EpochStart(_) => None,
    }
}
