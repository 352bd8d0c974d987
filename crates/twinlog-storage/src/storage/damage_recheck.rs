//! Reads damaged data again, so that a replica needs no peer to recover from an outage of its disk.

use std::{collections::BTreeMap, sync::Arc};

use twinlog_consensus::GroupId;

use super::{Storage, scheduler::IoClass, scrub::verify_extent};
use crate::DecodeError;
use crate::disk::read_retry::{RetryOutcome, retry_read};
use crate::disk::{ReadError, ReadErrorKind, data_file::Extent, layout::Layout, pacing::PacedDisk, segment::Segment};

/// The pause before a recheck grows by this each time, up to the maximum.
const PAUSE_STEP_TICK_COUNT: usize = 2;
const MAX_PAUSE_TICK_COUNT: usize = 20;

/// The rechecks of one replica.
#[derive(Clone, Default)]
pub(super) struct Recheck {
    /// The key runs with an I/O error, each with the range that has failed. They stay in use unless the error persists.
    pub unreadable_runs: BTreeMap<Extent, Extent>,
    started_count: usize,
    idle_tick_count: usize,
}

impl Recheck {
    /// Forgets the runs that `layout` no longer has. Starts again with the shortest pause if nothing is damaged.
    pub fn drop_obsolete_state(&mut self, layout: &Layout) {
        self.unreadable_runs.retain(|extent, _| layout.runs.iter().any(|run| run.extent == *extent));
        if self.unreadable_runs.is_empty() && !layout.has_damaged_segments() {
            *self = Self::default();
        }
    }

    /// Returns whether the next recheck is due.
    fn advance_tick(&mut self) -> bool {
        self.idle_tick_count += 1;
        let pause_tick_count = MAX_PAUSE_TICK_COUNT.min(PAUSE_STEP_TICK_COUNT * (self.started_count + 1));
        let is_due = self.idle_tick_count >= pause_tick_count;
        if is_due {
            (self.started_count, self.idle_tick_count) = (self.started_count + 1, 0);
        }
        is_due
    }

    async fn read_damaged_data(&self, disk: &PacedDisk, layout: &Layout) -> RecheckResult {
        let mut result = RecheckResult::default();
        for (extent, range) in &self.unreadable_runs {
            // The error may be one of the descriptor that lookups share.
            disk.open_files.close_file(extent.file_id);
            result.run_outcomes.push((*extent, retry_read(disk, *range).await));
        }
        // The first I/O error ends a recheck, so each one starts at another segment.
        let mut positions: Vec<_> = layout.find_damaged_segments().collect();
        let start = self.started_count.checked_rem(positions.len()).unwrap_or(0);
        positions.rotate_left(start);
        for position in positions {
            let segment = layout.segments[position];
            match verify_extent(disk, layout, position, segment.extent).await {
                Ok(()) => result.intact_segments.push(segment),
                Err(error) => result.segment_errors.push(error),
            }
            if result.segment_errors.last().is_some_and(|error| error.kind != ReadErrorKind::Corrupt) {
                break;
            }
        }
        result
    }
}

#[derive(Default)]
struct RecheckResult {
    intact_segments: Vec<Segment>,
    segment_errors: Vec<ReadError>,
    run_outcomes: Vec<(Extent, RetryOutcome)>,
}

impl Storage {
    /// Starts one job for the replicas whose recheck is due, unless the previous job still runs.
    pub(super) fn tick_rechecks(&mut self) {
        if self.damage.is_rechecking {
            return;
        }
        let mut rechecks: Vec<(GroupId, Recheck, Arc<Layout>)> = Vec::new();
        for group_id in self.damage.list_group_ids() {
            if let (Some(damage), Ok(log)) = (self.damage.get_mut(group_id), self.replicas.get_log(group_id))
                && damage.recheck.advance_tick()
            {
                rechecks.push((group_id, damage.recheck.clone(), log.stored.layout.clone()));
            }
        }
        if rechecks.is_empty() {
            return;
        }
        self.damage.is_rechecking = true;
        let run = move |disk: PacedDisk| async move {
            let mut results = Vec::new();
            for (group_id, recheck, layout) in rechecks {
                results.push((group_id, recheck.read_damaged_data(&disk, &layout).await));
            }
            results
        };
        self.start_paced_job(IoClass::Compaction, "recheck damaged data", run, |storage, results| {
            storage.damage.is_rechecking = false;
            results.into_iter().for_each(|(group_id, result)| storage.finish_recheck(group_id, result));
        });
    }

    fn finish_recheck(&mut self, group_id: GroupId, result: RecheckResult) {
        let mut has_recovered = false;
        for segment in &result.intact_segments {
            // A repair may have cut the segment meanwhile, which leaves its extent unreadable.
            let clear_mark = |layout: &mut Layout| {
                layout.segments.contains(segment) && layout.damaged_extents.remove(&segment.extent)
            };
            has_recovered |= self.update_layout(group_id, clear_mark) == Some(true);
        }
        result.segment_errors.iter().for_each(|error| self.report_read_error(group_id, error));
        for (extent, outcome) in result.run_outcomes {
            if outcome == RetryOutcome::Persistent {
                self.report_read_error(group_id, &extent.describe_damage(DecodeError("an I/O error persists")));
            } else if let (RetryOutcome::Readable, Some(damage)) = (outcome, self.damage.get_mut(group_id)) {
                has_recovered |= damage.recheck.unreadable_runs.remove(&extent).is_some();
            }
        }
        if has_recovered {
            tracing::warn!(%group_id, "data whose read had failed is readable and intact again");
            self.key_filters.request_update();
            self.watch_replica(group_id);
        }
    }
}
