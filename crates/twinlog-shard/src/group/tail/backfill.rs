//! Extends a leader's tail backwards until it continues the peer's log (T6).

use std::time::Duration;

use twinlog_consensus::{Entry, EntryPayload, HolderProgress, LogIndex, ProcessId, TailRequest};
use twinlog_storage::{Lookup, StorageError};

use crate::context::ShardContext;
use crate::group::Group;
use crate::interface::LinkId;
use crate::peers::frame::Item;

/// The size of one part. It prolongs one loop iteration and one flush of the holder.
const PART_BYTES: usize = 128 << 10;
const FIRST_PART_ENTRY_COUNT: usize = 256;
/// What an entry counts for, beside its command.
const ENTRY_OVERHEAD_BYTES: usize = 32;
/// No part starts while the holder has this much of the parts unflushed, or withholds their window because its memory is
/// full. Appends do not count, since they can keep more than this in flight permanently.
const WINDOW_BYTES: u64 = 1 << 20;
const WINDOW_POLL_INTERVAL: Duration = Duration::from_millis(2);

impl Group {
    /// Returns the progress of a tail that needs a backfill and can get one.
    pub(super) fn find_incomplete_tail(&self, context: &ShardContext) -> Option<HolderProgress> {
        let progress = self.replica.get_holder_progress()?;
        let target_index = self.find_backfill_target(context, progress.base_index)?;
        let is_trimmed =
            self.replica.get_log().get_runs().last().is_some_and(|run| run.first_index <= progress.base_index);
        let is_possible = !is_trimmed
            && !progress.is_rejected
            && !self.is_compacting_for_other_follower(context, progress.holder.replica_id)
            && context.tails.get_candidates().is_usable(progress.holder)
            && context.get_log(self.id).get_first_sendable_index() <= target_index.get_next();
        is_possible.then_some(progress)
    }

    /// Returns the index down to which a tail that starts after `base_index` should be extended, if any.
    fn find_backfill_target(&self, context: &ShardContext, base_index: LogIndex) -> Option<LogIndex> {
        // The copy of a rebuild takes too long for credits to wait for it.
        if self.is_rebuilding() && base_index > self.get_required_base(context) {
            return Some(self.get_required_base(context));
        }
        let peer_index = self.replica.get_replicated_index();
        let peer = self.replica.get_peer().filter(|_| base_index > peer_index)?;
        // A peer or learner that catches up needs the same entries, and becomes a full copy with them.
        let is_peer_catching_up = [peer].into_iter().chain(self.replica.get_learner()).any(|follower| {
            self.replica.get_follower_progress(follower).is_some()
                && context.peers.get_healthy_replica(follower.node_id) == Some(follower)
                && !context.peers.is_disk_full(follower)
                && (follower == peer || peer_index == LogIndex(0))
        });
        (!is_peer_catching_up).then_some(peer_index)
    }

    /// Reads the entries before the base. A log can be read only forwards, so their number is an estimate.
    pub(crate) fn start_backfill_part(&mut self, context: &mut ShardContext) {
        if let Some(holder) = self.find_next_holder(context) {
            return self.start_prefill_part(context, holder);
        }
        let Some(progress) = self.find_incomplete_tail(context) else {
            // A leader whose prefill has become impossible takes a holder without one.
            if self.replica.get_holder().is_none() {
                self.mark_ready(context);
            }
            return context.catch_up.get_backfills().remove_current_group();
        };
        if await_backfill_window(context, progress.holder).is_none() {
            return;
        }
        let entry_count = self.tail.backfill_entry_count.unwrap_or(FIRST_PART_ENTRY_COUNT);
        let entry_count = (entry_count * get_part_bytes(context, progress.holder) / PART_BYTES).max(1);
        let previous_index = LogIndex(progress.base_index.0.saturating_sub(entry_count as u64));
        // One read has entries of either the memory or the disk.
        let checkpoint_index =
            Some(context.get_log(self.id).get_checkpoint_index()).filter(|index| *index < progress.base_index);
        let first_index = previous_index
            .max(checkpoint_index.unwrap_or_default())
            .max(self.find_backfill_target(context, progress.base_index).unwrap_or_default())
            .get_next();
        self.read_backfill_part(context, first_index, 2 * PART_BYTES);
    }

    pub(super) fn read_backfill_part(&mut self, context: &mut ShardContext, first_index: LogIndex, max_bytes: usize) {
        let mut entries = Vec::new();
        match context.storage.read_entries(self.id, first_index, max_bytes, &mut entries) {
            Ok(Lookup::Pending(read_id)) => context.catch_up.get_backfills().start_read(read_id),
            result => self.send_backfill_part(context, result.map(|_| entries)),
        }
    }

    pub(crate) fn send_backfill_part(&mut self, context: &mut ShardContext, result: Result<Vec<Entry>, StorageError>) {
        let (now, mut entries) = (context.now.monotonic, result.unwrap_or_default());
        if let Some(holder) = self.find_next_holder(context) {
            return self.send_prefill_part(context, holder, entries);
        }
        let Some(progress) = self.find_incomplete_tail(context) else { return };
        entries.retain(|entry| entry.index <= progress.base_index);
        if entries.is_empty() {
            return context.catch_up.get_backfills().record_failure(now);
        }
        let byte_count = charge_part(context, &entries);
        let (base_index, entry_count) = (entries[0].index.get_previous(), entries.len());
        match self.replica.build_tail_backfill(entries.into()) {
            Ok(mut request) => {
                self.request_retention(context, &mut request);
                self.tail.backfill_entry_count = Some(entry_count * PART_BYTES / byte_count);
                context.catch_up.get_backfills().await_base(now, progress.base_index);
                self.send_part(context, progress.holder, request);
            }
            // The read has ended before the base.
            Err(_) => self.tail.backfill_entry_count = Some((progress.base_index.0 - base_index.0) as usize / 2),
        }
    }

    pub(super) fn send_part(&self, context: &mut ShardContext, holder: ProcessId, request: TailRequest) {
        if let Some(link) = context.peers.get_link(holder.replica_id.node_id).filter(|link| link.remote == holder) {
            let previous_bytes = link.get_sent_bytes();
            link.send_backfill_item(&Item::TailRequest { group_id: self.id, request });
            let byte_count = (link.get_sent_bytes() - previous_bytes) as usize;
            context.catch_up.record_tail_part(
                context.now.monotonic,
                context.get_route(holder.replica_id.node_id),
                byte_count,
            );
        }
    }
}

/// A narrow rack link gets smaller parts, or the pings behind one would time out.
pub(super) fn get_part_bytes(context: &mut ShardContext, holder: ProcessId) -> usize {
    let route = context.get_route(holder.replica_id.node_id);
    context.catch_up.limit_tail_part(context.now.monotonic, route, PART_BYTES)
}

/// Returns the link to `holder` if its window has space for a part. Otherwise it delays the next part.
pub(super) fn await_backfill_window(context: &mut ShardContext, holder: ProcessId) -> Option<LinkId> {
    let link = context.peers.get_link(holder.replica_id.node_id);
    let link_id = link.and_then(|link| (link.count_backfill_bytes_in_flight() < WINDOW_BYTES).then_some(link.id));
    if link_id.is_none() {
        context.catch_up.get_backfills().delay_next_part(context.now.monotonic, WINDOW_POLL_INTERVAL);
    }
    link_id
}

/// Delays the next part by the time that `entries` take at the rate limit, and returns their size.
pub(super) fn charge_part(context: &mut ShardContext, entries: &[Entry]) -> usize {
    let byte_count: usize = entries.iter().map(count_entry_bytes).sum();
    let duration = Duration::from_secs_f64(byte_count as f64 / context.config.catch_up_bytes_per_second as f64);
    context.catch_up.get_backfills().delay_next_part(context.now.monotonic, duration);
    context.counters.tail_backfill_bytes += byte_count as u64;
    byte_count
}

fn count_entry_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Command(command) => ENTRY_OVERHEAD_BYTES + command.len(),
        EntryPayload::EpochStart(_) => ENTRY_OVERHEAD_BYTES,
    }
}
