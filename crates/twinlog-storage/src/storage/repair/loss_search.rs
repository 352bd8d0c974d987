//! Asks other replicas for the entries of lost ranges.
//!
//! Unlike a repair, this takes any part that a replica has: it may be behind, or lack other blocks of the same range.
//! If such a part cannot be combined with the entries here, the log is refilled from its start. Until then this replica
//! is corrupt, and the other one is neither overwritten nor removed.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use twinlog_consensus::{GroupId, LogIndex, NodeId};

use super::{GroupRepair, RepairManager, has_corrupt_segments};
use crate::disk::layout::losses::fill::FoundEntries;
use crate::storage::context::Context;
use crate::storage::state_sync::fetcher::RangeFetcher;

/// The ticks after which a node is asked again. It may have been repaired from a third one.
const REPEAT_TICK_COUNT: u32 = 4;
/// The ticks for which a node's answer holds that it lacks the entries too. A node that restores them presumes this
/// replica corrupt for longer than that.
const MAX_ANSWER_TICK_COUNT: u32 = 10;
/// The interval between passes doubles up to five minutes while refills from the node fail, because each holds its compaction.
const MAX_REPEAT_TICK_COUNT: u32 = 600;

/// The search for the lost ranges of one replica.
#[derive(Default)]
pub(super) struct LossSearch {
    /// The reachable nodes that may have a replica or a tail.
    sources: Vec<NodeId>,
    has_replica_source: bool,
    /// The result of the last pass with each node.
    results: BTreeMap<NodeId, PassResult>,
    pass: Option<Pass>,
    /// Entries that wait for a job to store them.
    found_entries: Option<Arc<FoundEntries>>,
    /// The ID of the last request for a loss report, and the last lost entry that its node is known to have.
    pub(super) report_request: Option<(u64, LogIndex)>,
}

/// One pass over the lost ranges, with one node.
struct Pass {
    peer: NodeId,
    next_index: LogIndex,
    /// False while the group's probe may be one of an earlier pass.
    has_started: bool,
}

struct PassResult {
    /// True if the node has entries that this replica still lacks.
    has_lost_entries: bool,
    age_tick_count: u32,
    repeat_tick_count: u32,
}

impl LossSearch {
    /// Returns whether other replicas are reachable, and none has any of the lost entries.
    pub fn is_exhausted(&self) -> bool {
        let is_recent = |result: &PassResult| result.age_tick_count < MAX_ANSWER_TICK_COUNT;
        let lacks_entries = |node_id: &NodeId| {
            !self.may_have_lost_entries(*node_id) && self.results.get(node_id).is_some_and(is_recent)
        };
        self.has_replica_source && self.sources.iter().all(lacks_entries)
    }

    fn may_have_lost_entries(&self, node_id: NodeId) -> bool {
        self.found_entries.is_some() || self.results.get(&node_id).is_none_or(|result| result.has_lost_entries)
    }

    /// Starts a pass with `peer`, unless a pass is running or the last one with `peer` is recent.
    fn start_pass_if_due(&mut self, peer: NodeId) {
        let is_due = self.results.get(&peer).is_none_or(|result| result.age_tick_count >= result.repeat_tick_count);
        if is_due {
            self.pass.get_or_insert(Pass { peer, next_index: LogIndex(1), has_started: false });
        }
    }

    fn finish_pass(&mut self, has_lost_entries: bool) {
        let Some(Pass { peer, .. }) = self.pass.take() else { return };
        let repeat_tick_count = match self.results.get(&peer) {
            Some(previous) if has_lost_entries => (2 * previous.repeat_tick_count).min(MAX_REPEAT_TICK_COUNT),
            _ => REPEAT_TICK_COUNT,
        };
        self.results.insert(peer, PassResult { has_lost_entries, age_tick_count: 0, repeat_tick_count });
    }

    pub fn advance_tick(&mut self) {
        self.results.values_mut().for_each(|result| result.age_tick_count = result.age_tick_count.saturating_add(1));
    }

    /// Returns the node that the current pass asks.
    pub fn get_source(&self) -> Option<NodeId> {
        self.pass.as_ref().map(|pass| pass.peer)
    }

    pub fn get_found_entries(&self) -> Option<Arc<FoundEntries>> {
        self.found_entries.clone()
    }
}

impl RepairManager {
    pub fn may_need_replica(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        node_id: NodeId,
    ) -> bool {
        if let Some(corruption) = self.groups.get_mut(&group_id) {
            corruption.add_former_replica(node_id);
        }
        has_corrupt_segments(context, group_id)
            || self.needs_to_ask(context, fetcher, group_id, node_id)
            || self.has_uncommitted_repair(group_id)
    }

    pub fn forget_loss_answers(&mut self, node_id: NodeId) {
        for group_id in Vec::from_iter(self.groups.keys().copied()) {
            if let Some(corruption) = self.groups.get_mut(&group_id) {
                corruption.search.results.remove(&node_id);
            }
        }
    }

    pub fn may_have_lost_entries(&self, context: &Context, group_id: GroupId, node_id: NodeId) -> bool {
        let has_ranges = context.get_log(group_id).is_some_and(|log| !log.stored.layout.losses.get_ranges().is_empty());
        has_ranges
            && self.groups.get(&group_id).is_none_or(|corruption| corruption.search.may_have_lost_entries(node_id))
    }

    pub fn list_exhausted_sources(&self, group_id: GroupId) -> impl Iterator<Item = NodeId> {
        self.groups.get(&group_id).into_iter().flat_map(|corruption| {
            corruption
                .search
                .sources
                .iter()
                .copied()
                .filter(|node_id| !corruption.search.may_have_lost_entries(*node_id))
        })
    }

    /// Like [`Self::may_have_lost_entries`], and asks `node_id` for them.
    pub fn needs_to_ask(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        node_id: NodeId,
    ) -> bool {
        let needs_to_ask = self.may_have_lost_entries(context, group_id, node_id);
        if needs_to_ask && let Some(corruption) = self.groups.get_mut(&group_id) {
            corruption.search.start_pass_if_due(node_id);
            self.continue_pass(context, fetcher, group_id);
        }
        needs_to_ask
    }

    /// Continues the pass if the found entries have been restored. Otherwise starts a refill from their node.
    pub(super) fn finish_found_entries(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        is_restored: bool,
    ) {
        let Some(search) = self.groups.get_mut(&group_id).map(|corruption| &mut corruption.search) else { return };
        let Some(found) = search.found_entries.take().filter(|_| !is_restored) else { return };
        let Some(peer) = search.pass.as_ref().map(|pass| pass.peer) else { return };
        let is_first_attempt = search.results.get(&peer).is_none_or(|result| !result.has_lost_entries);
        if is_first_attempt {
            tracing::warn!(%group_id, %peer, "another replica has lost entries that only a refill of the log restores");
        }
        search.finish_pass(true);
        if fetcher.get_download(group_id).is_none() {
            self.start_refill(context, fetcher, group_id, peer, *found.indexes.end(), is_first_attempt);
        }
    }

    pub(super) fn advance_loss_search(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        sources: &[NodeId],
        has_replica_source: bool,
    ) {
        let Some(GroupRepair { search, holder_node_ids, .. }) = self.groups.get_mut(&group_id) else { return };
        (search.sources, search.has_replica_source) = (sources.to_vec(), has_replica_source);
        // A silent node must not keep the others from being asked. A holder does not answer while it cannot read.
        if fetcher.has_probe_timed_out(group_id) {
            search.pass.take_if(|pass| !sources.contains(&pass.peer));
            if search.pass.as_ref().is_some_and(|pass| pass.has_started && holder_node_ids.contains(&pass.peer)) {
                search.finish_pass(true);
            }
        }
        // A node that returns may have other data than before.
        search.results.retain(|node_id, _| sources.contains(node_id));
        let mut node_ids = sources.to_vec();
        node_ids.sort_by_key(|node_id| search.results.get(node_id).map(|result| Reverse(result.age_tick_count)));
        node_ids.into_iter().for_each(|node_id| search.start_pass_if_due(node_id));
        self.continue_pass(context, fetcher, group_id);
    }

    /// Sends the next probe of the pass if one is due, or ends the pass.
    fn continue_pass(&mut self, context: &mut Context, fetcher: &mut RangeFetcher, group_id: GroupId) {
        let Ok(log) = context.replicas.get_log(group_id) else { return };
        let Some(search) = self.groups.get_mut(&group_id).map(|corruption| &mut corruption.search) else { return };
        let Some(pass) = &mut search.pass else { return };
        if !std::mem::replace(&mut pass.has_started, true) {
            fetcher.cancel_probe(group_id);
        }
        if search.found_entries.is_some() {
            return;
        }
        match log.stored.layout.losses.find_range_from_index(pass.next_index) {
            Some(range) => {
                let indexes = range.first_index.max(pass.next_index)..=range.last_index;
                fetcher.ensure_probe(context, group_id, pass.peer, indexes);
            }
            None => search.finish_pass(false),
        }
    }

    pub(super) fn skip_probed_range(
        &mut self,
        context: &mut Context,
        fetcher: &mut RangeFetcher,
        group_id: GroupId,
        last_index: LogIndex,
    ) {
        if let Some(pass) = self.groups.get_mut(&group_id).and_then(|corruption| corruption.search.pass.as_mut()) {
            pass.next_index = last_index.get_next();
            self.continue_pass(context, fetcher, group_id);
        }
    }

    /// Lets a job store `found`. The next probe repeats any entries that the peer has skipped.
    pub(super) fn store_found_entries(&mut self, context: &mut Context, group_id: GroupId, found: FoundEntries) {
        if let Some(corruption) = self.groups.get_mut(&group_id).filter(|corruption| corruption.search.pass.is_some()) {
            corruption.search.found_entries = Some(Arc::new(found));
            context.requests.add_rewrite_candidates([group_id]);
        }
    }
}
