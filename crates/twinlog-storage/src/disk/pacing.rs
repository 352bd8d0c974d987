//! Divides a background job into bounded steps, between which the I/O scheduler suspends it.
//!
//! A paced job is a future. It blocks on its I/O like any job, and is pending only at the end of a step.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::{future::poll_fn, io, mem, ops::Deref, pin::Pin, pin::pin};

use super::Disk;
use crate::{File, OpenMode};

/// Freeing this many bytes is charged as one byte of I/O. Where freed blocks are discarded at once, that takes the disk
/// about 1 ms per MB.
const FREED_BYTES_PER_CHARGED_BYTE: u64 = 2;

/// Counts the I/O of one job's current step.
#[derive(Default)]
pub(crate) struct StepMeter {
    max_step_bytes: u64,
    /// By how much the current step may exceed `max_step_bytes`.
    extra_bytes: AtomicU64,
    step_bytes: AtomicU64,
    is_suspended: AtomicBool,
}

impl StepMeter {
    /// Charges `byte_count` bytes, and ends the step if it has reached its size.
    pub async fn pace_bytes(&self, byte_count: u64) {
        self.step_bytes.fetch_add(byte_count, Relaxed);
        self.yield_if_due().await;
    }

    fn yield_if_due(&self) -> impl Future<Output = ()> + use<> {
        let mut is_due = self.step_bytes.load(Relaxed) >= self.max_step_bytes + self.extra_bytes.load(Relaxed);
        poll_fn(move |_| if mem::take(&mut is_due) { Poll::Pending } else { Poll::Ready(()) })
    }

    /// Runs one step of the job that uses this meter. Returns its result and the bytes that it has charged.
    pub fn run_step<F: Future + ?Sized>(&self, job: Pin<&mut F>, extra_bytes: u64) -> (Poll<F::Output>, u64) {
        self.extra_bytes.store(extra_bytes, Relaxed);
        self.is_suspended.store(false, Relaxed);
        let result = job.poll(&mut Context::from_waker(Waker::noop()));
        self.is_suspended.store(true, Relaxed);
        (result, self.step_bytes.swap(0, Relaxed))
    }
}

/// Runs all steps of `job` at once.
pub(crate) fn run_unpaced<T>(job: impl Future<Output = T>) -> T {
    let mut job = pin!(job);
    loop {
        if let Poll::Ready(output) = job.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return output;
        }
    }
}

/// The [`Disk`] of one paced job.
pub(crate) struct PacedDisk {
    disk: Arc<Disk>,
    meter: Arc<StepMeter>,
}

impl Deref for PacedDisk {
    type Target = Disk;

    fn deref(&self) -> &Disk {
        &self.disk
    }
}

impl PacedDisk {
    pub fn new(disk: Arc<Disk>) -> Self {
        let meter = Arc::new(StepMeter { max_step_bytes: disk.config.step_bytes, ..StepMeter::default() });
        Self { disk, meter }
    }

    pub fn get_meter(&self) -> &Arc<StepMeter> {
        &self.meter
    }

    /// Returns whether the job is between two steps.
    pub fn is_suspended(&self) -> bool {
        self.meter.is_suspended.load(Relaxed)
    }

    /// Adds `byte_count` bytes to the current step. The caller's loop must call [`Self::yield_if_due`].
    pub fn charge_bytes(&self, byte_count: u64) {
        self.meter.step_bytes.fetch_add(byte_count, Relaxed);
    }

    /// Ends the step if it has reached its size.
    pub fn yield_if_due(&self) -> impl Future<Output = ()> + use<> {
        self.meter.yield_if_due()
    }

    /// Charges `byte_count` bytes, and ends the step if it has reached its size.
    pub async fn pace_bytes(&self, byte_count: u64) {
        self.meter.pace_bytes(byte_count).await;
    }

    /// Frees the blocks of an unused file in steps.
    pub async fn empty_file(&self, file: Box<dyn File>) -> io::Result<()> {
        let mut size = file.get_size()?;
        while size > 0 {
            let freed_bytes = size.min(FREED_BYTES_PER_CHARGED_BYTE * self.config.step_bytes);
            size -= freed_bytes;
            file.truncate(size)?;
            self.pace_bytes(freed_bytes / FREED_BYTES_PER_CHARGED_BYTE).await;
        }
        Ok(())
    }

    pub async fn remove_file(&self, name: &str) -> io::Result<()> {
        // The steps only pace the removal, which also works for a file that cannot be opened or shortened.
        if let Ok(file) = self.file_system.open_file(name, OpenMode::Write) {
            drop(self.empty_file(file).await);
        }
        self.file_system.remove_file(name)
    }
}
