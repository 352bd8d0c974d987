//! The scrub, which verifies every segment and key run in a loop.

use std::{collections::BTreeSet, sync::Arc};

use twinlog_consensus::{BootId, GroupId};

use super::Storage;
use super::scheduler::IoClass;
use crate::StorageConfig;
use crate::disk::data_file::{Extent, ExtentReader};
use crate::disk::pacing::PacedDisk;
use crate::disk::{ReadError, ReadErrorKind, layout::Layout, read_retry::LossPolicy, segment::scan_paced};
use crate::timer::Timer;

/// The unverified extents of a group. `None` before its first step and after its last one.
type PendingExtents = Option<BTreeSet<Extent>>;

pub(super) struct ScrubState {
    /// Runs between passes.
    pub timer: Timer,
    /// The groups that this pass has not finished, the current one last.
    group_ids: Vec<GroupId>,
    /// The unverified extents of the current group, once it has started. Later ones wait for the next pass.
    pending_extents: Option<BTreeSet<Extent>>,
    is_running: bool,
    /// Selects the group at which passes start, so that frequent restarts do not leave any unverified.
    rotation: u64,
    /// The groups for which [`Storage::request_verification`] has not ended.
    requested_group_ids: BTreeSet<GroupId>,
    /// The groups that had a transient read error during their last requested verification.
    failed_group_ids: BTreeSet<GroupId>,
}

impl ScrubState {
    pub fn new(config: &StorageConfig, boot_id: BootId) -> Self {
        let timer =
            if config.scrub_bytes_per_second > 0 { Timer::Starting(config.scrub_interval) } else { Timer::Stopped };
        Self {
            timer,
            group_ids: Vec::new(),
            pending_extents: None,
            is_running: false,
            rotation: boot_id.0,
            requested_group_ids: BTreeSet::new(),
            failed_group_ids: BTreeSet::new(),
        }
    }
}

impl Storage {
    /// Verifies every segment and key run of a group at the rate of a transfer, after those of the earlier requests.
    pub fn request_verification(&mut self, group_id: GroupId) {
        if self.scrub.requested_group_ids.is_empty() {
            self.start_verification_step(group_id, None);
        }
        if self.scrub.requested_group_ids.insert(group_id) {
            self.scrub.failed_group_ids.remove(&group_id);
        }
    }

    /// Returns whether the last requested verification of the group has ended, and has left data unread.
    pub fn has_verification_failed(&self, group_id: GroupId) -> bool {
        self.scrub.failed_group_ids.contains(&group_id) && !self.is_verifying(group_id)
    }

    /// Returns whether a requested verification of the group has not ended.
    pub fn is_verifying(&self, group_id: GroupId) -> bool {
        self.scrub.requested_group_ids.contains(&group_id)
    }

    fn start_verification_step(&mut self, group_id: GroupId, pending_extents: PendingExtents) {
        self.start_scrub_step(IoClass::Transfer, group_id, pending_extents, move |storage, pending_extents| {
            if pending_extents.is_some() {
                return storage.start_verification_step(group_id, pending_extents);
            }
            storage.scrub.requested_group_ids.remove(&group_id);
            if let Some(&next_group_id) = storage.scrub.requested_group_ids.first() {
                storage.start_verification_step(next_group_id, None);
            }
        });
    }

    pub(super) fn poll_scrub(&mut self) {
        if self.scrub.timer.poll_expiry(self.now) {
            let has_data = |group_id: &GroupId| {
                self.get_log(*group_id).is_some_and(|log| log.stored.layout.get_extents().next().is_some())
            };
            let mut group_ids: Vec<_> = self.replicas.list_group_ids().into_iter().filter(has_data).collect();
            let start = self.scrub.rotation.checked_rem(group_ids.len() as u64).unwrap_or(0);
            group_ids.rotate_left(start as usize);
            self.scrub.group_ids = group_ids;
        }
        if self.scrub.is_running || !self.scrub.timer.is_stopped() || self.disk.config.scrub_bytes_per_second == 0 {
            return;
        }
        let Some(&group_id) = self.scrub.group_ids.last() else {
            return self.scrub.timer.ensure_started(self.disk.config.scrub_interval.max(super::RETRY_DELAY));
        };
        let pending_extents = self.scrub.pending_extents.take();
        self.scrub.is_running = true;
        self.start_scrub_step(IoClass::Scrub, group_id, pending_extents, |storage, pending_extents| {
            storage.scrub.is_running = false;
            storage.scrub.pending_extents = pending_extents;
            if storage.scrub.pending_extents.is_none() {
                storage.scrub.group_ids.pop();
            }
        });
    }

    fn start_scrub_step(
        &mut self,
        class: IoClass,
        group_id: GroupId,
        pending_extents: PendingExtents,
        complete: impl FnOnce(&mut Self, PendingExtents) + Send + 'static,
    ) {
        let layout = self.get_log(group_id).map_or_else(Arc::default, |log| log.stored.layout.clone());
        let verify = move |disk: PacedDisk| async move { verify_extents(&disk, &layout, pending_extents).await };
        self.start_paced_job(class, "scrub", verify, move |storage, step| {
            storage.counters.scrubbed_bytes += step.byte_count;
            step.errors.iter().for_each(|error| storage.report_read_error(group_id, error));
            if storage.is_verifying(group_id) && step.errors.iter().any(|error| error.kind == ReadErrorKind::Transient)
            {
                storage.scrub.failed_group_ids.insert(group_id);
            }
            complete(storage, step.pending_extents);
        });
    }

    /// Verifies all segments of a group now. Otherwise each bad sector would start its own delay before a salvage.
    pub(super) fn find_bad_sectors(&mut self, group_id: GroupId, layout: Arc<Layout>) {
        let verify = move |disk: PacedDisk| async move {
            let mut errors = Vec::new();
            for (position, segment) in layout.segments.iter().enumerate() {
                // An outage must not mark every segment.
                if let Err(error) = verify_extent(&disk, &layout, position, segment.extent).await
                    && LossPolicy::CorruptOrPersistent.confirm_loss(&disk, error.clone()).await.is_ok()
                {
                    errors.push(error);
                }
            }
            errors
        };
        self.start_paced_job(IoClass::Transfer, "find bad sectors", verify, move |storage, errors| {
            errors.iter().for_each(|error| storage.report_read_error(group_id, error));
        });
    }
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
    // A cached copy would hide damage on the device.
    reader.evict_cache();
    if let Some(run_position) = position.checked_sub(layout.segments.len()) {
        return layout.runs[run_position].verify_paced(&reader, disk).await;
    }
    let result = scan_paced(disk, &layout.segments[position..=position], |_| Ok(())).await;
    // Old segments would push the key index out of the page cache.
    reader.evict_cache();
    result
}
