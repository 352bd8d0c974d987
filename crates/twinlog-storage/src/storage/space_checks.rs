//! Runs the jobs that measure the free space and size the reserve file.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::context::Context;
use super::scheduler::IoClass;
use super::space::ReserveChange;
use crate::JobClass;
use crate::disk::reserve_file;

pub(super) enum SpaceCompletion {
    /// `result` has the free space and the size of the reserve file.
    Measured {
        unwritten_memtable_bytes: u64,
        result: io::Result<(u64, u64)>,
    },
    ReserveChanged {
        change: ReserveChange,
        result: io::Result<()>,
    },
}

/// `checkpointed_bytes` counts the payload bytes of the memtable that are in segments already. The writes that wait
/// for a flush are going to take `unflushed_wal_bytes`.
pub(super) fn start_due_jobs(context: &mut Context, checkpointed_bytes: &Arc<AtomicU64>, unflushed_wal_bytes: u64) {
    context.update_full_state();
    if let Some(change) = context.space.start_reserve_change() {
        context.jobs.start_paced_job(IoClass::Checkpoint, "resize reserve file", move |disk| async move {
            let result = match change {
                ReserveChange::Release(byte_count) => reserve_file::shrink_file(&*disk.file_system, byte_count),
                ReserveChange::Resize { size, trial_bytes } => {
                    match reserve_file::resize_file(&disk, size + trial_bytes).await {
                        Ok(()) => reserve_file::resize_file(&disk, size).await,
                        failure => failure,
                    }
                }
            };
            SpaceCompletion::ReserveChanged { change, result }
        });
    }
    if context.space.start_check_if_due(&context.timers) {
        // A checkpoint puts the entries that are not applied into both copies of the manifest.
        let memtable_bytes = 2 * context.replicas.get_memtable_bytes() - context.replicas.get_applied_memtable_bytes()
            + context.replicas.tails.get_memory_bytes()
            + unflushed_wal_bytes;
        let checkpointed_bytes = checkpointed_bytes.clone();
        context.jobs.start_job(JobClass::Background, "check free space", move |disk| SpaceCompletion::Measured {
            unwritten_memtable_bytes: memtable_bytes.saturating_sub(checkpointed_bytes.load(Relaxed)),
            result: reserve_file::measure_space(disk),
        });
    }
}

pub(super) fn complete_job(context: &mut Context, wal_file_bytes: u64, completion: SpaceCompletion) {
    let now = context.timers.get_time();
    match completion {
        SpaceCompletion::Measured { unwritten_memtable_bytes, result } => {
            context.space.update_reserve_target(wal_file_bytes);
            context.space.record_outboxes(context.replicas.get_outbox_bytes());
            context.space.finish_check(&mut context.timers, unwritten_memtable_bytes, result);
            context.update_full_state();
            context.space.plan_reserve_size(now);
            if context.space.is_full() && context.space.has_settled_credits_in_manifest() {
                context.request_checkpoint();
            }
        }
        SpaceCompletion::ReserveChanged { change, result } => {
            context.space.finish_reserve_change(change, &result, now);
            if let Err(error) = result {
                context.report_write_error("a write of the reserve file", &error);
            }
        }
    }
}
