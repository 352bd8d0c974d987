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
    /// The formatting of large WAL files. If it falls behind, each flush first formats its own pages.
    WalFile,
    /// Checkpoints, manifests and small WAL files. Appends stop if these fall behind.
    Checkpoint,
    /// Loads of key filters. Lookups read the disk until these are done.
    KeyFilters,
    /// State syncs, repairs and salvages, which a second copy waits for.
    StateSync,
    /// Rewrites and deletions.
    Compaction,
    Scrub,
}

const IO_CLASSES: [IoClass; 6] = [
    IoClass::WalFile,
    IoClass::Checkpoint,
    IoClass::KeyFilters,
    IoClass::StateSync,
    IoClass::Compaction,
    IoClass::Scrub,
];

/// The longest delay of a step that the step makes up for. It bounds the time for which a step keeps its thread.
const MAX_STEP_DELAY: Duration = Duration::from_millis(200);

/// Bytes per second, reads and writes together.
struct ClassRates {
    /// The part of `guaranteed` with which the class keeps up with the appends.
    required: u64,
    guaranteed: u64,
    limit: u64,
}

impl IoClass {
    fn compute_rates(self, config: &StorageConfig, demand: u64) -> ClassRates {
        let (compaction, state_sync) = (config.compaction_bytes_per_second, config.state_sync_bytes_per_second);
        let required = match self {
            Self::Checkpoint => demand,
            // A WAL file can have each page twice. A node may both send and receive, and each must outpace the appends.
            // A rewrite reads and writes each byte, and can do so more than once.
            Self::WalFile | Self::StateSync | Self::Compaction => 2 * demand,
            Self::KeyFilters | Self::Scrub => 0,
        };
        let (guaranteed, limit) = match self {
            Self::WalFile | Self::Checkpoint => (required.max(compaction / 2), (required / 3 * 4).max(compaction)),
            Self::KeyFilters => (state_sync / 8, state_sync / 2),
            Self::StateSync => (state_sync / 16 + required, state_sync),
            Self::Compaction => (required.max(compaction), (2 * required).max(compaction.saturating_mul(2))),
            Self::Scrub => (config.scrub_bytes_per_second / 4, config.scrub_bytes_per_second),
        };
        ClassRates { required: required.min(limit), guaranteed, limit }
    }
}

/// Permission for one step. Its charge is corrected when it has ended and its size is known.
pub(crate) struct StepPermit {
    class: IoClass,
    is_guaranteed: bool,
    estimated_bytes: u64,
    start_time: MonotonicTime,
    /// What the step may do beyond `step_bytes`, because its class has left that much of its required rate unused. Each
    /// step waits for an iteration of the event loop, so steps of a fixed size would fall behind on a busy node.
    pub extra_bytes: u64,
}

struct ClassQueue<T> {
    /// Each job with the start of its previous step.
    jobs: VecDeque<(T, Option<MonotonicTime>)>,
    /// A moving average of the size of a step, without its extra bytes.
    estimated_bytes: u64,
    required_bytes_per_second: u64,
    guaranteed: TokenBucket,
    limit: TokenBucket,
}

impl<T> ClassQueue<T> {
    /// Returns what the class should have done since `previous_time`, unless that is a small part of `step_bytes`.
    fn count_overdue_bytes(&self, now: MonotonicTime, previous_time: MonotonicTime, step_bytes: u64) -> u64 {
        let delay = now.duration_since(previous_time.max(self.guaranteed.get_zero_time())).min(MAX_STEP_DELAY);
        let byte_count = (self.required_bytes_per_second as f64 * delay.as_secs_f64()) as u64;
        if byte_count < step_bytes / 2 { 0 } else { byte_count }
    }
}

/// Decides when each suspended job of type `T` takes its next step. The jobs of a class are served round-robin.
pub(crate) struct IoScheduler<T> {
    queues: [ClassQueue<T>; IO_CLASSES.len()],
    waiting_job_count: usize,
    spare_rate: SpareRate,
    spare: TokenBucket,
    max_spare_bytes_per_second: u64,
    step_bytes: u64,
    deadline: Option<MonotonicTime>,
}

impl<T> IoScheduler<T> {
    pub fn new(config: &StorageConfig) -> Self {
        let create_queue = |_| ClassQueue {
            jobs: VecDeque::new(),
            estimated_bytes: config.step_bytes,
            required_bytes_per_second: 0,
            guaranteed: TokenBucket::default(),
            limit: TokenBucket::default(),
        };
        let mut scheduler = Self {
            queues: IO_CLASSES.map(create_queue),
            waiting_job_count: 0,
            spare_rate: SpareRate::default(),
            spare: TokenBucket::default(),
            max_spare_bytes_per_second: config.state_sync_bytes_per_second,
            step_bytes: config.step_bytes,
            deadline: None,
        };
        scheduler.set_demand(MonotonicTime(0), config, 0);
        scheduler
    }

    /// Sets the rate at which checkpoints must write to keep up with the appends.
    pub fn set_demand(&mut self, now: MonotonicTime, config: &StorageConfig, bytes_per_second: u64) {
        for (class, queue) in IO_CLASSES.into_iter().zip(&mut self.queues) {
            let rates = class.compute_rates(config, bytes_per_second.min(u64::MAX / 4));
            queue.required_bytes_per_second = rates.required;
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

    /// Queues `job` for its first step.
    pub fn push_job(&mut self, class: IoClass, job: T) {
        self.queues[class as usize].jobs.push_back((job, None));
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
                let (job, previous_time) = queue.jobs.pop_front()?;
                let extra_bytes = previous_time.map_or(0, |time| queue.count_overdue_bytes(now, time, self.step_bytes));
                let source = if is_guaranteed { &mut queue.guaranteed } else { &mut self.spare };
                source.charge_bytes(now, estimated_bytes);
                queue.limit.charge_bytes(now, estimated_bytes);
                return Some((job, StepPermit { class, is_guaranteed, estimated_bytes, start_time: now, extra_bytes }));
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

    /// Charges the `byte_count` bytes of a step that has ended, and queues its `job` if that has another step.
    pub fn finish_step(&mut self, permit: StepPermit, byte_count: u64, job: Option<T>) {
        let queue = &mut self.queues[permit.class as usize];
        self.waiting_job_count += usize::from(job.is_some());
        queue.jobs.extend(job.map(|job| (job, Some(permit.start_time))));
        let byte_count = byte_count.saturating_sub(permit.extra_bytes);
        queue.estimated_bytes = (3 * queue.estimated_bytes + byte_count) / 4;
        queue.limit.correct_charge(permit.estimated_bytes, byte_count);
        let source = if permit.is_guaranteed { &mut queue.guaranteed } else { &mut self.spare };
        source.correct_charge(permit.estimated_bytes, byte_count);
    }
}
