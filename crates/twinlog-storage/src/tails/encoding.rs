//! The bytes of tails in the WAL and in the manifest, from format version 5. The order of the fields is the format.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinlog_consensus::{LogPosition, StoredTail, TailKey, TailState, TailWrite};

use super::chain::Chain;
use crate::WriteSequence;
use crate::codec::{DecodeError, decode_entries, decode_value, encode_value, put_entry, put_value};
use crate::disk::data_file::Extent;

/// The key, the base, the commit position and the state of a write. A deletion has only the key.
type WriteHeader = (TailKey, Option<(LogPosition, LogPosition, TailState)>);

pub(crate) fn put_tail_write(output: &mut Vec<u8>, write: &TailWrite) {
    match write {
        TailWrite::Update { key, base, commit, state, entries } => {
            put_value(output, &(*key, Some((*base, *commit, *state))) as &WriteHeader);
            entries.iter().for_each(|entry| put_entry(output, entry));
        }
        TailWrite::Delete(key) => put_value(output, &(*key, None) as &WriteHeader),
    }
}

pub(crate) fn decode_tail_write(bytes: &Bytes) -> Result<TailWrite, DecodeError> {
    let ((key, fields), remaining): (WriteHeader, _) =
        postcard::take_from_bytes(bytes).map_err(|_| DecodeError("the header of a tail's write is malformed"))?;
    let Some((base, commit, state)) = fields else { return Ok(TailWrite::Delete(key)) };
    let entries = decode_entries(&bytes.slice_ref(remaining)).collect::<Result<_, _>>()?;
    Ok(TailWrite::Update { key, base, commit, state, entries })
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

    /// Returns no bytes without tails, as before format version 5. Earlier writes then replay up to their deletions.
    pub fn encode(&self) -> Bytes {
        if self.tails.is_empty() { Bytes::new() } else { encode_value(&(self.sequence, &*self.tails, &self.files)) }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (sequence, tails, files) = if bytes.is_empty() { Default::default() } else { decode_value(bytes)? };
        Ok(Self { sequence, tails: Arc::new(tails), files })
    }
}
