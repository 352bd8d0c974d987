//! `DIR/cluster.json`: the processes of a local cluster and the faults in effect.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use twinlog_cas_server::{DEFAULT_MARKER_DIRECTORY, ServerConfig};
use twinlog_net::{CertificateAuthority, Role, TlsOptions};
use twinlog_witness::{Backend, WitnessConfig};

use super::{ClusterOptions, process::ProcessHandle};
use crate::workload::{ClusterShape, Endpoint, Fault, RACK_NAMES, WITNESS_PROCESS_COUNT};

const FAULT_FILE_FLAG: &str = "--fault-file";
const FILE_NAME: &str = "cluster.json";
const NODE_CONFIG_FILE_NAME: &str = "node.toml";
const FORMAT_VERSION: u32 = 1;
const CERTIFICATE_DAYS: u32 = 3650;
const MEMORY_DIRECTORY: &str = "/dev/shm";
/// A node has a client port, a peer port and a metrics port.
const PORTS_PER_NODE: usize = 3;
const PORTS_PER_RELAY: usize = 2;

/// The contents of `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterFile {
    pub version: u32,
    /// The client address of each node.
    pub endpoints: Vec<String>,
    /// The addresses of the store.
    pub witness_endpoints: Vec<String>,
    pub shape: ClusterShape,
    /// The operator's credentials. Empty without TLS.
    pub tls: TlsOptions,
    pub witness: WitnessConfig,
    /// Holds the restart markers of the nodes.
    pub marker_dir: PathBuf,
    /// The nodes by ID, then the witness processes, then the relays.
    pub processes: Vec<ProcessEntry>,
    pub faults: Vec<ActiveFault>,
    /// Identifies the settings with which the cluster was created.
    pub(super) setup_fingerprint: Option<String>,
    /// The ID of the next fault.
    pub(super) next_fault_id: u64,
    /// False until `cluster init` has completed. Before that, the cluster holds no records.
    pub is_initialized: bool,
}

/// One process of a local cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessEntry {
    pub name: String,
    pub endpoint: Endpoint,
    /// `rack-a`, `rack-b` or `witness`.
    pub rack: String,
    /// The address of the gRPC services.
    pub address: String,
    pub peer_address: Option<String>,
    pub metrics_address: Option<String>,
    /// Unset while a fault or `local down` has ended the process.
    pub pid: Option<u32>,
    pub data_dir: PathBuf,
    pub log_file: PathBuf,
    pub fault_file: PathBuf,
    pub marker_file: Option<PathBuf>,
    pub command: Vec<String>,
    pub(super) start_ticks: u64,
    /// True if a fault allows the process to exit by itself.
    pub(super) may_exit: bool,
    /// True after SIGTERM.
    pub(super) is_stopping: bool,
    pub(super) is_paused: bool,
    pub(super) failed_flush_count: u32,
}

/// A fault that has been injected and not yet undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ActiveFault {
    pub id: u64,
    pub fault: Fault,
    /// True while a flapping fault has no effect.
    pub is_suspended: bool,
}

/// Returns the number of ports that a new cluster needs.
pub(super) fn count_ports(options: &ClusterOptions) -> usize {
    let relay_port_count = options.setup.witness_relays as usize * PORTS_PER_RELAY;
    options.shape.nodes as usize * PORTS_PER_NODE + WITNESS_PROCESS_COUNT as usize + relay_port_count
}

impl ClusterFile {
    /// Returns true if `directory` holds a local cluster.
    pub fn exists_in(directory: &Path) -> bool {
        directory.join(FILE_NAME).exists()
    }

    /// Reads the file of the cluster in `directory`.
    pub fn read_from(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let bytes = fs::read(&path)
            .with_context(|| format!("cannot read {}: `twinlog local up --dir DIR` creates it", path.display()))?;
        let file: Self = serde_json::from_slice(&bytes).with_context(|| format!("{} is invalid", path.display()))?;
        ensure!(
            file.version == FORMAT_VERSION,
            "{} has version {}, expected {FORMAT_VERSION}",
            path.display(),
            file.version
        );
        Ok(file)
    }

    pub(super) fn write_to(&self, directory: &Path) -> Result<()> {
        let (path, temporary_path) = (directory.join(FILE_NAME), directory.join("cluster.json.tmp"));
        fs::write(&temporary_path, serde_json::to_vec_pretty(self)?)
            .and_then(|()| fs::rename(&temporary_path, &path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Deletes what `create_layout` and the processes have created, except the logs.
    pub(super) fn remove_files(&self, directory: &Path) -> Result<()> {
        let data_directories = self.processes.iter().map(|entry| entry.data_dir.clone());
        let tls_directory = self.tls.ca.as_ref().map(|_| directory.join("tls"));
        for path in data_directories.chain(tls_directory) {
            ignore_missing(fs::remove_dir_all(&path)).with_context(|| format!("cannot delete {}", path.display()))?;
        }
        ignore_missing(fs::remove_file(directory.join(NODE_CONFIG_FILE_NAME)))?;
        Ok(fs::remove_file(directory.join(FILE_NAME))?)
    }

    /// Plans the processes of a new cluster, and writes the files that they read. `directory` must be absolute.
    pub(super) fn create_layout(directory: &Path, options: &ClusterOptions, ports: &[u16]) -> Result<Self> {
        let node_config_path = directory.join(NODE_CONFIG_FILE_NAME);
        if node_config_path.exists() {
            bail!("{} exists, but {} has no {FILE_NAME}", node_config_path.display(), directory.display());
        }
        for subdirectory in ["logs", "faults"] {
            fs::create_dir_all(directory.join(subdirectory))?;
        }
        let authority =
            options.setup.tls.then(|| CertificateAuthority::create(&directory.join("tls"), CERTIFICATE_DAYS));
        let authority = authority.transpose()?;
        let issue_certificate = |name: &str, role: Role| match &authority {
            Some(authority) => authority.issue_certificate(name, role, &["127.0.0.1".into()], CERTIFICATE_DAYS),
            None => Ok(TlsOptions::default()),
        };
        let mut ports = ports.iter();
        let mut allocate_address = |site_index: usize| {
            let ip_address = options.sites.as_ref().map_or("127.0.0.1", |sites| &sites[site_index].ip_address);
            format!("{ip_address}:{}", ports.next().expect("count_ports counts every port"))
        };
        let mut witness = options.setup.build_witness_config()?;
        let is_store_external = !witness.endpoints.is_empty() || witness.backend != Backend::Cas;
        if !is_store_external {
            witness.endpoints = (0..WITNESS_PROCESS_COUNT).map(|_| allocate_address(RACK_NAMES.len())).collect();
        } else if options.setup.witness.witness_prefix.is_none() {
            witness.prefix = format!("twinlog-local-{:016x}", rand::random::<u64>());
        }
        witness.relays = (0..options.setup.witness_relays).map(|_| allocate_address(RACK_NAMES.len())).collect();
        witness.validate()?;
        let marker_parent = Some(PathBuf::from(MEMORY_DIRECTORY)).filter(|path| path.is_dir());
        let marker_dir = marker_parent
            .unwrap_or_else(std::env::temp_dir)
            .join(format!("twinlog-local-{:016x}", rand::random::<u64>()));

        let mut processes = Vec::new();
        let node_tls = issue_certificate("node", Role::Node)?;
        for node_id in 0..options.shape.nodes {
            let rack_index = node_id as usize % RACK_NAMES.len();
            let mut command = build_command(options, rack_index, "node", &node_tls);
            command.extend(["--config".into(), node_config_path.display().to_string()]);
            command.extend(options.setup.node_settings.iter().flat_map(|setting| ["--set".into(), setting.clone()]));
            let mut entry = ProcessEntry::new(directory, Endpoint::Node(node_id), RACK_NAMES[rack_index], command);
            entry.set_node_identity(node_id, [rack_index; PORTS_PER_NODE].map(&mut allocate_address), &marker_dir);
            processes.push(entry);
        }
        let endpoints = processes.iter().map(|entry| entry.address.clone()).collect();
        let witness_tls = issue_certificate("witness", Role::Witness)?;
        for (index, address) in (0..).zip(&witness.endpoints).filter(|_| !is_store_external) {
            let command = build_command(options, RACK_NAMES.len(), "witness", &witness_tls);
            let mut entry = ProcessEntry::new(directory, Endpoint::Witness(index), "witness", command);
            entry.address = address.clone();
            entry.set_flag("--index", index);
            entry.set_flag("--addresses", witness.endpoints.join(","));
            // The default directory needs no flag, so the command also suits release 0.1.0.
            let config = ServerConfig {
                index: index as usize,
                addresses: witness.endpoints.clone(),
                data_directory: entry.data_dir.clone(),
                marker_directory: DEFAULT_MARKER_DIRECTORY.into(),
            };
            entry.marker_file = Some(config.get_marker_path());
            processes.push(entry);
        }
        for (index, address) in (0..).zip(&witness.relays) {
            let relay_tls = issue_certificate(&format!("relay-{index}"), Role::Relay)?;
            let command = build_command(options, RACK_NAMES.len(), "witness-relay", &relay_tls);
            let mut entry = ProcessEntry::new(directory, Endpoint::Relay(index), "witness", command);
            let metrics_address = allocate_address(RACK_NAMES.len());
            entry.set_flag("--config", node_config_path.display());
            entry.set_flag("--listen-address", address);
            entry.set_flag("--metrics-address", &metrics_address);
            (entry.address, entry.metrics_address) = (address.clone(), Some(metrics_address));
            processes.push(entry);
        }
        if let Some(entry) = processes.iter().find(|entry| entry.data_dir.exists()) {
            bail!("{} exists, but {} has no {FILE_NAME}", entry.data_dir.display(), directory.display());
        }
        fs::write(&node_config_path, toml::to_string(&std::collections::BTreeMap::from([("witness", &witness)]))?)?;
        Ok(Self {
            version: FORMAT_VERSION,
            endpoints,
            witness_endpoints: witness.endpoints.clone(),
            shape: options.shape.clone(),
            tls: issue_certificate("operator", Role::Operator)?,
            witness,
            marker_dir,
            processes,
            faults: Vec::new(),
            setup_fingerprint: options.setup.compute_fingerprint(),
            next_fault_id: 1,
            is_initialized: false,
        })
    }

    /// Returns the process of `endpoint`. An external store has none.
    pub fn find_process(&self, endpoint: Endpoint) -> Option<&ProcessEntry> {
        self.processes.binary_search_by_key(&endpoint, |entry| entry.endpoint).ok().map(|index| &self.processes[index])
    }

    /// Adds a node with the settings of another one in `rack`, and returns its index in `processes`. A new rack has the
    /// settings of rack-b.
    pub(super) fn add_node(&mut self, directory: &Path, rack: &str, ports: &[u16]) -> Result<usize> {
        let template_rack = if RACK_NAMES.contains(&rack) { rack } else { RACK_NAMES[1] };
        let template = self.processes.iter().find(|entry| entry.rack == template_rack);
        let template = template.with_context(|| format!("the cluster has no node in rack {template_rack:?}"))?;
        let ip_address = template.address.rsplit_once(':').map_or("", |(ip_address, _)| ip_address);
        let addresses = [0, 1, 2].map(|index| format!("{ip_address}:{}", ports[index]));
        let node_id = self.shape.nodes;
        let mut entry = ProcessEntry::new(directory, Endpoint::Node(node_id), rack, template.command.clone());
        entry.set_node_identity(node_id, addresses, &self.marker_dir);
        self.endpoints.push(entry.address.clone());
        self.processes.insert(node_id as usize, entry);
        self.shape.nodes += 1;
        Ok(node_id as usize)
    }

    /// Returns true if the store is etcd, S3 or a CAS service that this cluster did not start.
    pub fn is_store_external(&self) -> bool {
        self.find_process(Endpoint::Witness(0)).is_none()
    }
}

/// Returns the part of a command line that all processes of one kind at one site share.
fn build_command(options: &ClusterOptions, site_index: usize, subcommand: &str, tls: &TlsOptions) -> Vec<String> {
    let mut command = options.sites.as_ref().map_or_else(Vec::new, |sites| sites[site_index].command_prefix.clone());
    command.extend([options.program.display().to_string(), subcommand.into()]);
    command.extend(options.sites.as_ref().map(|_| "--insecure".into()));
    if options.sites.as_ref().is_none_or(|sites| sites[site_index].injects_faults) {
        // `ProcessEntry::new` sets the path.
        command.extend([FAULT_FILE_FLAG.into(), String::new()]);
    }
    command.extend(list_tls_arguments(tls));
    command
}

pub(crate) fn list_tls_arguments(tls: &TlsOptions) -> impl Iterator<Item = String> {
    let flags = [("--tls-ca", &tls.ca), ("--tls-cert", &tls.cert), ("--tls-key", &tls.key)];
    flags.into_iter().filter_map(|(flag, path)| Some([flag.into(), path.as_ref()?.display().to_string()])).flatten()
}

impl ProcessEntry {
    fn new(directory: &Path, endpoint: Endpoint, rack: &str, command: Vec<String>) -> Self {
        let name = match endpoint {
            Endpoint::Node(node_id) => format!("node-{node_id}"),
            Endpoint::Witness(index) => format!("witness-{index}"),
            Endpoint::Relay(index) => format!("relay-{index}"),
            Endpoint::Clients => unreachable!("clients are not a process of the cluster"),
        };
        let (data_dir, fault_file) = (directory.join(&name), directory.join(format!("faults/{name}.json")));
        let mut entry = Self {
            endpoint,
            rack: rack.to_owned(),
            address: String::new(),
            peer_address: None,
            metrics_address: None,
            pid: None,
            data_dir: data_dir.clone(),
            log_file: directory.join(format!("logs/{name}.log")),
            fault_file: fault_file.clone(),
            marker_file: None,
            name,
            command,
            start_ticks: 0,
            may_exit: false,
            is_stopping: false,
            is_paused: false,
            failed_flush_count: 0,
        };
        if !matches!(endpoint, Endpoint::Relay(_)) {
            entry.set_flag("--data-dir", data_dir.display());
        }
        if entry.reads_fault_file() {
            entry.set_flag(FAULT_FILE_FLAG, fault_file.display());
        }
        entry
    }

    pub(super) fn reads_fault_file(&self) -> bool {
        self.command.iter().any(|argument| argument == FAULT_FILE_FLAG)
    }

    fn set_node_identity(&mut self, node_id: u32, addresses: [String; PORTS_PER_NODE], marker_dir: &Path) {
        let [address, peer_address, metrics_address] = addresses;
        let marker_file = marker_dir.join(format!("{}.marker", self.name));
        self.set_flag("--node-id", node_id);
        self.set_flag("--rack", self.rack.clone());
        self.set_flag("--client-address", &address);
        self.set_flag("--peer-address", &peer_address);
        self.set_flag("--metrics-address", &metrics_address);
        self.set_flag("--marker-file", marker_file.display());
        (self.address, self.peer_address, self.metrics_address) = (address, Some(peer_address), Some(metrics_address));
        self.marker_file = Some(marker_file);
    }

    fn set_flag(&mut self, flag: &str, value: impl ToString) {
        match self.command.iter().position(|argument| argument == flag) {
            Some(index) => self.command[index + 1] = value.to_string(),
            None => self.command.extend([flag.to_owned(), value.to_string()]),
        }
    }

    /// Returns the handle of the process, if it runs or is paused.
    pub fn find_running_process(&self) -> Option<ProcessHandle> {
        Some(ProcessHandle { pid: self.pid?, start_ticks: self.start_ticks }).filter(|handle| handle.is_running())
    }

    pub(super) fn set_process(&mut self, handle: Option<ProcessHandle>) {
        self.pid = handle.map(|handle| handle.pid);
        self.start_ticks = handle.map_or(0, |handle| handle.start_ticks);
        (self.may_exit, self.is_stopping, self.is_paused) = (false, false, false);
    }

    /// Returns a message with the last `line_count` lines of the process's log.
    pub fn describe_log(&self, line_count: usize) -> String {
        let log = String::from_utf8_lossy(&fs::read(&self.log_file).unwrap_or_default()).into_owned();
        let lines: Vec<_> = log.lines().collect();
        format!(
            "{} ends with:\n  {}",
            self.log_file.display(),
            lines[lines.len().saturating_sub(line_count)..].join("\n  ")
        )
    }

    pub(super) fn describe_exit(&self) -> String {
        format!("{} has exited. {}", self.name, self.describe_log(5))
    }
}

pub(super) fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
