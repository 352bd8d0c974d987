//! A cluster of real processes for one test.

mod minio;
mod permits;

use std::ops::Deref;
use std::process::{Command, Output};
use std::time::Duration;

use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use twinlog_client::{Client, ClientConfig, ReadRequest, Record};
use twinlog_cluster::ClusterStatus;
use twinlog_tools::local::{ClusterOptions, ClusterSetup, LocalCluster, Ownership, create_temporary_directory};
use twinlog_tools::wait::wait_until;
use twinlog_tools::workload::{ClusterShape, FaultSpec};

pub use self::minio::MinioServer;
use self::permits::{TestPermit, acquire_test_permit};

/// The binary under test.
pub const PROGRAM: &str = env!("CARGO_BIN_EXE_twinlog");
/// Bounds each wait for a condition. It is long, because it only ends a test that has failed.
pub const CONDITION_TIMEOUT: Duration = Duration::from_secs(120);

/// A local cluster in a temporary directory. Dropping it kills the processes and deletes the directory.
pub struct TestCluster {
    cluster: LocalCluster,
    _directory: TempDir,
    _permit: TestPermit,
}

/// Returns the options of a loopback cluster.
pub fn create_options(nodes: u32, groups: u32, setup: ClusterSetup) -> ClusterOptions {
    let shape = ClusterShape { nodes, groups, witness_delay_ms: 0.0 };
    ClusterOptions { program: PROGRAM.into(), shape, setup, sites: None }
}

/// Runs the binary to its end.
pub fn run_program(arguments: &[&str]) -> Output {
    Command::new(PROGRAM).args(arguments).env_remove("TWINLOG_ENDPOINTS").output().unwrap()
}

pub async fn fetch_http_page(address: &str, path: &str) -> std::io::Result<String> {
    let mut socket = TcpStream::connect(address).await?;
    let request = format!("GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n");
    socket.write_all(request.as_bytes()).await?;
    let mut response = String::new();
    socket.read_to_string(&mut response).await?;
    Ok(response)
}

/// Set in the process that runs inside the namespace.
const NAMESPACE_VARIABLE: &str = "TWINLOG_TEST_IN_MOUNT_NAMESPACE";

/// Runs the test `test_name` again in a private mount namespace, where this call runs `scenario`.
///
/// Without root it needs a user namespace. If the system allows neither, the test fails.
pub fn run_in_mount_namespace(test_name: &str, scenario: impl Future<Output = ()>) {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        tokio::runtime::Runtime::new().unwrap().block_on(scenario);
        return;
    }
    let has_mount_privilege =
        Command::new("unshare").args(["--mount", "true"]).output().expect("the test needs unshare").status.success();
    let mut command = Command::new("unshare");
    if !has_mount_privilege {
        command.arg("--map-root-user");
    }
    command.arg("--mount").arg(std::env::current_exe().unwrap()).arg(test_name);
    let output = command.env(NAMESPACE_VARIABLE, "1").output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(
        output.status.success() && stdout.contains("1 passed"),
        "{test_name} failed in its mount namespace, which needs root or unprivileged user namespaces:\n{stdout}\n{stderr}"
    );
}

impl TestCluster {
    /// Starts a cluster with default settings, and waits until every group is paired.
    pub async fn start(node_count: u32, group_count: u32) -> Self {
        Self::start_with(
            ClusterShape { nodes: node_count, groups: group_count, witness_delay_ms: 0.0 },
            ClusterSetup::default(),
        )
        .await
    }

    pub async fn start_with(shape: ClusterShape, setup: ClusterSetup) -> Self {
        Self::start_with_options(&ClusterOptions { shape, ..create_options(0, 0, setup) }).await
    }

    pub async fn start_with_options(options: &ClusterOptions) -> Self {
        let permit = acquire_test_permit().await;
        let directory = create_temporary_directory().unwrap();
        let cluster = LocalCluster::start_cluster(directory.path(), options, Ownership::Owned).await.unwrap();
        Self { cluster, _directory: directory, _permit: permit }
    }

    /// Connects a client whose calls time out after [`CONDITION_TIMEOUT`].
    pub async fn connect_client(&self) -> Client {
        let config =
            ClientConfig { network: self.get_network().clone(), timeout: CONDITION_TIMEOUT, ..Default::default() };
        Client::connect(&self.get_layout().endpoints, config).await.unwrap()
    }

    /// Injects the fault that `arguments` describe as for `local fault`, and returns its ID.
    pub async fn inject(&self, arguments: &str) -> u64 {
        let spec = FaultSpec::parse_arguments(arguments).unwrap();
        self.inject_fault(self.resolve_fault(&spec, 0).unwrap()).await.unwrap()
    }

    /// Waits until the cluster's status meets `is_expected`, and returns that status.
    pub async fn wait_for_status(
        &self,
        description: &str,
        is_expected: impl Fn(&ClusterStatus) -> bool,
    ) -> ClusterStatus {
        let mut last_status = None;
        let result = wait_until(description, CONDITION_TIMEOUT, async || {
            last_status = self.get_status().await.ok();
            last_status.as_ref().is_some_and(&is_expected)
        });
        result.await.unwrap_or_else(|error| panic!("{error}: {last_status:?}"));
        last_status.unwrap()
    }

    /// Returns whether `/readyz` of a node succeeds.
    pub async fn is_node_ready(&self, node_id: usize) -> bool {
        self.fetch_monitoring_page(node_id, "/readyz").await.starts_with("HTTP/1.1 200")
    }

    /// Returns the whole HTTP response of a node's monitoring endpoint at `path`.
    pub async fn fetch_monitoring_page(&self, node_id: usize, path: &str) -> String {
        let address = self.get_layout().processes[node_id].metrics_address.clone().unwrap();
        fetch_http_page(&address, path).await.unwrap()
    }

    /// Runs the binary with `arguments` and this cluster's `--dir`.
    pub fn run_command(&self, arguments: &[&str]) -> Output {
        run_program(&[arguments, &["--dir", self.get_directory().to_str().unwrap()]].concat())
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for entry in &self.get_layout().processes {
                eprintln!("{}", entry.describe_log(25));
            }
        }
    }
}

/// Returns the records of `group` from its trim point on.
pub async fn read_retained_records(client: &Client, group: u32) -> Vec<Record> {
    let (mut offsets, mut records) = (client.get_offset_range(group).await.unwrap(), Vec::new());
    while !offsets.is_empty() {
        let page = client.read(ReadRequest { group, from_offset: offsets.start, ..Default::default() }).await.unwrap();
        offsets.start += page.records.len() as u64;
        records.extend(page.records);
    }
    records
}
