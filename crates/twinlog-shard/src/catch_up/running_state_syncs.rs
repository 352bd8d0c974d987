//! Limits the outgoing state syncs of a node.

use std::collections::BTreeMap;

use twinlog_consensus::GroupId;

use super::peer_queue::TaskKind;

/// Small state syncs are many, so that the sender reads and the receiver stages them together.
const MAX_STATE_SYNC_COUNT: usize = 128;
/// Large state syncs are few, so that the first groups get their second copy soon. Several hide the flushes of each.
const MAX_LARGE_STATE_SYNC_COUNT: u64 = 8;
const LARGE_STATE_SYNC_BYTES: u64 = 1 << 20;

pub(super) fn classify_state_sync(byte_count: u64) -> TaskKind {
    if byte_count < LARGE_STATE_SYNC_BYTES { TaskKind::SmallStateSync } else { TaskKind::LargeStateSync }
}

#[derive(Default)]
pub(super) struct RunningStateSyncs {
    /// The size of each, up to [`LARGE_STATE_SYNC_BYTES`].
    sizes: BTreeMap<GroupId, u64>,
    /// Their sums, by [`TaskKind`].
    total_bytes: [u64; 3],
}

impl RunningStateSyncs {
    pub fn has_capacity(&self, kind: TaskKind) -> bool {
        self.sizes.len() < MAX_STATE_SYNC_COUNT
            && self.total_bytes[kind as usize] < MAX_LARGE_STATE_SYNC_COUNT * LARGE_STATE_SYNC_BYTES
    }

    pub fn contains_group(&self, group_id: GroupId) -> bool {
        self.sizes.contains_key(&group_id)
    }

    pub fn add_state_sync(&mut self, group_id: GroupId, byte_count: u64) {
        let byte_count = byte_count.min(LARGE_STATE_SYNC_BYTES);
        self.sizes.insert(group_id, byte_count);
        self.total_bytes[classify_state_sync(byte_count) as usize] += byte_count;
    }

    pub fn remove_state_sync(&mut self, group_id: GroupId) {
        if let Some(byte_count) = self.sizes.remove(&group_id) {
            self.total_bytes[classify_state_sync(byte_count) as usize] -= byte_count;
        }
    }
}
