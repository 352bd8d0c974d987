//! `twinlog cluster`.

mod finalize_upgrade;
mod init;
mod moves;
mod rebuild_store;
mod recover;
mod restart_waves;
pub mod retention;
pub mod status;
mod top;

use std::path::{Path, PathBuf};

use anyhow::ensure;
use twinlog_cluster::{AdminClient, ClusterEditor};
use twinlog_net::{LogOptions, Network, Role, initialize_logging, load_toml_file, raise_open_file_limit};
use twinlog_witness::{WitnessArgs, WitnessConfig};

use crate::arguments::{ClusterArguments, ClusterFile, OutputArguments};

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
    #[command(flatten)]
    Move(moves::Command),
    Recover(recover::Arguments),
    RebuildStore(rebuild_store::Arguments),
    FinalizeUpgrade(finalize_upgrade::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let output = arguments.output;
    run_procedure(async {
        match arguments.command {
            Command::Init(arguments) => init::run(arguments, output).await,
            Command::Status(arguments) => status::run(arguments, output).await,
            Command::Top(arguments) => top::run(arguments, output).await,
            Command::RestartWaves(arguments) => restart_waves::run(arguments, output).await,
            Command::Retention(arguments) => retention::run(arguments, output).await,
            Command::Move(command) => moves::run(command, output).await,
            Command::Recover(arguments) => recover::run(arguments, output).await,
            Command::RebuildStore(arguments) => rebuild_store::run(arguments, output).await,
            Command::FinalizeUpgrade(arguments) => finalize_upgrade::run(arguments, output).await,
        }
    })
}

/// Runs an operator's `procedure` to completion.
pub(super) fn run_procedure(procedure: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    initialize_logging(&LogOptions::default())?;
    // A procedure keeps one connection to every node.
    raise_open_file_limit();
    super::block_on(procedure)
}

/// Selects a cluster and its witness store.
#[derive(clap::Args)]
pub(super) struct StoreArguments {
    #[command(flatten)]
    pub cluster: ClusterArguments,
    /// A node's configuration file, whose [witness] table selects the store
    #[arg(long, env = "TWINLOG_NODE_CONFIG", value_name = "FILE", help_heading = "Witness store")]
    node_config: Option<PathBuf>,
    #[command(flatten)]
    witness: WitnessArgs,
}

impl StoreArguments {
    /// Returns the editor for a command that takes no `--log`.
    pub fn create_editor(&self) -> anyhow::Result<ClusterEditor> {
        self.cluster.require_no_log()?;
        self.create_editor_for_log()
    }

    fn create_editor_for_log(&self) -> anyhow::Result<ClusterEditor> {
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
        let network = self.cluster.create_network()?;
        check_operator_role(&network)?;
        Ok(ClusterEditor { witness: config.connect(&network)?, admin: AdminClient::new(network) })
    }
}

/// Fails at once for a certificate that the nodes and the store would refuse. A node's certificate is accepted too.
fn check_operator_role(network: &Network) -> anyhow::Result<()> {
    Ok(network.check_own_role(Role::Node).or_else(|_| network.check_own_role(Role::Operator))?)
}

fn load_witness_table(path: &Path) -> anyhow::Result<WitnessConfig> {
    #[derive(serde::Deserialize)]
    struct NodeFile {
        witness: WitnessConfig,
    }
    Ok(load_toml_file::<NodeFile>(path)?.witness)
}
