//! Answers the requests of a replica for the entries between its log and its detached entries.

use std::ops::ControlFlow;

use twinlog_consensus::{Entry, GroupId, NodeId};

use super::message::{GapRequest, Message, send_message};
use super::ranges::collect_chunk;
use crate::codec::{compute_checksum, put_entry};
use crate::disk::detached_entries::get_last_generation;
use crate::disk::segment::Scan;
use crate::disk::{Disk, ReadError};
use crate::storage::context::Context;
use crate::{Event, JobClass};

/// A request beyond this number is ignored, and repeated at the requester's next tick.
const MAX_RUNNING_READ_COUNT: usize = 64;

pub(in crate::storage) struct GapCompletion {
    group_id: GroupId,
    peer: NodeId,
    request: GapRequest,
    result: Result<Vec<u8>, ReadError>,
}

#[derive(Default)]
pub(in crate::storage) struct GapServer {
    running_read_count: usize,
}

impl GapServer {
    /// Answers from the segments, the memtable or the detached entries.
    pub fn handle_gap_request(&mut self, context: &mut Context, group_id: GroupId, peer: NodeId, request: GapRequest) {
        let GapRequest { generation, previous, link } = request;
        if self.running_read_count >= MAX_RUNNING_READ_COUNT {
            return;
        }
        let Some(log) = context.get_log(group_id) else { return reject_request(context, group_id, peer, request) };
        let (summary, last_index) = (log.get_summary(), link.position.index);
        let detached =
            context.replicas.get_detached_entries().get(&group_id).filter(|own| own.generation == generation);
        let own_generation = get_last_generation(summary).max(
            context
                .replicas
                .get_detached_entries()
                .get(&group_id)
                .map(|detached| detached.generation)
                .unwrap_or_default(),
        );
        // Up to `link`, a log of any generation is the one that the requester had.
        let has_link = link.is_in_log(summary);
        let is_sendable = previous.index >= log.get_first_sendable_index().get_previous();
        if has_link && is_sendable && !summary.contains(previous) {
            return send_message(
                context,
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
            entries = collect_chunk(
                &context.disk.config,
                log.memtable.get_entries_after(previous.index).take_while(is_requested),
            );
        } else if let Some(detached) = detached {
            entries =
                collect_chunk(&context.disk.config, detached.find_successors(previous).iter().take_while(is_requested));
        } else if let Some(detached) = context.replicas.get_detached_entries().get(&group_id) {
            let mut fragments = detached.fragments.iter().filter(|fragment| fragment.contains_entry(link));
            let successors = fragments.find_map(|fragment| fragment.find_successors(previous)).unwrap_or_default();
            entries = collect_chunk(&context.disk.config, successors.iter().take_while(is_requested));
        }
        let read = move |disk: &Disk| {
            let mut bytes = Vec::new();
            entries.iter().for_each(|entry| put_entry(&mut bytes, entry));
            let segments = layout.as_ref().map_or(&[][..], |layout| &layout.segments);
            Scan::new_from_index(previous.index.get_next()).visit_entries::<ReadError>(disk, segments, |entry| {
                put_entry(&mut bytes, &entry);
                let is_last = entry.index >= last_index || bytes.len() as u64 >= disk.config.state_sync_chunk_bytes;
                Ok(if is_last { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            })?;
            Ok(bytes)
        };
        self.running_read_count += 1;
        let read = move |disk: &Disk| GapCompletion { group_id, peer, request, result: read(disk) };
        context.jobs.start_job(JobClass::Read, "read entries of a gap", read);
    }

    pub fn complete_job(
        &mut self,
        context: &mut Context,
        GapCompletion { group_id, peer, request, result }: GapCompletion,
    ) {
        self.running_read_count -= 1;
        match result {
            Ok(bytes) if bytes.is_empty() => reject_request(context, group_id, peer, request),
            Ok(bytes) => {
                let message = Message::GapEntries { request, checksum: compute_checksum(&bytes) };
                let message = message.encode(context.get_format_version(), group_id, &bytes);
                context.events.push_back(Event::SendStateSyncMessage { peer, message });
            }
            Err(error) => {
                context.requests.report_read_errors(group_id, [error]);
                reject_request(context, group_id, peer, request);
            }
        }
    }
}

fn reject_request(context: &mut Context, group_id: GroupId, peer: NodeId, request: GapRequest) {
    send_message(context, group_id, peer, &Message::GapUnavailable(request));
}
