//! Measures the load of each group from two rounds of reports.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use twinlog_cluster::{ClusterError, ClusterStatus};

/// Returns the status after `interval`, and the records per second of each group that had a leader at both ends of it.
pub async fn measure_record_rates(
    interval: Duration,
    fetch_status: impl AsyncFn() -> Result<ClusterStatus, ClusterError>,
) -> Result<(ClusterStatus, BTreeMap<u32, u64>), ClusterError> {
    let first_groups = fetch_status().await?.available_groups;
    let start_time = Instant::now();
    tokio::time::sleep(interval).await;
    let (status, elapsed_s) = (fetch_status().await?, start_time.elapsed().as_secs_f64());
    let first_offsets = BTreeMap::from_iter(first_groups.iter().map(|group| (group.group, group.end_offset)));
    let rates = BTreeMap::from_iter(status.available_groups.iter().filter_map(|group| {
        let record_count = group.end_offset.saturating_sub(*first_offsets.get(&group.group)?);
        Some((group.group, (record_count as f64 / elapsed_s).ceil() as u64))
    }));
    Ok((status, rates))
}
