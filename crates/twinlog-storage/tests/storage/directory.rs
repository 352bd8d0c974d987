//! The data directory on a real file system: its lock, its identity, its format version and the offline reader.

use std::{
    fs,
    ops::{ControlFlow, Range},
    path::Path,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use twinlog_consensus::{BootId, EntryPayload, Generation, GroupId, LogIndex, MonotonicTime, NodeId, TailKey};
use twinlog_state_machine::{
    CommandEncoder, Fingerprint, LoggedChange, ProducerId, ProducerTag, RecordRef, RequestId, ResultRef,
};
use twinlog_storage::{
    ClusterVersion, DiskImage, DiskStatus, OfflineReader, OpenError, OpenOptions, PAGE_BYTES, RealFileSystem,
    RestorationStep, SimulatedFileSystem, Storage, StorageConfig, StoredVersion, compute_checksum, migrate_directory,
};

use crate::model::{ModelLog, create_header, create_result};
use crate::node::{GROUP, OTHER_GROUP, TestNode, find_bytes, format_key, format_value};
use crate::tails::{append_to_tail, create_key, find_tail, read_tail};

const ARCHIVED_GROUP: GroupId = GroupId(2);
const PAYMENT_GROUP: GroupId = GroupId(3);
const SEGMENTED_GROUP: GroupId = GroupId(4);
pub const DAMAGED_GROUP: GroupId = GroupId(5);
const RECOVERED_GROUP: GroupId = GroupId(6);
const TAIL_KEY: TailKey = create_key(7);

pub fn open_real_node(directory: &Path, node_id: u32) -> Result<TestNode, OpenError> {
    let file_system = RealFileSystem::open(&directory.join("data"), &directory.join("run/marker"))?;
    TestNode::try_open(Arc::new(file_system), StorageConfig::new_for_simulation(), node_id, rand::random())
}

fn get_open_error(directory: &Path, node_id: u32) -> String {
    open_real_node(directory, node_id).err().expect("opening fails").to_string()
}

/// Writes every kind of entry and file. Returns the logs of groups 0 to 2.
fn write_sample_data(node: &mut TestNode) -> [ModelLog; 3] {
    node.recovery.node_file.save_metadata(7, Bytes::from_static(b"metadata")).unwrap();
    let [mut log, mut other_log, mut quarantined_log] =
        [GROUP, OTHER_GROUP, ARCHIVED_GROUP].map(|group_id| node.create_group(group_id));
    let (mut encoder, producer_id) = (CommandEncoder::default(), ProducerId::from_name("producer"));
    let tag = create_result(ProducerTag { producer_id, sequence: 1, confirmed_sequence: 0 }, b"outcome");
    node.put_keys(ARCHIVED_GROUP, &mut quarantined_log, 0..3);
    node.put_keys(GROUP, &mut log, (0..40).map(|number| number % 7));
    node.commit_entry(GROUP, log.push_records(&[(format_key(1), None), (format_key(9), Some(vec![9]))], Some(tag)));
    node.commit_entry(GROUP, log.push_command(encoder.encode_producer_expiry(&[producer_id])));
    node.put_keys(GROUP, &mut log, 10..20);
    node.trim_group(GROUP, &mut log, 45);
    node.put_keys(ARCHIVED_GROUP, &mut quarantined_log, 0..3);
    node.storage.quarantine_replica(ARCHIVED_GROUP).unwrap();
    node.commit_entry(OTHER_GROUP, other_log.push_command(encoder.encode_refusal(create_header(5, Some(tag)))));
    node.put_keys(OTHER_GROUP, &mut other_log, 0..3);
    [log, other_log, quarantined_log]
}

/// Writes payments with every field of format version 2, of which some are compacted, in segments and in the WAL.
fn write_sample_payments(node: &mut TestNode) -> ModelLog {
    let mut log = node.create_group(PAYMENT_GROUP);
    for number in 0..30 {
        let (account, receipt_key) = (format_key(number % 4), format_key(100 + number));
        let request_id = RequestId::IdempotencyKey(&receipt_key);
        let result = ResultRef { request_id, fingerprint: Some(Fingerprint::from_bits(number + 1)), outcome: &[2] };
        let change = Some(LoggedChange { delta: -3, previous_offset: (2 * number).checked_sub(8) });
        let balance = RecordRef { key: &account, value: b"1", change, ..RecordRef::default() };
        let receipt = RecordRef { key: &receipt_key, expires: true, headers: b"\x01a\x01b", ..RecordRef::default() };
        node.commit_entry(PAYMENT_GROUP, log.push_append(Some(result), [balance, receipt].into_iter()));
        if number == 25 {
            node.trim_group(PAYMENT_GROUP, &mut log, 30);
        }
    }
    log
}

/// Writes enough segments for the manifest to have a base, which is new in format version 3.
fn write_sample_segments(node: &mut TestNode) -> ModelLog {
    let mut log = node.create_group(SEGMENTED_GROUP);
    node.put_keys(SEGMENTED_GROUP, &mut log, 0..300);
    log
}

/// Writes a log of two generations, whose WAL records are new in format version 4.
fn write_sample_generations(node: &mut TestNode, group_id: GroupId) -> ModelLog {
    let mut log = node.create_group(group_id);
    log.push_epoch_start(2);
    let EntryPayload::EpochStart(start) = &mut log.entries[1].payload else { unreachable!() };
    (start.generation, start.is_solo, start.is_move) = (Generation(2), true, true);
    node.commit_entry(group_id, log.entries[1].clone());
    node.put_keys(group_id, &mut log, 0..3);
    log
}

fn verify_sample_data(directory: &Path, logs: &[ModelLog; 3]) {
    let reader = OfflineReader::open(Arc::new(RealFileSystem::open_offline(&directory.join("data")).unwrap())).unwrap();
    let group_ids = reader.list_group_ids().into_iter().filter(|group_id| *group_id < PAYMENT_GROUP);
    assert!(group_ids.eq([GROUP, OTHER_GROUP]));
    let (first_index, mut entries) = (reader.get_log(GROUP).unwrap().get_first_index(), Vec::new());
    let mut collect_entry = |entry: &_| {
        entries.push(Clone::clone(entry));
        ControlFlow::Continue(())
    };
    reader.visit_entries(GROUP, first_index, &mut collect_entry).unwrap();
    reader.visit_quarantined_entries(ARCHIVED_GROUP, 0, LogIndex(1), &mut collect_entry).unwrap();
    assert!(first_index > LogIndex(40));
    assert_eq!(entries, [&logs[0].entries[first_index.0 as usize - 1..], &logs[2].entries].concat());
    drop(reader);

    let mut node = open_real_node(directory, 0).unwrap();
    assert_eq!(node.recovery.node_file.get_cluster_id(), Some(7));
    assert_eq!(node.recovery.node_file.get_metadata().unwrap(), "metadata");
    assert_ne!(node.recovery.disk_status, DiskStatus::RolledBack);
    for (group_id, log) in [GROUP, OTHER_GROUP].into_iter().zip(logs) {
        node.storage.commit(group_id, log.get_last_index()).unwrap();
        node.verify_group(group_id, log);
    }
}

#[test]
fn data_survives_a_restart_on_the_real_file_system() {
    let directory = tempfile::tempdir().unwrap();
    let logs = write_sample_data(&mut open_real_node(directory.path(), 0).unwrap());
    verify_sample_data(directory.path(), &logs);
}

/// Returns a migrated copy of the fixture of `version`.
fn copy_fixture(version: StoredVersion) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("data")).unwrap();
    let fixture_path = format!("{}/tests/fixtures/version-{version}", env!("CARGO_MANIFEST_DIR"));
    for file in fs::read_dir(fixture_path).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), directory.path().join("data").join(file.file_name())).unwrap();
    }
    migrate_directory(Arc::new(RealFileSystem::open_offline(&directory.path().join("data")).unwrap())).unwrap();
    directory
}

/// Verifies the groups that every fixture from format version 2 on has, and returns the node that has opened them.
fn verify_fixture(directory: &Path) -> TestNode {
    let mut model_node = TestNode::open(&SimulatedFileSystem::default());
    verify_sample_data(directory, &write_sample_data(&mut model_node));
    let log = write_sample_payments(&mut model_node);
    let mut node = open_real_node(directory, 0).unwrap();
    node.storage.commit(PAYMENT_GROUP, log.get_last_index()).unwrap();
    node.verify_group(PAYMENT_GROUP, &log);
    node
}

#[test]
fn fixture_of_format_version_2_opens() {
    verify_fixture(copy_fixture(StoredVersion::V2).path());
}

/// Like [`verify_fixture`], from format version 3 on.
fn verify_fixture_with_base(directory: &Path) -> TestNode {
    let has_base = |number| directory.join(format!("data/manifest-base-{number}")).exists();
    assert!(has_base(0) || has_base(1));
    let mut node = verify_fixture(directory);
    let log = write_sample_segments(&mut TestNode::open(&SimulatedFileSystem::default()));
    node.storage.commit(SEGMENTED_GROUP, log.get_last_index()).unwrap();
    node.verify_group(SEGMENTED_GROUP, &log);
    node.run_for(Duration::from_secs(10));
    assert!(node.get_metric("scrubbed_bytes") > 0 && node.get_metric("detected_damage") == 0);
    node
}

#[test]
fn fixture_of_format_version_3_opens() {
    verify_fixture_with_base(copy_fixture(StoredVersion::V3).path());
}

/// Like [`verify_fixture`], from format version 4 on.
fn verify_fixture_with_generations(directory: &Path) -> TestNode {
    let mut node = verify_fixture_with_base(directory);
    let mut model_node = TestNode::open(&SimulatedFileSystem::default());
    let logs = [DAMAGED_GROUP, RECOVERED_GROUP].map(|group_id| write_sample_generations(&mut model_node, group_id));
    let (destroyed_entries, detached_entries) = logs[0].entries[2..].split_at(1);
    node.storage.append_entries(DAMAGED_GROUP, destroyed_entries).unwrap();
    let step = node.storage.take_restoration_step(DAMAGED_GROUP, &[]);
    assert_eq!(step, Some(RestorationStep::Append(detached_entries.to_vec())));
    node.storage.commit(RECOVERED_GROUP, logs[1].get_last_index()).unwrap();
    node.verify_group(RECOVERED_GROUP, &logs[1]);
    node
}

#[test]
fn fixture_of_format_version_4_opens() {
    verify_fixture_with_generations(copy_fixture(StoredVersion::V4).path());
}

#[test]
fn fixture_of_format_version_5_opens() {
    verify_fixture_with_tail(StoredVersion::V5);
}

#[test]
fn fixture_of_format_version_6_opens() {
    verify_fixture_with_tail(StoredVersion::V6);
}

/// Like [`verify_fixture`], from format version 5 on.
fn verify_fixture_with_tail(version: StoredVersion) {
    let directory = copy_fixture(version);
    let mut node = verify_fixture_with_generations(directory.path());
    assert_eq!(read_tail(&mut node, TAIL_KEY), Ok(11..=60));
    let tail = find_tail(&node, TAIL_KEY).unwrap();
    assert_eq!((tail.commit.index, tail.state.is_released), (LogIndex(59), true));
}

#[test]
fn fixture_of_format_version_1_opens() {
    let directory = copy_fixture(StoredVersion::V1);
    verify_sample_data(directory.path(), &write_sample_data(&mut TestNode::open(&SimulatedFileSystem::default())));
}

/// Run this once for each new format version. An existing fixture is never replaced.
#[test]
#[ignore = "writes to the source tree"]
fn write_fixture_of_current_format_version() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    write_sample_generations(&mut node, DAMAGED_GROUP);
    let (name, position) = find_bytes(&disk, "wal", &format_value(DAMAGED_GROUP, 0));
    disk.flip_bit(&name, position);
    let mut node = TestNode::open(&disk);
    write_sample_segments(&mut node);
    write_sample_data(&mut node);
    // Later checkpoints move the first entries of the tail to a data file. Its last entries stay in the WAL.
    append_to_tail(&mut node, TAIL_KEY, 11..=57);
    write_sample_payments(&mut node);
    append_to_tail(&mut node, TAIL_KEY, 58..=60);
    write_sample_generations(&mut node, RECOVERED_GROUP);
    let version = ClusterVersion::NEWEST;
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/version-{version}"));
    fs::create_dir(&directory).expect("the fixture does not exist yet");
    disk.save_image().0.iter().for_each(|(name, contents)| fs::write(directory.join(name), contents).unwrap());
}

#[test]
fn directory_belongs_to_one_process_node_and_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let node = open_real_node(directory.path(), 3).unwrap();
    assert!(get_open_error(directory.path(), 3).contains("is locked by another process"));
    node.recovery.node_file.save_metadata(1, Bytes::new()).unwrap();
    let result = node.recovery.node_file.save_metadata(2, Bytes::new());
    assert!(matches!(result, Err(OpenError::WrongCluster { stored_cluster_id: 1, cluster_id: 2 })));
    drop(node);
    assert_eq!(get_open_error(directory.path(), 4), "the data directory belongs to node 3, not to node 4");
}

#[test]
fn directory_with_a_foreign_file_is_refused_and_left_alone() {
    // The manifest alone would restore the node file.
    for (removed_files, expected_error) in
        [(&["node", "manifest"][..], "no file named node"), (&["manifest"], "manifest is damaged (it is missing)")]
    {
        let directory = tempfile::tempdir().unwrap();
        open_real_node(directory.path(), 0).unwrap();
        removed_files.iter().for_each(|name| fs::remove_file(directory.path().join("data").join(name)).unwrap());
        fs::write(directory.path().join("data/notes.txt"), "").unwrap();
        assert!(get_open_error(directory.path(), 0).contains(expected_error));
    }
}

#[test]
fn newer_format_version_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let mut copy = [b"twinlog\0".as_slice(), &9u32.to_le_bytes(), &0u64.to_le_bytes()].concat();
    copy.extend(compute_checksum(&copy).to_le_bytes());
    fs::create_dir(directory.path().join("data")).unwrap();
    fs::write(directory.path().join("data/node"), copy.repeat(2)).unwrap();
    assert!(get_open_error(directory.path(), 0).contains("file node: format version 9 is not supported"));
    assert_eq!(fs::read_dir(directory.path().join("data")).unwrap().count(), 1);
    assert_eq!(fs::read(directory.path().join("data/node")).unwrap(), copy.repeat(2));
}

/// Returns the format version in the header of the file `name`.
fn read_file_version(disk: &SimulatedFileSystem, name: &str) -> u32 {
    u32::from_le_bytes(disk.save_image().0[name][8..12].try_into().unwrap())
}

#[test]
fn node_file_names_a_format_version_before_any_write_of_that_version_is_durable() {
    for (operation_count, seed) in (0..16).flat_map(|count| (0..10).map(move |seed| (count, seed))) {
        let disk = SimulatedFileSystem::default();
        let mut node = TestNode::open(&disk);
        assert_eq!(read_file_version(&disk, "node"), ClusterVersion::OLDEST.get_number());
        let sequence = node.storage.create_replica(GROUP, Bytes::new()).unwrap();
        disk.limit_operations(Some(operation_count));
        let mut jobs = Vec::new();
        node.storage.poll_jobs(MonotonicTime(0), &mut jobs);
        jobs.into_iter().for_each(|job| node.storage.complete_job(job.run()));
        let is_durable = node.storage.get_durable_sequence() == sequence;
        assert!(is_durable || operation_count < 15, "the loop must reach the last step");
        disk.limit_operations(None);
        disk.lose_power(seed);
        let version = read_file_version(&disk, "node");
        if TestNode::open(&disk).storage.get_log(GROUP).is_some() {
            assert_eq!(version, ClusterVersion::NEWEST.get_number());
        }
    }
}

#[test]
fn manifest_survives_damage_to_one_of_its_copies() {
    let disk = SimulatedFileSystem::default();
    let [log, ..] = write_sample_data(&mut TestNode::open(&disk));
    disk.flip_bit("manifest", 30);
    TestNode::open(&disk).verify_group(GROUP, &log);
    disk.flip_bit("manifest", disk.save_image().0["manifest"].len() / 2 + 30);
    let node = TestNode::open(&disk);
    assert!(node.recovery.replicas.is_empty() && node.storage.has_orphaned_files());
}

#[test]
fn stale_copy_in_the_manifest_or_the_node_file_is_ignored() {
    for (copy_index, restarts) in [(0, false), (0, true), (1, false), (1, true)] {
        let disk = SimulatedFileSystem::default();
        let mut node = TestNode::open(&disk);
        let [mut log, ..] = write_sample_data(&mut node);
        node.recovery.node_file.save_metadata(7, "old".into()).unwrap();
        let old_image = disk.save_image();
        if restarts {
            node = TestNode::open(&disk);
        }
        node.recovery.node_file.save_metadata(7, "new".into()).unwrap();
        node.put_keys(GROUP, &mut log, 0..100);
        node.run_checkpoint();
        let mut image = disk.save_image();
        for name in ["manifest", "node"] {
            let (old_copy, contents) = (&old_image.0[name][..PAGE_BYTES], image.0.get_mut(name).unwrap());
            assert_eq!(contents.len(), 2 * PAGE_BYTES);
            contents[copy_index * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(old_copy);
        }
        disk.restore_image(image);
        let mut node = TestNode::open(&disk);
        assert_ne!(node.recovery.disk_status, DiskStatus::RolledBack);
        assert_eq!(node.recovery.node_file.get_metadata().unwrap(), "new");
        node.storage.commit(GROUP, log.get_last_index()).unwrap();
        node.verify_group(GROUP, &log);
    }
}

/// Returns the files of another directory of node 0, whose write numbers exceed those of a new one.
fn create_earlier_directory() -> DiskImage {
    let disk = SimulatedFileSystem::default();
    let options = OpenOptions { node_id: NodeId(0), boot_id: BootId(1), random_seed: [9; 32] };
    Storage::open(Arc::new(disk.clone()), StorageConfig::new_for_simulation(), options).unwrap();
    TestNode::open(&disk).recovery.node_file.save_metadata(7, "old".into()).unwrap();
    let mut node = TestNode::open(&disk);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 500..510);
    node.run_checkpoint();
    node.recovery.node_file.save_metadata(7, "old".into()).unwrap();
    disk.save_image()
}

/// Opens a directory in whose file `name` the bytes of `range` are those of an earlier directory.
fn open_with_earlier_bytes(name: &str, range: Range<usize>) -> (TestNode, ModelLog, SimulatedFileSystem) {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    let [log, ..] = write_sample_data(&mut node);
    node.recovery.node_file.save_metadata(7, "new".into()).unwrap();
    let mut image = disk.save_image();
    let contents = image.0.get_mut(name).unwrap();
    assert_eq!(contents.len(), 2 * PAGE_BYTES);
    contents[range.clone()].copy_from_slice(&create_earlier_directory().0[name][range]);
    disk.restore_image(image);
    (TestNode::open(&disk), log, disk)
}

#[test]
fn copy_from_an_earlier_data_directory_is_ignored() {
    for (name, position) in [("manifest", 0), ("manifest", PAGE_BYTES), ("node", 0), ("node", PAGE_BYTES)] {
        let (mut node, log, _) = open_with_earlier_bytes(name, position..position + PAGE_BYTES);
        assert_ne!(node.recovery.disk_status, DiskStatus::RolledBack, "{name} at {position}");
        assert_eq!(node.recovery.node_file.get_metadata().unwrap(), "new", "{name} at {position}");
        node.storage.commit(GROUP, log.get_last_index()).unwrap();
        node.verify_group(GROUP, &log);
    }
}

#[test]
fn whole_file_from_an_earlier_data_directory_counts_as_lost() {
    for name in ["manifest", "node"] {
        let (node, _, disk) = open_with_earlier_bytes(name, 0..2 * PAGE_BYTES);
        assert!(node.recovery.replicas.is_empty(), "{name}");
        let is_kept_data_file = |file_name: &String| file_name.contains(".data.") && file_name.ends_with(".orphan");
        assert!(disk.save_image().0.keys().any(is_kept_data_file), "{name}");
    }
}

#[test]
fn power_loss_at_each_step_of_formatting_leaves_a_usable_directory() {
    for (operation_count, seed) in (0..25).flat_map(|count| (0..10).map(move |seed| (count, seed))) {
        let disk = SimulatedFileSystem::default();
        disk.limit_operations(Some(operation_count));
        let is_formatted =
            TestNode::try_open(Arc::new(disk.clone()), StorageConfig::new_for_simulation(), 0, 0).is_ok();
        assert!(is_formatted || operation_count < 24, "the loop must reach the last step");
        disk.limit_operations(None);
        disk.lose_power(seed);
        let log = TestNode::open(&disk).create_group(GROUP);
        assert_eq!(TestNode::open(&disk).get_last_index(GROUP), log.get_last_index());
    }
}

#[test]
fn invalid_setting_is_named() {
    let config = StorageConfig { block_bytes: 0, ..StorageConfig::default() };
    let error = TestNode::try_open(Arc::new(SimulatedFileSystem::default()), config, 0, 0).err().unwrap();
    assert_eq!(error.to_string(), "storage setting block_bytes is 0, but must be between 64 and 1048576");
}

#[test]
fn copied_restart_marker_does_not_verify_its_disk() {
    let get_status = |directory: &Path| open_real_node(directory, 0).unwrap().recovery.disk_status;
    for replaces_files in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        open_real_node(directory.path(), 0).unwrap().create_group(GROUP);
        assert_eq!(get_status(directory.path()), DiskStatus::Intact);
        let paths = fs::read_dir(directory.path().join("run")).unwrap().map(|entry| entry.unwrap().path());
        let copies = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
        if replaces_files {
            fs::rename(directory.path().join("run"), directory.path().join("former")).unwrap();
            fs::create_dir(directory.path().join("run")).unwrap();
        } else {
            std::thread::sleep(Duration::from_millis(100));
        }
        copies.iter().for_each(|(contents, path)| fs::write(path, contents).unwrap());
        // Neither a process that ends before it has read the marker, nor one that ends before its first flush, adopts the copy.
        drop(RealFileSystem::open(&directory.path().join("data"), &directory.path().join("run/marker")).unwrap());
        for _ in 0..2 {
            let file_system =
                RealFileSystem::open(&directory.path().join("data"), &directory.path().join("run/marker"));
            let options = OpenOptions { node_id: NodeId(0), boot_id: BootId(rand::random()), random_seed: [0; 32] };
            let opened = Storage::open(Arc::new(file_system.unwrap()), StorageConfig::new_for_simulation(), options);
            assert_eq!(opened.unwrap().1.disk_status, DiskStatus::Unverified, "replaces_files: {replaces_files}");
        }
    }
}

#[test]
fn unwritable_origin_of_the_restart_marker_makes_a_restart_a_reboot() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir_all(directory.path().join("run/marker.origin")).unwrap();
    open_real_node(directory.path(), 0).unwrap().create_group(GROUP);
    assert_eq!(open_real_node(directory.path(), 0).unwrap().recovery.disk_status, DiskStatus::Unverified);
}
