//! What a node logs about its replicas. docs/runbook.md describes the lines.

use std::collections::BTreeSet;

use twinlog_client::{AppendRequest, NewRecord};
use twinlog_tools::local::ClusterSetup;
use twinlog_tools::wait::wait_until;

use crate::support::{CONDITION_TIMEOUT, TestCluster, create_options};

/// Returns the lines in the log of `node_id` that contain every one of `fields`.
fn find_lines(cluster: &TestCluster, node_id: u32, fields: &[&str]) -> Vec<String> {
    let processes = &cluster.get_layout().processes;
    let process = processes.iter().find(|process| process.name == format!("node-{node_id}")).unwrap();
    let log = std::fs::read_to_string(&process.log_file).unwrap();
    log.lines().filter(|line| fields.iter().all(|field| line.contains(field))).map(str::to_owned).collect()
}

/// Returns the groups that `line` names.
fn parse_groups(line: &str) -> Vec<u32> {
    let ranges = line.split_once("groups=").unwrap().1.trim_matches('"').split(',');
    let parse_range = |range: &str| {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        first.parse().unwrap()..=last.parse().unwrap()
    };
    ranges.flat_map(parse_range).collect()
}

/// Waits until the lines of `node_id` with `fields` name `group_count` groups, and returns the number of those lines.
async fn wait_for_events(cluster: &TestCluster, node_id: u32, fields: &[&str], group_count: usize) -> usize {
    let names_every_group = async || {
        let lines = find_lines(cluster, node_id, fields);
        lines.iter().flat_map(|line| parse_groups(line)).collect::<BTreeSet<_>>().len() == group_count
    };
    wait_until(&format!("lines with {fields:?}"), CONDITION_TIMEOUT, names_every_group).await.unwrap();
    find_lines(cluster, node_id, fields).len()
}

#[tokio::test]
async fn failover_of_many_groups_is_logged_with_its_cause_in_few_lines() {
    const GROUP_COUNT: usize = 1000;
    // A busy machine alone must not start a fence, whose cause would be another one.
    let timeouts = ["fence_timeout=10s", "campaign_timeout=20s", "disk_stall_timeout=20s", "link_timeout=20s"];
    let node_settings = timeouts.map(|setting| format!("shard.{setting}")).into();
    let options = create_options(2, GROUP_COUNT as u32, ClusterSetup { node_settings, ..Default::default() });
    let cluster = TestCluster::start_with_options(&options).await;
    wait_for_events(&cluster, 0, &[r#"event="paired""#], GROUP_COUNT / 2).await;

    cluster.inject("kill --target node:1").await;
    let fields = [r#"event="fenced""#, r#"cause="the peer's process has exited""#, "peer=1"];
    let line_count = wait_for_events(&cluster, 0, &fields, GROUP_COUNT).await;
    assert!(line_count < GROUP_COUNT / 10, "{line_count} lines");
    wait_for_events(&cluster, 0, &[r#"event="elected""#, r#"cause="the witness voted""#], GROUP_COUNT / 2).await;

    cluster.heal_faults().await.unwrap();
    wait_for_events(&cluster, 0, &[r#"event="rejoined""#, "has caught up"], GROUP_COUNT).await;
    wait_for_events(&cluster, 0, &[r#"event="stepped_down""#, "handed over"], GROUP_COUNT / 2).await;
    wait_for_events(&cluster, 1, &[r#"event="elected""#, r#"cause="the peer voted""#], GROUP_COUNT / 2).await;
}

#[tokio::test]
async fn retention_trim_is_logged_with_its_limit_and_its_offsets() {
    let node_settings = ["shard.maintenance_interval=100ms", "storage.checkpoint_mb=1"].map(str::to_owned).into();
    let setup = ClusterSetup { node_settings, retention_bytes: Some(2_000_000), ..Default::default() };
    let cluster = TestCluster::start_with_options(&create_options(2, 1, setup)).await;
    let client = cluster.connect_client().await;
    let fields = [r#"event="trimmed""#, r#"cause="retention by size""#, "offsets 0.."];
    let is_logged = async || {
        client.append(AppendRequest::new([NewRecord::put("filler", vec![0; 100_000])])).await.unwrap();
        (0..2).any(|node_id| !find_lines(&cluster, node_id, &fields).is_empty())
    };
    wait_until("a trim to be logged", CONDITION_TIMEOUT, is_logged).await.unwrap();
}

#[tokio::test]
async fn requested_trim_is_logged_with_its_offsets() {
    let cluster = TestCluster::start(2, 1).await;
    let client = cluster.connect_client().await;
    client.append(AppendRequest::new(["a", "b", "c"].map(|key| NewRecord::put(key, "value")))).await.unwrap();
    assert!(cluster.run_command(&["trim", "--group", "0", "--before", "2"]).status.success());
    let fields = [r#"event="trimmed""#, r#"cause="a call of Trim""#, "offsets 0..2"];
    let is_logged = async || (0..2).any(|node_id| !find_lines(&cluster, node_id, &fields).is_empty());
    wait_until("the trim to be logged", CONDITION_TIMEOUT, is_logged).await.unwrap();
}

#[tokio::test]
async fn ordinary_events_log_no_advice_to_recover_and_no_reboot() {
    let cluster = TestCluster::start(4, 8).await;
    let cut = cluster.inject("cut --from rack-a --to rack-b").await;
    let find_all_lines = |text| (0..4).flat_map(|node_id| find_lines(&cluster, node_id, &[text])).collect::<Vec<_>>();
    let is_fenced = async || !find_all_lines("the peer has fenced this replica").is_empty();
    wait_until("a replica to be fenced", CONDITION_TIMEOUT, is_fenced).await.unwrap();
    cluster.undo_fault(cut).await.unwrap();
    cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    assert!(cluster.run_command(&["cluster", "drain-node", "2"]).status.success());
    for text in ["forced recovery", "after a reboot", "rebuild"] {
        assert_eq!(find_all_lines(text), Vec::<String>::new());
    }
}
