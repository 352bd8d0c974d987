//! Replicas that a forced recovery has retired.

use std::time::Duration;

use twinlog_storage::StorageConfig;

use crate::node::{GROUP, OTHER_GROUP, TestNode};
use crate::node_pair::NodePair;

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
