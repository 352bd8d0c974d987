//! Samples the counters of the nodes and of the witness during a run.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use tokio_util::sync::CancellationToken;
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::{GetNodeStatusRequest, admin_client::AdminClient};
use twinlog_witness::get_cas_process_status;

use crate::clock::RunClock;

const NODE_INTERVAL_US: u64 = 1_000_000;
/// All nodes are sampled at once, so on one machine the samples of a larger cluster would decide its p99.
const MAX_NODE_SAMPLES_PER_INTERVAL: usize = 100;
const WITNESS_INTERVAL_US: u64 = 50_000;
const CALL_TIMEOUT: Duration = Duration::from_millis(900);
/// The node counter with its user and system time.
pub const CPU_COUNTER: &str = "process_cpu_us";
const PEAK_RSS_GAUGE: &str = "process_peak_rss_bytes";
/// The names of the counters of the witness. Nodes count their own calls under the same names.
pub const WITNESS_COUNTERS: [&str; 3] = ["witness_reads", "witness_cas", "witness_probes"];

type Counters = BTreeMap<String, u64>;

/// The counters of one process over time. They continue across its restarts.
#[derive(Clone, Debug, Default)]
pub struct CounterSeries {
    /// The totals at ascending times.
    samples: Vec<(u64, Counters)>,
    last_values: Counters,
    pub peak_rss_bytes: u64,
}

/// The samples of all processes.
#[derive(Clone, Debug, Default)]
pub struct Samples {
    pub nodes: Vec<CounterSeries>,
    /// Empty if the store is not the CAS service.
    pub witnesses: Vec<CounterSeries>,
}

impl CounterSeries {
    fn add_sample(&mut self, time_us: u64, values: Counters) {
        let has_restarted = values.iter().any(|(name, value)| Some(value) < self.last_values.get(name));
        let mut totals = self.samples.last().map(|(_, totals)| totals.clone()).unwrap_or_default();
        for (name, value) in &values {
            let last_value = self.last_values.get(name).filter(|_| !has_restarted).unwrap_or(&0);
            *totals.entry(name.clone()).or_default() += value - last_value;
        }
        self.samples.push((time_us, totals));
        self.last_values = values;
    }

    /// Returns the totals of the last sample at or before `time_us`, or else those of the first.
    fn find_totals(&self, time_us: u64) -> Option<&Counters> {
        let index = self.samples.partition_point(|(sample_us, _)| *sample_us <= time_us);
        self.samples.get(index.saturating_sub(1)).map(|(_, totals)| totals)
    }
}

/// Returns by how much each counter grew in `interval_us`, summed over `processes`.
pub fn sum_growth(processes: &[CounterSeries], interval_us: std::ops::Range<u64>) -> Counters {
    let mut growth = Counters::new();
    for series in processes {
        let Some((first, last)) = series.find_totals(interval_us.start).zip(series.find_totals(interval_us.end)) else {
            continue;
        };
        for (name, total) in last {
            *growth.entry(name.clone()).or_default() += total.saturating_sub(*first.get(name).unwrap_or(&0));
        }
    }
    growth
}

/// What to sample, and when.
pub struct Monitor {
    pub network: Network,
    pub node_addresses: Vec<String>,
    pub witness_addresses: Vec<String>,
    pub clock: RunClock,
    /// Samples fall on this time and whole intervals from it.
    pub origin_us: u64,
    /// The end of the measurement.
    pub end_us: u64,
    pub stop: CancellationToken,
}

impl Monitor {
    /// Samples every process until `stop` is cancelled.
    pub async fn collect_samples(self) -> Samples {
        let nodes = join_all(self.node_addresses.iter().map(|address| self.sample_node(address)));
        let witnesses = join_all(self.witness_addresses.iter().map(|address| self.sample_witness(address)));
        let (nodes, witnesses) = tokio::join!(nodes, witnesses);
        Samples { nodes, witnesses }
    }

    /// Waits for the next sample time, and returns it unless the monitor has stopped.
    async fn wait_for_sample_time(&self, interval_us: u64) -> Option<u64> {
        let phase_us = self.origin_us % interval_us;
        let time_us = (self.clock.get_upper_time_us() + interval_us - phase_us).next_multiple_of(interval_us)
            + phase_us
            - interval_us;
        self.stop.run_until_cancelled(self.clock.sleep_until(time_us)).await.map(|()| time_us)
    }

    /// Without the CAS service, the nodes' samples give the witness calls of each second. Otherwise only their totals count.
    fn is_node_sample_due(&self, time_us: u64) -> bool {
        let interval_count = self.node_addresses.len().div_ceil(MAX_NODE_SAMPLES_PER_INTERVAL) as u64;
        self.witness_addresses.is_empty()
            || time_us.abs_diff(self.origin_us).is_multiple_of(interval_count * NODE_INTERVAL_US)
            || time_us.abs_diff(self.end_us) < NODE_INTERVAL_US
    }

    async fn sample_node(&self, address: &str) -> CounterSeries {
        let mut series = CounterSeries::default();
        let mut channel = None;
        while let Some(time_us) = self.wait_for_sample_time(NODE_INTERVAL_US).await {
            // A failure has closed the channel.
            if channel.is_some() && !self.is_node_sample_due(time_us) {
                continue;
            }
            let fetch_status = async {
                let cached_channel =
                    channel.take().map_or_else(|| self.network.create_channel(address, ServerIdentity::Node), Ok)?;
                // No group has this ID, so the reply holds only the counters.
                let request = GetNodeStatusRequest::new_without_replicas();
                let status = AdminClient::new(cached_channel.clone()).get_node_status(request).await?.into_inner();
                channel = Some(cached_channel);
                Result::<_>::Ok(status)
            };
            if let Ok(Ok(status)) = tokio::time::timeout(CALL_TIMEOUT, fetch_status).await {
                series.peak_rss_bytes =
                    series.peak_rss_bytes.max(status.gauges.get(PEAK_RSS_GAUGE).copied().unwrap_or(0));
                series.add_sample(time_us, status.counters);
            }
        }
        series
    }

    async fn sample_witness(&self, address: &str) -> CounterSeries {
        let mut series = CounterSeries::default();
        while let Some(time_us) = self.wait_for_sample_time(WITNESS_INTERVAL_US).await {
            if let Ok(Ok(status)) =
                tokio::time::timeout(CALL_TIMEOUT, get_cas_process_status(&self.network, address)).await
            {
                let values = [status.read_count, status.cas_count, status.probe_count];
                series.add_sample(time_us, WITNESS_COUNTERS.map(str::to_owned).into_iter().zip(values).collect());
            }
        }
        series
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_continues_across_a_restart() {
        let mut series = CounterSeries::default();
        for (time_us, value) in [(10, 100), (20, 150), (30, 5), (40, 25)] {
            series.add_sample(time_us, [("calls".to_owned(), value)].into());
        }
        let processes = [series.clone(), series];
        assert_eq!(sum_growth(&processes, 0..25)["calls"], 100);
        assert_eq!(sum_growth(&processes, 20..40)["calls"], 50);
    }
}
