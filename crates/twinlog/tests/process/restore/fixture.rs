//! The commands that use one backup.

use std::process::{Output, Stdio};

use serde_json::Value;
use tempfile::TempDir;
use tokio::process::{Child, Command};
use twinlog_tools::local::ClusterSetup;

use crate::support::{PROGRAM, TestCluster, create_options};

pub struct TestBackup {
    pub url: String,
    pub environment: Vec<(&'static str, String)>,
}

/// Starts a cluster that rejects clients until it is restored.
pub async fn start_locked_cluster(group_count: u32) -> TestCluster {
    let setup = ClusterSetup { for_restore: true, ..Default::default() };
    TestCluster::start_with_options(&create_options(2, group_count, setup)).await
}

impl TestBackup {
    pub fn new_in_directory(directory: &TempDir) -> Self {
        Self { url: directory.path().display().to_string(), environment: Vec::new() }
    }

    fn start_command(&self, cluster: &TestCluster, arguments: &[&str], options: &[&str]) -> Child {
        let mut command = Command::new(PROGRAM);
        command.arg("backup").args(arguments).arg(&self.url).args(options).arg("--json");
        command.arg("--dir").arg(cluster.get_directory()).env_clear().envs(self.environment.clone());
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
    }

    pub fn start_copy(&self, cluster: &TestCluster, options: &[&str]) -> Child {
        self.start_command(cluster, &["run", "--to"], options)
    }

    pub async fn copy_once(&self, cluster: &TestCluster) {
        wait_for_report(self.start_copy(cluster, &["--once", "--timeout", "120s"])).await;
    }

    pub fn start_restore(&self, cluster: &TestCluster, options: &[&str]) -> Child {
        self.start_command(cluster, &["restore", "--from"], options)
    }
}

/// Returns the JSON output of a command that must succeed.
pub async fn wait_for_report(process: Child) -> Value {
    let Output { status, stdout, stderr } = process.wait_with_output().await.unwrap();
    assert!(status.success(), "{}", String::from_utf8_lossy(&stderr));
    serde_json::from_slice(&stdout).unwrap()
}

pub async fn assert_failure(process: Child, expected_message: &str) {
    let Output { status, stderr, .. } = process.wait_with_output().await.unwrap();
    let message = String::from_utf8_lossy(&stderr);
    assert!(
        !status.success() && message.contains(expected_message),
        "{status}: {message}, expected {expected_message}"
    );
}
