//! Reuses the small blocks that the shard's thread has just freed, while they are in the CPU's cache.
//!
//! mimalloc reuses a block only after all other free blocks of its page, so most short-lived allocations miss the cache
//! (`journal/ledger/transfer-cost.md`).

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

/// The distance between two size classes, and the alignment of their blocks.
const CLASS_BYTES: usize = 16;
const CLASS_COUNT: usize = 64;
/// A full cache holds 228 KiB.
const BLOCKS_PER_CLASS: usize = 7;

/// The free blocks of one size class, in one cache line.
#[repr(align(64))]
struct BlockStack {
    /// 0 on a thread without a cache.
    capacity: Cell<u32>,
    length: Cell<u32>,
    blocks: [Cell<*mut u8>; BLOCKS_PER_CLASS],
}

thread_local! {
    static STACKS: [BlockStack; CLASS_COUNT] = const { [const { BlockStack::new() }; CLASS_COUNT] };
}

impl BlockStack {
    const fn new() -> Self {
        Self {
            capacity: Cell::new(0),
            length: Cell::new(0),
            blocks: [const { Cell::new(ptr::null_mut()) }; BLOCKS_PER_CLASS],
        }
    }

    #[inline]
    fn pop_block(&self) -> Option<*mut u8> {
        self.length.set(self.length.get().checked_sub(1)?);
        Some(self.blocks[self.length.get() as usize].get())
    }

    /// Returns false if the stack is full.
    #[inline]
    fn push_block(&self, block: *mut u8) -> bool {
        let has_capacity = self.length < self.capacity;
        if has_capacity {
            self.blocks[self.length.replace(self.length.get() + 1) as usize].set(block);
        }
        has_capacity
    }
}

/// Gives the calling thread a cache. Its blocks are not freed when the thread ends.
pub fn enable_block_cache() {
    STACKS.with(|stacks| stacks.iter().for_each(|stack| stack.capacity.set(BLOCKS_PER_CLASS as u32)));
}

/// Returns the size class of `layout`, if it has one, and the layout of the block that holds it.
#[inline]
fn classify_layout(layout: Layout) -> (Option<usize>, Layout) {
    let class = layout.size().wrapping_sub(1) / CLASS_BYTES;
    if class < CLASS_COUNT
        && layout.align() <= CLASS_BYTES
        && let Ok(block_layout) = Layout::from_size_align((class + 1) * CLASS_BYTES, CLASS_BYTES)
    {
        return (Some(class), block_layout);
    }
    (None, layout)
}

/// Puts the cache of the calling thread before another allocator.
pub struct CachingAllocator<A>(pub A);

// SAFETY: on every thread, the inner allocator sees only the block layouts of `classify_layout`. Such a block satisfies
// each layout of its class, and a stack owns it from its `dealloc` until one `alloc`.
#[allow(unsafe_code, reason = "the trait is unsafe")]
unsafe impl<A: GlobalAlloc> GlobalAlloc for CachingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (class, block_layout) = classify_layout(layout);
        let cached_block = class.and_then(|class| STACKS.with(|stacks| stacks[class].pop_block()));
        // SAFETY: `block_layout` is no smaller than `layout`, which is not empty.
        cached_block.unwrap_or_else(|| unsafe { self.0.alloc(block_layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`.
        unsafe { self.0.alloc_zeroed(classify_layout(layout).1) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (class, block_layout) = classify_layout(layout);
        if !class.is_some_and(|class| STACKS.with(|stacks| stacks[class].push_block(block))) {
            // SAFETY: the inner allocator has returned `block` for `block_layout`.
            unsafe { self.0.dealloc(block, block_layout) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let Ok(new_layout) = Layout::from_size_align(new_size, layout.align()) else { return ptr::null_mut() };
        // SAFETY: a layout without a class is its own block layout. Otherwise both blocks hold the copied bytes.
        unsafe {
            if classify_layout(layout).0.is_none() && classify_layout(new_layout).0.is_none() {
                return self.0.realloc(block, layout, new_size);
            }
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::thread;

    use super::*;

    #[test]
    fn freed_block_serves_only_the_next_allocation_of_its_class() {
        enable_block_cache();
        let buffer = black_box(vec![1_u8; 97]);
        let freed_address = buffer.as_ptr().addr();
        drop(buffer);
        let buffers = [96, 113, 112, 112].map(|size| black_box(vec![2_u8; size]));
        assert_eq!(buffers.map(|buffer| buffer.as_ptr().addr() == freed_address), [false, false, true, false]);
    }

    #[test]
    fn buffers_of_another_thread_keep_their_contents_through_every_class() {
        enable_block_cache();
        let mut buffers = thread::spawn(|| Vec::from_iter((0..=255).map(|byte| vec![byte; 5]))).join().unwrap();
        for step in 0..100_000_usize {
            let (buffer, byte) = (&mut buffers[step % 256], step as u8);
            assert!(
                buffer.iter().all(|other_byte| *other_byte == byte),
                "buffer {byte} has changed before step {step}"
            );
            buffer.resize(step * 7919 % 1201, byte);
            buffer.shrink_to_fit();
        }
    }
}
