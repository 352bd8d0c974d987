//! Archives of synthetic log files, which can span years.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use twinlog_core::StoredVersion;
use twinlog_proto::v1::ClusterMetadata;
use twinlog_state_machine::{Command, CommandEncoder, CommandHeader, RecordRef};

use super::context::DAY_MS;
use super::*;
use crate::chain::{Chain, ChainState};
use crate::manifest::Series;
use crate::{BackupStore, ChainKind, CreationOptions, Item, Part, Payload};

/// A backup of one group. The record at offset N is the entry N + 1, and has the key `even` or `odd`.
struct TestLog {
    backup: Backup,
    chain: Chain,
    state: ChainState,
    series: Vec<Series>,
    first_lost_index: Option<u64>,
    /// The generation and the first lost index of each recovery that the leader reports.
    recovery_indexes: Vec<(u64, u64)>,
}

impl TestLog {
    async fn create() -> Self {
        let store = BackupStore::from_object_store(Arc::new(InMemory::new()), "memory:");
        let metadata = ClusterMetadata { groups: vec![Default::default()], ..Default::default() };
        let backup = Backup::open_or_create(store, &metadata, CreationOptions::default()).await.unwrap();
        let chain = backup.get_chain(ChainKind::Log, 0);
        let series = vec![Series { number: 1, generation: 1, ..Series::default() }];
        Self {
            backup,
            state: chain.create_empty_state(),
            chain,
            series,
            first_lost_index: None,
            recovery_indexes: Vec::new(),
        }
    }

    /// Continues with a new series at `offset`, as after a trim or a forced recovery.
    fn start_series(&mut self, offset: u64, generation: u64) {
        let (number, next_offset) = (self.series.len() as u32 + 1, offset);
        self.series.push(Series {
            number,
            generation,
            compacted_index: offset,
            last_index: offset,
            next_offset,
            ..Series::default()
        });
    }

    /// Stores a log file with two records for each of `days`.
    async fn add_days(&mut self, days: Range<u64>) {
        let (series, mut items) = (self.series.last_mut().unwrap(), Vec::new());
        for (day, key) in days.flat_map(|day| [(day, "even"), (day, "odd")]) {
            let (header, index) = (CommandHeader::new(StoredVersion::V2, day * DAY_MS + 1), series.last_index + 1);
            let records = [RecordRef { key: key.as_bytes(), ..RecordRef::default() }];
            let command = CommandEncoder::default().encode_append(header, series.next_offset, records.into_iter());
            series.add_command(index, &Command::parse(&command).unwrap()).unwrap();
            items.push(Item { index, logical_time: series.logical_time, payload: Payload::Command(command) });
        }
        let mut manifest = self.state.create_next_manifest();
        manifest.groups[0].series.clone_from(&self.series);
        manifest.extension.first_lost_indexes.extend(self.first_lost_index.take().map(|index| (0, index)));
        manifest
            .extension
            .recovery_indexes
            .entry(0)
            .or_default()
            .first_lost_indexes
            .extend(self.recovery_indexes.clone());
        self.state = self.chain.create_file(manifest, [(0, items)].into()).await.unwrap().unwrap().0;
        self.chain.write_head(&self.state, 0, Part::WHOLE).await.unwrap();
    }

    async fn compact_before(&self, day: u64, allows_gaps: bool) -> Result<CompactionSummary> {
        let options =
            CompactionOptions { before_ms: day * DAY_MS, allows_gaps, ..CompactionOptions::new(1000 * DAY_MS) };
        self.backup.compact_files(options, &|_, _| {}).await
    }

    /// Returns the day of each change of `odd` within `days`, as if the cluster had trimmed all records.
    async fn read_days(&self, days: Range<u64>) -> Result<Vec<u64>> {
        let Series { generation, next_offset: offset, .. } = *self.series.last().unwrap();
        let log_start = LogStart { cluster_id: 0, generation, offset, first_record: None };
        let reader = ArchiveReader::open([self.backup.clone()].into(), 0, log_start).await?;
        let times = TimeRange::LogicalTimes(days.start * DAY_MS..days.end * DAY_MS);
        let newest_first = reader.read_newest_first("odd".into(), times.clone()).try_concat().await;
        let changes = reader.read_oldest_first("odd".into(), times).await;
        let changes = async { changes?.try_concat().await }.await;
        assert_eq!(newest_first.is_ok(), changes.is_ok());
        let changes = changes?;
        assert!(newest_first?.iter().rev().eq(&changes));
        Ok(changes.into_iter().map(|change| change.record.unwrap().timestamp / DAY_MS).collect())
    }

    async fn assert_days(&self, days: Range<u64>, expected_days: impl IntoIterator<Item = u64>) {
        assert_eq!(self.read_days(days).await.unwrap(), Vec::from_iter(expected_days));
    }

    async fn assert_failure(&self, days: Range<u64>, expected_message: &str) {
        let message = format!("{:#}", self.read_days(days).await.unwrap_err());
        assert!(message.contains(expected_message), "{message}, expected {expected_message}");
    }

    async fn list_names(&self, suffix: &str) -> Vec<String> {
        let mut names = Vec::new();
        self.backup
            .store
            .list_objects("archive/0000", "0", |name| names.push(format!("archive/0000/{name}")))
            .await
            .unwrap();
        names.retain(|name| name.ends_with(suffix));
        names.sort();
        names
    }
}

#[tokio::test]
async fn each_day_gets_one_file_and_the_index_stays_small() {
    let mut log = TestLog::create().await;
    for first_day in (0..300).step_by(30) {
        log.add_days(first_day..first_day + 30).await;
    }
    assert_eq!(log.compact_before(100, false).await.unwrap().file_count, 100);
    log.assert_days(10..99, 10..99).await;
    log.assert_failure(10..101, "lacks its records from offset 200 on").await;
    assert_eq!(log.compact_before(300, false).await.unwrap().file_count, 200);
    assert_eq!(log.compact_before(300, false).await.unwrap().file_count, 0);
    log.assert_days(0..1000, 0..300).await;
    assert!(log.list_names(".parquet").await[31].starts_with("archive/0000/1970-02-01.000000000000062."));
    let index = index::GroupArchive::new(&log.backup, 0).load_index().await.unwrap();
    assert_eq!(index.extents.len(), 300 / 64 + 300 % 64);
}

#[tokio::test]
async fn damage_to_any_object_gives_the_same_result_or_names_it() {
    let mut log = TestLog::create().await;
    log.add_days(0..66).await;
    log.compact_before(66, false).await.unwrap();
    let (store, mut failure_count) = (&log.backup.store, 0);
    let (files, documents) = (log.list_names(".parquet").await, log.list_names(".json").await);
    for name in [&files[0], &files[65], &documents[0], &documents[64], &documents[66]] {
        let contents = store.read_object(name).await.unwrap().unwrap();
        let flip_bit =
            |index: usize| Some([&contents[..index], &[contents[index] ^ 1], &contents[index + 1..]].concat());
        let versions = (0..contents.len()).step_by(contents.len() / 20).map(flip_bit);
        for version in versions.chain([None, Some(contents[..100].to_vec())]) {
            match version {
                Some(version) => store.replace_object(name, version.into()).await.unwrap(),
                None => store.delete_object(name).await.unwrap(),
            }
            match log.read_days(0..66).await {
                Ok(days) => assert_eq!(days, Vec::from_iter(0..66), "{name}"),
                Err(error) => {
                    assert!(format!("{error:#}").contains(name), "{error:#}, expected {name}");
                    failure_count += 1;
                }
            }
            let problems = log.backup.verify_archive(1).await.unwrap().problems;
            assert!(name.ends_with("head.json") || problems[0].contains(name), "{problems:?}, expected {name}");
        }
        store.replace_object(name, contents).await.unwrap();
    }
    assert!(failure_count > 30, "{failure_count}");
}

#[tokio::test]
async fn forced_recovery_removes_its_lost_records() {
    let mut log = TestLog::create().await;
    log.add_days(0..100).await;
    log.compact_before(100, false).await.unwrap();
    // The second record of day 20 is the first lost one, and the group is trimmed past it before its next copy.
    log.start_series(50, 7);
    log.first_lost_index = Some(42);
    log.add_days(110..120).await;
    log.assert_failure(0..200, "precedes a forced recovery").await;
    assert_eq!(log.compact_before(200, false).await.unwrap().gaps, [(0, 41..50)]);
    log.assert_days(0..20, 0..20).await;
    log.assert_days(111..200, 111..120).await;
    log.assert_failure(21..30, "lacks the offsets 41 to 49 of group 0").await;
    // This one has its replaced entries again.
    log.start_series(54, 8);
    log.series[2].last_epoch = Some([8, 1, 0]);
    log.add_days(130..132).await;
    log.compact_before(200, false).await.unwrap();
    log.assert_days(111..200, [111, 130, 131]).await;
}

async fn check_interrupted_series(generation: u64, first_lost_index: Option<u64>) {
    let mut log = TestLog::create().await;
    log.add_days(0..10).await;
    // It copies one day again, before a trim up to the backup's earlier cursor overtakes it.
    log.start_series(4, generation);
    log.first_lost_index = first_lost_index;
    log.add_days(2..3).await;
    log.start_series(20, generation);
    log.add_days(10..12).await;
    assert_eq!(log.compact_before(20, false).await.unwrap().gaps, []);
    log.assert_days(0..20, 0..12).await;
}

#[tokio::test]
async fn interrupted_series_removes_no_record_that_the_cluster_has_kept() {
    check_interrupted_series(1, None).await;
    check_interrupted_series(7, Some(21)).await;
}

/// Returns the days 0 to 9, and a series of generation 7 that names no lost index and has copied day 2 again.
async fn create_unfinished_series() -> TestLog {
    let mut log = TestLog::create().await;
    log.add_days(0..10).await;
    log.start_series(4, 7);
    log.add_days(2..3).await;
    log
}

/// Ends the last series by a trim up to offset 20, and returns the gaps of the archive.
async fn interrupt_series(log: &mut TestLog, generation: u64) -> Vec<(u32, Range<u64>)> {
    log.start_series(20, generation);
    log.add_days(10..12).await;
    log.compact_before(20, false).await.unwrap().gaps
}

#[tokio::test]
async fn interrupted_series_without_a_lost_index_leaves_no_gap() {
    for compacts_before_trim in [false, true] {
        let mut log = create_unfinished_series().await;
        if compacts_before_trim {
            log.compact_before(20, false).await.unwrap();
            log.assert_failure(0..20, "precedes a forced recovery").await;
            assert_eq!(log.backup.find_first_unarchived_file(0..1).await.unwrap(), 2);
        }
        log.recovery_indexes.push((7, 21));
        assert_eq!(interrupt_series(&mut log, 7).await, []);
        log.assert_days(0..20, 0..12).await;
    }
}

#[tokio::test]
async fn interrupted_series_keeps_only_the_records_before_a_known_lost_index() {
    // The series continues through a second recovery in the cases with generation 8.
    for (generation, recovery_indexes, gap_start) in [
        (7, vec![], 6),
        (7, vec![(7, 15)], 14),
        (8, vec![(7, 21), (8, 11)], 10),
        (8, vec![(7, 21)], 6),
        (8, vec![(8, 21)], 6),
    ] {
        let mut log = create_unfinished_series().await;
        log.recovery_indexes = recovery_indexes;
        log.add_days(0..0).await;
        log.compact_before(20, false).await.unwrap();
        log.series[1].generation = generation;
        log.add_days(0..0).await;
        assert_eq!(interrupt_series(&mut log, generation).await, [(0, gap_start..20)]);
        log.assert_failure(0..20, &format!("lacks the offsets {gap_start} to 19")).await;
    }
}

#[tokio::test]
async fn missing_log_file_stops_the_compaction_unless_gaps_are_allowed() {
    let mut log = TestLog::create().await;
    for days in [0..2, 2..4, 4..6] {
        log.add_days(days).await;
    }
    log.chain.delete_file(2).await.unwrap();
    let error = log.compact_before(10, false).await.unwrap_err();
    assert!(format!("{error:#}").contains("log/0000/000000000002.parquet is missing"), "{error:#}");
    assert_eq!(log.backup.find_first_unarchived_file(0..1).await.unwrap(), 1);
    assert_eq!(log.compact_before(10, true).await.unwrap().gaps, [(0, 4..8)]);
    log.assert_failure(0..10, "lacks the offsets 4 to 7").await;
    log.assert_days(5..10, [5]).await;
}

#[tokio::test]
async fn time_far_ahead_of_the_clock_does_not_stop_the_compaction() {
    let mut log = TestLog::create().await;
    log.add_days(5000..5001).await;
    assert_eq!(log.compact_before(10, false).await.unwrap().record_count, 2);
}

#[tokio::test]
async fn pruned_archive_reports_its_start() {
    let mut log = TestLog::create().await;
    log.add_days(0..150).await;
    log.compact_before(150, false).await.unwrap();
    for (day, expected_count) in [(70, 70), (70, 0), (1000, 79)] {
        assert_eq!(log.backup.prune_archive(day * DAY_MS).await.unwrap(), expected_count);
        assert_eq!(log.backup.verify_archive(1).await.unwrap().problems, [""; 0]);
        assert!(log.read_days(60..1000).await.unwrap_err().is::<TrimmedArchiveError>());
        log.assert_days(day + 1..2000, day + 1..150).await;
    }
    assert_eq!(log.list_names(".parquet").await.len(), 1);
}

#[tokio::test]
async fn latest_change_needs_no_earlier_file() {
    let mut log = TestLog::create().await;
    log.start_series(10, 1);
    log.add_days(0..3).await;
    log.compact_before(10, false).await.unwrap();
    log.backup.store.delete_object(&log.list_names(".parquet").await[0]).await.unwrap();
    let log_start = LogStart { cluster_id: 0, generation: 1, offset: 16, first_record: None };
    let reader = ArchiveReader::open([log.backup].into(), 0, log_start).await.unwrap();
    let pages = reader.read_newest_first("odd".into(), TimeRange::Timestamps(0..u64::MAX)).collect::<Vec<_>>().await;
    assert_eq!(Vec::from_iter(pages.iter().map(Result::is_ok))[..3], [true, true, false]);
}
