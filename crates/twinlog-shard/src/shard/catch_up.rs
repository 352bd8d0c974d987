//! Performs the grants of the [`crate::catch_up::CatchUpScheduler`], and passes the bulk connection's frames through it.

use bytes::Bytes;
use twinlog_consensus::{Entry, MonotonicTime, NodeId};
use twinlog_storage::{ReadId, StorageError};

use super::Shard;
use crate::catch_up::Grant;
use crate::interface::LinkId;
use crate::peers::frame::Item;

/// Bounds the time of a loop iteration, on both nodes.
const MAX_STATE_SYNC_STARTS_PER_ITERATION: usize = 4;

impl Shard {
    pub(crate) fn run_catch_up(&mut self) {
        self.advance_credit_order();
        let (context, mut start_count) = (&mut self.context, 0);
        let now = context.now.monotonic;
        while let Some(grant) =
            context.catch_up.poll_grant(now, &context.peers, start_count < MAX_STATE_SYNC_STARTS_PER_ITERATION)
        {
            match grant {
                Grant::Entries { group_id, follower, max_bytes, max_held_bytes } => {
                    let group = self.groups.get_mut(group_id);
                    let sent =
                        group.and_then(|group| group.advance_catch_up(context, follower, (max_bytes, max_held_bytes)));
                    context.catch_up.finish_grant(now, &context.peers, follower.node_id, sent);
                }
                Grant::StateSync { group_id, follower } => {
                    start_count += 1;
                    if let Some(group) = self.groups.get_mut(group_id) {
                        group.start_state_sync(context, follower);
                    }
                }
                Grant::BulkFrame { node_id, frame } => {
                    context.peers.send_bulk_frame(now, node_id, frame, &mut context.outputs)
                }
                Grant::DelayProbe { node_id } => {
                    context.peers.send_to_node(node_id, &Item::DelayProbe { sent_at_ns: now.0 })
                }
            }
        }
        context.catch_up.remove_idle_peers(now, &context.peers);
    }

    pub(crate) fn get_next_catch_up_deadline(&self) -> Option<MonotonicTime> {
        let context = &self.context;
        let barrier_deadline = context.credit_order.get_next_deadline(context.now.monotonic);
        context.catch_up.get_next_deadline(&context.peers).into_iter().chain(barrier_deadline).min()
    }

    pub(crate) fn handle_entries_read(&mut self, read_id: ReadId, result: Result<Vec<Entry>, StorageError>) {
        let Some((group_id, follower)) = self.context.catch_up.take_entry_read(read_id) else { return };
        if let Some(group) = self.groups.get_mut(group_id) {
            group.finish_entry_read(&mut self.context, follower, read_id, result);
        }
    }

    pub(super) fn send_state_sync_message(&mut self, node_id: NodeId, message: Bytes) {
        let context = &mut self.context;
        if let Some(frame) = context.catch_up.enqueue_bulk_message(context.get_route(node_id), &context.peers, message)
        {
            context.peers.send_bulk_frame(context.now.monotonic, node_id, frame, &mut context.outputs);
        }
    }

    pub(super) fn handle_bulk_frame(&mut self, node_id: NodeId, link_id: LinkId, frame: Bytes) -> Result<(), String> {
        let context = &mut self.context;
        let Some(message) = context.catch_up.reassemble_message(node_id, link_id, frame)? else {
            context.storage.record_state_sync_progress(node_id);
            return Ok(());
        };
        context.storage.handle_state_sync_message(node_id, message).map_err(|error| error.to_string())
    }
}
