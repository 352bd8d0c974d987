//! Checks that no credit reaches a rack before its debit (X21, X23).
//!
//! A debit has reached a rack once a node there has flushed it or holds it. The scripts of `catch_up.rs` check that what is held
//! also survives the loss of the other rack.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use std::time::Duration;

use twinlog_consensus::{CommitMode, Generation, GroupId, LogIndex, LogPosition, NodeId, Replica};
use twinlog_proto::format::ClusterVersion;
use twinlog_shard::Shard;

use crate::checker::{Checker, GroupModel, History};
use crate::{Violation, violation::require};

type PositionRange = (Bound<LogPosition>, Bound<LogPosition>);

/// Each array has an element for each rack.
#[derive(Default)]
pub(in crate::checker) struct RackOrder {
    /// By group: the last index that a node has held.
    held_indexes: BTreeMap<u32, [LogIndex; 2]>,
    /// By group: the offset up to which the credits are checked.
    checked_offsets: BTreeMap<u32, [u64; 2]>,
    /// By group and rack: the positions of the entries that a replica has appended from a tail in the other rack.
    takeover_ranges: BTreeMap<(GroupId, usize), Vec<PositionRange>>,
    /// By node: its count of barriers that have timed out.
    timeout_counts: BTreeMap<NodeId, u64>,
    /// The debits up to this time are excused, because a barrier has timed out or a node was at format version 6.
    excused_until: Duration,
    /// By group: the same because it had no replica with a log in the other rack. No barrier waits for its rebuild.
    /// It does not wait for the forced recovery after the loss of a survivor's disk either.
    single_rack_times: BTreeMap<u32, Duration>,
    /// The commit index and the last position of each replica at its last observation.
    log_ends: BTreeMap<NodeId, BTreeMap<GroupId, (LogIndex, LogPosition)>>,
}

fn get_rack(node_id: NodeId) -> usize {
    node_id.0 as usize % 2
}

/// Returns whether `replica` on `node_id` leads, and knows of no entry on a peer in the other rack.
fn is_in_one_rack(node_id: NodeId, replica: &Replica) -> bool {
    let has_remote_peer = replica.get_peer().is_some_and(|peer| get_rack(peer.node_id) != get_rack(node_id));
    let is_rebuilding =
        replica.get_commit_mode() == Some(CommitMode::Solo) && replica.get_replicated_index() == LogIndex(0);
    replica.is_leader() && (is_rebuilding || !has_remote_peer)
}

/// Returns whether `replica` on `node_id` checks a tail in the other rack. Its log then grows only by the entries of that tail.
fn is_taking_over(node_id: NodeId, replica: &Replica) -> bool {
    replica.get_tail_check().is_some_and(|check| get_rack(check.holder.node_id) != get_rack(node_id))
}

impl GroupModel {
    /// Returns the history unless a forced recovery has changed it. The repair of the channels then decides.
    fn find_first_history(&self) -> Option<&History> {
        self.histories.get(&Generation(1)).filter(|_| self.max_allowed_generation == Generation(1))
    }

    /// Returns the offset after the records that a retained tail in `rack` has. A forced recovery appends those.
    fn find_tail_end_offset(&self, history: &History, rack: usize) -> u64 {
        let tail_ends = self.retained_tail_ends.iter().filter(|((node_id, _), _)| get_rack(*node_id) == rack);
        // The tail of a deposed leader has other entries where the history has a later epoch.
        let find_last_index = |epoch| LogIndex(history.entry_ids.partition_point(|id| id.epoch <= epoch) as u64);
        let end_indexes = tail_ends.map(|((_, tail_id), end_index)| find_last_index(tail_id.epoch).min(*end_index));
        let Some(end_index) = end_indexes.max() else { return 0 };
        let later_appends = history.append_indexes.iter().rev().take_while(|(_, index)| **index > end_index);
        later_appends.last().map_or(history.get_end_offset(), |(offset, _)| *offset)
    }
}

impl Checker {
    /// Excuses the debits up to `now`, because a fault beyond X23 may copy their credits.
    pub fn excuse_rack_order(&mut self, now: Duration) {
        self.ledger.rack_order.excused_until = now;
    }

    /// Checks the credits that the replicas and the tails of `node_id` have gained since the last call.
    pub fn check_rack_order(&mut self, now: Duration, node_id: NodeId, shard: &Shard) -> Result<(), Violation> {
        let (order, rack) = (&mut self.ledger.rack_order, get_rack(node_id));
        let timeout_count = shard.count_barrier_timeouts();
        if timeout_count > order.timeout_counts.insert(node_id, timeout_count).unwrap_or(0)
            || shard.get_storage().get_format_version() < ClusterVersion::V7
        {
            order.excused_until = now;
        }
        let get_log_end = |group_id| {
            let replica = shard.get_replica(group_id)?;
            Some((group_id, (replica.get_commit_index(), replica.get_log().get_last_position())))
        };
        let log_ends = shard.list_group_ids().filter_map(get_log_end).collect();
        for (group_id, (commit_index, former_end)) in order.log_ends.insert(node_id, log_ends).unwrap_or_default() {
            let replica = shard.get_replica(group_id);
            let Some(replica) = replica.filter(|replica| replica.get_log().get_last_index() >= commit_index) else {
                order.single_rack_times.insert(group_id.0, now);
                continue;
            };
            // A takeover appends the survivor's tail without a barrier.
            let end = replica.get_log().get_last_position();
            if end > former_end && is_taking_over(node_id, replica) {
                let ranges = order.takeover_ranges.entry((group_id, rack)).or_default();
                ranges.push((Bound::Excluded(former_end), Bound::Included(end)));
            }
        }
        for group_id in shard.list_group_ids() {
            if shard.get_replica(group_id).is_some_and(|replica| is_in_one_rack(node_id, replica)) {
                order.single_rack_times.insert(group_id.0, now);
            }
            let held_index = &mut order.held_indexes.entry(group_id.0).or_default()[rack];
            *held_index = shard.find_held_index(group_id).unwrap_or_default().max(*held_index);
        }
        let tail_group_ids = shard.get_storage().iterate_tails().map(|(key, _)| key.group_id);
        shard
            .list_group_ids()
            .chain(tail_group_ids)
            .try_for_each(|group_id| self.check_new_credits(node_id, shard, group_id))
    }

    fn check_new_credits(&mut self, node_id: NodeId, shard: &Shard, group_id: GroupId) -> Result<(), Violation> {
        let (model, rack) = (&self.groups[group_id.0 as usize], get_rack(node_id));
        let Some(history) = model.find_first_history() else { return Ok(()) };
        let applied_offset = shard.get_storage().get_log(group_id).map_or(0, |log| log.get_state().get_next_offset());
        let end_offset = applied_offset.max(model.find_tail_end_offset(history, rack)).min(history.get_end_offset());
        let checked_offset = &mut self.ledger.rack_order.checked_offsets.entry(group_id.0).or_default()[rack];
        let first_offset = std::mem::replace(checked_offset, end_offset.max(*checked_offset)).min(end_offset);
        for record in &history.records[first_offset as usize..end_offset as usize] {
            let Some(source) = record.source_group.filter(|source| *source != group_id.0) else { continue };
            let (_, &index) =
                history.append_indexes.range(..=record.offset).next_back().expect("a credit has an append");
            let position = LogPosition { epoch: history.entry_ids[index.0 as usize - 1].epoch, index };
            let takeover_ranges = self.ledger.rack_order.takeover_ranges.get(&(group_id, rack));
            if takeover_ranges.into_iter().flatten().any(|range| range.contains(&position)) {
                continue;
            }
            require!(
                self.has_debit_reached_rack(source, record.sequence, rack),
                Conservation,
                "node {node_id} has the credit at offset {} of group {group_id}, but its rack lacks the debit at offset {} of \
                 group {source}",
                record.offset,
                record.sequence
            );
        }
        Ok(())
    }

    fn has_debit_reached_rack(&self, source: u32, offset: u64, rack: usize) -> bool {
        let (order, model) = (&self.ledger.rack_order, &self.groups[source as usize]);
        let Some(history) = model.find_first_history() else { return true };
        let (_, index) = history.append_indexes.range(..=offset).next_back().expect("a debit has an append");
        let proposal = &model.proposals[&history.entry_ids[index.0 as usize - 1]];
        proposal.durable_node_ids.iter().any(|node_id| get_rack(*node_id) == rack)
            || order.held_indexes.get(&source).is_some_and(|indexes| indexes[rack] >= *index)
            || offset < model.find_tail_end_offset(history, rack)
            || proposal.append_time <= order.excused_until
            || order.single_rack_times.get(&source).is_some_and(|time| proposal.append_time <= *time)
    }
}
