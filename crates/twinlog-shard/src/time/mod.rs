//! The time with which entries are stamped, and the age of entries. No step of a clock changes an age or a timeout.
//!
//! [`NodeClock`] knows whether the other rack confirms the time. A leader writes that into its log as time marks, from
//! which any later leader derives ages. docs/reference/guarantees.md has the resulting bounds.

mod end_samples;
mod group_clock;
mod group_time;
mod node_clock;
mod tracked_time;

use twinlog_storage::{RecoveredReplica, Storage};

pub(crate) use self::end_samples::{EndSample, EndSamples};
pub(crate) use self::group_clock::GroupClock;
pub(crate) use self::group_time::GroupTime;
pub(crate) use self::node_clock::NodeClock;

/// Returns the median of the groups' last timestamps, which one group with future timestamps does not move.
pub(crate) fn find_stored_timestamp_ms(storage: &Storage, replicas: &[RecoveredReplica]) -> Option<u64> {
    let logs = replicas.iter().filter_map(|replica| storage.get_log(replica.group_id));
    let mut timestamps_ms: Vec<u64> = logs.map(|log| log.get_state().get_last_timestamp_ms()).collect();
    timestamps_ms.retain(|timestamp_ms| *timestamp_ms > 0);
    timestamps_ms.sort_unstable();
    timestamps_ms.get(timestamps_ms.len() / 2).copied()
}

/// The period of marks while timestamps are accurate. A node that restarts without a peer counts on from the last one.
pub(crate) const ACCURATE_MARK_INTERVAL_MS: u64 = 60 * 60 * 1000;
