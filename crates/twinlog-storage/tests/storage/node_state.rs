//! The state of the node as a whole, which holds the stamps of its record (R17).

use bytes::Bytes;
use twinlog_storage::{DiskStatus, SimulatedFileSystem};

use crate::node::{GROUP, TestNode, find_all_bytes};

const STATE: Bytes = Bytes::from_static(b"the latest state of the node");

fn find_state_in_wal(disk: &SimulatedFileSystem) -> Vec<(String, usize)> {
    find_all_bytes(disk, ".wal", &STATE)
}

#[test]
fn state_outlives_its_wal_file() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open(&disk);
    node.storage.save_node_state("an earlier state".into());
    node.storage.save_node_state(STATE);
    let mut log = node.create_group(GROUP);
    assert_eq!(find_state_in_wal(&disk).len(), 2);
    node.put_keys(GROUP, &mut log, 0..2000);
    assert_eq!(find_state_in_wal(&disk), []);
    disk.lose_power(0);
    assert_eq!(*TestNode::open(&disk).storage.get_node_state(), STATE);
}

#[test]
fn damage_to_one_copy_of_the_state_costs_nothing() {
    for copy_index in 0..2 {
        let disk = SimulatedFileSystem::default();
        let mut node = TestNode::open(&disk);
        node.storage.save_node_state(STATE);
        node.create_group(GROUP);
        let (name, position) = find_state_in_wal(&disk).swap_remove(copy_index);
        disk.flip_bit(&name, position);
        let node = TestNode::open(&disk);
        assert_eq!(*node.storage.get_node_state(), STATE);
        let statuses: Vec<_> = node.recovery.replicas.iter().map(|replica| replica.disk_status).collect();
        assert_eq!((node.recovery.disk_status, statuses), (DiskStatus::Intact, vec![DiskStatus::Intact]));
    }
}

#[test]
fn marker_of_a_superseded_disk_does_not_make_a_shorter_wal_old() {
    for (is_superseded, expected_status) in [(false, DiskStatus::RolledBack), (true, DiskStatus::Unverified)] {
        let disk = SimulatedFileSystem::default();
        let mut node = TestNode::open(&disk);
        let mut log = node.create_group(GROUP);
        let shorter_image = disk.save_image();
        node.put_keys(GROUP, &mut log, 0..10);
        disk.lose_power(0);
        let mut node = TestNode::open(&disk);
        if is_superseded {
            node.storage.mark_superseded();
        }
        node.put_keys(GROUP, &mut log, 0..1);
        disk.restore_image(shorter_image);
        assert_eq!(TestNode::open(&disk).recovery.disk_status, expected_status);
    }
}
