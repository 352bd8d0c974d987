//! Scans of the latest records, while the log changes between and within their pages.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use twinlog_consensus::GroupId;
use twinlog_state_machine::ScanScope;
use twinlog_storage::{
    Event, JobClass, JobResult, ReadLimits, Record, ScanPage, ScanQuery, SimulatedFileSystem, StorageConfig,
    StorageError,
};

use crate::model::ModelLog;
use crate::node::{GROUP, TestNode, format_key};

const SMALL_PAGE: ReadLimits = ReadLimits { max_records: 10, max_bytes: usize::MAX };

/// The consumer of a scan. It checks each page, and the resulting state.
pub struct ModelScan {
    query: ScanQuery,
    first_end_offset: Option<u64>,
    last_offset: Option<u64>,
    records: BTreeMap<Bytes, Record>,
}

impl ModelScan {
    pub fn new(key_prefix: &'static str, limits: ReadLimits) -> Self {
        let query = ScanQuery {
            scope: Default::default(),
            key_prefix: key_prefix.into(),
            allows_lost_keys: false,
            selects_only_balances: false,
            position: None,
            limits,
        };
        Self { query, first_end_offset: None, last_offset: None, records: BTreeMap::new() }
    }

    pub fn select_only_balances(mut self) -> Self {
        self.query.selects_only_balances = true;
        self
    }

    pub fn select_scope(mut self, scope: ScanScope) -> Self {
        self.query.scope = scope;
        self
    }

    pub fn get_query(&self) -> ScanQuery {
        self.query.clone()
    }

    pub fn get_first_end_offset(&self) -> u64 {
        self.first_end_offset.expect("the first page never fails on a trim")
    }

    /// Returns whether a page had a record that was appended during the scan.
    pub fn has_caught_up(&self) -> bool {
        self.last_offset >= self.first_end_offset
    }

    /// Returns true after the last page.
    pub fn apply_page(&mut self, page: ScanPage, log: &ModelLog) -> bool {
        let first_end_offset = *self.first_end_offset.get_or_insert(page.end_offset);
        let byte_count: usize = page.records.iter().map(|record| record.key.len() + record.value.len()).sum();
        assert!(page.records.len() <= self.query.limits.max_records);
        assert!(page.records.len() == 1 || byte_count <= self.query.limits.max_bytes);
        for record in page.records {
            assert!(self.last_offset.replace(record.offset) < Some(record.offset));
            let is_change = record.is_tombstone || self.records.contains_key(&record.key);
            assert!(!is_change || record.offset >= first_end_offset, "{record:?} is older than the scan");
            self.records.insert(record.key.clone(), record);
        }
        assert!(page.next_position.is_none() || page.next_position != self.query.position);
        self.query.position = page.next_position;
        if page.next_position.is_some() {
            return false;
        }
        let mut expected_records = BTreeMap::new();
        for record in log.compute_state(log.get_last_index()).records.drain(..page.end_offset as usize) {
            if record.matches_scan(self.query.scope, &self.query.key_prefix) {
                expected_records.insert(record.key.clone(), record);
            }
        }
        for records in [&mut self.records, &mut expected_records] {
            records.retain(|_, record| !record.deletes_key(page.start_offset));
            records.retain(|_, record| !(self.query.selects_only_balances && record.has_other_value_than_balance()));
        }
        assert_eq!(self.records, expected_records);
        true
    }

    /// Reads the remaining pages, and returns the end offset.
    pub fn run_to_end(mut self, node: &mut TestNode, group_id: GroupId, log: &ModelLog) -> Result<u64, StorageError> {
        loop {
            let page = node.scan_keys(group_id, self.get_query())?;
            let end_offset = page.end_offset;
            if self.apply_page(page, log) {
                return Ok(end_offset);
            }
        }
    }
}

/// Returns a node whose keys 0 to 99 are trimmed and compacted.
fn create_node() -> (TestNode, ModelLog) {
    let mut node = TestNode::open(&SimulatedFileSystem::default());
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..100);
    node.trim_group(GROUP, &mut log, 100);
    (node, log)
}

fn delete_keys(node: &mut TestNode, log: &mut ModelLog, key_numbers: impl IntoIterator<Item = u64>) {
    let tombstones: Vec<_> = key_numbers.into_iter().map(|number| (format_key(number), None)).collect();
    node.commit_entry(GROUP, log.push_records(&tombstones, None));
}

/// Runs the read jobs that are due, and returns their results without delivering them.
fn run_read_jobs(node: &mut TestNode) -> Vec<JobResult> {
    node.events.extend(std::iter::from_fn(|| node.storage.poll_event()));
    node.storage.poll_jobs(node.now, &mut node.jobs);
    node.jobs.extract_if(.., |job| job.get_class() == JobClass::Read).map(|job| job.run()).collect()
}

/// Reads one page, and calls `change_log` between the end of each of its jobs and the delivery of the result.
fn read_page_with_changes(
    node: &mut TestNode,
    query: ScanQuery,
    mut change_log: impl FnMut(&mut TestNode),
) -> Result<ScanPage, StorageError> {
    node.events.clear();
    node.storage.scan_keys(GROUP, query)?;
    for _ in 0..3 {
        for result in run_read_jobs(node) {
            change_log(node);
            node.storage.complete_job(result);
        }
    }
    let result = node.events.drain(..).find_map(|event| match event {
        Event::KeysScanned { result, .. } => Some(result),
        _ => None,
    });
    result.expect("a page takes at most 2 jobs")
}

#[test]
fn scan_ends_although_every_job_is_overtaken_by_writes_and_a_checkpoint() {
    let (mut node, mut log) = create_node();
    let mut scan = ModelScan::new("", SMALL_PAGE);
    for page_number in 0..200 {
        let page = read_page_with_changes(&mut node, scan.get_query(), |node| {
            node.put_keys(GROUP, &mut log, [page_number % 50, 99 - page_number % 50]);
            node.put_keys(GROUP, &mut log, (0..15).map(|index| 1000 + 15 * page_number + index));
            delete_keys(node, &mut log, [page_number * 7 % 100]);
            node.run_checkpoint();
        });
        if scan.apply_page(page.unwrap(), &log) {
            assert!(scan.has_caught_up());
            return;
        }
    }
    panic!("the scan did not end");
}

#[test]
fn collected_records_do_not_return_after_their_segments_are_dropped() {
    let (mut node, mut log) = create_node();
    let page = read_page_with_changes(&mut node, ModelScan::new("", SMALL_PAGE).get_query(), |node| {
        delete_keys(node, &mut log, 0..100);
        let end_offset = log.get_next_offset();
        node.trim_group(GROUP, &mut log, end_offset);
    });
    assert_eq!(page.unwrap().records, []);
}

#[test]
fn trim_fails_a_scan_only_if_it_drops_records_that_were_appended_meanwhile() {
    for (before_offset, is_complete) in [(110, true), (111, false)] {
        let (mut node, mut log) = create_node();
        node.put_keys(GROUP, &mut log, 100..110);
        let mut scan = ModelScan::new("", SMALL_PAGE);
        assert!(!scan.apply_page(node.scan_keys(GROUP, scan.get_query()).unwrap(), &log));
        delete_keys(&mut node, &mut log, [0, 50]);
        node.trim_group(GROUP, &mut log, before_offset);
        let error = StorageError::ScanTrimmed { group_id: GROUP, required_offset: 110, start_offset: 111 };
        assert_eq!(scan.run_to_end(&mut node, GROUP, &log), if is_complete { Ok(112) } else { Err(error) });
    }
}

#[test]
fn scans_use_at_most_two_read_threads_and_their_queue_is_bounded() {
    let (mut node, _) = create_node();
    let query = ModelScan::new("", SMALL_PAGE).get_query();
    let accepted_count = (0..1000).map_while(|_| node.storage.scan_keys(GROUP, query.clone()).ok()).count();
    assert_eq!(node.storage.scan_keys(GROUP, query), Err(StorageError::TooManyScans(256)));
    let results = run_read_jobs(&mut node);
    assert_eq!(results.len(), 2);
    results.into_iter().for_each(|result| node.storage.complete_job(result));
    node.run_jobs();
    let pages = node.events.iter().filter(|event| matches!(event, Event::KeysScanned { result: Ok(_), .. }));
    assert_eq!(pages.count(), accepted_count);
}

#[test]
fn pages_are_short_only_while_the_node_appends() {
    let config = StorageConfig { scan_lookup_duration: Duration::from_secs(60), ..StorageConfig::new_for_simulation() };
    let mut node = TestNode::open_with_config(&SimulatedFileSystem::default(), config, 0);
    let mut log = node.create_group(GROUP);
    let records = Vec::from_iter((0..3000).map(|number| (format_key(number), Some(Vec::new()))));
    node.commit_entry(GROUP, log.push_records(&records, None));
    node.run_checkpoint();
    let query = ModelScan::new("", ReadLimits { max_records: 5000, max_bytes: usize::MAX }).get_query();
    node.storage.scan_keys(GROUP, query.clone()).unwrap();
    node.put_keys(GROUP, &mut log, [5000]);
    assert_eq!([(); 2].map(|()| node.scan_keys(GROUP, query.clone()).unwrap().records.len()), [1024, 3000]);
}
