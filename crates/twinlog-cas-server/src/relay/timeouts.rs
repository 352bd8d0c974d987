//! The intervals and timeouts of a relay's calls on the store.

use std::time::Duration;

/// The time between the probes that keep a connection open, measure its latency and decide on readiness.
pub const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Longer than two waits for a connection, whose error names the cause.
pub const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// The nodes have long repeated such a read at the store.
pub const READ_TIMEOUT: Duration = Duration::from_secs(1);
