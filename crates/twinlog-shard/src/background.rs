//! Limits the work that no write waits for, so that it delays no write by much (journal/node/background-turns.md).
//!
//! Such work asks for a turn, and reports its estimated CPU time afterwards. The budget grows with the monotonic time, so
//! a long turn is followed by a pause. Tasks that find the budget empty take their turns in the order of their requests.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime};

/// Background work takes at most one part in this many of the time.
const TIME_SHARE_DIVISOR: u32 = 2;
/// No turn starts after this much work in one iteration. It is the share of the slack of the node's timer.
const MAX_BURST: Duration = Duration::from_micros(500);
/// Tasks that have waited through a long iteration get a quarter of it, up to a quarter of this. With [`MAX_BURST`] alone, a
/// saturated node would starve its subscribers.
const MAX_CREDITED_WAIT: Duration = Duration::from_millis(40);

/// Work that can wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum BackgroundTask {
    /// The replies to the waiting reads of a group, which include its subscriptions.
    LongPolls(GroupId),
    /// The next batch of a group's hold timers.
    HoldExpiry(GroupId),
    /// The replies to the consumers of the node.
    Feeds,
    /// The requests for the status, the metrics and the health of the node, except the oldest.
    StatusRequests,
}

#[derive(Default)]
pub(crate) struct BackgroundBudget {
    /// The time at which the past work is paid for.
    paid_at: MonotonicTime,
    /// The time of the last [`Self::resume_next_task`], and the time from which its turns are paid.
    resumed_at: MonotonicTime,
    credit_start: MonotonicTime,
    waiting_tasks: VecDeque<BackgroundTask>,
    /// The elements of `waiting_tasks`.
    waiting_set: BTreeSet<BackgroundTask>,
    /// The task that [`Self::resume_next_task`] has returned, until it has taken its turn.
    resumed_task: Option<BackgroundTask>,
}

impl BackgroundBudget {
    /// Returns whether `task` may do one step now. Otherwise [`Self::resume_next_task`] returns it later.
    pub fn request_turn(&mut self, now: MonotonicTime, task: BackgroundTask) -> bool {
        let is_resumed = self.resumed_task.take_if(|resumed_task| *resumed_task == task).is_some();
        let has_turn = is_resumed || (self.waiting_tasks.is_empty() && self.has_balance(now));
        if !has_turn && self.waiting_set.insert(task) {
            self.waiting_tasks.push_back(task);
        }
        has_turn
    }

    /// Charges a step that has taken about `cpu_time`, also on other threads and nodes.
    pub fn record_work(&mut self, now: MonotonicTime, cpu_time: Duration) {
        let start_time = if now == self.resumed_at { self.credit_start } else { now };
        self.paid_at = self.paid_at.max(start_time) + cpu_time * TIME_SHARE_DIVISOR;
    }

    /// Returns the task that has waited longest, if the budget allows a turn. Its next request succeeds.
    pub fn resume_next_task(&mut self, now: MonotonicTime) -> Option<BackgroundTask> {
        if now > self.resumed_at {
            let wait = now.duration_since(self.resumed_at).min(MAX_CREDITED_WAIT);
            let credit = if self.waiting_tasks.is_empty() { Duration::ZERO } else { wait / 2 };
            (self.resumed_at, self.credit_start) = (now, MonotonicTime(now.0 - credit.as_nanos() as u64));
        }
        self.resumed_task = if self.has_balance(now) { self.waiting_tasks.pop_front() } else { None };
        self.resumed_task.inspect(|task| _ = self.waiting_set.remove(task))
    }

    /// Returns when a waiting task can be resumed.
    pub fn get_next_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let debt = self.paid_at.duration_since(now).saturating_sub(MAX_BURST * TIME_SHARE_DIVISOR);
        (!self.waiting_tasks.is_empty()).then(|| now + debt)
    }

    fn has_balance(&self, now: MonotonicTime) -> bool {
        self.paid_at.duration_since(now) <= MAX_BURST * TIME_SHARE_DIVISOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_TIME: Duration = Duration::from_micros(200);

    /// Runs `tasks`, which always have more work, for `duration`. Returns the tasks of each iteration.
    fn run_endless_tasks(tasks: &[BackgroundTask], duration: Duration) -> Vec<Vec<BackgroundTask>> {
        let (mut budget, mut now, mut iterations) = (BackgroundBudget::default(), MonotonicTime(0), Vec::new());
        while now < MonotonicTime(0) + duration {
            let mut turns = Vec::new();
            let mut run_task = |budget: &mut BackgroundBudget, task| {
                while budget.request_turn(now, task) {
                    budget.record_work(now, STEP_TIME);
                    turns.push(task);
                }
            };
            tasks.iter().for_each(|task| run_task(&mut budget, *task));
            while let Some(task) = budget.resume_next_task(now) {
                run_task(&mut budget, task);
            }
            iterations.push(turns);
            now = budget.get_next_deadline(now).unwrap();
        }
        iterations
    }

    #[test]
    fn endless_tasks_share_half_of_the_time_in_short_turns() {
        let tasks =
            [BackgroundTask::LongPolls(GroupId(1)), BackgroundTask::HoldExpiry(GroupId(1)), BackgroundTask::Feeds];
        let iterations = run_endless_tasks(&tasks, Duration::from_millis(1200));
        assert_eq!(iterations.iter().map(Vec::len).max(), Some(3));
        for task in tasks {
            let turn_count = iterations.iter().flatten().filter(|other_task| **other_task == task).count();
            assert!((995..1005).contains(&turn_count), "{task:?} has had {turn_count} turns");
        }
    }

    #[test]
    fn waiting_task_gets_a_bounded_quarter_of_a_long_iteration() {
        for (iteration_ms, expected_count) in [(20, 28), (1000, 53)] {
            let (mut budget, task) = (BackgroundBudget::default(), BackgroundTask::Feeds);
            let mut count_turns = |now| {
                budget.resume_next_task(now);
                let mut turn_count = 0;
                while budget.request_turn(now, task) {
                    budget.record_work(now, STEP_TIME);
                    turn_count += 1;
                    budget.resume_next_task(now);
                }
                turn_count
            };
            let turn_counts =
                [1, 2].map(|index| count_turns(MonotonicTime(0) + Duration::from_millis(iteration_ms * index)));
            assert_eq!(turn_counts, [3, expected_count]);
        }
    }

    #[test]
    fn resumed_task_without_work_keeps_no_turn() {
        let (mut budget, now) = (BackgroundBudget::default(), MonotonicTime(0));
        budget.record_work(now, Duration::from_millis(5));
        assert!(!budget.request_turn(now, BackgroundTask::Feeds));
        let now = budget.get_next_deadline(now).unwrap();
        assert_eq!([budget.resume_next_task(now), budget.resume_next_task(now)], [Some(BackgroundTask::Feeds), None]);
        assert_eq!(budget.get_next_deadline(now), None);
        budget.record_work(now, STEP_TIME);
        assert!(!budget.request_turn(now, BackgroundTask::Feeds));
    }
}
