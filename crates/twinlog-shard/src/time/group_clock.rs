//! Measures the time since a group's last time mark, which only a running process can do.

use twinlog_consensus::Term;
use twinlog_state_machine::TimeMark;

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
    /// The last mark that this replica has logged, and its term.
    own_mark: Option<(TimeMark, Term)>,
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
        self.own_mark = Some((mark, term));
    }

    /// Returns whether this replica has logged `mark` as the leader of `term`.
    pub fn is_own_mark(&self, mark: Option<TimeMark>, term: Term) -> bool {
        mark.is_some_and(|mark| self.own_mark == Some((mark, term)))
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
}
