//! Divides the entries for one peer into rounds, which follow the flushes of its WAL.

use std::time::Duration;

use twinlog_consensus::MonotonicTime;

use crate::interface::LinkId;

/// The entries of one round, of any number of groups. They share a frame, and prolong one loop iteration and one flush of the peer.
const ROUND_BYTES: usize = 32 << 10;
/// The size of a round for a peer without free space.
const MIN_ROUND_BYTES: u64 = 4 << 10;
/// A loop that has missed the times of some rounds makes up for this many.
const MAX_MERGED_ROUND_COUNT: u128 = 8;
/// The most bytes that new writes add to one round.
pub(super) const MAX_REFUND_BYTES: usize = 4 << 20;
/// While fewer bytes than the first value are in flight, a round that is not flushed holds up the next only for the second value.
/// So a round trip of 4 ms leaves 32 MiB/s, and a longer one 8 MiB/s. Commits queue behind the bytes in flight.
const OVERLAP_LIMITS: [(u64, Duration); 2] =
    [(128 << 10, Duration::from_millis(1)), (2 << 20, Duration::from_millis(4))];

/// The byte counts of the replication connection.
#[derive(Clone, Copy)]
pub(super) struct LinkProgress {
    pub id: LinkId,
    pub sent_bytes: u64,
    /// Those that the peer has flushed.
    pub acknowledged_bytes: u64,
    /// What the peer's free space allows.
    pub max_unflushed_bytes: u64,
}

#[derive(Default)]
pub(super) struct EntryRounds {
    started_at: MonotonicTime,
    /// What is left of the current round.
    remaining_bytes: usize,
    /// The size of new writes that may be sent beyond the rounds. Their sends must not postpone the next round, or a busy group
    /// would get only as many bytes as it writes.
    refunded_bytes: usize,
    /// The connection of the current round, and its sent bytes after the last send of that round.
    end: Option<(LinkId, u64)>,
}

impl EntryRounds {
    /// Returns from when entries may be sent, or `None` if that needs a report of the peer.
    pub fn get_ready_time(&self, link: LinkProgress) -> Option<MonotonicTime> {
        if self.remaining_bytes + self.refunded_bytes > 0 {
            return Some(self.started_at);
        }
        self.find_round_interval(link).map(|interval| self.started_at + interval)
    }

    /// Starts the next round if it is due, and returns the bytes that may be sent.
    pub fn open_round(&mut self, now: MonotonicTime, link: LinkProgress) -> usize {
        let elapsed = now.duration_since(self.started_at);
        if self.remaining_bytes == 0 && self.find_round_interval(link).is_some_and(|interval| elapsed >= interval) {
            let due_count = elapsed.as_nanos() / OVERLAP_LIMITS[1].1.as_nanos();
            let round_count = if self.end.is_some() { due_count.clamp(1, MAX_MERGED_ROUND_COUNT) } else { 1 };
            let max_bytes = (link.max_unflushed_bytes / 2).max(MIN_ROUND_BYTES);
            (self.started_at, self.remaining_bytes) =
                (now, (ROUND_BYTES * round_count as usize).min(max_bytes as usize));
        }
        self.remaining_bytes + self.refunded_bytes
    }

    pub fn record_send(&mut self, link: Option<LinkProgress>, byte_count: usize) {
        let round_bytes = byte_count.saturating_sub(self.refunded_bytes);
        self.refunded_bytes = self.refunded_bytes.saturating_sub(byte_count);
        if self.remaining_bytes > 0 && round_bytes > 0 || byte_count == 0 {
            self.end = link.map(|link| (link.id, link.sent_bytes));
        }
        self.remaining_bytes = self.remaining_bytes.saturating_sub(round_bytes);
    }

    pub fn refund_bytes(&mut self, byte_count: usize) {
        self.refunded_bytes = (self.refunded_bytes + byte_count).min(MAX_REFUND_BYTES);
    }

    /// Returns the time from the start of the current round to that of the next.
    fn find_round_interval(&self, link: LinkProgress) -> Option<Duration> {
        if self.end.is_none_or(|(id, end_bytes)| id != link.id || link.acknowledged_bytes >= end_bytes) {
            return Some(Duration::ZERO);
        }
        let bytes_in_flight = link.sent_bytes.saturating_sub(link.acknowledged_bytes);
        let has_space = |max_bytes: u64| bytes_in_flight < max_bytes.min(link.max_unflushed_bytes / 2);
        OVERLAP_LIMITS.into_iter().find(|(max_bytes, _)| has_space(*max_bytes)).map(|(_, interval)| interval)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Returns by how much a backlog shrinks in a second, while each loop iteration appends `written_bytes`.
    fn measure_catch_up(iteration_ms: u64, flush_iteration_count: usize, written_bytes: usize) -> usize {
        let (mut rounds, mut unflushed_ends) = (EntryRounds::default(), VecDeque::new());
        let mut link =
            LinkProgress { id: LinkId(1), sent_bytes: 0, acknowledged_bytes: 0, max_unflushed_bytes: u64::MAX };
        for index in 0..1000 / iteration_ms {
            let now = MonotonicTime(0) + Duration::from_millis(index * iteration_ms);
            if unflushed_ends.len() == flush_iteration_count {
                link.acknowledged_bytes = unflushed_ends.pop_front().unwrap();
            }
            rounds.refund_bytes(written_bytes);
            while rounds.get_ready_time(link).is_some_and(|time| time <= now) {
                let byte_count = rounds.open_round(now, link);
                link.sent_bytes += byte_count as u64;
                rounds.record_send(Some(link), byte_count);
            }
            unflushed_ends.push_back(link.sent_bytes);
        }
        link.sent_bytes as usize - written_bytes * (1000 / iteration_ms) as usize
    }

    #[test]
    fn backlog_shrinks_at_any_rate_of_writes_and_speed_of_the_loop() {
        for (iteration_ms, flush_iteration_count, written_bytes, min_mb) in
            [(1, 3, 0, 30), (1, 3, 500, 30), (1, 20, 500, 7), (20, 3, 10_000, 7), (1, 3, 1 << 20, 7)]
        {
            let byte_count = measure_catch_up(iteration_ms, flush_iteration_count, written_bytes);
            assert!(
                (min_mb..40).contains(&(byte_count / 1_000_000)),
                "{byte_count} with {iteration_ms} ms, {written_bytes} B"
            );
        }
    }
}
