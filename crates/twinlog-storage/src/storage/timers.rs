//! The timers of all parts of storage, which learn the time only when they are polled.

use std::time::Duration;

use twinlog_core::{MonotonicTime, TimerTable};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Timer {
    FlushRetry,
    DeferredFlush,
    IdleFrame,
    WalPreparationRetry,
    SpaceCheck,
    ReadRetry,
    CheckpointDelay,
    /// Also runs after the capture of large states.
    CheckpointRetry,
    /// The unit of the timeouts of state syncs and repairs.
    Tick,
    StagingInterval,
    RewriteRetry,
    SparseFiles,
    /// Runs between two passes of the scrub.
    Scrub,
    FileCheck,
    ArchiveRetry,
    ManifestInterval,
    /// For a manifest that frees no WAL file and holds no repair, while the disk has free space.
    LongManifestInterval,
    DeletionRetry,
    PacedStep,
    TailCheck,
    /// Runs between two passes of the scrub over the tails.
    TailScrub,
}

impl Timer {
    fn get_bit(self) -> u32 {
        1 << self as u32
    }
}

#[derive(Default)]
pub(super) struct Timers {
    /// The time of the latest poll.
    now: MonotonicTime,
    table: TimerTable<Timer>,
    /// The timers that count from the next poll.
    starting: Vec<(Timer, Duration)>,
    /// The timers in `table` and `starting`. Each poll tests most timers, so this saves their search.
    running_bits: u32,
    expired_bits: u32,
    is_poll_requested: bool,
}

impl Timers {
    pub fn get_time(&self) -> MonotonicTime {
        self.now
    }

    /// Starts a poll at `now`, and stops the timers that have expired.
    pub fn start_poll(&mut self, now: MonotonicTime) {
        (self.now, self.expired_bits, self.is_poll_requested) = (now, 0, false);
        while let Some((timer, duration)) = self.starting.pop() {
            self.table.set_deadline(timer, now + duration);
        }
        while let Some(timer) = self.table.pop_expired_timer(now) {
            self.expired_bits |= timer.get_bit();
        }
        self.running_bits &= !self.expired_bits;
    }

    /// Makes the next poll due at once.
    pub fn request_poll(&mut self) {
        self.is_poll_requested = true;
    }

    pub fn is_poll_requested(&self) -> bool {
        self.is_poll_requested
    }

    /// Returns whether `timer` has expired at the start of the current poll.
    pub fn has_expired(&self, timer: Timer) -> bool {
        self.expired_bits & timer.get_bit() != 0
    }

    pub fn is_running(&self, timer: Timer) -> bool {
        self.running_bits & timer.get_bit() != 0
    }

    /// Lets `timer` expire `duration` after the next poll, unless it is running.
    pub fn ensure_started(&mut self, timer: Timer, duration: Duration) {
        if !self.is_running(timer) {
            self.starting.push((timer, duration));
            self.running_bits |= timer.get_bit();
        }
    }

    pub fn set_deadline(&mut self, timer: Timer, deadline: MonotonicTime) {
        self.cancel_timer(timer);
        self.table.set_deadline(timer, deadline);
        self.running_bits |= timer.get_bit();
    }

    pub fn cancel_timer(&mut self, timer: Timer) {
        if self.is_running(timer) {
            self.starting.retain(|(other_timer, _)| *other_timer != timer);
            self.table.cancel_timer(timer);
            self.running_bits &= !timer.get_bit();
        }
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        if self.starting.is_empty() { self.table.get_next_deadline() } else { Some(self.now) }
    }
}
