//! Downloads another replica's log from its start, because its entries of a lost range cannot be combined with those here.
//!
//! A complete log replaces the segments. One that is short or has losses tells the unknown rows, and a fill follows.

use std::sync::Arc;

use twinlog_consensus::{GroupId, LogIndex, NodeId};

use super::RepairManager;
use crate::DecodeError;
use crate::disk::layout::Layout;
use crate::disk::layout::losses::Losses;
use crate::disk::layout::losses::row_recovery::RecoveredRows;
use crate::disk::manifest::StagedData;
use crate::disk::rewrite::splice::{RepairMethod, Replacement, get_min_prefix_index};
use crate::storage::context::Context;
use crate::storage::state_sync::fetcher::{Goal, RangeFetcher};
use crate::storage::state_sync::message::{ChunkRequest, ChunkScope, LossReport, Message, send_message};

impl RepairManager {
    /// Starts a refill from `peer`, which has the lost entry `found_index`. The first attempt with each node needs a
    /// complete log, because only that leaves no key unconfirmed.
    pub(super) fn start_refill(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        peer: NodeId,
        found_index: LogIndex,
        is_first_attempt: bool,
    ) {
        if is_first_attempt {
            return self.replace_prefix(context, fetcher, group_id, peer);
        }
        let (Ok(log), Some(corruption)) = (context.replicas.get_log(group_id), self.groups.get_mut(&group_id)) else {
            return;
        };
        let last_index = get_min_prefix_index(&log.stored.layout);
        let last_epoch = log.get_summary().get_epoch(last_index);
        let download_id = context.allocate_state_sync_id();
        corruption.search.report_request = Some((download_id, found_index));
        let request = ChunkRequest { download_id, first_index: LogIndex(1), last_index, last_epoch };
        send_message(context, group_id, peer, &Message::RequestLossReport(request));
    }

    fn replace_prefix(&mut self, context: &mut Context, fetcher: &mut RangeFetcher, group_id: GroupId, peer: NodeId) {
        self.start_range_repair(context, fetcher, group_id, peer, RepairMethod::WholePrefix, LogIndex(1)..=LogIndex(1));
    }

    pub fn handle_loss_report(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        peer: NodeId,
        report: &LossReport,
    ) -> Result<(), DecodeError> {
        let losses = Losses::decode(&report.losses)?;
        let request = self.groups.get_mut(&group_id).and_then(|corruption| {
            corruption.search.report_request.take_if(|(download_id, _)| *download_id == report.request.download_id)
        });
        let (Some((_, found_index)), Some(log)) = (request, context.get_log(group_id)) else { return Ok(()) };
        // A peer that is further ahead takes the entries from here, and then offers its snapshot.
        let reference_index = report.prefix.reference_index.max(losses.get_reference_index());
        if reference_index > log.get_applied_index() || fetcher.get_download(group_id).is_some() {
            return Ok(());
        }
        let last_index = report.request.last_index.max(found_index);
        if losses.is_empty() && last_index >= get_min_prefix_index(&log.stored.layout) {
            self.replace_prefix(context, fetcher, group_id, peer);
        } else if log.stored.layout.is_indexed() {
            let goal = Goal::Repair {
                method: RepairMethod::RecoverRows,
                first_index: LogIndex(1),
                scope: ChunkScope::Whole,
                accepts_part: false,
            };
            let staged = StagedData { layout: Layout { losses, ..Layout::default() }, ..StagedData::default() };
            fetcher.start_download(context, group_id, peer, goal, staged, last_index);
            fetcher.require_prefix(group_id, report.prefix);
        }
        Ok(())
    }

    pub(super) fn finish_row_recovery(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        planned: &Layout,
        replacement: &Arc<Replacement>,
        rows: Option<RecoveredRows>,
    ) {
        if fetcher.get_replacement(context, group_id).as_ref() == Some(replacement) {
            fetcher.discard_snapshot(context, group_id);
        }
        if rows.is_some_and(|rows| self.apply_repair(context, group_id, |layout| rows.apply(planned, layout))) {
            tracing::info!(%group_id, "the log of another replica has told the keys of lost entries");
            self.watch_new_losses(context, group_id);
        }
    }
}
