//! Whether a node can be reached.
//!
//! A node is pinged only while it leaves calls unanswered, so an idle connection carries no traffic. The longer it stays
//! slow, the rarer are the pings and the probes. At a fixed rate, those of many clients keep a cluster overloaded.

/// A node is pinged only after this much silence, so that an overloaded one spends no time on pings.
const MIN_SILENCE_MS: u64 = 45;
/// A node is silent if it answers no ping within this time plus two of its shortest round trips.
const PING_TIMEOUT_MS: u64 = 75;
/// That timeout starts no sooner than after this much silence.
const MIN_TIMEOUT_START_MS: u64 = 70;
/// The slowest link on which a ping behind a large batch does not time out.
const MIN_BYTES_PER_MS: u64 = 1000;
/// The first answer about a node that decides no call redirects all its groups, so further probes would only load the
/// nodes that take over.
const MAX_PROBES_PER_PERIOD: u32 = 16;
const PROBE_PERIOD_MS: u64 = 20;
/// A node that is slow for longer than a failover is probably overloaded. It then gets one ping and causes one probe in
/// each interval of half that duration, up to the second value.
const FAILOVER_DURATION_MS: u64 = 300;
const MAX_CHECK_INTERVAL_MS: u64 = 1000;

#[derive(Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Healthy,
    /// The node has held the calls of a group that it no longer leads, and has decided no call since.
    Isolated,
    /// A ping has timed out. The node gets calls only if no other replica can.
    Silent,
    /// The last connection has failed with this cause.
    Failed(String),
}

#[derive(Default)]
pub struct Health {
    state: State,
    /// The start and the deadline of the ping, while nothing has arrived since its start.
    ping_times_ms: Option<(u64, u64)>,
    contact_time_ms: Option<u64>,
    min_round_trip_ms: Option<u64>,
    /// A sent batch may be in transit until this time.
    transfer_end_ms: u64,
    slowness: Option<Slowness>,
}

/// A period in which the node has decided no call in time.
struct Slowness {
    start_ms: u64,
    /// When the client last found a call overdue.
    overdue_time_ms: u64,
    /// The end of the current period of probes, and how many more it allows.
    probe_period: (u64, u32),
}

impl Health {
    pub fn is_reachable(&self) -> bool {
        matches!(self.state, State::Healthy | State::Isolated)
    }

    pub fn has_had_contact(&self) -> bool {
        self.contact_time_ms.is_some()
    }

    pub fn has_had_contact_after(&self, time_ms: u64) -> bool {
        self.contact_time_ms > Some(time_ms)
    }

    pub fn is_isolated(&self) -> bool {
        self.state == State::Isolated
    }

    pub fn is_silent(&self) -> bool {
        self.state == State::Silent
    }

    pub fn get_failure(&self) -> Option<&str> {
        match &self.state {
            State::Failed(cause) => Some(cause),
            _ => None,
        }
    }

    pub fn set_isolated(&mut self, is_isolated: bool) {
        if self.is_reachable() {
            self.state = if is_isolated { State::Isolated } else { State::Healthy };
        }
    }

    /// Records that the node has left a call unanswered for too long.
    pub fn record_overdue_call(&mut self, now_ms: u64) {
        // An old slowness says nothing about a node that has had no call since.
        self.slowness.take_if(|slowness| now_ms > slowness.overdue_time_ms + MAX_CHECK_INTERVAL_MS);
        let new_slowness = Slowness { start_ms: now_ms, overdue_time_ms: now_ms, probe_period: (now_ms, 0) };
        self.slowness.get_or_insert(new_slowness).overdue_time_ms = now_ms;
    }

    /// Records that the node has decided a call `delay_ms` after its submission. One from `overdue_ms` on was slow.
    pub fn record_decided_call(&mut self, delay_ms: u64, overdue_ms: u64) {
        self.slowness.take_if(|_| delay_ms < overdue_ms + self.min_round_trip_ms.unwrap_or(0));
    }

    /// Returns `None` unless the node has been slow for longer than a failover, and has sent something meanwhile.
    fn get_check_interval_ms(&self, now_ms: u64) -> Option<u64> {
        let duration_ms =
            now_ms - self.slowness.as_ref().filter(|slowness| self.contact_time_ms > Some(slowness.start_ms))?.start_ms;
        (duration_ms > FAILOVER_DURATION_MS).then(|| (duration_ms / 2).min(MAX_CHECK_INTERVAL_MS))
    }

    /// Returns true if another replica may be asked about a group of this node, which has an overdue call.
    pub fn acquire_probe(&mut self, now_ms: u64) -> bool {
        let check_period = self.get_check_interval_ms(now_ms).map(|interval_ms| (now_ms + interval_ms, 1));
        let Some(Slowness { probe_period, .. }) = &mut self.slowness else { return false };
        if now_ms >= probe_period.0 {
            *probe_period = check_period.unwrap_or((now_ms + PROBE_PERIOD_MS, MAX_PROBES_PER_PERIOD));
        }
        probe_period.1.checked_sub(1).inspect(|remaining_count| probe_period.1 = *remaining_count).is_some()
    }

    pub fn record_sent_batch(&mut self, now_ms: u64, byte_count: usize) {
        self.transfer_end_ms = self.transfer_end_ms.max(now_ms + byte_count as u64 / MIN_BYTES_PER_MS);
    }

    /// Returns the deadline of a new ping, or `None` if the node needs none.
    pub fn start_ping(&mut self, now_ms: u64, is_urgent: bool) -> Option<u64> {
        let min_silence_ms = self.get_check_interval_ms(now_ms).filter(|_| !is_urgent).unwrap_or(MIN_SILENCE_MS);
        let has_recent_contact = self.contact_time_ms.is_some_and(|time_ms| now_ms < time_ms + min_silence_ms);
        if has_recent_contact || self.ping_times_ms.is_some() || !self.is_reachable() {
            return None;
        }
        let start_ms = self.contact_time_ms.map_or(now_ms, |time_ms| now_ms.max(time_ms + MIN_TIMEOUT_START_MS));
        let deadline_ms =
            start_ms.max(self.transfer_end_ms) + PING_TIMEOUT_MS + 2 * self.min_round_trip_ms.unwrap_or(0);
        self.ping_times_ms = Some((now_ms, deadline_ms));
        Some(deadline_ms)
    }

    /// Returns the deadline of the unanswered ping, unless the node is unreachable already.
    pub fn get_ping_deadline_ms(&self) -> Option<u64> {
        self.ping_times_ms.filter(|_| self.is_reachable()).map(|(_, deadline_ms)| deadline_ms)
    }

    pub fn record_ping_timeout(&mut self) {
        self.state = State::Silent;
    }

    /// `round_trip_ms` may be an upper bound.
    pub fn record_round_trip(&mut self, round_trip_ms: u64) {
        self.min_round_trip_ms = Some(round_trip_ms.min(self.min_round_trip_ms.unwrap_or(u64::MAX)));
    }

    /// Records that bytes from the node have arrived, and returns for how long a ping has waited for that.
    pub fn record_contact(&mut self, now_ms: u64) -> Option<u64> {
        if !self.is_reachable() {
            self.state = State::Healthy;
        }
        self.contact_time_ms = Some(now_ms);
        self.ping_times_ms.take().map(|(start_ms, _)| now_ms - start_ms)
    }

    pub fn record_failure(&mut self, cause: &str) {
        (self.state, self.ping_times_ms) = (State::Failed(cause.to_owned()), None);
    }
}
