//! Sends one group's share of a catch-up round.

use twinlog_consensus::ReplicaId;

use super::Phase;
use super::partial_catch_up::StepState;
use crate::context::ShardContext;
use crate::group::Group;

/// The most bytes that new writes add to one round.
const MAX_CREDIT_BYTES: usize = 4 << 20;

impl Group {
    /// Lets the followers that are behind receive `appended_bytes` beyond the catch-up rate.
    pub fn credit_catch_up(&self, context: &mut ShardContext, appended_bytes: usize) {
        for stream in self.streams.streams.iter().filter(|s| matches!(s.phase, Phase::Queued | Phase::Reading(_))) {
            if let Some(catch_up) = context.peers.get_catch_up_mut(stream.follower.node_id) {
                catch_up.credit_bytes = (catch_up.credit_bytes + appended_bytes).min(MAX_CREDIT_BYTES);
            }
        }
    }

    pub(super) fn queue_catch_up(&mut self, context: &mut ShardContext, follower: ReplicaId) {
        let Some(progress) = self.replica.get_follower_progress(follower) else { return };
        let exposed_bytes = context.get_log(self.id).get_bytes_after(progress.next_index.get_previous());
        if let Some(catch_up) = context.peers.get_healthy_catch_up_mut(follower) {
            catch_up.queue.push((exposed_bytes, self.id, follower));
            self.streams.set_phase(follower, Phase::Queued);
        }
    }

    /// Sends or starts to read about `max_bytes`, and returns that size. Returns `None` if the group leaves the queue.
    pub fn advance_catch_up(
        &mut self,
        context: &mut ShardContext,
        follower: ReplicaId,
        mut max_bytes: usize,
    ) -> Option<usize> {
        if self.streams.get_phase(follower) != Some(Phase::Queued) {
            return None;
        }
        let progress = self.replica.get_follower_progress(follower)?;
        if progress.next_index > progress.sendable_index {
            self.mark_live(context, follower, progress.sendable_index);
            self.mark_ready(context);
            return None;
        }
        match self.advance_step(context, follower, progress.next_index) {
            StepState::Inactive if self.needs_transfer(context, follower, progress.next_index) => {
                self.queue_transfer(context, follower);
                return None;
            }
            StepState::Inactive => self.streams.end_transfer_series(follower),
            // The follower may be full, and must be able to report in time that its free space is nearly used.
            StepState::Sending if self.find_repair_offset().is_some() => {
                let in_flight_bytes =
                    context.peers.get_link(follower.node_id).map_or(0, |link| link.get_bytes_in_flight());
                match context.config.replication_window_bytes.saturating_sub(in_flight_bytes) {
                    0 => return Some(max_bytes),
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
        let lag_bytes = context.get_log(self.id).get_bytes_after(progress.next_index.get_previous());
        let sent_bytes = self.send_next_entries(context, follower, max_bytes);
        context.counters.catch_up_bytes += sent_bytes.unwrap_or(0) as u64;
        // A stream that has reached the end becomes live now, before a new entry puts it behind again.
        if self.get_next_index(follower) > Some(progress.sendable_index) {
            self.mark_live(context, follower, progress.sendable_index);
        }
        Some(sent_bytes.unwrap_or(max_bytes.min(lag_bytes as usize)).max(1))
    }
}
