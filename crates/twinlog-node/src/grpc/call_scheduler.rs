//! Decides which connection may start unary calls while the node's CPU is saturated.
//!
//! Reading and rejecting a unary call costs a large part of serving it, and causes a retry. Only a call that is not read
//! costs nothing. So calls start in rounds that the node can complete, and a connection is not read while it waits for
//! a round. One that has fallen behind gets only the capacity that the others leave (journal/node/unary-overload.md).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use tokio::sync::{Notify, oneshot};

/// The calls that start before every runnable task of the gRPC services has run once.
pub(super) const CALLS_PER_ROUND: usize = 32;
/// A connection is late if its oldest call may have waited for longer.
const MAX_TIMELY_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct CallScheduler {
    state: Mutex<SchedulerState>,
    round_filled: Notify,
}

#[derive(Default)]
struct SchedulerState {
    /// At least [`CALLS_PER_ROUND`] while a connection waits.
    started_count: usize,
    timely_waiters: VecDeque<Waiter>,
    /// The least late is first.
    late_waiters: BTreeMap<(Reverse<Instant>, u64), Waiter>,
    next_waiter_id: u64,
}

struct Waiter {
    call_count: usize,
    backlog_start_time: Instant,
    turn: oneshot::Sender<()>,
}

impl CallScheduler {
    /// Returns whether one call may start at once.
    pub fn try_start_call(&self) -> bool {
        self.try_start_calls(&mut self.lock_state(), 1)
    }

    /// Waits until `call_count` calls may start. None of them has reached the node before `backlog_start_time`.
    pub async fn wait_for_turn(&self, call_count: usize, backlog_start_time: Instant) {
        let turn = {
            let mut state = self.lock_state();
            if self.try_start_calls(&mut state, call_count) {
                return;
            }
            let (turn, receiver) = oneshot::channel();
            state.timely_waiters.push_back(Waiter { call_count, backlog_start_time, turn });
            receiver
        };
        turn.await.expect("only a cancelled waiter is dropped");
    }

    /// Like [`Self::wait_for_turn`], for one call that never counts as late.
    pub async fn wait_in_order(&self) {
        self.wait_for_turn(1, Instant::now() + Duration::from_secs(3600)).await
    }

    /// Starts a round whenever the previous one is full, its calls have run, and `wait_for_shard` has completed.
    pub async fn run_rounds<F: Future>(&self, wait_for_shard: impl Fn() -> F) {
        loop {
            self.round_filled.notified().await;
            tokio::task::yield_now().await;
            wait_for_shard().await;
            let mut state = self.lock_state();
            state.start_round(Instant::now());
            if state.started_count >= CALLS_PER_ROUND {
                self.round_filled.notify_one();
            }
        }
    }

    fn try_start_calls(&self, state: &mut SchedulerState, call_count: usize) -> bool {
        if state.started_count >= CALLS_PER_ROUND {
            return false;
        }
        state.started_count += call_count;
        if state.started_count >= CALLS_PER_ROUND {
            self.round_filled.notify_one();
        }
        true
    }

    fn lock_state(&self) -> MutexGuard<'_, SchedulerState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl SchedulerState {
    fn start_round(&mut self, now: Instant) {
        self.started_count = self.started_count.saturating_sub(CALLS_PER_ROUND);
        while self.started_count < CALLS_PER_ROUND
            && let Some(waiter) = self.take_next_waiter(now)
        {
            self.started_count += waiter.turn.send(()).map_or(0, |()| waiter.call_count);
        }
        // Every wait has a timeout, so this bounds the number of cancelled waiters.
        while let Some(entry) = self.late_waiters.last_entry().filter(|entry| entry.get().turn.is_closed()) {
            entry.remove();
        }
    }

    fn take_next_waiter(&mut self, now: Instant) -> Option<Waiter> {
        while let Some(waiter) = self.timely_waiters.pop_front() {
            if now - waiter.backlog_start_time <= MAX_TIMELY_DELAY {
                return Some(waiter);
            }
            self.next_waiter_id += 1;
            self.late_waiters.insert((Reverse(waiter.backlog_start_time), self.next_waiter_id), waiter);
        }
        self.late_waiters.pop_first().map(|(_, waiter)| waiter)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Queues one full round for each of `delays_ms`, and returns their indexes in the order of their turns.
    fn list_turns(delays_ms: &[u64]) -> Vec<usize> {
        let (scheduler, now) = (CallScheduler::default(), Instant::now() + Duration::from_secs(10));
        assert_eq!((0..100).filter(|_| scheduler.try_start_call()).count(), CALLS_PER_ROUND);
        let create_wait = |delay_ms: &u64| {
            scheduler.wait_for_turn(CALLS_PER_ROUND, now - Duration::from_millis(*delay_ms)).boxed().fuse()
        };
        let (mut waits, mut turns) = (delays_ms.iter().map(create_wait).collect::<Vec<_>>(), Vec::new());
        for round_count in 0..=waits.len() {
            turns.extend((0..waits.len()).filter(|index| (&mut waits[*index]).now_or_never().is_some()));
            assert_eq!(turns.len(), round_count);
            scheduler.lock_state().start_round(now);
        }
        assert!(scheduler.try_start_call());
        turns
    }

    #[test]
    fn timely_connections_take_turns_in_the_order_of_their_arrival() {
        assert_eq!(list_turns(&[50, 0, 100, 20]), [0, 1, 2, 3]);
    }

    #[test]
    fn late_connections_follow_the_timely_ones_and_the_least_late_is_first() {
        assert_eq!(list_turns(&[2000, 50, 101, 0, 500]), [1, 3, 2, 4, 0]);
    }

    #[test]
    fn cancelled_waits_take_no_turn_and_do_not_accumulate() {
        let (scheduler, start_time) = (CallScheduler::default(), Instant::now());
        while scheduler.try_start_call() {}
        for round_index in 1..100 {
            let now = start_time + Duration::from_secs(round_index);
            assert!(scheduler.wait_for_turn(CALLS_PER_ROUND, start_time).now_or_never().is_none());
            assert!(scheduler.wait_for_turn(CALLS_PER_ROUND, now).now_or_never().is_none());
            let mut wait = scheduler.wait_for_turn(CALLS_PER_ROUND, now).boxed();
            assert!((&mut wait).now_or_never().is_none());
            scheduler.lock_state().start_round(now);
            assert!(wait.now_or_never().is_some());
            assert!(scheduler.lock_state().late_waiters.is_empty());
        }
    }
}
