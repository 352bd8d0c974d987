//! How the work after a peer's return is spread over time. journal/protocol/heal-storm.md has the measurements.

use std::time::Duration;

/// Resynchronizing more groups in one loop iteration would delay the commits of both nodes by over a millisecond.
const RESYNCHRONIZATION_BATCH_SIZE: u32 = 16;
const RESYNCHRONIZATION_INTERVAL: Duration = Duration::from_millis(4);

/// Returns the time from the return of a link to the resynchronization of the group with `group_index` among its
/// delayed ones.
pub(crate) fn get_resynchronization_delay(group_index: u32) -> Duration {
    RESYNCHRONIZATION_INTERVAL * (group_index / RESYNCHRONIZATION_BATCH_SIZE)
}
