//! A damaged block on a group's only copy, and the procedures of docs/runbook.md for it.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use twinlog_harness::wait::wait_until;

use crate::*;

const RECORD_COUNT: u64 = 60;
/// The only record of the key "damaged".
const DAMAGED_OFFSET: u64 = 10;

/// Returns a value that is larger than a block, so that each record has a block of its own.
fn format_value(offset: u64) -> String {
    format!("value-{offset:04}-").repeat(1000)
}

/// Returns a cluster in which node 0 has the only copy of group 0, with a flipped bit at [`DAMAGED_OFFSET`].
async fn start_with_damaged_copy() -> (TestCluster, Client) {
    let settings = ["storage.small_files=true", "storage.scrub_interval=1s"];
    let cluster = start_with_settings(&settings, ClusterSetup::default()).await;
    let client = cluster.connect_client().await;
    cluster.inject("kill --target node:1").await;
    for offset in 0..RECORD_COUNT {
        let key = match offset {
            0 => "intact",
            DAMAGED_OFFSET => "damaged",
            _ => "filler",
        };
        client.append(create_put(key, format_value(offset))).await.unwrap();
    }
    // A merge can replace the file, so the bit is flipped in every copy until the node reports it.
    let is_damaged = async || {
        flip_value_bit(&cluster);
        cluster.get_status().await.is_ok_and(|status| status.nodes[0].damaged_replica_count > 0)
    };
    wait_until("the scrub to find the damage", CONDITION_TIMEOUT, is_damaged).await.unwrap();
    cluster.heal_faults().await.unwrap();
    cluster.wait_for_status("only group 1 to be paired", |status| status.groups.paired == 1).await;
    (cluster, client)
}

fn flip_value_bit(cluster: &TestCluster) {
    let node = cluster.get_layout().processes.iter().find(|process| process.name == "node-0").unwrap();
    let value = format_value(DAMAGED_OFFSET).into_bytes();
    let paths = fs::read_dir(&node.data_dir).unwrap().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == "data")) {
        let contents = fs::read(&path).unwrap_or_default();
        if let Some(position) = contents.windows(value.len()).position(|window| window == value)
            && let Ok(file) = fs::File::options().write(true).open(&path)
        {
            file.write_all_at(&[value[0] ^ 1], position as u64).unwrap();
        }
    }
}

async fn assert_readable(client: &Client, offsets: Range<u64>) {
    let request = ReadRequest { max_records: (offsets.end - offsets.start) as u32, ..create_read(offsets.start) };
    let values = list_values(&client.read(request).await.unwrap().records);
    assert!(values.into_iter().eq(offsets.clone().map(format_value)), "the records {offsets:?} differ");
}

/// Asserts that node 0 refuses each call that needs the damaged record's value.
async fn assert_damaged_key_is_refused(client: &Client) {
    let get = GetRequest { group: Some(0), ..GetRequest::new(["damaged"]) };
    let result = client.execute_on_node(0, get, CONDITION_TIMEOUT).await;
    assert_refused(GetReply::try_from(result), ErrorCode::DataDamaged);
    let append = create_append([NewRecord::add_to_balance("damaged", 1, None)]);
    let result = client.execute_on_node(0, append, CONDITION_TIMEOUT).await;
    assert_refused(AppendReply::try_from(result), ErrorCode::DataDamaged);
}

#[tokio::test]
async fn damaged_block_is_refused_until_a_trim_gives_its_group_a_second_copy() {
    let (cluster, client) = start_with_damaged_copy().await;
    let status = connect_stub(&cluster, 0).read(create_read(DAMAGED_OFFSET)).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::DataLoss);
    assert_refused(Err::<(), _>(status), ErrorCode::DataDamaged);
    assert_damaged_key_is_refused(&client).await;
    assert_readable(&client, 0..DAMAGED_OFFSET).await;
    assert_readable(&client, DAMAGED_OFFSET + 1..RECORD_COUNT).await;

    // A trim alone must not make the key absent.
    let trim_before = |before_offset| client.trim(TrimRequest { before_offset, ..Default::default() });
    trim_before(DAMAGED_OFFSET + 1).await.unwrap();
    let node = cluster.get_layout().processes.iter().find(|process| process.name == "node-0").unwrap();
    let expected_line = "the damaged offsets [10..11] hold the latest records of 1 keys";
    let is_logged = async || fs::read_to_string(&node.log_file).unwrap().contains(expected_line);
    wait_until("the node to name the lost key count", CONDITION_TIMEOUT, is_logged).await.unwrap();
    assert_damaged_key_is_refused(&client).await;
    assert_eq!(client.append(create_put("damaged", "rewritten")).await.unwrap().copies, 1);

    trim_before(DAMAGED_OFFSET + 2).await.unwrap();
    cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    cluster.inject("wipe --target node:0").await;
    assert_refused(client.read(create_read(DAMAGED_OFFSET)).await, ErrorCode::OffsetOutOfRange);
    assert_readable(&client, DAMAGED_OFFSET + 2..RECORD_COUNT).await;
    assert_eq!(get_key(&client, "intact").await, Some((0, format_value(0))));
    assert_eq!(get_key(&client, "damaged").await, Some((RECORD_COUNT, "rewritten".to_owned())));
}

#[tokio::test(flavor = "multi_thread")]
async fn export_and_forced_recovery_replace_a_group_whose_damaged_block_must_stay() {
    let (cluster, client) = start_with_damaged_copy().await;
    let run_command = |arguments: &str| {
        let output = tokio::task::block_in_place(|| cluster.run_command(&arguments.split(' ').collect::<Vec<_>>()));
        assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    };
    let file = cluster.get_directory().join("export.jsonl").display().to_string();
    run_command(&format!("export --group 0 --from {} --output {file}", DAMAGED_OFFSET + 1));
    cluster.inject("wipe --target node:0").await;
    run_command("cluster recover --group 0 --keep-node 1 --stopped-node 0 --accept-data-loss");
    cluster.heal_faults().await.unwrap();
    cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();

    let stale_cursor = ReadRequest { generation: 1, ..create_read(DAMAGED_OFFSET) };
    assert_refused(client.read(stale_cursor).await, ErrorCode::GenerationMismatch);
    run_command(&format!("append --group 0 --records-file {file} --min-copies 2"));
    let expected_values: Vec<_> = (DAMAGED_OFFSET + 1..RECORD_COUNT).map(format_value).collect();
    assert!(list_values(&read_log(&client, 0).await).ends_with(&expected_values));
}
