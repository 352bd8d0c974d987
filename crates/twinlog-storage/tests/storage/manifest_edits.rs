//! The manifest as an edit of a base with the segment lists.

use std::time::Duration;

use twinlog_storage::{FileSystem, OpenMode, SimulatedFileSystem, StorageConfig};

use crate::model::ModelLog;
use crate::node::{GROUP, TestNode};

fn create_config() -> StorageConfig {
    StorageConfig { segment_bytes: 1 << 10, scrub_bytes_per_second: 0, ..StorageConfig::new_for_simulation() }
}

fn list_base_names(disk: &SimulatedFileSystem) -> Vec<String> {
    disk.save_image().0.into_keys().filter(|name| name.starts_with("manifest-base")).collect()
}

fn write_segments(node: &mut TestNode) -> ModelLog {
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, (0..4000).map(|number| number % 3));
    node.run_checkpoint();
    assert!(node.get_metric("segments") > 400);
    log
}

#[test]
fn manifest_stays_small_and_its_base_ends_with_the_segments() {
    let disk = SimulatedFileSystem::default();
    let mut log = write_segments(&mut TestNode::open_with_config(&disk, create_config(), 0));
    let files = disk.save_image().0;
    let [base_name] = list_base_names(&disk).try_into().unwrap();
    assert!(2 * files["manifest"].len() < files[&base_name].len());

    let mut node = TestNode::open_with_config(&disk, create_config(), 0);
    node.verify_group(GROUP, &log);
    node.trim_group(GROUP, &mut log, 3990);
    node.trim_group(GROUP, &mut log, 4000);
    assert_eq!(list_base_names(&disk), [""; 0]);
    TestNode::open_with_config(&disk, create_config(), 0).verify_group(GROUP, &log);
}

#[test]
fn temporary_file_of_a_crash_does_not_block_the_start_without_a_manifest() {
    for name in ["metadata-delta.tmp", "manifest-base-0.tmp", "manifest.tmp"] {
        let disk = SimulatedFileSystem::default();
        write_segments(&mut TestNode::open_with_config(&disk, create_config(), 0));
        disk.open_file(name, OpenMode::Create).unwrap();
        disk.remove_file("manifest").unwrap();
        let node = TestNode::open_with_config(&disk, create_config(), 0);
        assert!(node.recovery.replicas.is_empty() && node.storage.has_orphaned_files(), "{name}");
    }
}

#[test]
fn lost_base_is_written_again_and_otherwise_counts_as_a_lost_manifest() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open_with_config(&disk, create_config(), 0);
    let log = write_segments(&mut node);
    disk.remove_file(&list_base_names(&disk)[0]).unwrap();
    node.run_for(Duration::from_secs(5));
    TestNode::open_with_config(&disk, create_config(), 0).verify_group(GROUP, &log);

    disk.remove_file(&list_base_names(&disk)[0]).unwrap();
    let node = TestNode::open_with_config(&disk, create_config(), 0);
    assert!(node.recovery.replicas.is_empty() && node.storage.has_orphaned_files());
}

#[test]
fn power_loss_at_each_step_of_replacing_the_base_loses_nothing() {
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open_with_config(&disk, create_config(), 0);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..300);
    node.run_checkpoint();
    let (image, first_names) = (disk.save_image(), list_base_names(&disk));
    let mut had_both_bases = false;
    for operation_count in 0..200 {
        disk.restore_image(image.clone());
        let (mut node, mut log) = (TestNode::open_with_config(&disk, create_config(), 0), log.clone());
        // The trim removes most of the base, so one of the next manifests replaces it.
        node.trim_group(GROUP, &mut log, 200);
        disk.limit_operations(Some(operation_count));
        (0..4).for_each(|_| node.run_checkpoint());
        had_both_bases |= list_base_names(&disk).iter().filter(|name| !name.ends_with(".tmp")).count() == 2;
        drop(node);
        disk.limit_operations(None);
        disk.lose_power(operation_count);
        TestNode::open_with_config(&disk, create_config(), 0).verify_group(GROUP, &log);
    }
    assert!(first_names.len() == 1 && had_both_bases, "the first bases are {first_names:?}");
}
