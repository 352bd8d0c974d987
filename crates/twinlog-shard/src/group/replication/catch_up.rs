//! Sends one group's share of a catch-up by entries.

use twinlog_consensus::{Entry, NodeId, ReplicaId};
use twinlog_core::ClusterVersion;
use twinlog_storage::{ReadId, StorageError};

use super::Phase;
use super::partial_catch_up::StepState;
use crate::catch_up::{Priority, Route, SentEntries};
use crate::context::ShardContext;
use crate::group::Group;

impl ShardContext {
    /// Before format version 7, a peer may understand neither probes nor fragments.
    pub fn get_route(&self, node_id: NodeId) -> Route {
        let crosses_racks = self.metadata.spans_racks(&[self.get_node_id().0, node_id.0]);
        Route { node_id, is_paced: crosses_racks && self.get_format_version() >= ClusterVersion::V7 }
    }
}

impl Group {
    /// Lets the followers that are behind receive `appended_bytes` beyond the rates of the catch-up.
    pub fn credit_catch_up(&self, context: &mut ShardContext, appended_bytes: usize) {
        for stream in &self.streams.streams {
            let needs_entries = matches!(stream.phase, Phase::Queued | Phase::Reading(_));
            if needs_entries || matches!(stream.phase, Phase::AwaitingStateSync | Phase::Syncing) {
                context.catch_up.refund_bytes(
                    context.now.monotonic,
                    stream.follower.node_id,
                    appended_bytes,
                    needs_entries,
                );
            }
        }
    }

    /// Returns whether the leader's outbox has a credit. Outside a cut, that waits for the other rack (X21).
    pub fn has_waiting_credits(&self) -> bool {
        self.leader_state.as_ref().is_some_and(|leader| leader.state.get_ledger().get_outbox_bytes() > 0)
    }

    pub(super) fn get_catch_up_priority(&self, context: &ShardContext, follower: ReplicaId) -> Priority {
        let sent_index = self.get_next_index(follower).map(|index| index.get_previous()).unwrap_or_default();
        Priority {
            is_started: false,
            has_waiting_credits: self.has_waiting_credits(),
            backlog_bytes: context.get_log(self.id).get_bytes_after(sent_index),
        }
    }

    pub(super) fn queue_catch_up(&mut self, context: &mut ShardContext, follower: ReplicaId) {
        if context.peers.is_healthy(follower) {
            let priority = self.get_catch_up_priority(context, follower);
            context.catch_up.enqueue_entries(
                context.now.monotonic,
                context.get_route(follower.node_id),
                self.id,
                follower,
                priority,
            );
            self.streams.set_phase(follower, Phase::Queued);
        }
    }

    /// Sends the entries of a disk read, whose size the grant has charged, and continues the group's turn.
    pub fn finish_entry_read(
        &mut self,
        context: &mut ShardContext,
        follower: ReplicaId,
        read_id: ReadId,
        result: Result<Vec<Entry>, StorageError>,
    ) {
        if self.streams.get_phase(follower) != Some(Phase::Reading(read_id)) {
            return;
        }
        match result {
            Ok(mut entries) => {
                self.streams.set_phase(follower, Phase::Queued);
                context.counters.catch_up_bytes += self.send_entries(context, follower, &mut entries) as u64;
                self.mark_ready(context);
                let priority = Priority { is_started: true, ..self.get_catch_up_priority(context, follower) };
                context.catch_up.enqueue_entries(
                    context.now.monotonic,
                    context.get_route(follower.node_id),
                    self.id,
                    follower,
                    priority,
                );
                context.catch_up.record_entries(
                    context.now.monotonic,
                    &context.peers,
                    follower.node_id,
                    SentEntries::default(),
                );
            }
            Err(error) => self.restart_after_failure(context, follower, &error),
        }
    }

    /// Sends or starts to read about `max_bytes`, or `max_held_bytes` of held entries. Returns `None` if the group leaves the queue.
    pub fn advance_catch_up(
        &mut self,
        context: &mut ShardContext,
        follower: ReplicaId,
        (max_bytes, max_held_bytes): (usize, usize),
    ) -> Option<SentEntries> {
        if self.streams.get_phase(follower) != Some(Phase::Queued) {
            return None;
        }
        let progress = self.replica.get_follower_progress(follower)?;
        let must_hold = self.must_hold(context, follower);
        let mut max_bytes = if must_hold { max_held_bytes } else { max_bytes };
        if must_hold
            && (self.has_sent_exposed_debits(context, follower) || progress.next_index > progress.sendable_index)
        {
            self.pause_held_stream(context, follower);
            return None;
        }
        if progress.next_index > progress.sendable_index {
            self.mark_live(context, follower, progress.sendable_index);
            self.mark_ready(context);
            return None;
        }
        match self.advance_step(context, follower, progress.next_index) {
            StepState::Inactive if self.needs_state_sync(context, follower, progress.next_index) => {
                self.queue_state_sync(context, follower);
                return None;
            }
            StepState::Inactive => self.streams.end_state_sync_series(follower),
            // The follower may be full, and must be able to report in time that its free space is nearly used.
            StepState::Sending if self.find_repair_offset().is_some() => {
                let in_flight_bytes =
                    context.peers.get_link(follower.node_id).map_or(0, |link| link.get_bytes_in_flight());
                match context.config.replication_window_bytes.saturating_sub(in_flight_bytes) {
                    0 => return Some(SentEntries { byte_count: max_bytes, is_held: must_hold }),
                    window_bytes => max_bytes = max_bytes.min(window_bytes as usize),
                }
            }
            StepState::Sending => {}
            StepState::Waiting => {
                self.streams.set_phase(follower, Phase::Behind);
                self.mark_ready(context);
                return None;
            }
        }
        if must_hold && context.is_held_memory_used_up(follower) {
            self.pause_held_stream(context, follower);
            return None;
        }
        let lag_bytes = context.get_log(self.id).get_bytes_after(progress.next_index.get_previous());
        let sent_bytes = self.send_next_entries(context, follower, max_bytes);
        context.counters.catch_up_bytes += sent_bytes.unwrap_or(0) as u64;
        // A stream that has reached the end becomes live now, before a new entry puts it behind again.
        if !must_hold && self.get_next_index(follower) > Some(progress.sendable_index) {
            self.mark_live(context, follower, progress.sendable_index);
        }
        let byte_count = sent_bytes.unwrap_or(max_bytes.min(lag_bytes as usize)).max(1);
        Some(SentEntries { byte_count, is_held: must_hold })
    }
}
