//! Trimmed and deleted values leave every file. The tests search the data directories for their bytes.

use std::collections::BTreeSet;

use twinlog_harness::wait::wait_until;

use crate::shell::Shell;
use crate::*;

const SECRET: &str = "4111-SECRET";

/// Returns the extensions of the files of all nodes that contain `text`.
fn find_file_kinds(cluster: &TestCluster, text: &str) -> BTreeSet<String> {
    let mut kinds = BTreeSet::new();
    for process in &cluster.get_layout().processes {
        for path in std::fs::read_dir(&process.data_dir).unwrap().map(|entry| entry.unwrap().path()) {
            // A running node can delete the file meanwhile.
            if memchr::memmem::find(&std::fs::read(&path).unwrap_or_default(), text.as_bytes()).is_some() {
                kinds.insert(path.extension().unwrap_or(path.as_os_str()).to_string_lossy().into_owned());
            }
        }
    }
    kinds
}

async fn append_filler(client: &Client, append_count: usize) {
    for index in 0..append_count {
        let record = NewRecord::put(format!("filler-{}", index % 50), vec![b'x'; 20_000]);
        client.append(AppendRequest { group: Some(index as u32 % 2), ..AppendRequest::new([record]) }).await.unwrap();
    }
}

/// Puts the secret into every kind of record that a trim drops, on disk and in memory. Returns the next offset.
async fn append_secrets(client: &Client) -> u64 {
    let records = [
        NewRecord::put("replaced", SECRET),
        NewRecord::put("deleted", SECRET.repeat(10)),
        NewRecord::put(format!("key/{SECRET}"), SECRET).with_expiry(),
        NewRecord::put("", "").with_header("card", SECRET),
    ];
    client.append(create_append(records).with_idempotency_key("payment")).await.unwrap();
    append_filler(client, 150).await;
    let records = [NewRecord::put("replaced", "kept"), NewRecord::delete("deleted"), NewRecord::put("", SECRET)];
    client.append(create_append(records)).await.unwrap().first_offset + 3
}

#[tokio::test]
async fn trim_with_wait_returns_when_no_file_has_a_trimmed_or_deleted_value() {
    let shell = Shell::new(start_with_settings(&["storage.checkpoint_mb=1"], ClusterSetup::default()).await);
    let client = shell.cluster.connect_client().await;
    client.append(create_put("closed-account", "5500-LATER")).await.unwrap();
    let before_offset = append_secrets(&client).await;
    client.append(create_append(vec![NewRecord::put("", "retained"); 500])).await.unwrap();
    let is_in_data_and_wal =
        async || find_file_kinds(&shell.cluster, SECRET).is_superset(&["data".into(), "wal".into()].into());
    wait_until("a checkpoint", CONDITION_TIMEOUT, is_in_data_and_wal).await.unwrap();
    let other_log = read_log(&client, 1).await;

    shell.assert_fails("trim --group 0 --before 2 --wait", "pass --before 5");
    let command = format!("trim --group 0 --before {before_offset} --wait");
    shell.get_text(&command);
    assert_eq!(find_file_kinds(&shell.cluster, SECRET), BTreeSet::new());
    assert_eq!(find_file_kinds(&shell.cluster, "5500-LATER"), ["data".to_owned()].into());
    shell.get_text("append --group 0 --key closed-account --tombstone");
    shell.get_text(&command);
    assert_eq!(find_file_kinds(&shell.cluster, "5500-LATER"), BTreeSet::new());

    shell.cluster.inject("kill --target nodes").await;
    shell.cluster.heal_faults().await.unwrap();
    assert_eq!(get_key(&client, "replaced").await, Some((before_offset - 3, "kept".to_owned())));
    assert_eq!(get_key(&client, "deleted").await, None);
    assert_eq!(client.read(create_read(before_offset)).await.unwrap().records.len(), 501);
    assert_eq!(read_log(&client, 1).await, other_log);
}

#[tokio::test]
async fn nodes_erase_trimmed_values_by_themselves() {
    let cluster =
        start_with_settings(&["storage.checkpoint_mb=1", "storage.erasure_interval=1s"], ClusterSetup::default()).await;
    let client = cluster.connect_client().await;
    let before_offset = append_secrets(&client).await;
    assert_ne!(find_file_kinds(&cluster, SECRET), BTreeSet::new());
    client.trim(TrimRequest { before_offset, ..Default::default() }).await.unwrap();
    wait_until("the erasure", CONDITION_TIMEOUT, async || find_file_kinds(&cluster, SECRET).is_empty()).await.unwrap();
}

#[tokio::test]
async fn wait_names_a_stopped_node_and_deletes_a_quarantined_replica_only_on_request() {
    let shell = Shell::new(TestCluster::start(2, 1).await);
    let client = shell.cluster.connect_client().await;
    client.append(create_put("", SECRET)).await.unwrap();
    let fault_id = shell.cluster.inject("kill --target node:1").await;
    client.append(create_put("lost", SECRET)).await.unwrap();
    shell.assert_fails("trim --group 0 --before 1 --wait --wait-timeout 100ms", "node 1 does not answer");

    shell.cluster.inject("kill --target node:0").await;
    shell.cluster.undo_fault(fault_id).await.unwrap();
    let command = "cluster recover --group 0 --keep-node 1 --accept-data-loss --stopped-node 0 --timeout 2m";
    let has_recovered = async || shell.run_with_input(command, b"").status.success();
    wait_until("the recovery", CONDITION_TIMEOUT, has_recovered).await.unwrap();
    shell.cluster.heal_faults().await.unwrap();
    shell.cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();

    let command = "trim --group 0 --before 1 --generation 2 --wait";
    shell.assert_fails(command, "node 0 has a replica that a forced recovery has quarantined");
    assert_ne!(find_file_kinds(&shell.cluster, SECRET), BTreeSet::new());
    shell.get_text(&format!("{command} --delete-quarantined"));
    assert_eq!(find_file_kinds(&shell.cluster, SECRET), BTreeSet::new());
}

#[tokio::test]
async fn status_names_the_group_that_live_keys_keep_above_its_limit() {
    let setup = ClusterSetup { retention_bytes: Some(400_000), ..Default::default() };
    let shell =
        Shell::new(start_with_settings(&["shard.maintenance_interval=100ms", "storage.checkpoint_mb=1"], setup).await);
    let client = shell.cluster.connect_client().await;
    for index in 0..200 {
        let record =
            NewRecord { expires: index % 2 == 1, ..NewRecord::put(format!("payment-{index}"), vec![0; 30_000]) };
        client.append(AppendRequest { group: Some(index % 2), ..AppendRequest::new([record]) }).await.unwrap();
    }
    let is_compacted = |status: &twinlog_cluster::ClusterStatus| {
        status.excess_live_key_bytes > 1_000_000
            && status.available_groups.get(1).is_some_and(|group| group.stored_bytes < 2_000_000)
    };
    assert_eq!(shell.cluster.wait_for_status("the compaction", is_compacted).await.groups_above_retention, [0]);
    assert!(shell.get_text("cluster status").contains("keep 1 groups above their retention limit (0)"));
}
