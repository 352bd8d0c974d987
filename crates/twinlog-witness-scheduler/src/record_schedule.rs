//! The period of the writes by which a node lets the store detect a rolled-back disk.

use std::time::Duration;

/// How often a node writes its record. The default is that of the CAS service.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordSchedule {
    /// The period in a small cluster.
    pub min_period: Duration,
    /// The most record writes per second from the whole cluster.
    pub record_budget: u32,
}

impl Default for RecordSchedule {
    fn default() -> Self {
        Self { min_period: Duration::from_secs(1), record_budget: 1000 }
    }
}

impl RecordSchedule {
    /// Returns the time between two writes of one of `node_count` nodes.
    pub fn get_period(self, node_count: usize) -> Duration {
        self.min_period.max(self.get_budget_period(node_count))
    }

    /// Returns the same for a node that acknowledges writes on one copy.
    pub fn get_single_copy_period(self, node_count: usize) -> Duration {
        (self.min_period / 5).max(self.get_budget_period(node_count))
    }

    fn get_budget_period(self, node_count: usize) -> Duration {
        Duration::from_secs(node_count as u64) / self.record_budget.max(1)
    }
}
