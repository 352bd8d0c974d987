//! The failure detector of one node pair.
//!
//! It pings a peer that has left a request without any frame. The peer's event loop answers a ping without its disk.

use std::mem;
use std::time::Duration;

use twinlog_consensus::MonotonicTime;

use super::failure::{Failure, FailureCause};
use super::flapping::FailureHistory;
use super::jitter::JitterEstimate;
use super::report::LinkReport;
use super::timeouts::{Timeouts, get_max_jitter, get_ping_delay};
use crate::ShardConfig;

/// The recent faults of this node, for which it must not suspect a peer.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct OwnHealth {
    /// The end of the last pause of this process.
    pub resumed_at: MonotonicTime,
    /// The last time at which this node's own flush was slow. Nodes that share a disk stall together.
    pub flush_slow_at: MonotonicTime,
    /// How late this node's event loop has run. Peers on the same host or under the same load are late too.
    pub jitter: JitterEstimate,
}

/// The wait for the peer's next frame.
#[derive(Default)]
struct FrameWait {
    expected_since: Option<MonotonicTime>,
    has_waiting_client: bool,
    ping_sent_at: Option<MonotonicTime>,
    /// Set once the ping has timed out.
    timeout_cause: Option<FailureCause>,
}

/// Decides whether one peer node has failed, since when and why.
#[derive(Default)]
pub(crate) struct FailureDetector {
    /// As of the last update.
    failure: Option<Failure>,
    /// The arrival of the last frame, moved forward by the startup grace and by pauses of this process.
    last_frame_at: MonotonicTime,
    report: LinkReport,
    has_connected: bool,
    has_process_exited: bool,
    wait: FrameWait,
    /// How long the peer has taken to answer pings.
    jitter: JitterEstimate,
    /// The result of [`Self::get_jitter`] when the last frame arrived.
    jitter_before_silence: Duration,
    /// When continued silence becomes a failure, as of the last update.
    silence_deadline: Option<MonotonicTime>,
    history: FailureHistory,
}

impl FailureDetector {
    /// Creates a detector that counts silence from `grace_end`.
    pub fn new(grace_end: MonotonicTime) -> Self {
        Self { last_frame_at: grace_end, ..Self::default() }
    }

    pub fn get_failure(&self) -> Option<Failure> {
        self.failure
    }

    /// Returns the peer's latest report.
    pub fn get_report(&self) -> LinkReport {
        self.report
    }

    pub fn get_silence(&self, now: MonotonicTime) -> Duration {
        now.duration_since(self.last_frame_at)
    }

    /// Records that a client waits for the peer's next frame, which makes a ping due after the ping delay.
    pub fn expect_frame(&mut self, now: MonotonicTime) {
        self.wait.has_waiting_client = true;
        self.wait.expected_since.get_or_insert(now);
    }

    /// Makes a ping due once the peer's current silence has lasted for the ping delay.
    pub fn request_ping(&mut self) {
        self.wait.expected_since.get_or_insert(self.last_frame_at);
    }

    /// Returns when the ping is due, unless it has been sent or no frame is expected.
    pub fn get_ping_time(&self, config: &ShardConfig) -> Option<MonotonicTime> {
        let expected_since = self.wait.expected_since.filter(|_| self.wait.ping_sent_at.is_none())?;
        Some(expected_since + get_ping_delay(config))
    }

    /// Returns true once per wait, when the ping must be sent.
    pub fn poll_ping(&mut self, now: MonotonicTime, config: &ShardConfig) -> bool {
        let is_due = self.get_ping_time(config).is_some_and(|time| time <= now);
        if is_due {
            self.wait.ping_sent_at = Some(now);
        }
        is_due
    }

    /// Returns the duration of the wait if a ping is unanswered, and otherwise zero. A late ping does not prolong it.
    fn get_ping_wait(&self, now: MonotonicTime, config: &ShardConfig) -> Duration {
        self.wait.ping_sent_at.map_or(Duration::ZERO, |sent_at| now.duration_since(sent_at) + get_ping_delay(config))
    }

    /// Returns whether the ping has been unanswered for longer than a link without jitter needs.
    pub fn is_ping_overdue(&self, now: MonotonicTime, config: &ShardConfig) -> bool {
        self.get_ping_wait(now, config) >= get_ping_delay(config) * 2
    }

    /// Returns whether a client waits for an overdue peer that is not suspected yet.
    pub fn is_delaying_client(&self, now: MonotonicTime, config: &ShardConfig) -> bool {
        self.wait.has_waiting_client && self.failure.is_none() && self.is_ping_overdue(now, config)
    }

    /// Returns the time since the peer connected for the first time or recovered.
    pub fn get_healthy_duration(&self, now: MonotonicTime) -> Duration {
        if self.failure.is_none() { self.history.get_healthy_duration(now) } else { Duration::ZERO }
    }

    /// Returns whether the peer has been healthy for long enough to count toward commits again.
    pub fn is_rejoin_allowed(&self, now: MonotonicTime, config: &ShardConfig) -> bool {
        let is_available = self.failure.is_none() && !self.report.is_stopping;
        is_available && self.get_healthy_duration(now) >= self.history.get_rejoin_delay(config)
    }

    /// Returns whether the peer's last failure came soon after a recovery, and it has not been stable since.
    pub fn is_flapping(&self, now: MonotonicTime, config: &ShardConfig) -> bool {
        self.history.is_flapping(config) && self.get_healthy_duration(now) < config.max_rejoin_delay
    }

    pub fn record_connection(&mut self, now: MonotonicTime, config: &ShardConfig) {
        if !self.has_connected {
            self.history.record_recovery(now);
        }
        self.has_connected = true;
        self.has_process_exited = false;
        // An outage that has ended a connection says nothing about the delays of a live one.
        self.wait = FrameWait::default();
        // The disk counts as full until a frame says otherwise.
        self.record_frame(now, config, LinkReport { is_disk_full: self.report.is_disk_full, ..LinkReport::default() });
    }

    pub fn record_frame(&mut self, now: MonotonicTime, config: &ShardConfig, report: LinkReport) {
        // A disk that fills repeatedly delays the rejoin like any other failure, although it raises no suspicion.
        match (self.report.is_disk_full, report.is_disk_full) {
            (false, true) => self.history.record_failure(now, config),
            (true, false) => self.history.record_recovery(now),
            _ => {}
        }
        if let Some(sent_at) = mem::take(&mut self.wait).ping_sent_at {
            // The delay began at an unknown time before the ping. One that has reached the shortest timeout counts fully.
            let (ping_age, max_jitter) = (now.duration_since(sent_at), get_max_jitter(config));
            self.jitter.record_delay(now, if ping_age >= max_jitter / 2 { max_jitter } else { ping_age });
        }
        self.last_frame_at = now;
        self.report = report;
    }

    /// Returns whether the ping has been unanswered for long enough to count as part of a rack cut.
    pub fn has_reached_rack_timeout(&self, now: MonotonicTime, config: &ShardConfig, own_health: OwnHealth) -> bool {
        self.get_ping_wait(now, config) >= self.get_timeouts(now, config, own_health).rack_timeout
    }

    /// Records that the peer's whole rack is silent.
    pub fn record_rack_cut(&mut self) {
        self.wait.timeout_cause.get_or_insert(FailureCause::RackCut);
    }

    /// Records that the peer's port is closed. A peer that has never connected may still be starting.
    pub fn record_refusal(&mut self) {
        self.has_process_exited = self.has_connected;
    }

    /// Excludes a pause of this process, which ended `now`, from the peer's silence.
    pub fn record_own_pause(&mut self, now: MonotonicTime, pause: Duration) {
        self.last_frame_at = (self.last_frame_at + pause).min(now.max(self.last_frame_at));
        self.wait.ping_sent_at = self.wait.ping_sent_at.map(|sent_at| (sent_at + pause).min(now));
    }

    /// Recomputes the failure, and returns the cause of the previous one.
    pub fn update_failure(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        own_health: OwnHealth,
    ) -> Option<FailureCause> {
        if self.get_silence(now).is_zero() {
            self.jitter_before_silence = self.get_jitter(now, own_health);
        }
        let (duration, worst_cause) = self.find_worst_sign(now, config, own_health);
        // A suspicion that ends before `fence_timeout` is no outage, so a wrong one delays no rejoin.
        self.history.set_outage(now, config, duration >= config.fence_timeout, self.report.is_stopping);
        let timeouts = self.get_timeouts(now, config, own_health);
        if self.get_ping_wait(now, config) >= timeouts.ping_timeout {
            self.wait.timeout_cause.get_or_insert(FailureCause::UnansweredPing);
        }
        let has_timed_out = duration >= timeouts.silence_timeout;
        self.silence_deadline = (!has_timed_out).then(|| now + (timeouts.silence_timeout - duration));
        let cause = match worst_cause {
            FailureCause::Terminated(_) => Some(worst_cause),
            _ => self.wait.timeout_cause.or(has_timed_out.then_some(worst_cause)),
        };

        let previous_cause = self.failure.map(|failure| failure.cause);
        match (previous_cause, cause) {
            (None, Some(_)) => self.history.forget_old_failures(now, config),
            (Some(_), None) => self.history.record_recovery(now),
            _ => {}
        }
        self.failure = cause.map(|cause| Failure {
            cause,
            failed_since: MonotonicTime(0) + now.duration_since(MonotonicTime(0)).saturating_sub(duration),
            detected_at: self.failure.map_or(now, |failure| failure.detected_at),
            is_flapping: self.history.is_flapping(config),
            timeouts,
        });
        previous_cause
    }

    /// Returns whether a ping is unanswered and has not timed out.
    pub fn is_ping_pending(&self) -> bool {
        self.wait.ping_sent_at.is_some() && self.wait.timeout_cause.is_none()
    }

    /// Returns when the detector must be updated next. The checks of a pending ping also measure this node's jitter.
    pub fn get_next_deadline(&self, now: MonotonicTime, config: &ShardConfig) -> Option<MonotonicTime> {
        let check_time = self.wait.ping_sent_at.filter(|_| self.is_ping_pending()).map(|sent_at| {
            let check_count = now.duration_since(sent_at).as_nanos() / get_ping_delay(config).as_nanos();
            sent_at + get_ping_delay(config) * (check_count as u32 + 1)
        });
        check_time.into_iter().chain(self.silence_deadline).min()
    }

    /// Returns the jitter of the link or of this node, whichever is larger.
    pub fn get_jitter(&self, now: MonotonicTime, own_health: OwnHealth) -> Duration {
        self.jitter.get_value(now).max(own_health.jitter.get_value(now))
    }

    fn get_timeouts(&self, now: MonotonicTime, config: &ShardConfig, own_health: OwnHealth) -> Timeouts {
        // One fence costs less than a stall in every flap.
        let jitter_before_silence =
            if self.is_flapping(now, config) { Duration::ZERO } else { self.jitter_before_silence };
        Timeouts::new(config, self.get_jitter(now, own_health), jitter_before_silence)
    }

    /// Returns the silence that is equivalent to the worst sign of failure, and that sign.
    fn find_worst_sign(
        &self,
        now: MonotonicTime,
        config: &ShardConfig,
        own_health: OwnHealth,
    ) -> (Duration, FailureCause) {
        if self.report.is_stopped {
            return (Duration::MAX, FailureCause::Terminated("the peer has stopped gracefully"));
        }
        if self.has_process_exited {
            return (Duration::MAX, FailureCause::Terminated("the peer's process has exited"));
        }

        // The peer's own silence reveals a link that works in one direction only.
        let remote_silence = self.report.silence.min(now.duration_since(own_health.resumed_at));
        // A pause of the whole host is part of any flush that was in progress.
        let own_fault_time = own_health.flush_slow_at.max(own_health.resumed_at);
        let flush_duration = self.report.flush_duration.min(now.duration_since(own_fault_time));
        let disk_silence = (flush_duration + config.fence_timeout).saturating_sub(config.disk_stall_timeout);
        (self.get_silence(now), FailureCause::Silence)
            .max((remote_silence, FailureCause::OneWayLink))
            .max((disk_silence, FailureCause::StalledDisk))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(milliseconds: u64) -> MonotonicTime {
        MonotonicTime(0) + Duration::from_secs(100) + Duration::from_millis(milliseconds)
    }

    fn create_connected_detector() -> FailureDetector {
        let mut detector = FailureDetector::new(create_time(0));
        detector.record_connection(create_time(0), &ShardConfig::default());
        detector
    }

    /// Returns the cause of the failure at `milliseconds`, and its duration in milliseconds.
    fn get_failure_at(
        detector: &mut FailureDetector,
        milliseconds: u64,
        own_health: OwnHealth,
    ) -> Option<(FailureCause, u128)> {
        let now = create_time(milliseconds);
        detector.update_failure(now, &ShardConfig::default(), own_health);
        detector.get_failure().map(|failure| (failure.cause, now.duration_since(failure.failed_since).as_millis()))
    }

    #[test]
    fn silence_of_the_fence_timeout_is_a_failure_since_the_last_frame() {
        let mut detector = create_connected_detector();
        let failures = [199, 200, 800].map(|time| get_failure_at(&mut detector, time, OwnHealth::default()));
        assert_eq!(failures, [None, Some((FailureCause::Silence, 200)), Some((FailureCause::Silence, 800))]);
    }

    #[test]
    fn only_jitter_from_before_the_silence_postpones_the_fence_timeout() {
        for (jitter_time, expected_time) in [(0, 400), (100, 200)] {
            let (mut detector, mut own_health) = (create_connected_detector(), OwnHealth::default());
            let suspicion_time = (0..1000).find(|&time| {
                if time == jitter_time {
                    own_health.jitter.record_delay(create_time(time), Duration::from_millis(80));
                }
                get_failure_at(&mut detector, time, own_health).is_some()
            });
            assert_eq!(suspicion_time, Some(expected_time));
        }
    }

    #[test]
    fn paused_process_does_not_suspect_its_peer() {
        let mut detector = create_connected_detector();
        detector.record_own_pause(create_time(5000), Duration::from_secs(5));
        let own_health = OwnHealth { resumed_at: create_time(5000), ..OwnHealth::default() };
        assert_eq!(get_failure_at(&mut detector, 5000, own_health), None);
        let report = LinkReport { silence: Duration::from_secs(5), ..LinkReport::default() };
        detector.record_frame(create_time(5001), &ShardConfig::default(), report);
        assert_eq!(get_failure_at(&mut detector, 5001, own_health), None);
        assert_eq!(get_failure_at(&mut detector, 5001, OwnHealth::default()), Some((FailureCause::OneWayLink, 5000)));
    }

    #[test]
    fn stalled_disk_fails_a_peer_unless_the_own_disk_stalled_too() {
        let mut detector = create_connected_detector();
        let report = LinkReport { flush_duration: Duration::from_millis(500), ..LinkReport::default() };
        detector.record_frame(create_time(500), &ShardConfig::default(), report);
        let own_health = OwnHealth { flush_slow_at: create_time(490), ..OwnHealth::default() };
        assert_eq!(get_failure_at(&mut detector, 500, own_health), None);
        assert_eq!(get_failure_at(&mut detector, 500, OwnHealth::default()), Some((FailureCause::StalledDisk, 200)));
    }

    #[test]
    fn flush_that_spans_a_pause_of_both_nodes_counts_from_its_end() {
        let mut detector = create_connected_detector();
        let own_health = OwnHealth { resumed_at: create_time(1000), ..OwnHealth::default() };
        for (time, expected) in [(1001, None), (1499, None), (1500, Some((FailureCause::StalledDisk, 200)))] {
            let report = LinkReport { flush_duration: Duration::from_millis(time), ..LinkReport::default() };
            detector.record_frame(create_time(time), &ShardConfig::default(), report);
            assert_eq!(get_failure_at(&mut detector, time, own_health), expected);
        }
    }

    #[test]
    fn repeated_failures_delay_the_rejoin() {
        let config = ShardConfig::default();
        let mut detector = create_connected_detector();
        for (recovery_time, expected_delay) in [(5000, 0), (10_000, 250), (15_000, 500), (20_000, 1000)] {
            get_failure_at(&mut detector, recovery_time, OwnHealth::default());
            detector.record_frame(create_time(recovery_time), &config, LinkReport::default());
            get_failure_at(&mut detector, recovery_time, OwnHealth::default());
            let delay = (0..).find(|delay| detector.is_rejoin_allowed(create_time(recovery_time + delay), &config));
            assert_eq!(delay, Some(expected_delay));
        }
    }
}
