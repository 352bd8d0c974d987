//! Limits the outgoing transfers of a node.

use std::collections::{BTreeMap, VecDeque};

use twinlog_consensus::{GroupId, ReplicaId};

/// Small transfers are many, so that the receiver stages them together.
const MAX_TRANSFER_COUNT: usize = 128;
/// Large transfers are few, so that the first groups get their second copy soon. Several hide the flushes of each.
const MAX_LARGE_TRANSFER_COUNT: u64 = 8;
const LARGE_TRANSFER_BYTES: u64 = 1 << 20;

/// The transfers that wait and those that run.
#[derive(Default)]
pub(super) struct TransferQueue {
    waiting: VecDeque<(GroupId, ReplicaId)>,
    /// The size of each running transfer, up to [`LARGE_TRANSFER_BYTES`].
    running: BTreeMap<GroupId, u64>,
    running_bytes: u64,
}

impl TransferQueue {
    pub fn push_transfer(&mut self, group_id: GroupId, follower: ReplicaId) {
        self.waiting.push_back((group_id, follower));
    }

    /// Returns whether [`Self::pop_next`] has a result.
    pub fn has_next(&self) -> bool {
        self.find_next().is_some()
    }

    /// Removes a transfer that may start now.
    pub fn pop_next(&mut self) -> Option<(GroupId, ReplicaId)> {
        self.waiting.remove(self.find_next()?)
    }

    fn find_next(&self) -> Option<usize> {
        if self.running.len() >= MAX_TRANSFER_COUNT
            || self.running_bytes >= MAX_LARGE_TRANSFER_COUNT * LARGE_TRANSFER_BYTES
        {
            return None;
        }
        // Storage runs one transfer per group, so a group's peer and its learner alternate.
        self.waiting.iter().position(|(group_id, _)| !self.running.contains_key(group_id))
    }

    pub fn record_start(&mut self, group_id: GroupId, byte_count: u64) {
        let byte_count = byte_count.min(LARGE_TRANSFER_BYTES);
        self.running.insert(group_id, byte_count);
        self.running_bytes += byte_count;
    }

    pub fn record_end(&mut self, group_id: GroupId) {
        self.running_bytes -= self.running.remove(&group_id).unwrap_or(0);
    }
}
