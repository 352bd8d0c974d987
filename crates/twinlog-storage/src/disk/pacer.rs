//! Spreads background I/O evenly over time, so that a WAL flush never waits behind much of it.
//! `journal/background-io.md` has the measurements.

use std::{
    io,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use super::Disk;
use crate::{File, OpenMode};

/// The bytes that one step of a deletion frees.
const DELETION_STEP_BYTES: u64 = 512 << 10;

/// The speed of a job.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Pace {
    /// Work that is in proportion to the appends: checkpoints and the preparation of WAL files.
    Checkpoint,
    /// Rewrites and deletions, which can handle each byte more than once.
    Compaction,
    /// Bytes per second.
    Fixed(u64),
}

pub(crate) struct Pacer {
    pace: Pace,
    next_time: Instant,
}

impl Pacer {
    pub fn new(pace: Pace) -> Self {
        Self { pace, next_time: Instant::now() }
    }

    /// Waits until the previous I/O has used its time, and reserves the time for `byte_count` more.
    pub fn reserve_bytes(&mut self, disk: &Disk, byte_count: u64) {
        let (demand, minimum) = (disk.demand_bytes_per_second.load(Relaxed), disk.config.compaction_bytes_per_second);
        let bytes_per_second = match self.pace {
            Pace::Checkpoint => demand.max(minimum / 2),
            Pace::Compaction => demand.saturating_mul(2).max(minimum),
            Pace::Fixed(bytes_per_second) => bytes_per_second,
        };
        let start_time = self.next_time.max(Instant::now());
        disk.file_system.sleep_until(start_time);
        self.next_time = start_time + compute_duration(byte_count, bytes_per_second);
    }

    /// Frees the blocks of an unused file in steps. Where freed blocks are discarded at once, that
    /// takes the disk about 1 ms per MB.
    pub fn empty_file(&mut self, disk: &Disk, file: &dyn File) -> io::Result<()> {
        let mut size = file.get_size()?;
        while size > 0 {
            let step_bytes = size.min(DELETION_STEP_BYTES);
            self.reserve_bytes(disk, step_bytes / 2);
            size -= step_bytes;
            file.truncate(size)?;
        }
        Ok(())
    }

    pub fn remove_file(&mut self, disk: &Disk, name: &str) -> io::Result<()> {
        self.empty_file(disk, &*disk.file_system.open_file(name, OpenMode::Write)?)?;
        disk.file_system.remove_file(name)
    }
}

/// Returns the time that `byte_count` bytes take at `bytes_per_second`.
pub(crate) fn compute_duration(byte_count: u64, bytes_per_second: u64) -> Duration {
    Duration::from_nanos(byte_count.saturating_mul(1_000_000_000) / bytes_per_second.max(1))
}
