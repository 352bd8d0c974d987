//! `twinlog local`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;
use serde_json::json;
use twinlog_net::listen_for_termination;
use twinlog_tools::local::{
    ClusterFile, ClusterOptions, ClusterSetup, FaultChanges, Injection, LocalCluster, Ownership, Site, spawn_process,
};
use twinlog_tools::workload::{ClusterShape, FaultSpec};

use super::bench::run_until_interrupted;
use crate::arguments::OutputArguments;
use crate::output::{print_json, print_line};

/// The interval at which `up` checks whether another command has stopped its cluster.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Run a cluster on this machine, and inject faults into it
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Subcommand,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process creates one value")]
enum Subcommand {
    /// Start one process for each node and three witness processes, or restart the cluster in DIR
    Up(UpArguments),
    /// Stop every process. The data stays in DIR
    Down(DirectoryArgument),
    /// Inject a fault. It lasts until `local heal`, or for --duration-s
    Fault {
        #[command(flatten)]
        directory: DirectoryArgument,
        #[command(flatten)]
        spec: FaultSpec,
        /// Selects the nodes of a random:K target
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Undo every fault, and restart every process that does not run
    Heal {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// Undo only the fault with this ID, which `local fault --json` prints
        #[arg(long)]
        id: Option<u64>,
    },
    /// Start one more node, which `twinlog cluster add-node` can then add
    StartNode {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// rack-a, rack-b, or a new name for `cluster replace-rack`
        #[arg(long)]
        rack: String,
    },
    /// Flaps or ends a fault on time. `local fault` starts this in the background
    #[command(hide = true)]
    DriveFault {
        #[command(flatten)]
        directory: DirectoryArgument,
        id: u64,
    },
}

#[derive(clap::Args)]
struct DirectoryArgument {
    /// The directory of the cluster: cluster.json, the data and the logs
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
}

#[derive(clap::Args)]
struct UpArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The number of nodes, split evenly over two racks [default: 4]
    #[arg(long, value_name = "N")]
    nodes: Option<u32>,
    /// The number of groups [default: 64]
    #[arg(long, value_name = "G")]
    groups: Option<u32>,
    /// Added to every witness reply [default: 0]
    #[arg(long, value_name = "MS")]
    witness_delay_ms: Option<f64>,
    /// Return once the cluster serves, and leave it running until `local down`
    #[arg(long)]
    detach: bool,
    /// Run the processes with this binary, and without the injection of network and disk faults. scripts/build-optimized
    /// trains the binary of the release archive this way
    #[arg(long, value_name = "PATH", hide = true)]
    program: Option<PathBuf>,
    #[command(flatten)]
    setup: ClusterSetup,
}

pub fn run(Arguments { command, output }: Arguments) -> anyhow::Result<()> {
    let (text, value) = match command {
        Subcommand::Up(arguments) => return run_until_interrupted(start_cluster(arguments, output)),
        Subcommand::Down(directory) => {
            LocalCluster::open_directory(&directory.dir)?.stop_processes()?;
            ("Stopped the cluster.".to_owned(), json!({ "stopped": true }))
        }
        Subcommand::Fault { directory, spec, seed } => {
            crate::commands::block_on(inject_fault(&directory.dir, spec, seed))?
        }
        Subcommand::Heal { directory, id: Some(id) } => {
            let cluster = open_running_cluster(&directory.dir)?;
            let active_ids: Vec<_> = cluster.read_state()?.faults.iter().map(|active| active.id).collect();
            anyhow::ensure!(active_ids.contains(&id), "--id {id} is not among the active faults {active_ids:?}");
            crate::commands::block_on(cluster.undo_fault(id))?;
            (format!("Healed fault {id}."), json!({ "healed": 1 }))
        }
        Subcommand::Heal { directory, id: None } => {
            let fault_count = crate::commands::block_on(open_running_cluster(&directory.dir)?.heal_faults())?;
            (format!("Healed {fault_count} faults."), json!({ "healed": fault_count }))
        }
        Subcommand::StartNode { directory, rack } => {
            let entry = crate::commands::block_on(open_running_cluster(&directory.dir)?.start_extra_node(&rack))?;
            (format!("Started {} at {}.", entry.name, entry.address), json!(entry))
        }
        Subcommand::DriveFault { directory, id } => {
            return crate::commands::block_on(LocalCluster::open_directory(&directory.dir)?.drive_fault(id));
        }
    };
    if output.json { print_json(&value) } else { print_line(text) }
}

fn open_running_cluster(directory: &Path) -> anyhow::Result<LocalCluster> {
    let cluster = LocalCluster::open_directory(directory)?;
    ensure!(!cluster.is_stopped()?, "the cluster in {} is stopped: start it with `local up`", directory.display());
    Ok(cluster)
}

async fn start_cluster(arguments: UpArguments, output: OutputArguments) -> anyhow::Result<()> {
    let directory = &arguments.directory.dir;
    let existing_shape = ClusterFile::exists_in(directory).then(|| ClusterFile::read_from(directory)).transpose()?;
    let existing_shape = existing_shape.filter(|file| file.is_initialized).map(|file| file.shape);
    let default_shape = existing_shape.clone().unwrap_or_default();
    let shape = ClusterShape {
        nodes: arguments.nodes.unwrap_or(default_shape.nodes),
        groups: arguments.groups.unwrap_or(default_shape.groups),
        witness_delay_ms: arguments.witness_delay_ms.unwrap_or(default_shape.witness_delay_ms),
    };
    ensure!(
        existing_shape.is_none() || shape == default_shape,
        "{} holds a cluster with {default_shape}, but the flags ask for {shape}",
        directory.display()
    );
    let mut options = ClusterOptions::for_current_binary(shape, arguments.setup)?;
    if let Some(program) = arguments.program {
        let site = Site { ip_address: "127.0.0.1".into(), command_prefix: Vec::new(), injects_faults: false };
        (options.program, options.sites) = (std::path::absolute(program)?, Some([site.clone(), site.clone(), site]));
    }
    let ownership = if arguments.detach { Ownership::Detached } else { Ownership::Owned };
    let cluster = LocalCluster::start_cluster(directory, &options, ownership).await?;
    let termination = listen_for_termination()?;
    let state = cluster.read_state()?;
    if output.json {
        print_json(&state)?;
    } else {
        let ending = if arguments.detach { "Stop it with `twinlog local down`" } else { "Press Ctrl-C to stop it" };
        let (node_count, group_count, endpoints) = (state.shape.nodes, state.shape.groups, state.endpoints.join(","));
        print_line(format_args!("The cluster runs {node_count} nodes and {group_count} groups. {ending}."))?;
        print_line(format_args!("TWINLOG_ENDPOINTS={endpoints}"))?;
    }
    let mut termination = std::pin::pin!(termination);
    while !arguments.detach && !cluster.is_stopped()? {
        if tokio::time::timeout(POLL_INTERVAL, &mut termination).await.is_ok() {
            return cluster.stop_processes();
        }
        cluster.reap_children();
    }
    Ok(())
}

async fn inject_fault(directory: &Path, spec: FaultSpec, seed: u64) -> anyhow::Result<(String, serde_json::Value)> {
    let cluster = open_running_cluster(directory)?;
    let fault = cluster.resolve_fault(&spec, seed)?;
    let mut data_copy = None;
    if let Some(age_s) = spec.age_s {
        data_copy = Some(cluster.copy_data(&fault).await?);
        eprintln!("Copied the data. The rollback follows in {age_s} s.");
        tokio::time::sleep(Duration::from_secs_f64(age_s)).await;
    }
    let injected = vec![Injection { fault: fault.clone(), data_copy }];
    let id = cluster.change_faults(FaultChanges { injected, ..FaultChanges::default() }).await?[0];
    if spec.flap_ms.is_some() || spec.duration_s.is_some() {
        let paths = [std::env::current_exe()?, cluster.get_directory().into()];
        let [program, directory] = paths.map(|path| path.display().to_string());
        let command_line = [&program, "local", "drive-fault", "--dir", &directory, &id.to_string()].map(str::to_owned);
        drop(spawn_process(&command_line, &cluster.get_directory().join("logs/faults.log"), false)?);
    }
    Ok((format!("Injected: {spec}."), json!({ "id": id, "fault": fault })))
}
