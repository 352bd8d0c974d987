//! Damaged blocks and missing files: what is repaired, what the status says meanwhile, and what fails if nothing can be.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use twinlog_cluster::LostRecords;
use twinlog_tools::wait::wait_until;

use crate::api::*;

const RECORD_COUNT: u64 = 60;
/// The latest record of the key "damaged".
const DAMAGED_OFFSET: u64 = 10;
/// The tests wipe a node of a paired group, so a busy machine alone must not make that node fence its peer.
const SETTINGS: [&str; 6] = [
    "storage.small_files=true",
    "storage.scrub_interval=1s",
    "shard.fence_timeout=10s",
    "shard.campaign_timeout=20s",
    "shard.disk_stall_timeout=20s",
    "shard.link_timeout=20s",
];

/// Returns a value that is larger than a block, so that each record has a block of its own.
fn format_value(offset: u64) -> String {
    format!("value-{offset:04}-").repeat(1000)
}

async fn start_cluster() -> (TestCluster, Client) {
    let cluster = start_with_settings(&SETTINGS, ClusterSetup::default()).await;
    let client = cluster.connect_client().await;
    (cluster, client)
}

/// Stops a node gracefully, waits until its process has exited, and returns the ID of the fault.
async fn stop_node(cluster: &TestCluster, node_id: usize) -> u64 {
    let process = cluster.read_state().unwrap().processes[node_id].find_running_process().unwrap();
    let fault_id = cluster.inject(&format!("stop --target node:{node_id}")).await;
    wait_until("the node to exit", CONDITION_TIMEOUT, async || !process.is_running()).await.unwrap();
    fault_id
}

async fn get_repair_count(cluster: &TestCluster, node_id: usize) -> u64 {
    let response = cluster.fetch_monitoring_page(node_id, "/metrics").await;
    let line = response.lines().find(|line| line.starts_with("twinlog_storage_repairs")).unwrap();
    line.rsplit(' ').next().unwrap().parse().unwrap()
}

async fn append_records(client: &Client) {
    for offset in 0..RECORD_COUNT {
        let key = match offset {
            0 => "intact",
            1 | DAMAGED_OFFSET => "damaged",
            _ => "filler",
        };
        client.append(create_put(key, format_value(offset))).await.unwrap();
    }
}

fn list_files(cluster: &TestCluster, node_id: u32, suffix: &str) -> Vec<PathBuf> {
    let node = cluster.get_layout().processes.iter().find(|process| process.name == format!("node-{node_id}")).unwrap();
    let paths = fs::read_dir(&node.data_dir).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.to_string_lossy().ends_with(suffix)).collect()
}

fn delete_files(cluster: &TestCluster, node_id: u32, suffix: &str) {
    let paths = list_files(cluster, node_id, suffix);
    assert!(!paths.is_empty(), "no file name ends with {suffix:?}");
    // A running node may have deleted the file itself.
    paths.into_iter().for_each(|path| drop(fs::remove_file(path)));
}

/// Returns the data files of a node that hold the record at `offset`, and its position in each.
fn find_record(cluster: &TestCluster, node_id: u32, offset: u64) -> Vec<(PathBuf, usize)> {
    let value = format_value(offset).into_bytes();
    let find_value = |path: PathBuf| {
        let position = fs::read(&path).ok()?.windows(value.len()).position(|window| window == value)?;
        Some((path, position))
    };
    list_files(cluster, node_id, ".data").into_iter().filter_map(find_value).collect()
}

async fn wait_for_segment(cluster: &TestCluster, node_id: u32, offset: u64) {
    let is_in_segment = async || !find_record(cluster, node_id, offset).is_empty();
    wait_until("a checkpoint to write the record", CONDITION_TIMEOUT, is_in_segment).await.unwrap();
}

/// Waits until a restart of the node would need the segment with [`DAMAGED_OFFSET`], and no longer the WAL.
async fn wait_for_durable_segment(cluster: &TestCluster, client: &Client, node_id: u32) {
    wait_for_segment(cluster, node_id, DAMAGED_OFFSET).await;
    // The first new manifest may have been started before that checkpoint, and the second before its end.
    let mut manifests = Vec::new();
    let is_published = async || {
        client.append(AppendRequest { group: Some(1), ..create_put("filler", format_value(0)) }).await.unwrap();
        manifests.push(fs::read(&list_files(cluster, node_id, "manifest")[0]).unwrap());
        manifests.dedup();
        manifests.len() > 3
    };
    wait_until("three further manifests", CONDITION_TIMEOUT, is_published).await.unwrap();
}

fn flip_value_bit(cluster: &TestCluster, node_id: u32, offset: u64) {
    for (path, position) in find_record(cluster, node_id, offset) {
        if let Ok(file) = fs::File::options().write(true).open(&path) {
            file.write_all_at(&[format_value(offset).as_bytes()[0] ^ 1], position as u64).unwrap();
        }
    }
}

/// Flips a bit in the record at `offset` on a node whose peer is down, and waits until the node knows.
async fn damage_record(cluster: &TestCluster, node_id: u32, offset: u64) {
    // A merge can replace the file, so the bit is flipped in every copy until the node reports it.
    let is_damaged = async || {
        flip_value_bit(cluster, node_id, offset);
        cluster.get_status().await.is_ok_and(|status| status.nodes[node_id as usize].damaged_replica_count > 0)
    };
    wait_until("the scrub to find the damage", CONDITION_TIMEOUT, is_damaged).await.unwrap();
}

fn run_command(cluster: &TestCluster, arguments: &str) -> (bool, String) {
    let output = tokio::task::block_in_place(|| cluster.run_command(&arguments.split(' ').collect::<Vec<_>>()));
    (output.status.success(), convert_to_text(&[output.stdout, output.stderr].concat()))
}

async fn assert_readable(client: &Client, offsets: Range<u64>) {
    let mut offset = offsets.start;
    while offset < offsets.end {
        let request = ReadRequest { max_records: (offsets.end - offset) as u32, ..create_read(offset) };
        let values = list_values(&client.read(request).await.unwrap().records);
        assert!(!values.is_empty(), "the read from offset {offset} returns no record");
        for value in values {
            assert!(value == format_value(offset), "the record at offset {offset} differs");
            offset += 1;
        }
    }
}

/// Asserts that the group serves everything but the record at [`DAMAGED_OFFSET`] and its key.
async fn assert_only_damaged_record_fails(client: &Client) {
    let error = assert_refused(client.read(create_read(DAMAGED_OFFSET)).await, ErrorCode::DataDamaged);
    assert!(error.message.contains("offsets 10..11"), "{error}");
    assert_readable(client, 0..DAMAGED_OFFSET).await;
    assert_readable(client, DAMAGED_OFFSET + 1..RECORD_COUNT).await;
    assert_damaged_key_is_refused(client).await;
}

async fn assert_damaged_key_is_refused(client: &Client) {
    let get = GetRequest { group: Some(0), ..GetRequest::new(["damaged"]) };
    assert_refused(client.get(get).await, ErrorCode::DataDamaged);
    let addition = create_append([NewRecord::add_to_balance("damaged", 1, None)]);
    assert_refused(client.append(addition).await, ErrorCode::DataDamaged);
    let creation = AppendRequest { conditions: vec![Condition::require_absent("damaged")], ..create_put("other", 1) };
    assert_refused(client.append(creation).await, ErrorCode::DataDamaged);
    assert_eq!(get_key(client, "intact").await, Some((0, format_value(0))));
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_only_copy_gets_a_second_copy_and_only_the_damaged_record_fails() {
    let (cluster, client) = start_cluster().await;
    cluster.inject("kill --target node:1").await;
    append_records(&client).await;
    damage_record(&cluster, 0, DAMAGED_OFFSET).await;
    cluster.heal_faults().await.unwrap();
    let status = cluster.wait_for_status("every group to be paired", |status| status.is_fully_paired()).await;
    assert_eq!(status.lost_records, [LostRecords { group: 0, offsets: DAMAGED_OFFSET..DAMAGED_OFFSET + 1 }]);
    assert_only_damaged_record_fails(&client).await;
    let (is_complete, output) = run_command(&cluster, "scan --group 0");
    assert!(!is_complete && output.contains("offsets 10..11"), "{output}");
    let (is_complete, output) = run_command(&cluster, "scan --group 0 --allow-lost-keys");
    assert!(is_complete && output.contains("group 0: 2 keys") && !output.contains("damaged"));

    // The second copy serves alone, and then passes the loss on to a third.
    cluster.inject("wipe --target node:0").await;
    assert_only_damaged_record_fails(&client).await;
    cluster.heal_faults().await.unwrap();
    cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    client.trim(TrimRequest { before_offset: RECORD_COUNT, ..Default::default() }).await.unwrap();
    cluster.inject("kill --target node:1").await;
    assert_damaged_key_is_refused(&client).await;

    client.append(create_put("damaged", "rewritten")).await.unwrap();
    assert_eq!(get_key(&client, "damaged").await, Some((RECORD_COUNT, "rewritten".to_owned())));
    let is_scanned = async || run_command(&cluster, "scan --group 0").0;
    wait_until("a scan to succeed", CONDITION_TIMEOUT, is_scanned).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn accepted_loss_lets_scans_omit_only_its_keys() {
    let (cluster, client) = start_cluster().await;
    cluster.inject("kill --target node:1").await;
    append_records(&client).await;
    let accept_loss = |offsets: &str| run_command(&cluster, &format!("accept-loss --group 0 --offsets {offsets}"));
    let (is_accepted, output) = accept_loss("10..11");
    assert!(!is_accepted && output.contains("no lost range"), "{output}");
    wait_for_segment(&cluster, 0, DAMAGED_OFFSET).await;
    let is_damaged = async || {
        [0, DAMAGED_OFFSET].into_iter().for_each(|offset| flip_value_bit(&cluster, 0, offset));
        cluster.get_status().await.is_ok_and(|status| status.nodes[0].damaged_replica_count > 0)
    };
    wait_until("the scrub to find the damage", CONDITION_TIMEOUT, is_damaged).await.unwrap();
    cluster.heal_faults().await.unwrap();
    cluster.wait_for_status("both losses", |status| status.is_fully_paired() && status.lost_records.len() == 2).await;
    let (is_accepted, output) = accept_loss("0..11");
    assert!(!is_accepted && output.contains("no lost range"), "{output}");

    wait_until("the first loss to be final", CONDITION_TIMEOUT, async || accept_loss("0..1").0).await.unwrap();
    let (is_complete, output) = run_command(&cluster, "scan --all --summary");
    assert!(!is_complete && output.contains("offsets 10..11"), "{output}");
    wait_until("the second loss to be final", CONDITION_TIMEOUT, async || accept_loss("10..11").0).await.unwrap();
    for command in ["scan --all --summary", "hold list", "credits rejected", "accept-loss --group 0 --offsets 10..11"] {
        let (is_complete, output) = run_command(&cluster, command);
        assert!(is_complete, "{command}: {output}");
    }

    // The other replica has the same state, and only scans omit the keys.
    cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    cluster.inject("wipe --target node:0").await;
    let get = GetRequest { group: Some(0), ..GetRequest::new(["damaged"]) };
    assert_refused(client.get(get).await, ErrorCode::DataDamaged);
    let (is_complete, output) = run_command(&cluster, "scan --group 0");
    assert!(is_complete && output.contains("group 0: 1 keys"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_that_are_damaged_in_different_blocks_lose_nothing() {
    let (cluster, client) = start_cluster().await;
    append_records(&client).await;
    wait_for_segment(&cluster, 1, DAMAGED_OFFSET + 1).await;
    wait_for_durable_segment(&cluster, &client, 1).await;
    stop_node(&cluster, 1).await;
    flip_value_bit(&cluster, 1, DAMAGED_OFFSET + 1);
    damage_record(&cluster, 0, DAMAGED_OFFSET).await;
    cluster.heal_faults().await.unwrap();
    cluster.wait_for_status("node 1 to answer", |status| status.nodes[1].replica_count == 2).await;
    let is_repaired = async || get_repair_count(&cluster, 1).await > 0;
    wait_until("node 1 to be repaired", CONDITION_TIMEOUT, is_repaired).await.unwrap();
    let status = cluster.wait_for_status("every group to be paired", |status| status.is_fully_paired()).await;
    assert_eq!(status.lost_records, []);
    assert_readable(&client, 0..RECORD_COUNT).await;
    cluster.inject("wipe --target node:0").await;
    assert_readable(&client, 0..RECORD_COUNT).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_without_its_data_files_is_no_copy_until_it_is_repaired() {
    let (cluster, client) = start_cluster().await;
    append_records(&client).await;
    wait_for_durable_segment(&cluster, &client, 1).await;
    let stop = stop_node(&cluster, 1).await;
    delete_files(&cluster, 1, ".data");
    // The WAL and the replication work, but no repair can end.
    let slow_files = cluster.inject("slow_disk --data-files --target node:1 --delay-ms 8000").await;
    cluster.undo_fault(stop).await.unwrap();
    let status = cluster.wait_for_status("node 1 to answer", |status| status.nodes[1].replica_count == 2).await;
    assert_eq!(status.nodes[1].damaged_replica_count, 2);
    let has_two_copies = async || client.append(create_put("filler", 1)).await.unwrap().copies == 2;
    wait_until("node 1 to count toward commits", CONDITION_TIMEOUT, has_two_copies).await.unwrap();
    let status = cluster.get_status().await.unwrap();
    assert!(status.groups.paired == 0 && !status.nodes[0].is_safe_to_stop, "{status:?}");
    assert!(!run_command(&cluster, "cluster status --safe-to-stop 0").0);
    let is_lowered = async || client.read(create_read(0)).await.unwrap().two_copy_offset == 0;
    wait_until("two_copy_offset to fall", CONDITION_TIMEOUT, is_lowered).await.unwrap();

    cluster.undo_fault(slow_files).await.unwrap();
    assert!(run_command(&cluster, "cluster status --wait-paired 2m --safe-to-stop 0").0);
    cluster.inject("wipe --target node:0").await;
    assert_readable(&client, 0..RECORD_COUNT).await;
}

/// Deletes the files of node 1 whose names end with `suffix`, and checks that it becomes a complete copy again.
async fn check_repair_after_deletion(suffix: &str, is_stopped: bool) {
    let (cluster, client) = start_cluster().await;
    append_records(&client).await;
    wait_for_durable_segment(&cluster, &client, 1).await;
    if is_stopped {
        cluster.inject("kill --target node:1 --reboot").await;
    }
    delete_files(&cluster, 1, suffix);
    cluster.heal_faults().await.unwrap();
    let has_files = async || ["node", "manifest", ".wal"].iter().all(|name| !list_files(&cluster, 1, name).is_empty());
    wait_until("the node to have its files", CONDITION_TIMEOUT, has_files).await.unwrap();
    wait_for_segment(&cluster, 1, DAMAGED_OFFSET).await;
    assert!(run_command(&cluster, "cluster status --wait-paired 2m --safe-to-stop 0").0);
    let has_no_orphans = async || list_files(&cluster, 1, ".orphan").is_empty();
    wait_until("orphaned files to be deleted", CONDITION_TIMEOUT, has_no_orphans).await.unwrap();

    // The copy must be on the disk, and not only in memory.
    let kill = cluster.inject("kill --target node:1").await;
    cluster.undo_fault(kill).await.unwrap();
    assert!(run_command(&cluster, "cluster status --wait-paired 2m --safe-to-stop 0").0);
    cluster.inject("wipe --target node:0").await;
    assert_readable(&client, 0..RECORD_COUNT).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stopped_node_that_has_lost_files_is_repaired_without_an_operator() {
    let checks = [".wal", "manifest", "node"].map(|suffix| check_repair_after_deletion(suffix, true));
    futures::future::join_all(checks).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn running_node_that_loses_all_its_files_is_repaired_without_an_operator() {
    check_repair_after_deletion("", false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_leader_hands_over_until_it_is_repaired() {
    let (cluster, client) = start_cluster().await;
    append_records(&client).await;
    wait_for_segment(&cluster, 0, DAMAGED_OFFSET).await;
    assert_eq!(find_leader(&client).await, 0);
    let slow_files = cluster.inject("slow_disk --data-files --target node:0 --delay-ms 8000").await;
    delete_files(&cluster, 0, ".data");
    let status = cluster.wait_for_status("node 1 to lead", |status| status.nodes[1].leader_count == 2).await;
    assert!(status.nodes[0].fault.is_none() && status.nodes[0].damaged_replica_count > 0, "{status:?}");
    assert_readable(&client, 0..RECORD_COUNT).await;
    cluster.undo_fault(slow_files).await.unwrap();
    let is_restored =
        |status: &twinlog_cluster::ClusterStatus| status.is_fully_paired() && status.displaced_leader_count == 0;
    cluster.wait_for_status("node 0 to lead again", is_restored).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_expiry_without_a_key_index_refuses_the_late_retry_and_serves_new_producers() {
    let settings = [&SETTINGS[..], &["shard.producer_idle_timeout=1s", "shard.maintenance_interval=200ms"]].concat();
    let cluster = start_with_settings(&settings, ClusterSetup::default()).await;
    let client = cluster.connect_client().await;
    let payment = AppendRequest {
        producer_id: "payer".to_owned(),
        sequence: 1,
        ..create_append([NewRecord::add_to_balance("alice", 5, None)])
    };
    let mut stub = connect_stub(&cluster, 0);
    stub.append(payment.clone()).await.unwrap();
    let has_expired = async || {
        stub.append(payment.clone()).await.is_err_and(|status| Error::from(status).code() == ErrorCode::ProducerExpired)
    };
    wait_until("the producer to expire", CONDITION_TIMEOUT, has_expired).await.unwrap();
    cluster.inject("wipe --target node:1").await;
    append_records(&client).await;
    wait_for_durable_segment(&cluster, &client, 0).await;
    delete_files(&cluster, 0, ".data");
    cluster.heal_faults().await.unwrap();
    cluster
        .wait_for_status("both copies to have the loss", |status| {
            status.is_fully_paired() && !status.lost_records.is_empty()
        })
        .await;

    cluster.inject("kill --target node:0").await;
    let client = cluster.connect_client().await;
    assert_refused(
        client.get(GetRequest { group: Some(0), ..GetRequest::new(["alice"]) }).await,
        ErrorCode::DataDamaged,
    );
    assert!(run_command(&cluster, "append --group 0 --key alice 5").0);
    assert_refused(connect_stub(&cluster, 1).append(payment).await, ErrorCode::DataDamaged);
    assert_eq!(get_key(&client, "alice").await.unwrap().1, "5");
    let shell = crate::api::shell::Shell::new(cluster);
    shell.get_bytes("append --group 0 --records-file - --timeout 2m", br#"{"key":"bob","value":"7"}"#);
    assert_eq!(get_key(&client, "bob").await.unwrap().1, "7");
}
