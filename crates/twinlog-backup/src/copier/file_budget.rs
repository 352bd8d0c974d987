//! The space that the groups of a partition share in its next file.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

use crate::item::Item;

/// Slow groups do not delay a file for longer.
const MAX_READ_DURATION: Duration = Duration::from_secs(8);

pub(super) struct FileBudget {
    free_bytes: AtomicI64,
    deadline: Instant,
}

impl FileBudget {
    pub fn new(max_bytes: u32) -> Self {
        Self { free_bytes: AtomicI64::new(max_bytes.into()), deadline: Instant::now() + MAX_READ_DURATION }
    }

    pub fn charge_items(&self, items: &[Item]) {
        let byte_count = size_of_val(items) + items.iter().map(Item::get_byte_count).sum::<usize>();
        self.free_bytes.fetch_sub(byte_count as i64, Relaxed);
    }

    pub fn is_exhausted(&self) -> bool {
        self.free_bytes.load(Relaxed) <= 0 || Instant::now() >= self.deadline
    }
}
