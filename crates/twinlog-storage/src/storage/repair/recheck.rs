//! Reads corrupt data again, so that a replica needs no peer to recover from an outage of its disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use twinlog_consensus::GroupId;

use super::RepairManager;
use crate::DecodeError;
use crate::disk::data_file::Extent;
use crate::disk::layout::Layout;
use crate::disk::pacing::PacedDisk;
use crate::disk::read_retry::{LossPolicy, RetryOutcome, retry_read};
use crate::disk::segment::Segment;
use crate::disk::{ReadError, ReadErrorKind};
use crate::storage::context::Context;
use crate::storage::scheduler::IoClass;
use crate::storage::scrub::verify_extent;
use crate::storage::state_sync::fetcher::RangeFetcher;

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
    /// Forgets the runs that `layout` no longer has. Starts again with the shortest pause if nothing is corrupt.
    pub fn drop_obsolete_state(&mut self, layout: &Layout) {
        self.unreadable_runs.retain(|extent, _| layout.runs.iter().any(|run| run.extent == *extent));
        if self.unreadable_runs.is_empty() && !layout.has_corrupt_segments() {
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

    async fn read_corrupt_data(&self, disk: &PacedDisk, layout: &Layout) -> RecheckResult {
        let mut result = RecheckResult::default();
        for (extent, range) in &self.unreadable_runs {
            // The error may be one of the descriptor that lookups share.
            disk.open_files.close_file(extent.file_id);
            result.run_outcomes.push((*extent, retry_read(disk, *range).await));
        }
        // The first I/O error ends a recheck, so each one starts at another segment.
        let mut positions: Vec<_> = layout.find_corrupt_segments().collect();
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

pub(in crate::storage) enum RecheckCompletion {
    Rechecked(Vec<(GroupId, RecheckResult)>),
    BadSectors(GroupId, Vec<ReadError>),
}

#[derive(Default)]
pub(in crate::storage) struct RecheckResult {
    intact_segments: Vec<Segment>,
    segment_errors: Vec<ReadError>,
    run_outcomes: Vec<(Extent, RetryOutcome)>,
}

impl RepairManager {
    /// Starts one job for the replicas whose recheck is due, unless the previous job still runs.
    pub(super) fn tick_rechecks(&mut self, context: &mut Context) {
        if self.is_rechecking {
            return;
        }
        let mut rechecks: Vec<(GroupId, Recheck, Arc<Layout>)> = Vec::new();
        for group_id in Vec::from_iter(self.groups.keys().copied()) {
            if let (Some(corruption), Ok(log)) = (self.groups.get_mut(&group_id), context.replicas.get_log(group_id))
                && corruption.recheck.advance_tick()
            {
                rechecks.push((group_id, corruption.recheck.clone(), log.stored.layout.clone()));
            }
        }
        if rechecks.is_empty() {
            return;
        }
        self.is_rechecking = true;
        let run = move |disk: PacedDisk| async move {
            let mut results = Vec::new();
            for (group_id, recheck, layout) in rechecks {
                results.push((group_id, recheck.read_corrupt_data(&disk, &layout).await));
            }
            RecheckCompletion::Rechecked(results)
        };
        context.jobs.start_paced_job(IoClass::Compaction, "recheck damaged data", run);
    }

    pub fn complete_job(&mut self, context: &mut Context, fetcher: &mut RangeFetcher, completion: RecheckCompletion) {
        match completion {
            RecheckCompletion::Rechecked(results) => {
                self.is_rechecking = false;
                results
                    .into_iter()
                    .for_each(|(group_id, result)| self.finish_recheck(context, fetcher, group_id, result));
            }
            RecheckCompletion::BadSectors(group_id, errors) => context.requests.report_read_errors(group_id, errors),
        }
    }

    fn finish_recheck(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        result: RecheckResult,
    ) {
        let mut has_recovered = false;
        for segment in &result.intact_segments {
            // A repair may have cut the segment meanwhile, which leaves its extent unreadable.
            let clear_mark = |layout: &mut Layout| {
                layout.segments.contains(segment) && layout.corrupt_extents.remove(&segment.extent)
            };
            has_recovered |= context.update_layout(group_id, clear_mark) == Some(true);
        }
        result.segment_errors.iter().for_each(|error| self.report_read_error(context, fetcher, group_id, error));
        for (extent, outcome) in result.run_outcomes {
            if outcome == RetryOutcome::Persistent {
                self.report_read_error(
                    context,
                    fetcher,
                    group_id,
                    &extent.describe_corruption(DecodeError("an I/O error persists")),
                );
            } else if let (RetryOutcome::Readable, Some(corruption)) = (outcome, self.groups.get_mut(&group_id)) {
                has_recovered |= corruption.recheck.unreadable_runs.remove(&extent).is_some();
            }
        }
        if has_recovered {
            tracing::warn!(%group_id, "data whose read had failed is readable and intact again");
            context.requests.request_filter_update();
            self.watch_replica(context, group_id);
        }
    }
}

/// Verifies all segments of a group now. Otherwise each bad sector would start its own delay before a salvage.
pub(super) fn find_bad_sectors(context: &mut Context, group_id: GroupId, layout: Arc<Layout>) {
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
        RecheckCompletion::BadSectors(group_id, errors)
    };
    context.jobs.start_paced_job(IoClass::StateSync, "find bad sectors", verify);
}
