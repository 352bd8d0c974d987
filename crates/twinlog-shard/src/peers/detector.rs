//! The failure detector of one node pair.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

use super::report::LinkReport;
use crate::ShardConfig;

/// Failures that are further apart than this do not add to the rejoin delay.
const FLAP_WINDOW: Duration = Duration::from_secs(30);
/// The rejoin delay after the second recent failure. It doubles with each further one.
const FIRST_REJOIN_DELAY: Duration = Duration::from_millis(250);
const SILENCE_CAUSE: &str = "the peer is silent";

/// What the duration of a peer's failure allows. Each level includes the lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Suspicion {
    None,
    /// Leaders with waiting clients fence the peer.
    FenceBusy,
    /// Followers with waiting clients campaign.
    CampaignBusy,
    FenceIdle,
    CampaignIdle,
}

impl Suspicion {
    /// Returns each level above `None` with the silence from which it holds, in ascending order.
    fn list_thresholds(config: &ShardConfig) -> [(Self, Duration); 4] {
        [
            (Self::FenceBusy, config.fence_timeout),
            (Self::CampaignBusy, config.campaign_timeout),
            (Self::FenceIdle, config.fence_timeout.saturating_add(config.campaign_timeout)),
            (Self::CampaignIdle, config.campaign_timeout.saturating_mul(2)),
        ]
    }
}

/// The recent faults of this node, for which it must not suspect a peer.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct OwnHealth {
    /// The end of the last pause of this process.
    pub resumed_at: MonotonicTime,
    /// The last time at which this node's own flush was slow. Nodes that share a disk stall together.
    pub flush_slow_at: MonotonicTime,
}

/// Decides how far one peer node is suspected.
pub(crate) struct FailureDetector {
    suspicion: Suspicion,
    /// The worst sign of failure at the last update.
    failure_cause: &'static str,
    /// The arrival of the last frame, moved forward by the startup grace and by pauses of this process.
    last_frame_at: MonotonicTime,
    report: LinkReport,
    has_connected: bool,
    has_process_exited: bool,
    healthy_since: MonotonicTime,
    recent_failure_count: u32,
}

impl FailureDetector {
    /// Creates a detector that counts silence from `grace_end`.
    pub fn new(grace_end: MonotonicTime) -> Self {
        Self {
            suspicion: Suspicion::None,
            failure_cause: SILENCE_CAUSE,
            last_frame_at: grace_end,
            report: LinkReport::default(),
            has_connected: false,
            has_process_exited: false,
            healthy_since: MonotonicTime::default(),
            recent_failure_count: 0,
        }
    }

    pub fn get_suspicion(&self) -> Suspicion {
        self.suspicion
    }

    /// Returns why the peer is suspected, if it is.
    pub fn get_failure_cause(&self) -> Option<&'static str> {
        (self.suspicion != Suspicion::None).then_some(self.failure_cause)
    }

    /// Returns the peer's latest report.
    pub fn get_report(&self) -> LinkReport {
        self.report
    }

    pub fn get_silence(&self, now: MonotonicTime) -> Duration {
        now.duration_since(self.last_frame_at)
    }

    /// Returns the time since the peer connected for the first time or recovered.
    pub fn get_healthy_duration(&self, now: MonotonicTime) -> Duration {
        if self.suspicion == Suspicion::None { now.duration_since(self.healthy_since) } else { Duration::ZERO }
    }

    /// Returns whether the peer has been healthy for long enough to count toward commits again.
    pub fn is_rejoin_allowed(&self, now: MonotonicTime, config: &ShardConfig) -> bool {
        let delay = match self.recent_failure_count.checked_sub(2) {
            Some(doubling_count) => (FIRST_REJOIN_DELAY * (1 << doubling_count.min(16))).min(config.max_rejoin_delay),
            None => Duration::ZERO,
        };
        self.suspicion == Suspicion::None && self.get_healthy_duration(now) >= delay
    }

    pub fn record_connection(&mut self, now: MonotonicTime) {
        if !self.has_connected {
            self.healthy_since = now;
        }
        self.has_connected = true;
        self.has_process_exited = false;
        // The disk counts as full until a frame says otherwise.
        self.record_frame(now, LinkReport { is_disk_full: self.report.is_disk_full, ..LinkReport::default() });
    }

    pub fn record_frame(&mut self, now: MonotonicTime, report: LinkReport) {
        // A disk that fills repeatedly delays the rejoin like any other failure, although it raises no suspicion.
        match (self.report.is_disk_full, report.is_disk_full) {
            (false, true) => self.count_failure(now),
            (true, false) => self.healthy_since = now,
            _ => {}
        }
        self.last_frame_at = now;
        self.report = report;
    }

    /// Records that the peer's port is closed. A peer that has never connected may still be starting.
    pub fn record_refusal(&mut self) {
        self.has_process_exited = self.has_connected;
    }

    /// Excludes a pause of this process, which ended `now`, from the peer's silence.
    pub fn record_own_pause(&mut self, now: MonotonicTime, pause: Duration) {
        self.last_frame_at = (self.last_frame_at + pause).min(now.max(self.last_frame_at));
    }

    /// Recomputes the suspicion, and returns the previous one if it has changed.
    pub fn update_suspicion(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        own_health: OwnHealth,
    ) -> Option<Suspicion> {
        let (failure_duration, failure_cause) = self.find_worst_failure(now, config, own_health);
        self.failure_cause = failure_cause;
        let reached_level = Suspicion::list_thresholds(config).into_iter().rfind(|level| failure_duration >= level.1);
        let suspicion = reached_level.map_or(Suspicion::None, |level| level.0);
        let previous = std::mem::replace(&mut self.suspicion, suspicion);
        if suspicion == previous {
            return None;
        }
        if suspicion == Suspicion::None {
            self.healthy_since = now;
        } else if previous == Suspicion::None && !self.report.is_stopping {
            self.count_failure(now);
        }
        Some(previous)
    }

    fn count_failure(&mut self, now: MonotonicTime) {
        let is_recent = now.duration_since(self.healthy_since) < FLAP_WINDOW;
        self.recent_failure_count = if is_recent { self.recent_failure_count.saturating_add(1) } else { 1 };
    }

    /// Returns when continued silence raises the suspicion.
    pub fn get_next_deadline(&self, config: &ShardConfig) -> Option<MonotonicTime> {
        let next_level = Suspicion::list_thresholds(config).into_iter().find(|level| level.0 > self.suspicion)?;
        Some(self.last_frame_at + next_level.1)
    }

    /// Returns the silence that is equivalent to the worst sign of failure, and that sign.
    fn find_worst_failure(
        &self,
        now: MonotonicTime,
        config: &ShardConfig,
        own_health: OwnHealth,
    ) -> (Duration, &'static str) {
        if self.report.is_stopped {
            return (Duration::MAX, "the peer has stopped gracefully");
        }
        if self.has_process_exited {
            return (Duration::MAX, "the peer's process has exited");
        }

        // The peer's own silence reveals a link that works in one direction only.
        let remote_silence = self.report.silence.min(now.duration_since(own_health.resumed_at));
        let flush_duration = self.report.flush_duration.min(now.duration_since(own_health.flush_slow_at));
        let disk_silence = (flush_duration + config.fence_timeout).saturating_sub(config.disk_stall_timeout);
        (self.get_silence(now), SILENCE_CAUSE)
            .max((remote_silence, "the peer does not hear this node"))
            .max((disk_silence, "the peer's flush does not finish"))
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
        detector.record_connection(create_time(0));
        detector
    }

    fn get_suspicion_at(detector: &mut FailureDetector, milliseconds: u64, own_health: OwnHealth) -> Suspicion {
        detector.update_suspicion(create_time(milliseconds), &ShardConfig::default(), own_health);
        detector.get_suspicion()
    }

    #[test]
    fn silence_raises_the_suspicion_level_by_level() {
        let mut detector = create_connected_detector();
        let levels = [199, 200, 400, 600, 800].map(|time| get_suspicion_at(&mut detector, time, OwnHealth::default()));
        use Suspicion::*;
        assert_eq!(levels, [None, FenceBusy, CampaignBusy, FenceIdle, CampaignIdle]);
    }

    #[test]
    fn paused_process_does_not_suspect_its_peer() {
        let mut detector = create_connected_detector();
        detector.record_own_pause(create_time(5000), Duration::from_secs(5));
        let own_health = OwnHealth { resumed_at: create_time(5000), ..OwnHealth::default() };
        assert_eq!(get_suspicion_at(&mut detector, 5000, own_health), Suspicion::None);
        let report = LinkReport { silence: Duration::from_secs(5), ..LinkReport::default() };
        detector.record_frame(create_time(5001), report);
        assert_eq!(get_suspicion_at(&mut detector, 5001, own_health), Suspicion::None);
        assert_eq!(get_suspicion_at(&mut detector, 5001, OwnHealth::default()), Suspicion::CampaignIdle);
    }

    #[test]
    fn stalled_disk_fails_a_peer_unless_the_own_disk_stalled_too() {
        let mut detector = create_connected_detector();
        let report = LinkReport { flush_duration: Duration::from_millis(500), ..LinkReport::default() };
        detector.record_frame(create_time(500), report);
        let own_health = OwnHealth { flush_slow_at: create_time(490), ..OwnHealth::default() };
        assert_eq!(get_suspicion_at(&mut detector, 500, own_health), Suspicion::None);
        assert_eq!(get_suspicion_at(&mut detector, 500, OwnHealth::default()), Suspicion::FenceBusy);
    }

    #[test]
    fn repeated_failures_delay_the_rejoin() {
        let config = ShardConfig::default();
        let mut detector = create_connected_detector();
        for (recovery_time, expected_delay) in [(1000, 0), (2000, 250), (3000, 500), (4000, 1000)] {
            get_suspicion_at(&mut detector, recovery_time, OwnHealth::default());
            detector.record_frame(create_time(recovery_time), LinkReport::default());
            get_suspicion_at(&mut detector, recovery_time, OwnHealth::default());
            let delay = (0..).find(|delay| detector.is_rejoin_allowed(create_time(recovery_time + delay), &config));
            assert_eq!(delay, Some(expected_delay));
        }
    }
}
