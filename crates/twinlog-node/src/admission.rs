//! Limits the calls that wait for the event loop, and thereby the work of one loop iteration.
//!
//! Short iterations keep heartbeats and acknowledgements flowing under overload, and keep a call's data in the CPU's
//! cache. Streams wait in FIFO order, so each gets an equal share (journal/node-speed.md).

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The work that may wait. A call counts 1, and 1 more for each [`BYTES_PER_UNIT`] of its encoding.
const CAPACITY_UNITS: usize = 256;
const BYTES_PER_UNIT: usize = 2048;
/// A stream submits about this much work before other streams have their turn.
pub(crate) const CALL_BATCH_UNITS: usize = 64;

/// Held by calls until the event loop takes them.
pub(crate) type AdmissionPermit = OwnedSemaphorePermit;

pub(crate) struct AdmissionSemaphore(Arc<Semaphore>);

impl Default for AdmissionSemaphore {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(CAPACITY_UNITS)))
    }
}

/// Returns the work of a call whose encoding has `encoded_bytes`.
pub(crate) fn estimate_work_units(encoded_bytes: usize) -> usize {
    1 + encoded_bytes / BYTES_PER_UNIT
}

impl AdmissionSemaphore {
    /// Waits until the event loop's queue has room for `unit_count`, or is empty.
    pub async fn acquire_permit(&self, unit_count: usize) -> AdmissionPermit {
        let permit = self.0.clone().acquire_many_owned(unit_count.min(CAPACITY_UNITS) as u32).await;
        permit.expect("the semaphore is never closed")
    }
}
