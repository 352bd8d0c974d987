//! Replicas that a forced recovery has retired.

use std::{ops::ControlFlow, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_consensus::Entry;
use twinlog_consensus::LogIndex;
use twinlog_storage::{ClusterVersion, DiskStatus, OfflineReader, StorageConfig};

use crate::detached_entries::read_archived_entries;
use crate::model::ModelLog;
use crate::node::{GROUP, OTHER_GROUP, TestNode, format_value};
use crate::node_pair::NodePair;
use crate::space::set_free_bytes;

#[test]
fn deletion_of_an_archive_frees_a_full_disk_and_keeps_other_archives() {
    let NodePair { disks: [disk, _], nodes: [mut node, _], .. } =
        NodePair::new(2000, StorageConfig::new_for_simulation());
    let mut other_log = node.create_group(OTHER_GROUP);
    node.put_keys(OTHER_GROUP, &mut other_log, 0..3);
    [GROUP, OTHER_GROUP].into_iter().for_each(|group_id| assert!(node.storage.quarantine_replica(group_id).is_ok()));
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..3);
    // The second round takes the space that the node frees in its WAL.
    for _ in 0..2 {
        disk.set_capacity(Some(disk.get_used_bytes()));
        node.run_for(Duration::from_secs(5));
    }
    assert!(node.storage.get_pressure().is_disk_full && node.storage.get_quarantined_bytes() > 200_000);
    let hashes = node.storage.hash_quarantined_replicas();
    node.storage.delete_quarantined_replicas(GROUP);
    node.run_for(Duration::from_secs(5));
    assert!(!node.storage.get_pressure().is_disk_full);
    disk.lose_power(0);
    let mut node = TestNode::open(&disk);
    assert_eq!(node.storage.hash_quarantined_replicas(), [(OTHER_GROUP, hashes[&OTHER_GROUP])].into());
    node.storage.commit(GROUP, log.get_last_index()).unwrap();
    node.verify_group(GROUP, &log);
    node.storage.quarantine_replica(GROUP).unwrap();
    assert_ne!(node.storage.hash_quarantined_replicas()[&GROUP], hashes[&GROUP]);
}

#[test]
fn removal_keeps_only_the_unapplied_entries_and_only_if_they_have_a_record() {
    for has_record in [false, true] {
        let NodePair { disks: [disk, _], nodes: [mut node, _], mut log, .. } =
            NodePair::new(200, StorageConfig::new_for_simulation());
        let mut entries = vec![log.push_epoch_start(9)];
        entries.extend(has_record.then(|| log.push_records(&[(b"account".to_vec(), Some(b"100".to_vec()))], None)));
        node.storage.append_entries(GROUP, &entries).unwrap();
        node.storage.quarantine_unapplied_entries(GROUP).unwrap();
        node.run_for(Duration::from_millis(100));
        disk.lose_power(0);

        let (reader, mut archived_entries) = (OfflineReader::open(Arc::new(disk)).unwrap(), Vec::new());
        assert_eq!((reader.list_group_ids(), reader.count_quarantined_replicas(GROUP)), (vec![], has_record.into()));
        if has_record {
            let push_entry = |entry: &Entry| {
                archived_entries.push(entry.clone());
                ControlFlow::Continue(())
            };
            reader.visit_quarantined_entries(GROUP, 0, Default::default(), push_entry).unwrap();
            assert_eq!(archived_entries, entries);
        }
    }
}

/// Returns a pair whose node 0 has archived `archived_count` records on a full disk, and the log of its other group.
/// Only the first ten of those records are in the manifest, and the others in the WAL.
fn archive_on_full_disk(archived_count: u64, is_other_group_in_wal: bool) -> (NodePair, ModelLog) {
    let mut pair = NodePair::new(0, create_config_without_checkpoints());
    let node = &mut pair.nodes[0];
    let mut other_log = node.create_group(OTHER_GROUP);
    for offset in 0..10 {
        let entry = pair.log.push_records(&[(Vec::new(), Some(format_value(GROUP, offset)))], None);
        node.storage.append_entries(GROUP, &[entry]).unwrap();
    }
    node.run_checkpoint();
    node.put_keys(OTHER_GROUP, &mut other_log, [0; 2000]);
    if !is_other_group_in_wal {
        node.run_checkpoint();
    }
    node.put_keys(GROUP, &mut pair.log, 10..archived_count);
    for _ in 0..4 {
        // The node first deletes its unused WAL files.
        set_free_bytes(&pair.disks[0], 0);
        node.run_for(Duration::from_millis(800));
    }
    node.storage.quarantine_replica(GROUP).unwrap();
    node.create_group(GROUP);
    node.run_for(Duration::from_secs(5));
    assert!(node.storage.get_pressure().is_disk_full);
    (pair, other_log)
}

fn create_config_without_checkpoints() -> StorageConfig {
    StorageConfig { checkpoint_bytes: 2 << 20, ..StorageConfig::new_for_simulation() }
}

#[test]
fn unwritten_archive_blocks_no_trim_and_survives_a_crash_at_any_operation() {
    // A large archive beside trimmed segments, and a small one beside trimmed records in the WAL.
    for (archived_count, is_other_group_in_wal) in [(800, false), (40, true)] {
        let (mut pair, other_log) = archive_on_full_disk(archived_count, is_other_group_in_wal);
        let (disk, image) = (pair.disks[0].clone(), pair.disks[0].save_image());
        for operation_count in (0..).step_by(3) {
            disk.restore_image(image.clone());
            disk.lose_power(0);
            let mut node = TestNode::open_with_config(&disk, create_config_without_checkpoints(), 0);
            disk.limit_operations(Some(operation_count));
            node.trim_group(OTHER_GROUP, &mut other_log.clone(), 2000);
            node.run_for(Duration::from_secs(15));
            let is_complete = !disk.is_operation_limit_reached();
            disk.limit_operations(None);
            disk.lose_power(operation_count);
            pair.nodes[0] = TestNode::open_with_config(&disk, create_config_without_checkpoints(), 0);
            pair.nodes[0].run_checkpoint();
            let case = format!("archived_count {archived_count}, operation_count {operation_count}");
            assert!(read_archived_entries(&pair, 0) == pair.log.entries, "{case}");
            if is_complete {
                assert!(!node.storage.get_pressure().is_disk_full, "{case}");
                break;
            }
        }
    }
}

#[test]
fn archives_survive_random_crashes_on_a_disk_that_is_often_full() {
    let mut archive_count = 0;
    for seed in 0..60 {
        let mut random = SmallRng::seed_from_u64(seed);
        let config = StorageConfig { checkpoint_bytes: 32 << 10, ..StorageConfig::new_for_simulation() };
        let mut pair = NodePair::new_at_version(0, config.clone(), ClusterVersion::OLDEST);
        let (disk, mut expected_entries) = (pair.disks[0].clone(), Vec::new());
        for _ in 0..150 {
            let (node, log) = (&mut pair.nodes[0], &mut pair.log);
            match random.random_range(0..14) {
                0..5 => change_log(node, log, &mut random),
                5 => node.storage.request_checkpoint(),
                6 => set_free_bytes(&disk, random.random_range(0..30_000)),
                7 => disk.set_capacity(None),
                8 if random.random_bool(0.3) => node.storage.raise_format_version(ClusterVersion::NEWEST),
                9 => {
                    node.storage.quarantine_replica(GROUP).unwrap();
                    expected_entries.extend(std::mem::replace(log, node.create_group(GROUP)).entries);
                    archive_count += 1;
                }
                10 | 11 if node.storage.get_durable_sequence() == node.storage.get_last_sequence() => {
                    disk.set_capacity(None);
                    disk.limit_operations(Some(random.random_range(0..30)));
                    node.run_for(Duration::from_secs(random.random_range(0..3)));
                    disk.limit_operations(None);
                    disk.lose_power(random.random());
                    *node = TestNode::open_at_version(&disk, config.clone(), 0, ClusterVersion::OLDEST);
                    assert_ne!(node.recovery.disk_status, DiskStatus::RolledBack, "seed {seed}");
                    assert_eq!(node.get_last_index(GROUP), log.get_last_index(), "seed {seed}");
                    assert!(read_archived_entries(&pair, 0) == expected_entries, "seed {seed}");
                }
                _ => node.run_for(Duration::from_millis(random.random_range(0..3000))),
            }
        }
    }
    assert!(archive_count > 300, "archive_count is {archive_count}");
}

/// Truncates `log`, appends to it, and commits a part of it.
fn change_log(node: &mut TestNode, log: &mut ModelLog, random: &mut SmallRng) {
    let applied_index = node.storage.get_log(GROUP).unwrap().get_applied_index().0.max(1);
    let next_term = log.entries.last().unwrap().epoch.term.0 + 1;
    let kept_count = random.random_range(applied_index..=log.get_last_index().0);
    node.storage.truncate_log(GROUP, LogIndex(kept_count)).unwrap();
    log.entries.truncate(kept_count as usize);
    log.push_epoch_start(next_term);
    for _ in 0..random.random_range(0..10) {
        log.push_records(&[(Vec::new(), Some(vec![random.random(); 1000]))], None);
    }
    node.storage.append_entries(GROUP, &log.entries[kept_count as usize..]).unwrap();
    node.storage.commit(GROUP, LogIndex(random.random_range(0..=log.get_last_index().0))).unwrap();
}
