//! Corruption of the WAL that destroys no append costs no entry, even if no other replica has the log.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use twinlog_consensus::{EntryPayload, Generation};
use twinlog_storage::{
    ClusterVersion, DiskImage, DiskStatus, PAGE_BYTES, RestorationStep, SimulatedFileSystem, StorageConfig,
    is_mirrored_page,
};

use crate::model::ModelLog;
use crate::node::{GROUP, OTHER_GROUP, TestNode, format_key};
use crate::node_pair::NodePair;

const FILE_NAME: &str = "0000000000000000.wal";
const FRAME_HEADER_BYTES: usize = 56;
const RECORD_HEADER_BYTES: usize = 16;
const SECTOR_PAYLOAD_BYTES: usize = 504;
const APPEND_KINDS: [u8; 3] = [1, 10, 11];

fn create_config() -> StorageConfig {
    StorageConfig { checkpoint_bytes: 1 << 20, min_wal_file_bytes: 8 << 10, ..StorageConfig::new_for_simulation() }
}

fn push_record(log: &mut ModelLog) {
    log.push_records(&[(format_key(log.get_next_offset()), Some(vec![1]))], None);
}

/// Returns the files and the log of node 1, whose WAL has a snapshot, a truncation, and new terms and generations.
fn create_image(version: ClusterVersion) -> (DiskImage, ModelLog) {
    let mut pair = NodePair::new_at_version(0, create_config(), version);
    pair.nodes[0].put_keys(GROUP, &mut pair.log, 0..3);
    let first_manifest = pair.disks[1].save_image().0.remove_entry("manifest");
    pair.sync_snapshot();
    let (node, mut log) = (&mut pair.nodes[1], pair.log);
    for (term, generation) in [(2, 1), (3, 1), (4, 2), (5, 2)] {
        let last_index = log.get_last_index();
        if term % 2 == 1 {
            let mut uncommitted_log = log.clone();
            push_record(&mut uncommitted_log);
            node.storage.append_entries(GROUP, &uncommitted_log.entries[last_index.0 as usize..]).unwrap();
            node.storage.truncate_log(GROUP, last_index).unwrap();
        }
        node.storage.save_hard_state(GROUP, "new term".into()).unwrap();
        log.push_epoch_start(term);
        let EntryPayload::EpochStart(start) = &mut log.entries.last_mut().unwrap().payload else { unreachable!() };
        start.generation = Generation(generation);
        push_record(&mut log);
        for entry in log.entries[last_index.0 as usize..].chunks(1) {
            node.storage.append_entries(GROUP, entry).unwrap();
        }
        node.run_for(Duration::from_millis(10));
    }
    node.storage.create_replica(OTHER_GROUP, Bytes::new()).unwrap();
    node.run_jobs();
    let mut image = pair.disks[1].save_image();
    image.0.extend(first_manifest);
    (image, log)
}

fn read_stream(image: &DiskImage) -> Vec<u8> {
    let copy_count = if is_mirrored_page(&image.0[FILE_NAME], 0) { 2 } else { 1 };
    let pages = image.0[FILE_NAME].chunks(PAGE_BYTES).step_by(copy_count);
    pages.flat_map(|page| page.chunks(512)).flat_map(|sector| &sector[..SECTOR_PAYLOAD_BYTES]).copied().collect()
}

/// A range of the stream of the WAL file.
enum WalPart {
    Header(Range<usize>),
    Body(Range<usize>),
}

/// Returns the headers of the frames, and the parts of the records other than appends, without those of the last frame.
fn list_parts_without_entries(image: &DiskImage) -> Vec<WalPart> {
    let stream = read_stream(image);
    let read_length = |position: usize| u32::from_le_bytes(*stream[position..].first_chunk().unwrap()) as usize;
    let (mut parts, mut position, mut earlier_part_count) = (Vec::new(), 0, 0);
    while stream[position..].starts_with(&stream[..8]) {
        earlier_part_count = parts.len();
        let end_position = position + FRAME_HEADER_BYTES + read_length(position + 40);
        parts.push(WalPart::Header(position..position + FRAME_HEADER_BYTES));
        position += FRAME_HEADER_BYTES;
        while position < end_position {
            let body = position + RECORD_HEADER_BYTES..position + RECORD_HEADER_BYTES + read_length(position);
            if !APPEND_KINDS.contains(&stream[body.start]) {
                parts.extend([WalPart::Header(position..body.start), WalPart::Body(body.clone())]);
            }
            position = body.end;
        }
        position = position.next_multiple_of(8);
    }
    parts.truncate(earlier_part_count);
    assert!(parts.len() > 25, "the WAL file has only {} parts", parts.len());
    parts
}

/// Returns a disk with `image`, in whose stream `range` is inverted in every copy.
fn corrupt_image(image: &DiskImage, range: Range<usize>) -> SimulatedFileSystem {
    let (disk, mut image) = (SimulatedFileSystem::default(), image.clone());
    let contents = image.0.get_mut(FILE_NAME).unwrap();
    let copy_count = if is_mirrored_page(contents, 0) { 2 } else { 1 };
    for position in range.map(|position| position + position / SECTOR_PAYLOAD_BYTES * 8) {
        let first_position = position / PAGE_BYTES * copy_count * PAGE_BYTES + position % PAGE_BYTES;
        (0..copy_count).for_each(|copy_index| contents[first_position + copy_index * PAGE_BYTES] ^= 0xff);
    }
    disk.restore_image(image);
    disk
}

/// Inverts `range` of the stream, and returns a node that has restored what it can without a peer.
fn restore_corrupt_image(image: &DiskImage, range: Range<usize>) -> TestNode {
    let mut node = TestNode::open_with_config(&corrupt_image(image, range), create_config(), 1);
    while let Some(step) = node.storage.take_restoration_step(GROUP, &[]) {
        let previous_index = node.get_last_index(GROUP).get_previous();
        match step {
            RestorationStep::Append(entries) => node.storage.append_entries(GROUP, &entries).unwrap(),
            RestorationStep::RemoveLastEntry => node.storage.truncate_log(GROUP, previous_index).unwrap(),
        };
    }
    node
}

#[track_caller]
fn assert_log_survives(image: &DiskImage, log: &ModelLog, range: Range<usize>) {
    let mut node = restore_corrupt_image(image, range.clone());
    assert_eq!(node.get_last_index(GROUP), log.get_last_index(), "corrupt range {range:?}");
    node.verify_group(GROUP, log);
}

#[test]
fn no_corrupt_body_of_another_record_costs_an_entry() {
    for version in ClusterVersion::ALL {
        let (image, log) = create_image(version);
        for part in list_parts_without_entries(&image) {
            if let WalPart::Body(range) = part {
                assert_log_survives(&image, &log, range);
            }
        }
    }
}

#[test]
fn no_corrupt_byte_of_a_header_costs_an_entry() {
    let (image, log) = create_image(ClusterVersion::NEWEST);
    for part in list_parts_without_entries(&image) {
        if let WalPart::Header(range) = part {
            range.for_each(|position| assert_log_survives(&image, &log, position..position + 1));
        }
    }
}

#[test]
fn corruption_of_all_bytes_between_two_appends_costs_no_entry() {
    let (image, log) = create_image(ClusterVersion::NEWEST);
    let mut ranges = Vec::<Range<usize>>::new();
    for WalPart::Header(range) | WalPart::Body(range) in list_parts_without_entries(&image) {
        match ranges.last_mut() {
            Some(last) if range.start - last.end < 8 => last.end = range.end,
            _ => ranges.push(range),
        }
    }
    assert!(ranges.len() > 4, "{ranges:?}");
    // The first range has both copies of the snapshot.
    ranges.into_iter().skip(1).for_each(|range| assert_log_survives(&image, &log, range));
}

#[test]
fn no_corrupt_range_links_entries_that_did_not_follow_each_other() {
    for version in ClusterVersion::ALL {
        let (image, log) = create_image(version);
        for (start, length) in (0..2500).step_by(7).flat_map(|start| [1, 40, 150].map(|length| (start, length))) {
            let node = restore_corrupt_image(&image, start..start + length);
            let entries: Vec<_> = node.storage.get_log(GROUP).unwrap().get_unapplied_entries().collect();
            // The last entry can be one whose truncation is lost.
            let is_prefix =
                entries.iter().rev().skip(1).all(|entry| **entry == log.entries[entry.index.0 as usize - 1]);
            assert!(is_prefix, "version {version}, {length} corrupt bytes at {start}");
        }
    }
}

/// Returns the files and the log of a node whose last frame has 20 appends, and the stream positions of that frame and its end.
fn create_image_with_large_last_frame() -> (DiskImage, ModelLog, Range<usize>) {
    let mut pair = NodePair::new_at_version(0, create_config(), ClusterVersion::NEWEST);
    let (node, mut log) = (&mut pair.nodes[0], pair.log);
    node.recovery.node_file.save_metadata(1, Bytes::new()).unwrap();
    node.run_jobs();
    for _ in 0..20 {
        push_record(&mut log);
        node.storage.append_entries(GROUP, &log.entries[log.entries.len() - 1..]).unwrap();
    }
    node.run_jobs();
    let image = pair.disks[0].save_image();
    let stream = read_stream(&image);
    let position = stream.windows(8).rposition(|bytes| bytes == &stream[..8]).unwrap();
    let records_length = u64::from_le_bytes(*stream[position + 40..].first_chunk().unwrap()) as usize;
    (image, log, position..position + FRAME_HEADER_BYTES + records_length)
}

#[test]
fn corrupt_entry_of_the_last_frame_costs_no_earlier_entry_after_any_restart() {
    let (image, log, frame) = create_image_with_large_last_frame();
    let disk = corrupt_image(&image, frame.end - 1..frame.end);
    for start_count in 1..=3 {
        let mut node = TestNode::open_with_config(&disk, create_config(), 0);
        assert_eq!(node.get_last_index(GROUP), log.get_last_index().get_previous(), "start {start_count}");
        assert_eq!(node.list_disk_statuses()[0], DiskStatus::RolledBack);
        node.run_jobs();
    }
}

#[test]
fn corrupt_header_of_the_last_frame_costs_no_entry() {
    let (image, log, frame) = create_image_with_large_last_frame();
    let disk = corrupt_image(&image, frame.start..frame.start + 1);
    for start_count in 1..=3 {
        let mut node = TestNode::open_with_config(&disk, create_config(), 0);
        assert_eq!(node.get_last_index(GROUP), log.get_last_index(), "start {start_count}");
        assert_eq!(node.list_disk_statuses()[0], DiskStatus::RolledBack);
        node.run_jobs();
    }
}
