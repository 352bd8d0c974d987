//! Limits the outgoing transfers of a node.

use std::collections::BTreeMap;

use twinlog_consensus::GroupId;

use super::peer_queue::TaskKind;

/// Small transfers are many, so that the sender reads and the receiver stages them together.
const MAX_TRANSFER_COUNT: usize = 128;
/// Large transfers are few, so that the first groups get their second copy soon. Several hide the flushes of each.
const MAX_LARGE_TRANSFER_COUNT: u64 = 8;
const LARGE_TRANSFER_BYTES: u64 = 1 << 20;

pub(super) fn classify_transfer(byte_count: u64) -> TaskKind {
    if byte_count < LARGE_TRANSFER_BYTES { TaskKind::SmallTransfer } else { TaskKind::LargeTransfer }
}

#[derive(Default)]
pub(super) struct RunningTransfers {
    /// The size of each, up to [`LARGE_TRANSFER_BYTES`].
    sizes: BTreeMap<GroupId, u64>,
    /// Their sums, by [`TaskKind`].
    total_bytes: [u64; 3],
}

impl RunningTransfers {
    pub fn has_capacity(&self, kind: TaskKind) -> bool {
        self.sizes.len() < MAX_TRANSFER_COUNT
            && self.total_bytes[kind as usize] < MAX_LARGE_TRANSFER_COUNT * LARGE_TRANSFER_BYTES
    }

    pub fn contains_group(&self, group_id: GroupId) -> bool {
        self.sizes.contains_key(&group_id)
    }

    pub fn add_transfer(&mut self, group_id: GroupId, byte_count: u64) {
        let byte_count = byte_count.min(LARGE_TRANSFER_BYTES);
        self.sizes.insert(group_id, byte_count);
        self.total_bytes[classify_transfer(byte_count) as usize] += byte_count;
    }

    pub fn remove_transfer(&mut self, group_id: GroupId) {
        if let Some(byte_count) = self.sizes.remove(&group_id) {
            self.total_bytes[classify_transfer(byte_count) as usize] -= byte_count;
        }
    }
}
