//! The failure detector of one node pair.

use std::time::Duration;

use twinlog_consensus::{MonotonicTime, NodeId};

use super::flapping::FailureHistory;
use super::jitter::JitterEstimate;
use super::ping::PingTimer;
use super::report::LinkReport;
use super::short_connections::ShortConnections;
use crate::config::ShardConfig;
use crate::policy::failure::{FailureCause, PeerFailure, UnansweredPing};
use crate::policy::rack::get_rank_interval;
use crate::policy::timeouts::{FailureTimeouts, PingTimeouts, get_max_jitter, get_ping_delay, get_rack_timeout};

/// Repeated faults of this node excuse a peer's flush for this many times `disk_stall_timeout` beyond their own duration.
const MAX_EXCUSED_STALL_FACTOR: u32 = 10;

/// The recent faults of this node, for which it must not suspect a peer.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct OwnHealth {
    /// The end of the last pause of this process.
    pub resumed_at: MonotonicTime,
    pub pause_duration: Duration,
    /// The last time at which this node's own flush was slow. Nodes that share a disk stall together.
    pub flush_slow_at: MonotonicTime,
    pub slow_flush_duration: Duration,
    /// How late this node's event loop has run. Peers on the same host or under the same load are late too.
    pub jitter: JitterEstimate,
}

/// The result of an update of the detector.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FailureChange {
    Started,
    /// Other timeouts have expired than at the previous update.
    TimeoutsChanged,
    Ended,
}

/// Collects the evidence that one peer node has failed.
pub(crate) struct FailureDetector {
    failure: Option<PeerFailure>,
    /// The arrival of the last frame, moved forward by the startup grace and by pauses of this process.
    last_frame_at: MonotonicTime,
    /// The start of the current silence that is no sign of a failure, because the peer has announced it. A ping ends it.
    expected_silence: Duration,
    report: LinkReport,
    /// When the peer last received a frame of this node, by `report`.
    heard_at: Option<MonotonicTime>,
    has_connected: bool,
    has_process_exited: bool,
    ping_timer: PingTimer,
    /// How long the peer has taken to answer pings.
    jitter: JitterEstimate,
    /// The result of [`Self::get_jitter`] when the last frame arrived.
    jitter_at_last_frame: Duration,
    /// Set once the current ping has timed out: from when followers may campaign, and the cause to report.
    ping_timeout: Option<(MonotonicTime, FailureCause)>,
    /// When continued silence reaches the next timeout, as of the last update.
    silence_deadline: Option<MonotonicTime>,
    /// Set while a sign of failure has lasted for `fence_timeout`, even if jitter postpones the suspicion.
    has_failed: bool,
    history: FailureHistory,
    short_connections: ShortConnections,
}

impl FailureDetector {
    /// Creates a detector that counts silence from `grace_end`.
    pub fn new(grace_end: MonotonicTime) -> Self {
        Self {
            failure: None,
            last_frame_at: grace_end,
            expected_silence: Duration::ZERO,
            report: LinkReport::default(),
            heard_at: None,
            has_connected: false,
            has_process_exited: false,
            ping_timer: PingTimer::default(),
            jitter: JitterEstimate::default(),
            jitter_at_last_frame: Duration::ZERO,
            ping_timeout: None,
            silence_deadline: None,
            has_failed: false,
            history: FailureHistory::default(),
            short_connections: ShortConnections::default(),
        }
    }

    /// Returns the evidence against the peer as of the last update, if it is suspected.
    pub fn get_failure(&self) -> Option<PeerFailure> {
        self.failure
    }

    pub fn is_suspected(&self) -> bool {
        self.failure.is_some()
    }

    /// Returns the peer's latest report.
    pub fn get_report(&self) -> LinkReport {
        self.report
    }

    pub fn get_silence(&self, now: MonotonicTime) -> Duration {
        now.duration_since(self.last_frame_at)
    }

    /// Returns whether the link has worked in both directions after `time`.
    pub fn has_heard_since(&self, time: MonotonicTime) -> bool {
        self.heard_at > Some(time)
    }

    /// Returns the part of the silence that counts toward the timeouts.
    pub fn get_unexpected_silence(&self, now: MonotonicTime) -> Duration {
        self.get_silence(now).saturating_sub(self.expected_silence)
    }

    /// Returns true once per wait, when a ping must be sent.
    pub fn poll_ping(&mut self, now: MonotonicTime, config: &ShardConfig) -> bool {
        let is_due = self.ping_timer.poll_ping(now, config);
        if is_due {
            self.expected_silence = self.expected_silence.min(self.get_silence(now));
        }
        is_due
    }

    pub fn get_ping_timer(&self) -> &PingTimer {
        &self.ping_timer
    }

    pub fn get_ping_timer_mut(&mut self) -> &mut PingTimer {
        &mut self.ping_timer
    }

    /// Makes a ping due once the peer's current silence has lasted for the ping delay.
    pub fn request_ping(&mut self) {
        self.ping_timer.expect_frame(self.last_frame_at);
    }

    /// Like [`Self::request_ping`], and a missing answer starts the check for a rack cut.
    pub fn request_urgent_ping(&mut self) {
        self.ping_timer.expect_urgent_frame(self.last_frame_at);
    }

    /// Requests a ping if the heartbeat that the peer has announced is late. So a rack without calls notices a cut too.
    pub fn check_heartbeat(&mut self, now: MonotonicTime, config: &ShardConfig) {
        let interval = Duration::from_millis(self.report.extension.next_frame_ms.into());
        if !interval.is_zero() && self.get_silence(now) >= interval + get_ping_delay(config) {
            self.request_urgent_ping();
        }
    }

    /// Returns whether the ping has been unanswered for much longer than this link's recent answers took.
    pub fn is_answer_late(&self, now: MonotonicTime, config: &ShardConfig) -> bool {
        self.ping_timer.is_overdue(now, config)
            && self.ping_timer.get_ping_age(now) >= Some(self.jitter.get_value(now) * 2)
    }

    /// Returns the time since the peer connected for the first time or recovered.
    pub fn get_healthy_duration(&self, now: MonotonicTime) -> Duration {
        let is_healthy = !self.is_suspected() && !self.has_failed;
        if is_healthy { self.history.get_time_since_recovery(now) } else { Duration::ZERO }
    }

    /// Returns whether the peer has been healthy for long enough to count toward commits again.
    pub fn is_rejoin_allowed(&self, now: MonotonicTime, config: &ShardConfig) -> bool {
        !self.is_suspected() && self.get_healthy_duration(now) >= self.history.get_rejoin_delay(config)
    }

    /// Returns whether the peer's last failure came soon after a recovery, and it has not been stable since.
    pub fn is_flapping(&self, now: MonotonicTime, config: &ShardConfig) -> bool {
        self.history.is_flapping(config) && self.get_healthy_duration(now) < config.max_rejoin_delay
    }

    pub fn record_connection(&mut self, now: MonotonicTime, config: &ShardConfig) {
        if !self.has_connected {
            self.history.record_recovery(now, config);
        }
        self.has_connected = true;
        self.has_process_exited = false;
        // An outage that has ended a connection says nothing about the delays of a live one.
        self.ping_timer = PingTimer::default();
        // The disk counts as full until a frame says otherwise.
        self.record_frame(now, config, LinkReport { is_disk_full: self.report.is_disk_full, ..LinkReport::default() });
    }

    /// See [`ShortConnections::record_end`].
    pub fn record_disconnection(&mut self, now: MonotonicTime, age: Duration, is_stalled: bool, config: &ShardConfig) {
        self.short_connections.record_end(now, age, is_stalled, config);
    }

    /// Records that another process of the peer has connected.
    pub fn record_restart(&mut self) {
        self.short_connections = ShortConnections::default();
    }

    pub fn record_frame(&mut self, now: MonotonicTime, config: &ShardConfig, report: LinkReport) {
        if self.report.is_disk_full && !report.is_disk_full && self.history.has_current_failure() {
            self.history.record_recovery(now, config);
        }
        if let Some(ping_age) = std::mem::take(&mut self.ping_timer).get_ping_age(now) {
            // The delay began at an unknown time before the ping. One that has reached the shortest timeout counts fully.
            let max_jitter = get_max_jitter(config);
            self.jitter.record_delay(now, if ping_age >= max_jitter / 2 { max_jitter } else { ping_age });
        }
        self.ping_timeout = None;
        self.last_frame_at = now;
        self.heard_at = now.0.checked_sub(report.silence.as_nanos() as u64).map(MonotonicTime);
        // The timeouts allow for two heartbeat intervals between frames.
        self.expected_silence =
            Duration::from_millis(report.extension.next_frame_ms.into()).saturating_sub(config.heartbeat_interval * 2);
        self.report = report;
    }

    /// Returns whether the wait for the ping's answer, prolonged by `head_start`, is long enough to be part of a rack cut.
    pub fn has_reached_rack_timeout(
        &self,
        now: MonotonicTime,
        config: &ShardConfig,
        own_health: OwnHealth,
        head_start: Duration,
    ) -> bool {
        let timeout = self.get_ping_timeouts(now, config, own_health).rack_timeout;
        self.ping_timer.get_wait_duration(now, config).is_some_and(|duration| duration + head_start >= timeout)
    }

    /// Returns by how much jitter and flaps can postpone the claim for a writer, if a cut of this link starts now.
    pub fn get_claim_lag(&self, now: MonotonicTime, config: &ShardConfig, own_health: OwnHealth) -> Duration {
        let rack_timeout = self.get_ping_timeouts(now, config, own_health).rack_timeout;
        // A cut that is detected this late counts as a failure, and so as a flap if the link has just recovered.
        let may_start_flapping =
            rack_timeout >= config.fence_timeout && self.get_healthy_duration(now) < config.max_rejoin_delay;
        let rank_interval = get_rank_interval(config, may_start_flapping || self.is_flapping(now, config));
        (rack_timeout + rank_interval).saturating_sub(get_rack_timeout(config) + get_rank_interval(config, false))
    }

    /// Records that the peer's whole rack is silent.
    pub fn record_rack_cut(&mut self, now: MonotonicTime, config: &ShardConfig, own_health: OwnHealth) {
        let campaign_time = now + self.get_ping_timeouts(now, config, own_health).campaign_delay;
        self.ping_timeout.get_or_insert((campaign_time, FailureCause::RackCut));
    }

    /// A disk that fills repeatedly delays the rejoin like any other failure, although it raises no suspicion.
    pub fn record_full_disk(&mut self, now: MonotonicTime, config: &ShardConfig) {
        self.history.record_failure(now, config);
    }

    /// Records that the peer's port is closed. A peer that has never connected may still be starting.
    pub fn record_refusal(&mut self) {
        self.has_process_exited = self.has_connected;
    }

    /// Excludes a pause of this process, which ended `now`, from the peer's silence.
    pub fn record_own_pause(&mut self, now: MonotonicTime, pause: Duration) {
        self.last_frame_at = (self.last_frame_at + pause).min(now.max(self.last_frame_at));
        self.ping_timer.record_own_pause(now, pause);
    }

    /// Recomputes the failure, and returns any change on which the groups must act.
    pub fn update_failure(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        own_health: OwnHealth,
    ) -> Option<FailureChange> {
        if self.get_silence(now).is_zero() {
            self.jitter_at_last_frame = self.get_jitter(now, own_health);
        }
        let (duration, cause) = self.find_worst_failure(now, config, own_health);
        self.update_history(now, config, duration >= config.fence_timeout);
        let timeouts = self.get_ping_timeouts(now, config, own_health);
        // The wait of a client counts only as far as the link has been silent too.
        let client_wait = self.ping_timer.get_client_wait_duration(now, config).min(Some(self.get_silence(now)));
        let wait_duration = self.ping_timer.get_wait_duration(now, config).max(client_wait);
        if wait_duration.is_some_and(|duration| duration >= timeouts.peer_timeout) {
            self.ping_timeout.get_or_insert((now + timeouts.campaign_delay, FailureCause::Silence));
        }

        let jitter_delay = self.get_max_timeout(now, config) - config.fence_timeout;
        let duration = duration.saturating_sub(jitter_delay);
        self.silence_deadline = FailureTimeouts::new(config, self.is_flapping(now, config))
            .find_remaining_time(duration)
            .map(|remaining_time| now + remaining_time);
        let has_timed_out = duration >= config.fence_timeout;
        let is_suspected = has_timed_out || self.ping_timeout.is_some();
        let previous = self.failure.take();
        if !is_suspected {
            previous?;
            self.history.record_recovery(now, config);
            return Some(FailureChange::Ended);
        }
        if previous.is_none() {
            self.history.forget_old_failures(now, config);
        }
        let failure = PeerFailure {
            cause: match self.ping_timeout {
                Some((_, ping_cause)) if !has_timed_out || cause == FailureCause::Silence => ping_cause,
                _ => cause,
            },
            duration,
            is_flapping: self.history.is_flapping(config),
            ping: self.ping_timeout.map(|(campaign_time, ping_cause)| UnansweredPing {
                is_fence_overdue: now >= campaign_time,
                silence: self.get_silence(now),
                client_wait,
                // In a cut, the leader may detect the failure later than this node.
                hedged_timeout: timeouts.peer_timeout
                    + if ping_cause == FailureCause::RackCut {
                        timeouts.campaign_delay
                    } else {
                        timeouts.hedged_campaign_delay
                    },
            }),
        };
        self.failure = Some(failure);
        let Some(previous) = previous else { return Some(FailureChange::Started) };
        (previous.count_expired_timeouts(config) != failure.count_expired_timeouts(config))
            .then_some(FailureChange::TimeoutsChanged)
    }

    pub fn log_change(&self, now: MonotonicTime, node_id: NodeId, change: FailureChange, own_health: OwnHealth) {
        match change {
            FailureChange::Started => tracing::warn!(
                peer = node_id.0,
                cause = self.failure.map(|failure| failure.cause.get_description()),
                silence_ms = self.get_silence(now).as_millis() as u64,
                jitter_ms = self.get_jitter(now, own_health).as_millis() as u64,
                report = ?self.report,
                "peer is suspected of failure"
            ),
            FailureChange::Ended => tracing::info!(peer = node_id.0, "peer has recovered"),
            FailureChange::TimeoutsChanged => {}
        }
    }

    /// Returns whether a ping is unanswered, and one of its timeouts can still expire.
    pub fn is_timing_ping(&self, now: MonotonicTime, config: &ShardConfig) -> bool {
        self.ping_timer.get_ping_age(now).is_some()
            && self.failure.is_none_or(|failure| !failure.is_fence_overdue(config))
    }

    /// Returns when the detector must be updated next.
    pub fn get_next_deadline(&self, now: MonotonicTime, config: &ShardConfig) -> Option<MonotonicTime> {
        let check_time = self.ping_timer.get_check_time(now, config).filter(|_| self.is_timing_ping(now, config));
        let campaign_time =
            self.failure.and_then(|failure| failure.ping).map(|ping| self.last_frame_at + ping.hedged_timeout);
        let client_campaign_time = self.failure.and_then(|failure| failure.ping).and_then(|ping| {
            Some(now + ping.hedged_timeout.checked_sub(self.ping_timer.get_client_wait_duration(now, config)?)?)
        });
        let campaign_times = campaign_time.into_iter().chain(client_campaign_time).filter(|time| *time > now);
        check_time.into_iter().chain(self.silence_deadline).chain(campaign_times).min()
    }

    /// Returns the largest jitter of the link, of this node and of the peer.
    pub fn get_jitter(&self, now: MonotonicTime, own_health: OwnHealth) -> Duration {
        let remote_jitter = Duration::from_millis(self.report.extension.jitter_ms.into());
        self.jitter.get_value(now).max(own_health.jitter.get_value(now)).max(remote_jitter)
    }

    fn get_ping_timeouts(&self, now: MonotonicTime, config: &ShardConfig, own_health: OwnHealth) -> PingTimeouts {
        PingTimeouts::new(config, self.get_jitter(now, own_health), self.get_max_timeout(now, config))
    }

    /// Returns the longest wait for a fence. It does not grow during a silence, because jitter since the last frame can
    /// come from the failover itself, as on a host with many nodes.
    fn get_max_timeout(&self, now: MonotonicTime, config: &ShardConfig) -> Duration {
        // One fence costs less than a stall in every flap.
        if self.is_flapping(now, config) {
            return config.fence_timeout;
        }
        let timeouts = PingTimeouts::new(config, self.jitter_at_last_frame, config.fence_timeout.saturating_mul(2));
        timeouts.peer_timeout.max(config.fence_timeout)
    }

    /// A suspicion that ends before `fence_timeout` is no failure, so a wrong one delays no rejoin.
    fn update_history(&mut self, now: MonotonicTime, config: &ShardConfig, has_failed: bool) {
        match (std::mem::replace(&mut self.has_failed, has_failed), has_failed) {
            (false, true) if !self.report.is_stopping => self.history.record_failure(now, config),
            (true, false) => self.history.record_recovery(now, config),
            _ => {}
        }
    }

    /// Returns the silence that is equivalent to the worst sign of failure, and that sign.
    fn find_worst_failure(
        &self,
        now: MonotonicTime,
        config: &ShardConfig,
        own_health: OwnHealth,
    ) -> (Duration, FailureCause) {
        if self.report.is_stopped {
            return (Duration::MAX, FailureCause::GracefulStop);
        }
        if self.has_process_exited {
            return (Duration::MAX, FailureCause::ProcessExit);
        }

        // The peer's own silence reveals a link that works in one direction only.
        let expected_remote_silence = Duration::from_millis(self.report.extension.expected_silence_ms.into());
        let remote_silence =
            self.report.silence.saturating_sub(expected_remote_silence).min(now.duration_since(own_health.resumed_at));
        // A pause of the whole host is part of any flush that was in progress.
        let own_fault_time = own_health.flush_slow_at.max(own_health.resumed_at);
        let max_excused_duration = own_health.pause_duration
            + own_health.slow_flush_duration
            + config.disk_stall_timeout * MAX_EXCUSED_STALL_FACTOR;
        let min_flush_duration = self.report.flush_duration.saturating_sub(max_excused_duration);
        let flush_duration = now.duration_since(own_fault_time).clamp(min_flush_duration, self.report.flush_duration);
        let disk_silence = (flush_duration + config.fence_timeout).saturating_sub(config.disk_stall_timeout);
        let failure = (self.get_unexpected_silence(now), FailureCause::Silence)
            .max((remote_silence, FailureCause::OneWayLink))
            .max((disk_silence, FailureCause::StalledFlush));
        match self.short_connections.get_failure_duration(now, config) {
            Some(duration) => failure.max((duration, FailureCause::ShortConnections)),
            None => failure,
        }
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

    /// Returns the duration of the failure in ms, if the peer is suspected.
    fn measure_failure_at(detector: &mut FailureDetector, milliseconds: u64, own_health: OwnHealth) -> Option<u128> {
        detector.update_failure(create_time(milliseconds), &ShardConfig::default(), own_health);
        detector.get_failure().map(|failure| failure.duration.as_millis())
    }

    #[test]
    fn silence_causes_a_change_and_a_deadline_at_each_timeout() {
        let (config, mut detector) = (ShardConfig::default(), create_connected_detector());
        let mut changes = Vec::new();
        for time_ms in 0..2000 {
            let (now, deadline) = (create_time(time_ms), detector.get_next_deadline(create_time(time_ms), &config));
            let change = detector.update_failure(now, &config, OwnHealth::default());
            assert_eq!(change.is_some(), deadline == Some(now), "time_ms {time_ms}");
            changes.extend(change.map(|change| (time_ms, change)));
        }
        use FailureChange::*;
        assert_eq!(changes, [(200, Started), (400, TimeoutsChanged), (600, TimeoutsChanged), (800, TimeoutsChanged)]);
    }

    #[test]
    fn announced_silence_counts_only_from_its_end_or_from_a_ping() {
        for (ping_time_ms, expected_ms) in [(None, 650), (Some(30), 120)] {
            let (config, mut detector) = (ShardConfig::default(), create_connected_detector());
            let mut report = LinkReport { silence: Duration::from_millis(500), ..LinkReport::default() };
            (report.extension.next_frame_ms, report.extension.expected_silence_ms) = (550, 450);
            detector.record_frame(create_time(0), &config, report);
            let suspicion_time_ms = (0..1000).find(|&time_ms| {
                if Some(time_ms) == ping_time_ms {
                    detector.request_ping();
                    assert!(detector.poll_ping(create_time(time_ms), &config));
                }
                measure_failure_at(&mut detector, time_ms, OwnHealth::default()).is_some()
            });
            assert_eq!(suspicion_time_ms, Some(expected_ms));
        }
    }

    #[test]
    fn only_jitter_from_before_the_silence_postpones_the_fence_timeout() {
        for (jitter_time, expected_time) in [(0, 400), (100, 200)] {
            let (mut detector, mut own_health) = (create_connected_detector(), OwnHealth::default());
            let suspicion_time = (0..1000).find(|&time| {
                if time == jitter_time {
                    own_health.jitter.record_delay(create_time(time), Duration::from_millis(80));
                }
                measure_failure_at(&mut detector, time, own_health).is_some()
            });
            assert_eq!(suspicion_time, Some(expected_time));
        }
    }

    #[test]
    fn paused_process_does_not_suspect_its_peer() {
        let mut detector = create_connected_detector();
        detector.record_own_pause(create_time(5000), Duration::from_secs(5));
        let own_health = OwnHealth { resumed_at: create_time(5000), ..OwnHealth::default() };
        assert_eq!(measure_failure_at(&mut detector, 5000, own_health), None);
        let report = LinkReport { silence: Duration::from_secs(5), ..LinkReport::default() };
        detector.record_frame(create_time(5001), &ShardConfig::default(), report);
        assert_eq!(measure_failure_at(&mut detector, 5001, own_health), None);
        assert_eq!(measure_failure_at(&mut detector, 5001, OwnHealth::default()), Some(5000));
    }

    #[test]
    fn stalled_disk_fails_a_peer_unless_the_own_disk_stalled_too() {
        let mut detector = create_connected_detector();
        let report = LinkReport { flush_duration: Duration::from_millis(500), ..LinkReport::default() };
        detector.record_frame(create_time(500), &ShardConfig::default(), report);
        let own_health = OwnHealth { flush_slow_at: create_time(490), ..OwnHealth::default() };
        assert_eq!(measure_failure_at(&mut detector, 500, own_health), None);
        assert_eq!(measure_failure_at(&mut detector, 500, OwnHealth::default()), Some(200));
    }

    #[test]
    fn flush_that_spans_a_pause_of_both_nodes_counts_from_its_end() {
        let mut detector = create_connected_detector();
        let own_health = OwnHealth { resumed_at: create_time(1000), ..OwnHealth::default() };
        for (time, expected) in [(1001, None), (1499, None), (1500, Some(200))] {
            let report = LinkReport { flush_duration: Duration::from_millis(time), ..LinkReport::default() };
            detector.record_frame(create_time(time), &ShardConfig::default(), report);
            assert_eq!(measure_failure_at(&mut detector, time, own_health), expected);
        }
    }

    #[test]
    fn own_faults_excuse_a_hung_flush_for_a_bounded_time() {
        for (own_flush_ms, pause_ms, peer_flush_ms, expected) in [
            (300, 0, 5799, None),
            (300, 0, 5800, Some(200)),
            (0, 100, 5600, Some(200)),
            (59_000, 0, 60_000, None),
            (0, 59_000, 60_000, None),
        ] {
            let (mut detector, now) = (create_connected_detector(), create_time(peer_flush_ms));
            let report = LinkReport { flush_duration: Duration::from_millis(peer_flush_ms), ..LinkReport::default() };
            detector.record_frame(now, &ShardConfig::default(), report);
            let own_health = OwnHealth {
                flush_slow_at: now,
                slow_flush_duration: Duration::from_millis(own_flush_ms),
                pause_duration: Duration::from_millis(pause_ms),
                ..OwnHealth::default()
            };
            assert_eq!(measure_failure_at(&mut detector, peer_flush_ms, own_health), expected);
        }
    }

    #[test]
    fn only_a_lasting_series_of_short_connections_is_a_failure() {
        let config = ShardConfig::default();
        for (age_ms, connection_count, is_suspicion_expected) in
            [(10, 21, true), (10, 20, false), (150, 4, true), (150, 3, false), (200, 1000, false)]
        {
            let mut detector = create_connected_detector();
            for time in (1..=connection_count).map(|number| create_time(number * age_ms)) {
                detector.record_disconnection(time, Duration::from_millis(age_ms), false, &config);
                detector.record_connection(time, &config);
            }
            let suspicions = [0, 999, 1000].map(|delay_ms| {
                let time_ms = age_ms * connection_count + delay_ms;
                detector.record_frame(create_time(time_ms), &config, LinkReport::default());
                measure_failure_at(&mut detector, time_ms, OwnHealth::default()).is_some()
            });
            assert_eq!(suspicions, [is_suspicion_expected, is_suspicion_expected, false]);
        }
    }

    #[test]
    fn repeated_failures_delay_the_rejoin() {
        let config = ShardConfig::default();
        let mut detector = create_connected_detector();
        for (recovery_time, expected_delay) in [(5000, 0), (10_000, 250), (15_000, 500), (20_000, 1000)] {
            measure_failure_at(&mut detector, recovery_time, OwnHealth::default());
            detector.record_frame(create_time(recovery_time), &config, LinkReport::default());
            measure_failure_at(&mut detector, recovery_time, OwnHealth::default());
            let delay = (0..).find(|delay| detector.is_rejoin_allowed(create_time(recovery_time + delay), &config));
            assert_eq!(delay, Some(expected_delay));
        }
    }
}
