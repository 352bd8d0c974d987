//! The tails that a node holds for other nodes.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use twinlog_consensus::{
    Entry, EntryPayload, Epoch, Generation, GroupId, LogIndex, StoredTail, Subterm, TailId, TailKey, TailState,
    TailWrite, Term, Verification,
};
use twinlog_storage::{
    DiskStatus, Event, FileSystem, OfflineReader, PAGE_BYTES, SimulatedFileSystem, StorageConfig, TailEvent,
    TailReadError,
};

use crate::node::{GROUP, TestNode, find_all_bytes, find_bytes};

const EPOCH: Epoch = Epoch { term: Term(3), subterm: Subterm(1) };
const KEY: TailKey = create_key(0);
const OTHER_KEY: TailKey = create_key(1);
const STATE: TailState = TailState { is_released: true, ..TailState::new(Verification::Unverified) };

pub const fn create_key(group: u32) -> TailKey {
    TailKey { group_id: GroupId(group), tail_id: TailId { generation: Generation(1), epoch: EPOCH } }
}

fn format_command(key: TailKey, index: u64) -> String {
    format!("entry {index} of tail {}.", key.group_id)
}

pub fn create_entry(key: TailKey, index: u64) -> Entry {
    let payload = EntryPayload::Command(format!("{:100}", format_command(key, index)).into());
    Entry { index: LogIndex(index), epoch: EPOCH, payload }
}

pub fn create_update(
    key: TailKey,
    base_index: u64,
    commit_index: u64,
    indexes: impl IntoIterator<Item = u64>,
) -> TailWrite {
    let [base, commit] = [base_index, commit_index].map(|index| create_entry(key, index).get_position());
    let entries = indexes.into_iter().map(|index| create_entry(key, index)).collect();
    TailWrite::Update { key, base, commit, state: STATE, entries }
}

pub fn find_tail(node: &TestNode, key: TailKey) -> Option<StoredTail> {
    node.storage.iterate_tails().find(|(other, _)| *other == key).map(|(_, tail)| tail.clone())
}

/// Appends each of `indexes` in its own flush, with its predecessor as committed.
pub fn append_to_tail(node: &mut TestNode, key: TailKey, indexes: RangeInclusive<u64>) {
    for index in indexes {
        let base_index = find_tail(node, key).map_or(index - 1, |tail| tail.base.index.0);
        node.storage.write_tail(create_update(key, base_index, index - 1, [index]));
        run_with_trims(node, Duration::from_millis(10));
    }
}

/// Lets `duration` pass, and then trims the tails that storage has selected.
fn run_with_trims(node: &mut TestNode, duration: Duration) {
    node.run_for(duration);
    while let Some(event) = node.events.pop_front() {
        let Event::Tail(TailEvent::TrimDue(batches)) = event else { continue };
        for &key in &batches[0] {
            let commit_index = find_tail(node, key).unwrap().commit.index.0;
            node.storage.write_tail(create_update(key, commit_index, commit_index, []));
        }
    }
}

/// Reads and compares the tail of `key`, and returns its indexes. An error has the first unreadable one.
pub fn read_tail(node: &mut TestNode, key: TailKey) -> Result<RangeInclusive<u64>, (u64, TailReadError)> {
    let tail = find_tail(node, key).unwrap();
    let indexes = tail.base.index.0 + 1..=tail.get_last_position().index.0;
    let mut next_index = *indexes.start();
    while indexes.contains(&next_index) {
        node.storage.read_tail(key, LogIndex(next_index), 3000);
        node.run_jobs();
        let result = node.events.drain(..).rev().find_map(|event| match event {
            Event::Tail(TailEvent::EntriesRead { result, .. }) => Some(result),
            _ => None,
        });
        for entry in result.unwrap().map_err(|error| (next_index, error))? {
            assert_eq!(entry, create_entry(key, next_index));
            next_index += 1;
        }
    }
    Ok(indexes)
}

pub fn count_file_bytes(disk: &SimulatedFileSystem, suffix: &str) -> u64 {
    disk.list_files().unwrap().iter().filter(|(name, _)| name.ends_with(suffix)).map(|(_, size)| size).sum()
}

#[test]
fn entries_leave_the_wal_and_the_memory_without_enlarging_the_manifest() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    for index in 11..=60 {
        (0..40).for_each(|group| append_to_tail(&mut node, create_key(group), index..=index));
    }
    assert_eq!(find_all_bytes(&disk, ".wal", format_command(KEY, 13).as_bytes()), []);
    let usage = node.storage.get_tail_usage();
    assert!(usage.stored_bytes > 200_000 && usage.memory_bytes < 16 << 10, "{usage:?}");
    assert!(count_file_bytes(&disk, "manifest") <= 8 << 10);
    disk.lose_power(0);

    let mut node = TestNode::open(&disk);
    for key in (0..40).map(create_key) {
        assert_eq!(read_tail(&mut node, key), Ok(11..=60));
        node.storage.write_tail(TailWrite::Delete(key));
    }
    node.run_for(Duration::from_secs(2));
    assert_eq!((count_file_bytes(&disk, ".data"), node.storage.get_tail_usage().stored_bytes), (0, 0));
    assert_eq!(TestNode::open(&disk).storage.iterate_tails().count(), 0);
}

#[test]
fn budget_trims_the_oldest_tail_up_to_its_commit_position() {
    let disk = SimulatedFileSystem::default();
    // The parity takes at least a page, and these tail files have two.
    disk.set_capacity(Some(4 << 20));
    let mut node = TestNode::open(&disk);
    append_to_tail(&mut node, KEY, 11..=1000);
    assert_eq!(read_tail(&mut node, KEY), Ok(11..=1000));
    append_to_tail(&mut node, OTHER_KEY, 11..=1000);
    assert_eq!([KEY, OTHER_KEY].map(|key| read_tail(&mut node, key)), [Ok(1000..=1000), Ok(11..=1000)]);
    assert!(count_file_bytes(&disk, ".data") < (4 << 20) / 10);
}

#[test]
fn tails_give_up_their_space_on_a_full_disk() {
    // The boot ID seeds the jitter of checkpoints, and so decides how many WAL files are unused.
    for boot_id in 1..=40 {
        let disk = SimulatedFileSystem::default();
        let config = StorageConfig::new_for_simulation();
        let open_node = |boot_id| TestNode::try_open(Arc::new(disk.clone()), config.clone(), 0, boot_id).unwrap();
        let mut node = open_node(boot_id);
        append_to_tail(&mut node, KEY, 11..=3000);
        // The deletion of those files can end a full disk, so the other program then takes their space too.
        for _ in 0..2 {
            disk.set_capacity(Some(disk.get_used_bytes()));
            node.run_for(Duration::from_secs(1));
            if node.storage.get_pressure().is_disk_full {
                break;
            }
        }
        assert!(node.storage.get_pressure().is_disk_full, "boot_id {boot_id}");
        (0..10).for_each(|_| run_with_trims(&mut node, Duration::from_secs(1)));
        assert!(!node.storage.get_pressure().is_disk_full, "boot_id {boot_id}");
        assert_eq!(read_tail(&mut open_node(boot_id + 1), KEY), Ok(3000..=3000));
    }
}

#[test]
fn full_disk_frees_the_wal_of_a_deleted_tail() {
    let disk = SimulatedFileSystem::default();
    let config = StorageConfig { checkpoint_bytes: 1 << 20, ..StorageConfig::new_for_simulation() };
    let mut node = TestNode::open_with_config(&disk, config, 0);
    append_to_tail(&mut node, KEY, 11..=11);
    node.run_for(Duration::from_secs(5));
    node.storage.write_tail(create_update(KEY, 10, 11, 12..=1000));
    node.storage.write_tail(TailWrite::Delete(KEY));
    // Only the flush runs, so no further WAL file is prepared.
    node.storage.poll_jobs(node.now, &mut node.jobs);
    std::mem::take(&mut node.jobs).into_iter().for_each(|job| node.storage.complete_job(job.run()));
    assert!(count_file_bytes(&disk, ".wal") > 200_000);
    disk.set_capacity(Some(disk.get_used_bytes()));
    node.run_for(Duration::from_secs(30));
    assert!(count_file_bytes(&disk, ".wal") < 50_000, "{:?}", disk.list_files());
    assert!(!node.storage.get_pressure().is_disk_full);
}

#[test]
fn corrupt_record_makes_only_the_tail_of_its_group_old() {
    for corrupt_index in 11..=13 {
        let disk = SimulatedFileSystem::default();
        let mut node = TestNode::open(&disk);
        node.create_group(GROUP);
        [KEY, OTHER_KEY].into_iter().for_each(|key| append_to_tail(&mut node, key, 11..=13));
        let (name, position) = find_bytes(&disk, ".wal", format_command(KEY, corrupt_index).as_bytes());
        disk.flip_bit(&name, position);
        let mut node = TestNode::open(&disk);
        assert_eq!(node.storage.list_groups_with_lost_tail_writes(), [GROUP]);
        assert_eq!(node.list_disk_statuses(), [DiskStatus::Intact]);
        node.run_checkpoint();

        let mut node = TestNode::open(&disk);
        let verifications = [KEY, OTHER_KEY].map(|key| find_tail(&node, key).unwrap().state.verification);
        assert_eq!(verifications, [Verification::RolledBack, STATE.verification]);
        assert_eq!([KEY, OTHER_KEY].map(|key| read_tail(&mut node, key)), [Ok(11..=corrupt_index - 1), Ok(11..=13)]);
    }
}

/// Corrupts each sector of the last two pages of a tail file, which have its parity if the file is below 64 KiB.
fn corrupt_parity(disk: &SimulatedFileSystem, name: &str) {
    let size = disk.save_image().0[name].len();
    (size - 2 * PAGE_BYTES..size).step_by(512).for_each(|position| assert!(disk.flip_bit(name, position)));
}

#[test]
fn corrupt_or_unreadable_page_of_a_tail_file_costs_no_entry() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    for index in 11..=200 {
        [KEY, OTHER_KEY].into_iter().for_each(|key| append_to_tail(&mut node, key, index..=index));
    }
    node.run_checkpoint();
    let image = disk.save_image();
    let files = Vec::from_iter(image.0.iter().filter(|(name, _)| name.ends_with(".data")));
    assert!(files.len() > 3, "the tails have only {} files", files.len());
    for (name, contents) in files {
        for (position, is_unreadable) in
            (0..contents.len()).step_by(PAGE_BYTES).flat_map(|start| [(start, false), (start, true)])
        {
            let (disk, mut image) = (SimulatedFileSystem::default(), image.clone());
            image.0.get_mut(name).unwrap()[position..][..PAGE_BYTES].fill(0xff);
            disk.restore_image(image);
            if is_unreadable {
                disk.fail_reads(name, position as u64..position as u64 + 1);
            }
            let mut node = TestNode::open(&disk);
            let results = [KEY, OTHER_KEY].map(|key| read_tail(&mut node, key));
            assert_eq!(results, [Ok(11..=200), Ok(11..=200)], "position {position} of {name}");
        }
    }
}

#[test]
fn scrub_reports_only_the_tail_with_a_corrupt_block() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    for index in 11..=200 {
        [KEY, OTHER_KEY].into_iter().for_each(|key| append_to_tail(&mut node, key, index..=index));
    }
    let (name, position) = find_bytes(&disk, ".data", format_command(KEY, 11).as_bytes());
    disk.flip_bit(&name, position);
    node.run_for(Duration::from_secs(5));
    let reports = BTreeSet::from_iter(node.events.iter().filter_map(|event| match event {
        Event::Tail(TailEvent::Degraded(key)) => Some((*key, "degraded")),
        Event::Tail(TailEvent::Corrupt(key)) => Some((*key, "corrupt")),
        _ => None,
    }));
    assert_eq!(reports, [(KEY, "degraded")].into(), "the parity corrects the block");
    assert_eq!([KEY, OTHER_KEY].map(|key| read_tail(&mut node, key)), [Ok(11..=200), Ok(11..=200)]);
    corrupt_parity(&disk, &name);
    node.run_for(Duration::from_secs(5));
    let is_reported =
        |key| node.events.iter().any(|event| matches!(event, Event::Tail(TailEvent::Corrupt(other)) if *other == key));
    assert_eq!([KEY, OTHER_KEY].map(is_reported), [true, false]);
    assert_eq!(
        [KEY, OTHER_KEY].map(|key| read_tail(&mut node, key)),
        [Err((11, TailReadError::Corrupt)), Ok(11..=200)]
    );
}

#[test]
fn file_check_reports_only_the_tail_that_has_a_part_in_a_missing_file() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open_with_config(
        &disk,
        StorageConfig { scrub_bytes_per_second: 0, ..StorageConfig::new_for_simulation() },
        0,
    );
    for (key, indexes) in [(OTHER_KEY, 11..=12), (KEY, 11..=12), (OTHER_KEY, 13..=14), (KEY, 13..=14)] {
        append_to_tail(&mut node, key, indexes);
        node.run_checkpoint();
    }
    disk.remove_file(&find_bytes(&disk, ".data", format_command(KEY, 11).as_bytes()).0).unwrap();
    node.run_for(Duration::from_secs(5));
    let corrupt_keys = node.events.iter().filter_map(|event| match event {
        Event::Tail(TailEvent::Corrupt(key)) => Some(*key),
        _ => None,
    });
    assert_eq!(Vec::from_iter(corrupt_keys), [KEY]);
}

/// Returns the indexes that `twinlog dump` prints for the tail of [`KEY`], and its error.
fn export_damaged_tail(disk: SimulatedFileSystem) -> (Vec<u64>, String) {
    let (reader, mut indexes) = (OfflineReader::open(Arc::new(disk)).unwrap(), Vec::new());
    let result = reader.visit_quarantined_entries(KEY.group_id, 0, LogIndex(0), |entry| {
        assert_eq!(*entry, create_entry(KEY, entry.index.0));
        indexes.push(entry.index.0);
        ControlFlow::Continue(())
    });
    (indexes, result.unwrap_err().to_string())
}

/// Writes each of the entries 11 to 14 of [`KEY`] into a file of its own, and removes the files of `lost_indexes`.
fn create_disk_without_files(lost_indexes: &[u64]) -> SimulatedFileSystem {
    let disk = SimulatedFileSystem::default();
    for index in 11..=14 {
        let mut node = TestNode::open(&disk);
        append_to_tail(&mut node, KEY, index..=index);
        node.run_checkpoint();
    }
    for &index in lost_indexes {
        disk.remove_file(&find_bytes(&disk, ".data", format_command(KEY, index).as_bytes()).0).unwrap();
    }
    disk
}

#[test]
fn missing_file_hides_no_other_file_of_its_tail() {
    for lost_index in 11..=14 {
        let disk = create_disk_without_files(&[lost_index]);
        assert_eq!(read_tail(&mut TestNode::open(&disk), KEY), Err((lost_index, TailReadError::Corrupt)));
        assert_eq!(export_damaged_tail(disk).0, Vec::from_iter((11..=14).filter(|index| *index != lost_index)));
    }
}

/// Expected failure: a link names only its two predecessors.
#[test]
#[should_panic(expected = "an intact file is hidden")]
fn two_consecutive_missing_files_hide_no_other_file_of_their_tail() {
    assert_eq!(export_damaged_tail(create_disk_without_files(&[12, 13])).0, [11, 14], "an intact file is hidden");
}

#[test]
fn replay_of_the_copy_of_a_deleted_tail_makes_no_later_tail_old() {
    let [copy_key, later_key] = [4, 5]
        .map(|term| TailKey { tail_id: TailId { epoch: Epoch { term: Term(term), ..EPOCH }, ..KEY.tail_id }, ..KEY });
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    append_to_tail(&mut node, KEY, 11..=200);
    node.run_checkpoint();
    node.storage.request_checkpoint();
    node.run_jobs();
    // This poll fixes the start of the WAL, and the next one captures the tails.
    node.now = node.now + Duration::from_secs(2);
    node.storage.poll_jobs(node.now, &mut node.jobs);
    node.storage.write_tail(TailWrite::Copy { key: copy_key, source_id: KEY.tail_id, state: STATE });
    for key in [KEY, copy_key] {
        node.storage.write_tail(TailWrite::Delete(key));
    }
    node.run_for(Duration::from_secs(1));
    append_to_tail(&mut node, later_key, 201..=202);

    let node = TestNode::open(&disk);
    assert_eq!(find_tail(&node, later_key).unwrap().state.verification, STATE.verification);
}

#[test]
fn export_of_a_tail_skips_only_its_corrupt_block() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    append_to_tail(&mut node, KEY, 11..=200);
    node.run_checkpoint();
    append_to_tail(&mut node, KEY, 201..=203);
    drop(node);
    let (name, position) = find_bytes(&disk, ".data", format_command(KEY, 100).as_bytes());
    disk.flip_bit(&name, position);
    corrupt_parity(&disk, &name);

    let (indexes, error) = export_damaged_tail(disk);
    let missing = Vec::from_iter((11..=203).filter(|index| !indexes.contains(index)));
    assert!(missing.contains(&100) && missing.len() <= 10 && indexes.is_sorted(), "{missing:?}");
    let expected_range = format!("{:?}", missing[0]..missing[0] + missing.len() as u64);
    assert!(error.contains(&expected_range), "{error}");
}
