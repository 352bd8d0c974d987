//! Replicas that a forced recovery has retired.

use std::time::Duration;

use twinlog_state_machine::CommandEncoder;
use twinlog_storage::{DiskStatus, StorageConfig};

use crate::detached_entries::read_archived_entries;
use crate::node::{GROUP, OTHER_GROUP, TestNode};
use crate::node_pair::NodePair;
use crate::space::{MIN_FREE_BYTES, set_free_bytes};

#[test]
fn deletion_of_an_archive_frees_a_full_disk_and_keeps_other_archives() {
    let NodePair { disks: [disk, _], nodes: [mut node, _], .. } =
        NodePair::new(2000, StorageConfig::new_for_simulation());
    let mut other_log = node.create_group(OTHER_GROUP);
    node.put_keys(OTHER_GROUP, &mut other_log, 0..3);
    [GROUP, OTHER_GROUP].into_iter().for_each(|group_id| assert!(node.storage.quarantine_replica(group_id).is_ok()));
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..3);
    disk.set_capacity(Some(disk.get_used_bytes()));
    node.run_for(Duration::from_secs(5));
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
fn trim_frees_a_full_disk_beside_an_archive_that_is_only_in_the_wal() {
    let config = StorageConfig {
        min_free_disk_bytes: MIN_FREE_BYTES,
        checkpoint_bytes: 2 << 20,
        ..StorageConfig::new_for_simulation()
    };
    // The node loses power after this many disk operations.
    for operation_count in (0..400).step_by(23).map(Some).chain([None]) {
        let mut pair = NodePair::new(100, config.clone());
        let (disk, node) = (&pair.disks[0], &mut pair.nodes[0]);
        let mut other_log = node.create_group(OTHER_GROUP);
        for _ in 0..80 {
            node.put_keys(OTHER_GROUP, &mut other_log, [1; 100]);
        }
        node.run_checkpoint();
        node.put_keys(GROUP, &mut pair.log, 100..2000);
        node.run_for(Duration::from_secs(2));
        for _ in 0..3 {
            set_free_bytes(disk, 0);
            node.run_for(Duration::from_secs(1));
        }
        node.storage.quarantine_replica(GROUP).unwrap();
        let mut log = node.create_group(GROUP);
        node.put_keys(GROUP, &mut log, 0..3);
        let hashes = node.storage.hash_quarantined_replicas();
        node.run_for(Duration::from_secs(5));
        assert!(node.storage.get_pressure().is_disk_full);

        let trim = CommandEncoder::default().encode_trim(other_log.get_next_offset());
        node.storage.append_entries(OTHER_GROUP, &[other_log.push_command(trim)]).unwrap();
        node.run_for(Duration::from_secs(1));
        disk.limit_operations(operation_count);
        for _ in 0..2 {
            node.storage.commit(OTHER_GROUP, other_log.get_last_index()).unwrap();
            node.run_for(Duration::from_secs(60));
            disk.limit_operations(None);
            disk.lose_power(0);
            *node = TestNode::open_with_config(disk, config.clone(), 0);
            assert_eq!(node.storage.hash_quarantined_replicas(), hashes, "{operation_count:?}");
            assert!(!node.list_disk_statuses().contains(&DiskStatus::RolledBack), "{operation_count:?}");
        }
        assert!(!node.storage.get_pressure().is_disk_full, "{operation_count:?}");
        for (group_id, log) in [(GROUP, log), (OTHER_GROUP, other_log)] {
            node.storage.commit(group_id, log.get_last_index()).unwrap();
            node.verify_group(group_id, &log);
        }
        assert!(read_archived_entries(&pair, 0) == pair.log.entries, "{operation_count:?}");
    }
}
