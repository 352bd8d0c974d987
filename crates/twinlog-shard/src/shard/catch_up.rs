//! Paces the entries for followers that are behind, so that commits on the same link and disk stay fast.
//!
//! A node pair starts its next round when the peer has flushed the last one, or after a fixed interval if the round trip
//! is long. The node also spaces its rounds to stay within `catch_up_bytes_per_second`. A group stays first until it
//! is live, because a group is exposed until its last byte has arrived. The group with the most bytes on one copy is next.

use std::time::Duration;

use twinlog_consensus::{Entry, MonotonicTime, NodeId};
use twinlog_storage::{ReadId, StorageError};

use super::Shard;
use crate::group::replication::Phase;
use crate::policy::catch_up::get_catch_up_bytes_per_second;

/// The paced bytes of one round. They prolong one loop iteration and one flush of the peer.
const ROUND_BYTES: usize = 32 << 10;
/// The most disk reads for catch-up in flight.
const MAX_ENTRY_READS: usize = 16;
/// Unused time that later rounds may make up for, since timers fire late.
const MAX_BURST: Duration = Duration::from_millis(2);
/// After this time without a round, the rate starts low again.
const MAX_ROUND_PAUSE: Duration = Duration::from_secs(2);

/// Puts a group whose catch-up a disk read has interrupted before all others.
const STARTED_PRIORITY: u64 = u64::MAX;

impl Shard {
    /// Starts the rounds and transfers that are due.
    pub(crate) fn run_catch_up(&mut self) {
        while self.context.now.monotonic >= self.context.catch_up.next_round_at
            && let Some(node_id) = self.find_next_round_node()
        {
            self.send_round(node_id);
        }
        self.start_transfers();
    }

    pub(crate) fn get_next_catch_up_deadline(&self) -> Option<MonotonicTime> {
        if self.context.catch_up.transfers.has_next() {
            return Some(self.context.now.monotonic);
        }
        self.list_round_times().map(|(_, time)| time.max(self.context.catch_up.next_round_at)).min()
    }

    pub(crate) fn handle_entries_read(&mut self, read_id: ReadId, result: Result<Vec<Entry>, StorageError>) {
        let context = &mut self.context;
        let Some((group_id, follower)) = context.catch_up.entry_reads.remove(&read_id) else { return };
        let Some(group) = self.groups.get_mut(group_id) else { return };
        if group.streams.get_phase(follower) != Some(Phase::Reading(read_id)) {
            return;
        }
        match result {
            Ok(mut entries) => {
                group.streams.set_phase(follower, Phase::Queued);
                context.counters.catch_up_bytes += group.send_entries(context, follower, &mut entries) as u64;
                group.mark_ready(context);
                if let Some(catch_up) = context.peers.get_catch_up_mut(follower.node_id) {
                    catch_up.queue.push((STARTED_PRIORITY, group_id, follower));
                    context.peers.end_round(context.now.monotonic, follower.node_id);
                }
            }
            Err(error) => group.restart_after_failure(context, follower, &error),
        }
    }

    /// Returns the peers that have a round to send, each with the time from which it may start.
    fn list_round_times(&self) -> impl Iterator<Item = (NodeId, MonotonicTime)> {
        self.context.peers.list_round_times().filter(|_| self.context.catch_up.entry_reads.len() < MAX_ENTRY_READS)
    }

    fn find_next_round_node(&self) -> Option<NodeId> {
        let due_rounds = self.list_round_times().filter(|(_, time)| *time <= self.context.now.monotonic);
        due_rounds.map(|(node_id, _)| node_id).min_by_key(|id| (*id <= self.context.catch_up.last_node_id, *id))
    }

    fn send_round(&mut self, node_id: NodeId) {
        let context = &mut self.context;
        let Some(catch_up) = context.peers.get_catch_up_mut(node_id) else { return };
        let credit_bytes = std::mem::take(&mut catch_up.credit_bytes);
        let mut queue = std::mem::take(&mut catch_up.queue);
        let mut used_bytes = 0;
        while used_bytes < ROUND_BYTES + credit_bytes
            && context.catch_up.entry_reads.len() < MAX_ENTRY_READS
            && let Some(&(_, group_id, follower)) = queue.peek()
        {
            let max_bytes = ROUND_BYTES + credit_bytes - used_bytes;
            match self.groups.get_mut(group_id).and_then(|group| group.advance_catch_up(context, follower, max_bytes)) {
                Some(group_bytes) => used_bytes += group_bytes,
                None => drop(queue.pop()),
            }
        }
        if let Some(catch_up) = context.peers.get_catch_up_mut(node_id) {
            catch_up.queue = queue;
            if used_bytes > 0 {
                context.peers.end_round(context.now.monotonic, node_id);
            }
        }
        let paced_bytes = used_bytes.saturating_sub(credit_bytes) as f64;
        if context.now.monotonic > context.catch_up.next_round_at + MAX_ROUND_PAUSE {
            context.catch_up.rounds_started_at = context.now.monotonic;
        }
        let duration = context.now.monotonic.duration_since(context.catch_up.rounds_started_at);
        let earliest_start = MonotonicTime(context.now.monotonic.0.saturating_sub(MAX_BURST.as_nanos() as u64));
        context.catch_up.next_round_at = context.catch_up.next_round_at.max(earliest_start)
            + Duration::from_secs_f64(paced_bytes / get_catch_up_bytes_per_second(&context.config, duration) as f64);
        context.catch_up.last_node_id = node_id;
    }
}
