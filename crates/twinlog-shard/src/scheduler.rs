//! Tracks which groups have work due, so that no loop iteration visits all groups.

use std::collections::{BTreeSet, VecDeque};
use std::mem;

use twinlog_consensus::{GroupId, MonotonicTime, WriteId};
use twinlog_storage::WriteSequence;

use crate::replica_handle::ReplicaHandle;

/// Each handover holds the calls of its group for three flushes, so only this many start per tick.
const HANDOVERS_PER_TICK: usize = 4;
/// Groups can stay unconverged as long as their peer is down. Reconciling 100,000 at every tick would saturate the loop.
const IDLE_RECONCILIATIONS_PER_TICK: usize = 4096;

/// A write of a replica that waits for the WAL.
pub(crate) struct UnflushedWrite {
    pub sequence: WriteSequence,
    pub handle: ReplicaHandle,
    pub write_id: WriteId,
}

#[derive(Default)]
pub(crate) struct GroupScheduler {
    /// Groups that the current loop iteration must advance.
    ready_groups: VecDeque<GroupId>,
    /// In ascending order of sequence.
    unflushed_writes: VecDeque<UnflushedWrite>,
    replica_deadlines: BTreeSet<(MonotonicTime, GroupId)>,
    /// Groups whose followers have not been sent the current commit index, in ascending order of the due time.
    commit_notices: VecDeque<(MonotonicTime, GroupId)>,
    /// Groups that have had a waiting call since the last tick.
    call_timers: Vec<GroupId>,
    /// Groups that are reconciled at the next ticks.
    unconverged_groups: BTreeSet<GroupId>,
    /// The group ID from which the next tick continues if it cannot reconcile all `unconverged_groups`.
    reconciliation_cursor: u32,
    /// How many more planned handovers may start before the next tick.
    handover_budget: usize,
    /// Groups that wait only for that budget. Reconciling each of them at every tick would saturate the loop.
    groups_awaiting_handover: BTreeSet<GroupId>,
    /// Groups that have not been told yet that their link to a node works again.
    delayed_resynchronizations: BTreeSet<(MonotonicTime, GroupId)>,
}

impl GroupScheduler {
    /// Returns when work is due that cannot wait for the next tick.
    pub fn get_next_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let replica_deadline = self.replica_deadlines.first().map(|(deadline, _)| *deadline);
        let resynchronization_time = self.delayed_resynchronizations.first().map(|(due_at, _)| *due_at);
        replica_deadline.into_iter().chain(resynchronization_time).chain(self.ready_groups.front().map(|_| now)).min()
    }

    pub fn push_ready_group(&mut self, group_id: GroupId) {
        self.ready_groups.push_back(group_id);
    }

    pub fn pop_ready_group(&mut self) -> Option<GroupId> {
        self.ready_groups.pop_front()
    }

    /// Iterates over the groups that [`Self::pop_ready_group`] returns next.
    pub fn iterate_ready_groups(&self) -> impl Iterator<Item = GroupId> {
        self.ready_groups.iter().copied()
    }

    /// Iterates over the groups of the writes that [`Self::pop_durable_write`] returns next.
    pub fn iterate_flushed_groups(&self, durable_sequence: WriteSequence) -> impl Iterator<Item = GroupId> {
        let writes = self.unflushed_writes.iter().take_while(move |write| write.sequence <= durable_sequence);
        writes.map(|write| write.handle.group_id)
    }

    pub fn push_unflushed_write(&mut self, write: UnflushedWrite) {
        self.unflushed_writes.push_back(write);
    }

    pub fn pop_durable_write(&mut self, durable_sequence: WriteSequence) -> Option<UnflushedWrite> {
        self.unflushed_writes.pop_front_if(|write| write.sequence <= durable_sequence)
    }

    pub fn add_replica_deadline(&mut self, deadline: MonotonicTime, group_id: GroupId) {
        self.replica_deadlines.insert((deadline, group_id));
    }

    pub fn pop_due_replica(&mut self, now: MonotonicTime) -> Option<GroupId> {
        self.replica_deadlines.first().filter(|(deadline, _)| *deadline <= now)?;
        self.replica_deadlines.pop_first().map(|(_, group_id)| group_id)
    }

    /// `due_at` must not precede that of an earlier call.
    pub fn schedule_commit_notice(&mut self, due_at: MonotonicTime, group_id: GroupId) {
        self.commit_notices.push_back((due_at, group_id));
    }

    pub fn pop_due_commit_notice(&mut self, now: MonotonicTime) -> Option<GroupId> {
        self.commit_notices.pop_front_if(|(due_at, _)| *due_at <= now).map(|(_, group_id)| group_id)
    }

    /// Makes the next tick enforce the deadlines of the group's calls.
    pub fn start_call_timer(&mut self, group_id: GroupId) {
        self.call_timers.push(group_id);
    }

    pub fn take_call_timers(&mut self) -> Vec<GroupId> {
        mem::take(&mut self.call_timers)
    }

    pub fn add_unconverged_group(&mut self, group_id: GroupId) {
        self.unconverged_groups.insert(group_id);
    }

    /// Removes and returns the unconverged groups of this tick: those with a call, and a round-robin share of the others.
    pub fn take_unconverged_groups(&mut self) -> BTreeSet<GroupId> {
        if self.unconverged_groups.len() <= IDLE_RECONCILIATIONS_PER_TICK {
            return mem::take(&mut self.unconverged_groups);
        }
        let cursor = GroupId(self.reconciliation_cursor);
        let mut candidates = self.unconverged_groups.range(cursor..).chain(self.unconverged_groups.range(..cursor));
        let mut group_ids = BTreeSet::from_iter(candidates.by_ref().take(IDLE_RECONCILIATIONS_PER_TICK).copied());
        self.reconciliation_cursor = candidates.next().map_or(0, |group_id| group_id.0);
        group_ids.extend(&self.call_timers);
        group_ids.retain(|group_id| self.unconverged_groups.remove(group_id));
        group_ids
    }

    /// Returns whether a planned handover may start. Otherwise queues `group_id` for a later tick.
    pub fn request_handover(&mut self, group_id: GroupId) -> bool {
        if self.handover_budget == 0 {
            self.groups_awaiting_handover.insert(group_id);
        }
        self.handover_budget > 0
    }

    pub fn record_handover(&mut self) {
        self.handover_budget = self.handover_budget.saturating_sub(1);
    }

    /// Starts the budget of a new tick, and returns the queued groups that may use it.
    pub fn renew_handover_budget(&mut self) -> Vec<GroupId> {
        self.handover_budget = HANDOVERS_PER_TICK;
        (0..self.handover_budget).map_while(|_| self.groups_awaiting_handover.pop_first()).collect()
    }

    pub fn delay_resynchronization(&mut self, due_at: MonotonicTime, group_id: GroupId) {
        self.delayed_resynchronizations.insert((due_at, group_id));
    }

    pub fn pop_due_resynchronization(&mut self, now: MonotonicTime) -> Option<GroupId> {
        self.delayed_resynchronizations.first().filter(|(due_at, _)| *due_at <= now)?;
        self.delayed_resynchronizations.pop_first().map(|(_, group_id)| group_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tick_takes_each_group_with_a_call_and_a_bounded_share_of_the_others() {
        let (mut scheduler, mut reconciled_groups) = (GroupScheduler::default(), BTreeSet::new());
        let group_count = 3 * IDLE_RECONCILIATIONS_PER_TICK - 5;
        (0..group_count as u32).for_each(|group| scheduler.add_unconverged_group(GroupId(group)));
        scheduler.start_call_timer(GroupId(5000));
        for _ in 0..3 {
            let group_ids = scheduler.take_unconverged_groups();
            assert!(group_ids.len() <= IDLE_RECONCILIATIONS_PER_TICK + 1 && group_ids.contains(&GroupId(5000)));
            group_ids.iter().for_each(|&group_id| scheduler.add_unconverged_group(group_id));
            reconciled_groups.extend(group_ids);
        }
        assert_eq!(reconciled_groups.len(), group_count);
    }
}
