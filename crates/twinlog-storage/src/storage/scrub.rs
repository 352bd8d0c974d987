//! The scrub, which verifies every segment and key run in a loop.

use std::collections::BTreeSet;
use std::sync::Arc;

use twinlog_consensus::{BootId, GroupId};

use super::context::Context;
use super::scheduler::IoClass;
use super::timers::Timer;
use crate::disk::data_file::{Extent, ExtentReader};
use crate::disk::layout::Layout;
use crate::disk::pacing::PacedDisk;
use crate::disk::segment::scan_paced;
use crate::disk::{ReadError, ReadErrorKind};

/// The unverified extents of a group. `None` before its first step and after its last one.
type PendingExtents = Option<BTreeSet<Extent>>;

pub(super) struct ScrubCompletion {
    class: IoClass,
    group_id: GroupId,
    step: ScrubStep,
}

#[derive(Default)]
pub(super) struct Scrubber {
    /// The groups that this pass has not finished, the current one last.
    group_ids: Vec<GroupId>,
    /// The unverified extents of the current group, once it has started. Later ones wait for the next pass.
    pending_extents: Option<BTreeSet<Extent>>,
    is_running: bool,
    /// Selects the group at which passes start, so that frequent restarts do not leave any unverified.
    rotation: u64,
    /// The groups for which [`Self::request_verification`] has not ended.
    requested_group_ids: BTreeSet<GroupId>,
    /// The groups that had a transient read error during their last requested verification.
    failed_group_ids: BTreeSet<GroupId>,
}

impl Scrubber {
    pub fn new(context: &mut Context, boot_id: BootId) -> Self {
        if context.disk.config.scrub_bytes_per_second > 0 {
            context.timers.ensure_started(Timer::Scrub, context.disk.config.scrub_interval);
        }
        Self { rotation: boot_id.0, ..Self::default() }
    }

    pub fn request_verification(&mut self, context: &mut Context, group_id: GroupId) {
        if self.requested_group_ids.is_empty() {
            start_scrub_step(context, IoClass::StateSync, group_id, None);
        }
        if self.requested_group_ids.insert(group_id) {
            self.failed_group_ids.remove(&group_id);
        }
    }

    pub fn has_verification_failed(&self, group_id: GroupId) -> bool {
        self.failed_group_ids.contains(&group_id) && !self.is_verifying(group_id)
    }

    pub fn is_verifying(&self, group_id: GroupId) -> bool {
        self.requested_group_ids.contains(&group_id)
    }

    pub fn start_due_jobs(&mut self, context: &mut Context) {
        if context.timers.has_expired(Timer::Scrub) {
            let has_data = |group_id: &GroupId| {
                context.get_log(*group_id).is_some_and(|log| log.stored.layout.get_extents().next().is_some())
            };
            let mut group_ids: Vec<_> = context.replicas.list_group_ids().into_iter().filter(has_data).collect();
            let start = self.rotation.checked_rem(group_ids.len() as u64).unwrap_or(0);
            group_ids.rotate_left(start as usize);
            self.group_ids = group_ids;
        }
        if self.is_running || context.timers.is_running(Timer::Scrub) || context.disk.config.scrub_bytes_per_second == 0
        {
            return;
        }
        let Some(&group_id) = self.group_ids.last() else {
            return context
                .timers
                .ensure_started(Timer::Scrub, context.disk.config.scrub_interval.max(super::RETRY_DELAY));
        };
        let pending_extents = self.pending_extents.take();
        self.is_running = true;
        start_scrub_step(context, IoClass::Scrub, group_id, pending_extents);
    }

    pub fn complete_job(&mut self, context: &mut Context, ScrubCompletion { class, group_id, step }: ScrubCompletion) {
        context.counters.scrubbed_bytes += step.byte_count;
        if self.is_verifying(group_id) && step.errors.iter().any(|error| error.kind == ReadErrorKind::Transient) {
            self.failed_group_ids.insert(group_id);
        }
        context.requests.report_read_errors(group_id, step.errors);
        if class == IoClass::Scrub {
            (self.is_running, self.pending_extents) = (false, step.pending_extents);
            if self.pending_extents.is_none() {
                self.group_ids.pop();
            }
        } else if step.pending_extents.is_some() {
            start_scrub_step(context, class, group_id, step.pending_extents);
        } else {
            self.requested_group_ids.remove(&group_id);
            if let Some(&next_group_id) = self.requested_group_ids.first() {
                start_scrub_step(context, class, next_group_id, None);
            }
        }
    }
}

fn start_scrub_step(context: &mut Context, class: IoClass, group_id: GroupId, pending_extents: PendingExtents) {
    let layout = context.get_log(group_id).map_or_else(Arc::default, |log| log.stored.layout.clone());
    context.jobs.start_paced_job(class, "scrub", move |disk| async move {
        ScrubCompletion { class, group_id, step: verify_extents(&disk, &layout, pending_extents).await }
    });
}

struct ScrubStep {
    /// `None` if the group is finished.
    pending_extents: Option<BTreeSet<Extent>>,
    byte_count: u64,
    errors: Vec<ReadError>,
}

/// Verifies about one segment size of the `pending_extents` that `layout` still has. `None` stands for all.
async fn verify_extents(disk: &PacedDisk, layout: &Layout, pending_extents: Option<BTreeSet<Extent>>) -> ScrubStep {
    let mut pending_extents = pending_extents.unwrap_or_else(|| layout.get_extents().collect());
    let mut step = ScrubStep { pending_extents: None, byte_count: 0, errors: Vec::new() };
    for (position, extent) in layout.get_extents().enumerate() {
        if !pending_extents.contains(&extent) {
            continue;
        }
        if step.byte_count >= disk.config.segment_bytes {
            step.pending_extents = Some(pending_extents);
            break;
        }
        pending_extents.remove(&extent);
        step.byte_count += extent.length;
        step.errors.extend(verify_extent(disk, layout, position, extent).await.err());
    }
    step
}

/// Reads `extent`, which is at `position` among those of `layout`, from the device.
pub(super) async fn verify_extent(
    disk: &PacedDisk,
    layout: &Layout,
    position: usize,
    extent: Extent,
) -> Result<(), ReadError> {
    let reader = ExtentReader::open(disk, extent)?;
    // A cached copy would hide corruption on the device.
    reader.evict_cache();
    let Some(segment) = layout.iterate_all_segments().nth(position) else {
        return layout.runs[position - layout.iterate_all_segments().count()].verify_paced(&reader, disk).await;
    };
    let result = scan_paced(disk, &[*segment], |_| Ok(())).await;
    // Old segments would push the key index out of the page cache.
    reader.evict_cache();
    result
}
