//! A cluster whose processes each run their own release, and which is operated as the runbook says.

use std::path::{Path, PathBuf};
use std::process::{Child, Output};
use std::{env, fs};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use twinlog_cluster::AdminClient;
use twinlog_net::Network;
use twinlog_proto::v1::NodeInfo;
use twinlog_tools::local::{PortReservation, create_temporary_directory, spawn_process};
use twinlog_tools::wait::wait_until;
use twinlog_witness::get_cas_process_status;

use crate::support::{CONDITION_TIMEOUT, PROGRAM};

pub const FIXTURE_WRITER_VARIABLE: &str = "CLUSTER_FIXTURE_WRITER";
const WITNESS_PROCESS_COUNT: usize = 3;
/// Makes a few seconds of load produce segments, merges, compactions, state syncs and expired producers.
const NODE_SETTINGS: [&str; 5] = [
    "storage.small_files=true",
    "shard.bulk_transfer_threshold_bytes=4096",
    "shard.max_producers_per_group=8",
    "shard.maintenance_interval=200ms",
    "shard.leader_return_delay=200ms",
];
/// Parts of the log lines with which a node reports data or a frame that it cannot decode.
const DECODING_FAILURES: [&str; 4] = ["malformed", "damaged", "corruption", "panicked"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// 0.6.0.
    Previous,
    Current,
    /// The release that writes the fixture of `format_version`.
    FixtureWriter {
        format_version: u32,
    },
}

impl Release {
    fn get_program(self) -> String {
        match self {
            Self::Previous => env::var("TWINLOG_0_6").expect("run .ci/test-upgrade"),
            Self::Current => PROGRAM.to_owned(),
            Self::FixtureWriter { .. } => env::var(FIXTURE_WRITER_VARIABLE).unwrap(),
        }
    }
}

/// One node, witness process or relay.
pub struct Process {
    pub address: String,
    pub data_directory: PathBuf,
    /// The arguments that all releases accept.
    arguments: Vec<String>,
    /// Further arguments of the releases after the first.
    later_arguments: Vec<String>,
    child: Option<Child>,
}

impl Process {
    /// Returns a relay that serves its metrics at `metrics_address`, and logs to a file in `directory`.
    pub fn new_relay(directory: &Path, address: &str, metrics_address: &str) -> Self {
        let arguments = split_arguments(&format!(
            "witness-relay --config {} --listen-address {address} --metrics-address {metrics_address}",
            directory.join("node.toml").display()
        ));
        let data_directory = directory.join("relay");
        Self { address: address.to_owned(), data_directory, arguments, later_arguments: Vec::new(), child: None }
    }

    fn new(data_directory: PathBuf, address: &str, command: &str) -> Self {
        let arguments = split_arguments(&format!("{command} --data-dir {}", data_directory.display()));
        Self { address: address.to_owned(), data_directory, arguments, later_arguments: Vec::new(), child: None }
    }

    pub fn start(&mut self, release: Release) {
        let mut command_line = vec![release.get_program()];
        command_line.extend(self.arguments.clone());
        if release != (Release::FixtureWriter { format_version: 1 }) {
            command_line.extend(self.later_arguments.clone());
        }
        let child = spawn_process(&command_line, &self.data_directory.with_extension("log"), true).unwrap();
        assert!(self.child.replace(child).is_none(), "{} was running", self.address);
    }

    pub fn is_running(&self) -> bool {
        self.child.is_some()
    }

    pub async fn stop(&mut self, signal: Signal) {
        kill_process(Pid::from_child(self.child.as_ref().unwrap()), signal).unwrap();
        let is_success = self.wait_for_exit().await;
        assert_eq!(is_success, signal == Signal::TERM, "{}", self.read_log());
    }

    /// Returns whether the exit status is 0.
    pub async fn wait_for_exit(&mut self) -> bool {
        let child = self.child.as_mut().unwrap();
        wait_until("a process to exit", CONDITION_TIMEOUT, async || child.try_wait().unwrap().is_some()).await.unwrap();
        self.child.take().unwrap().wait().unwrap().success()
    }

    /// Returns the output of all starts so far.
    pub fn read_log(&self) -> String {
        fs::read_to_string(self.data_directory.with_extension("log")).unwrap_or_default()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
        if std::thread::panicking() {
            let log = self.read_log();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("{}:\n{}", self.data_directory.display(), lines[lines.len().saturating_sub(30)..].join("\n"));
        }
    }
}

/// Nodes with an even ID are in one rack, and the others in the second.
pub struct MixedCluster {
    pub nodes: Vec<Process>,
    pub witnesses: Vec<Process>,
    pub directory: TempDir,
    _ports: Option<PortReservation>,
}

fn split_arguments(arguments: &str) -> Vec<String> {
    arguments.split_whitespace().map(str::to_owned).collect()
}

fn join_addresses(processes: &[Process]) -> String {
    processes.iter().map(|process| process.address.as_str()).collect::<Vec<_>>().join(",")
}

impl MixedCluster {
    /// Starts every process with `release`. The cluster is not initialized.
    pub async fn start(node_count: usize, release: Release, extra_settings: &[&str]) -> Self {
        let ports = PortReservation::reserve_ports(WITNESS_PROCESS_COUNT + 2 * node_count).unwrap();
        let addresses: Vec<_> = ports.ports.iter().map(|port| format!("127.0.0.1:{port}")).collect();
        let mut cluster = Self::new(&addresses, Some(ports), extra_settings);
        cluster.nodes.truncate(node_count);
        cluster.start_all_processes(release).await;
        cluster
    }

    /// Starts no process. `addresses` has one for each witness process, and then two for each node.
    pub fn new(addresses: &[String], ports: Option<PortReservation>, extra_settings: &[&str]) -> Self {
        let directory = create_temporary_directory().unwrap();
        let (witness_addresses, node_addresses) = addresses.split_at(WITNESS_PROCESS_COUNT);
        let mut cluster = Self { nodes: Vec::new(), witnesses: Vec::new(), directory, _ports: ports };
        let path = cluster.directory.path();
        let markers = cluster.get_marker_directory();
        fs::create_dir(&markers).unwrap();
        let config_path = path.join("node.toml");
        fs::write(&config_path, format!("[witness]\nendpoints = {witness_addresses:?}\n")).unwrap();

        for (index, address) in witness_addresses.iter().enumerate() {
            let command = format!("witness --index {index} --addresses {}", witness_addresses.join(","));
            let mut process = Process::new(path.join(format!("witness-{index}")), address, &command);
            process.later_arguments = split_arguments(&format!("--marker-dir {}", markers.display()));
            cluster.witnesses.push(process);
        }
        let settings: String =
            NODE_SETTINGS.iter().chain(extra_settings).map(|pair| format!(" --set {pair}")).collect();
        for (node_id, [address, peer_address]) in node_addresses.as_chunks().0.iter().enumerate() {
            let command = format!(
                "node --config {} --node-id {node_id} --rack rack-{} --client-address {address} \
                 --peer-address {peer_address} --marker-file {}/node-{node_id}{settings}",
                config_path.display(),
                node_id % 2,
                markers.display(),
            );
            cluster.nodes.push(Process::new(path.join(format!("node-{node_id}")), address, &command));
        }
        cluster
    }

    /// The markers of the tests' clusters are not shared, and end with the cluster.
    pub fn get_marker_directory(&self) -> PathBuf {
        Path::new("/dev/shm").join(self.directory.path().file_name().unwrap())
    }

    pub fn list_endpoints(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.address.clone()).collect()
    }

    pub async fn start_all_processes(&mut self, release: Release) {
        self.nodes.iter_mut().for_each(|node| node.start(release));
        self.start_witnesses(release).await;
    }

    async fn start_witnesses(&mut self, release: Release) {
        self.witnesses.iter_mut().for_each(|process| process.start(release));
        self.wait_for_witnesses().await;
    }

    /// Runs the command line of `release` against this cluster.
    pub async fn run_command(&self, release: Release, arguments: &str) -> Output {
        let mut command = tokio::process::Command::new(release.get_program());
        command.args(split_arguments(arguments)).env("TWINLOG_ENDPOINTS", join_addresses(&self.nodes));
        command.env("TWINLOG_NODE_CONFIG", self.directory.path().join("node.toml")).output().await.unwrap()
    }

    /// Returns the standard output of a command that must succeed.
    pub async fn require_success(&self, release: Release, arguments: &str) -> String {
        let output = self.run_command(release, arguments).await;
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(output.status.success(), "{release:?} {arguments}:\n{stdout}{stderr}");
        stdout
    }

    /// Returns the standard error of a command of the current release that must fail.
    pub async fn require_failure(&self, arguments: &str) -> String {
        let output = self.run_command(Release::Current, arguments).await;
        assert!(!output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    /// Waits until every group is paired, and returns the status.
    pub async fn wait_until_paired(&self, further_arguments: &str) -> Value {
        let arguments = format!("cluster status --json --wait-paired 2m {further_arguments}");
        serde_json::from_str(&self.require_success(Release::Current, &arguments).await).unwrap()
    }

    /// Stops a node once that is safe.
    pub async fn stop_node(&mut self, node_id: usize, signal: Signal) {
        self.wait_until_paired(&format!("--safe-to-stop {node_id}")).await;
        self.nodes[node_id].stop(signal).await;
    }

    /// Starts a node, and waits until it answers and every group is paired.
    pub async fn start_node(&mut self, node_id: usize, release: Release) {
        self.nodes[node_id].start(release);
        self.wait_for_node(node_id).await;
        self.wait_until_paired("").await;
    }

    pub async fn wait_for_node(&self, node_id: usize) -> NodeInfo {
        let (admin, mut info) = (AdminClient::new(Network::default()), None);
        let is_answering = async || {
            info = admin.get_node_info(&self.nodes[node_id].address).await.ok();
            info.is_some()
        };
        wait_until("a node to answer", CONDITION_TIMEOUT, is_answering).await.unwrap();
        info.unwrap()
    }

    /// Restarts a node that runs on an empty directory, and confirms that this is no bare mount point.
    pub async fn abandon_storage(&mut self, node_id: usize) {
        let storage_id = self.wait_for_node(node_id).await.storage_id;
        let node = &mut self.nodes[node_id];
        node.stop(Signal::TERM).await;
        node.arguments.push(format!("--abandon-storage={storage_id:016x}"));
        node.start(Release::Current);
        self.wait_for_node(node_id).await;
    }

    /// One step of the runbook's rolling upgrade.
    pub async fn restart_node(&mut self, node_id: usize, release: Release) {
        self.stop_node(node_id, Signal::TERM).await;
        self.start_node(node_id, release).await;
    }

    pub async fn restart_witness(&mut self, index: usize, release: Release) {
        self.wait_until_paired("").await;
        self.replace_witness(index, release).await;
    }

    pub async fn upgrade_witnesses(&mut self) {
        for index in 0..self.witnesses.len() {
            self.replace_witness(index, Release::Current).await;
        }
    }

    pub async fn replace_witness(&mut self, index: usize, release: Release) {
        self.witnesses[index].stop(Signal::TERM).await;
        self.witnesses[index].start(release);
        self.wait_for_witnesses().await;
    }

    async fn wait_for_witnesses(&self) {
        let network = Network::default();
        for Process { address, .. } in &self.witnesses {
            let is_ready = async || get_cas_process_status(&network, address).await.is_ok_and(|status| status.is_ready);
            wait_until(&format!("the witness process at {address}"), CONDITION_TIMEOUT, is_ready).await.unwrap();
        }
    }

    /// Returns a counter of a node's current process.
    pub async fn get_counter(&self, node_id: usize, name: &str) -> u64 {
        let admin = AdminClient::new(Network::default());
        let mut status = None;
        let has_answered = async || {
            status = admin.get_node_status(&self.nodes[node_id].address).await.ok();
            status.is_some()
        };
        wait_until("the status of a node", CONDITION_TIMEOUT, has_answered).await.unwrap();
        status.unwrap().counters[name]
    }

    /// Waits until the counter `name` has risen on each of `node_ids`.
    pub async fn wait_for_increase(&self, node_ids: impl IntoIterator<Item = usize>, name: &str) {
        let waits = node_ids.into_iter().map(async |node_id| {
            let start_value = self.get_counter(node_id, name).await;
            let has_risen = async || self.get_counter(node_id, name).await > start_value;
            wait_until(&format!("{name} of node {node_id} to rise"), CONDITION_TIMEOUT, has_risen).await.unwrap();
        });
        futures::future::join_all(waits).await;
    }

    /// A node repairs unreadable data from its peer, so only its log shows that one release has misread the other.
    pub fn assert_no_decoding_failure(&self) {
        for log in self.nodes.iter().chain(&self.witnesses).map(Process::read_log) {
            let failure = log.lines().find(|line| DECODING_FAILURES.iter().any(|text| line.contains(text)));
            assert_eq!(failure, None);
        }
    }
}

impl Drop for MixedCluster {
    fn drop(&mut self) {
        self.nodes.clear();
        self.witnesses.clear();
        fs::remove_dir_all(self.get_marker_directory()).unwrap();
    }
}
