//! The register reads with which followers prepare a takeover while the cut is still being confirmed.
//!
//! They also measure the witness. If it answers all of them quickly, the votes leave together with the fences. The rounds start
//! small, so that a slow witness gets few needless calls. See `journal/protocol/failover-to-one-rack.md`.

use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime};

const MAX_GROWTH_FACTOR: usize = 8;
/// The number of rounds on a fast witness.
const FAST_ROUND_COUNT: u32 = 3;

/// The reads of one node.
pub(crate) struct TakeoverPreparation {
    unread_group_ids: Vec<GroupId>,
    round_group_ids: Vec<GroupId>,
    round_started_at: MonotonicTime,
    round_size: usize,
    /// A round was slow, or has shown a fence of the other rack.
    has_failed: bool,
}

impl TakeoverPreparation {
    pub fn new(now: MonotonicTime, group_ids: Vec<GroupId>) -> Self {
        Self {
            round_size: group_ids.len().div_ceil(MAX_GROWTH_FACTOR.pow(FAST_ROUND_COUNT - 1)),
            unread_group_ids: group_ids,
            round_group_ids: Vec::new(),
            round_started_at: now,
            has_failed: false,
        }
    }

    pub fn has_succeeded(&self) -> bool {
        !self.has_failed && self.unread_group_ids.is_empty() && self.round_group_ids.is_empty()
    }

    /// Returns the groups that must read now. No round follows one that took longer than `round_timeout`.
    /// `check_fenced` returns `None` for a group whose read is in flight.
    pub fn start_next_round(
        &mut self,
        now: MonotonicTime,
        round_timeout: Duration,
        check_fenced: impl Fn(GroupId) -> Option<bool>,
    ) -> Vec<GroupId> {
        let had_round = !self.round_group_ids.is_empty();
        self.has_failed |= had_round && now > self.round_started_at + round_timeout;
        while let Some(group_id) = self.round_group_ids.pop_if(|id| check_fenced(*id).is_some()) {
            self.has_failed |= check_fenced(group_id) == Some(true);
        }
        if self.has_failed || !self.round_group_ids.is_empty() || self.unread_group_ids.is_empty() {
            return Vec::new();
        }
        // On a witness with a rate limit, the duration of a round grows with its size.
        if had_round {
            let factor = (round_timeout / 2).div_duration_f64(now.duration_since(self.round_started_at));
            self.round_size *= (factor as usize).clamp(2, MAX_GROWTH_FACTOR);
        }
        let remaining_count = self.unread_group_ids.len().saturating_sub(self.round_size);
        self.round_group_ids = self.unread_group_ids.split_off(remaining_count);
        self.round_started_at = now;
        self.round_group_ids.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_grow_until_one_is_slow_or_shows_a_fence() {
        let (reading, admitted, fenced) = (None, Some(false), Some(true));
        for (replies, expected_sizes, expected_success) in [
            ([(1, admitted), (20, admitted), (45, admitted)], [8, 2, 0], true),
            ([(4, admitted), (24, admitted), (44, admitted)], [3, 6, 1], false),
            ([(20, reading), (25, admitted), (50, reading)], [0, 2, 0], false),
            ([(1, admitted), (20, admitted), (46, admitted)], [8, 2, 0], false),
            ([(26, admitted), (27, admitted), (28, admitted)], [0, 0, 0], false),
            ([(1, admitted), (2, fenced), (3, admitted)], [8, 0, 0], false),
        ] {
            let mut preparation = TakeoverPreparation::new(MonotonicTime(0), (0..11).map(GroupId).collect());
            let mut start_round = |(time_ms, state)| {
                let now = MonotonicTime(0) + Duration::from_millis(time_ms);
                preparation.start_next_round(now, Duration::from_millis(25), |_| state).len()
            };
            assert_eq!(start_round((0, reading)), 1);
            assert_eq!(replies.map(start_round), expected_sizes);
            assert_eq!(preparation.has_succeeded(), expected_success, "{replies:?}");
        }
    }
}
