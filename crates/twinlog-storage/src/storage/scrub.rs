//! Finds damaged data: the scrub verifies every segment and key run, and failed reads report here too.

use std::{collections::BTreeMap, sync::Arc};

use twinlog_consensus::{BootId, GroupId};

use super::Storage;
use crate::disk::data_file::{Extent, ExtentReader};
use crate::disk::pacer::{Pace, Pacer};
use crate::disk::rewrite::{Task, TaskOutput};
use crate::disk::{Disk, ReadError, layout::Layout, segment::scan_paced};
use crate::timer::Timer;
use crate::{Event, Lane, StorageConfig};

pub(super) struct ScrubState {
    /// Runs between passes.
    pub timer: Timer,
    /// The groups that this pass has not finished, the current one last.
    group_ids: Vec<GroupId>,
    /// The number of the current group's extents that are verified.
    verified_count: usize,
    is_running: bool,
    /// Selects the group at which passes start, so that frequent restarts do not leave any unverified.
    rotation: u64,
    /// The damaged segments that wait for a repair.
    pub damaged_extents: BTreeMap<GroupId, Vec<Extent>>,
    /// The number of damaged segments and the trim offset with which a group's damage could not be dropped.
    failed_drops: BTreeMap<GroupId, (usize, u64)>,
}

impl ScrubState {
    pub fn new(config: &StorageConfig, boot_id: BootId) -> Self {
        let timer =
            if config.scrub_bytes_per_second > 0 { Timer::Starting(config.scrub_interval) } else { Timer::Stopped };
        Self {
            timer,
            group_ids: Vec::new(),
            verified_count: 0,
            is_running: false,
            rotation: boot_id.0,
            damaged_extents: BTreeMap::new(),
            failed_drops: BTreeMap::new(),
        }
    }

    /// Returns the task that drops the group's damaged blocks. After a failure it waits for a further trim.
    pub fn plan_damage_drop(&self, group_id: GroupId, layout: &Layout, trim_offset: u64) -> Option<Task> {
        let extents = self.damaged_extents.get(&group_id).filter(|_| layout.is_indexed())?;
        let positions: Vec<_> = (0..layout.segments.len())
            .filter(|position| extents.contains(&layout.segments[*position].extent))
            .collect();
        let has_failed = self.failed_drops.get(&group_id) == Some(&(positions.len(), trim_offset));
        (!positions.is_empty() && !has_failed).then_some(Task::DropDamage { positions, trim_offset })
    }
}

impl Storage {
    /// Returns whether the replica has data that it cannot read until a repair or an index rebuild ends.
    pub fn is_damaged(&self, group_id: GroupId) -> bool {
        self.is_wal_damaged()
            || self.scrub.damaged_extents.contains_key(&group_id)
            || self.get_log(group_id).is_some_and(|log| !log.stored.layout.is_indexed())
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
        let layout = self.get_log(group_id).map_or_else(Arc::default, |log| log.stored.layout.clone());
        let first_position = self.scrub.verified_count;
        self.scrub.is_running = true;
        let verify = move |disk: &Disk| verify_extents(disk, &layout, first_position);
        self.start_job(Lane::Background, "scrub", verify, move |storage, step| {
            storage.scrub.is_running = false;
            storage.scrub.verified_count = step.next_position.unwrap_or(0);
            if step.next_position.is_none() {
                storage.scrub.group_ids.pop();
            }
            storage.counters.scrubbed_bytes += step.byte_count;
            step.errors.iter().for_each(|error| storage.report_read_error(group_id, error));
        });
    }

    /// Starts the repair of a segment or the rebuild of the key index, if `error` shows damage to data in use.
    pub(super) fn report_read_error(&mut self, group_id: GroupId, error: &ReadError) {
        let Ok(log) = self.replicas.get_log_mut(group_id) else { return };
        let layout = &log.stored.layout;
        if !error.is_damage {
            tracing::warn!(%group_id, %error, "a read failed");
        } else if layout.runs.iter().any(|run| run.extent == error.extent) {
            tracing::error!(%group_id, %error, "the key index is damaged, and is rebuilt from the log");
            log.update_layout(Layout::reset_index);
            self.counters.detected_damage += 1;
            self.compaction.add_candidates([group_id]);
        } else if layout.segments.iter().any(|segment| segment.extent == error.extent) {
            let extents = self.scrub.damaged_extents.entry(group_id).or_default();
            if !extents.contains(&error.extent) {
                tracing::error!(%group_id, %error, "a segment is damaged, and is repaired from the peer");
                extents.push(error.extent);
                self.counters.detected_damage += 1;
                self.events.push_back(Event::RepairNeeded { group_id });
                self.compaction.add_candidates([group_id]);
            }
        }
    }

    /// Applies the output of a [`Task::DropDamage`] on `planned`. Unlike a compaction it does not wait for transfers,
    /// which the damage keeps from ending. A receiver notices the changed prefix, and starts again.
    pub(super) fn finish_damage_drop(
        &mut self,
        group_id: GroupId,
        planned: &Layout,
        attempt: (usize, u64),
        output: TaskOutput,
    ) {
        let Ok(log) = self.replicas.get_log_mut(group_id) else { return };
        if let TaskOutput::DamageKept(reason) = output {
            if self.scrub.damaged_extents.contains_key(&group_id) {
                tracing::warn!(%group_id, %reason, "damaged blocks stay until they are repaired or obsolete");
                self.scrub.failed_drops.insert(group_id, attempt);
            }
        } else if log.update_layout(|layout| output.apply(planned, layout)) {
            tracing::warn!(%group_id, "dropped damaged blocks that a trim has made obsolete");
            self.counters.rewrites += 1;
            self.compaction.cancel_pass(group_id);
            self.update_damaged_segments(group_id);
        }
    }

    /// Forgets the group's damaged segments that have been replaced, and asks again for the repair of the others.
    pub(super) fn update_damaged_segments(&mut self, group_id: GroupId) {
        let Some(extents) = self.scrub.damaged_extents.get_mut(&group_id) else { return };
        let segments = self.replicas.get_log(group_id).map_or(&[][..], |log| &log.stored.layout.segments);
        extents.retain(|extent| segments.iter().any(|segment| segment.extent == *extent));
        if extents.is_empty() {
            self.scrub.damaged_extents.remove(&group_id);
            self.scrub.failed_drops.remove(&group_id);
            self.compaction.add_candidates([group_id]);
        } else {
            self.events.push_back(Event::RepairNeeded { group_id });
        }
    }
}

struct ScrubStep {
    /// `None` if the layout has no further extent.
    next_position: Option<usize>,
    byte_count: u64,
    errors: Vec<ReadError>,
}

/// Verifies about one segment size of the extents of `layout`, from `first_position`.
fn verify_extents(disk: &Disk, layout: &Layout, first_position: usize) -> ScrubStep {
    let mut pacer = Pacer::new(Pace::Fixed(disk.config.scrub_bytes_per_second));
    let mut step = ScrubStep { next_position: None, byte_count: 0, errors: Vec::new() };
    for (position, extent) in layout.get_extents().enumerate().skip(first_position) {
        if step.byte_count >= disk.config.segment_bytes {
            step.next_position = Some(position);
            break;
        }
        step.byte_count += extent.length;
        step.errors.extend(verify_extent(disk, layout, position, extent, &mut pacer).err());
    }
    pacer.reserve_bytes(disk, 0);
    step
}

fn verify_extent(
    disk: &Disk,
    layout: &Layout,
    position: usize,
    extent: Extent,
    pacer: &mut Pacer,
) -> Result<(), ReadError> {
    let reader = ExtentReader::open(disk, extent)?;
    // A cached copy would hide damage on the device.
    reader.evict_cache();
    if let Some(run_position) = position.checked_sub(layout.segments.len()) {
        return layout.runs[run_position].scan_paced(disk, pacer, drop);
    }
    let result = scan_paced(disk, pacer, &layout.segments[position..=position], |_| Ok(()));
    // Old segments would push the key index out of the page cache.
    reader.evict_cache();
    result
}
