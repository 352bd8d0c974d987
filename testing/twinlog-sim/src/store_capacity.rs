//! A store of limited capacity: a queue for each of its processes, with a cost for each request and for each of its keys.

use std::{collections::BTreeMap, time::Duration};

use crate::Simulation;

/// The first is the leader.
const PROCESS_COUNT: usize = 3;

/// How long a queue is busy with the parts of a request. journal/checks/simulated-benchmark.md derives the values.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StoreCosts {
    pub request: Duration,
    pub key_read: Duration,
    pub key_write: Duration,
    /// Whether a reply names the time that its request has taken after the queue.
    pub reports_service_time: bool,
    /// Whether every process answers probes and reads of records, and gets those from the leader in batches.
    pub batches_reads: bool,
}

impl StoreCosts {
    pub const CAS_SERVICE: Self =
        Self { reports_service_time: true, batches_reads: true, ..Self::from_micros(31, 1, 5) };
    pub const ETCD: Self = Self::from_micros(54, 4, 70);

    const fn from_micros(request: u64, key_read: u64, key_write: u64) -> Self {
        Self {
            request: Duration::from_micros(request),
            key_read: Duration::from_micros(key_read),
            key_write: Duration::from_micros(key_write),
            reports_service_time: false,
            batches_reads: false,
        }
    }
}

/// The keys of one request to the store.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StoreWork {
    pub key_read_count: u32,
    pub key_write_count: u32,
    /// Set for a node's empty probe, and for its read of its record.
    pub is_probe: bool,
}

/// By kind, what the store has received from rack-a, from rack-b and from the witness's own site.
pub type StoreCounts = BTreeMap<&'static str, [u64; 3]>;

pub(crate) struct StoreQueue {
    costs: StoreCosts,
    /// Multiplies every cost, so that a small cluster can load the store as a large one does.
    slowdown: u32,
    busy_until: [Duration; PROCESS_COUNT],
    busy_times: [Duration; PROCESS_COUNT],
    counts: StoreCounts,
}

impl StoreQueue {
    pub fn new(costs: StoreCosts, slowdown: u32) -> Self {
        Self {
            costs,
            slowdown,
            busy_until: Default::default(),
            busy_times: Default::default(),
            counts: StoreCounts::new(),
        }
    }

    /// Returns the counts since the last call, and the sum of the costs of the busiest process.
    pub fn take_usage(&mut self) -> (StoreCounts, Duration) {
        (std::mem::take(&mut self.counts), std::mem::take(&mut self.busy_times).into_iter().max().unwrap_or_default())
    }

    /// Returns when the process has done the work of `cost` that arrives at `now`.
    fn add_work(&mut self, process_index: usize, now: Duration, cost: Duration) -> Duration {
        self.busy_times[process_index] += cost;
        self.busy_until[process_index] = self.busy_until[process_index].max(now) + cost;
        self.busy_until[process_index]
    }
}

impl Simulation {
    /// Adds `amount` to the benchmark's count of `kind`. `node_id` is `None` for a sender at the witness's site.
    pub(crate) fn add_store_count(&mut self, node_id: Option<u32>, kind: &'static str, amount: u64) {
        if let Some(machines) = self.machines.as_mut().filter(|_| amount > 0) {
            let origin_index = node_id.map_or(2, |node_id| node_id as usize % 2);
            machines.store_queue.counts.entry(kind).or_default()[origin_index] += amount;
        }
    }

    /// Queues one request, and returns the time at which it takes effect. Returns `None` if the store has no limit.
    ///
    /// After the queue, the request waits for a round trip between the store's processes, and a write also for a flush.
    pub(crate) fn reserve_store_capacity(&mut self, node_id: Option<u32>, work: StoreWork) -> Option<Duration> {
        let queue = &mut self.machines.as_mut()?.store_queue;
        let StoreCosts { request, key_read, key_write, batches_reads, .. } = queue.costs;
        let key_cost = (key_read * work.key_read_count + key_write * work.key_write_count) * queue.slowdown;
        // A relay sends as many requests in a small cluster as in a large one.
        let request_cost = request * node_id.map_or(1, |_| queue.slowdown);
        // Both racks use every process.
        let process_index =
            node_id.filter(|_| batches_reads && work.is_probe).map_or(0, |id| id as usize / 2 % PROCESS_COUNT);
        let service_end_time =
            queue.add_work(process_index, self.now, request_cost).max(queue.add_work(0, self.now, key_cost));
        self.add_store_count(node_id, "requests", 1);
        Some(service_end_time + self.get_service_time(work.key_write_count > 0))
    }

    fn get_service_time(&self, has_write: bool) -> Duration {
        self.config.network_latency * 2 + if has_write { self.config.disk_latency } else { Duration::ZERO }
    }

    /// Returns the [`twinlog_consensus::RecordReading::service_time`] of a reply of the store.
    pub(crate) fn get_reported_service_time(&self, has_write: bool) -> Duration {
        let is_reported =
            self.machines.as_ref().is_some_and(|machines| machines.store_queue.costs.reports_service_time);
        if is_reported { self.get_service_time(has_write) } else { Duration::ZERO }
    }
}
