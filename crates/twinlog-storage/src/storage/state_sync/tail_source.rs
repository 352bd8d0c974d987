//! Answers the request of a repair from the tails that this node holds.

use bytes::Bytes;
use twinlog_consensus::{Entries, Generation, GroupId, LogIndex, StoredTail};

use super::message::{ChunkHeader, ChunkRequest, ChunkScope, Message};
use super::ranges::describe_prefix;
use crate::codec::{compute_checksum, put_entry};
use crate::disk::layout::Layout;
use crate::disk::{Disk, ReadError};
use crate::tails::{TailContents, TailTable};

/// The tails of a group's latest generation that have a part of one request.
pub(super) struct TailSource {
    group_id: GroupId,
    generation: Generation,
    request: ChunkRequest,
    scope: ChunkScope,
    /// Each with the last requested index that it may serve.
    tails: Vec<(TailContents, LogIndex)>,
}

/// Returns the last index up to the end of `request` that is in `tail` and committed. Entries with the epoch and the
/// index of committed ones are those.
fn find_last_committed_index(tail: &StoredTail, request: ChunkRequest) -> LogIndex {
    let end = tail.find_nearest_position(request.last_index);
    request.last_index.min(if request.last_epoch == Some(end.epoch) { end.index } else { tail.commit.index })
}

impl TailSource {
    /// Returns `None` if no tail can serve `request`.
    pub fn find(table: &TailTable, group_id: GroupId, request: ChunkRequest, scope: ChunkScope) -> Option<Self> {
        let keys = table.list_keys(group_id);
        let generation = keys.last()?.tail_id.generation;
        let current_keys = keys.into_iter().filter(|key| key.tail_id.generation == generation);
        let tails = current_keys.filter_map(|key| table.get_contents(key)).filter_map(|tail| {
            let (base_index, last_index) = (tail.stored.base.index, find_last_committed_index(&tail.stored, request));
            let is_source = match scope {
                ChunkScope::Available => base_index < last_index && request.first_index <= last_index,
                // A snapshot names no epoch, and its receiver would not check the generation.
                ChunkScope::Whole => {
                    request.last_epoch.is_some() && base_index < request.first_index && last_index == request.last_index
                }
            };
            is_source.then_some((tail, last_index))
        });
        let tails = Vec::from_iter(tails);
        (!tails.is_empty()).then_some(Self { group_id, generation, request, scope, tails })
    }

    /// Returns the encoded answer. It fails for an I/O error, after which the tail may still have the entries.
    pub fn read_answer(mut self, disk: &Disk) -> Result<Bytes, ReadError> {
        let (mut answer, mut bytes) = (Message::ChunkUnavailable(self.request), Vec::new());
        if let Some((request, entries)) = self.read_first_part(disk)?
            && let Some(last) = entries.last()
            && (self.scope == ChunkScope::Available || request.first_index == self.request.first_index)
        {
            entries.iter().for_each(|entry| put_entry(&mut bytes, entry));
            answer = Message::Chunk(ChunkHeader {
                request,
                last_index: last.index,
                // No compaction has changed them.
                prefix: describe_prefix(disk, &Layout::default()),
                generation: Some(self.generation),
                checksum: compute_checksum(&bytes),
            });
        }
        Ok(answer.encode(disk.node_file.get_format_version(), self.group_id, &bytes))
    }

    /// Returns the first intact entries of any tail, and the request narrowed to the rest of that tail.
    fn read_first_part(&mut self, disk: &Disk) -> Result<Option<(ChunkRequest, Entries)>, ReadError> {
        let mut parts = Vec::new();
        for (tail, last_index) in &mut self.tails {
            let indexes = self.request.first_index..=*last_index;
            let entries = tail.read_intact_entries(disk, indexes, disk.config.state_sync_chunk_bytes)?;
            if let Some(first_index) = entries.first().map(|entry| entry.index) {
                let last_epoch = Some(tail.stored.find_nearest_position(*last_index).epoch);
                parts
                    .push((ChunkRequest { first_index, last_index: *last_index, last_epoch, ..self.request }, entries));
            }
        }
        Ok(parts.into_iter().min_by_key(|(request, _)| request.first_index))
    }
}
