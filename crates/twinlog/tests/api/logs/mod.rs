//! Named logs. docs/logs.md is the specification.

mod access;
mod lifecycle;
mod operations;

use serde_json::Value;
use twinlog_cluster::ClusterStatus;
use twinlog_harness::wait::wait_until;

use crate::shell::{Shell, assert_failure};
use crate::*;

/// Runs a command with the cluster's `--dir`, and so as its operator, and returns its JSON.
#[track_caller]
fn run_as_operator(shell: &Shell, arguments: &str) -> Value {
    shell.get_json(&add_directory(shell, arguments))
}

#[track_caller]
fn assert_operator_fails(shell: &Shell, arguments: &str, expected_text: &str) {
    shell.assert_fails(&add_directory(shell, arguments), expected_text);
}

fn add_directory(shell: &Shell, arguments: &str) -> String {
    format!("{arguments} --dir {}", shell.cluster.get_directory().display())
}

async fn connect_to_log(shell: &Shell, log: &str) -> Client {
    let network = shell.cluster.get_network().clone();
    let config = ClientConfig { log: log.into(), network, timeout: CONDITION_TIMEOUT, ..Default::default() };
    Client::connect(&shell.cluster.get_layout().endpoints, config).await.unwrap()
}

/// Returns how a subscription ends, and asserts that it delivers no further record.
async fn read_until_end(replies: &mut tonic::Streaming<ReadReply>) -> Result<(), tonic::Status> {
    while let Some(reply) = replies.message().await? {
        assert_eq!(reply.records, []);
    }
    Ok(())
}
