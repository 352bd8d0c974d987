//! Keeps a client from multiplying its load when all nodes, or the client itself, are slow.

/// The client may send one probe for this many answered calls.
const CALLS_PER_PROBE: u64 = 10;
/// It may also send this many probes per period.
const MIN_PROBES_PER_PERIOD: u64 = 20;
/// In each period, the largest delay halves, and a quarter of the unused probes expire.
const PERIOD_MS: u64 = 1000;
/// A longer delay was probably an outage, and says no more about the next one.
const MAX_DELAY_MS: u64 = 400;
const SLOW_LEADER_PERIOD_COUNT: u64 = 2;

pub struct HedgeLimits {
    period_index: u64,
    /// The probes that may be sent, multiplied by [`CALLS_PER_PROBE`].
    probe_tokens: u64,
    largest_delay_ms: u64,
    /// The last period in which a probe has confirmed the leader that the client knew.
    needless_probe_period: Option<u64>,
}

impl HedgeLimits {
    pub fn new() -> Self {
        Self {
            period_index: 0,
            probe_tokens: MIN_PROBES_PER_PERIOD * CALLS_PER_PROBE,
            largest_delay_ms: 0,
            needless_probe_period: None,
        }
    }

    pub fn advance_time(&mut self, now_ms: u64) {
        let period_index = now_ms / PERIOD_MS;
        // Both values have converged after this many steps.
        for _ in (self.period_index..period_index).take(u64::BITS as usize) {
            self.largest_delay_ms /= 2;
            self.probe_tokens = self.probe_tokens * 3 / 4 + MIN_PROBES_PER_PERIOD * CALLS_PER_PROBE;
        }
        self.period_index = period_index;
    }

    pub fn record_answered_call(&mut self) {
        self.probe_tokens += 1;
    }

    /// Returns true if a probe may be sent.
    pub fn acquire_probe(&mut self) -> bool {
        let has_tokens = self.probe_tokens >= CALLS_PER_PROBE;
        if has_tokens {
            self.probe_tokens -= CALLS_PER_PROBE;
        }
        has_tokens
    }

    pub fn record_needless_probe(&mut self) {
        self.needless_probe_period = Some(self.period_index);
    }

    /// Returns whether a leader has recently been slow without having lost its group.
    pub fn has_slow_leader(&self) -> bool {
        self.needless_probe_period.is_some_and(|index| self.period_index <= index + SLOW_LEADER_PERIOD_COUNT)
    }

    /// Records how long a working node took to answer a ping, or how late a timer ran.
    pub fn record_delay(&mut self, delay_ms: u64) {
        self.largest_delay_ms = self.largest_delay_ms.max(delay_ms.min(MAX_DELAY_MS));
    }

    /// Returns by how much the timeout of every ping is extended.
    pub fn get_ping_margin_ms(&self) -> u64 {
        2 * self.largest_delay_ms
    }
}
