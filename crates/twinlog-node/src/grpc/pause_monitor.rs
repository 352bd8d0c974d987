//! Refuses the writes that may have waited in a socket while this process was paused.
//!
//! A call's timeout starts when the node reads it. Keepalive pings end a connection that the network delays, but a paused
//! node sends none, and then reads calls of any age.

use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::{Duration, Instant};

use twinlog_proto::limits::MAX_CALL_TIMEOUT_MS;
use twinlog_proto::v1::{ClusterMetadata, Error, ErrorCode, call::Request};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const MIN_PAUSE: Duration = Duration::from_secs(1);
/// How long after a pause the node may still read calls that have arrived during it.
const BACKLOG_DURATION: Duration = Duration::from_secs(2);

pub(super) struct PauseMonitor(Mutex<PauseState>);

struct PauseState {
    tick_time: Instant,
    /// The longest time that a call which the node reads before `backlog_end_time` has waited.
    max_delay: Duration,
    backlog_end_time: Instant,
}

impl PauseMonitor {
    pub fn new(now: Instant) -> Arc<Self> {
        Arc::new(Self(Mutex::new(PauseState { tick_time: now, max_delay: Duration::ZERO, backlog_end_time: now })))
    }

    /// Shows that the process runs, until `monitor` is dropped.
    pub async fn run_ticks(monitor: Weak<Self>) {
        while monitor.upgrade().map(|monitor| monitor.measure_delay(Instant::now())).is_some() {
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    /// Fails if `request` may be older than its `timeout`, and its leader could not tell it from a new one.
    pub fn check_request(
        &self,
        request: &Request,
        timeout: Duration,
        metadata: &ClusterMetadata,
        get_time: impl FnOnce() -> Instant,
    ) -> Result<(), Error> {
        let max_delay = match request {
            Request::CommitCursor(commit) if commit.cursor_version.is_none() => timeout,
            Request::DeleteCursor(deletion) if deletion.cursor_version.is_none() => timeout,
            Request::Append(append) if !append.idempotency_key.is_empty() => {
                let window = metadata.retention.unwrap_or_default().get_idempotency_window();
                (window / 2).min(Duration::from_millis(MAX_CALL_TIMEOUT_MS.into()))
            }
            _ => return Ok(()),
        };
        let delay = self.measure_delay(get_time());
        if delay <= max_delay {
            return Ok(());
        }
        let message = format!("the node was paused for {delay:.1?}, and the call may be that old: send it again");
        Err(Error::not_applied(ErrorCode::Unavailable, message))
    }

    /// Returns how long a call that the node reads at `now` may have waited for the end of a pause.
    fn measure_delay(&self, now: Instant) -> Duration {
        let mut state = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let pause = now.saturating_duration_since(state.tick_time);
        if state.tick_time >= state.backlog_end_time {
            state.max_delay = Duration::ZERO;
        }
        if pause >= MIN_PAUSE {
            (state.max_delay, state.backlog_end_time) = (state.max_delay + pause, now + BACKLOG_DURATION);
        }
        state.tick_time += pause;
        state.max_delay
    }
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::{AppendRequest, CommitCursorRequest};

    use super::*;

    /// Returns whether `request` is accepted right after a pause of `pause_s`, and checks that it is 3 s later.
    fn is_accepted_after_pause(request: impl Into<Request>, pause_s: u64) -> bool {
        let (request, start_time) = (request.into(), Instant::now());
        let (monitor, end_time) = (PauseMonitor::new(start_time), start_time + Duration::from_secs(pause_s));
        let is_accepted = |tick_count| {
            let get_time = || end_time + TICK_INTERVAL * tick_count;
            monitor.check_request(&request, Duration::from_secs(5), &ClusterMetadata::default(), get_time).is_ok()
        };
        let results = Vec::from_iter((0..=30).map(is_accepted));
        assert_eq!((results[10], results[30]), (results[0], true));
        results[0]
    }

    #[test]
    fn cursor_change_without_a_version_is_refused_after_a_pause_beyond_its_timeout() {
        assert!(is_accepted_after_pause(CommitCursorRequest::default(), 4));
        assert!(!is_accepted_after_pause(CommitCursorRequest::default(), 6));
        assert!(is_accepted_after_pause(CommitCursorRequest { cursor_version: Some(0), ..Default::default() }, 6));
    }

    #[test]
    fn append_with_an_idempotency_key_is_refused_after_a_pause_beyond_any_timeout() {
        let payment = AppendRequest { idempotency_key: "order-1".into(), ..Default::default() };
        assert!(is_accepted_after_pause(payment.clone(), 20));
        assert!(!is_accepted_after_pause(payment, 8 * 86_400));
    }
}
