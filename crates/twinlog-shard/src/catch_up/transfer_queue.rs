//! Limits the outgoing transfers of a node.

use std::collections::{BTreeMap, BTreeSet};

use twinlog_consensus::{GroupId, ReplicaId};

/// Small transfers are many, so that the receiver stages them together.
const MAX_TRANSFER_COUNT: usize = 128;
/// Large transfers are few, so that the first groups get their second copy soon. Several hide the flushes of each.
const MAX_LARGE_TRANSFER_COUNT: u64 = 8;
const LARGE_TRANSFER_BYTES: u64 = 1 << 20;

/// The transfers that wait and those that run.
#[derive(Default)]
pub(crate) struct TransferQueue {
    /// The large transfers, then the small ones. A short outage must not wait for a rebuild that takes hours.
    classes: [SizeClass; 2],
    /// The size of each running transfer, up to [`LARGE_TRANSFER_BYTES`].
    running: BTreeMap<GroupId, u64>,
}

/// Ordered by priority. In the order of their arrival, all nodes would send to one peer after another, while the others idle.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WaitingTransfer {
    /// True if it sends what was appended during the previous one. That backlog would grow again in the queue.
    pub is_continuation: bool,
    /// The size of the backlog.
    pub byte_count: u64,
    pub group_id: GroupId,
    pub follower: ReplicaId,
}

#[derive(Default)]
struct SizeClass {
    waiting: BTreeSet<WaitingTransfer>,
    running_bytes: u64,
}

impl TransferQueue {
    pub fn push_transfer(&mut self, transfer: WaitingTransfer) {
        self.get_class(transfer.byte_count).waiting.insert(transfer);
    }

    /// Returns whether [`Self::pop_next`] has a result.
    pub fn has_next(&self) -> bool {
        self.find_next().is_some()
    }

    /// Removes a transfer that may start now.
    pub fn pop_next(&mut self) -> Option<WaitingTransfer> {
        let transfer = *self.find_next()?;
        self.get_class(transfer.byte_count).waiting.take(&transfer)
    }

    fn find_next(&self) -> Option<&WaitingTransfer> {
        if self.running.len() >= MAX_TRANSFER_COUNT {
            return None;
        }
        let has_capacity = |class: &&SizeClass| class.running_bytes < MAX_LARGE_TRANSFER_COUNT * LARGE_TRANSFER_BYTES;
        let mut candidates = self.classes.iter().filter(has_capacity).flat_map(|class| class.waiting.iter().rev());
        // Storage runs one transfer per group, so a group's peer and its learner alternate.
        candidates.find(|transfer| !self.running.contains_key(&transfer.group_id))
    }

    fn get_class(&mut self, byte_count: u64) -> &mut SizeClass {
        &mut self.classes[usize::from(byte_count < LARGE_TRANSFER_BYTES)]
    }

    pub fn record_start(&mut self, group_id: GroupId, byte_count: u64) {
        let byte_count = byte_count.min(LARGE_TRANSFER_BYTES);
        self.running.insert(group_id, byte_count);
        self.get_class(byte_count).running_bytes += byte_count;
    }

    pub fn record_end(&mut self, group_id: GroupId) {
        if let Some(byte_count) = self.running.remove(&group_id) {
            self.get_class(byte_count).running_bytes -= byte_count;
        }
    }
}

#[cfg(test)]
mod tests {
    use twinlog_consensus::{NodeId, StorageId};

    use super::*;

    #[test]
    fn continuation_starts_first_and_then_the_largest_backlog() {
        let mut queue = TransferQueue::default();
        let follower = ReplicaId { node_id: NodeId(1), storage_id: StorageId(1) };
        for (group, is_continuation, byte_count) in [(0, false, 200), (1, false, 300), (2, true, 100)] {
            queue.push_transfer(WaitingTransfer { is_continuation, byte_count, group_id: GroupId(group), follower });
        }
        let groups: Vec<_> = std::iter::from_fn(|| queue.pop_next()).map(|transfer| transfer.group_id.0).collect();
        assert_eq!(groups, [2, 1, 0]);
    }
}
