//! Measures for how long the forwarded calls of each group have found no leader.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use foldhash::fast::FixedState;

/// A failure after a longer gap starts a new stall. This exceeds the longest back-off of a call.
const MAX_FAILURE_GAP: Duration = Duration::from_secs(1);

struct Stall {
    start_time: Instant,
    last_failure_time: Instant,
}

#[derive(Default)]
pub(super) struct StallTable {
    stalls: HashMap<u32, Stall, FixedState>,
}

impl StallTable {
    /// Returns the duration of the stall of `group`.
    pub fn record_failure(&mut self, group: u32, now: Instant) -> Duration {
        let stall = self.stalls.entry(group).or_insert(Stall { start_time: now, last_failure_time: now });
        if now - std::mem::replace(&mut stall.last_failure_time, now) > MAX_FAILURE_GAP {
            stall.start_time = now;
        }
        now - stall.start_time
    }

    pub fn record_success(&mut self, group: u32) {
        self.stalls.remove(&group);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_is_per_group_and_ends_with_a_success_or_a_gap() {
        let (mut table, start_time) = (StallTable::default(), Instant::now());
        let get_time = |elapsed_ms| start_time + Duration::from_millis(elapsed_ms);
        for (group, elapsed_ms, expected_ms) in [(1, 0, 0), (1, 800, 800), (2, 900, 0), (1, 1600, 1600), (1, 2700, 0)] {
            assert_eq!(table.record_failure(group, get_time(elapsed_ms)).as_millis(), expected_ms);
        }
        table.record_success(1);
        assert_eq!(table.record_failure(1, get_time(2800)), Duration::ZERO);
    }
}
