//! The stages of one run.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use futures::{
    FutureExt,
    future::{LocalBoxFuture, OptionFuture},
};
use tokio::{sync::watch, task::JoinHandle};
use tokio_util::sync::{CancellationToken, DropGuard};
use twinlog_proto::v1::ClusterMetadata;
use twinlog_witness::Backend;

use super::{
    BenchOptions, BenchOutcome, FaultDriver, Target,
    cold_cache::evict_until_end,
    collector::{CollectionJob, Collector, read_cursors},
    consumer::run_consumer,
    progress::ProgressDisplay,
    recovery::{Snapshot, wait_for_recovery, watch_recovery},
    schedule::plan_faults,
    snapshots::{read_periodic_snapshots, read_snapshot, wait_for_settlement},
};
use crate::{
    checker::{ViolationKind, check_deliveries, check_history},
    fleet::Fleet,
    history::{ClusterSettings, Deliveries, FaultRecord, GroupLog, History, SnapshotRecord, Stream, UnpairedGroup},
    load::{
        GroupCursor, LoadContext, LoadPlan, preload_accounts, preload_ledger, run_followers, run_load,
        run_on_own_thread,
    },
    local::LocalCluster,
    monitor::{Monitor, Samples},
    report::{ConsumerReport, Measurements, Report},
    workload::{Endpoint, Workload},
};

/// Direct calls go on for this long after a fault, when a deposed leader is reachable again.
const DIRECT_PERIOD_EXTENSION_US: u64 = 2_000_000;
/// With retention, the logs are read at this interval, before their records are trimmed.
const TAIL_INTERVAL: Duration = Duration::from_secs(2);
const TAIL_WORKER_COUNT: usize = 64;
const MIN_COLLECTION_WORKER_COUNT: usize = 8;

/// A run whose clock has started.
pub(super) struct Run<'a> {
    pub context: Arc<LoadContext>,
    pub planned_faults: Vec<FaultRecord>,
    target: &'a Target<'a>,
    display: ProgressDisplay,
    evicted_directories: Vec<PathBuf>,
    driver: FaultDriver<'a>,
    collector: Collector,
    fleet: Fleet,
    first_terms: Vec<u64>,
    logs: Vec<GroupLog>,
    monitor: JoinHandle<Samples>,
    monitor_guard: DropGuard,
    followers: LocalBoxFuture<'static, Result<Vec<Stream>>>,
    snapshots: LocalBoxFuture<'static, Result<Vec<Result<SnapshotRecord, String>>>>,
    deliveries: Option<LocalBoxFuture<'static, Result<Deliveries>>>,
    /// Tells the subscribers where to stop.
    end_offsets: watch::Sender<Option<Vec<u64>>>,
    _load_guard: DropGuard,
}

fn has_retention(metadata: &ClusterMetadata) -> bool {
    metadata.retention.is_some_and(|retention| retention.max_age_ms > 0 || retention.max_bytes > 0)
}

impl<'a> Run<'a> {
    /// Reads the state of the cluster, and starts the clock, the monitor and the subscribers.
    pub async fn prepare_run(workload: &Workload, target: &'a Target<'a>, options: BenchOptions) -> Result<Self> {
        let snapshot = Snapshot::take_snapshot(target).await?;
        let collector = target.create_collector(snapshot.metadata.clone(), workload.seed);
        let metadata = &collector.metadata;
        let planned_faults = plan_faults(workload, |spec, seed| match target.cluster {
            Some(cluster) => cluster.resolve_fault(spec, seed),
            None => spec.resolve_targets(metadata.nodes.len() as u32, seed),
        })?;
        let display = ProgressDisplay::new(options.shows_progress);
        let evicted_directories = list_evicted_directories(workload, target)?;
        let create_preload_context = || {
            LoadContext::new(LoadPlan::new(workload.clone(), metadata.clone()), target.control_network.clone())
                .map(Arc::new)
        };
        let mut initial_balances = Vec::new();
        if workload.load.has_accounts() {
            display.show_message("funding the accounts, and writing the preload".into());
            initial_balances = preload_accounts(&create_preload_context()?).await?;
        }
        if workload.load.has_transfers() {
            display.show_message("opening the accounts of transfers".into());
            preload_ledger(&create_preload_context()?).await?;
        }
        let cursors = read_cursors(&collector.client, 0..metadata.groups.len() as u32).await;
        let cursors: Vec<_> =
            cursors.into_iter().collect::<Result<_, _>>().context("a group is unavailable before the load")?;
        let create_log = |cursor: &GroupCursor| GroupLog {
            initial_offset: cursor.end_offset,
            first_offset: cursor.end_offset,
            ..GroupLog::default()
        };
        let mut logs: Vec<_> = cursors.iter().map(create_log).collect();
        for (log, balances) in logs.iter_mut().zip(initial_balances) {
            log.initial_balances = balances;
        }
        snapshot.describe_groups(target, &mut logs).await;
        let plan = create_load_plan(workload, target, &options, metadata, cursors, &planned_faults);
        let (context, fleet) = options.placement.start_load(plan, target.client_network.clone()).await?;
        let monitor = Monitor {
            network: target.control_network.clone(),
            node_addresses: metadata.nodes.iter().map(|node| node.client_address.clone()).collect(),
            witness_addresses: match target.witness_config.backend {
                Backend::Cas => target.witness_config.endpoints.clone(),
                _ => Vec::new(),
            },
            clock: context.clock,
            origin_us: workload.get_time_us(0.0),
            end_us: workload.get_time_us(workload.duration_s),
            stop: CancellationToken::new(),
        };
        let (end_offsets, end_offset_receiver) = watch::channel(None);
        let deliveries = options.consumer.map(|kind| {
            let (context, end_offsets) = (context.clone(), end_offsets.subscribe());
            let consume_groups = async move || run_consumer(&context, kind, end_offsets).await;
            run_on_own_thread("load-consume".into(), consume_groups).boxed_local()
        });
        let follower_context = context.clone();
        let follow_groups = async move || run_followers(&follower_context, end_offset_receiver).await;
        let snapshot_context = context.clone();
        let read_snapshots = async move || Ok(read_periodic_snapshots(&snapshot_context).await);
        Ok(Self {
            planned_faults,
            target,
            display,
            evicted_directories,
            driver: FaultDriver::new(target.cluster, context.clock),
            collector,
            fleet,
            first_terms: snapshot.get_terms(),
            logs,
            monitor_guard: monitor.stop.clone().drop_guard(),
            monitor: tokio::spawn(monitor.collect_samples()),
            followers: run_on_own_thread("load-follow".into(), follow_groups).boxed_local(),
            snapshots: run_on_own_thread("load-snapshot".into(), read_snapshots).boxed_local(),
            deliveries,
            end_offsets,
            _load_guard: context.cancellation.clone().drop_guard(),
            context,
        })
    }

    /// Runs the load and `inject_faults` until both have ended, and returns the load's streams.
    pub async fn offer_load(
        &mut self,
        inject_faults: impl AsyncFnOnce(&FaultDriver<'_>) -> Result<()>,
    ) -> Result<Vec<Stream>> {
        let Self { context, target, display, driver, collector, logs, planned_faults, evicted_directories, .. } = self;
        let eviction = evict_until_end(context, evicted_directories);
        let work = async {
            tokio::try_join!(run_load(context), tail_logs(collector, context, logs), inject_faults(driver), eviction)
        };
        let observers = async {
            tokio::join!(
                watch_recovery(target, &context.plan.metadata, driver),
                display.show_load(context, planned_faults)
            )
        };
        tokio::select! {
            result = work => Ok(result?.0),
            _ = observers => unreachable!("the watcher and the display never return"),
        }
    }

    /// Waits for the groups to recover, reads their logs, checks the history and builds the report.
    pub async fn finish_run(self, mut streams: Vec<Stream>) -> Result<BenchOutcome> {
        let (target, workload) = (self.target, &self.context.plan.workload);
        streams.extend(self.fleet.collect_streams().await?);
        let worker_count = std::thread::available_parallelism()?.get().max(MIN_COLLECTION_WORKER_COUNT);
        let mut groups = self.logs;
        let mut snapshots = self.snapshots.await?;
        if workload.load.has_transfers() {
            self.display
                .show_message("waiting for the last credits and expiries, and reading the trial balance".into());
            wait_for_recovery(target, &self.driver, &mut groups).await?;
            wait_for_settlement(target).await;
            snapshots.push(read_snapshot(&self.context).await);
        }
        let snapshot = loop {
            self.display.show_message("waiting for every group to be paired".into());
            let snapshot = wait_for_recovery(target, &self.driver, &mut groups).await?;
            self.display.show_message("reading both copies of every group".into());
            let collector = target.create_collector(snapshot.metadata.clone(), workload.seed);
            let jobs = create_final_jobs(&collector, groups).await;
            self.end_offsets.send_replace(Some(jobs.iter().map(|job| job.end_offset.unwrap_or(0)).collect()));
            groups = collector.collect_logs(jobs, worker_count).await?;
            // A replica that has moved since the snapshot is read again at its new node.
            let has_read_error = groups.iter().flat_map(|log| &log.copies).any(|copy| copy.error.is_some());
            if !has_read_error || Snapshot::take_snapshot(target).await?.metadata.version == snapshot.metadata.version {
                break snapshot;
            }
        };
        streams.extend(self.followers.await?);
        let deliveries = OptionFuture::from(self.deliveries).await.transpose()?;
        drop(self.monitor_guard);

        self.display.show_message("checking the history".into());
        let record_period = target.witness_config.get_record_schedule().get_period(snapshot.metadata.nodes.len());
        let settings = ClusterSettings {
            record_period_us: Some(record_period.as_micros() as u64),
            contact_grace_us: target.witness_config.contact_grace.as_micros() as u64,
            relay_count: target.witness_config.relays.len() as u32,
            has_retention: has_retention(&snapshot.metadata),
            start_unix_ms: (UNIX_EPOCH.elapsed()?.as_micros() as u64 - self.context.clock.get_time_us()) / 1000,
        };
        let history = History {
            workload: workload.clone(),
            settings,
            faults: self.driver.get_records(),
            streams,
            groups,
            snapshots,
        };
        let (mut verdict, history) = tokio::task::spawn_blocking(move || (check_history(&history), history)).await?;
        for description in target.cluster.map(LocalCluster::take_unexpected_exits).unwrap_or_default() {
            verdict.add_violation(ViolationKind::ProcessExited, None, description);
        }
        let terms = self.first_terms.iter().zip(snapshot.get_terms());
        let measurements = Measurements {
            node_count: self.context.plan.metadata.nodes.len(),
            samples: self.monitor.await?,
            term_growth: terms.map(|(first_term, last_term)| last_term.saturating_sub(*first_term)).collect(),
        };
        let consumer = deliveries.map(|deliveries| {
            let verified_records = check_deliveries(&history.groups, &deliveries, &mut verdict);
            ConsumerReport::build_report(&history, &deliveries, verified_records)
        });
        Ok(BenchOutcome {
            report: Report { consumer, ..Report::build_report(&history, &measurements, verdict) },
            history,
        })
    }
}

fn list_evicted_directories(workload: &Workload, target: &Target<'_>) -> Result<Vec<PathBuf>> {
    if !workload.load.cold_cache {
        return Ok(Vec::new());
    }
    let cluster = target.cluster.context("load.cold_cache needs a local cluster, not --endpoints")?;
    let processes = &cluster.get_layout().processes;
    let nodes = processes.iter().filter(|process| matches!(process.endpoint, Endpoint::Node(_)));
    Ok(nodes.map(|node| node.data_dir.clone()).collect())
}

fn create_load_plan(
    workload: &Workload,
    target: &Target<'_>,
    options: &BenchOptions,
    metadata: &Arc<ClusterMetadata>,
    cursors: Vec<GroupCursor>,
    faults: &[FaultRecord],
) -> LoadPlan {
    // Records of other runs must not have the IDs of ours.
    let is_exclusive = target.cluster.is_some() && cursors.iter().all(|cursor| cursor.end_offset == 0);
    let first_stream_id = if is_exclusive { 0 } else { rand::random_range(1 << 20..1 << 31) };
    let direct_periods_us = if options.is_always_direct {
        std::iter::once(0..u64::MAX).collect()
    } else {
        // The calls in the warm-up open the connections, which would otherwise add to the first failover.
        let warmup_us = faults.first().map(|_| 0..workload.get_time_us(0.0));
        faults
            .iter()
            .map(|record| record.span_us.start..record.span_us.end + DIRECT_PERIOD_EXTENSION_US)
            .chain(warmup_us)
            .collect()
    };
    LoadPlan { cursors, direct_periods_us, first_stream_id, ..LoadPlan::new(workload.clone(), metadata.clone()) }
}

/// With retention, reads the new records of every group repeatedly until the load ends.
async fn tail_logs(collector: &Collector, context: &LoadContext, logs: &mut Vec<GroupLog>) -> Result<()> {
    while has_retention(&context.plan.metadata) && context.is_running() {
        // The reads are spread over the interval, because a burst of them would delay the load.
        let (start, step) = (Instant::now(), TAIL_INTERVAL / logs.len() as u32);
        let create_job =
            |(group, log)| CollectionJob { group, log, start_time: start + step * (group + 1), end_offset: None };
        let jobs = (0..).zip(logs.drain(..)).map(create_job).collect();
        *logs = collector.collect_logs(jobs, TAIL_WORKER_COUNT).await?;
    }
    Ok(())
}

/// Fixes the end of each paired group by a linearizable read, so that both copies are read up to the same offset.
async fn create_final_jobs(collector: &Collector, logs: Vec<GroupLog>) -> Vec<CollectionJob> {
    let mut jobs: Vec<_> = (0..)
        .zip(logs)
        .map(|(group, log)| CollectionJob { group, log, start_time: Instant::now(), end_offset: None })
        .collect();
    let paired_jobs: Vec<_> = jobs.iter_mut().filter(|job| job.log.unpaired.is_none()).collect();
    let cursors = read_cursors(&collector.client, paired_jobs.iter().map(|job| job.group)).await;
    for (job, cursor) in paired_jobs.into_iter().zip(cursors) {
        match cursor {
            Ok(cursor) => (job.log.start_offset, job.end_offset) = (cursor.start_offset, Some(cursor.end_offset)),
            Err(error) => {
                let description = format!("it is reported as paired, but a read fails: {error}");
                job.log.unpaired =
                    Some(UnpairedGroup { description, survivor_node_id: None, has_electable_replica: true });
            }
        }
    }
    jobs
}
