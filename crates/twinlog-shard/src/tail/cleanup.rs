//! Schedules the register reads and the queries that let a holder delete a tail whose leader has not asked for that (T8).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinlog_consensus::{GroupId, Holder, MonotonicTime, NodeId, Register, TailId, TailKey};
use twinlog_core::Backoff;
use twinlog_proto::v1::ClusterMetadata;

const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// Most tails are in use, or are deleted at their leader's request before the first read.
const READ_BACKOFF: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_secs(480)).with_failure_count(1);
/// How long the holder stays connected to a group's replicas after a read, and repeats its query at each scan.
const QUERY_DURATION: Duration = Duration::from_secs(30);

/// Returns whether a forced recovery has followed the tail of `key`. It then counts as an archived replica (R12).
pub(super) fn is_archived(metadata: &ClusterMetadata, key: TailKey) -> bool {
    key.tail_id.generation.0 < metadata.get_generation(key.group_id.0)
}

/// The query about the tails of one group that precede its register.
pub(super) struct DeletionQuery {
    pub end: TailId,
    pub node_ids: [NodeId; 2],
    deadline: MonotonicTime,
}

#[derive(Default)]
pub(super) struct CleanupSchedule {
    /// The time of the next read for each tail, and for whether it is archived.
    reads: BTreeMap<(TailKey, bool), (MonotonicTime, Backoff)>,
    /// The groups with an unanswered read.
    reading_group_ids: BTreeSet<GroupId>,
    queries: BTreeMap<GroupId, DeletionQuery>,
    next_scan_at: MonotonicTime,
}

impl CleanupSchedule {
    /// Returns whether a scan is due, and schedules the next.
    pub fn start_scan(&mut self, now: MonotonicTime) -> bool {
        let is_due = now >= self.next_scan_at;
        if is_due {
            self.next_scan_at = now + SCAN_INTERVAL;
        }
        is_due
    }

    /// Returns the groups whose register must be read now. Report each result with [`Self::record_reply`].
    pub fn take_due_reads(&mut self, now: MonotonicTime, holder: &Holder, metadata: &ClusterMetadata) -> Vec<GroupId> {
        let mut group_ids = Vec::new();
        self.reads.retain(|(key, _), _| holder.get_tail(*key).is_some());
        for key in holder.iterate_tails().map(|tail| tail.key) {
            // The status lists an archived tail until the leader has confirmed that the recovery has appended it.
            let is_archived = is_archived(metadata, key);
            let first_read_at = if is_archived { now } else { now + READ_BACKOFF.get_delay() };
            let (due_at, backoff) = self.reads.entry((key, is_archived)).or_insert((first_read_at, READ_BACKOFF));
            if now >= *due_at && self.reading_group_ids.insert(key.group_id) {
                backoff.record_failure();
                *due_at = now + backoff.get_delay();
                group_ids.push(key.group_id);
            }
        }
        group_ids
    }

    pub fn record_reply(&mut self, group_id: GroupId) {
        self.reading_group_ids.remove(&group_id);
    }

    /// Starts to ask the replicas that `register` names about the tails that precede it.
    pub fn start_query(&mut self, now: MonotonicTime, group_id: GroupId, register: &Register) {
        let node_ids = register.replication_set.to_pair().get_members().map(|member| member.node_id);
        let query = DeletionQuery { end: TailId::from_register(register), node_ids, deadline: now + QUERY_DURATION };
        self.queries.insert(group_id, query);
    }

    /// Ends the queries that have timed out or have no tail left. Returns whether there were any.
    pub fn end_finished_queries(&mut self, now: MonotonicTime, holder: &Holder) -> bool {
        let previous_count = self.queries.len();
        self.queries.retain(|&group_id, query| {
            now < query.deadline
                && holder.iterate_tails_before(TailKey { group_id, tail_id: query.end }).next().is_some()
        });
        self.queries.len() < previous_count
    }

    pub fn get_queries(&self) -> &BTreeMap<GroupId, DeletionQuery> {
        &self.queries
    }
}
