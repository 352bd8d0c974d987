//! The public API and the data commands, on clusters of real processes. docs/reference/api.md is the specification.

mod access;
mod accounts;
mod backups;
mod calls;
mod clocks;
pub mod closes;
mod commands;
mod consumers;
mod cursors;
mod damage;
mod exports;
mod forwarding;
mod history;
mod imported_appends;
mod imports;
mod ledger;
mod overload;
mod request_limits;
mod retention;
mod retention_changes;
mod retries;
mod scans;
mod shell;
mod subscriptions;
mod transfer_files;
mod transfers;

use std::fmt::Debug;

use tonic::transport::Channel;
use twinlog_client::*;
use twinlog_net::ServerIdentity;
use twinlog_proto::v1::log_client::LogClient;
use twinlog_tools::local::ClusterSetup;

use crate::support::{CONDITION_TIMEOUT, TestCluster, create_options};

/// Starts 2 nodes with 2 groups and the node settings `KEY=VALUE`.
async fn start_with_settings(settings: &[&str], setup: ClusterSetup) -> TestCluster {
    let node_settings = settings.iter().map(|&setting| setting.to_owned()).collect();
    TestCluster::start_with_options(&create_options(2, 2, ClusterSetup { node_settings, ..setup })).await
}

/// Starts a cluster in which a busy machine causes no failover, for a test without faults whose client repeats no call.
async fn start_without_failover(node_count: u32, group_count: u32, settings: &[&str]) -> TestCluster {
    let timeouts = ["fence", "campaign", "disk_stall", "link"].map(|name| format!("shard.{name}_timeout=30s"));
    let node_settings = settings.iter().map(|&setting| setting.to_owned()).chain(timeouts).collect();
    let setup = ClusterSetup { node_settings, ..ClusterSetup::default() };
    TestCluster::start_with_options(&create_options(node_count, group_count, setup)).await
}

/// Returns a plain generated client of one node.
fn connect_stub(cluster: &TestCluster, node_id: u32) -> LogClient<Channel> {
    let address = &cluster.get_layout().endpoints[node_id as usize];
    LogClient::new(cluster.get_network().create_channel(address, ServerIdentity::Node).unwrap())
}

/// Returns an append to group 0.
fn create_append(records: impl IntoIterator<Item = NewRecord>) -> AppendRequest {
    AppendRequest { group: Some(0), ..AppendRequest::new(records) }
}

fn create_put(key: &str, value: impl ToString) -> AppendRequest {
    create_append([NewRecord::put(key.to_owned(), value.to_string())])
}

/// Returns a read of group 0.
fn create_read(from_offset: u64) -> ReadRequest {
    ReadRequest { from_offset, ..Default::default() }
}

/// Returns the node that leads group 0.
async fn find_leader(client: &Client) -> u32 {
    client.get(GetRequest { group: Some(0), ..GetRequest::new(["key"]) }).await.unwrap().header.unwrap().leader_node_id
}

/// Returns the version and the value of `key` in group 0.
async fn get_key(client: &Client, key: &str) -> Option<(u64, String)> {
    let mut reply = client.get(GetRequest { group: Some(0), ..GetRequest::new([key.to_owned()]) }).await.unwrap();
    reply.results.remove(0).record.map(|record| (record.offset, convert_to_text(&record.value)))
}

/// Returns the whole log of `group`.
async fn read_log(client: &Client, group: u32) -> Vec<Record> {
    let mut records = Vec::new();
    loop {
        let page = client.read(ReadRequest { group, ..create_read(records.len() as u64) }).await.unwrap();
        records.extend(page.records);
        if records.len() as u64 >= page.end_offset {
            return records;
        }
    }
}

fn convert_to_text(bytes: &[u8]) -> String {
    str::from_utf8(bytes).unwrap().to_owned()
}

fn list_values(records: &[Record]) -> Vec<String> {
    records.iter().map(|record| convert_to_text(&record.value)).collect()
}

/// Asserts that `result` is a "not applied" error with `expected_code`, and returns that error.
#[track_caller]
fn assert_refused(result: Result<impl Debug, impl Into<Error>>, expected_code: ErrorCode) -> Error {
    let error = result.map_err(Into::into).unwrap_err();
    assert_eq!((error.code(), error.outcome()), (expected_code, Outcome::NotApplied), "{error}");
    error
}

/// Asserts that `result` is an "outcome unknown" error with `expected_code`.
#[track_caller]
fn assert_unknown(result: Result<impl Debug, impl Into<Error>>, expected_code: ErrorCode) {
    let error = result.map_err(Into::into).unwrap_err();
    assert_eq!((error.code(), error.outcome()), (expected_code, Outcome::Unknown), "{error}");
}
