//! Finds the nodes that have been in a condition at every poll for some time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct ConditionTimers {
    start_times: BTreeMap<u32, Instant>,
}

impl ConditionTimers {
    /// Records that only `node_ids` are in the condition, and returns those that have been for `timeout`.
    pub fn record_poll(&mut self, node_ids: &BTreeSet<u32>, now: Instant, timeout: Duration) -> BTreeSet<u32> {
        self.start_times.retain(|node_id, _| node_ids.contains(node_id));
        let has_expired = |node_id: &u32| now - *self.start_times.entry(*node_id).or_insert(now) >= timeout;
        node_ids.iter().copied().filter(has_expired).collect()
    }
}
