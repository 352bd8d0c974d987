//! Whether a node can be reached.
//!
//! A node is pinged only while it leaves calls unanswered, so an idle connection carries no traffic.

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
    /// The start of the last period of probes about this node's groups, and their number.
    probe_period: (u64, u32),
}

impl Health {
    pub fn is_reachable(&self) -> bool {
        matches!(self.state, State::Healthy | State::Isolated)
    }

    pub fn has_had_contact(&self) -> bool {
        self.contact_time_ms.is_some()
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

    /// Returns true if another replica may be asked about a group of this node, which decides no call.
    pub fn acquire_probe(&mut self, now_ms: u64) -> bool {
        if now_ms >= self.probe_period.0 + PROBE_PERIOD_MS {
            self.probe_period = (now_ms, 0);
        }
        self.probe_period.1 += 1;
        self.probe_period.1 <= MAX_PROBES_PER_PERIOD
    }

    pub fn record_sent_batch(&mut self, now_ms: u64, byte_count: usize) {
        self.transfer_end_ms = self.transfer_end_ms.max(now_ms + byte_count as u64 / MIN_BYTES_PER_MS);
    }

    /// Returns the deadline of a new ping, or `None` if the node needs none.
    pub fn start_ping(&mut self, now_ms: u64) -> Option<u64> {
        let has_recent_contact = self.contact_time_ms.is_some_and(|time_ms| now_ms < time_ms + MIN_SILENCE_MS);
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
