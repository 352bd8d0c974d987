//! The samples of one link, and the slots in which they were outliers.

use std::mem;
use std::time::Duration;

use twinlog_consensus::MonotonicTime;

use crate::peers::report::ReportExtension;

/// A sample adds 19 bytes to the frames of a round trip, so a busy link has one in this time.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// A new connection first carries the backlog of an outage, whose delays say nothing about the peer.
const FIRST_SAMPLE_DELAY: Duration = Duration::from_millis(1500);
/// A verdict rests on this many of the latest slots with a sample.
const JUDGED_SLOT_COUNT: usize = 8;
/// Older slots are forgotten, so that a link without traffic has no verdict.
const MAX_SLOT_AGE: u32 = 24;
/// The slots in which the rare stalls of a lossy link add up.
const STALL_WINDOW_SLOT_COUNT: u32 = 40;
/// The slots of a constant delay, followed by those that show its end. Random losses hardly ever have this pattern.
const ENDED_DELAY_PATTERN: u64 = 0b1_1111_1110_0000;

/// One part of the time that a peer takes to acknowledge an entry.
#[derive(Clone, Copy, Default)]
pub(super) struct LatencySeries {
    /// The longest sample of the current slot.
    slot_max_us: Option<u32>,
    /// Bit `n` stands for the slot that has ended `n` slots before the last.
    judged_slots: u32,
    slow_slots: u64,
    /// The sample of the last slow slot.
    slow_latency_us: u32,
}

impl LatencySeries {
    fn record_sample(&mut self, latency_us: u32) {
        self.slot_max_us = self.slot_max_us.max(Some(latency_us));
    }

    pub fn get_slot_max_us(self) -> Option<u32> {
        self.slot_max_us
    }

    /// Ends the current slot, which is judged if it has a sample and a `threshold_us`.
    pub fn end_slot(&mut self, threshold_us: Option<u32>) {
        let judged = self.slot_max_us.take().zip(threshold_us);
        let slow = judged.filter(|(latency_us, threshold_us)| latency_us > threshold_us);
        self.judged_slots = (self.judged_slots << 1 | u32::from(judged.is_some())) & ((1 << MAX_SLOT_AGE) - 1);
        self.slow_slots = (self.slow_slots << 1 | u64::from(slow.is_some())) & ((1 << STALL_WINDOW_SLOT_COUNT) - 1);
        if self.slow_slots & 0x1fff == ENDED_DELAY_PATTERN && self.judged_slots & 0x1f == 0x1f {
            self.slow_slots = 0;
        }
        self.slow_latency_us = slow.map_or(self.slow_latency_us, |(latency_us, _)| latency_us);
    }

    pub fn count_judged_slots(self) -> usize {
        self.judged_slots.count_ones() as usize
    }

    /// Returns how many of the latest [`JUDGED_SLOT_COUNT`] judged slots were slow.
    pub fn count_slow_slots(self) -> usize {
        let ages = (0..MAX_SLOT_AGE).filter(|age| self.judged_slots >> age & 1 == 1).take(JUDGED_SLOT_COUNT);
        ages.filter(|age| self.slow_slots >> age & 1 == 1).count()
    }

    /// Returns how many of the latest [`STALL_WINDOW_SLOT_COUNT`] slots were slow.
    pub fn count_stalls(self) -> usize {
        self.slow_slots.count_ones() as usize
    }

    pub fn get_slow_latency_us(self) -> u32 {
        if self.count_slow_slots() > 0 { self.slow_latency_us } else { 0 }
    }
}

/// What the frames of one connection have shown.
#[derive(Default)]
pub(super) struct LinkSamples {
    /// The network, and the event loops of both nodes.
    pub round_trips: LatencySeries,
    pub flushes: LatencySeries,
    /// The peer's clock minus this node's, by the oldest frame that has not been echoed. After a stall, the newest has waited least.
    unechoed_offset_us: Option<u32>,
    /// Set by the first frame.
    next_sample_at: Option<MonotonicTime>,
}

/// The value wraps every 71 minutes, and only differences are used.
fn to_wrapping_us(time: MonotonicTime) -> u32 {
    (time.0 / 1000) as u32
}

impl LinkSamples {
    pub fn record_report(&mut self, now: MonotonicTime, report: &ReportExtension) {
        let now_us = to_wrapping_us(now);
        self.unechoed_offset_us = self.unechoed_offset_us.or(report.sent_at_us.map(|time| time.wrapping_sub(now_us)));
        if let Some(echoed_us) = report.echoed_sent_at_us {
            // Rounding, or a faster clock of the peer, can put the echo into the future.
            self.round_trips.record_sample(now_us.wrapping_sub(echoed_us).cast_signed().max(0).cast_unsigned());
        }
        if let Some(flush_us) = report.recent_flush_us {
            self.flushes.record_sample(flush_us);
        }
    }

    /// Adds the echo that is due, and sets `sent_at_us` if the frame is a sample.
    pub fn fill_report(&mut self, now: MonotonicTime, report: &mut ReportExtension) {
        let now_us = to_wrapping_us(now);
        if now >= *self.next_sample_at.get_or_insert(now + FIRST_SAMPLE_DELAY) {
            (report.sent_at_us, self.next_sample_at) = (Some(now_us), Some(now + SAMPLE_INTERVAL));
        }
        report.echoed_sent_at_us = mem::take(&mut self.unechoed_offset_us).map(|offset| offset.wrapping_add(now_us));
    }
}
