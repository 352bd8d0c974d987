//! Offers snapshots and serves chunks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::ControlFlow;

use bytes::Bytes;
use twinlog_consensus::{GroupId, LogIndex, NodeId};

use super::MAX_SILENT_TICK_COUNT;
use super::message::{ChunkHeader, ChunkRequest, ChunkScope, LossReport, Message, Offer, send_message};
use super::ranges::{collect_chunk, describe_prefix, find_last_committed_index, narrow_request};
use super::tail_source::TailSource;
use crate::codec::{compute_checksum, put_entry};
use crate::collector::EntryCollector;
use crate::disk::layout::Layout;
use crate::disk::pacing::PacedDisk;
use crate::disk::segment::Scan;
use crate::disk::{Disk, ReadError, ReadErrorKind};
use crate::storage::context::Context;
use crate::storage::scheduler::IoClass;
use crate::storage::trim_limits::HOLD_TICK_COUNT;
use crate::{Event, StateSyncOutcome, StateSyncProgress, StorageError};

/// The hold after a state sync that was cancelled within the compacted prefix, or ten minutes. It outlasts a reboot of the
/// receiver, whose staged data a dropped tombstone would make useless.
const INTERRUPTED_HOLD_TICK_COUNT: u32 = 1200;
const PROBE_TICK_COUNT: u32 = 4;
/// Further requests are dropped, and their senders repeat them.
const MAX_QUEUED_REQUEST_COUNT: usize = 1024;
const MAX_RUNNING_JOB_COUNT: usize = 3;

#[derive(Clone, Copy)]
struct OutgoingStateSync {
    peer: NodeId,
    state_sync_id: u64,
    silent_tick_count: u32,
    /// The ticks since the peer requested a chunk of any group. A receiver answers probes even if it cannot advance.
    idle_tick_count: u32,
    /// True if the peer's last request shows that it has received a part of the compacted prefix.
    is_within_prefix: bool,
    progress: StateSyncProgress,
}

pub(in crate::storage) struct ChunkCompletion {
    group_id: GroupId,
    peer: NodeId,
    request: ChunkRequest,
    scope: ChunkScope,
    is_from_tail: bool,
    /// The encoded message.
    result: Result<Bytes, ReadError>,
}

#[derive(Default)]
pub(in crate::storage) struct Sender {
    state_syncs: BTreeMap<GroupId, OutgoingStateSync>,
    requests: VecDeque<(GroupId, NodeId, ChunkRequest, ChunkScope)>,
    running_job_count: usize,
    rejected_probes: Vec<(GroupId, NodeId)>,
    /// The groups whose last state sync has failed. Only the first of consecutive failures is a warning.
    failed_group_ids: BTreeSet<GroupId>,
}

impl Sender {
    /// Returns the next node that has asked for any part of a range of the group, and was told that there is none.
    pub fn take_rejected_probe(&mut self) -> Option<(GroupId, NodeId)> {
        self.rejected_probes.pop()
    }

    fn remove_state_sync(&mut self, context: &mut Context, group_id: GroupId) -> Option<OutgoingStateSync> {
        context.trim_limits.end_state_sync(group_id);
        self.state_syncs.remove(&group_id)
    }

    pub fn forget_failures(&mut self, group_id: GroupId) {
        self.failed_group_ids.remove(&group_id);
    }

    fn get_state_sync(
        &mut self,
        group_id: GroupId,
        peer: NodeId,
        state_sync_id: u64,
    ) -> Option<&mut OutgoingStateSync> {
        self.state_syncs
            .get_mut(&group_id)
            .filter(|state_sync| (state_sync.peer, state_sync.state_sync_id) == (peer, state_sync_id))
    }

    pub fn record_progress(&mut self, group_id: GroupId, peer: NodeId, state_sync_id: u64) {
        if let Some(state_sync) = self.get_state_sync(group_id, peer, state_sync_id) {
            state_sync.silent_tick_count = 0;
        }
    }

    pub fn find_progress(&self, group_id: GroupId) -> Option<StateSyncProgress> {
        self.state_syncs.get(&group_id).map(|state_sync| state_sync.progress)
    }

    pub fn prolong_state_sync(&mut self, group_id: GroupId) {
        if let Some(state_sync) = self.state_syncs.get_mut(&group_id) {
            state_sync.idle_tick_count = 0;
        }
    }

    pub fn queue_request(&mut self, group_id: GroupId, peer: NodeId, request: ChunkRequest, scope: ChunkScope) {
        for state_sync in self.state_syncs.values_mut().filter(|state_sync| state_sync.peer == peer) {
            state_sync.idle_tick_count = 0;
        }
        if self.requests.len() < MAX_QUEUED_REQUEST_COUNT && !self.requests.contains(&(group_id, peer, request, scope))
        {
            self.requests.push_back((group_id, peer, request, scope));
        }
    }

    pub fn cancel_state_sync(&mut self, context: &mut Context, group_id: GroupId) {
        if let Some(state_sync) = self.remove_state_sync(context, group_id) {
            let tick_count = if state_sync.is_within_prefix { INTERRUPTED_HOLD_TICK_COUNT } else { HOLD_TICK_COUNT };
            context.trim_limits.extend_hold(group_id, tick_count);
            context.timers.request_poll();
        }
    }

    pub fn handle_state_sync_end(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        peer: NodeId,
        state_sync_id: u64,
        installed_index: Option<LogIndex>,
    ) {
        if self.get_state_sync(group_id, peer, state_sync_id).is_none() {
            return;
        }
        let Some(installed_index) = installed_index else {
            self.fail_state_sync(
                context,
                group_id,
                peer,
                "the receiver has ended it, and logs why, or has not received the offer",
            );
            return;
        };
        self.remove_state_sync(context, group_id);
        context.trim_limits.release_hold(group_id);
        context.trim_limits.extend_hold(group_id, HOLD_TICK_COUNT);
        self.forget_failures(group_id);
        context.events.push_back(Event::StateSyncEnded {
            group_id,
            peer,
            outcome: StateSyncOutcome::Completed(installed_index),
        });
    }

    /// Ends a state sync and its hold on compaction, which repeated failures would otherwise keep for ever.
    fn fail_state_sync(&mut self, context: &mut Context, group_id: GroupId, peer: NodeId, cause: &str) {
        self.remove_state_sync(context, group_id);
        context.trim_limits.release_hold(group_id);
        context.requests.add_rewrite_candidates([group_id]);
        if self.failed_group_ids.insert(group_id) {
            tracing::warn!(%group_id, %peer, cause, "the transfer of a snapshot failed, and will be repeated");
        } else {
            tracing::debug!(%group_id, %peer, cause, "the transfer of a snapshot failed again");
        }
        context.events.push_back(Event::StateSyncEnded { group_id, peer, outcome: StateSyncOutcome::Failed });
    }

    pub fn advance_tick(&mut self, context: &mut Context) {
        let mut state_syncs = Vec::new();
        for (group_id, state_sync) in &mut self.state_syncs {
            state_sync.silent_tick_count += 1;
            state_sync.idle_tick_count += 1;
            state_syncs.push((*group_id, *state_sync));
        }
        for (group_id, OutgoingStateSync { peer, state_sync_id, silent_tick_count, idle_tick_count, .. }) in state_syncs
        {
            // On a slow link the probes wait behind the chunks, so requests count as answers.
            if silent_tick_count.min(idle_tick_count) >= MAX_SILENT_TICK_COUNT {
                self.fail_state_sync(context, group_id, peer, "the receiver is silent");
            } else if idle_tick_count >= MAX_SILENT_TICK_COUNT {
                self.fail_state_sync(context, group_id, peer, "the receiver requests no chunk");
            } else if silent_tick_count.is_multiple_of(PROBE_TICK_COUNT) {
                send_message(context, group_id, peer, &Message::Probe { state_sync_id });
            }
        }
    }

    pub fn start_due_jobs(&mut self, context: &mut Context) {
        while self.running_job_count < MAX_RUNNING_JOB_COUNT
            && let Some((group_id, peer, request, scope)) = self.requests.pop_front()
        {
            self.serve_request(context, group_id, peer, request, scope);
        }
    }

    fn serve_request(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        peer: NodeId,
        mut request: ChunkRequest,
        scope: ChunkScope,
    ) {
        let Some(log) = context.get_log(group_id) else {
            return self.serve_from_tails(context, group_id, peer, request, scope);
        };
        if scope == ChunkScope::Available {
            let Some(narrowed_request) = narrow_request(log, request) else {
                if send_detached_chunk(context, group_id, peer, request) {
                    return;
                }
                self.rejected_probes.push((group_id, peer));
                return self.serve_from_tails(context, group_id, peer, request, scope);
            };
            request = narrowed_request;
        }
        // A replica that was down may hold entries without knowing that they are committed.
        let is_committed = request.last_index <= log.get_applied_index()
            || request.last_epoch.is_some_and(|epoch| log.get_summary().get_epoch(request.last_index) == Some(epoch));
        if request.first_index > request.last_index || !is_committed {
            return send_message(context, group_id, peer, &Message::ChunkUnavailable(request));
        }
        let mut memory_entries = Vec::new();
        if request.first_index > log.get_checkpoint_index() {
            let mut collector =
                EntryCollector::new(&mut memory_entries, context.disk.config.state_sync_chunk_bytes as usize);
            let entries = log.memtable.get_entries_after(request.first_index.get_previous());
            let _ = entries
                .take_while(|entry| entry.index <= request.last_index)
                .try_for_each(|entry| collector.push_entry(entry));
        }
        let layout = log.stored.layout.clone();
        let (prefix, generation) = (describe_prefix(&context.disk, &layout), log.get_generation());
        if let Some(state_sync) = self.state_syncs.get_mut(&group_id)
            && state_sync.peer == peer
        {
            state_sync.is_within_prefix = (LogIndex(2)..=prefix.compacted_index).contains(&request.first_index);
            state_sync.progress.received_index = request.first_index.get_previous();
        }
        self.running_job_count += 1;
        context.trim_limits.extend_hold(group_id, HOLD_TICK_COUNT);
        let read = move |disk: PacedDisk| {
            let (last_index, mut entries) = match memory_entries.last() {
                Some(last) => (last.index, Vec::new()),
                None => read_chunk(&disk, &layout, request)?,
            };
            memory_entries.iter().for_each(|entry| put_entry(&mut entries, entry));
            disk.charge_bytes(entries.len() as u64);
            let header = ChunkHeader { request, last_index, prefix, generation, checksum: compute_checksum(&entries) };
            let is_partial = scope == ChunkScope::Whole
                && layout.losses.affects(request.first_index..=last_index, last_index <= layout.compacted_index);
            let message = if is_partial { Message::PartialChunk(header) } else { Message::Chunk(header) };
            Ok(message.encode(disk.node_file.get_format_version(), group_id, &entries))
        };
        context.jobs.start_paced_job(IoClass::StateSync, "read chunk", move |disk| async move {
            ChunkCompletion { group_id, peer, request, scope, is_from_tail: false, result: read(disk) }
        });
    }

    /// Answers a request that no replica of this node can serve.
    fn serve_from_tails(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        peer: NodeId,
        request: ChunkRequest,
        scope: ChunkScope,
    ) {
        let Some(source) = TailSource::find(&context.replicas.tails, group_id, request, scope) else {
            return send_message(context, group_id, peer, &Message::ChunkUnavailable(request));
        };
        self.running_job_count += 1;
        context.jobs.start_paced_job(IoClass::StateSync, "read chunk of a tail", move |disk| async move {
            let result = source.read_answer(&disk).inspect(|message| disk.charge_bytes(message.len() as u64));
            ChunkCompletion { group_id, peer, request, scope, is_from_tail: true, result }
        });
    }

    pub fn complete_job(&mut self, context: &mut Context, completion: ChunkCompletion) {
        let ChunkCompletion { group_id, peer, request, scope, is_from_tail, result } = completion;
        self.running_job_count -= 1;
        match result {
            Ok(message) => {
                context.counters.state_sync_sent_bytes += message.len() as u64;
                context.events.push_back(Event::SendStateSyncMessage { peer, message });
            }
            Err(error) => {
                // Other blocks of the range may be intact. After a salvage, the repeated request gets those.
                if scope == ChunkScope::Whole {
                    let may_end = error.kind != ReadErrorKind::Corrupt;
                    let create_message = if may_end { Message::ChunkUnreadable } else { Message::ChunkUnavailable };
                    send_message(context, group_id, peer, &create_message(request));
                }
                if is_from_tail {
                    tracing::warn!(%group_id, %peer, %error, "a tail cannot be read for a repair");
                } else {
                    context.requests.report_read_errors(group_id, [error]);
                }
            }
        }
    }

    pub fn offer_snapshot(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        peer: NodeId,
        snapshot_context: Bytes,
    ) -> Result<(), StorageError> {
        let state_sync_id = context.allocate_state_sync_id();
        let log = context.replicas.get_log(group_id)?;
        let layout = &log.stored.layout;
        let mut summary = log.get_summary().clone();
        summary.truncate(log.get_applied_index());
        let progress = StateSyncProgress { received_index: LogIndex(0), last_index: summary.get_last_index() };
        let (state, prefix) = (log.get_state().encode(), describe_prefix(&context.disk, layout));
        let (offer, losses) =
            (Offer { state_sync_id, summary, state, prefix, context: snapshot_context }, &layout.losses);
        let message =
            if losses.is_empty() { Message::Offer(offer) } else { Message::OfferWithLosses(offer, losses.encode()) };
        send_message(context, group_id, peer, &message);
        context.trim_limits.start_state_sync(group_id);
        self.state_syncs.insert(
            group_id,
            OutgoingStateSync {
                peer,
                state_sync_id,
                silent_tick_count: 0,
                idle_tick_count: 0,
                is_within_prefix: false,
                progress,
            },
        );
        context.timers.request_poll();
        Ok(())
    }
}

pub(in crate::storage) fn send_loss_report(
    context: &mut Context,
    group_id: GroupId,
    peer: NodeId,
    request: ChunkRequest,
) {
    let Some(log) = context.get_log(group_id) else { return };
    let request = ChunkRequest { last_index: find_last_committed_index(log, request), ..request };
    let layout = &log.stored.layout;
    let report = LossReport { request, prefix: describe_prefix(&context.disk, layout), losses: layout.losses.encode() };
    context.trim_limits.extend_hold(group_id, HOLD_TICK_COUNT);
    send_message(context, group_id, peer, &Message::LossReport(report));
}

/// Answers a request for lost entries with the first detached ones of its epoch. Returns false if there are none.
fn send_detached_chunk(context: &mut Context, group_id: GroupId, peer: NodeId, request: ChunkRequest) -> bool {
    let Some((detached, epoch)) = context.replicas.get_detached_entries().get(&group_id).zip(request.last_epoch) else {
        return false;
    };
    let entries = collect_chunk(
        &context.disk.config,
        detached.find_entries(request.first_index..=request.last_index, epoch).iter(),
    );
    let Some((first, last)) = entries.first().zip(entries.last()) else { return false };
    let mut bytes = Vec::new();
    entries.iter().for_each(|entry| put_entry(&mut bytes, entry));
    let header = ChunkHeader {
        request: ChunkRequest { first_index: first.index, last_index: last.index, ..request },
        last_index: last.index,
        // No compaction has changed them.
        prefix: describe_prefix(&context.disk, &Layout::default()),
        generation: Some(detached.generation),
        checksum: compute_checksum(&bytes),
    };
    let message = Message::Chunk(header).encode(context.get_format_version(), group_id, &bytes);
    context.events.push_back(Event::SendStateSyncMessage { peer, message });
    true
}

/// Returns the last index that the chunk covers, and its encoded entries.
fn read_chunk(disk: &Disk, layout: &Layout, request: ChunkRequest) -> Result<(LogIndex, Vec<u8>), ReadError> {
    let is_compacted = request.first_index <= layout.compacted_index;
    let mut last_index = request.last_index.min(if is_compacted { layout.compacted_index } else { layout.last_index });
    let mut entries = Vec::new();
    // Corruption in a later segment must not fail this chunk.
    let segments = &layout.segments[..layout.segments.partition_point(|segment| segment.first_index <= last_index)];
    let scan = Scan { expected_bytes: disk.config.step_bytes, ..Scan::new_from_index(request.first_index) };
    scan.visit_entries::<ReadError>(disk, segments, |entry| {
        if entry.index <= last_index {
            put_entry(&mut entries, &entry);
            if entries.len() as u64 >= disk.config.state_sync_chunk_bytes {
                last_index = entry.index;
            }
        }
        Ok(if entry.index >= last_index { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    Ok((last_index, entries))
}
