//! Keeps downloads within the free disk space.

use twinlog_consensus::{GroupId, NodeId};

use crate::disk::layout::Layout;
use crate::storage::context::Context;
use crate::storage::space::SpaceClass;
use crate::storage::state_sync::fetcher::{Download, Goal, RangeFetcher};
use crate::storage::state_sync::message::Offer;
use crate::{Event, GroupLog};

/// What the installation of a snapshot adds to a replica and removes from it.
#[derive(Clone, Copy)]
struct SnapshotSize {
    new_bytes: u64,
    replaced_bytes: u64,
}

impl SnapshotSize {
    fn new(log: &GroupLog, staged: &Layout, unstaged_bytes: u64) -> Self {
        let new_bytes = staged.count_exclusive_bytes(&log.stored.layout) + unstaged_bytes;
        Self { new_bytes, replaced_bytes: log.stored.layout.count_exclusive_bytes(staged) }
    }
}

/// Decides whether to download `offer` on top of `staged`. The error is the least space that it is known to take.
pub(super) fn admit_offer(
    context: &mut Context,
    group_id: GroupId,
    offer: &Offer,
    start_offset: u64,
    staged: &Layout,
    can_compact: bool,
) -> Result<(), u64> {
    let Ok(log) = context.replicas.get_log(group_id) else { return Err(0) };
    if !context.trim_limits.has_shortage(log) && context.space.has_space(SpaceClass::Growth { freed_bytes: 0 }, 0) {
        return Ok(());
    }
    if let Some(start) = offer.summary.get_last_epoch_start() {
        context.trim_limits.record_offered_start_offset(group_id, start.generation, start_offset);
    }
    let min_bytes = context.trim_limits.get_min_snapshot_bytes(log, offer.prefix.id);
    let missing_bytes = min_bytes.saturating_sub(staged.count_exclusive_bytes(&log.stored.layout));
    // A download would keep the segments that it continues, and would compete with the compaction for space.
    let is_admitted =
        !can_compact && can_stage_bytes(context, SnapshotSize::new(log, staged, missing_bytes), missing_bytes);
    if context.replicas.get_applied_memtable_bytes() > 0 {
        // That lets compaction reach the latest records, and frees the WAL.
        context.request_checkpoint();
    }
    if is_admitted { Ok(()) } else { Err(min_bytes) }
}

/// Returns whether a snapshot of `size` fits if `missing_bytes` follow the chunks of all downloads.
fn can_stage_bytes(context: &Context, size: SnapshotSize, missing_bytes: u64) -> bool {
    let freed_bytes = size.replaced_bytes;
    let class = if size.new_bytes < freed_bytes { SpaceClass::Replacement } else { SpaceClass::Growth { freed_bytes } };
    context.space.has_space_for_snapshot(class, missing_bytes)
}

/// Ends the download of the group's snapshot unless the disk has space for the chunks that it has received.
pub(in crate::storage) fn enforce_space_limit(context: &mut Context, fetcher: &mut RangeFetcher, group_id: GroupId) {
    let Some(download @ Download { goal: Goal::Snapshot { offer, .. }, .. }) = fetcher.get_download(group_id) else {
        return;
    };
    let Ok(log) = context.replicas.get_log(group_id) else { return };
    let Some(staged) = &log.stored.staged else { return };
    let size = SnapshotSize::new(log, &staged.layout, download.get_unstaged_bytes());
    let previous_bytes = context.trim_limits.get_min_snapshot_bytes(log, offer.prefix.id);
    let (peer, offer) = (download.peer, Offer::clone(offer));
    if !can_stage_bytes(context, size, 0) {
        // Files take more than their extents, so a retry that fails at the same point must raise the bound too.
        reject_snapshot(
            context,
            fetcher,
            group_id,
            peer,
            offer,
            size.new_bytes.max(previous_bytes + previous_bytes / 4),
        );
    }
}

/// Drops what is staged of a snapshot that takes at least `min_bytes`, and starts to free the trimmed records.
pub(super) fn reject_snapshot(
    context: &mut Context,
    fetcher: &mut RangeFetcher,
    group_id: GroupId,
    peer: NodeId,
    offer: Offer,
    min_bytes: u64,
) {
    let has_staged_data = context.get_log(group_id).is_some_and(|log| log.stored.staged.is_some());
    if has_staged_data && !fetcher.is_repairing(group_id) {
        fetcher.discard_snapshot(context, group_id);
    }
    let Ok(log) = context.replicas.get_log(group_id) else { return };
    if offer.summary.get_last_index() <= log.get_applied_index() {
        // Entries have overtaken the offer, so no later offer or entry would end a shortage.
        return;
    }
    if !context.trim_limits.has_shortage(log) {
        tracing::warn!(
            %group_id,
            min_bytes,
            available_bytes = context.space.get_available_bytes(),
            "a replica cannot catch up, because the disk has no space for its snapshot"
        );
    }
    context.trim_limits.record_shortage(log, offer.prefix.id, min_bytes, context.timers.get_time());
    context.events.push_back(Event::SnapshotRefused { group_id, peer, summary: offer.summary, context: offer.context });
    context.requests.add_rewrite_candidates([group_id]);
    // The space may be that of another group's trimmed entries.
    context.requests.add_rewrite_candidates(context.trim_limits.release_all_holds());
    context.requests.request_wal_cleanup();
}
