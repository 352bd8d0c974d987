//! A group's log as a plain list of entries, and what storage must answer for it.

use std::collections::BTreeMap;

use bytes::Bytes;
use twinlog_consensus::{
    Entry, EntryPayload, Epoch, EpochStart, Generation, LogIndex, NodeId, Pair, ReplicaId, StorageId, StoreId, Subterm,
    Term,
};
use twinlog_state_machine::{
    AppliedState, Command, CommandEncoder, LatestRecord, ProducerId, ProducerTag, Record, RecordRef,
};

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
    pub fn push_records(&mut self, records: &[(Vec<u8>, Option<Vec<u8>>)], producer: Option<ProducerTag<'_>>) -> Entry {
        let records = records.iter().map(|(key, value)| RecordRef {
            key,
            value: value.as_deref().unwrap_or_default(),
            is_tombstone: value.is_none(),
        });
        let first_offset = self.get_next_offset();
        let command = CommandEncoder::default().encode_append(first_offset, first_offset, producer, records);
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
            let (Some(command), EntryPayload::Command(bytes)) = (parse_command(entry), &entry.payload) else {
                continue;
            };
            model.state.apply(entry.index, &command);
            match command {
                Command::Append { records, .. } => {
                    for (offset, record) in records {
                        let (key, value) = (bytes.slice_ref(record.key), bytes.slice_ref(record.value));
                        if record.is_tombstone {
                            model.latest_records.remove(&key);
                        } else if !key.is_empty() {
                            model.latest_records.insert(key.clone(), LatestRecord { offset, value: value.clone() });
                        }
                        model.records.push(Record { offset, key, value, is_tombstone: record.is_tombstone });
                    }
                }
                Command::ExpireProducers(producer_ids) => model.expired_producers.extend(producer_ids),
                Command::Refusal { .. } | Command::Trim { .. } => {}
            }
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
