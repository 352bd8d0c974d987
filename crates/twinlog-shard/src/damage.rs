//! What a node knows about damaged replicas and orphaned files.

use std::collections::BTreeMap;

use twinlog_consensus::{GroupId, MonotonicTime, NodeId};

pub(crate) struct PeerDamage {
    pub first_offset: u64,
    pub expires_at: MonotonicTime,
}

/// The damage that peers have reported. Storage tracks that of this node.
#[derive(Default)]
pub(crate) struct DamageTracker {
    pub peers: BTreeMap<(GroupId, NodeId), PeerDamage>,
    /// Since when every group of this node has had a leader, while the directory has orphaned files.
    pub all_led_since: Option<MonotonicTime>,
}
