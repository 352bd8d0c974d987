//! `twinlog cluster`.

mod access;
mod delete_archive;
mod finalize_upgrade;
mod init;
mod leader_rack;
mod moves;
mod rebuild_store;
mod record_rates;
mod recover;
mod restart_waves;
mod retention;
mod status;
mod top;

use std::path::{Path, PathBuf};

use anyhow::ensure;
use twinlog_cluster::{AdminClient, ClusterEditor, NodeReports};
use twinlog_net::{LogOptions, initialize_logging, load_toml_file, raise_open_file_limit};
use twinlog_proto::v1::ClusterMetadata;
use twinlog_witness::{WitnessArgs, WitnessConfig};

use crate::arguments::{ClusterArguments, ClusterFile, OutputArguments};

/// These threads connect to the nodes and decode their reports.
const MAX_THREAD_COUNT: usize = 8;

/// Create, inspect, change and recover a cluster
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    Init(init::Arguments),
    Status(status::Arguments),
    Top(top::Arguments),
    RestartWaves(restart_waves::Arguments),
    Retention(retention::Arguments),
    LeaderRack(leader_rack::Arguments),
    #[command(subcommand)]
    Access(access::Command),
    #[command(flatten)]
    Move(moves::Command),
    Recover(recover::Arguments),
    DeleteArchive(delete_archive::Arguments),
    RebuildStore(rebuild_store::Arguments),
    FinalizeUpgrade(finalize_upgrade::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    initialize_logging(&LogOptions::default())?;
    // The commands keep one connection to every node.
    raise_open_file_limit();
    let output = arguments.output;
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT);
    tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?.block_on(async {
        match arguments.command {
            Command::Init(arguments) => init::run(arguments, output).await,
            Command::Status(arguments) => status::run(arguments, output).await,
            Command::Top(arguments) => top::run(arguments, output).await,
            Command::RestartWaves(arguments) => restart_waves::run(arguments, output).await,
            Command::Retention(arguments) => retention::run(arguments, output).await,
            Command::LeaderRack(arguments) => leader_rack::run(arguments, output).await,
            Command::Access(command) => access::run(command, output).await,
            Command::Move(command) => moves::run(command, output).await,
            Command::Recover(arguments) => recover::run(arguments, output).await,
            Command::DeleteArchive(arguments) => delete_archive::run(arguments, output).await,
            Command::RebuildStore(arguments) => rebuild_store::run(arguments, output).await,
            Command::FinalizeUpgrade(arguments) => finalize_upgrade::run(arguments, output).await,
        }
    })
}

/// Selects a cluster and its witness store.
#[derive(clap::Args)]
struct StoreArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// A node's configuration file, whose [witness] table selects the store
    #[arg(long, env = "TWINLOG_NODE_CONFIG", value_name = "FILE", help_heading = "Witness store")]
    node_config: Option<PathBuf>,
    #[command(flatten)]
    witness: WitnessArgs,
}

impl StoreArguments {
    /// Returns an editor for an existing cluster, unless the arguments mix it with a copy or with another cluster.
    async fn create_checked_editor(&self) -> anyhow::Result<ClusterEditor> {
        let editor = self.create_editor()?;
        // The endpoints are optional, because the store lists the nodes.
        let has_endpoints = self.cluster.dir.is_some() || self.cluster.endpoints.iter().any(|text| !text.is_empty());
        let endpoints = if has_endpoints { self.cluster.resolve_endpoints()? } else { Vec::new() };
        editor.check_installation(&endpoints).await?;
        Ok(editor)
    }

    fn create_editor(&self) -> anyhow::Result<ClusterEditor> {
        let (config, network) = (self.resolve_witness_config()?, self.cluster.create_network()?);
        let witness = config.connect(&network)?;
        Ok(ClusterEditor::new(AdminClient::new(network), witness))
    }

    fn resolve_witness_config(&self) -> anyhow::Result<WitnessConfig> {
        let base_config = match (&self.cluster.dir, &self.node_config) {
            (_, Some(path)) => load_witness_table(path)?,
            (Some(directory), None) => WitnessConfig {
                endpoints: ClusterFile::read_from(directory)?.witness_endpoints,
                ..WitnessConfig::default()
            },
            (None, None) => WitnessConfig::default(),
        };
        let config = self.witness.clone().apply_to(base_config);
        ensure!(
            config != WitnessConfig::default(),
            "no witness store is selected: set --witness-endpoints, --node-config or --dir"
        );
        Ok(config)
    }
}

/// Returns the metadata and the reports on which a change is based, unless the endpoints belong to several clusters.
async fn inspect_selected_cluster(
    admin: &AdminClient,
    cluster: &ClusterArguments,
) -> anyhow::Result<(ClusterMetadata, NodeReports)> {
    let endpoints = cluster.resolve_endpoints()?;
    let (metadata, reports) = admin.inspect_cluster(&endpoints).await?;
    admin.check_endpoints(&endpoints, metadata.cluster_id, &reports).await?;
    Ok((metadata, reports))
}

fn load_witness_table(path: &Path) -> anyhow::Result<WitnessConfig> {
    #[derive(serde::Deserialize)]
    struct NodeFile {
        witness: WitnessConfig,
    }
    Ok(load_toml_file::<NodeFile>(path)?.witness)
}
