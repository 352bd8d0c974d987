//! Measures the time since a group's last time mark, which only a running process can do.

use twinlog_consensus::{Entry, LogIndex, Term};
use twinlog_state_machine::{Command, TimeMark, get_command};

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
    /// The index of the last mark that this process has appended to the log, and the uptime in ms at that write.
    appended_mark: Option<(LogIndex, u64)>,
    /// Whether this process has added an entry with a timestamp to the log.
    has_new_timestamp: bool,
}

impl GroupClock {
    /// Returns the earliest uptime at which `mark`, the last one in the log of the leader of `term`, is known to have existed.
    pub fn find_mark_uptime_ms(&self, mark: Option<TimeMark>, term: Term) -> Option<u64> {
        let observation = self
            .observation
            .filter(|seen| Some(seen.mark) == mark && seen.own_term.is_none_or(|own_term| own_term == term));
        let appended_mark = self.appended_mark.filter(|(index, _)| mark.is_some_and(|mark| mark.index == *index));
        observation.map(|seen| seen.uptime_ms).into_iter().chain(appended_mark.map(|(_, uptime_ms)| uptime_ms)).min()
    }

    /// Starts to measure the age of the last mark in `entries`, which replace the log from their first index on.
    pub fn record_appended_entries(&mut self, entries: &[Entry], uptime_ms: u64) {
        let has_timestamp =
            |command: Command<'_>| command.get_header().is_some() || matches!(command, Command::TimeMark(_));
        self.has_new_timestamp = self.has_new_timestamp || entries.iter().filter_map(get_command).any(has_timestamp);
        if let Some(entry) = entries.iter().rfind(|entry| matches!(get_command(entry), Some(Command::TimeMark(_)))) {
            self.appended_mark = Some((entry.index, uptime_ms));
        } else {
            self.appended_mark.take_if(|(index, _)| entries.first().is_some_and(|entry| entry.index <= *index));
        }
    }

    /// Records that a snapshot replaces the log. It can have another mark at the index of the appended one.
    pub fn record_snapshot(&mut self) {
        (self.appended_mark, self.has_new_timestamp) = (None, true);
    }

    /// Returns whether every timestamp in the log precedes the start of this process.
    pub fn are_timestamps_from_earlier_processes(&self) -> bool {
        !self.has_new_timestamp
    }

    /// Records that this replica, the leader of `term`, has logged `mark` now.
    pub fn record_own_mark(&mut self, mark: TimeMark, term: Term, uptime_ms: u64) {
        self.observation = Some(Observation { mark, uptime_ms, own_term: Some(term) });
        (self.own_mark, self.has_new_timestamp) = (Some((mark, term)), true);
        self.appended_mark = None;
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
