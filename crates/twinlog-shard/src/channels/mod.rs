//! What the groups of a node share for transfers: the routing of credits, the timers and the memory of the outboxes.

pub(crate) mod message;
mod router;
mod sweep;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use twinlog_consensus::{GroupId, LogIndex, MonotonicTime, NodeId, ReadRound, Term};
use twinlog_proto::v1::{ClusterMetadata, ReconcileReply, RecoveryMark};
use twinlog_state_machine::DeliveryKind;
use twinlog_storage::{Lookup, ReadId};

use self::message::AttemptTag;
pub(crate) use self::router::{ChannelRouter, DeliveryTask};
use self::sweep::Sweep;

/// An idle node runs the timers of its groups together, at most this late.
const TIMER_SLACK: Duration = Duration::from_millis(50);
/// A cache miss only costs the repair a new plan.
const MAX_CORRECTION_REPLY_COUNT: usize = 1024;

/// Identifies one leadership of a group, so that what an earlier one has scheduled is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LedgerHandle {
    pub group_id: GroupId,
    number: u32,
}

/// What one leadership knows about its repair cursor (X20).
pub(crate) struct TrimHold {
    pub term: Term,
    /// The last time at which a record may have relied on the cursor.
    pub used_at: MonotonicTime,
    /// The log ended at `sampled_offset` then. A later sweep can move the cursor up to there.
    pub sampled_at: MonotonicTime,
    pub sampled_offset: u64,
    /// The search that waits for a read.
    pub search: Option<(ReadId, CursorSearch)>,
}

/// A binary search for the first record whose logical time is not below `safe_time`. No index has logical times.
pub(crate) struct CursorSearch {
    /// All earlier records are below `safe_time`.
    pub offsets: Range<u64>,
    pub safe_time: u64,
}

impl CursorSearch {
    /// Returns the record to read next.
    pub fn get_next_offset(&self) -> u64 {
        self.offsets.start.midpoint(self.offsets.end)
    }

    /// Applies the `logical_time` of that record, which is `None` if it is unreadable.
    pub fn narrow_offsets(&mut self, logical_time: Option<u64>) {
        if logical_time.is_some_and(|logical_time| logical_time < self.safe_time) {
            self.offsets.start = self.get_next_offset() + 1;
        } else {
            self.offsets.end = self.get_next_offset();
        }
    }
}

/// The first record of a solo leader that its peer may lack.
pub(crate) struct ExposedRecord {
    pub term: Term,
    /// The last entry with two copies.
    pub previous_index: LogIndex,
    pub logical_time: Lookup<u64>,
}

#[derive(Default)]
pub(crate) struct NodeChannels {
    pub router: ChannelRouter,
    handle_count: u32,
    timers: BTreeSet<(MonotonicTime, LedgerHandle)>,
    lookups: BTreeMap<ReadId, GroupId>,
    /// The memory of the outboxes of the groups that the node leads.
    pub outbox_bytes: usize,
    /// The share of their memory that the other outboxes took at the last count.
    pub follower_outbox_percent: u32,
    pub next_outbox_count_at: MonotonicTime,
    /// Set once a replica had a record of a transfer at such a count.
    pub has_transfers: bool,
    /// The marks that the leaders of new generations have yet to log.
    pub unlogged_marks: BTreeMap<GroupId, RecoveryMark>,
    /// The sum of the `generations` in the node's metadata.
    pub generation_sum: u64,
    /// When the node last learned of a forced recovery, or else 0.
    pub recovery_seen_at: MonotonicTime,
    /// Whether a group is placed in both racks, so that it could outlast the loss of a pair within one rack.
    pub has_group_in_both_racks: bool,
    pub sweep: Sweep,
    /// One for each leader with a repair cursor.
    pub trim_holds: BTreeMap<GroupId, TrimHold>,
    /// One for each leader whose peer lacks the space to catch up.
    pub exposed_records: BTreeMap<GroupId, ExposedRecord>,
    /// The probes of other sweeps that wait for a proof of leadership.
    pub pending_probes: Vec<((NodeId, AttemptTag), ReadRound)>,
    /// By leadership and fingerprint, so that a resent correction does not conflict with its uncommitted first attempt.
    correction_replies: VecDeque<((LedgerHandle, u128), LogIndex, ReconcileReply)>,
}

impl NodeChannels {
    pub fn set_metadata(&mut self, metadata: &ClusterMetadata) {
        self.generation_sum = metadata.generations.values().copied().fold(0, u64::saturating_add);
        let mut placements = metadata.groups.iter();
        self.has_group_in_both_racks =
            placements.any(|placement| metadata.spans_racks(&[placement.primary_node_id, placement.secondary_node_id]));
    }

    /// Queues the probes that the sweep is due, and returns their number.
    pub fn schedule_probes(&mut self, now: MonotonicTime, metadata: &ClusterMetadata) -> u64 {
        let mut probe_count = 0;
        while let Some(group_id) = self.sweep.take_due_probe(now) {
            probe_count += 1;
            // No leadership owns a probe.
            let source = LedgerHandle { group_id, number: 0 };
            self.router
                .add_task(metadata, DeliveryTask { source, destination_group: group_id, kind: DeliveryKind::Probe });
        }
        probe_count
    }

    pub fn create_handle(&mut self, group_id: GroupId) -> LedgerHandle {
        self.handle_count = self.handle_count.wrapping_add(1);
        LedgerHandle { group_id, number: self.handle_count }
    }

    pub fn start_timer(&mut self, due_at: MonotonicTime, handle: LedgerHandle) {
        self.timers.insert((due_at, handle));
    }

    /// Removes a due timer, and returns when it was due.
    pub fn pop_due_timer(&mut self, now: MonotonicTime) -> Option<(MonotonicTime, LedgerHandle)> {
        self.timers.first().filter(|(due_at, _)| *due_at <= now)?;
        self.timers.pop_first()
    }

    pub fn add_lookup(&mut self, read_id: ReadId, group_id: GroupId) {
        self.lookups.insert(read_id, group_id);
    }

    pub fn take_lookup(&mut self, read_id: ReadId) -> Option<GroupId> {
        self.lookups.remove(&read_id)
    }

    /// Returns the reply to the correction of `key` if its entry is after `commit_index`.
    pub fn find_correction_reply(&self, key: (LedgerHandle, u128), commit_index: LogIndex) -> Option<ReconcileReply> {
        let (_, index, reply) = self.correction_replies.iter().find(|(other_key, ..)| *other_key == key)?;
        (*index > commit_index).then_some(*reply)
    }

    pub fn add_correction_reply(&mut self, key: (LedgerHandle, u128), index: LogIndex, reply: ReconcileReply) {
        self.correction_replies.truncate(MAX_CORRECTION_REPLY_COUNT - 1);
        self.correction_replies.push_front((key, index, reply));
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let timer_deadline = self.timers.first().map(|(due_at, _)| *due_at + TIMER_SLACK);
        timer_deadline.into_iter().chain(self.router.get_next_deadline()).min()
    }
}
