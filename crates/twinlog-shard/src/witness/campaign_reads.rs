//! Limits the register reads with which followers start their campaigns, until the witness has proved fast.
//!
//! In a rack cut in which every leader stays, each of them only shows the other replica's fence. In the queue of a saturated witness they would delay
//! the record writes and the probes for which the fenced groups wait. See `journal/witness/slow-witness.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use twinlog_consensus::{GroupId, RegisterReply, ReplicaId, ReplicationSet};
use twinlog_witness_scheduler::Priority;

/// The reads that the scheduler has not received yet. `T` is the recipient of a reply.
pub(super) struct CampaignReads<T> {
    queued_reads: BTreeMap<(Reverse<Priority>, GroupId), Vec<T>>,
    groups_in_flight: BTreeSet<GroupId>,
    voting_groups: BTreeSet<GroupId>,
    /// Whether the peers may be fencing at the same time.
    is_limited: bool,
    /// Set from a successful vote until no read is queued.
    has_won_vote: bool,
    /// The reads that were answered since the queue was last empty, and the replicas whose fences they have shown.
    reply_count: usize,
    fencing_replicas: BTreeSet<ReplicaId>,
}

impl<T> CampaignReads<T> {
    pub fn new() -> Self {
        Self {
            queued_reads: BTreeMap::new(),
            groups_in_flight: BTreeSet::new(),
            voting_groups: BTreeSet::new(),
            is_limited: false,
            has_won_vote: false,
            reply_count: 0,
            fencing_replicas: BTreeSet::new(),
        }
    }

    /// Without `is_limited`, [`Self::pop_reads`] returns every read.
    pub fn set_limited(&mut self, is_limited: bool) {
        self.is_limited = is_limited;
    }

    pub fn queue_read(&mut self, group_id: GroupId, caller: T, priority: Priority) {
        self.queued_reads.entry((Reverse(priority), group_id)).or_default().push(caller);
    }

    /// Raises the queued reads of `group_id` to at least `priority`.
    pub fn raise_priority(&mut self, group_id: GroupId, priority: Priority) {
        for previous in [Priority::Background, Priority::Idle, Priority::ClientsAsking]
            .into_iter()
            .filter(|previous| *previous < priority)
        {
            for caller in self.queued_reads.remove(&(Reverse(previous), group_id)).unwrap_or_default() {
                self.queue_read(group_id, caller, priority);
            }
        }
    }

    /// Reports that the follower of `group_id` writes the witness's vote.
    pub fn record_vote(&mut self, group_id: GroupId) {
        self.voting_groups.insert(group_id);
    }

    /// A successful vote shows a leader that has not fenced, so the queued reads can win too.
    pub fn record_reply(&mut self, group_id: GroupId, reply: &RegisterReply) {
        if self.groups_in_flight.remove(&group_id)
            && !self.queued_reads.is_empty()
            && let RegisterReply::Value(value) = reply
        {
            self.reply_count += 1;
            if let ReplicationSet::Alone(replica_id) = value.register.replication_set {
                self.fencing_replicas.insert(replica_id);
            }
        }
        if self.voting_groups.remove(&group_id) && matches!(reply, RegisterReply::Written(_)) {
            self.has_won_vote = !self.queued_reads.is_empty();
        }
    }

    /// Returns whether calls wait for a queued read of `group_id`, while other reads show that `peer` fences. The follower then
    /// redirects those calls without the read.
    pub fn is_probably_fenced(&self, group_id: GroupId, peer: ReplicaId) -> bool {
        self.is_limited
            && !self.has_won_vote
            && self.fencing_replicas.contains(&peer)
            && self.queued_reads.contains_key(&(Reverse(Priority::ClientsWaiting), group_id))
    }

    /// Removes the reads of the most urgent group, unless `max_group_count` groups have one in flight. For followers that hold
    /// more than leader queries, the limit starts at twice that, and grows with each reply.
    pub fn pop_reads(&mut self, max_group_count: usize) -> Option<(GroupId, Priority, Vec<T>)> {
        let is_urgent = self.queued_reads.first_key_value()?.0.0 == Reverse(Priority::ClientsWaiting);
        let max_group_count = if is_urgent { self.reply_count.max(2 * max_group_count) } else { max_group_count };
        if self.is_limited && !self.has_won_vote && self.groups_in_flight.len() >= max_group_count {
            return None;
        }
        let ((Reverse(priority), group_id), callers) = self.queued_reads.pop_first()?;
        if self.queued_reads.is_empty() {
            (self.has_won_vote, self.reply_count) = (false, 0);
            self.fencing_replicas.clear();
        }
        self.groups_in_flight.insert(group_id);
        Some((group_id, priority, callers))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pop_group_ids(reads: &mut CampaignReads<()>) -> Vec<u32> {
        std::iter::from_fn(|| reads.pop_reads(2)).map(|(group_id, ..)| group_id.0).collect()
    }

    #[test]
    fn reads_are_limited_until_a_successful_vote_and_ordered_by_priority() {
        let mut reads = CampaignReads::new();
        reads.set_limited(true);
        (0..6).for_each(|id| reads.queue_read(GroupId(id), (), Priority::Idle));
        reads.raise_priority(GroupId(4), Priority::ClientsAsking);
        assert_eq!(pop_group_ids(&mut reads), [4, 0]);
        reads.record_reply(GroupId(0), &RegisterReply::Missing);
        assert_eq!(pop_group_ids(&mut reads), [1]);
        reads.record_vote(GroupId(0));
        reads.record_reply(GroupId(0), &RegisterReply::Conflict);
        assert!(pop_group_ids(&mut reads).is_empty());
        reads.record_vote(GroupId(0));
        reads.record_reply(GroupId(0), &RegisterReply::Written(twinlog_consensus::RegisterVersion("".into())));
        assert_eq!(pop_group_ids(&mut reads), [2, 3, 5]);
        reads.queue_read(GroupId(6), (), Priority::Idle);
        assert!(pop_group_ids(&mut reads).is_empty());
        reads.raise_priority(GroupId(6), Priority::ClientsWaiting);
        reads.record_reply(GroupId(2), &RegisterReply::Missing);
        assert!(pop_group_ids(&mut reads).is_empty(), "four reads are in flight");
        reads.record_reply(GroupId(1), &RegisterReply::Missing);
        assert_eq!(pop_group_ids(&mut reads), [6]);
    }
}
