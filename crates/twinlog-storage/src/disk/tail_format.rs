//! The bytes of tails in the WAL and in the manifest, from format version 5. The order of the fields is the format.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinlog_consensus::{LogPosition, StoredTail, TailId, TailKey, TailState, TailWrite};

use crate::WriteSequence;
use crate::codec::{DecodeError, Decoder, decode_entries, put_entry, put_value, read_value};
use crate::disk::data_file::Extent;
use crate::disk::tail_chain::Chain;

/// The fields of a write between its key and its entries.
#[derive(Serialize, Deserialize)]
enum WriteHeader {
    Delete,
    Update { base: LogPosition, commit: LogPosition, state: TailState },
    Copy { source_id: TailId, state: TailState },
}

pub(crate) fn put_tail_write(output: &mut Vec<u8>, write: &TailWrite) {
    match *write {
        TailWrite::Update { key, base, commit, state, ref entries } => {
            put_value(output, &(key, WriteHeader::Update { base, commit, state }));
            entries.iter().for_each(|entry| put_entry(output, entry));
        }
        TailWrite::Copy { key, source_id, state } => put_value(output, &(key, WriteHeader::Copy { source_id, state })),
        TailWrite::Delete(key) => put_value(output, &(key, WriteHeader::Delete)),
    }
}

pub(crate) fn decode_tail_write(bytes: &Bytes) -> Result<TailWrite, DecodeError> {
    let ((key, header), remaining) =
        postcard::take_from_bytes(bytes).map_err(|_| DecodeError("the header of a tail's write is malformed"))?;
    Ok(match header {
        WriteHeader::Update { base, commit, state } => {
            let entries = decode_entries(&bytes.slice_ref(remaining)).collect::<Result<_, _>>()?;
            TailWrite::Update { key, base, commit, state, entries }
        }
        WriteHeader::Copy { source_id, state } => TailWrite::Copy { key, source_id, state },
        WriteHeader::Delete => TailWrite::Delete(key),
    })
}

/// A data file with the entries that one checkpoint has taken from all tails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TailFile {
    pub file_id: u64,
    pub length: u64,
}

/// A tail whose entries are all in tail files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckpointedTail {
    pub key: TailKey,
    pub stored: StoredTail,
    pub chain: Option<Chain>,
}

/// The part of the manifest that concerns tails.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct TailManifest {
    /// The last write that `tails` include.
    pub sequence: WriteSequence,
    pub tails: Arc<Vec<CheckpointedTail>>,
    /// The files that are needed after the manifest's `durable_sequence`, in ascending order. So a trim or a deletion
    /// frees space without a checkpoint, which a full disk may not allow.
    pub files: Vec<TailFile>,
}

impl TailManifest {
    pub fn get_extents(&self) -> impl Iterator<Item = Extent> {
        self.files.iter().map(|&TailFile { file_id, length }| Extent { file_id, position: 0, length })
    }

    /// Returns no bytes if the node has never had a tail, as before format version 5. The fallbacks of the chains follow
    /// the other fields if there is any.
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::new();
        if *self != Self::default() {
            put_value(&mut bytes, &(self.sequence, &*self.tails, &self.files));
        }
        let fallbacks = Vec::from_iter(self.tails.iter().filter_map(|tail| tail.chain).map(|chain| chain.fallback));
        if fallbacks.iter().any(Option::is_some) {
            put_value(&mut bytes, &fallbacks);
        }
        bytes.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut decoder = Decoder::new(bytes);
        let (sequence, mut tails, files): (_, Vec<CheckpointedTail>, _) =
            if decoder.remaining.is_empty() { Default::default() } else { read_value(&mut decoder)? };
        let fallbacks: Vec<_> = if decoder.remaining.is_empty() { Vec::new() } else { read_value(&mut decoder)? };
        for (chain, fallback) in tails.iter_mut().filter_map(|tail| tail.chain.as_mut()).zip(fallbacks) {
            chain.fallback = fallback;
        }
        Ok(Self { sequence, tails: Arc::new(tails), files })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use proptest::prelude::*;
    use twinlog_consensus::{Entry, EntryPayload, Epoch, Generation, GroupId, LogIndex, Subterm, Term, Verification};

    use super::*;
    use crate::StoredVersion;
    use crate::golden::assert_golden_bytes;

    const EPOCH: Epoch = Epoch { term: Term(3), subterm: Subterm(4) };
    const KEY: TailKey = TailKey { group_id: GroupId(1), tail_id: TailId { generation: Generation(2), epoch: EPOCH } };
    const BASE: LogPosition = LogPosition { epoch: EPOCH, index: LogIndex(5) };
    const STATE: TailState = TailState { has_commands: true, ..TailState::new(Verification::Unverified) };

    /// Returns an append, a copy, a trim and a deletion.
    pub fn create_sample_writes() -> [TailWrite; 4] {
        let entry = Entry { index: LogIndex(6), epoch: EPOCH, payload: EntryPayload::Command("command".into()) };
        let (commit, next_key) = (
            entry.get_position(),
            TailKey { tail_id: TailId { epoch: Epoch { term: Term(7), ..EPOCH }, ..KEY.tail_id }, ..KEY },
        );
        [
            TailWrite::Update { key: KEY, base: BASE, commit, state: STATE, entries: [entry].into_iter().collect() },
            TailWrite::Copy { key: next_key, source_id: KEY.tail_id, state: STATE },
            TailWrite::Update { key: next_key, base: commit, commit, state: STATE, entries: Default::default() },
            TailWrite::Delete(KEY),
        ]
    }

    fn create_manifest() -> TailManifest {
        let tail = CheckpointedTail { key: KEY, stored: StoredTail::new(BASE, STATE), chain: Some(Chain::SAMPLE) };
        TailManifest {
            sequence: WriteSequence(8),
            tails: Arc::new(vec![tail]),
            files: vec![TailFile { file_id: 9, length: 10 }],
        }
    }

    #[test]
    fn tails_have_their_golden_bytes() {
        let mut bytes = Vec::new();
        for write in create_sample_writes() {
            let start = bytes.len();
            put_tail_write(&mut bytes, &write);
            assert_eq!(decode_tail_write(&Bytes::copy_from_slice(&bytes[start..])), Ok(write));
        }
        assert_golden_bytes(StoredVersion::V5, "wal-tail-writes", &bytes);
        assert_golden_bytes(StoredVersion::V5, "manifest-tails", &create_manifest().encode());
        assert_eq!(TailManifest::decode(&create_manifest().encode()), Ok(create_manifest()));

        let mut manifest = create_manifest();
        Arc::make_mut(&mut manifest.tails)[0].chain = Some(Chain::SAMPLE_WITH_FALLBACK);
        assert_golden_bytes(StoredVersion::V6, "manifest-tails", &manifest.encode());
        assert_eq!(TailManifest::decode(&manifest.encode()), Ok(manifest));
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 5000, failure_persistence: None, ..ProptestConfig::default() })]

        #[test]
        fn mutated_manifest_is_rejected_or_survives_a_round_trip(position: prop::sample::Index, byte: u8) {
            let mut bytes = create_manifest().encode().to_vec();
            *position.get_mut(&mut bytes) = byte;
            if let Some(manifest) = TailManifest::decode(&bytes).ok().filter(|manifest| !manifest.tails.is_empty()) {
                prop_assert_eq!(TailManifest::decode(&manifest.encode()), Ok(manifest));
            }
        }
    }
}
