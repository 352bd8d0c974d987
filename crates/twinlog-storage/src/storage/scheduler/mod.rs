//! Schedules the steps of all background I/O on one disk. `journal/storage/io-scheduler.md` has the measurements.
//!
//! Each class has a guaranteed rate, with which it keeps up with the appends, and a limit. Between the two it draws on
//! the disk's spare rate, which follows the latency of WAL flushes and goes to the classes in order of priority.

mod spare_rate;
#[cfg(test)]
mod tests;
mod token_bucket;

use std::{collections::VecDeque, time::Duration};

use twinlog_consensus::MonotonicTime;

pub(super) use self::token_bucket::compute_duration;
use self::{spare_rate::SpareRate, token_bucket::TokenBucket};
use crate::StorageConfig;

/// The kinds of background I/O, in descending priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IoClass {
    /// Checkpoints, manifests and new WAL files. Appends stop if these fall behind.
    Checkpoint,
    /// Loads of key filters. Lookups read the disk until these are done.
    KeyFilters,
    /// Transfers, repairs and salvages, which a second copy waits for.
    Transfer,
    /// Rewrites and deletions.
    Compaction,
    Scrub,
}

const IO_CLASSES: [IoClass; 5] =
    [IoClass::Checkpoint, IoClass::KeyFilters, IoClass::Transfer, IoClass::Compaction, IoClass::Scrub];

/// Bytes per second, reads and writes together.
struct ClassRates {
    guaranteed: u64,
    limit: u64,
}

impl IoClass {
    fn compute_rates(self, config: &StorageConfig, demand: u64) -> ClassRates {
        let (compaction, transfer) = (config.compaction_bytes_per_second, config.transfer_bytes_per_second);
        let (guaranteed, limit) = match self {
            Self::Checkpoint => (demand.max(compaction / 2), (demand / 3 * 4).max(compaction)),
            Self::KeyFilters => (transfer / 8, transfer / 2),
            // A node may both send and receive, and each must outpace the appends.
            Self::Transfer => (transfer / 16 + 2 * demand, transfer),
            // A rewrite reads and writes each byte, and can do so more than once.
            Self::Compaction => ((2 * demand).max(compaction), (4 * demand).max(compaction.saturating_mul(2))),
            Self::Scrub => (config.scrub_bytes_per_second / 4, config.scrub_bytes_per_second),
        };
        ClassRates { guaranteed, limit }
    }
}

/// Permission for one step. Its charge is corrected when it has ended and its size is known.
pub(crate) struct StepPermit {
    class: IoClass,
    is_guaranteed: bool,
    estimated_bytes: u64,
}

struct ClassQueue<T> {
    jobs: VecDeque<T>,
    /// A moving average of the size of a step.
    estimated_bytes: u64,
    guaranteed: TokenBucket,
    limit: TokenBucket,
}

/// Decides when each suspended job of type `T` takes its next step. The jobs of a class are served round-robin.
pub(crate) struct IoScheduler<T> {
    queues: [ClassQueue<T>; IO_CLASSES.len()],
    waiting_job_count: usize,
    spare_rate: SpareRate,
    spare: TokenBucket,
    max_spare_bytes_per_second: u64,
    deadline: Option<MonotonicTime>,
}

impl<T> IoScheduler<T> {
    pub fn new(config: &StorageConfig) -> Self {
        let create_queue = |_| ClassQueue {
            jobs: VecDeque::new(),
            estimated_bytes: config.step_bytes,
            guaranteed: TokenBucket::default(),
            limit: TokenBucket::default(),
        };
        let mut scheduler = Self {
            queues: IO_CLASSES.map(create_queue),
            waiting_job_count: 0,
            spare_rate: SpareRate::default(),
            spare: TokenBucket::default(),
            max_spare_bytes_per_second: config.transfer_bytes_per_second,
            deadline: None,
        };
        scheduler.set_demand(MonotonicTime(0), config, 0);
        scheduler
    }

    /// Sets the rate at which checkpoints must write to keep up with the appends.
    pub fn set_demand(&mut self, now: MonotonicTime, config: &StorageConfig, bytes_per_second: u64) {
        for (class, queue) in IO_CLASSES.into_iter().zip(&mut self.queues) {
            let rates = class.compute_rates(config, bytes_per_second.min(u64::MAX / 4));
            queue.guaranteed.set_rate(now, rates.guaranteed);
            queue.limit.set_rate(now, rates.limit);
        }
    }

    pub fn record_flush(&mut self, duration: Duration) {
        self.spare_rate.record_flush(duration);
    }

    pub fn get_spare_bytes_per_second(&self) -> u64 {
        self.spare_rate.get_rate(self.max_spare_bytes_per_second)
    }

    /// Returns the time for the next call of [`Self::poll_step`], as of its last result of `None`.
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.deadline
    }

    /// Queues `job` for its first or next step.
    pub fn push_job(&mut self, class: IoClass, job: T) {
        self.queues[class as usize].jobs.push_back(job);
        self.waiting_job_count += 1;
    }

    /// Returns a job that may take a step at `now`.
    pub fn poll_step(&mut self, now: MonotonicTime) -> Option<(T, StepPermit)> {
        self.spare_rate.advance_time(now);
        self.deadline = None;
        if self.waiting_job_count == 0 {
            return None;
        }
        self.spare.set_rate(now, self.get_spare_bytes_per_second());
        let mut deadline = MonotonicTime(u64::MAX);
        let mut is_spare_rate_claimed = false;
        for (class, queue) in IO_CLASSES.into_iter().zip(&mut self.queues).filter(|(_, queue)| !queue.jobs.is_empty()) {
            let (guaranteed_time, limit_time) = (queue.guaranteed.get_ready_time(), queue.limit.get_ready_time());
            let start_time = limit_time.max(guaranteed_time.min(self.spare.get_ready_time()));
            if start_time <= now {
                self.waiting_job_count -= 1;
                let (is_guaranteed, estimated_bytes) = (guaranteed_time <= now, queue.estimated_bytes);
                let source = if is_guaranteed { &mut queue.guaranteed } else { &mut self.spare };
                source.charge_bytes(now, estimated_bytes);
                queue.limit.charge_bytes(now, estimated_bytes);
                return queue.jobs.pop_front().map(|job| (job, StepPermit { class, is_guaranteed, estimated_bytes }));
            }
            is_spare_rate_claimed |= limit_time < start_time;
            deadline = deadline.min(start_time);
        }
        if is_spare_rate_claimed {
            self.spare_rate.record_backlog();
        }
        self.deadline = Some(deadline);
        None
    }

    /// Charges the `byte_count` bytes of a step that has ended.
    pub fn finish_step(&mut self, permit: StepPermit, byte_count: u64) {
        let queue = &mut self.queues[permit.class as usize];
        queue.estimated_bytes = (3 * queue.estimated_bytes + byte_count) / 4;
        queue.limit.correct_charge(permit.estimated_bytes, byte_count);
        let source = if permit.is_guaranteed { &mut queue.guaranteed } else { &mut self.spare };
        source.correct_charge(permit.estimated_bytes, byte_count);
    }
}
