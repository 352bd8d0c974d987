//! Calls to many nodes, of which only a window is in flight.
//!
//! Thousands of simultaneous handshakes and replies fill the caller's link and CPU, so the calls to running nodes time
//! out. Here a call, and with it its timeout, starts when another has ended. Silence is counted in ticks and not by the
//! clock, so a caller that pauses, or has too little CPU time, does not take that for the silence of a node.

use std::{collections::VecDeque, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};

const WINDOW_CALL_COUNT: usize = 128;
const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// If no call ends for this long, those in the window wait for silent nodes, and no longer count.
const STALL_TIMEOUT: Duration = Duration::from_millis(100);
/// The same while others end, because calls to silent nodes can leave too little of the window to them.
const MAX_WINDOW_AGE: Duration = Duration::from_millis(400);

pub(crate) struct PacedCalls<F> {
    queued: VecDeque<F>,
    running: FuturesUnordered<F>,
    /// How many of `running` count against [`WINDOW_CALL_COUNT`].
    window_count: usize,
    window_age: Duration,
    /// The time since a call last started or ended.
    silence: Duration,
    next_tick_time: Instant,
}

impl<F: Future> PacedCalls<F> {
    pub fn new(calls: impl IntoIterator<Item = F>) -> Self {
        Self {
            queued: calls.into_iter().collect(),
            running: FuturesUnordered::new(),
            window_count: 0,
            window_age: Duration::ZERO,
            silence: Duration::ZERO,
            next_tick_time: Instant::now() + TICK_INTERVAL,
        }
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
                (self.window_count, self.silence) = (self.window_count + 1, Duration::ZERO);
            }
            if let Ok(output) = timeout_at(self.next_tick_time, self.running.next()).await {
                (self.window_count, self.silence) = (self.window_count.saturating_sub(1), Duration::ZERO);
                return output;
            }
            self.next_tick_time = Instant::now() + TICK_INTERVAL;
            (self.silence, self.window_age) = (self.silence + TICK_INTERVAL, self.window_age + TICK_INTERVAL);
            if self.silence >= STALL_TIMEOUT || self.window_age >= MAX_WINDOW_AGE {
                (self.window_count, self.window_age) = (0, Duration::ZERO);
            }
            if self.queued.is_empty() && silence_timeout.is_some_and(|timeout| self.silence >= timeout) {
                return None;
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
    async fn pause_of_the_caller_is_no_silence_of_a_node() {
        // The handshake and the call each need the caller to run.
        let call = async {
            for _ in 0..2 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let (mut calls, pause) = (PacedCalls::new([call]), tokio::time::advance(Duration::from_secs(5)));
        assert_eq!(tokio::join!(biased; calls.receive_result(Some(Duration::from_millis(400))), pause).0, Some(()));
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
