//! A received chunk, and its verification.

use bytes::Bytes;
use twinlog_consensus::Entry;
use twinlog_state_machine::verify_entry;

use super::message::ChunkHeader;
use crate::DecodeError;
use crate::codec::{compute_checksum, decode_entries};

pub(super) struct Chunk {
    pub header: ChunkHeader,
    pub entries: Bytes,
    /// True if the sender's lost ranges affect it.
    pub is_partial: bool,
}

impl Chunk {
    pub fn is_compacted(&self) -> bool {
        self.header.last_index <= self.header.prefix.compacted_index
    }

    /// Verifies the chunk, and appends its entries to `entries`.
    pub fn decode_entries(&self, entries: &mut Vec<Entry>) -> Result<(), DecodeError> {
        if compute_checksum(&self.entries) != self.header.checksum {
            return Err(DecodeError("the checksum of a chunk does not match"));
        }
        let may_have_gaps = self.is_compacted() || self.is_partial;
        let mut next_index = self.header.request.first_index;
        for entry in decode_entries(&self.entries) {
            let entry = entry?;
            let last_allowed_index = if may_have_gaps { self.header.last_index } else { next_index };
            if !(next_index..=last_allowed_index).contains(&entry.index) {
                return Err(DecodeError("the entries of a chunk are out of order"));
            }
            verify_entry(&entry)?;
            next_index = entry.index.get_next();
            entries.push(entry);
        }
        if may_have_gaps || next_index == self.header.last_index.get_next() {
            Ok(())
        } else {
            Err(DecodeError("the entries of a chunk do not end at its last index"))
        }
    }
}
