//! Tells the restart of another process from its restore from a memory image, which has a matching restart marker too.
//!
//! During a restart, the machine refuses connections. During a restore, or a cut in which this process could miss writes, it
//! does not answer.

use std::time::Duration;

use tokio::time::Instant;

use super::{DirectoryState, ProcessReport};
use crate::raft::LogId;

/// A longer time from the start of one observation to the end of the next is a gap, such as a pause of this process.
const MAX_OBSERVATION_INTERVAL: Duration = Duration::from_secs(3);

/// What this process has seen of another since that one last took part.
#[derive(Clone, Copy)]
pub(super) struct Observation {
    pub has_gap: bool,
    /// Whether a connection was refused.
    pub is_restarting: bool,
    last_start_time: Instant,
    last_log_id: Option<LogId>,
}

impl Observation {
    pub fn new() -> Self {
        Self { has_gap: false, is_restarting: false, last_start_time: Instant::now(), last_log_id: None }
    }

    /// Takes the answer to a request that was sent at `start_time`: a report, or `None` for a refused connection.
    pub fn record_answer(&mut self, start_time: Instant, report: Option<&ProcessReport>) {
        self.has_gap |= self.last_start_time.elapsed() > MAX_OBSERVATION_INTERVAL;
        self.last_start_time = self.last_start_time.max(start_time);
        self.is_restarting |= report.is_none();
        let Some(report) = report else { return };
        if report.get_directory_state() == DirectoryState::Admitted {
            (self.has_gap, self.is_restarting, self.last_log_id) = (false, false, report.position.last_log_id);
        }
        self.has_gap |= report.position.last_log_id < self.last_log_id;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn refused_connections_leave_no_gap_unless_this_process_pauses() {
        let mut observation = Observation::new();
        for interval_s in [1, 2, 2, 2, 4] {
            assert!(!observation.has_gap);
            tokio::time::advance(Duration::from_secs(interval_s)).await;
            observation.record_answer(Instant::now(), None);
        }
        assert!(observation.has_gap);
    }
}
