//! A cluster on one machine: one process for each node, and three witness processes.
//!
//! `DIR/cluster.json` holds all state, so separate commands can start a cluster, inject faults and stop it.

mod cluster_file;
mod fault_files;
mod faults;
mod options;
mod ports;
mod process;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Child,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use tempfile::TempDir;
use twinlog_cluster::{AdminClient, ClusterStatus, InitOptions, initialize_cluster};
use twinlog_net::{FaultInjector, Network, fault::FaultFile, raise_open_file_limit};
use twinlog_witness::get_cas_process_status;

pub(crate) use self::cluster_file::list_tls_arguments;
pub use self::ports::PortReservation;
pub use self::{
    cluster_file::{ActiveFault, ClusterFile, ProcessEntry},
    faults::{FaultChanges, Injection},
    options::{ClusterOptions, ClusterSetup, Site},
    process::{ChildProcesses, ProcessHandle, exit_with_parent_if_requested, spawn_process},
};
use crate::{
    lock_mutex,
    wait::wait_until,
    workload::{Endpoint, Fault, FaultKind, FaultSpec},
};

const START_TIMEOUT: Duration = Duration::from_secs(180);
/// How long `stop_processes` waits after SIGTERM before it sends SIGKILL.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(3);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const TMPFS_MAGIC: u64 = 0x0102_1994;

/// Whether the processes outlive the value that started them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ownership {
    /// They are killed when the value is dropped or this process ends.
    Owned,
    /// They run until `stop_processes`.
    Detached,
}

/// A handle to a local cluster.
pub struct LocalCluster {
    directory: PathBuf,
    /// The cluster file as it was when this handle was created. Addresses and paths never change.
    layout: ClusterFile,
    network: Network,
    owns_processes: bool,
    children: Mutex<Vec<Child>>,
    unexpected_exits: Mutex<Vec<String>>,
    _ports: PortReservation,
}

/// Creates a temporary directory for a cluster: in `TMPDIR` if that is set, and otherwise preferably on a disk.
pub fn create_temporary_directory() -> Result<TempDir> {
    let candidates = [std::env::temp_dir(), std::env::var_os("TMPDIR").map_or("/var/tmp".into(), PathBuf::from)];
    let is_on_disk =
        |path: &&PathBuf| rustix::fs::statfs(*path).is_ok_and(|status| status.f_type as u64 != TMPFS_MAGIC);
    let parent = candidates.iter().find(is_on_disk).unwrap_or(&candidates[0]);
    TempDir::with_prefix_in("twinlog-", parent)
        .with_context(|| format!("cannot create a directory in {}", parent.display()))
}

/// Returns `network` with a fault injector that has no faults. Servers then do not count its connections as clients.
pub(crate) fn create_control_network(network: &Network) -> Network {
    network.clone().with_faults(FaultInjector::from_faults(FaultFile::default()))
}

impl LocalCluster {
    /// Creates a cluster in `directory`, or restarts the one that is there, and waits until it serves.
    /// A restart keeps the cluster's shape and settings, and undoes all faults.
    /// On failure, no process is left.
    pub async fn start_cluster(directory: &Path, options: &ClusterOptions, ownership: Ownership) -> Result<Self> {
        options.shape.validate_values()?;
        raise_open_file_limit();
        let mut ports = PortReservation::default();
        // Settings with which the first start failed must not stay in force.
        if let Ok(unused_cluster) = Self::open_directory(directory)
            && !unused_cluster.layout.is_initialized
            && !unused_cluster.is_running()?
        {
            unused_cluster.layout.remove_files(directory)?;
        }
        if !ClusterFile::exists_in(directory) {
            fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
            let directory = directory.canonicalize()?;
            ports = PortReservation::reserve_ports(cluster_file::count_ports(options))?;
            ClusterFile::create_layout(&directory, options, &ports.ports)?.write_to(&directory)?;
        }
        let mut cluster = Self::open_directory(directory)?;
        ensure!(
            [&None, &cluster.layout.setup_fingerprint].contains(&&options.setup.compute_fingerprint()),
            "the cluster in {} was created with other settings: omit --set, --tls, --retention-* and --witness-*, or use a new directory",
            directory.display()
        );
        (cluster._ports, cluster.owns_processes) = (ports, ownership == Ownership::Owned);
        let was_running = cluster.is_running()?;
        let mut guard = StopGuard((!was_running).then_some(&cluster));
        cluster.heal_faults().await?;
        cluster.take_unexpected_exits();
        tokio::select! {
            result = cluster.initialize_groups(options) => result?,
            message = cluster.wait_for_unexpected_exit() => bail!(message?),
        }
        guard.0 = None;
        drop(guard);
        Ok(cluster)
    }

    /// Opens the cluster in `directory`, and changes nothing.
    pub fn open_directory(directory: &Path) -> Result<Self> {
        let layout = ClusterFile::read_from(directory)?;
        let directory = directory.canonicalize()?;
        if let Some(created_directory) = layout.processes.first().and_then(|entry| entry.data_dir.parent()) {
            ensure!(
                created_directory == directory,
                "the cluster in {} was created in {}, and cannot be moved or copied",
                directory.display(),
                created_directory.display()
            );
        }
        let cluster = Self {
            network: Network::new(&layout.tls)?,
            directory,
            layout,
            owns_processes: false,
            children: Mutex::default(),
            unexpected_exits: Mutex::default(),
            _ports: PortReservation::default(),
        };
        Ok(cluster)
    }

    async fn initialize_groups(&self, options: &ClusterOptions) -> Result<()> {
        let is_witness_ready = async || {
            for address in &self.layout.witness.endpoints {
                let status =
                    tokio::time::timeout(Duration::from_secs(2), get_cas_process_status(&self.network, address));
                if !matches!(status.await, Ok(Ok(status)) if status.is_ready) {
                    return false;
                }
            }
            true
        };
        if !self.layout.is_store_external() {
            wait_until("the witness to elect a leader", START_TIMEOUT, is_witness_ready).await?;
        }
        let admin = AdminClient::new(self.network.clone());
        if !self.layout.is_initialized {
            let mut init_options = InitOptions::new(self.layout.endpoints.clone(), self.layout.shape.groups);
            init_options.retention = options.setup.get_retention_policy();
            init_options.is_for_restore = options.setup.for_restore;
            init_options.node_start_timeout = START_TIMEOUT;
            initialize_cluster(&admin, &self.layout.witness.connect(&self.network)?, &init_options).await?;
            let (_lock, state) = self.lock_state().await?;
            ClusterFile { is_initialized: true, ..state }.write_to(&self.directory)?;
            return self.wait_until_paired(START_TIMEOUT).await;
        }
        // After a restart a group can be unavailable for good, and the operator then needs the running cluster.
        let _unpaired = self.wait_until_paired(START_TIMEOUT / 6).await;
        self.get_status().await.map(drop)
    }

    async fn wait_for_unexpected_exit(&self) -> Result<String> {
        loop {
            if let Some(entry) =
                self.read_state()?.processes.iter().find(|entry| entry.find_running_process().is_none())
            {
                return Ok(entry.describe_exit());
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    /// Returns a client that faults with the target `clients` do not affect.
    pub fn create_admin_client(&self) -> AdminClient {
        AdminClient::new(create_control_network(&self.network))
    }

    /// Returns the state of the groups and nodes.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        Ok(self.create_admin_client().get_cluster_status(&self.layout.endpoints).await?)
    }

    /// Waits until every node answers and every group is paired.
    pub async fn wait_until_paired(&self, timeout: Duration) -> Result<()> {
        let admin = self.create_admin_client();
        let mut last_status = String::new();
        let is_paired = async || {
            let status = admin.get_cluster_status(&self.layout.endpoints).await;
            last_status =
                format!("{:?}", status.as_ref().map(|status| (status.groups, status.unavailable_groups.first())));
            status.is_ok_and(|status| is_restored(&status))
        };
        wait_until("every group to be paired", timeout, is_paired)
            .await
            .with_context(|| format!("status {last_status}"))
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the addresses and paths. For process IDs and faults, call [`Self::read_state`].
    pub fn get_layout(&self) -> &ClusterFile {
        &self.layout
    }

    /// Returns a network with the operator's credentials.
    pub fn get_network(&self) -> &Network {
        &self.network
    }

    /// Reads `cluster.json`.
    pub fn read_state(&self) -> Result<ClusterFile> {
        ClusterFile::read_from(&self.directory)
    }

    /// Validates `spec`, and selects its endpoints among the current processes.
    pub fn resolve_fault(&self, spec: &FaultSpec, seed: u64) -> Result<Fault> {
        let state = self.read_state()?;
        let nodes = state.processes.iter().filter(|entry| matches!(entry.endpoint, Endpoint::Node(_)));
        let node_racks: Vec<_> = nodes.map(|entry| entry.rack.as_str()).collect();
        let fault = spec.resolve_targets_in(&node_racks, state.witness.relays.len() as u32, seed)?;
        let needs_witness = matches!(spec.kind, FaultKind::WitnessDelay | FaultKind::WitnessLimit)
            || fault.targets.iter().any(|target| matches!(target, Endpoint::Witness(_)));
        ensure!(
            !needs_witness || !state.is_store_external(),
            "the fault `{spec}` needs the built-in witness, but the store is external: use cut or delay"
        );
        Ok(fault)
    }

    /// Returns true if any process of the cluster runs.
    pub fn is_running(&self) -> Result<bool> {
        Ok(self.read_state()?.processes.iter().any(|entry| entry.find_running_process().is_some()))
    }

    /// Returns true after `stop_processes`. A cluster whose processes were all killed by a fault is not stopped.
    pub fn is_stopped(&self) -> Result<bool> {
        let state = self.read_state()?;
        Ok(state.faults.is_empty() && state.processes.iter().all(|entry| entry.pid.is_none()))
    }

    /// Starts a node with the next ID in `rack`. It joins the cluster only when an operator adds it.
    pub async fn start_extra_node(&self, rack: &str) -> Result<ProcessEntry> {
        let (_lock, mut state) = self.lock_state().await?;
        let reservation = PortReservation::reserve_ports(1)?;
        let index = state.add_node(&self.directory, rack, &reservation.ports)?;
        self.reconcile_processes(&mut state).await?;
        let (admin, entry) = (AdminClient::new(self.network.clone()), state.processes.swap_remove(index));
        wait_until("the new node to listen", START_TIMEOUT, async || admin.get_node_info(&entry.address).await.is_ok())
            .await?;
        Ok(entry)
    }

    /// Returns the state with a lock that keeps other tasks and commands from changing it.
    async fn lock_state(&self) -> Result<(File, ClusterFile)> {
        let lock = File::create(self.directory.join("cluster.lock"))?;
        wait_until("another command to release cluster.lock", START_TIMEOUT, async || lock.try_lock().is_ok()).await?;
        let mut state = self.read_state()?;
        adopt_restarted_processes(&mut state);
        Ok((lock, state))
    }

    /// Returns a description of each process that was found to have exited without a fault since the last call.
    pub fn take_unexpected_exits(&self) -> Vec<String> {
        std::mem::take(&mut lock_mutex(&self.unexpected_exits))
    }

    fn record_unexpected_exit(&self, description: String) {
        lock_mutex(&self.unexpected_exits).push(description);
    }

    fn add_child(&self, child: Child) {
        lock_mutex(&self.children).push(child);
    }

    /// Releases the process table entries of the children that have exited.
    pub fn reap_children(&self) {
        lock_mutex(&self.children).retain_mut(|child| matches!(child.try_wait(), Ok(None)));
    }

    /// Ends every process, first with SIGTERM, and deletes the restart markers. The data stays.
    pub fn stop_processes(&self) -> Result<()> {
        self.end_processes(&[(Signal::TERM, TERMINATION_TIMEOUT), (Signal::KILL, KILL_TIMEOUT)])
    }

    fn end_processes(&self, steps: &[(Signal, Duration)]) -> Result<()> {
        let mut state = self.read_state().unwrap_or_else(|_| self.layout.clone());
        adopt_restarted_processes(&mut state);
        let mut handles: Vec<_> = state.processes.iter().filter_map(ProcessEntry::find_running_process).collect();
        handles.extend(lock_mutex(&self.children).iter().filter_map(|child| ProcessHandle::find_process(child.id())));
        handles.sort_by_key(|handle| handle.pid);
        handles.dedup();
        for (signal, timeout) in steps {
            handles
                .iter()
                .for_each(|handle| [*signal, Signal::CONT].into_iter().for_each(|next| handle.send_signal(next)));
            let start = Instant::now();
            while handles.iter().any(|handle| handle.is_running()) && start.elapsed() < *timeout {
                thread::sleep(Duration::from_millis(5));
            }
        }
        self.reap_children();
        handles.retain(|handle| handle.is_running());
        ensure!(handles.is_empty(), "these processes survive SIGKILL: {handles:?}");
        for marker_file in state.processes.iter().filter_map(|entry| entry.marker_file.as_ref()) {
            cluster_file::ignore_missing(fs::remove_file(marker_file))?;
        }
        cluster_file::ignore_missing(fs::remove_dir_all(&state.marker_dir))?;
        state.processes.iter_mut().for_each(|entry| entry.set_process(None));
        state.faults.clear();
        state.write_to(&self.directory)
    }

    fn kill_processes(&self) {
        if let Err(error) = self.end_processes(&[(Signal::KILL, KILL_TIMEOUT)]) {
            eprintln!("cannot stop the cluster in {}: {error:#}", self.directory.display());
        }
    }
}

/// Returns true if every node answers and every group is paired.
pub(crate) fn is_restored(status: &ClusterStatus) -> bool {
    status.is_fully_paired() && status.nodes.iter().all(|node| node.is_reachable)
}

/// Finds the processes that a user has restarted with the command line from `cluster.json`.
fn adopt_restarted_processes(state: &mut ClusterFile) {
    let mut processes = None;
    for entry in
        state.processes.iter_mut().filter(|entry| entry.pid.is_some() && entry.find_running_process().is_none())
    {
        let processes = processes.get_or_insert_with(process::list_processes);
        // The list can be older than the exit of this entry's own process.
        if let Some((handle, _)) =
            processes.iter().find(|(handle, command)| *command == entry.command && handle.is_running())
        {
            entry.set_process(Some(*handle));
        }
    }
}

/// Kills the processes of a cluster whose start fails or is cancelled.
struct StopGuard<'a>(Option<&'a LocalCluster>);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.inspect(|cluster| cluster.kill_processes());
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if self.owns_processes {
            self.kill_processes();
        }
    }
}
