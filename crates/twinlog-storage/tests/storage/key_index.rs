//! The number of reads of a lookup, and its answers when filters are missing, damaged or not stored.

use std::{sync::Arc, time::Duration};

use twinlog_consensus::{BootId, MonotonicTime, NodeId};
use twinlog_storage::{OpenOptions, ReadLimits, SimulatedFileSystem, Storage, StorageConfig};

use crate::migration::load_migrated_fixture;
use crate::model::ModelLog;
use crate::node::{ALL_VALUES, GROUP, TestNode, format_key};
use crate::node_pair::NodePair;
use crate::scans::ModelScan;
use crate::space::set_free_bytes;

const KEY_COUNT: u64 = 10_000;
const LOOKUP_COUNT: u64 = 1000;

fn create_config(key_filter_bytes: u64) -> StorageConfig {
    StorageConfig {
        checkpoint_bytes: 1 << 20,
        segment_bytes: 1 << 20,
        key_filter_bytes: Some(key_filter_bytes),
        index_page_bytes: 1 << 10,
        scrub_interval: Duration::from_secs(600),
        ..StorageConfig::new_for_simulation()
    }
}

/// Opens the directory without raising its format version, and loads its filters.
pub fn open_node(disk: &SimulatedFileSystem, config: StorageConfig) -> TestNode {
    let options = OpenOptions { node_id: NodeId(0), boot_id: BootId(1), random_seed: [0; 32] };
    let (storage, recovery) = Storage::open(Arc::new(disk.clone()), config, options).unwrap();
    let mut node = TestNode { storage, recovery, now: MonotonicTime(0), jobs: Vec::new(), events: Default::default() };
    node.run_jobs();
    node
}

/// Returns a disk with one run, in which each key has its number as its value.
fn create_disk(key_count: u64) -> (SimulatedFileSystem, ModelLog) {
    let disk = SimulatedFileSystem::default();
    let mut node = open_node(&disk, create_config(1 << 20));
    let mut log = node.create_group(GROUP);
    for first_number in (0..key_count).step_by(100) {
        let create_record = |number: u64| (format_key(number), Some(number.to_string().into_bytes()));
        let records: Vec<_> = (first_number..first_number + 100).map(create_record).collect();
        node.commit_entry(GROUP, log.push_records(&records, None));
    }
    node.run_checkpoint();
    (disk, log)
}

/// Checks the answers for `LOOKUP_COUNT` keys from `first_number`, and returns the number of file reads.
fn count_lookup_reads(node: &mut TestNode, disk: &SimulatedFileSystem, first_number: u64) -> u64 {
    let previous_read_count = disk.get_read_count();
    for number in first_number..first_number + LOOKUP_COUNT {
        let record = node.read_keys(GROUP, &[format_key(number)], ALL_VALUES).unwrap().remove(0);
        assert_eq!(record.map(|record| record.value), (number < KEY_COUNT).then(|| number.to_string().into()));
    }
    disk.get_read_count() - previous_read_count
}

#[test]
fn state_sync_reaches_the_memtable_and_leaves_the_cache_and_the_filters_current() {
    let mut pair = NodePair::new(0, StorageConfig { key_cache_bytes: Some(1 << 20), ..create_config(1 << 20) });
    for (key_numbers, value) in [(0..100, Some(b"1")), (50..150, Some(b"2")), (90..110, None)] {
        let records: Vec<_> =
            key_numbers.map(|number| (format_key(number), value.map(|value| value.to_vec()))).collect();
        pair.nodes[0].commit_entry(GROUP, pair.log.push_records(&records, None));
        pair.start_state_sync();
        pair.run_rounds(50);
        assert_eq!(pair.nodes[1].get_last_index(GROUP), pair.log.get_last_index());
    }
    let node = &mut pair.nodes[1];
    assert_eq!(node.get_metric("appended_entries"), 0);
    for (number, expected_value) in [(0, Some("1")), (50, Some("2")), (149, Some("2")), (1000, None)] {
        let record = node.read_keys(GROUP, &[format_key(number)], ALL_VALUES).unwrap().remove(0);
        assert_eq!(record.map(|record| record.value), expected_value.map(Into::into));
    }
    assert_eq!(node.get_metric("disk_reads"), 0);
    node.verify_group(GROUP, &pair.log);
}

#[test]
fn scan_page_ends_early_when_its_lookups_are_slow() {
    let (disk, log) = create_disk(KEY_COUNT);
    // A simulated read takes 100 µs.
    for (scan_lookup_duration, expected_page_counts, max_read_count) in
        [(Duration::from_millis(5), 4..=10, 150), (Duration::from_secs(60), 1..=1, 3000)]
    {
        let mut node = open_node(&disk, StorageConfig { scan_lookup_duration, ..create_config(1 << 20) });
        let mut scan = ModelScan::new("", ReadLimits { max_records: 16_384, max_bytes: 3 << 20 });
        let mut read_counts = Vec::new();
        let mut is_complete = false;
        while !is_complete {
            let previous_read_count = disk.get_read_count();
            is_complete = scan.apply_page(node.scan_keys(GROUP, scan.get_query()).unwrap(), &log);
            read_counts.push(disk.get_read_count() - previous_read_count);
        }
        assert!(expected_page_counts.contains(&read_counts.len()), "{read_counts:?}");
        assert!(read_counts.iter().all(|count| *count <= max_read_count), "{read_counts:?}");
    }
}

#[test]
fn lookup_that_waits_for_a_repair_causes_no_refusal_of_others() {
    let mut pair = NodePair::new(300, StorageConfig::new_for_simulation());
    pair.damage_record(0, 5);
    let node = &mut pair.nodes[0];
    node.storage.read_keys(GROUP, &[format_key(5)], ALL_VALUES).unwrap();
    for key_number in 100..200 {
        node.now = node.now + Duration::from_millis(10);
        node.storage.poll_jobs(node.now, &mut node.jobs);
        node.jobs.drain(..).for_each(|job| node.storage.complete_job(job.run()));
        while node.storage.poll_event().is_some() {}
        let error = node.storage.read_keys(GROUP, &[format_key(key_number)], ALL_VALUES).err();
        assert_eq!(error, None, "key_number {key_number}");
    }
    assert!(node.storage.is_damaged(GROUP));
}

#[test]
fn small_value_takes_one_read_and_an_absent_key_none() {
    let (disk, _) = create_disk(KEY_COUNT);
    let mut node = open_node(&disk, create_config(1 << 20));
    assert_eq!(count_lookup_reads(&mut node, &disk, 0), LOOKUP_COUNT);
    let read_count = count_lookup_reads(&mut node, &disk, KEY_COUNT);
    assert!(read_count <= LOOKUP_COUNT / 50, "read_count is {read_count}");
}

#[test]
fn filters_beyond_the_memory_limit_cost_only_reads() {
    let (disk, _) = create_disk(KEY_COUNT);
    // Without page indexes, with some of them, and with all of them and half of the filters.
    for (key_filter_bytes, expected_read_counts) in [(0, 1200..4000), (5000, 1050..3000), (17_000, 300..700)] {
        let mut node = open_node(&disk, create_config(key_filter_bytes));
        assert!(node.get_metric("key_filter_bytes") <= key_filter_bytes * 11 / 10);
        assert!(node.get_metric("key_filter_needed_bytes") > key_filter_bytes);
        count_lookup_reads(&mut node, &disk, 0);
        let read_count = count_lookup_reads(&mut node, &disk, KEY_COUNT);
        assert!(expected_read_counts.contains(&read_count), "{read_count} reads with {key_filter_bytes} bytes");
    }
}

#[test]
fn runs_of_version_1_are_read_and_rewritten() {
    let (_, log) = create_disk(LOOKUP_COUNT);
    let disk = load_migrated_fixture("version-1-key-run");
    // A full disk defers the rewrite.
    let mut node = open_node(&disk, StorageConfig { min_free_disk_bytes: u64::MAX / 2, ..create_config(1 << 20) });
    node.run_for(Duration::from_secs(1));
    assert!(count_lookup_reads(&mut node, &disk, KEY_COUNT) <= LOOKUP_COUNT / 50);
    let index_bytes = node.get_metric("key_index_bytes");
    assert_eq!(index_bytes, LOOKUP_COUNT * 24 + LOOKUP_COUNT.div_ceil(170) * 4);
    count_lookup_reads(&mut node, &disk, 0);

    let mut node = open_node(&disk, create_config(1 << 20));
    node.run_for(Duration::from_secs(5));
    assert_ne!(node.get_metric("key_index_bytes"), index_bytes);
    let mut node = open_node(&disk, create_config(1 << 20));
    assert!(count_lookup_reads(&mut node, &disk, KEY_COUNT) <= LOOKUP_COUNT / 50);
    node.verify_group(GROUP, &log);
}

fn is_index_file(name: &str, contents: &[u8]) -> bool {
    name.ends_with(".data") && contents.windows(4).all(|text| text != b"key-")
}

/// Returns the name and the contents of the first file with a run.
fn find_index_file(disk: &SimulatedFileSystem) -> (String, Vec<u8>) {
    disk.save_image().0.into_iter().find(|(name, contents)| is_index_file(name, contents)).unwrap()
}

/// Overwrites a page of the only run with another. Each ninth page is the summary of the eight before it.
fn copy_index_page(disk: &SimulatedFileSystem, source_page: usize, target_page: usize) {
    let (name, mut contents) = find_index_file(disk);
    contents.copy_within(source_page << 10..(source_page + 1) << 10, target_page << 10);
    let mut image = disk.save_image();
    image.0.insert(name, contents);
    disk.restore_image(image);
}

#[test]
fn lookup_detects_a_misplaced_page_or_summary() {
    for (source_page, target_page) in [(6, 3), (3, 6), (17, 8), (8, 17)] {
        for key_filter_bytes in [0, 1 << 20] {
            let (disk, _) = create_disk(KEY_COUNT);
            copy_index_page(&disk, source_page, target_page);
            let mut node = open_node(&disk, create_config(key_filter_bytes));
            count_lookup_reads(&mut node, &disk, 0);
            if key_filter_bytes == 0 && target_page >= 8 {
                // A lookup searches the pages instead of a summary whose checksum fails, and leaves that to the scrub.
                node.run_for(Duration::from_secs(610));
            }
            assert_eq!(node.get_metric("detected_damage"), 1, "page {target_page}");
        }
    }
}

#[test]
fn scrub_and_merge_detect_a_misplaced_page() {
    for is_merged in [false, true] {
        let (disk, mut log) = create_disk(LOOKUP_COUNT);
        copy_index_page(&disk, 6, 3);
        let mut node = open_node(&disk, create_config(0));
        for first_number in (1..4).map(|round| round * LOOKUP_COUNT).filter(|_| is_merged) {
            node.put_keys(GROUP, &mut log, first_number..first_number + LOOKUP_COUNT);
            node.run_checkpoint();
        }
        node.run_for(Duration::from_secs(if is_merged { 1 } else { 610 }));
        assert_eq!(node.get_metric("detected_damage"), 1, "is_merged {is_merged}");
        node.verify_group(GROUP, &log);
    }
}

#[test]
fn run_that_another_one_has_overwritten_is_detected() {
    // Runs of version 3 are rewritten. With the same keys, each page has the last key that its page index names.
    for (fixture_name, key_step) in [(None, 40_u64), (None, 0), (Some("version-3-key-runs"), 40)] {
        let disk = SimulatedFileSystem::default();
        // Each run of these sizes has a file of its own.
        let config = StorageConfig { segment_bytes: 2 << 10, ..create_config(1 << 20) };
        let mut node = open_node(&disk, config.clone());
        let mut log = node.create_group(GROUP);
        // The offsets in both runs then have the same encoded length.
        node.commit_entry(GROUP, log.push_records(&vec![(Vec::new(), Some(b"key-".to_vec())); 200], None));
        for round in 0..2_u64 {
            let create_record = |number: u64| (format_key(round * key_step + number), Some(vec![round as u8]));
            node.commit_entry(GROUP, log.push_records(&(0..40).map(create_record).collect::<Vec<_>>(), None));
            node.run_checkpoint();
        }
        if let Some(name) = fixture_name {
            disk.restore_image(load_migrated_fixture(name).save_image());
            node = open_node(&disk, config.clone());
        }
        node.run_for(Duration::from_secs(60));
        open_node(&disk, config.clone()).verify_group(GROUP, &log);

        let mut image = disk.save_image();
        let mut runs = image.0.iter_mut().filter(|(name, contents)| is_index_file(name, contents));
        let (source, target) = (runs.next().unwrap().1, runs.next().unwrap().1);
        target.copy_from_slice(source);
        disk.restore_image(image);
        let mut node = open_node(&disk, config);
        node.verify_group(GROUP, &log);
        // The summary and the page count separately.
        assert_eq!(node.get_metric("detected_damage"), 2);
    }
}

/// Inverts a bit in the filter at the end of the only run.
fn damage_filter(disk: &SimulatedFileSystem) {
    let (name, contents) = find_index_file(disk);
    assert!(disk.flip_bit(&name, contents.iter().rposition(|byte| *byte != 0).unwrap() - 10));
}

#[test]
fn damaged_filter_is_rebuilt_from_its_run() {
    for is_found_by_scrub in [false, true] {
        let (disk, log) = create_disk(KEY_COUNT);
        let mut node = open_node(&disk, create_config(1 << 20));
        damage_filter(&disk);
        if is_found_by_scrub {
            node.run_for(Duration::from_secs(610));
        } else {
            node = open_node(&disk, create_config(1 << 20));
            node.run_for(Duration::from_millis(100));
        }
        assert_eq!((node.get_metric("detected_damage"), node.get_metric("rewrites")), (1, 1));
        node.verify_group(GROUP, &log);
        node.run_for(Duration::from_secs(5));

        let mut node = open_node(&disk, create_config(1 << 20));
        assert!(count_lookup_reads(&mut node, &disk, KEY_COUNT) <= LOOKUP_COUNT / 50);
        assert_eq!(node.get_metric("detected_damage"), 0);
    }
}

#[test]
fn checkpoint_caches_the_small_values_that_no_lookup_has_asked_for() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open_with_config(&disk, StorageConfig { key_cache_bytes: None, ..create_config(0) }, 0);
    let mut log = node.create_group(GROUP);
    for value_bytes in [5, 6, 100] {
        node.commit_entry(GROUP, log.push_records(&[(format_key(1), Some(vec![b'1'; value_bytes]))], None));
        node.run_checkpoint();
        let previous_read_count = disk.get_read_count();
        let record = node.read_keys(GROUP, &[format_key(1)], ALL_VALUES).unwrap().remove(0).unwrap();
        assert_eq!(record.value.len(), value_bytes);
        assert_eq!(disk.get_read_count() == previous_read_count, value_bytes < 100);
    }
}

#[test]
fn compaction_shares_index_reads_among_its_records() {
    let (disk, mut log) = create_disk(KEY_COUNT);
    let mut node = open_node(&disk, create_config(1 << 20));
    let (page_count, previous_read_count) = (node.get_metric("key_index_bytes") >> 10, disk.get_read_count());
    node.trim_group(GROUP, &mut log, KEY_COUNT * 3 / 4);
    assert_eq!(node.get_metric("rewrites"), 1);
    // A partition has 8 pages.
    let read_count = disk.get_read_count() - previous_read_count;
    assert!(read_count < page_count / 4, "{read_count} reads for an index of {page_count} pages");
    node.verify_group(GROUP, &log);
}

#[test]
fn rebuilt_replica_reports_a_fragmented_index_until_a_lookup_takes_few_reads() {
    const RECORD_COUNT: u64 = 2000;
    let config = StorageConfig {
        segment_bytes: 1 << 10,
        key_filter_bytes: Some(0),
        scrub_interval: Duration::from_secs(600),
        ..StorageConfig::new_for_simulation()
    };
    let mut pair = NodePair::new(RECORD_COUNT, config);
    pair.start_state_sync();
    while pair.nodes[1].get_metric("installed_snapshots") == 0 {
        assert_eq!(pair.outcomes, []);
        pair.run_rounds(1);
    }
    let (node, disk) = (&mut pair.nodes[1], &pair.disks[1]);
    let (run_count, index_bytes) = (node.get_metric("key_runs"), node.get_metric("key_index_bytes"));
    assert!(run_count > 200 && node.storage.has_fragmented_key_index(), "run_count is {run_count}");

    node.run_for(Duration::from_secs(1));
    assert!(!node.storage.has_fragmented_key_index());
    assert!(node.get_metric("key_runs") == 1 && node.get_metric("key_index_bytes") < index_bytes);
    let read_count = count_lookup_reads(node, disk, KEY_COUNT);
    // Without memory for filters, a lookup reads a page index and a page.
    assert!(read_count < 5 * LOOKUP_COUNT / 2, "read_count is {read_count}");
    node.verify_group(GROUP, &pair.log);
}

#[test]
fn key_index_that_does_not_fit_twice_is_rebuilt() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..20_000);
    node.run_checkpoint();
    let mut node = open_node(&disk, StorageConfig { segment_bytes: 64 << 10, ..StorageConfig::new_for_simulation() });
    node.run_for(Duration::from_secs(20));
    set_free_bytes(&disk, node.get_metric("key_index_bytes") / 4);
    disk.flip_bit(&find_index_file(&disk).0, 0);
    (0..6).for_each(|_| node.run_for(Duration::from_secs(10)));
    assert_eq!(node.get_metric("detected_damage"), 1);
    assert!(!node.storage.is_damaged(GROUP) && !node.storage.get_pressure().is_disk_full);
    node.verify_group(GROUP, &log);
}
