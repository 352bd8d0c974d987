//! Joins a log to its [detached entries](crate::memory::detached_entries), with the missing ones from another replica.
//!
//! A leader refills an old replica by itself. This is for a group without one, in which each log may have a gap of its own.

use std::{collections::BTreeMap, ops::ControlFlow, sync::Arc};

use bytes::Bytes;
use twinlog_consensus::{Entry, Generation, GroupId, LogPosition, NodeId};
use twinlog_state_machine::{get_entry_offsets, visit_index_rows};

use super::message::{ChunkHeader, ChunkRequest, GapRequest, Message, Offer};
use crate::codec::{compute_checksum, decode_entries, get_payload_bytes, put_entry};
use crate::disk::{Disk, ReadError, layout::Layout, segment::Scan};
use crate::memory::detached_entries::{DetachedEntries, Fragment, get_last_generation};
use crate::{DecodeError, Event, JobClass, RestorationStep, Storage};

/// A request beyond this number is ignored, and repeated at the requester's next tick.
const MAX_RUNNING_READ_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Reattachment {
    /// The latest answer for each group, and the end of the log that it applies to.
    received_steps: BTreeMap<GroupId, (LogPosition, RestorationStep)>,
    running_read_count: usize,
}

impl Storage {
    /// Returns whether recovery has found intact entries of the group that damage in the WAL separates from its log.
    pub fn has_detached_entries(&self, group_id: GroupId) -> bool {
        self.replicas.detached.contains_key(&group_id)
    }

    /// Returns the generation that the group's log had reached with its detached entries, if it has any.
    pub fn get_detached_generation(&self, group_id: GroupId) -> Option<Generation> {
        self.replicas.detached.get(&group_id).map(|detached| detached.generation)
    }

    /// Returns the next change that leads the group's log toward the end of its detached entries. If this node knows
    /// none, it asks `sources`, and an answer causes [`Event::RepairNeeded`].
    pub fn take_restoration_step(&mut self, group_id: GroupId, sources: &[NodeId]) -> Option<RestorationStep> {
        let received = self.transfers.reattachment.received_steps.remove(&group_id);
        self.drop_attached_fragments(group_id)?;
        let (log, detached) = (self.get_log(group_id)?, self.replicas.detached.get(&group_id)?);
        let (generation, previous) = (detached.generation, log.get_summary().get_last_position());
        let own_entries = self.collect_chunk(detached.find_successors(previous).iter());
        if !own_entries.is_empty() {
            return Some(RestorationStep::Append(own_entries));
        }
        let mut links = detached.list_links_after(previous);
        // A fragment that continues an earlier entry of the log shows that the damage has destroyed a truncation.
        let has_diverged = links.iter().any(|link| link.is_in_log(log.get_summary()));
        let received_step = received.filter(|(position, _)| *position == previous).map(|(_, step)| step);
        let mut steps = has_diverged.then_some(RestorationStep::RemoveLastEntry).into_iter().chain(received_step);
        let step = steps.find(|step| self.can_apply_step(group_id, step));
        if step.is_none() {
            // Most sources have the first link, unless a lost truncation had removed it. None has removed the last.
            if links.len() > 2 {
                links.drain(1..links.len() - 1);
            }
            for link in links {
                let message = Message::RequestGap(GapRequest { generation, previous, link });
                sources.iter().for_each(|peer| self.send_message(group_id, *peer, &message));
            }
        }
        step
    }

    fn can_apply_step(&self, group_id: GroupId, step: &RestorationStep) -> bool {
        *step != RestorationStep::RemoveLastEntry
            || self.get_log(group_id).is_some_and(|log| log.get_applied_index() < log.get_last_index())
    }

    /// Ends the wait of the group's detached entries. A leader of `leader_generation` has each committed one if that is
    /// their generation, except in lost ranges. The others are kept for export, as a quarantined replica.
    pub fn release_detached_entries(&mut self, group_id: GroupId, leader_generation: Option<Generation>) {
        self.transfers.reattachment.received_steps.remove(&group_id);
        let Some(detached) = self.replicas.detached.remove(&group_id) else { return };
        let mut entries = Vec::new();
        let losses = self.get_log(group_id).map(|log| &log.stored.layout.losses).filter(|losses| !losses.is_empty());
        if leader_generation != Some(detached.generation) {
            entries = detached.merge_fragments();
        } else if let Some(losses) = losses {
            entries = detached.merge_fragments();
            entries.retain(|entry| losses.affects(entry.index..=entry.index, false));
        }
        self.replicas.quarantine_detached_entries(group_id, entries);
        self.replicas.garbage.push(Box::new(detached));
        // The manifest of a checkpoint does not wait for the rate limit of its large predecessor.
        self.request_checkpoint();
    }

    /// Frees the space of the detached entries for a refill, once the compaction of `offer` leaves nothing of them. Its
    /// sender may not have noticed damage to its own copy, and keys outlive a compaction.
    pub(super) fn release_compacted_detached_entries(&mut self, group_id: GroupId, offer: &Offer) {
        let Some(detached) = self.replicas.detached.get(&group_id).filter(|_| self.lacks_space()) else { return };
        let is_needed = |entry: &Entry| {
            let mut has_data = entry.index > offer.prefix.compacted_index && get_entry_offsets(entry).is_some();
            visit_index_rows(entry, |_, _| has_data = true);
            has_data
        };
        if !detached.merge_fragments().iter().any(is_needed) {
            self.release_detached_entries(group_id, Some(get_last_generation(&offer.summary)));
        }
    }

    /// Drops the fragments that are in the log again. Returns `None` if the log has a later generation.
    fn drop_attached_fragments(&mut self, group_id: GroupId) -> Option<()> {
        let (log, detached) = (self.get_log(group_id)?.get_summary(), self.replicas.detached.get(&group_id)?);
        let generation = Some(detached.generation).filter(|generation| get_last_generation(log) <= *generation)?;
        let is_detached = |fragment: &&Fragment| !log.contains(fragment.get_last_position());
        let fragments: Vec<_> = detached.fragments.iter().filter(is_detached).collect();
        if fragments.is_empty() {
            self.release_detached_entries(group_id, Some(generation));
        } else if fragments.len() < detached.fragments.len() {
            let fragments = fragments.into_iter().cloned().collect();
            self.replicas.detached.insert(group_id, Arc::new(DetachedEntries { generation, fragments }));
        }
        Some(())
    }

    pub(super) fn tick_reattachment(&mut self) {
        for group_id in self.replicas.detached.keys().copied().collect::<Vec<_>>() {
            match self.get_log(group_id) {
                Some(_) => self.events.push_back(Event::RepairNeeded { group_id }),
                None => self.release_detached_entries(group_id, None),
            }
        }
    }

    pub(super) fn handle_gap_entries(
        &mut self,
        group_id: GroupId,
        request: GapRequest,
        checksum: u32,
        bytes: &Bytes,
    ) -> Result<(), DecodeError> {
        if compute_checksum(bytes) != checksum {
            return Err(DecodeError("the checksum of the entries of a gap does not match"));
        }
        // An event for a repeated answer would repeat the next request too.
        if self.replicas.detached.get(&group_id).is_some_and(|detached| detached.generation == request.generation)
            && self.get_log(group_id).is_some_and(|log| log.get_summary().get_last_position() == request.previous)
        {
            let entries = decode_entries(bytes).collect::<Result<_, _>>()?;
            let step =
                if bytes.is_empty() { RestorationStep::RemoveLastEntry } else { RestorationStep::Append(entries) };
            if self.can_apply_step(group_id, &step)
                && self.transfers.reattachment.received_steps.insert(group_id, (request.previous, step)).is_none()
            {
                self.events.push_back(Event::RepairNeeded { group_id });
            }
        }
        Ok(())
    }

    /// Answers from the segments, the memtable or the detached entries, or not at all.
    pub(super) fn handle_gap_request(&mut self, group_id: GroupId, peer: NodeId, request: GapRequest) {
        let GapRequest { generation, previous, link } = request;
        let can_read = self.transfers.reattachment.running_read_count < MAX_RUNNING_READ_COUNT;
        let Some(log) = self.get_log(group_id).filter(|_| can_read) else { return };
        let (summary, last_index) = (log.get_summary(), link.position.index);
        let detached = self.replicas.detached.get(&group_id).filter(|own| own.generation == generation);
        let own_generation =
            get_last_generation(summary).max(self.get_detached_generation(group_id).unwrap_or_default());
        // Up to `link`, a log of any generation is the one that the requester had.
        let has_link = link.is_in_log(summary);
        let is_sendable = previous.index >= log.get_first_sendable_index().get_previous();
        if has_link && is_sendable && !summary.contains(previous) {
            return self.send_message(
                group_id,
                peer,
                &Message::GapEntries { request, checksum: compute_checksum(&[]) },
            );
        }
        let is_requested = |entry: &&Entry| entry.index <= last_index;
        let is_in_log = (has_link || own_generation == generation)
            && is_sendable
            && summary.contains(previous)
            && previous.index < last_index.min(log.get_last_index());
        let (mut layout, mut entries) = (None, Vec::new());
        if is_in_log && previous.index < log.get_checkpoint_index() {
            layout = Some(log.stored.layout.clone());
        } else if is_in_log {
            entries = self.collect_chunk(log.memtable.get_entries_after(previous.index).take_while(is_requested));
        } else if let Some(detached) = detached {
            entries = self.collect_chunk(detached.find_successors(previous).iter().take_while(is_requested));
        } else if let Some(detached) = self.replicas.detached.get(&group_id) {
            let mut fragments = detached.fragments.iter().filter(|fragment| fragment.contains_entry(link));
            let successors = fragments.find_map(|fragment| fragment.find_successors(previous)).unwrap_or_default();
            entries = self.collect_chunk(successors.iter().take_while(is_requested));
        }
        let read = move |disk: &Disk| {
            let mut bytes = Vec::new();
            entries.iter().for_each(|entry| put_entry(&mut bytes, entry));
            let segments = layout.as_ref().map_or(&[][..], |layout| &layout.segments);
            Scan::new_from_index(previous.index.get_next()).visit_entries::<ReadError>(disk, segments, |entry| {
                put_entry(&mut bytes, &entry);
                let is_last = entry.index >= last_index || bytes.len() as u64 >= disk.config.transfer_chunk_bytes;
                Ok(if is_last { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            })?;
            Ok(bytes)
        };
        self.transfers.reattachment.running_read_count += 1;
        self.start_job(
            JobClass::Read,
            "read entries of a gap",
            read,
            move |storage, result: Result<Vec<u8>, ReadError>| {
                storage.transfers.reattachment.running_read_count -= 1;
                match result {
                    Ok(bytes) if bytes.is_empty() => {}
                    Ok(bytes) => {
                        let message = Message::GapEntries { request, checksum: compute_checksum(&bytes) };
                        let message = message.encode(storage.format_version, group_id, &bytes);
                        storage.events.push_back(Event::SendTransferMessage { peer, message });
                    }
                    Err(error) => storage.report_read_error(group_id, &error),
                }
            },
        );
    }

    /// Answers a request for lost entries with the first detached ones of its epoch. Returns false if there are none.
    pub(super) fn send_detached_chunk(&mut self, group_id: GroupId, peer: NodeId, request: ChunkRequest) -> bool {
        let Some((detached, epoch)) = self.replicas.detached.get(&group_id).zip(request.last_epoch) else {
            return false;
        };
        let entries = self.collect_chunk(detached.find_entries(request.first_index..=request.last_index, epoch).iter());
        let Some((first, last)) = entries.first().zip(entries.last()) else { return false };
        let mut bytes = Vec::new();
        entries.iter().for_each(|entry| put_entry(&mut bytes, entry));
        let header = ChunkHeader {
            request: ChunkRequest { first_index: first.index, last_index: last.index, ..request },
            last_index: last.index,
            // No compaction has changed them.
            prefix: self.describe_prefix(&Layout::default()),
            generation: Some(detached.generation),
            checksum: compute_checksum(&bytes),
        };
        let message = Message::Chunk(header).encode(self.format_version, group_id, &bytes);
        self.events.push_back(Event::SendTransferMessage { peer, message });
        true
    }

    /// Returns the first of `entries`, and further ones up to the size of a chunk.
    fn collect_chunk<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> Vec<Entry> {
        let mut byte_count = 0;
        let has_space = |entry: &&Entry| {
            let previous_byte_count = byte_count;
            byte_count += get_payload_bytes(entry) as u64;
            previous_byte_count < self.disk.config.transfer_chunk_bytes
        };
        entries.take_while(has_space).cloned().collect()
    }
}
