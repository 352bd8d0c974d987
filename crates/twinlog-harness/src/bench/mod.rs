//! One benchmark run: the load and the faults, then the collection of the logs, the check and the report.

mod collector;
pub(crate) mod monitor;
mod progress;
mod recovery;
mod schedule;

use std::{
    cell::RefCell,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use twinlog_client::{Client, ClientConfig};
use twinlog_cluster::AdminClient;
use twinlog_net::{FaultInjector, Network, fault::FaultFile};
use twinlog_proto::v1::ClusterMetadata;
use twinlog_witness::{Backend, Witness, WitnessConfig};

pub(crate) use self::collector::read_cursor;
use self::{
    collector::{CollectionJob, Collector, read_cursors},
    monitor::Monitor,
    progress::ProgressDisplay,
    recovery::{Snapshot, wait_for_recovery, watch_recovery},
    schedule::{FaultLog, plan_faults, run_schedule},
};
use crate::{
    checker::{Verdict, ViolationKind, check_history, check_with_porcupine},
    clock::RunClock,
    history::{ClusterSettings, FaultRecord, GroupLog, History, UnpairedGroup},
    load::{GroupCursor, KeySpace, LoadContext, MachineShare, Progress, run_followers, run_load, run_on_own_thread},
    local::{ClusterFile, ClusterOptions, LocalCluster, Ownership, create_temporary_directory},
    report::{Measurements, Report},
    workload::Workload,
};

/// The time that the load threads get to start.
const START_DELAY: Duration = Duration::from_millis(100);
/// Direct calls go on for this long after a fault, when a deposed leader is reachable again.
const DIRECT_PERIOD_EXTENSION_US: u64 = 2_000_000;
/// With retention, the logs are read at this interval, before their records are trimmed.
const TAIL_INTERVAL: Duration = Duration::from_secs(2);
const TAIL_WORKER_COUNT: usize = 4;
/// How long porcupine-rs may search in one group.
pub const PORCUPINE_TIMEOUT: Duration = Duration::from_secs(300);

/// The cluster that a run uses.
pub struct Target<'a> {
    /// Set if the run can inject faults.
    cluster: Option<&'a LocalCluster>,
    endpoints: Vec<String>,
    /// For the load, to which faults with the target `clients` apply.
    client_network: Network,
    /// For everything else, which those faults must not affect.
    control_network: Network,
    admin: AdminClient,
    witness_config: WitnessConfig,
    witness: Option<Witness>,
}

/// The options of a run that its workload does not determine.
#[derive(Clone, Debug, Default)]
pub struct BenchOptions {
    pub shows_progress: bool,
    /// Also checks linearizability with porcupine-rs.
    pub uses_porcupine: bool,
    /// Sends direct calls to both replicas at all times, for faults that the workload does not list.
    pub is_always_direct: bool,
}

/// What a run produced.
pub struct BenchOutcome {
    pub report: Report,
    pub history: History,
}

impl<'a> Target<'a> {
    /// Selects a running local cluster. Needs a Tokio runtime.
    pub fn for_local_cluster(cluster: &'a LocalCluster) -> Self {
        let layout = cluster.get_layout();
        let target =
            Self::for_endpoints(layout.endpoints.clone(), cluster.get_network().clone(), layout.witness.clone());
        Self { cluster: Some(cluster), ..target }
    }

    /// Selects any cluster. `witness_config` gives its `contact_grace`, and may name its store. Needs a Tokio runtime.
    pub fn for_endpoints(endpoints: Vec<String>, network: Network, witness_config: WitnessConfig) -> Self {
        let control_network = network.clone().with_faults(FaultInjector::from_faults(FaultFile::default()));
        Self {
            cluster: None,
            endpoints,
            client_network: network,
            admin: AdminClient::new(control_network.clone()),
            witness: witness_config.connect(&control_network).ok(),
            control_network,
            witness_config,
        }
    }

    fn create_collector(&self, metadata: ClusterMetadata, seed: u64) -> Collector {
        let (network, metadata) = (self.control_network.clone(), Arc::new(metadata));
        let config = ClientConfig { network: network.clone(), ..ClientConfig::default() };
        Collector { client: Client::with_metadata(metadata.clone(), config), network, metadata, seed }
    }
}

/// Starts a local cluster in `directory`, or in a temporary one, runs `workload` on it and stops it.
/// A cluster that already runs in `directory` is left running.
pub async fn run_on_new_cluster(
    workload: &Workload,
    directory: Option<&Path>,
    cluster_options: &ClusterOptions,
    options: BenchOptions,
) -> Result<BenchOutcome> {
    let temporary_directory;
    let directory = match directory {
        Some(directory) => directory,
        None => {
            temporary_directory = create_temporary_directory()?;
            temporary_directory.path()
        }
    };
    let is_running = ClusterFile::exists_in(directory) && LocalCluster::open_directory(directory)?.is_running()?;
    let ownership = if is_running { Ownership::Detached } else { Ownership::Owned };
    let cluster = LocalCluster::start_cluster(directory, cluster_options, ownership).await?;
    run_benchmark(workload, &Target::for_local_cluster(&cluster), options).await
}

/// Runs `workload` on `target`, and checks the history. Needs a multi-threaded Tokio runtime.
pub async fn run_benchmark(workload: &Workload, target: &Target<'_>, options: BenchOptions) -> Result<BenchOutcome> {
    let display = ProgressDisplay::new(options.shows_progress);
    let first_snapshot = Snapshot::take_snapshot(target).await?;
    let collector = target.create_collector(first_snapshot.metadata.clone(), workload.seed);
    let metadata = collector.metadata.clone();
    let faults = plan_faults(workload, metadata.nodes.len() as u32)?;
    if let Some(cluster) = target.cluster {
        faults.iter().try_for_each(|record| cluster.check_fault_support(&record.fault))?;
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
    first_snapshot.describe_groups(target, &mut logs).await;
    let context = Arc::new(create_load_context(workload, target, &options, &metadata, cursors, &faults)?);
    let _load_guard = context.cancellation.clone().drop_guard();
    let clock = context.clock;

    let monitor = Monitor {
        network: target.control_network.clone(),
        node_addresses: metadata.nodes.iter().map(|node| node.client_address.clone()).collect(),
        witness_addresses: match target.witness_config.backend {
            Backend::Cas => target.witness_config.endpoints.clone(),
            _ => Vec::new(),
        },
        clock,
        origin_us: workload.get_time_us(0.0),
        stop: context.cancellation.child_token(),
    };
    let (stop_monitor, monitor_task) = (monitor.stop.clone(), tokio::spawn(monitor.collect_samples()));
    let (end_offset_sender, end_offsets) = watch::channel(None);
    let follower_context = context.clone();
    let followers =
        run_on_own_thread("load-follow".into(), async move || run_followers(&follower_context, end_offsets).await);
    let retention = metadata.retention.unwrap_or_default();
    let has_retention = retention.max_age_ms > 0 || retention.max_bytes > 0;
    let fault_log = RefCell::new(FaultLog { records: faults.clone(), ..FaultLog::default() });
    let run_load_and_faults = async {
        let tail = async { if has_retention { tail_logs(&collector, &context, logs).await } else { Ok(logs) } };
        let wait_for_last_sample = async {
            clock.sleep_until(workload.get_time_us(workload.duration_s + 0.1)).await;
            Ok(())
        };
        tokio::try_join!(
            run_load(context.clone()),
            tail,
            run_schedule(target.cluster, clock, &fault_log),
            wait_for_last_sample
        )
    };
    let (mut streams, mut logs, (), ()) = tokio::select! {
        result = run_load_and_faults => result?,
        _ = async { tokio::join!(watch_recovery(target, &metadata, clock, &fault_log), display.show_load(&context, &faults)) } => {
            unreachable!("the watcher and the display never return")
        }
    };

    display.show_message("waiting for every group to be paired".into());
    let mut fault_log = fault_log.into_inner();
    let last_snapshot = wait_for_recovery(target, clock, &mut fault_log, &mut logs).await?;
    stop_monitor.cancel();
    display.show_message("reading both copies of every group".into());
    let collector = target.create_collector(last_snapshot.metadata.clone(), workload.seed);
    let jobs = create_final_jobs(&collector, logs).await;
    end_offset_sender.send_replace(Some(jobs.iter().map(|job| job.end_offset.unwrap_or(0)).collect()));
    streams.extend(followers.await?);
    let groups = collector.collect_logs(jobs, std::thread::available_parallelism()?.get().max(8)).await?;

    display.show_message("checking the history".into());
    let settings =
        ClusterSettings { contact_grace_us: target.witness_config.contact_grace.as_micros() as u64, has_retention };
    let history = History { workload: workload.clone(), settings, faults: fault_log.records, streams, groups };
    let mut verdict = run_checkers(&history, options.uses_porcupine);
    for description in target.cluster.map(LocalCluster::take_unexpected_exits).unwrap_or_default() {
        verdict.add_violation(ViolationKind::ProcessExited, None, description);
    }
    let terms = first_snapshot.get_terms().into_iter().zip(last_snapshot.get_terms());
    let measurements = Measurements {
        node_count: metadata.nodes.len(),
        samples: monitor_task.await?,
        term_growth: terms.map(|(first_term, last_term)| last_term.saturating_sub(first_term)).collect(),
    };
    Ok(BenchOutcome { report: Report::build_report(&history, &measurements, verdict), history })
}

/// Runs the checker, and porcupine-rs too if `uses_porcupine` is set.
pub fn run_checkers(history: &History, uses_porcupine: bool) -> Verdict {
    let verdict = check_history(history);
    if uses_porcupine { verdict.merge_with(check_with_porcupine(history, PORCUPINE_TIMEOUT)) } else { verdict }
}

fn create_load_context(
    workload: &Workload,
    target: &Target<'_>,
    options: &BenchOptions,
    metadata: &Arc<ClusterMetadata>,
    cursors: Vec<GroupCursor>,
    faults: &[FaultRecord],
) -> Result<LoadContext> {
    let hash_ranges = metadata.hash_ranges.clone().context("the cluster metadata has no hash ranges")?;
    // Records of other runs must not have the IDs of ours.
    let is_exclusive = target.cluster.is_some() && cursors.iter().all(|cursor| cursor.end_offset == 0);
    let first_stream_id = if is_exclusive { 0 } else { rand::random_range(1 << 20..1 << 31) };
    let direct_periods_us = if options.is_always_direct {
        std::iter::once(0..u64::MAX).collect()
    } else {
        faults.iter().map(|record| record.span_us.start..record.span_us.end + DIRECT_PERIOD_EXTENSION_US).collect()
    };
    Ok(LoadContext {
        workload: workload.clone(),
        metadata: metadata.clone(),
        network: target.client_network.clone(),
        key_space: KeySpace::new(&workload.load, hash_ranges),
        cursors,
        machine: MachineShare { index: 0, machine_count: 1, first_stream_id, clock_error_us: 0 },
        direct_periods_us,
        progress: Progress::default(),
        cancellation: CancellationToken::new(),
        clock: RunClock::new(Instant::now() + START_DELAY),
    })
}

/// Reads the new records of every group repeatedly until the load ends.
async fn tail_logs(collector: &Collector, context: &LoadContext, mut logs: Vec<GroupLog>) -> Result<Vec<GroupLog>> {
    while context.clock.get_time_us() < context.workload.get_time_us(context.workload.duration_s) {
        let jobs = (0..).zip(logs).map(|(group, log)| CollectionJob { group, log, end_offset: None }).collect();
        logs = tokio::join!(collector.collect_logs(jobs, TAIL_WORKER_COUNT), tokio::time::sleep(TAIL_INTERVAL)).0?;
    }
    Ok(logs)
}

/// Fixes the end of each paired group by a linearizable read, so that both copies are read up to the same offset.
async fn create_final_jobs(collector: &Collector, logs: Vec<GroupLog>) -> Vec<CollectionJob> {
    let mut jobs: Vec<_> = (0..).zip(logs).map(|(group, log)| CollectionJob { group, log, end_offset: None }).collect();
    let paired_jobs: Vec<_> = jobs.iter_mut().filter(|job| job.log.unpaired.is_none()).collect();
    let cursors = read_cursors(&collector.client, paired_jobs.iter().map(|job| job.group)).await;
    for (job, cursor) in paired_jobs.into_iter().zip(cursors) {
        match cursor {
            Ok(cursor) => job.end_offset = Some(cursor.end_offset),
            Err(error) => {
                let description = format!("it is reported as paired, but a read fails: {error}");
                job.log.unpaired = Some(UnpairedGroup { description, survivor_node_id: None });
            }
        }
    }
    jobs
}
