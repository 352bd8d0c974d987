//! The period in which a node would have noticed a step of the clocks. A rebooted node learns it from its peers.

/// A period that lasts until now, on the uptime of this process.
#[derive(Clone, Copy)]
pub(super) struct TrackedPeriod {
    /// Negative if the period began before this process.
    pub start_uptime_ms: i64,
    /// The lowest origin that any clock has had in the period.
    pub min_origin_ms: i64,
}

impl TrackedPeriod {
    /// Returns the period of a report that says `time` and arrives at `uptime_ms`. Its delay only lowers both values.
    pub fn from_report(time: TrackedTime, uptime_ms: u64) -> Self {
        Self {
            start_uptime_ms: uptime_ms as i64 - time.duration_ms as i64,
            min_origin_ms: time.min_unix_ms as i64 - uptime_ms as i64,
        }
    }

    /// Returns the period at `uptime_ms`. `own_min_unix_ms` covers the steps back since this process has received it.
    pub fn get_time(self, uptime_ms: u64, own_min_unix_ms: u64) -> TrackedTime {
        TrackedTime {
            duration_ms: uptime_ms.saturating_sub_signed(self.start_uptime_ms),
            min_unix_ms: uptime_ms.saturating_add_signed(self.min_origin_ms).min(own_min_unix_ms),
        }
    }
}

/// A tracked period at one moment.
#[derive(Clone, Copy)]
pub(crate) struct TrackedTime {
    pub duration_ms: u64,
    /// The time of the slowest clock of the period, without any later step forward.
    pub min_unix_ms: u64,
}

impl TrackedTime {
    /// Returns the time that an entry with the group time `last_time_ms` has certainly reached.
    pub fn advance_time_ms(self, last_time_ms: u64) -> u64 {
        self.min_unix_ms.min(last_time_ms.saturating_add(self.duration_ms))
    }
}
