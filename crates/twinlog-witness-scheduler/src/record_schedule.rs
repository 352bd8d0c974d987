//! The period of the writes by which a node lets the store detect a rolled-back disk.

use std::time::Duration;

use twinlog_consensus::{ProcessId, RecordCallLimits, RecordConfig, StoreId};

use crate::congestion::get_storm_write_duration;

/// The most probes, and the most campaign reads, that all nodes together have in the queue of a slow store.
const SLOW_CALL_BUDGET: usize = 64;
/// A queue in the store may space the probes of all nodes down to this rate per second, or to a lower budget.
const MIN_PROBE_RATE: u32 = 25_000;
/// The same for each relay. A node takes its own wait for a core for a queue, so a lower rate delays the writes of a busy machine.
const MIN_PROBE_RATE_PER_RELAY: u32 = 16_000;

/// How often a node writes its record. The default is that of the CAS service.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordSchedule {
    /// The period in a small cluster.
    pub min_period: Duration,
    /// The most record writes per second from the whole cluster.
    pub record_budget: u32,
    /// The most calls per second from the whole cluster for which solo leaders wait.
    pub solo_call_budget: u32,
    /// Whether probes keep to that budget even while the store has no queue, and never overlap on a slow store.
    pub is_budget_strict: bool,
    /// Whether the store delays periodic writes, so that they share flushes.
    pub can_defer_writes: bool,
    pub relay_count: u32,
    /// The least timeout of a write that a failover needs, in a small cluster.
    pub min_urgent_timeout: Duration,
    /// The time between two such calls of a node in a small cluster.
    pub min_call_spacing: Duration,
    /// For how long after a confirmed record a solo leader commits without another one.
    pub contact_grace: Duration,
}

impl Default for RecordSchedule {
    fn default() -> Self {
        Self {
            min_period: Duration::from_secs(1),
            record_budget: 1000,
            solo_call_budget: 100_000,
            is_budget_strict: false,
            can_defer_writes: true,
            relay_count: 0,
            min_urgent_timeout: Duration::ZERO,
            min_call_spacing: Duration::ZERO,
            contact_grace: Duration::ZERO,
        }
    }
}

impl RecordSchedule {
    /// Returns the time between two writes of one of `node_count` nodes.
    pub fn get_period(self, node_count: usize) -> Duration {
        self.min_period.max(Duration::from_secs(node_count as u64) / self.record_budget.max(1))
    }

    /// Returns the minimum time between two calls of such a node for which its solo leaders wait.
    pub fn get_call_spacing(self, node_count: usize) -> Duration {
        self.min_call_spacing.max(self.get_budget_spacing(node_count))
    }

    /// Returns how many probes, and how many campaign reads, such a node may have in flight to a slow store.
    pub fn get_slow_call_limit(node_count: usize) -> u32 {
        (SLOW_CALL_BUDGET / node_count.max(1)).max(1) as u32
    }

    /// Returns the settings of the guard of such a node.
    pub fn create_config(self, process_id: ProcessId, store_id: StoreId, node_count: usize) -> RecordConfig {
        let budget_spacing = self.get_budget_spacing(node_count);
        let get_spacing = |rate: u32| Duration::from_secs(node_count as u64) / rate;
        let max_probe_spacing = match self.relay_count {
            0 => budget_spacing.max(get_spacing(MIN_PROBE_RATE)),
            relay_count => get_spacing(MIN_PROBE_RATE_PER_RELAY.saturating_mul(relay_count)),
        };
        RecordConfig {
            process_id,
            store_id,
            period: self.get_period(node_count),
            call_spacing: self.get_call_spacing(node_count),
            probe_spacing: if self.is_budget_strict { budget_spacing } else { Duration::ZERO },
            contact_grace: self.contact_grace,
            limits: RecordCallLimits {
                max_probe_spacing,
                max_slow_probes: if self.is_budget_strict { 1 } else { Self::get_slow_call_limit(node_count) },
                may_defer_writes: self.can_defer_writes,
                has_relays: self.relay_count > 0,
                min_urgent_timeout: self.min_urgent_timeout.max(get_storm_write_duration(node_count)),
            },
        }
    }

    fn get_budget_spacing(self, node_count: usize) -> Duration {
        Duration::from_secs(node_count as u64) / self.solo_call_budget.max(1)
    }
}
