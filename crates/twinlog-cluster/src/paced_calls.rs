//! Calls to many nodes, of which only a window is in flight.
//!
//! Thousands of simultaneous handshakes and replies fill the caller's link and CPU, so the calls to running nodes time
//! out. Here a call, and with it its timeout, starts when another has ended.

use std::{collections::VecDeque, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};

const WINDOW_CALL_COUNT: usize = 128;
/// If no call ends for this long, those in the window wait for silent nodes, and no longer count.
const STALL_TIMEOUT: Duration = Duration::from_millis(100);
/// The same while others end, because calls to silent nodes can leave too little of the window to them.
const MAX_WINDOW_AGE: Duration = Duration::from_millis(400);

pub(crate) struct PacedCalls<F> {
    queued: VecDeque<F>,
    running: FuturesUnordered<F>,
    /// How many of `running` count against [`WINDOW_CALL_COUNT`].
    window_count: usize,
    window_start_time: Instant,
    /// When a call last started or ended.
    activity_time: Instant,
}

impl<F: Future> PacedCalls<F> {
    pub fn new(calls: impl IntoIterator<Item = F>) -> Self {
        let (queued, now) = (calls.into_iter().collect(), Instant::now());
        Self { queued, running: FuturesUnordered::new(), window_count: 0, window_start_time: now, activity_time: now }
    }

    pub fn add_calls(&mut self, calls: impl IntoIterator<Item = F>) {
        self.queued.extend(calls);
    }

    /// Returns the next result. Returns `None` if no call is left, or none has started or ended for `silence_timeout`.
    pub async fn receive_result(&mut self, silence_timeout: Option<Duration>) -> Option<F::Output> {
        loop {
            while self.window_count < WINDOW_CALL_COUNT
                && let Some(call) = self.queued.pop_front()
            {
                self.running.push(call);
                (self.window_count, self.activity_time) = (self.window_count + 1, Instant::now());
            }
            let deadline = match self.queued.is_empty() {
                true => silence_timeout.map(|timeout| self.activity_time + timeout),
                false => Some((self.activity_time + STALL_TIMEOUT).min(self.window_start_time + MAX_WINDOW_AGE)),
            };
            let result = match deadline {
                Some(deadline) => timeout_at(deadline, self.running.next()).await,
                None => Ok(self.running.next().await),
            };
            match result {
                Ok(output) => {
                    (self.window_count, self.activity_time) = (self.window_count.saturating_sub(1), Instant::now());
                    return output;
                }
                Err(_) if self.queued.is_empty() => return None,
                Err(_) => (self.window_count, self.window_start_time) = (0, Instant::now()),
            }
        }
    }
}

/// Returns the results of `calls` in their order. Each call must have a timeout.
pub(crate) async fn join_paced<F: Future>(calls: impl IntoIterator<Item = F>) -> Vec<F::Output> {
    let add_index = |(index, call): (usize, F)| call.map(move |output| (index, output));
    let mut calls = PacedCalls::new(calls.into_iter().enumerate().map(add_index));
    let mut results = Vec::new();
    while let Some(result) = calls.receive_result(None).await {
        results.push(result);
    }
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, output)| output).collect()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Returns the most calls that were in flight to running nodes, and the ms until the last of those has ended.
    async fn run_calls(is_silent: impl Fn(usize) -> bool) -> (usize, u128) {
        let (start_time, in_flight_count, max_count) = (Instant::now(), Cell::new(0), Cell::new(0));
        let call_node = async |index| {
            if is_silent(index) {
                tokio::time::sleep(Duration::from_secs(10)).await;
                return (index, 0);
            }
            in_flight_count.update(|count| count + 1);
            max_count.update(|count| count.max(in_flight_count.get()));
            tokio::time::sleep(Duration::from_millis(10)).await;
            in_flight_count.update(|count| count - 1);
            (index, start_time.elapsed().as_millis())
        };
        let (indexes, end_times_ms): (Vec<_>, Vec<_>) = join_paced((0..2000).map(&call_node)).await.into_iter().unzip();
        assert_eq!(indexes, Vec::from_iter(0..2000));
        (max_count.get(), end_times_ms.into_iter().max().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn window_bounds_the_calls_in_flight() {
        assert_eq!(run_calls(|_| false).await, (WINDOW_CALL_COUNT, 160));
    }

    #[tokio::test(start_paused = true)]
    async fn silent_nodes_do_not_keep_the_window_until_their_timeout() {
        let cases: [fn(usize) -> bool; 3] = [|index| index < 1000, |index| index % 2 == 0, |index| index < 127];
        for is_silent in cases {
            let (max_count, duration_ms) = run_calls(is_silent).await;
            assert!(max_count <= WINDOW_CALL_COUNT + 1 && duration_ms < 1500, "{max_count} calls, {duration_ms} ms");
        }
    }
}
