//! Reads whatever is intact of one tail, for a repair or an export.

use std::ops::RangeInclusive;

use twinlog_consensus::{Entries, LogIndex, StoredTail};

use super::checkpoint::Chunk;
use crate::codec::decode_entries;
use crate::disk::tail_chain::ChainReader;
use crate::disk::{Disk, ReadError, ReadErrorKind};

/// One tail at one moment. It shares the entries that are in memory.
pub(crate) struct TailContents {
    pub stored: StoredTail,
    pub(super) reader: Option<ChainReader>,
    pub(super) chunks: Vec<Chunk>,
}

impl TailContents {
    /// Returns about `max_bytes` of consecutive entries, from the first of `indexes` that the tail has and that is not
    /// corrupt. It fails only for an I/O error.
    pub fn read_intact_entries(
        &mut self,
        disk: &Disk,
        indexes: RangeInclusive<LogIndex>,
        max_bytes: u64,
    ) -> Result<Entries, ReadError> {
        let mut index = self.stored.base.index.get_next().max(*indexes.start());
        let last_index = self.stored.get_last_position().index.min(*indexes.end());
        while index <= last_index {
            let chunk = self.chunks.iter().find(|chunk| (chunk.first_index..=chunk.last_index).contains(&index));
            let (mut entries, next_index) = match (chunk, &mut self.reader) {
                (Some(chunk), _) => {
                    (decode_entries(&chunk.bytes).map_while(Result::ok).collect(), chunk.last_index.get_next())
                }
                (None, Some(reader)) => match reader.read_entries(disk, index, max_bytes) {
                    Ok(entries) => (entries, index),
                    Err(error) if error.kind == ReadErrorKind::Corrupt => {
                        (Entries::new(), reader.find_index_after_corruption(disk, index)?)
                    }
                    Err(error) => return Err(error),
                },
                (None, None) => (Entries::new(), index.get_next()),
            };
            entries.retain(|entry| (index..=last_index).contains(&entry.index));
            if !entries.is_empty() {
                return Ok(entries);
            }
            index = next_index;
        }
        Ok(Entries::new())
    }
}
