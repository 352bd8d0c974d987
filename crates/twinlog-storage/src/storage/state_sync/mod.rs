//! Bulk catch-up (R14). The receiver pulls chunks of committed entries by index, stages them as segments of its own with
//! a key index of its own, and installs them at the end. Repairs fetch their entries in the same way.

pub(super) mod fetcher;
pub(super) mod gap_server;
pub(super) mod message;
pub(super) mod ranges;
pub(super) mod sender;
pub(super) mod snapshots;
mod tail_source;

use std::time::Duration;

/// The unit of all timeouts of state syncs and repairs.
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// The ticks without a message after which either side gives a state sync up.
const MAX_SILENT_TICK_COUNT: u32 = 120;
