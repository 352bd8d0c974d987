//! The hardware of a benchmark. A test runs without it, with exaggerated latency tails and an unlimited store.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use twinlog_witness::WitnessConfig;

use crate::{Simulation, store_capacity::StoreQueue};

/// The longest time for which a starved node has no CPU. It then runs for up to twice as long, so it loses a third.
const MAX_STARVATION_DURATION: Duration = Duration::from_millis(20);

/// The parts of a simulation that only a benchmark has.
pub(crate) struct Machines {
    /// Gives the nodes the schedules and budgets of the backend.
    pub witness: WitnessConfig,
    pub store_queue: StoreQueue,
    /// Added to the one-way latency between the witness's site and any other host.
    pub witness_distance: Duration,
    /// 2% of the latencies reach up to this multiple of the typical one.
    pub latency_tail_factor: u32,
    pub skips_checks: bool,
    pub hot_key_percent: u32,
    /// By starved node, its current or next interval without a CPU.
    pub starvation_intervals: BTreeMap<u32, Range<Duration>>,
    /// The typical duration of a loop iteration, and the typical wait of a storage job for a CPU.
    pub iteration_duration: Duration,
}

impl Simulation {
    /// Returns whether the checker sees the logs and the replies.
    pub(crate) fn has_checks(&self) -> bool {
        self.machines.as_ref().is_none_or(|machines| !machines.skips_checks)
    }

    /// Returns the duration of a loop iteration on a saturated machine, or `None` if it takes no time.
    pub(crate) fn draw_iteration_duration(&mut self) -> Option<Duration> {
        let typical = self.machines.as_ref()?.iteration_duration;
        (!typical.is_zero()).then(|| self.draw_latency(typical))
    }

    /// Returns the time until `node_id` has a CPU again, or `None` if it has one.
    pub(crate) fn draw_cpu_wait(&mut self, node_id: u32) -> Option<Duration> {
        let mut interval = self.machines.as_ref()?.starvation_intervals.get(&node_id)?.clone();
        while interval.end <= self.now {
            let start = interval.end + self.draw_duration(MAX_STARVATION_DURATION * 2);
            interval = start..start + self.draw_duration(MAX_STARVATION_DURATION);
        }
        let wait = interval.contains(&self.now).then(|| interval.end - self.now);
        self.machines.as_mut()?.starvation_intervals.insert(node_id, interval);
        wait
    }
}
