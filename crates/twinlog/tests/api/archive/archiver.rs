//! The archive through trims, forced recoveries and damage.

use std::fs;

use super::*;
use crate::damage::{self, DAMAGED_OFFSET, RECORD_COUNT};

async fn trim_group(client: &Client, before_offset: u64, force: bool) -> Result<TrimReply, Error> {
    client.trim(TrimRequest { before_offset, force, ..Default::default() }).await
}

/// Returns the retained offsets, the retained records and the live keys of group 0.
async fn read_state(client: &Client) -> (std::ops::Range<u64>, Vec<Record>, Vec<Record>) {
    let offsets = client.get_offset_range(0).await.unwrap();
    let history = client.read(create_read(offsets.start)).await.unwrap().records;
    assert_eq!(history.len() as u64, offsets.end - offsets.start);
    let (mut request, mut live_records) = (ScanRequest::default(), Vec::new());
    loop {
        let page = client.scan(request.clone()).await.unwrap();
        live_records.extend(page.records);
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            return (offsets, history, live_records);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn trimmed_log_returns_with_its_live_keys_and_idempotency_keys() {
    let source = Shell::new(TestCluster::start_with_options(&create_options(2, 2, create_small_segment_setup())).await);
    let client = source.cluster.connect_client().await;
    client.append(create_append([NewRecord::put("deleted", "secret"), NewRecord::delete("deleted")])).await.unwrap();
    let mut payments = send_payments(&client, 1, 0..70).await;
    // These fill several checkpoints, and several pages of entries and of the scan.
    for batch in 0..30 {
        let records = (0..100).map(|number| NewRecord::put(format!("card/{}/{number}", batch % 25), vec![batch; 1000]));
        client.append(create_append(records)).await.unwrap();
    }
    let trim_offset = client.get_offset_range(0).await.unwrap().end + 1;
    payments.extend(send_payments(&client, 1, 70..84).await);
    trim_group(&client, trim_offset, false).await.unwrap();
    // The other group keeps nothing but its next offset.
    client.append(AppendRequest { group: Some(1), ..create_put("", "no key") }).await.unwrap();
    client.trim(TrimRequest { group: 1, before_offset: 1, ..Default::default() }).await.unwrap();

    let archive = TestArchive::new();
    let totals =
        source.get_json(&format!("archive run --once --timeout 2m --max-file-size 600KB --to {}", archive.get_url()));
    let expected_state = read_state(&client).await;
    let trimmed_live_count = expected_state.2.iter().filter(|record| record.offset < trim_offset).count();
    assert!(trimmed_live_count >= 2500 && totals["file_count"].as_u64() > Some(2), "{totals}");
    assert_eq!(archive.verify_files()["record_count"], trimmed_live_count + expected_state.1.len());

    let target = start_target(2, create_small_segment_setup()).await;
    let until = format_time(expected_state.2[0].timestamp);
    target.assert_fails(&format!("{} --until {until}", archive.get_restore_command()), "so --until must be");
    target.get_text(&archive.get_restore_command());
    let client = target.cluster.connect_client().await;
    assert_eq!(client.get_offset_range(1).await.unwrap(), 1..1);
    for command in ["history account/1 --group 0", &format!("read --group 0 --from-time {until}")] {
        assert!(source.get_text(command).lines().count() > 1, "{command}");
        assert_eq!(target.get_text(command), source.get_text(command));
    }
    // After both wipes, each replica has been rebuilt from the other.
    for fault in ["kill --target nodes", "wipe --target node:0", "wipe --target node:1"] {
        assert!(read_state(&client).await == expected_state, "before {fault}");
        target.cluster.inject(fault).await;
        target.cluster.heal_faults().await.unwrap();
        target.cluster.wait_until_paired(CONDITION_TIMEOUT).await.unwrap();
    }
    for payment in &payments {
        assert!(payment.is_remembered(&client).await);
    }
    assert!(read_state(&client).await == expected_state);

    target.assert_fails(&format!("archive run --to {}", archive.get_url()), "belongs to another cluster");
    let second_archive = TestArchive::new();
    assert_eq!(second_archive.run_once(&target)["record_count"], totals["record_count"]);
    let (_shell, client) = second_archive.restore_cluster(2, "").await;
    assert!(read_state(&client).await == expected_state);
    assert_eq!(client.append(create_put("key", "value")).await.unwrap().header.unwrap().generation, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_held_until_it_is_stored_or_a_trim_is_forced() {
    let (source, archive) = (Shell::start().await, TestArchive::new());
    let client = source.cluster.connect_client().await;
    assert_eq!(archive.run_once(&source)["file_count"], 0);
    send_payments(&client, 1, 0..5).await;
    let blocking_path = archive.get_path().join("log=default/groups=0-3/000000");
    fs::write(&blocking_path, "a file instead of the directory").unwrap();
    source.assert_fails(&format!("archive run --once --to {}", archive.get_url()), "000000000.parquet");
    assert_refused(trim_group(&client, 1, false).await, ErrorCode::HeldByCursor);
    fs::remove_file(blocking_path).unwrap();

    // An old manifest is what a kill after the write of a file leaves.
    let manifest_path = archive.get_path().join("log=default/groups=0-3/manifest.json");
    let old_manifest = fs::read(&manifest_path).unwrap();
    assert_eq!(archive.run_once(&source)["record_count"], 10);
    fs::write(manifest_path, old_manifest).unwrap();
    assert_eq!(archive.verify_files()["record_count"], 10);
    trim_group(&client, 10, false).await.unwrap();
    assert_eq!(archive.run_once(&source)["file_count"], 0);

    let payments = send_payments(&client, 1, 7..13).await;
    trim_group(&client, 20, true).await.unwrap();
    archive.run_once(&source);
    let warnings = archive.verify_files()["warnings"].to_string();
    assert!(warnings.contains("group 0: offsets 10..20 were trimmed before they were archived"), "{warnings}");
    let (_target, restored_client) = archive.restore_cluster(4, "").await;
    assert_eq!(read_state(&restored_client).await, read_state(&client).await);
    assert!(payments[0].is_remembered(&restored_client).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn forced_recovery_continues_the_archive_unless_it_loses_archived_records() {
    let (source, archive) = (Shell::new(TestCluster::start(2, 1).await), TestArchive::new());
    let client = source.cluster.connect_client().await;
    client.append(AppendRequest { min_copies: 2, ..create_put("key", "two copies") }).await.unwrap();
    source.cluster.inject("kill --target node:1").await;
    assert_eq!(client.append(create_put("key", "one copy")).await.unwrap().copies, 1);
    source.assert_fails(
        &format!("archive run --once --timeout 2s --to {}", archive.get_url()),
        "not archived to its end",
    );
    source.recover_group_from_node_1().await;
    client.append(create_put("key", "generation 2")).await.unwrap();
    archive.run_once(&source);
    let (summary, records) = (archive.verify_files(), read_log(&client, 0).await);
    assert_eq!(list_values(&records), ["two copies", "generation 2"]);
    assert_eq!((&summary["record_count"], &summary["warnings"]), (&2.into(), &Value::Array(Vec::new())));

    source.cluster.inject("wipe --target nodes").await;
    source.cluster.heal_faults().await.unwrap();
    let command = "cluster recover --group 0 --keep-node 1 --accept-data-loss --timeout 2m";
    let has_recovered = async || source.run_with_input(command, b"").status.success();
    wait_until("the recovery", CONDITION_TIMEOUT, has_recovered).await.unwrap();
    // The new log is longer than the archived one, in entries too.
    for number in 0..40 {
        client.append(create_put("key", number)).await.unwrap();
    }
    assert_eq!(archive.run_once(&source)["record_count"], 40);
    let (warnings, until) = (archive.verify_files()["warnings"].to_string(), format_time(records[1].timestamp));
    assert!(warnings.contains(&format!("uses the earlier copy only with --until {until}")), "{warnings}");
    for (arguments, expected_records) in
        [(String::new(), read_log(&client, 0).await), (format!("--until {until}"), records)]
    {
        let (target, client) = archive.restore_cluster(1, &arguments).await;
        assert_eq!(read_log(&client, 0).await, expected_records);
        assert_eq!(target.get_json("get --group 0 key")["generation"], 4);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_missing_or_misplaced_file_fails_the_check_and_the_restore() {
    let (source, archive) = (Shell::start().await, TestArchive::new());
    let target = start_target(4, ClusterSetup::default()).await;
    let client = source.cluster.connect_client().await;
    send_payments(&client, 4, 0..20).await;
    archive.run_once(&source);
    let logs_of_first_file = read_all_groups(&client).await;
    send_payments(&client, 4, 20..40).await;
    archive.run_once(&source);
    let names = ["groups=0-3/000000/000000000.parquet", "groups=0-3/000000/000000001.parquet"];
    let names = [names[0], names[1], "groups=0-3/manifest.json", "archive.json"];
    let get_path = |name| archive.get_path().join("log=default").join(name);
    for (position, name) in names.into_iter().enumerate() {
        let contents = fs::read(get_path(name)).unwrap();
        let mut changed_contents = contents.clone();
        changed_contents[contents.len() / 4] ^= 1;
        let other_contents = fs::read(get_path(names[position ^ 1])).unwrap();
        for replacement in [Some(changed_contents), Some(contents[..100].to_vec()), Some(other_contents), None] {
            fs::remove_file(get_path(name)).unwrap();
            replacement.iter().for_each(|replacement| fs::write(get_path(name), replacement).unwrap());
            source.assert_fails(&format!("archive verify --from {}", archive.get_url()), name);
            target.assert_fails(&archive.get_restore_command(), name);
        }
        fs::write(get_path(name), contents).unwrap();
    }
    assert_eq!(archive.verify_files()["file_count"], 2);

    fs::remove_file(get_path(names[2])).unwrap();
    fs::write(get_path(names[1]), "damaged").unwrap();
    let totals = target.get_json(&format!("{} --accept-data-loss", archive.get_restore_command()));
    assert!(totals["archive"]["warnings"][0].to_string().contains(names[1]), "{totals}");
    assert_eq!(read_all_groups(&target.cluster.connect_client().await).await, logs_of_first_file);
}

#[tokio::test(flavor = "multi_thread")]
async fn archive_stops_at_lost_records_and_reports_the_lost_keys_after_a_forced_trim() {
    let (cluster, client) = damage::start_cluster().await;
    cluster.inject("kill --target node:1").await;
    damage::append_records(&client).await;
    damage::damage_record(&cluster, 0, DAMAGED_OFFSET).await;
    cluster.heal_faults().await.unwrap();
    cluster.wait_for_status("the loss", |status| status.is_fully_paired() && !status.lost_records.is_empty()).await;
    let (source, archive) = (Shell::new(cluster), TestArchive::new());
    source.assert_fails(&format!("archive run --once --timeout 3s --to {}", archive.get_url()), "offsets 10..11");
    assert_eq!(archive.verify_files()["record_count"], DAMAGED_OFFSET);

    trim_group(&client, DAMAGED_OFFSET + 1, true).await.unwrap();
    archive.run_once(&source);
    assert_eq!(get_held_offset(&client, 0).await, Some(RECORD_COUNT));
    let warnings = archive.verify_files()["warnings"].to_string();
    assert!(warnings.contains("group 0: the keys whose latest record the cluster had lost"), "{warnings}");
    let target = start_target(client.get_group_count(), ClusterSetup::default()).await;
    target.assert_fails(&archive.get_restore_command(), "group 0 was archived without its lost keys");
    target.get_text(&format!("{} --accept-data-loss", archive.get_restore_command()));
    let client = target.cluster.connect_client().await;
    assert_eq!(client.get_offset_range(0).await.unwrap(), DAMAGED_OFFSET + 1..RECORD_COUNT);
    assert_eq!(get_key(&client, "intact").await.unwrap().0, 0);
    assert_eq!(get_key(&client, "damaged").await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn group_with_a_part_of_its_live_keys_stays_empty_and_the_others_are_restored() {
    let (source, archive) = (Shell::new(TestCluster::start(2, 2).await), TestArchive::new());
    let client = source.cluster.connect_client().await;
    for number in 0..8 {
        client.append(create_append([NewRecord::put(format!("card/{number}"), vec![0; 200_000])])).await.unwrap();
    }
    trim_group(&client, 8, false).await.unwrap();
    client.append(AppendRequest { group: Some(1), min_copies: 2, ..create_put("key", 1) }).await.unwrap();
    source.get_text(&format!("archive run --once --timeout 2m --max-file-size 300KB --to {}", archive.get_url()));
    fs::remove_file(archive.get_path().join("log=default/groups=0-1/000000/000000002.parquet")).unwrap();
    let (_target, restored_client) = archive.restore_cluster(2, "--accept-data-loss").await;
    assert_eq!(restored_client.get_offset_range(0).await.unwrap(), 0..0);
    assert_eq!(read_log(&restored_client, 1).await, read_log(&client, 1).await);
}

#[test]
fn invalid_url_is_named() {
    let empty_directory = TempDir::new().unwrap();
    let empty_url = format!("file://{}", empty_directory.path().display());
    for (url, expected_text) in [
        ("backups", "must be s3://BUCKET/PREFIX or file:///ABSOLUTE/PATH"),
        ("file://relative/path", "must be s3://BUCKET/PREFIX or file:///ABSOLUTE/PATH"),
        (&format!("{empty_url}/missing"), "cannot open the directory"),
        (&empty_url, "there is no archive at"),
    ] {
        assert_failure(&run_program(&["archive", "verify", "--from", url]), expected_text);
    }
}
