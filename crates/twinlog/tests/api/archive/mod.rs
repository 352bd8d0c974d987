//! `twinlog archive`. docs/backup.md is the specification.

mod archiver;
mod external_tools;
mod payments;
mod restore;

use std::path::PathBuf;
use std::process::Stdio;

use serde_json::Value;
use tempfile::TempDir;
use twinlog_harness::wait::wait_until;

use self::payments::{Payment, PaymentLoad, send_payments};
use crate::shell::{Shell, assert_failure};
use crate::support::run_program;
use crate::*;

/// The directory of an archive, which outlives the clusters of a test.
struct TestArchive(TempDir);

impl TestArchive {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn get_path(&self) -> PathBuf {
        self.0.path().join("archive")
    }

    fn get_url(&self) -> String {
        format!("file://{}", self.get_path().display())
    }

    #[track_caller]
    fn run_once(&self, shell: &Shell) -> Value {
        shell.get_json(&format!("archive run --once --timeout 2m --to {}", self.get_url()))
    }

    fn get_restore_command(&self) -> String {
        format!("archive restore --from {}", self.get_url())
    }

    #[track_caller]
    fn verify_files(&self) -> Value {
        let output = run_program(&["archive", "verify", "--json", "--from", &self.get_url()]);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Restores into a new cluster of 2 nodes and `group_count` groups.
    async fn restore_cluster(&self, group_count: u32, arguments: &str) -> (Shell, Client) {
        let shell = start_target(group_count, ClusterSetup::default()).await;
        shell.get_text(format!("{} {arguments}", self.get_restore_command()).trim_end());
        let client = shell.cluster.connect_client().await;
        (shell, client)
    }
}

/// Starts a cluster of 2 nodes beside the archived one.
async fn start_target(group_count: u32, setup: ClusterSetup) -> Shell {
    Shell::new(TestCluster::start_additional(&create_options(2, group_count, setup)).await)
}

/// Returns the setup of nodes that write segments and trim them early.
fn create_small_segment_setup() -> ClusterSetup {
    let node_settings = ["shard.maintenance_interval=100ms", "storage.checkpoint_mb=1"].map(str::to_owned).into();
    ClusterSetup { node_settings, ..ClusterSetup::default() }
}

/// Starts a command that is killed when its handle is dropped.
fn start_process(mut command: std::process::Command) -> tokio::process::Child {
    command.stdout(Stdio::null()).stderr(Stdio::null());
    tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap()
}

fn format_time(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(std::time::UNIX_EPOCH + std::time::Duration::from_millis(unix_ms)).to_string()
}

async fn read_all_groups(client: &Client) -> Vec<Vec<Record>> {
    futures::future::join_all((0..client.get_group_count()).map(|group| read_log(client, group))).await
}

/// Returns the offset of the archive's cursor in `group`.
async fn get_held_offset(client: &Client, group: u32) -> Option<u64> {
    let reply = client.list_cursors(ListCursorsRequest { group, ..Default::default() }).await.unwrap();
    reply.cursors.iter().find(|cursor| cursor.holding).map(|cursor| cursor.offset)
}

/// Waits until the cursor of each group has passed the end that the group has now, and returns those ends.
async fn wait_until_archived(client: &Client) -> Vec<u64> {
    let mut end_offsets = Vec::new();
    for group in 0..client.get_group_count() {
        end_offsets.push(client.get_offset_range(group).await.unwrap().end);
    }
    for (group, end_offset) in (0..).zip(&end_offsets) {
        let is_archived = async || get_held_offset(client, group).await >= Some(*end_offset);
        wait_until("the archiver to pass an offset", CONDITION_TIMEOUT, is_archived).await.unwrap();
    }
    end_offsets
}
