//! Measures how long a slow link, which all connections share, leaves one of them without a byte.

/// A gap counts for this many times its duration, with a weight that falls linearly.
const MEMORY_FACTOR: u64 = 16;
/// The margin is this many times a gap that has just ended.
const MARGIN_FACTOR: u64 = 4;
/// A longer gap was probably an outage.
const MAX_GAP_MS: u64 = 10_000;
/// A gap that exceeds the recent ones of its connection by more than this factor is a pause.
const MAX_GAP_GROWTH: u64 = 3;

/// The longest recent gap of one node's connections. A link that passes bursts has short gaps between its long ones.
#[derive(Default)]
pub struct LongestGap {
    gap_ms: u64,
    expiry_time_ms: u64,
}

impl LongestGap {
    /// Returns how much of a gap that ends now counts. A single long one is a pause of a process or an interruption of
    /// the link, and no sign of its speed.
    pub fn filter_gap(&mut self, now_ms: u64, gap_ms: u64) -> u64 {
        let longest_ms = if now_ms - gap_ms <= self.expiry_time_ms { self.gap_ms } else { 0 };
        if gap_ms >= longest_ms {
            *self = Self { gap_ms, expiry_time_ms: now_ms + gap_ms.min(MAX_GAP_MS) * MEMORY_FACTOR };
        }
        if gap_ms > MAX_GAP_GROWTH * longest_ms { longest_ms } else { gap_ms }
    }
}

/// The recent gaps within large replies, during which the node certainly had bytes to send.
#[derive(Default)]
pub struct ReceiveGaps {
    /// The time at which the margin reaches 0.
    end_time_ms: u64,
}

impl ReceiveGaps {
    pub fn record_gap(&mut self, now_ms: u64, gap_ms: u64) {
        self.end_time_ms = self.end_time_ms.max(now_ms + gap_ms.min(MAX_GAP_MS) * MEMORY_FACTOR);
    }

    /// Returns by how much every timeout for the silence of a connection is extended.
    pub fn get_margin_ms(&self, now_ms: u64) -> u64 {
        self.end_time_ms.saturating_sub(now_ms) * MARGIN_FACTOR / MEMORY_FACTOR
    }
}
