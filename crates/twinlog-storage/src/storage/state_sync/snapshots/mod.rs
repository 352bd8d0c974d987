//! Decides what the download of an offered snapshot starts from, and installs it.

mod admission;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use twinlog_consensus::{GroupId, LogIndex, NodeId};
use twinlog_state_machine::AppliedState;

pub(in crate::storage) use self::admission::enforce_space_limit;
use self::admission::{admit_offer, reject_snapshot};
use super::fetcher::{Download, Goal, RangeFetcher};
use super::message::{ChunkRequest, Message, Offer, send_message};
use super::ranges::narrow_request;
use crate::disk::layout::Layout;
use crate::disk::layout::losses::Losses;
use crate::disk::manifest::{Checkpoint, StagedData, StoredReplica};
use crate::orphans::entry_search::LostEntries;
use crate::storage::context::Context;
use crate::storage::wal::Wal;
use crate::{DecodeError, GroupLog, StorageError, WriteSequence};

/// Returns whether `offer` can continue `candidate`, so that only the later entries are transferred.
fn can_continue(candidate: &StagedData, offer: &Offer, losses: &Losses) -> bool {
    let (layout, last_index) = (&candidate.layout, offer.summary.get_last_index());
    let reference_index = layout.reference_index.max(layout.losses.get_reference_index());
    if candidate.prefix_id.is_none() || layout.last_index.max(reference_index) > last_index {
        return false;
    }
    let last_lost_index = losses.get_last_index().max(layout.losses.get_last_index());
    if layout.last_index < offer.prefix.compacted_index.max(last_lost_index) {
        // The rest of another prefix may lack the tombstone of a record in this one. The rows of a lost range are
        // likewise right only for the entries that its replica has before it.
        return candidate.prefix_id == Some(offer.prefix.id);
    }
    has_same_entries(candidate, offer)
}

/// Returns whether `staged`, which is a part of another compacted prefix, can count as the start of that of `offer`.
/// Its records need only that the sender still has all later tombstones.
fn can_change_prefix(staged: &StagedData, offer: &Offer, losses: &Losses) -> bool {
    let layout = &staged.layout;
    // A forced recovery discards the entries for which the other prefix may have dropped records.
    let generations = offer.summary.get_runs().iter().map(|run| (run.epoch, run.start.generation));
    let mut generations = generations.filter(|(epoch, _)| Some(*epoch) >= staged.last_epoch).map(|(_, value)| value);
    let first_generation = generations.next();
    has_same_entries(staged, offer)
        && generations.all(|generation| Some(generation) == first_generation)
        && layout.compacted_index == layout.last_index
        && offer.prefix.dropped_tombstone_index <= layout.last_index
        && layout.losses.is_empty()
        && losses.is_empty()
}

/// Committed entries differ only after a forced recovery. The summary may not reach back far enough to tell.
fn has_same_entries(candidate: &StagedData, offer: &Offer) -> bool {
    candidate.last_epoch.is_some() && candidate.last_epoch == offer.summary.get_epoch(candidate.layout.last_index)
}

/// Returns whether `log` has committed entries that the sender of `offer` has lost.
fn has_lost_entries(log: &GroupLog, offer: &Offer, losses: &Losses) -> bool {
    let generation = offer.summary.get_last_epoch_start().map(|start| start.generation);
    let mut requests = losses.get_ranges().iter().map(|range| ChunkRequest {
        download_id: 0,
        first_index: range.first_index,
        last_index: range.last_index,
        last_epoch: None,
    });
    generation == log.get_generation() && requests.any(|request| narrow_request(log, request).is_some())
}

pub(in crate::storage) struct ValidOffer {
    pub offer: Offer,
    pub losses: Losses,
    start_offset: u64,
}

impl ValidOffer {
    pub fn new(offer: Offer, losses: Losses) -> Result<Self, DecodeError> {
        let state = AppliedState::decode(&offer.state)?;
        if offer.summary.validate().is_err() || offer.summary.get_compacted_index() < offer.prefix.compacted_index {
            return Err(DecodeError("the log summary of a snapshot is invalid"));
        }
        if losses.get_last_index().max(losses.get_reference_index()) > offer.summary.get_last_index() {
            return Err(DecodeError("a lost range lies beyond its snapshot"));
        }
        Ok(Self { offer, losses, start_offset: state.get_start_offset() })
    }
}

/// The answer to an offer whose snapshot is installed.
struct Confirmation {
    sequence: WriteSequence,
    group_id: GroupId,
    peer: NodeId,
    state_sync_id: u64,
    installed_index: LogIndex,
}

#[derive(Default)]
pub(in crate::storage) struct SnapshotReceiver {
    confirmations: VecDeque<Confirmation>,
    /// The lost ranges that each group's leader has named last, until a snapshot is installed, also if the group has moved away.
    offered_losses: BTreeMap<GroupId, LostEntries>,
}

impl SnapshotReceiver {
    /// `can_compact` is true if a compaction of the group's trimmed records is running or due.
    pub fn handle_offer(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        peer: NodeId,
        ValidOffer { offer, losses, start_offset }: ValidOffer,
        can_compact: bool,
    ) {
        self.record_leader_losses(group_id, LostEntries::new(&losses, &offer.summary));
        let Some(log) = context.replicas.get_log(group_id).ok().filter(|log| !has_lost_entries(log, &offer, &losses))
        else {
            send_message(
                context,
                group_id,
                peer,
                &Message::Ended { state_sync_id: offer.state_sync_id, installed_index: None },
            );
            return;
        };
        if fetcher.extend_download(group_id, peer, &offer, start_offset) {
            return;
        }
        let own = StagedData {
            layout: (*log.stored.layout).clone(),
            last_epoch: Some(log.stored.checkpoint.summary.get_last_position().epoch),
            // Differs from the sender's ID, because this prefix was compacted here.
            prefix_id: Some(!offer.prefix.id),
        };
        let mut earlier = log.stored.staged.as_deref().cloned();
        if let Some(earlier) = earlier.as_mut().filter(|earlier| can_change_prefix(earlier, &offer, &losses)) {
            earlier.prefix_id = Some(offer.prefix.id);
        }
        let candidates = earlier.into_iter().chain([own]);
        let staged = candidates
            .filter(|candidate| can_continue(candidate, &offer, &losses))
            .max_by_key(|candidate| candidate.layout.last_index);
        let staged = staged.unwrap_or(StagedData {
            layout: Layout { losses, ..Layout::default() },
            last_epoch: None,
            prefix_id: Some(offer.prefix.id),
        });
        // A rejected offer is repeated every few seconds, so it must not end a repair.
        if !fetcher.is_repairing(group_id) {
            fetcher.abandon_download(context, group_id);
        }
        if let Err(min_bytes) = admit_offer(context, group_id, &offer, start_offset, &staged.layout, can_compact) {
            let rejection = Message::Ended { state_sync_id: offer.state_sync_id, installed_index: None };
            reject_snapshot(context, fetcher, group_id, peer, offer, min_bytes);
            return send_message(context, group_id, peer, &rejection);
        }
        let last_index = offer.summary.get_last_index();
        let goal = Goal::Snapshot { offer: Box::new(offer), start_offset };
        fetcher.start_download(context, group_id, peer, goal, staged, last_index);
    }

    pub fn record_leader_losses(&mut self, group_id: GroupId, lost_entries: Option<LostEntries>) {
        match lost_entries {
            Some(lost_entries) => self.offered_losses.insert(group_id, lost_entries),
            None => self.offered_losses.remove(&group_id),
        };
    }

    pub fn iterate_leader_losses(&self) -> impl Iterator<Item = &LostEntries> {
        self.offered_losses.values()
    }

    /// Tells `peer` whether this node still works on its state sync.
    pub fn handle_probe(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        peer: NodeId,
        state_sync_id: u64,
    ) {
        let is_known = fetcher.confirm_state_sync(group_id, state_sync_id)
            || self.confirmations.iter().any(|confirmation| confirmation.state_sync_id == state_sync_id);
        let reply = if is_known {
            Message::InProgress { state_sync_id }
        } else {
            Message::Ended { state_sync_id, installed_index: None }
        };
        send_message(context, group_id, peer, &reply);
    }

    pub fn confirm_durable_snapshots(&mut self, context: &mut Context, wal: &Wal) {
        let durable_sequence = wal.get_durable_sequence();
        while let Some(confirmation) =
            self.confirmations.pop_front_if(|confirmation| confirmation.sequence <= durable_sequence)
        {
            let message = Message::Ended {
                state_sync_id: confirmation.state_sync_id,
                installed_index: Some(confirmation.installed_index),
            };
            send_message(context, confirmation.group_id, confirmation.peer, &message);
        }
    }

    /// Atomically replaces the whole log and the applied state with the staged snapshot, which must
    /// not end before the applied index. Keeps the hard state.
    pub fn install_snapshot(
        &mut self,
        context: &mut Context,
        wal: &mut Wal,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
    ) -> Result<WriteSequence, StorageError> {
        let log = context.replicas.get_log(group_id)?;
        let download = fetcher.get_download(group_id);
        let (Some(Download { peer, cache_id, goal: Goal::Snapshot { offer, start_offset }, .. }), Some(staged)) =
            (download, &log.stored.staged)
        else {
            return Err(StorageError::NoStagedSnapshot(group_id));
        };
        let last_index = offer.summary.get_last_index();
        if staged.layout.last_index != last_index {
            return Err(StorageError::NoStagedSnapshot(group_id));
        }
        log.check_index(last_index, log.get_applied_index(), LogIndex(u64::MAX))?;
        let mut layout = staged.layout.clone();
        if layout.compacted_index == offer.prefix.compacted_index {
            layout.full_compaction_offset = layout.full_compaction_offset.max(offer.prefix.full_compaction_offset);
        }
        let checkpoint = Checkpoint {
            // Only this write connects the snapshot with the later entries, so it has two copies.
            sequence: WriteSequence(wal.get_next_sequence().0 + 1),
            hard_state: log.hard_state.clone(),
            disk_status: log.disk_status,
            summary: offer.summary.clone(),
            state: offer.state.clone(),
            start_offset: *start_offset,
            unapplied_entries: Vec::new(),
        };
        let (peer, cache_id, state_sync_id) = (*peer, *cache_id, offer.state_sync_id);
        let sequence = wal.replace_replica(
            context,
            StoredReplica { group_id, checkpoint: Arc::new(checkpoint), layout: Arc::new(layout), staged: None },
        )?;
        if let Some(cache_id) = cache_id {
            context.replicas.get_log_mut(group_id)?.cache_id = cache_id;
        }
        fetcher.remove_download(group_id);
        self.confirmations.push_back(Confirmation {
            sequence,
            group_id,
            peer,
            state_sync_id,
            installed_index: last_index,
        });
        self.offered_losses.remove(&group_id);
        context.counters.installed_snapshots += 1;
        context.requests.request_manifest();
        Ok(sequence)
    }
}
