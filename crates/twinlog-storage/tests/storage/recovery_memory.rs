//! The memory that the recovery of the WAL allocates.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::time::Duration;

use twinlog_storage::{SimulatedFileSystem, StorageConfig};

use crate::node::{GROUP, TestNode, format_key};

thread_local! {
    /// Negative if the thread has freed more than it has allocated.
    static ALLOCATED_BYTES: Cell<isize> = const { Cell::new(0) };
    static PEAK_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct PeakTrackingAllocator;

#[global_allocator]
static ALLOCATOR: PeakTrackingAllocator = PeakTrackingAllocator;

fn record_allocation(byte_count: isize) {
    ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + byte_count);
    PEAK_BYTES.set(PEAK_BYTES.get().max(ALLOCATED_BYTES.get()));
}

// SAFETY: each method passes its arguments on to `System`.
#[allow(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl GlobalAlloc for PeakTrackingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_allocation(layout.size().cast_signed());
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_allocation(-layout.size().cast_signed());
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[test]
fn recovery_holds_one_copy_of_a_mirrored_wal_file_and_nothing_of_an_erased_one() {
    const COPY_BYTES: usize = 4 << 20;
    let config = StorageConfig { min_wal_file_bytes: 2 * COPY_BYTES as u64, ..StorageConfig::default() };
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open_with_config(&disk, config.clone(), 0);
    let mut log = node.create_group(GROUP);
    node.put_keys(GROUP, &mut log, 0..100);
    drop(node);
    let image = disk.save_image();
    let wal_files = image.0.iter().filter(|(name, _)| name.ends_with(".wal"));
    let file_sizes = Vec::from_iter(wal_files.map(|(_, contents)| contents.len()));
    assert_eq!(file_sizes, [2 * COPY_BYTES, 4 * COPY_BYTES], "the current file and the prepared one");

    ALLOCATED_BYTES.set(0);
    PEAK_BYTES.set(0);
    let mut node = TestNode::open_with_config(&disk, config, 0);
    let peak_bytes = PEAK_BYTES.get().cast_unsigned();
    let expected_range = COPY_BYTES..COPY_BYTES / 2 * 3;
    assert!(expected_range.contains(&peak_bytes), "peak_bytes is {peak_bytes}, expected {expected_range:?}");
    node.storage.commit(GROUP, log.get_last_index()).unwrap();
    node.verify_group(GROUP, &log);
}

#[test]
fn new_wal_file_takes_at_most_an_eighth_of_the_memory_budget_for_each_copy() {
    const BUDGET_BYTES: usize = 8 << 20;
    let config = StorageConfig { memory_budget_bytes: BUDGET_BYTES as u64, ..StorageConfig::default() };
    let disk = SimulatedFileSystem::default();
    let mut node = TestNode::open_with_config(&disk, config, 0);
    let mut log = node.create_group(GROUP);
    // Entries that are not committed start no checkpoint, so no file is recycled.
    for number in 0..16 {
        let entry = log.push_records(&[(format_key(number), Some(vec![1; 512 << 10]))], None);
        node.storage.append_entries(GROUP, &[entry]).unwrap();
        node.run_for(Duration::from_millis(500));
    }
    let image = disk.save_image();
    let wal_files = image.0.iter().filter(|(name, _)| name.ends_with(".wal"));
    assert_eq!(wal_files.map(|(_, contents)| contents.len()).max(), Some(2 * BUDGET_BYTES / 8));
}
