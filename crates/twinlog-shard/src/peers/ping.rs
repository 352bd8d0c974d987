//! Pings a peer that has left a request without any frame.
//!
//! The peer's event loop answers a ping without its disk. A link that answers its requests in time carries no ping.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

use crate::config::ShardConfig;
use crate::policy::timeouts::{get_ping_delay, get_rack_timeout};

/// The wait for the next frame of one peer.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PingTimer {
    expected_since: Option<MonotonicTime>,
    ping_sent_at: Option<MonotonicTime>,
    /// Set if a missing answer should start the check for a rack cut.
    is_urgent: bool,
    /// When a client first reported that it had found the peer silent too.
    client_query_at: Option<MonotonicTime>,
}

impl PingTimer {
    /// Like [`Self::expect_frame`], for a waiting client or another sign of a cut.
    pub fn expect_urgent_frame(&mut self, start_time: MonotonicTime) {
        self.is_urgent = true;
        self.expect_frame(start_time);
    }

    /// Starts the wait at `start_time`, unless it has started.
    pub fn expect_frame(&mut self, start_time: MonotonicTime) {
        self.expected_since.get_or_insert(start_time);
    }

    pub fn record_client_query(&mut self, now: MonotonicTime) {
        self.client_query_at.get_or_insert(now);
    }

    /// Returns for how long the peer has answered neither a client nor the ping. A client asks after about the rack timeout.
    pub fn get_client_wait_duration(&self, now: MonotonicTime, config: &ShardConfig) -> Option<Duration> {
        Some(now.duration_since(self.client_query_at?.max(self.ping_sent_at?)) + get_rack_timeout(config))
    }

    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Returns when the ping is due, unless it has been sent or no frame is expected.
    pub fn get_ping_time(&self, config: &ShardConfig) -> Option<MonotonicTime> {
        match self.ping_sent_at {
            None => self.expected_since.map(|since| since + get_ping_delay(config)),
            Some(_) => None,
        }
    }

    /// Returns true once per wait, when the ping must be sent.
    pub(super) fn poll_ping(&mut self, now: MonotonicTime, config: &ShardConfig) -> bool {
        let is_due = self.get_ping_time(config).is_some_and(|time| time <= now);
        if is_due {
            self.ping_sent_at = Some(now);
        }
        is_due
    }

    /// Returns when the age of the unanswered ping reaches the next multiple of the ping delay, as each timeout without
    /// jitter does. These checks also measure this node's own jitter.
    pub fn get_check_time(&self, now: MonotonicTime, config: &ShardConfig) -> Option<MonotonicTime> {
        let delay = get_ping_delay(config);
        let check_count = self.get_ping_age(now)?.as_nanos() / delay.as_nanos() + 1;
        Some(self.ping_sent_at? + delay * u32::try_from(check_count).ok()?)
    }

    /// Returns the age of the unanswered ping.
    pub fn get_ping_age(&self, now: MonotonicTime) -> Option<Duration> {
        self.ping_sent_at.map(|sent_at| now.duration_since(sent_at))
    }

    /// Returns the duration of the wait if the ping is unanswered. A ping that left late does not prolong it.
    pub fn get_wait_duration(&self, now: MonotonicTime, config: &ShardConfig) -> Option<Duration> {
        self.get_ping_age(now).map(|age| age + get_ping_delay(config))
    }

    /// Returns whether the ping has been unanswered for longer than a link without jitter needs.
    pub fn is_overdue(&self, now: MonotonicTime, config: &ShardConfig) -> bool {
        self.get_ping_age(now).is_some_and(|age| age >= get_ping_delay(config))
    }

    /// Excludes a pause of this process, which ended `now`, from the wait.
    pub fn record_own_pause(&mut self, now: MonotonicTime, pause: Duration) {
        self.ping_sent_at = self.ping_sent_at.map(|sent_at| (sent_at + pause).min(now));
    }
}
