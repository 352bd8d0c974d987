//! The wait of requests for a leader.
//!
//! They share their threads with Raft. If each of thousands polled, they would delay the election that they wait for.

use std::time::Duration;

use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout_at},
};

pub const RETRY_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct LeaderWait {
    /// Held by the one request that polls.
    poll_lock: Mutex<()>,
}

impl LeaderWait {
    /// Returns the first result of `get_leader`, or `None` at `deadline`.
    pub async fn wait_for_leader(&self, deadline: Instant, get_leader: impl Fn() -> Option<u64>) -> Option<u64> {
        if let Some(leader) = get_leader() {
            return Some(leader);
        }
        let poll_leader = async {
            let _guard = self.poll_lock.lock().await;
            loop {
                match get_leader() {
                    Some(leader) => return leader,
                    None => sleep(RETRY_INTERVAL).await,
                }
            }
        };
        timeout_at(deadline, poll_leader).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn waiting_requests_share_their_polls() {
        let (wait, start_time, poll_count) = (LeaderWait::default(), Instant::now(), Cell::new(0));
        let get_leader = || {
            poll_count.set(poll_count.get() + 1);
            (start_time.elapsed() >= Duration::from_secs(1)).then_some(2)
        };
        let deadlines = [500, 2000].repeat(500).into_iter().map(|time_ms| start_time + Duration::from_millis(time_ms));
        let leaders = join_all(deadlines.map(|deadline| wait.wait_for_leader(deadline, get_leader))).await;
        assert_eq!(leaders, [None, Some(2)].repeat(500));
        assert!(poll_count.get() < 2500, "poll_count is {}", poll_count.get());
    }
}
