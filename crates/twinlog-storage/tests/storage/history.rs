//! The histories of keys, and the search for a time.

use std::ops::Range;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_consensus::GroupId;
use twinlog_state_machine::{CommandEncoder, LoggedChange, RecordRef};
use twinlog_storage::{ClusterVersion, Event, HistoryQuery, Record, SimulatedFileSystem, StorageConfig, StorageError};

use crate::model::{ModelLog, create_header};
use crate::node::{GROUP, TestNode, find_bytes, format_key};
use crate::node_pair::NodePair;

const ALL_TIMES: Range<u64> = 0..u64::MAX;

/// All pages of a history.
#[derive(Debug, Default)]
pub struct Statement {
    pub offsets: Vec<u64>,
    pub is_trimmed: bool,
    pub error: Option<StorageError>,
}

impl TestNode {
    pub fn read_statement(&mut self, group_id: GroupId, key: &[u8], timestamps_ms: Range<u64>) -> Statement {
        let mut query =
            HistoryQuery { key: Bytes::copy_from_slice(key), timestamps_ms, offsets: None, max_change_count: 7 };
        let mut statement = Statement::default();
        loop {
            let result = self.storage.read_history(group_id, query.clone()).and_then(|lookup| {
                self.wait_for_read(lookup, |event| match event {
                    Event::HistoryRead { result, .. } => Some(result.clone()),
                    _ => None,
                })
            });
            let page = match result {
                Ok(history) => history.into_reply(Default::default()),
                Err(error) => return Statement { error: Some(error), ..statement },
            };
            statement.offsets.extend(page.changes.iter().map(|change| change.record.as_ref().unwrap().offset));
            let Some(cursor) = page.next_cursor else { return Statement { is_trimmed: page.trimmed, ..statement } };
            assert!(query.offsets.is_none_or(|offsets| offsets.end > cursor.end_offset));
            query.offsets = Some(cursor.start_offset..cursor.end_offset);
        }
    }

    pub fn find_offset_at_time(&mut self, timestamp_ms: u64) -> Result<u64, StorageError> {
        self.find_start_offset(twinlog_storage::StartTime::TimestampMs(timestamp_ms))
    }

    fn find_start_offset(&mut self, time: twinlog_storage::StartTime) -> Result<u64, StorageError> {
        let lookup = self.storage.find_offset_at_time(GROUP, time).unwrap();
        let extract =
            |event: &Event| if let Event::OffsetFound { result, .. } = event { Some(result.clone()) } else { None };
        self.wait_for_read(lookup, extract)
    }
}

/// Commits adds, puts and tombstones of keys whose frequencies halve, and returns all records.
fn commit_random_appends(node: &mut TestNode, log: &mut ModelLog, random: &mut SmallRng, count: u64) -> Vec<Record> {
    let (keys, mut latest_offsets) = ((0..10).map(format_key).collect::<Vec<_>>(), [None; 10]);
    for number in 0..count {
        let offsets = log.get_next_offset()..log.get_next_offset() + random.random_range(1..4);
        let create_record = |offset| {
            let (key_number, kind) =
                (random.random::<u32>().trailing_zeros().min(9) as usize, random.random_range(0..8));
            let previous_offset = std::mem::replace(&mut latest_offsets[key_number], (kind > 0).then_some(offset));
            let change = (kind > 1).then_some(LoggedChange { delta: 1, previous_offset });
            let value = if kind == 0 { &[][..] } else { &[b'1'; 40] };
            RecordRef { key: &keys[key_number], value, is_tombstone: kind == 0, change, ..RecordRef::default() }
        };
        let records: Vec<_> = offsets.map(create_record).collect();
        let header = create_header(1000 + number / 3 * 2, None);
        let command = CommandEncoder::default().encode_append(header, log.get_next_offset(), records.into_iter());
        node.commit_entry(GROUP, log.push_command(command));
    }
    log.compute_state(log.get_last_index()).records
}

fn list_expected_offsets(records: &[Record], key: &[u8], timestamps_ms: Range<u64>) -> Vec<u64> {
    let is_selected = |record: &&Record| record.key == key && timestamps_ms.contains(&record.attributes.timestamp_ms);
    records.iter().rev().filter(is_selected).map(|record| record.offset).collect()
}

#[test]
fn statements_have_every_retained_record_of_their_time_range_and_report_a_trim() {
    for (seed, version) in (0..8).zip(ClusterVersion::ALL.into_iter().cycle()) {
        let (disk, random) = (SimulatedFileSystem::default(), &mut SmallRng::seed_from_u64(seed));
        let mut node = TestNode::open_at_version(&disk, StorageConfig::new_for_simulation(), 0, version);
        let mut log = node.create_group(GROUP);
        let records = commit_random_appends(&mut node, &mut log, random, 1500);
        for start_offset in [0, 700] {
            if start_offset > 0 {
                node.trim_group(GROUP, &mut log, start_offset as u64);
            }
            for round in 0..200 {
                let (key, from_ms) = (format_key(round % 11), random.random_range(990..2010));
                let timestamps_ms = if round < 11 { ALL_TIMES } else { from_ms..from_ms + random.random_range(1..600) };
                let statement = node.read_statement(GROUP, &key, timestamps_ms.clone());
                let expected_offsets = list_expected_offsets(&records[start_offset..], &key, timestamps_ms.clone());
                assert_eq!((statement.offsets, statement.error), (expected_offsets, None), "seed {seed}");
                let expected_offset =
                    records.partition_point(|record| record.attributes.timestamp_ms < timestamps_ms.start);
                let offset = node.find_offset_at_time(timestamps_ms.start).unwrap() as usize;
                assert!(offset == expected_offset || (offset < expected_offset && expected_offset <= start_offset));
                assert_eq!(statement.is_trimmed, offset < start_offset);
            }
        }
    }
}

/// Commits an append with `timestamp_ms` that takes `offset_count` offsets, and has records without keys if `has_records`.
fn commit_append(node: &mut TestNode, log: &mut ModelLog, timestamp_ms: u64, offset_count: u64, has_records: bool) {
    let offsets = log.get_next_offset()..log.get_next_offset() + offset_count;
    let record = RecordRef { value: &[1; 100], ..RecordRef::default() };
    let records = offsets.clone().filter(|_| has_records).map(|offset| (offset, record));
    let command = CommandEncoder::default().encode_sparse_append(create_header(timestamp_ms, None), offsets, records);
    node.commit_entry(GROUP, log.push_command(command));
}

#[test]
fn time_after_the_last_trimmed_record_is_not_trimmed() {
    let mut node = TestNode::open_with_config(&SimulatedFileSystem::default(), StorageConfig::new_for_simulation(), 0);
    let mut log = node.create_group(GROUP);
    for trimmed_ms in [1000, 3000] {
        (0..100).for_each(|_| commit_append(&mut node, &mut log, trimmed_ms, 2, true));
        let start_offset = log.get_next_offset();
        commit_append(&mut node, &mut log, trimmed_ms + 1000, 1, true);
        node.trim_group(GROUP, &mut log, start_offset);
        node.run_for(std::time::Duration::from_secs(60));
        assert_eq!(node.storage.get_log(GROUP).unwrap().get_compacted_offset(), start_offset);
        assert_eq!(node.find_offset_at_time(trimmed_ms + 1), Ok(start_offset));
        assert!(node.find_offset_at_time(trimmed_ms).unwrap() < start_offset);
        let is_trimmed =
            [0, 1].map(|delay_ms| node.read_statement(GROUP, b"a", trimmed_ms + delay_ms..9000).is_trimmed);
        assert_eq!(is_trimmed, [true, false]);
    }
}

/// A fast clock of another group keeps the logical times ahead of the timestamps for several segments.
#[test]
fn search_by_logical_time_is_exact_in_memory_on_disk_and_after_a_trim() {
    let mut node = TestNode::open_with_config(&SimulatedFileSystem::default(), StorageConfig::new_for_simulation(), 0);
    let mut log = node.create_group(GROUP);
    let get_logical_time = |offset: u64| if offset < 300 { 1000 + offset } else { 5000 + offset / 100 };
    for offset in 0..1500 {
        let header = twinlog_state_machine::CommandHeader::new(twinlog_core::StoredVersion::V5, 1000 + offset);
        let record = RecordRef { value: &[1; 100], ..RecordRef::default() };
        let header = header.with_min_logical_time(get_logical_time(offset));
        let command = CommandEncoder::default().encode_append(header, offset, [record].into_iter());
        node.commit_entry(GROUP, log.push_command(command));
    }
    for start_offset in [0, 300, 700, 1500] {
        node.trim_group(GROUP, &mut log, start_offset);
        for time in (990..2600).step_by(7).chain(5000..5020) {
            let expected_offset = (0..1500).take_while(|offset| get_logical_time(*offset) < time).count() as u64;
            let offset = node.find_start_offset(twinlog_storage::StartTime::LogicalTime(time)).unwrap();
            let is_trimmed = offset < start_offset && expected_offset < start_offset;
            assert!(
                offset == expected_offset || is_trimmed,
                "time {time}: offset {offset}, expected {expected_offset}"
            );
        }
        node.run_for(std::time::Duration::from_secs(60));
    }
}

/// Like the trimmed records of release 0.5.0, these have no usable timestamp.
#[test]
fn records_before_the_first_mark_of_version_6_precede_any_later_time() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open_with_config(&disk, StorageConfig::new_for_simulation(), 0);
    let (mut log, mut encoder) = (node.create_group(GROUP), CommandEncoder::default());
    commit_append(&mut node, &mut log, 1 << 50, 2, true);
    let clock_reading = Some(Default::default());
    let mark = twinlog_state_machine::TimeMarkCommand { timestamp_ms: 1000, clock_reading, ..Default::default() };
    node.commit_entry(GROUP, log.push_command(encoder.encode_time_mark(mark)));
    let header = twinlog_state_machine::CommandHeader::new(twinlog_core::StoredVersion::V5, 3000);
    node.commit_entry(GROUP, log.push_command(encoder.encode_append(header, 2, [RecordRef::default()].into_iter())));
    node.run_checkpoint();
    node = TestNode::open_with_config(&disk, StorageConfig::new_for_simulation(), 0);
    assert_eq!([1000, 1001].map(|timestamp_ms| node.find_offset_at_time(timestamp_ms).unwrap()), [0, 2]);
}

#[test]
fn search_by_time_passes_appends_without_records_in_memory() {
    let mut node = TestNode::open_with_config(&SimulatedFileSystem::default(), StorageConfig::default(), 0);
    let mut log = node.create_group(GROUP);
    for (timestamp_ms, offset_count, has_records) in [(1000, 100, false), (1000, 1, true), (2000, 1, true)] {
        commit_append(&mut node, &mut log, timestamp_ms, offset_count, has_records);
    }
    assert_eq!([1000, 1001, 2001].map(|timestamp_ms| node.find_offset_at_time(timestamp_ms).unwrap()), [0, 101, 102]);
}

#[test]
fn history_has_the_records_that_a_repair_restores_during_its_search_by_time() {
    let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
    pair.sync_snapshot();
    pair.damage_record(0, 50);
    let node = &mut pair.nodes[0];
    (0..2).for_each(|_| node.run_for(std::time::Duration::from_secs(200)));
    assert!(node.storage.list_lost_offsets(GROUP)[0].contains(&50));
    let query = HistoryQuery { key: format_key(50).into(), timestamps_ms: 0..51, offsets: None, max_change_count: 7 };
    let lookup = node.storage.read_history(GROUP, query).unwrap();
    node.storage.poll_jobs(node.now, &mut node.jobs);
    let results = Vec::from_iter(node.jobs.drain(..).map(|job| job.run()));
    pair.run_until(|pair| pair.nodes[0].storage.list_lost_offsets(GROUP).is_empty());
    let node = &mut pair.nodes[0];
    results.into_iter().for_each(|result| node.storage.complete_job(result));
    let extract =
        |event: &Event| if let Event::HistoryRead { result, .. } = event { Some(result.clone()) } else { None };
    let changes = node.wait_for_read(lookup, extract).unwrap().into_reply(Default::default()).changes;
    assert_eq!(Vec::from_iter(changes.iter().map(|change| change.record.as_ref().unwrap().offset)), [50]);
}

#[test]
fn corrupt_byte_of_the_only_copy_never_shortens_a_statement_silently() {
    let (mut lossless_count, mut lossy_count) = (0, 0);
    for position in (0..).step_by(7) {
        let mut pair = NodePair::new(0, StorageConfig::new_for_simulation());
        let records = commit_random_appends(&mut pair.nodes[0], &mut pair.log, &mut SmallRng::seed_from_u64(1), 14);
        pair.nodes[0].run_checkpoint();
        let (file_name, _) = find_bytes(&pair.disks[0], "data", b"key-0");
        if pair.disks[0].save_image().0[&file_name][position..].iter().all(|byte| *byte == 0) {
            break;
        }
        pair.disks[0].flip_bit(&file_name, position);
        let mut has_error = false;
        // The rounds suffice for a pass of the scrub and the salvage.
        for round_count in [0, 1200] {
            pair.run_rounds(round_count);
            has_error = false;
            for key in (0..4).map(format_key) {
                let statement = pair.nodes[0].read_statement(GROUP, &key, ALL_TIMES);
                let expected_offsets = list_expected_offsets(&records, &key, ALL_TIMES);
                assert!(expected_offsets.starts_with(&statement.offsets), "position {position}");
                assert!(statement.offsets == expected_offsets || statement.error.is_some(), "position {position}");
                has_error |= statement.error.is_some();
            }
        }
        assert!(!pair.nodes[0].storage.is_damaged(GROUP), "position {position}");
        *(if has_error { &mut lossy_count } else { &mut lossless_count }) += 1;
    }
    // A corrupt key directory loses no record.
    assert!(lossless_count >= 5 && lossy_count >= 100, "{lossless_count} without and {lossy_count} with a loss");
}
