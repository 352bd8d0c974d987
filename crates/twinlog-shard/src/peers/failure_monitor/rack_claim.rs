//! One node's calls on the key `takeover` during one cut.
//!
//! The node reads the key, and writes its rack's name unless the other rack has done so in this cut. The winners renew the claim
//! while they make register calls. When that ends, the losers take the groups that are left. In a large rack, most nodes get these
//! results in notices.

use std::time::Duration;

use twinlog_consensus::{MonotonicTime, RegisterVersion};
use twinlog_core::Backoff;
use twinlog_witness_scheduler::{TakeoverClaim, TakeoverReading, TakeoverRequest};

use super::delegates::RingPosition;
use crate::config::ShardConfig;
use crate::peers::report::NoticeKind;
use crate::policy::rack::{get_claim_timeout, get_notice_timeout, get_renewal_interval};

/// An unanswered call is repeated after this time. Its reply still counts.
const CALL_TIMEOUT: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_millis(1600));
const RETRY_DELAY: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_millis(400));
/// Register calls keep a claim alive for this long after the last reply that has advanced the takeover.
const MAX_PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// After this many failed calls on a store that answers other calls, the groups fail over without a claim.
const MAX_FAILURE_COUNT: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ClaimState {
    Undecided,
    Won,
    Lost,
    /// The other rack has won, and no longer renews its claim.
    Expired,
    /// The store fails the calls on this key only, or the node does not use it.
    Unused,
}

/// What a reading of the key names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Claimant {
    None,
    OwnRack,
    /// `is_recent` says that the claim's time is within this cut.
    OtherRack {
        is_recent: bool,
    },
}

pub(super) struct RackClaim {
    state: ClaimState,
    position: RingPosition,
    started_at: MonotonicTime,
    /// When `state` was entered, or the latest sign that the winner's takeover goes on.
    active_at: MonotonicTime,
    /// When `state` was entered, or a register call last brought a replica closer to leading.
    advanced_at: MonotonicTime,
    /// The key's version in the latest reading, if there is one.
    version: Option<Option<RegisterVersion>>,
    /// Set if the takeover has gone on since the last renewal.
    has_progress: bool,
    next_call_at: MonotonicTime,
    /// When the last answered call was sent. It starts with the cut, so that no reply from an earlier one counts.
    answered_call_time: MonotonicTime,
    /// When the first call since the last reading was sent.
    unanswered_call_time: Option<MonotonicTime>,
    /// The arrival of the last notice that has replaced a call.
    notice_time: Option<MonotonicTime>,
    /// That of the last call, or of a probe until a call is answered.
    round_trip: Duration,
    min_timeout: Duration,
    call_timeout: Backoff,
    retry_delay: Backoff,
    /// When a call last failed, and how many have failed since the last reading while the store was answering.
    last_failure: Option<(MonotonicTime, u32)>,
}

impl RackClaim {
    pub fn new(now: MonotonicTime, min_timeout: Duration, position: RingPosition) -> Self {
        Self {
            state: ClaimState::Undecided,
            position,
            started_at: now,
            unanswered_call_time: None,
            notice_time: None,
            active_at: now,
            advanced_at: now,
            version: None,
            has_progress: false,
            next_call_at: now,
            answered_call_time: now,
            round_trip: Duration::ZERO,
            min_timeout,
            call_timeout: CALL_TIMEOUT,
            retry_delay: RETRY_DELAY,
            last_failure: None,
        }
    }

    pub fn get_state(&self) -> ClaimState {
        self.state
    }

    pub fn get_position(&self) -> RingPosition {
        self.position
    }

    pub fn get_start_time(&self) -> MonotonicTime {
        self.started_at
    }

    pub fn get_unanswered_duration(&self, now: MonotonicTime) -> Duration {
        self.unanswered_call_time.map_or(Duration::ZERO, |time| now.duration_since(time))
    }

    /// A node that is no delegate estimates by `round_trip` how long the calls of the delegates take.
    pub fn set_probe_round_trip(&mut self, round_trip: Duration) {
        if !self.position.is_delegate() {
            self.round_trip = round_trip;
        }
    }

    /// Lets the groups fail over without a claim, unless it is decided.
    pub fn give_up(&mut self, now: MonotonicTime) {
        if self.state == ClaimState::Undecided {
            self.set_state(now, ClaimState::Unused);
        }
    }

    /// Returns when the node reads its registers for the groups that the other rack has left, once that rack's claim has expired.
    pub fn get_check_time(&self) -> Option<MonotonicTime> {
        (self.state == ClaimState::Expired).then(|| self.active_at + self.position.get_check_delay())
    }

    fn set_state(&mut self, now: MonotonicTime, state: ClaimState) {
        if std::mem::replace(&mut self.state, state) != state {
            (self.active_at, self.advanced_at) = (now, now);
            tracing::info!(?state, "the claim of this rack to take over in the cut is decided");
        }
    }

    fn get_timeout(&self, config: &ShardConfig) -> Duration {
        get_claim_timeout(config, self.round_trip).max(self.min_timeout)
    }

    fn get_interval(&self, config: &ShardConfig) -> Duration {
        get_renewal_interval(config, self.round_trip).max(self.min_timeout / 8)
    }

    /// Returns whether the losers have fenced for the groups that are left. They wait for the expiry of the claim, unless they
    /// know that this node's disk is full.
    pub fn has_other_rack_acted(&self, now: MonotonicTime, config: &ShardConfig, is_known_full: bool) -> bool {
        let timeout = if is_known_full { get_claim_timeout(config, self.round_trip) } else { self.get_timeout(config) };
        now >= self.active_at + config.campaign_timeout + timeout * 2 + self.position.get_max_check_delay()
    }

    /// Reports a register reply after which its replica leads, or can still be elected. A refused one polls without end.
    pub fn record_useful_reply(&mut self, now: MonotonicTime) {
        self.advanced_at = now;
        self.record_progress(now);
    }

    /// Reports that the node waits for a register call, or for the time to make one.
    pub fn record_progress(&mut self, now: MonotonicTime) {
        if self.state == ClaimState::Won && now < self.advanced_at + MAX_PROGRESS_INTERVAL {
            (self.has_progress, self.active_at) = (true, now);
        }
    }

    /// Returns when the next call is due, if the first one is at `claim_time`.
    pub fn get_call_time(&self, config: &ShardConfig, claim_time: MonotonicTime) -> Option<MonotonicTime> {
        match self.state {
            ClaimState::Undecided if !self.position.is_delegate() && self.version.is_none() => {
                Some(self.next_call_at.max(claim_time + get_notice_timeout(config) + self.round_trip * 2))
            }
            ClaimState::Undecided => Some(self.next_call_at.max(claim_time)),
            ClaimState::Won => self.has_progress.then_some(self.next_call_at),
            ClaimState::Lost => Some(self.next_call_at),
            ClaimState::Expired | ClaimState::Unused => None,
        }
    }

    fn record_call(&mut self, now: MonotonicTime) {
        self.call_timeout.record_failure();
        self.next_call_at = now + self.call_timeout.get_delay() + self.round_trip * 2;
        self.unanswered_call_time.get_or_insert(now);
    }

    /// Returns the request that gets the key's version before the cut is certain.
    pub fn start_early_read(&mut self, now: MonotonicTime) -> TakeoverRequest {
        self.record_call(now);
        TakeoverRequest::Read
    }

    /// Ignores the early read if it is unanswered. On a slow store those of all ranks end together, and after their delays.
    pub fn discard_unanswered_read(&mut self, now: MonotonicTime) {
        if self.version.is_none() {
            // The read may have been sent at `now`, and only its time identifies its reply.
            let start_time = now + Duration::from_nanos(1);
            (self.answered_call_time, self.next_call_at, self.call_timeout) = (start_time, start_time, CALL_TIMEOUT);
        }
    }

    /// Returns the request of the call that is due.
    pub fn start_call(&mut self, now: MonotonicTime, claim: TakeoverClaim) -> TakeoverRequest {
        self.record_call(now);
        match (self.state, self.version.clone()) {
            (ClaimState::Undecided | ClaimState::Won, Some(expected_version)) => {
                self.has_progress = false;
                TakeoverRequest::Write { expected_version, claim }
            }
            _ => TakeoverRequest::Read,
        }
    }

    /// Applies the latest notice of `kind`, which has arrived at `time`. A delegate relies on its own calls, except for the victory.
    pub fn handle_notice(&mut self, now: MonotonicTime, config: &ShardConfig, kind: NoticeKind, time: MonotonicTime) {
        let is_new = !self.position.is_delegate() && self.notice_time < Some(time);
        match (self.state, kind) {
            (ClaimState::Undecided | ClaimState::Lost, NoticeKind::Won) => self.set_state(now, ClaimState::Won),
            (ClaimState::Undecided, NoticeKind::Lost) if is_new => self.set_state(now, ClaimState::Lost),
            // The notices of two delegates can arrive together, and that of the expiry is sent only once.
            (ClaimState::Lost, NoticeKind::Expired)
                if !self.position.is_delegate() && self.notice_time <= Some(time) =>
            {
                self.set_state(now, ClaimState::Expired)
            }
            _ => {}
        }
        let delay = match (self.state, kind) {
            (ClaimState::Won, NoticeKind::Won) if is_new => self.get_interval(config) * 2,
            (ClaimState::Undecided, NoticeKind::Pending) | (ClaimState::Lost, NoticeKind::Lost) if is_new => {
                self.get_timeout(config)
            }
            _ => return,
        };
        (self.notice_time, self.next_call_at) = (Some(time), time + delay);
        // A loser keeps its version. Two that poll without their delegates would otherwise restart each other's timeouts for ever.
        if self.state == ClaimState::Won {
            (self.version, self.has_progress) = (None, false);
        }
    }

    /// Handles the reply to the call that was sent at `sent_at`. Returns the notice that passes its result on.
    pub fn handle_reading(
        &mut self,
        now: MonotonicTime,
        config: &ShardConfig,
        sent_at: MonotonicTime,
        reading: TakeoverReading,
        claimant: Claimant,
    ) -> Option<NoticeKind> {
        if sent_at < self.answered_call_time {
            return None;
        }
        self.unanswered_call_time = None;
        (self.answered_call_time, self.round_trip) = (sent_at, now.duration_since(sent_at));
        (self.call_timeout, self.retry_delay, self.last_failure) = (CALL_TIMEOUT, RETRY_DELAY, None);
        let known_version = self.version.replace(reading.version.clone());
        let is_first = known_version.is_none();
        let has_changed = known_version.is_some_and(|known| known != reading.version);
        let is_overdue = sent_at >= self.active_at + self.get_timeout(config);
        match (self.state, claimant) {
            // An unchanged claim of this rack is written again, because the other rack may count it as expired.
            (ClaimState::Undecided | ClaimState::Lost, Claimant::OwnRack) if has_changed => {
                self.set_state(now, ClaimState::Won)
            }
            (ClaimState::Undecided, Claimant::OtherRack { is_recent }) if is_recent || has_changed => {
                self.set_state(now, ClaimState::Lost)
            }
            (ClaimState::Lost, Claimant::OtherRack { .. }) if has_changed || is_first => self.active_at = now,
            (ClaimState::Lost, _) if is_overdue => self.set_state(now, ClaimState::Expired),
            _ => {}
        }
        // A winner that has only read the key must still renew the claim.
        let is_write_due = self.state == ClaimState::Undecided || (self.state == ClaimState::Won && is_first);
        self.next_call_at = if is_write_due { now } else { now + self.get_interval(config) };
        match self.state {
            ClaimState::Lost => {
                // A reading that jitter has put just before the expiry must not cost a further interval.
                self.next_call_at = self.next_call_at.min(self.active_at + self.get_timeout(config));
                Some(NoticeKind::Lost)
            }
            ClaimState::Expired => Some(NoticeKind::Expired),
            ClaimState::Won if has_changed && claimant == Claimant::OwnRack => Some(NoticeKind::Won),
            _ => None,
        }
    }

    /// Handles a failed call. `has_answered_since` returns whether the store has answered another call from after a time.
    pub fn handle_failure(&mut self, now: MonotonicTime, has_answered_since: impl Fn(MonotonicTime) -> bool) {
        self.retry_delay.record_failure();
        (self.next_call_at, self.call_timeout) = (now + self.retry_delay.get_delay(), CALL_TIMEOUT);
        let failure_count = self.last_failure.map_or(0, |(time, count)| count + u32::from(has_answered_since(time)));
        self.last_failure = Some((now, failure_count));
        if failure_count >= MAX_FAILURE_COUNT && matches!(self.state, ClaimState::Undecided | ClaimState::Lost) {
            self.set_state(now, ClaimState::Unused);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ClaimState::*;
    use super::*;

    const OLD: Claimant = Claimant::OtherRack { is_recent: false };
    const RECENT: Claimant = Claimant::OtherRack { is_recent: true };

    fn create_time(time_ms: u64) -> MonotonicTime {
        MonotonicTime(0) + Duration::from_millis(time_ms)
    }

    fn create_position() -> RingPosition {
        RingPosition::new(&Default::default(), twinlog_consensus::NodeId(0))
    }

    /// Returns the state after `replies`, each with the times of its call and its arrival, and the key's version.
    fn apply_replies(min_timeout: Duration, replies: &[(u64, u64, u8, Claimant)]) -> ClaimState {
        let mut claim = RackClaim::new(create_time(100), min_timeout, create_position());
        for &(sent_ms, arrival_ms, version, claimant) in replies {
            let reading = TakeoverReading { version: Some(RegisterVersion(vec![version].into())), claim: None };
            let config = ShardConfig::default();
            claim.handle_reading(create_time(arrival_ms), &config, create_time(sent_ms), reading, claimant);
        }
        claim.get_state()
    }

    #[test]
    fn only_a_claim_from_this_cut_decides_it() {
        for (replies, expected) in [
            (&[(100, 101, 1, OLD)][..], Undecided),
            (&[(100, 101, 1, Claimant::OwnRack)], Undecided),
            (&[(99, 101, 1, RECENT)], Undecided),
            (&[(100, 101, 1, RECENT)], Lost),
            (&[(100, 101, 1, OLD), (101, 102, 2, OLD)], Lost),
            (&[(100, 101, 1, OLD), (101, 102, 2, Claimant::OwnRack)], Won),
        ] {
            assert_eq!(apply_replies(Duration::ZERO, replies), expected, "{replies:?}");
        }
    }

    #[test]
    fn claim_expires_without_renewals_and_later_on_a_slow_store() {
        for (replies, expected) in [
            (&[(499, 499, 1, RECENT)][..], Lost),
            (&[(500, 500, 1, RECENT)], Expired),
            (&[(500, 600, 1, RECENT)], Lost),
            (&[(1300, 1400, 1, RECENT)], Expired),
            (&[(400, 400, 2, RECENT), (799, 799, 2, RECENT)], Lost),
            (&[(400, 400, 2, RECENT), (800, 800, 2, RECENT)], Expired),
        ] {
            assert_eq!(
                apply_replies(Duration::ZERO, &[&[(100, 100, 1, RECENT)], replies].concat()),
                expected,
                "{replies:?}"
            );
        }
    }

    #[test]
    fn fast_reads_do_not_end_a_claim_before_the_minimum_of_its_store() {
        for (time_ms, expected) in [(8099, Lost), (8100, Expired)] {
            let replies = [(100, 100, 1, RECENT), (time_ms, time_ms, 1, RECENT)];
            assert_eq!(apply_replies(Duration::from_secs(8), &replies), expected);
        }
    }

    #[test]
    fn discarded_read_gives_no_version_even_if_it_was_sent_at_the_detection() {
        let (config, now) = (ShardConfig::default(), create_time(100));
        let mut claim = RackClaim::new(now, Duration::ZERO, create_position());
        claim.start_early_read(now);
        claim.discard_unanswered_read(now);
        claim.handle_reading(create_time(400), &config, now, TakeoverReading::default(), Claimant::None);
        let own_claim = TakeoverClaim { rack: "b".into(), writer: twinlog_consensus::NodeId(0), unix_ms: 0 };
        assert_eq!(claim.start_call(create_time(400), own_claim), TakeoverRequest::Read);
    }

    #[test]
    fn failures_end_the_wait_only_if_the_store_answers_other_calls() {
        for (is_answering, expected) in [(false, Undecided), (true, Unused)] {
            let mut claim = RackClaim::new(create_time(0), Duration::ZERO, create_position());
            (0..=MAX_FAILURE_COUNT).for_each(|index| claim.handle_failure(create_time(index.into()), |_| is_answering));
            assert_eq!(claim.get_state(), expected);
        }
    }
}
