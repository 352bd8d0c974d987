//! Counts the calls of clients, from which a node chooses its role in a cut.

use twinlog_consensus::MonotonicTime;

use crate::policy::rack::NodeLoad;

/// A client that forwards counts for this many seconds after its last append.
const FORWARDING_RETENTION_S: u64 = 10;

#[derive(Default)]
pub(super) struct LoadMeter {
    /// The second of the last call.
    current_second: u64,
    current_count: u64,
    /// The calls in the second before `current_second`.
    previous_count: u64,
    forwarding_end_second: u64,
}

fn get_second(time: MonotonicTime) -> u64 {
    time.duration_since(MonotonicTime::default()).as_secs()
}

impl LoadMeter {
    pub fn record_call(&mut self, now: MonotonicTime) {
        let second = get_second(now);
        if second != self.current_second {
            (self.previous_count, self.current_count, self.current_second) =
                (self.count_calls_before(second), 0, second);
        }
        self.current_count += 1;
    }

    /// Reports an append without `no_forward`.
    pub fn record_forwarding_client(&mut self, now: MonotonicTime) {
        self.forwarding_end_second = get_second(now) + FORWARDING_RETENTION_S;
    }

    pub fn get_load(&self, now: MonotonicTime) -> NodeLoad {
        let second = get_second(now);
        NodeLoad {
            calls_per_second: self.count_calls_before(second).max(self.count_calls_before(second + 1)),
            has_forwarding_client: second < self.forwarding_end_second,
        }
    }

    /// Returns the number of calls in the second before `second`.
    fn count_calls_before(&self, second: u64) -> u64 {
        match second.saturating_sub(self.current_second) {
            0 => self.previous_count,
            1 => self.current_count,
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn load_is_the_higher_of_the_current_and_the_previous_second() {
        let get_time = |time_ms| MonotonicTime::default() + Duration::from_millis(time_ms);
        let mut meter = LoadMeter::default();
        assert!(!meter.get_load(get_time(0)).has_forwarding_client);
        [0, 1000, 1500, 1999, 2000].into_iter().for_each(|time_ms| meter.record_call(get_time(time_ms)));
        meter.record_forwarding_client(get_time(0));
        let loads = [2999, 3000, 4000, 10_000].map(|time_ms| meter.get_load(get_time(time_ms)));
        let expected = [(3, true), (1, true), (0, true), (0, false)];
        assert_eq!(loads.map(|load| (load.calls_per_second, load.has_forwarding_client)), expected);
    }
}
