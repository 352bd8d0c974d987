//! Offers a workload's appends to another system, with the same arrivals, records and accounting as `bench`.

use std::sync::Arc;

use anyhow::Result;
use twinlog_net::Network;
use twinlog_proto::v1::{ClusterMetadata, HashRangeMap};

use crate::{
    checker::CheckResult,
    fleet::LoadPlacement,
    history::{ClusterSettings, History},
    load::{LoadPlan, Submitter, run_clients},
    report::{ComparisonReport, Measurements, Report},
    workload::{Mix, Workload},
};

/// Runs the load of `workload` as appends and without faults. Each client calls `connect` on its own thread.
/// `relay_addresses` tells other load machines where to send.
pub async fn run_comparison<S: Submitter>(
    system: &str,
    workload: &Workload,
    relay_addresses: Vec<String>,
    placement: LoadPlacement,
    connect: impl AsyncFnOnce() -> Result<S> + Clone + Send + 'static,
) -> Result<ComparisonReport> {
    let mut workload = Workload { faults: Vec::new(), ..workload.clone() };
    workload.load.mix = Mix { append: 1.0, ..Mix::default() };
    // A first connection waits until the system is ready, before the clock starts.
    connect.clone()().await?;
    let hash_ranges = Some(HashRangeMap::create_even(workload.cluster.groups));
    let metadata = Arc::new(ClusterMetadata { hash_ranges, ..ClusterMetadata::default() });
    let plan = LoadPlan { relay_addresses, ..LoadPlan::new(workload.clone(), metadata) };
    let (context, fleet) = placement.start_load(plan, Network::default()).await?;
    let _load_guard = context.cancellation.clone().drop_guard();
    let mut streams = run_clients(&context, connect).await?;
    streams.extend(fleet.collect_streams().await?);
    let history = History {
        workload,
        settings: ClusterSettings::default(),
        faults: Vec::new(),
        streams,
        groups: Vec::new(),
        snapshots: Vec::new(),
    };
    let report = Report::build_report(&history, &Measurements::default(), CheckResult::default());
    Ok(ComparisonReport {
        system: system.to_owned(),
        offered_rate: report.offered_rate,
        achieved_rate: report.achieved_rate,
        append: report.operations["append"].clone(),
        timeline_p99_ms: report.timeline.iter().map(|second| second.append_p99_ms).collect(),
    })
}
