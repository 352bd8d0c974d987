//! Hints that load memory into the CPU's cache. They have no other effect.
//!
//! On a node with thousands of replicas, a write finds its group's state in about 30 cold cache lines. Loading them
//! for a whole batch first overlaps those misses (journal/node/node-speed.md).

use std::collections::VecDeque;

const CACHE_LINE_BYTES: usize = 64;
const PAGE_BYTES: usize = 4096;
/// The most bytes that one hint loads of a value whose size can depend on a client's input.
const MAX_PREFETCH_BYTES: usize = 1280;

/// Starts to load up to `MAX_PREFETCH_BYTES` of `value`, without following its pointers.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value).min(MAX_PREFETCH_BYTES));
}

/// Starts to load all the memory of a `T` at `address`, which need not be valid.
#[inline]
pub fn prefetch_address<T>(address: *const T) {
    prefetch_bytes(address.cast(), size_of::<T>());
}

/// Starts to load the first element of `queue`. If it is empty, that is where the next one will be.
#[inline]
pub fn prefetch_front<T>(queue: &VecDeque<T>) {
    prefetch_address(queue.as_slices().0.as_ptr());
}

#[inline]
fn prefetch_bytes(start: *const u8, byte_count: usize) {
    // The pointer of an empty collection is unmapped, so each of its hints would walk the page tables.
    if start.addr() < PAGE_BYTES {
        return;
    }
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + byte_count).step_by(CACHE_LINE_BYTES) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_sub(misalignment).wrapping_add(offset));
    }
}
