//! Limits the jobs in flight of one class of reads.

use std::collections::VecDeque;

use crate::LOOKUP_THREAD_COUNT;

/// Bounds the memory of the results that one iteration of the event loop receives.
const MAX_RUNNING_LOOKUP_COUNT: usize = 512;

pub(super) struct JobQueue<T> {
    running_count: usize,
    /// The jobs that have ended since the last [`Self::take_lookup_limit`].
    completed_count: usize,
    /// Reads that wait for a job.
    pub waiting: VecDeque<T>,
}

impl<T> Default for JobQueue<T> {
    fn default() -> Self {
        Self { running_count: 0, completed_count: 0, waiting: VecDeque::new() }
    }
}

impl<T> JobQueue<T> {
    pub fn take_next_read(&mut self, max_running_count: usize) -> Option<T> {
        if self.running_count >= max_running_count {
            return None;
        }
        self.waiting.pop_front().inspect(|_| self.running_count += 1)
    }

    pub fn record_completion(&mut self) {
        self.running_count -= 1;
        self.completed_count += 1;
    }

    /// Returns how many lookups may be in flight until the next poll.
    ///
    /// Only a poll replaces a job that has ended. With one job for each thread, a node whose iterations take 10 ms would make 3,200
    /// lookups per second on any disk (journal/node/transfers-through-a-cut.md). So the threads also get twice the work that they
    /// have done since the last poll. The backlog of a slow disk stays in `waiting`, where its age refuses new lookups.
    pub fn take_lookup_limit(&mut self) -> usize {
        (LOOKUP_THREAD_COUNT + 2 * std::mem::take(&mut self.completed_count)).min(MAX_RUNNING_LOOKUP_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the jobs in flight after each of 6 polls, between which the disk completes up to `max_completed_count`.
    fn list_running_counts(max_completed_count: usize) -> [usize; 6] {
        let mut queue = JobQueue { waiting: VecDeque::from([(); 10_000]), ..JobQueue::default() };
        [(); 6].map(|()| {
            (0..queue.running_count.min(max_completed_count)).for_each(|_| queue.record_completion());
            let limit = queue.take_lookup_limit();
            while queue.take_next_read(limit).is_some() {}
            queue.running_count
        })
    }

    #[test]
    fn lookups_in_flight_follow_the_completions_between_two_polls() {
        assert_eq!(list_running_counts(usize::MAX), [32, 96, 224, 480, 512, 512]);
        assert_eq!(list_running_counts(1), [32, 34, 34, 34, 34, 34]);
    }
}
