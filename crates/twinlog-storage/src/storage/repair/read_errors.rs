//! Marks the data that a failed read shows to be corrupt.

use std::sync::Arc;

use twinlog_consensus::GroupId;

use super::RepairManager;
use crate::GroupLog;
use crate::disk::layout::Layout;
use crate::disk::{ReadError, ReadErrorKind};
use crate::storage::context::Context;
use crate::storage::state_sync::fetcher::RangeFetcher;

impl RepairManager {
    /// Starts the repair of a segment or the rebuild of the key index, if `error` shows corruption of data in use.
    pub fn report_read_error(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        error: &ReadError,
    ) {
        if error.kind == ReadErrorKind::Transient {
            tracing::warn!(%group_id, %error, "a read failed");
            return;
        }
        let has_run = |log: &GroupLog| log.stored.layout.runs.iter().any(|run| run.extent == error.extent);
        if let ReadErrorKind::Unreadable { range, .. } = error.kind
            && context.get_log(group_id).is_some_and(has_run)
        {
            let recheck = &mut self.groups.entry(group_id).or_default().recheck;
            if recheck.unreadable_runs.insert(error.extent, range).is_none() {
                tracing::error!(%group_id, %error, "the key index is unreadable, and is rebuilt if that persists");
                self.watch_replica(context, group_id);
            }
            return;
        }
        mark_staged_corruption(context, fetcher, group_id, error);
        let Ok(log) = context.replicas.get_log(group_id) else { return };
        let layout = &log.stored.layout;
        if layout.runs.iter().any(|run| run.extent == error.extent) {
            tracing::error!(%group_id, %error, "the key index is damaged, and is rebuilt from the log");
            context.update_layout(group_id, Layout::reset_index);
            context.requests.request_urgent_manifest();
            context.counters.detected_corruption += 1;
            self.watch_replica(context, group_id);
        } else if let Some(position) = layout.runs.iter().position(|run| run.extent.contains_start_of(error.extent)) {
            if !layout.runs[position].has_corrupt_summary {
                tracing::error!(%group_id, %error, "a key filter is damaged, and is rebuilt from its run");
                context.update_layout(group_id, |layout| layout.runs[position].has_corrupt_summary = true);
                context.counters.detected_corruption += 1;
            }
        } else if layout.scan_index.contains_extent(error.extent) {
            tracing::error!(%group_id, %error, "the scan index is damaged, and is rebuilt from the log");
            context.update_layout(group_id, Layout::reset_scan_index);
            context.counters.detected_corruption += 1;
        } else if layout.segments.iter().any(|segment| segment.extent == error.extent) {
            self.groups.entry(group_id).or_default().repair.has_corruption |= error.kind == ReadErrorKind::Corrupt;
            if layout.corrupt_extents.contains(&error.extent) {
                return;
            }
            let is_first = !layout.has_corrupt_segments();
            context.update_layout(group_id, |layout| layout.corrupt_extents.insert(error.extent));
            context.requests.request_urgent_manifest();
            context.counters.detected_corruption += 1;
            self.groups.entry(group_id).or_default().repair.restart_rounds();
            if is_first {
                tracing::error!(%group_id, %error, "a segment is damaged, and is repaired from the peer");
                context.requests.request_immediate_manifest();
                self.watch_replica(context, group_id);
            }
        }
    }
}

/// Applies `error` to the staged snapshot, which shares extents with the layout that its installation replaces.
fn mark_staged_corruption(context: &mut Context, fetcher: &mut RangeFetcher, group_id: GroupId, error: &ReadError) {
    let Ok(log) = context.replicas.get_log_mut(group_id) else { return };
    let has_extent = |layout: &Layout| layout.get_extents().any(|extent| extent == error.extent);
    let Some(staged) = log.stored.staged.as_mut().filter(|staged| has_extent(&staged.layout)) else { return };
    if staged.layout.scan_index.contains_extent(error.extent) {
        Arc::make_mut(staged).layout.reset_scan_index();
    } else if !has_extent(&log.stored.layout) {
        tracing::error!(%group_id, %error, "a partly received snapshot is damaged, and is received again");
        fetcher.discard_snapshot(context, group_id);
    } else if staged.layout.runs.iter().any(|run| run.extent == error.extent) {
        Arc::make_mut(staged).layout.reset_index();
    } else {
        Arc::make_mut(staged).layout.corrupt_extents.insert(error.extent);
    }
}
