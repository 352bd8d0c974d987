//! When a probe may pass through a relay.
//!
//! A node that reaches only a relay cannot write its record, and does not notice that at once. So a probe takes a relay only
//! until the next record is due. Every later one goes to the store, and a relay widens no window of R17.

use std::time::Duration;

use super::RollbackGuard;
use crate::{MonotonicTime, RecordRound};

/// A node that uses a relay writes its record early by a quarter of the interval, up to this time, so that the store confirms
/// it before the probes would leave the relay.
const MAX_RENEWAL_MARGIN: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct RelayUse {
    /// When this process proposed its confirmed stamp. The store shows every copy of the node from before that time.
    /// `None` without relays.
    pub recorded_at: Option<MonotonicTime>,
    /// The highest round for which an entry waits.
    pub entry_round: RecordRound,
    /// Whether the store itself has answered the latest probe that could have taken a relay.
    pub is_unavailable: bool,
}

impl RollbackGuard {
    /// Returns whether a probe that starts at `time` may pass through a relay.
    pub(super) fn may_use_relay(&self, time: MonotonicTime) -> bool {
        self.relay_use.recorded_at.is_some_and(|recorded_at| time < recorded_at + self.get_max_record_age())
    }

    /// Returns whether the probe after one that was sent at `sent_at` would bypass the relays. They are there because the store
    /// cannot answer a probe for each write, so such probes keep to its budget.
    pub(super) fn is_relay_bypassed(&self, sent_at: MonotonicTime) -> bool {
        self.config.limits.has_relays && (self.relay_use.is_unavailable || !self.may_use_relay(sent_at))
    }

    pub(super) fn schedule_early_write(&mut self) {
        if !self.is_disk_full {
            let max_age = self.get_max_record_age();
            let interval = (max_age - MAX_RENEWAL_MARGIN.min(max_age / 4)).max(self.config.call_spacing);
            self.next_write_at = self.next_write_at.min(self.last_proposal_at + interval);
        }
    }

    fn get_max_record_age(&self) -> Duration {
        let is_entry_waiting = self.relay_use.entry_round > self.requests.confirmed_round;
        if is_entry_waiting { self.get_tail_period() } else { self.config.period }
    }
}
