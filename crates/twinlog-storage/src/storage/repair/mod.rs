//! Keeps track of corrupt replicas, and gives up the blocks that no other replica has.
//!
//! A corrupt segment is first repaired as a whole. If the other replicas cannot do that, a salvage rewrites it without
//! its unreadable blocks. Those become lost ranges, which are asked for block by block, again and again.

mod loss_search;
mod read_errors;
pub(super) mod reattachment;
mod recheck;
mod refill;
mod segments;
mod tasks;

use std::collections::{BTreeMap, BTreeSet};

use twinlog_consensus::{GroupId, NodeId};

use self::loss_search::LossSearch;
use self::recheck::Recheck;
pub(super) use self::recheck::RecheckCompletion;
use self::segments::SegmentRepair;
use super::context::Context;
use super::state_sync::fetcher::{FetchOutcome, RangeFetcher};
use crate::disk::layout::Layout;
use crate::disk::rewrite::splice::RepairMethod;
use crate::{Event, ReplicaHealth};

/// The ticks for which a replica that has asked for its removal counts as reachable.
const FORMER_REPLICA_TICK_COUNT: u32 = 6;

/// What is being done about one replica.
#[derive(Default)]
struct GroupRepair {
    repair: SegmentRepair,
    search: LossSearch,
    recheck: Recheck,
    /// Lets another rewrite run between two updates of the lost rows, which every checkpoint makes due.
    has_updated_rows: bool,
    /// The replicas that have left the group and are not removed yet, with their remaining ticks.
    former_replicas: BTreeMap<NodeId, u32>,
    /// The reachable nodes that may have a tail. Their refusal says nothing about an absent replica.
    holder_node_ids: Vec<NodeId>,
    /// The nodes that have asked for lost entries, and were told that this replica lacks them too.
    rejected_node_ids: BTreeSet<NodeId>,
    uncommitted_repair: Option<UncommittedRepair>,
}

/// A repair, salvage or fill that a crash would undo, so that the replica still counts as corrupt.
#[derive(Clone, Copy)]
struct UncommittedRepair {
    previous_health: ReplicaHealth,
    /// The first manifest that has it.
    manifest_number: u64,
    /// The node from which all restored entries came, if that is known.
    source: Option<NodeId>,
}

impl GroupRepair {
    pub fn add_former_replica(&mut self, node_id: NodeId) {
        self.former_replicas.insert(node_id, FORMER_REPLICA_TICK_COUNT);
    }

    /// Returns `members`, followed by the former replicas and the holders, and whether any of them has a replica.
    pub fn list_sources(&self, members: &[NodeId]) -> (Vec<NodeId>, bool) {
        let mut sources = members.to_vec();
        for node_id in self.former_replicas.keys().chain(&self.holder_node_ids) {
            sources.extend((!sources.contains(node_id)).then_some(node_id));
        }
        (sources, !(members.is_empty() && self.former_replicas.is_empty()))
    }
}

/// The replicas that have corrupt segments, lost ranges, an incomplete key index or an uncommitted repair.
#[derive(Default)]
pub(super) struct RepairManager {
    groups: BTreeMap<GroupId, GroupRepair>,
    is_rechecking: bool,
    applied_repair_count: u64,
}

impl RepairManager {
    fn has_uncommitted_repair(&self, group_id: GroupId) -> bool {
        self.groups.get(&group_id).is_some_and(|corruption| corruption.uncommitted_repair.is_some())
    }

    pub fn list_outdated_rejections(&self, group_id: GroupId) -> Vec<(NodeId, ReplicaHealth)> {
        let Some(GroupRepair { uncommitted_repair: Some(repair), rejected_node_ids, .. }) = self.groups.get(&group_id)
        else {
            return Vec::new();
        };
        rejected_node_ids
            .iter()
            .filter(|node_id| Some(**node_id) != repair.source)
            .map(|node_id| (*node_id, repair.previous_health))
            .collect()
    }

    pub fn list_groups_in_repair(&self) -> Vec<GroupId> {
        Vec::from_iter(self.groups.keys().copied())
    }

    /// Returns the health of the replica's segments and key index.
    pub fn get_health(&self, context: &Context, group_id: GroupId) -> ReplicaHealth {
        let Some((corruption, log)) =
            self.groups.get(&group_id).and_then(|corruption| Some((corruption, context.get_log(group_id)?)))
        else {
            return ReplicaHealth::Intact;
        };
        let layout = &log.stored.layout;
        let mut health = corruption.uncommitted_repair.map(|repair| repair.previous_health).unwrap_or_default();
        if !layout.is_indexed() || !corruption.recheck.unreadable_runs.is_empty() {
            health = health.min(ReplicaHealth::IndexCorrupt);
        }
        let segment_offset = layout.find_corrupt_segments().next().map(|position| layout.get_offset_before(position));
        let lost_range = layout.losses.get_ranges().first().filter(|_| !corruption.search.is_exhausted());
        let offsets = segment_offset.into_iter().chain(lost_range.map(|range| range.offsets.start));
        offsets.map(|offset| ReplicaHealth::Corrupt { offset }).fold(health, ReplicaHealth::min)
    }

    pub fn set_holders(&mut self, group_id: GroupId, node_ids: Vec<NodeId>) {
        self.groups.entry(group_id).and_modify(|corruption| corruption.holder_node_ids = node_ids);
    }

    pub fn has_repairs(&self) -> bool {
        !self.groups.is_empty()
    }

    /// Records that `node_id` has asked for lost entries, and was told that this replica lacks them too.
    pub fn record_rejected_probe(&mut self, group_id: GroupId, node_id: NodeId) {
        if let Some(corruption) = self.groups.get_mut(&group_id) {
            corruption.rejected_node_ids.insert(node_id);
        }
    }

    /// Records that `source` has rejected a request because of an I/O error, so that it may still have the entries.
    pub fn record_source_error(&mut self, group_id: GroupId, source: NodeId) {
        self.groups.entry(group_id).and_modify(|corruption| corruption.repair.postpone_salvage(source));
    }

    pub fn handle_fetch_outcome(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        outcome: FetchOutcome,
    ) {
        match outcome {
            FetchOutcome::Answered => {
                self.groups.entry(group_id).and_modify(|corruption| corruption.repair.record_answer());
                self.enforce_repair_space_limit(context, fetcher, group_id);
            }
            FetchOutcome::Rejected => self.reject_repair(context, fetcher, group_id),
            FetchOutcome::TimedOut => {
                self.groups.entry(group_id).and_modify(|corruption| corruption.repair.record_timeout());
            }
            FetchOutcome::Compacted { peer, first_index, last_index } => {
                self.groups.entry(group_id).and_modify(|corruption| corruption.repair.record_answer());
                self.start_range_repair(
                    context,
                    fetcher,
                    group_id,
                    peer,
                    RepairMethod::WholePrefix,
                    first_index..=last_index,
                );
            }
            FetchOutcome::Staged => self.schedule_replacement(context, fetcher, group_id),
            FetchOutcome::ProbeEmpty { last_index } => self.skip_probed_range(context, fetcher, group_id, last_index),
            FetchOutcome::ProbeFound(found) => self.store_found_entries(context, group_id, found),
        }
    }

    /// Brings the table up to date with the replica's layout, and asks for a repair if one is needed.
    pub fn watch_replica(&mut self, context: &mut Context, group_id: GroupId) {
        let mut corruption = self.groups.remove(&group_id).unwrap_or_default();
        let Ok(log) = context.replicas.get_log(group_id) else { return };
        let layout = &log.stored.layout;
        if !layout.has_corrupt_segments() {
            corruption.repair = SegmentRepair::default();
        }
        corruption.recheck.drop_obsolete_state(layout);
        let is_intact = !layout.has_corrupt_segments() && layout.losses.is_empty() && layout.is_indexed();
        if !is_intact || corruption.uncommitted_repair.is_some() || !corruption.recheck.unreadable_runs.is_empty() {
            self.groups.insert(group_id, corruption);
            context.events.push_back(Event::RepairNeeded { group_id });
        }
        context.requests.add_rewrite_candidates([group_id]);
        context.timers.request_poll();
    }

    /// Like [`Self::watch_replica`], for a replica that may have lost ranges for which nobody has been asked.
    pub fn watch_new_losses(&mut self, context: &mut Context, group_id: GroupId) {
        if let Some(corruption) = self.groups.get_mut(&group_id) {
            corruption.search = LossSearch::default();
        }
        self.watch_replica(context, group_id);
    }

    pub fn advance_tick(&mut self, context: &mut Context) {
        self.tick_rechecks(context);
        for group_id in Vec::from_iter(self.groups.keys().copied()) {
            if let Some(corruption) = self.groups.get_mut(&group_id) {
                corruption.repair.advance_tick();
                corruption.search.advance_tick();
                corruption.former_replicas.retain(|_, tick_count| {
                    *tick_count -= 1;
                    *tick_count > 0
                });
            }
            self.watch_replica(context, group_id);
        }
    }

    /// Applies the result of a repair, salvage or fill. Returns false if `apply` does, because its inputs are gone.
    fn apply_repair(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        apply: impl FnOnce(&mut Layout) -> bool,
    ) -> bool {
        let lost_range = context.get_log(group_id).and_then(|log| log.stored.layout.losses.get_ranges().first());
        let lost_health = lost_range.map(|range| ReplicaHealth::Corrupt { offset: range.offsets.start });
        let previous_health = self.get_health(context, group_id).min(lost_health.unwrap_or_default());
        let is_applied = context.update_layout(group_id, apply) == Some(true);
        if is_applied {
            context.replicas.clear_cache(group_id);
            let manifest_number = context.requests.request_urgent_manifest();
            self.groups.entry(group_id).or_default().uncommitted_repair = (previous_health != ReplicaHealth::Intact)
                .then_some(UncommittedRepair { previous_health, manifest_number, source: None });
            self.applied_repair_count += 1;
            self.watch_replica(context, group_id);
        }
        is_applied
    }

    /// Ends the repairs that the manifests up to `durable_number` have.
    pub fn finish_committed_repairs(&mut self, context: &mut Context, durable_number: u64) {
        let committed = self.groups.iter_mut().filter_map(|(group_id, corruption)| {
            corruption.uncommitted_repair.take_if(|repair| repair.manifest_number <= durable_number).map(|_| *group_id)
        });
        for group_id in committed.collect::<Vec<_>>() {
            self.watch_replica(context, group_id);
        }
    }
}

fn has_corrupt_segments(context: &Context, group_id: GroupId) -> bool {
    context.get_log(group_id).is_some_and(|log| log.stored.layout.has_corrupt_segments())
}
