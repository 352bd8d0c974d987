//! One benchmark run: the load and the faults, then the collection of the logs, the check and the report.

mod backup;
mod cold_cache;
mod collector;
mod consumer;
mod progress;
mod recovery;
mod run;
mod schedule;
mod snapshots;

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result};
use twinlog_client::{Client, ClientConfig};
use twinlog_cluster::AdminClient;
use twinlog_net::Network;
use twinlog_proto::v1::ClusterMetadata;
use twinlog_witness::{Witness, WitnessConfig};

use self::{backup::BackupProcess, collector::Collector, run::Run};
pub use self::{consumer::ConsumerKind, schedule::FaultDriver};
use crate::{
    fleet::LoadPlacement,
    history::History,
    load_processes::LoadProgram,
    local::{ClusterFile, ClusterOptions, LocalCluster, Ownership, create_control_network, create_temporary_directory},
    report::Report,
    workload::Workload,
};

/// The time that the nodes get to answer the sample at the end of the load.
const LAST_SAMPLE_DELAY_S: f64 = 0.1;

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
    /// Sends direct calls to both replicas at all times, for faults that the workload does not list.
    pub is_always_direct: bool,
    pub placement: LoadPlacement,
    /// Makes [`run_benchmark`] run a backup to this URL beside the load.
    pub backup_url: Option<String>,
    /// Adds a consumer of all groups.
    pub consumer: Option<ConsumerKind>,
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
        let control_network = create_control_network(&network);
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
    mut options: BenchOptions,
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
    let tls = cluster.get_layout().tls.clone();
    options.placement.program = Some(LoadProgram { path: cluster_options.program.clone(), tls });
    run_benchmark(workload, &Target::for_local_cluster(&cluster), options).await
}

/// Runs `workload` on `target`, and checks the history. Needs a multi-threaded Tokio runtime.
pub async fn run_benchmark(workload: &Workload, target: &Target<'_>, options: BenchOptions) -> Result<BenchOutcome> {
    let start_backup = |url| {
        let program = options.placement.program.as_ref().context("a backup needs the path of the twinlog binary")?;
        BackupProcess::start(program, &target.endpoints, url)
    };
    let backup = options.backup_url.as_deref().map(start_backup).transpose()?;
    let mut run = Run::prepare_run(workload, target, options).await?;
    let (plan, clock) = (run.planned_faults.clone(), run.context.clock);
    let run_schedule = async |driver: &FaultDriver<'_>| {
        driver.run_schedule(&plan).await?;
        clock.sleep_until(workload.get_time_us(workload.duration_s + LAST_SAMPLE_DELAY_S)).await;
        Ok(())
    };
    let streams = run.offer_load(run_schedule).await?;
    let backup = backup.map(|process| process.finish_backup(workload.duration_s)).transpose()?;
    let mut outcome = run.finish_run(streams).await?;
    outcome.report.backup = backup;
    Ok(outcome)
}

/// Like [`run_benchmark`], but `script` injects the faults, and the load ends when it returns.
/// Its faults that are still in effect are then undone.
pub async fn run_script(
    workload: &Workload,
    target: &Target<'_>,
    options: BenchOptions,
    script: impl AsyncFnOnce(&FaultDriver<'_>) -> Result<()>,
) -> Result<BenchOutcome> {
    let mut run = Run::prepare_run(workload, target, options).await?;
    let load_end = run.context.cancellation.clone();
    let run_script = async |driver: &FaultDriver<'_>| {
        script(driver).await?;
        driver.undo_faults(&driver.list_active_faults()).await?;
        load_end.cancel();
        Ok(())
    };
    let streams = run.offer_load(run_script).await?;
    run.finish_run(streams).await
}
