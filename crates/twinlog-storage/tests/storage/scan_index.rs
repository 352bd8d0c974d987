//! Scans whose cost must not depend on the history, and the scan index through everything that changes a layout.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use twinlog_state_machine::{CommandEncoder, CommandHeader, RecordRef, RowKey, ScanScope};
use twinlog_storage::{ClusterVersion, ReadLimits, SimulatedFileSystem, StorageConfig, StoredVersion};

use crate::model::ModelLog;
use crate::node::{GROUP, TestNode, find_all_bytes};
use crate::node_pair::NodePair;
use crate::scans::ModelScan;

const LARGE_PAGE: ReadLimits = ReadLimits { max_records: 1000, max_bytes: 1 << 20 };
const ACCOUNT_COUNT: u64 = 20;
/// The deadline, the amount and the key of a hold.
const HOLD_VALUE: &[u8] = b"\x01\x02\x01a";

fn commit_records(node: &mut TestNode, log: &mut ModelLog, records: &[RecordRef<'_>]) {
    let (offset, records) = (log.get_next_offset(), records.iter().copied());
    let command =
        CommandEncoder::default().encode_append(CommandHeader::new(StoredVersion::V5, offset), offset, records);
    node.commit_entry(GROUP, log.push_command(bytes::Bytes::copy_from_slice(&command)));
}

fn create_hold(key: &RowKey, is_tombstone: bool) -> RecordRef<'_> {
    RecordRef { key: key.get_record_key(), value: HOLD_VALUE, is_system: true, is_tombstone, ..RecordRef::default() }
}

/// Each payment writes a balance and a receipt, opens a hold, and closes the previous one.
fn commit_payments(node: &mut TestNode, log: &mut ModelLog, payment_count: u64) {
    let mut previous_hold_key = None;
    for number in 0..payment_count {
        let offset = log.get_next_offset();
        let (account, balance) = (format!("account/{}", number % ACCOUNT_COUNT), offset.to_string());
        let (receipt, hold_key) = (format!("payment/{offset}"), RowKey::for_hold(format!("order-{offset}").as_bytes()));
        let mut records = vec![
            RecordRef { key: account.as_bytes(), value: balance.as_bytes(), ..RecordRef::default() },
            RecordRef { key: receipt.as_bytes(), value: &[b'r'; 200], expires: true, ..RecordRef::default() },
            create_hold(&hold_key, false),
        ];
        records.extend(previous_hold_key.as_ref().map(|key| create_hold(key, true)));
        commit_records(node, log, &records);
        previous_hold_key = Some(hold_key);
    }
    node.run_checkpoint();
}

/// Returns a log that starts with an account that no payment changes, and a rejected credit.
fn create_ledger(node: &mut TestNode, payment_count: u64) -> ModelLog {
    let (mut log, rejected_key) = (node.create_group(GROUP), RowKey::for_hold(b"rejected/1/1"));
    let account = RecordRef { key: b"account/dormant", value: b"77", ..RecordRef::default() };
    commit_records(node, &mut log, &[account, create_hold(&rejected_key, false)]);
    commit_payments(node, &mut log, payment_count);
    log
}

fn list_ledger_scans(limits: ReadLimits) -> [ModelScan; 5] {
    [
        ModelScan::new("account/", limits),
        ModelScan::new("account/", limits).select_scope(ScanScope::Snapshot),
        ModelScan::new("", limits).select_scope(ScanScope::Snapshot).select_only_balances(),
        ModelScan::new("", limits).select_scope(ScanScope::Holds),
        ModelScan::new("rejected/", limits).select_scope(ScanScope::Holds),
    ]
}

/// Checks each scan of a ledger, and returns the most bytes that one has read.
fn measure_scans(node: &mut TestNode, disk: &SimulatedFileSystem, log: &ModelLog) -> u64 {
    let measure_scan = |scan: ModelScan| {
        let previous_bytes = disk.get_read_bytes();
        scan.run_to_end(node, GROUP, log).unwrap();
        disk.get_read_bytes() - previous_bytes
    };
    list_ledger_scans(LARGE_PAGE).into_iter().map(measure_scan).max().unwrap()
}

#[track_caller]
fn assert_scans_use_index(node: &mut TestNode, disk: &SimulatedFileSystem, log: &ModelLog) {
    let read_bytes = measure_scans(node, disk, log);
    assert!(read_bytes < 32 << 10, "a scan read {read_bytes} of {} bytes", node.get_metric("segment_bytes"));
}

fn create_config() -> StorageConfig {
    StorageConfig { scrub_bytes_per_second: 0, ..StorageConfig::new_for_simulation() }
}

#[test]
fn scans_of_a_ledger_read_little_whatever_the_history_also_after_a_restart_and_a_trim() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open_with_config(&disk, create_config(), 0);
    let mut log = create_ledger(&mut node, 100);
    assert_scans_use_index(&mut node, &disk, &log);
    commit_payments(&mut node, &mut log, 2900);
    assert_scans_use_index(&mut node, &disk, &log);

    disk.lose_power(0);
    let mut node = TestNode::open_with_config(&disk, create_config(), 0);
    assert_scans_use_index(&mut node, &disk, &log);

    for trim_offset in [log.get_next_offset() / 2, log.get_next_offset()] {
        node.trim_group(GROUP, &mut log, trim_offset);
        node.run_for(Duration::from_secs(60));
        assert_scans_use_index(&mut node, &disk, &log);
    }
}

#[test]
fn data_of_version_6_gets_its_scan_index_when_the_version_rises() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open_at_version(&disk, create_config(), 0, ClusterVersion::V6);
    let log = create_ledger(&mut node, 1000);
    assert_eq!(node.get_metric("scan_index_bytes"), 0);
    assert!(measure_scans(&mut node, &disk, &log) > node.get_metric("segment_bytes") / 2);
    node.storage.raise_format_version(ClusterVersion::V7);
    node.run_for(Duration::from_secs(5));
    assert_scans_use_index(&mut node, &disk, &log);
}

#[test]
fn receiver_of_segments_builds_its_scan_index_and_keeps_it_in_the_next_state_sync() {
    let mut pair = NodePair::new(0, create_config());
    for _ in 0..2 {
        commit_payments(&mut pair.nodes[0], &mut pair.log, 500);
        pair.sync_snapshot();
        assert_scans_use_index(&mut pair.nodes[1], &pair.disks[1], &pair.log);
    }
}

#[test]
fn corrupt_scan_index_is_rebuilt_without_damage_to_the_replica() {
    for finds_by_scrub in [false, true] {
        let disk = SimulatedFileSystem::default();
        let config = if finds_by_scrub { StorageConfig::new_for_simulation() } else { create_config() };
        let mut node = TestNode::open_with_config(&disk, config, 0);
        let log = create_ledger(&mut node, 500);
        // In the log, the rejected credit follows the account's balance, 77.
        let (image, copies) = (disk.save_image().0, find_all_bytes(&disk, "data", b"account/dormant77"));
        let is_in_index = |(name, position): &(String, usize)| {
            !image[name][*position..][..40].windows(8).any(|text| text == b"rejected")
        };
        let (name, position) = copies.into_iter().rfind(is_in_index).expect("the scan index has the account");
        disk.flip_bit(&name, position);
        if finds_by_scrub {
            node.run_for(Duration::from_secs(10));
        } else {
            measure_scans(&mut node, &disk, &log);
        }
        assert_eq!((node.get_metric("detected_damage"), node.storage.is_damaged(GROUP)), (1, false));
        node.run_for(Duration::from_secs(5));
        if !finds_by_scrub {
            assert_scans_use_index(&mut node, &disk, &log);
        }
        node.verify_group(GROUP, &log);
    }
}

#[test]
fn scan_of_unique_keys_reads_each_page_of_the_key_index_about_once() {
    let disk = SimulatedFileSystem::default();
    let config = StorageConfig {
        index_page_bytes: 4096,
        key_filter_bytes: None,
        scan_lookup_duration: Duration::from_secs(60),
        ..create_config()
    };
    let mut node = TestNode::open_with_config(&disk, config, 0);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..5000);
    node.run_checkpoint();
    let previous_bytes = disk.get_read_bytes();
    ModelScan::new("", ReadLimits { max_records: 50, ..LARGE_PAGE }).run_to_end(&mut node, GROUP, &log).unwrap();
    let (read_bytes, segment_bytes) = (disk.get_read_bytes() - previous_bytes, node.get_metric("segment_bytes"));
    assert!(read_bytes < 6 * segment_bytes, "the scan read {read_bytes} bytes of {segment_bytes}");
}

/// Keys change between balances, other values, expiring records and tombstones, also between the pages of a scan.
#[test]
fn scans_match_the_log_while_keys_change_their_kind() {
    for seed in 0..12 {
        let mut random = SmallRng::seed_from_u64(seed);
        // The least budget makes a merge take several passes.
        let config = StorageConfig { memory_budget_bytes: 1 << 20, ..create_config() };
        let mut node = TestNode::open_with_config(&SimulatedFileSystem::default(), config, 0);
        let mut log = node.create_group(GROUP);
        let (key_count, other_ratio) = ([30, 600][seed as usize % 2], [0.0, 0.002, 0.2][seed as usize % 3]);
        let mut scan = None;
        for _ in 0..1500 {
            let number = random.random_range(0..key_count);
            let (account, balance) = (format!("account/{number}"), log.get_next_offset().to_string());
            let hold_id = format!("{}{number}", ["order-", "rejected/"].choose(&mut random).unwrap());
            let (hold_key, is_tombstone) = (RowKey::for_hold(hold_id.as_bytes()), random.random_bool(0.1));
            let value = if random.random_bool(other_ratio) { b"closed" } else { balance.as_bytes() };
            let record = RecordRef {
                key: account.as_bytes(),
                value: if is_tombstone { &[] } else { value },
                is_tombstone,
                expires: !is_tombstone && random.random_bool(other_ratio),
                ..RecordRef::default()
            };
            commit_records(&mut node, &mut log, &[record, create_hold(&hold_key, random.random())]);
            if scan.is_none() && random.random_bool(0.01) {
                let trim_offset = random.random_range(0..=log.get_next_offset());
                node.trim_group(GROUP, &mut log, trim_offset);
            } else if scan.is_some() || random.random_bool(0.1) {
                let limits = ReadLimits { max_records: random.random_range(5..200), max_bytes: 4000 };
                let mut current =
                    scan.take().or(list_ledger_scans(limits).into_iter().nth(random.random_range(0..5))).unwrap();
                let page = node.scan_keys(GROUP, current.get_query()).unwrap();
                scan = (!current.apply_page(page, &log)).then_some(current);
            }
        }
        assert!(node.get_metric("scan_index_bytes") > 0, "seed is {seed}");
    }
}

#[test]
fn balance_that_returns_after_its_loss_is_scanned() {
    let mut pair = NodePair::new_at_version(0, StorageConfig::new_for_simulation(), ClusterVersion::V6);
    let account = RecordRef { key: b"account/dormant", value: b"77", ..RecordRef::default() };
    commit_records(&mut pair.nodes[0], &mut pair.log, &[account]);
    commit_payments(&mut pair.nodes[0], &mut pair.log, 100);
    pair.sync_snapshot();
    pair.flip_bit_in(0, b"account/dormant77");
    pair.nodes[0].run_for(Duration::from_secs(400));
    pair.nodes.iter_mut().for_each(|node| node.storage.raise_format_version(ClusterVersion::V7));
    pair.nodes[0].run_for(Duration::from_secs(5));
    assert!(
        !pair.nodes[0].storage.list_lost_offsets(GROUP).is_empty() && pair.nodes[0].get_metric("scan_index_bytes") > 0
    );
    pair.run_until(|pair| pair.nodes[0].storage.list_lost_offsets(GROUP).is_empty());
    measure_scans(&mut pair.nodes[0], &pair.disks[0], &pair.log);
}
