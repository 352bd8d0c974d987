//! Measures the time since a group's last time mark, which only a running process can do.

use twinlog_consensus::{Generation, LogIndex, Term};
use twinlog_state_machine::{AgeLimit, TimeMark, TimeMarkCommand, TimeMarks};

/// A moment at which a mark already existed.
#[derive(Clone, Copy)]
struct Observation {
    mark: TimeMark,
    uptime_ms: u64,
    /// Set if this replica logged the mark, which a later leader can replace until it is committed.
    own_term: Option<Term>,
}

/// What one replica has measured since its process started.
#[derive(Default)]
pub(crate) struct GroupClock {
    observation: Option<Observation>,
    /// Format version 1 cannot log marks, so each replica keeps its own, on the scale of its uptime.
    local_marks: TimeMarks,
    local_generation: Generation,
    local_mark_uptime_ms: u64,
}

impl GroupClock {
    /// Returns the time that has certainly passed since `mark`, the last one in the log of the leader of `term`.
    pub fn get_elapsed_ms(&self, mark: Option<TimeMark>, term: Term, uptime_ms: u64) -> u64 {
        match self.observation {
            Some(seen) if Some(seen.mark) == mark && seen.own_term.is_none_or(|own_term| own_term == term) => {
                uptime_ms - seen.uptime_ms
            }
            _ => 0,
        }
    }

    /// Records that this replica, the leader of `term`, has logged `mark` now.
    pub fn record_own_mark(&mut self, mark: TimeMark, term: Term, uptime_ms: u64) {
        self.observation = Some(Observation { mark, uptime_ms, own_term: Some(term) });
    }

    /// Records that `mark` is the last committed one, so that a follower has its age when it takes over.
    pub fn observe_committed_mark(&mut self, mark: TimeMark, term: Term, uptime_ms: u64) {
        match &mut self.observation {
            Some(seen) if seen.own_term == Some(term) && seen.mark.index > mark.index => {}
            Some(seen) if seen.mark == mark && seen.own_term.is_none_or(|own_term| own_term == term) => {
                seen.own_term = None;
            }
            observation => *observation = Some(Observation { mark, uptime_ms, own_term: None }),
        }
    }

    /// Records, in format version 1, that the entries up to `applied_index` exist now.
    pub fn add_local_mark(&mut self, generation: Generation, applied_index: LogIndex, uptime_ms: u64) {
        if generation != self.local_generation {
            *self = Self { local_generation: generation, ..Self::default() };
        }
        if self.local_marks.get_last().is_none_or(|last| last.index < applied_index) {
            let elapsed_ms = uptime_ms - self.local_mark_uptime_ms;
            let command = TimeMarkCommand { timestamp_ms: 0, elapsed_ms, confirmed_unix_ms: None };
            self.local_marks.apply_command(applied_index, command);
            self.local_mark_uptime_ms = uptime_ms;
        }
    }

    /// Returns the entries of `generation` that this process has known for `age_ms`.
    pub fn get_local_age_limit(&self, generation: Generation, age_ms: u64, uptime_ms: u64) -> AgeLimit {
        if generation != self.local_generation {
            return AgeLimit::default();
        }
        let index = self.local_marks.get_age_limit(age_ms, uptime_ms - self.local_mark_uptime_ms, None).index;
        AgeLimit { index, timestamp_ms: 0 }
    }
}
