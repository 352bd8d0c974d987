//! A trim, retention or a new node ends a full disk. No test here gives a disk more space.

use std::time::Duration;

use twinlog_client::Client;
use twinlog_cluster::{ClusterStatus, NodeSummary};
use twinlog_proto::v1::{
    AppendRequest, CommitCursorRequest, ErrorCode, GetRequest, NewRecord, ReadRequest, TrimRequest,
};
use twinlog_tools::wait::wait_until;

use crate::capacity::small_disk::{SmallDisk, run_in_mount_namespace};
use crate::support::{CONDITION_TIMEOUT, TestCluster, create_options};

const RECORD_BYTES: usize = 128 << 10;
const RECORDS_PER_MIB: u64 = 8;

async fn start_cluster(node_count: u32, group_count: u32, extra_settings: &[&str]) -> (TestCluster, Client) {
    let settings = [
        "storage.min_free_disk_mb=32",
        "storage.checkpoint_mb=8",
        // A busy machine alone must not make a node suspect its peer.
        "shard.fence_timeout=1s",
        "shard.campaign_timeout=1500ms",
        "shard.disk_stall_timeout=2s",
        "shard.link_timeout=2s",
    ];
    let mut options = create_options(node_count, group_count, Default::default());
    options.setup.node_settings = settings.iter().chain(extra_settings).map(ToString::to_string).collect();
    let cluster = TestCluster::start_with_options(&options).await;
    let client = cluster.connect_client().await;
    // The oldest record of each group is the latest of its key, so it must outlive every trim.
    for group in 0..group_count {
        let request = AppendRequest { group: Some(group), ..AppendRequest::new([NewRecord::put("account", "100")]) };
        client.append(request).await.unwrap();
    }
    (cluster, client)
}

/// Appends `size_mib` to each of `groups` in turn. Returns false if a full disk refuses any.
async fn append_records(client: &Client, groups: &[u32], size_mib: u64) -> bool {
    for _ in 0..size_mib {
        for &group in groups {
            let records = (0..RECORDS_PER_MIB).map(|_| NewRecord::put("", vec![7; RECORD_BYTES]));
            if let Err(error) = client.append(AppendRequest { group: Some(group), ..AppendRequest::new(records) }).await
            {
                assert_eq!(error.code(), ErrorCode::DiskFull, "{error}");
                return false;
            }
        }
    }
    true
}

/// Appends until both disks of a two-node cluster stay full. A disk first regains the space of its WAL.
async fn fill_both_disks(cluster: &TestCluster, client: &Client, group_count: u32) {
    let groups: Vec<u32> = (0..group_count).collect();
    // A follower that has stopped receiving may have a little space left, and not enough to catch up.
    let lacks_space = |status: &ClusterStatus, node: &NodeSummary| {
        let remark = format!("node {}: disk full", node.node_id);
        node.is_disk_full || status.single_copy_groups.iter().any(|group| group.remark.contains(&remark))
    };
    let are_full = |status: ClusterStatus| status.nodes.iter().all(|node| lacks_space(&status, node));
    let mut refusal_count = 0;
    let stays_full = async || {
        refusal_count = if append_records(client, &groups, 1).await { 0 } else { refusal_count + 1 };
        if refusal_count > 0 {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        refusal_count >= 8 && cluster.get_status().await.is_ok_and(are_full)
    };
    wait_until("both disks to stay full", CONDITION_TIMEOUT, stays_full).await.unwrap();
}

/// Trims each group, except for its last `kept_mib`.
async fn trim_groups(client: &Client, group_count: u32, kept_mib: u64) {
    for group in 0..group_count {
        let reply = client.read(ReadRequest { group, max_records: 1, ..ReadRequest::default() }).await.unwrap();
        let before_offset = reply.end_offset - kept_mib * RECORDS_PER_MIB;
        client.trim(TrimRequest { group, before_offset, ..TrimRequest::default() }).await.unwrap();
    }
}

fn print_status(cluster: &TestCluster) -> String {
    String::from_utf8(cluster.run_command(&["cluster", "status"]).stdout).unwrap()
}

async fn wait_for_full_node_1(cluster: &TestCluster) {
    let is_full = |status: &ClusterStatus| {
        let remarks = status.single_copy_groups.iter().map(|group| &group.remark);
        status.groups.paired == 0 && remarks.filter(|remark| remark.contains("node 1: disk full")).count() == 2
    };
    cluster.wait_for_status("both groups to lack the space of node 1", is_full).await;
}

async fn count_elections(cluster: &TestCluster) -> u64 {
    let mut election_count = 0;
    for address in &cluster.get_layout().endpoints {
        election_count +=
            cluster.create_admin_client().get_node_status(address).await.unwrap().counters["elections_won"];
    }
    election_count
}

/// Waits until no disk is full, and asserts that each group commits on two copies and has kept its key.
async fn assert_recovery(cluster: &TestCluster, client: &Client, group_count: u32) {
    let has_recovered = |status: &ClusterStatus| {
        status.is_fully_paired() && status.moving_group_count == 0 && status.nodes.iter().all(|node| !node.is_disk_full)
    };
    cluster.wait_for_status("every group to be paired, and no disk to be full", has_recovered).await;
    for group in 0..group_count {
        let request = AppendRequest { group: Some(group), ..AppendRequest::new([NewRecord::put("probe", "")]) };
        let has_two_copies = async || client.append(request.clone()).await.is_ok_and(|reply| reply.copies == 2);
        wait_until("an append on two copies", CONDITION_TIMEOUT, has_two_copies).await.unwrap();
        let reply = client.get(GetRequest { group: Some(group), ..GetRequest::new(["account"]) }).await.unwrap();
        assert_eq!(
            reply.results[0].record.as_ref().map(|record| &record.value[..]),
            Some(&b"100"[..]),
            "group {group}"
        );
    }
    assert_eq!(cluster.take_unexpected_exits(), Vec::<String>::new());
}

#[test]
fn full_disks_accept_the_commit_that_lets_a_trim_pass_a_holding_cursor() {
    run_in_mount_namespace("full_disks::full_disks_accept_the_commit_that_lets_a_trim_pass_a_holding_cursor", async {
        let (cluster, client) = start_cluster(2, 1, &[]).await;
        let _disks = [SmallDisk::mount(&cluster, 0, 140).await, SmallDisk::mount(&cluster, 1, 140).await];
        let commit = CommitCursorRequest { name: "backup".into(), holding: true, ..Default::default() };
        client.commit_cursor(commit.clone()).await.unwrap();
        fill_both_disks(&cluster, &client, 1).await;
        let error = client.trim(TrimRequest { before_offset: 1, ..Default::default() }).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::HeldByCursor, "{error}");
        let plain_commit = CommitCursorRequest { name: "billing".into(), ..Default::default() };
        assert_eq!(client.commit_cursor(plain_commit).await.unwrap_err().code(), ErrorCode::DiskFull);
        let offset = client.get_offset_range(0).await.unwrap().end;
        client.commit_cursor(CommitCursorRequest { offset, ..commit }).await.unwrap();
        trim_groups(&client, 1, 1).await;
        assert_recovery(&cluster, &client, 1).await;
    });
}

#[test]
fn trim_frees_a_full_follower_that_is_behind() {
    run_in_mount_namespace("full_disks::trim_frees_a_full_follower_that_is_behind", async {
        let (cluster, client) = start_cluster(2, 2, &[]).await;
        let _disk = SmallDisk::mount(&cluster, 1, 200).await;
        assert!(append_records(&client, &[0, 1], 100).await, "node 0 has space, so every append succeeds");
        wait_for_full_node_1(&cluster).await;
        assert!(print_status(&cluster).contains("disk full"));
        // What is kept exceeds the free space of node 1, which must therefore free its own records first.
        trim_groups(&client, 2, 45).await;
        assert_recovery(&cluster, &client, 2).await;
    });
}

#[test]
fn new_node_relieves_a_full_node() {
    run_in_mount_namespace("full_disks::new_node_relieves_a_full_node", async {
        let (cluster, client) = start_cluster(2, 2, &[]).await;
        let _disk = SmallDisk::mount(&cluster, 1, 200).await;
        assert!(append_records(&client, &[0, 1], 100).await);
        wait_for_full_node_1(&cluster).await;
        let node = cluster.start_extra_node("rack-b").await.unwrap();
        let output = cluster.run_command(&["cluster", "add-node", &node.address]);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert_recovery(&cluster, &client, 2).await;
    });
}

#[test]
fn trim_frees_two_disks_that_filled_in_turn() {
    run_in_mount_namespace("full_disks::trim_frees_two_disks_that_filled_in_turn", async {
        let (cluster, client) = start_cluster(2, 2, &[]).await;
        let _disks = [SmallDisk::mount(&cluster, 0, 200).await, SmallDisk::mount(&cluster, 1, 140).await];
        fill_both_disks(&cluster, &client, 2).await;
        assert!(print_status(&cluster).contains("up, disk full"));
        trim_groups(&client, 2, 0).await;
        assert_recovery(&cluster, &client, 2).await;
    });
}

#[test]
fn disks_that_fill_together_keep_their_leaders_until_retention_frees_them() {
    let test_name = "full_disks::disks_that_fill_together_keep_their_leaders_until_retention_frees_them";
    run_in_mount_namespace(test_name, async {
        const GROUP_COUNT: u32 = 16;
        let (cluster, client) = start_cluster(2, GROUP_COUNT, &[]).await;
        let _disks = [SmallDisk::mount(&cluster, 0, 200).await, SmallDisk::mount(&cluster, 1, 200).await];
        let initial_election_count = count_elections(&cluster).await;
        fill_both_disks(&cluster, &client, GROUP_COUNT).await;
        let election_count = count_elections(&cluster).await - initial_election_count;
        assert!(election_count <= 8 * u64::from(GROUP_COUNT), "{election_count} elections");

        let output = cluster.run_command(&["cluster", "retention", "--retention-size", "1MB", "--yes"]);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert_recovery(&cluster, &client, GROUP_COUNT).await;
    });
}

#[test]
fn trim_frees_disks_that_another_program_filled_while_the_nodes_were_down() {
    let test_name = "full_disks::trim_frees_disks_that_another_program_filled_while_the_nodes_were_down";
    run_in_mount_namespace(test_name, async {
        let (cluster, client) = start_cluster(2, 2, &[]).await;
        let disks = [SmallDisk::mount(&cluster, 0, 400).await, SmallDisk::mount(&cluster, 1, 400).await];
        assert!(append_records(&client, &[0, 1], 60).await);
        let stop = cluster.inject("kill --target nodes").await;
        disks.iter().for_each(SmallDisk::fill_to_last_byte);
        cluster.undo_fault(stop).await.unwrap();
        // The program also takes what the nodes free by themselves. The WAL of a burst can exceed min_free_disk_mb.
        for _ in 0..10 {
            tokio::time::sleep(Duration::from_millis(500)).await;
            disks.iter().for_each(SmallDisk::fill_to_last_byte);
        }
        let are_full = |status: &ClusterStatus| status.nodes.iter().all(|node| node.is_disk_full);
        cluster.wait_for_status("both nodes to run on full disks", are_full).await;
        assert!(!append_records(&client, &[0, 1], 1).await);
        trim_groups(&client, 2, 0).await;
        assert_recovery(&cluster, &client, 2).await;
    });
}

#[test]
fn rebuild_does_not_fill_a_healthy_node() {
    run_in_mount_namespace("full_disks::rebuild_does_not_fill_a_healthy_node", async {
        let settings = ["controller.dead_node_timeout=1s", "controller.poll_interval=200ms"];
        let (cluster, client) = start_cluster(4, 4, &settings).await;
        let _disk = SmallDisk::mount(&cluster, 1, 160).await;
        // The controller may have moved groups while node 1 was down.
        let output = cluster.run_command(&["cluster", "rebalance"]);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let metadata = cluster.create_admin_client().fetch_metadata(&cluster.get_layout().endpoints).await.unwrap();
        let is_on_node_3 = |group: &u32| metadata.groups[*group as usize].list_node_ids().any(|node_id| node_id == 3);
        assert!(append_records(&client, &(0..4).filter(is_on_node_3).collect::<Vec<_>>(), 130).await);

        let stop = cluster.inject("kill --target node:3").await;
        let is_reported = |status: &ClusterStatus| {
            let remarks = status.single_copy_groups.iter().map(|group| &group.remark);
            remarks.filter(|remark| remark.contains("no other node in the rack of node 3 has disk space")).count() == 2
        };
        cluster.wait_for_status("the impossible rebuild to be reported", is_reported).await;
        let has_warned = async || {
            let mut logs = cluster.get_layout().processes.iter().map(|process| process.describe_log(100));
            logs.any(|log| log.contains("no node of their rack has disk space"))
        };
        wait_until("the controller to decline the rebuild", CONDITION_TIMEOUT, has_warned).await.unwrap();
        let status =
            cluster.wait_for_status("the groups of node 1 to be paired", |status| status.groups.paired == 2).await;
        assert_eq!((status.nodes[1].is_disk_full, status.nodes[1].replica_count), (false, 2));

        cluster.undo_fault(stop).await.unwrap();
        assert_recovery(&cluster, &client, 4).await;
    });
}
