//! What the shard does about damaged replicas: it finds nodes to repair them from, and tells their peers.
//!
//! A leader that knows of damage on either replica lowers `two_copy_offset`, lets the intact replica lead, and approves
//! no removal of a third one.

mod orphans;

use std::collections::BTreeMap;
use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime, NodeId, Verification};
use twinlog_storage::RestorationStep;

use self::orphans::OrphanTracker;
use crate::Shard;
use crate::context::ShardContext;
use crate::group::Group;
use crate::peers::frame::Item;

/// The period of the reports about a damaged replica. A leader hands over only if its damage outlasts the first.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A report that a healthy peer has not repeated for this long has been revoked by a message that was lost.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);
/// Within this time, a peer with a lost range asks for it again or stops relying on the answer, and reports its damage.
const PRESUMED_DAMAGE_LIFETIME: Duration = Duration::from_secs(6);

struct OwnDamage {
    found_at: MonotonicTime,
    next_report_at: MonotonicTime,
}

struct PeerDamage {
    first_offset: u64,
    expires_at: MonotonicTime,
}

/// How this node knows of a peer's damage.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum DamageEvidence {
    Reported,
    /// This replica has restored records after it told the peer that it lacks them too.
    Presumed,
}

impl DamageEvidence {
    fn get_lifetime(self) -> Duration {
        match self {
            Self::Reported => REPORT_LIFETIME,
            Self::Presumed => PRESUMED_DAMAGE_LIFETIME,
        }
    }
}

/// The damaged replicas of this node, and those of its peers.
#[derive(Default)]
pub(crate) struct DamageTracker {
    own: BTreeMap<GroupId, OwnDamage>,
    peers: BTreeMap<(GroupId, NodeId, DamageEvidence), PeerDamage>,
    pub orphans: OrphanTracker,
}

impl ShardContext {
    /// Restores the report that an earlier process had. The peer may be unreachable, and then cannot repeat it.
    pub fn restore_peer_damage(&mut self, group_id: GroupId) {
        if let Some((node_id, first_offset)) = self.storage.get_peer_damage(group_id) {
            self.record_damage_report(group_id, node_id, first_offset);
        }
    }

    fn record_damage_report(&mut self, group_id: GroupId, node_id: NodeId, first_offset: u64) {
        let damage = PeerDamage { first_offset, expires_at: self.now.monotonic + REPORT_LIFETIME };
        self.damage.peers.insert((group_id, node_id, DamageEvidence::Reported), damage);
    }
}

impl Shard {
    /// Starts or continues the repair of a group from the connected nodes that may have a replica of it.
    pub(crate) fn handle_repair_request(&mut self, group_id: GroupId) {
        let context = &mut self.context;
        let Some(group) = self.groups.get_mut(group_id) else { return };
        let placed_node_ids =
            context.get_placement(group_id).into_iter().flat_map(|placement| placement.list_node_ids());
        let mut sources = Vec::new();
        for node_id in group.list_related_replicas().map(|replica| replica.node_id).chain(placed_node_ids.map(NodeId)) {
            if context.peers.get_healthy_replica(node_id).is_some() && !sources.contains(&node_id) {
                sources.push(node_id);
            }
        }
        if context.storage.has_detached_entries(group_id) {
            group.reattach_entries(context, &sources);
        }
        context.storage.start_repair(group_id, &sources);
        let now = context.now.monotonic;
        for (node_id, first_offset) in context.storage.list_outdated_refusals(group_id) {
            let damage = PeerDamage { first_offset, expires_at: now + PRESUMED_DAMAGE_LIFETIME };
            context.damage.peers.insert((group_id, node_id, DamageEvidence::Presumed), damage);
        }
        if context.storage.is_damaged(group_id) {
            context.damage.own.entry(group_id).or_insert(OwnDamage { found_at: now, next_report_at: now });
        }
    }

    /// Sends this node's damage as the first items of a new link. A leader there thus knows it before it can be paired,
    /// also after its restart.
    pub(crate) fn report_damage_on_new_link(&mut self, node_id: NodeId, is_new_process: bool) {
        if is_new_process {
            self.context.storage.forget_loss_answers(node_id);
        }
        for group_id in self.context.storage.list_groups_in_repair() {
            let first_offset = self.context.storage.get_first_damaged_offset(group_id);
            if first_offset.is_some() {
                self.context.peers.send_to_node(node_id, &Item::DamageReport { group_id, first_offset });
                self.handle_repair_request(group_id);
            }
        }
    }

    pub(crate) fn handle_damage_report(&mut self, node_id: NodeId, group_id: GroupId, first_offset: Option<u64>) {
        let context = &mut self.context;
        let Some(group) = self.groups.get_mut(group_id) else { return };
        match first_offset {
            Some(first_offset) => context.record_damage_report(group_id, node_id, first_offset),
            None => drop(context.damage.peers.remove(&(group_id, node_id, DamageEvidence::Reported))),
        }
        if first_offset.is_none() || group.replica.get_peer().is_some_and(|peer_id| peer_id.node_id == node_id) {
            context.storage.save_peer_damage(group_id, node_id, first_offset);
        }
        group.request_reconcile(context);
    }

    /// Sends the reports that are due, expires those of the peers, and deletes orphaned files that are obsolete.
    pub(crate) fn advance_damage_tracking(&mut self) {
        self.report_own_damage();
        self.expire_peer_damage();
        self.delete_obsolete_orphans();
    }

    fn report_own_damage(&mut self) {
        let context = &mut self.context;
        for (group_id, mut damage) in std::mem::take(&mut context.damage.own) {
            let Some(group) = self.groups.get_mut(group_id) else { continue };
            let first_offset = context.storage.get_first_damaged_offset(group_id);
            if first_offset.is_none() || context.now.monotonic >= damage.next_report_at {
                damage.next_report_at = context.now.monotonic + REPORT_INTERVAL;
                for replica_id in group.list_related_replicas() {
                    context.peers.send_to_replica(replica_id, &Item::DamageReport { group_id, first_offset });
                }
                group.request_reconcile(context);
            }
            if first_offset.is_some() {
                context.damage.own.insert(group_id, damage);
            }
        }
    }

    fn expire_peer_damage(&mut self) {
        let context = &mut self.context;
        for ((group_id, node_id, evidence), mut damage) in std::mem::take(&mut context.damage.peers) {
            let Some(group) = self.groups.get_mut(group_id) else { continue };
            if context.peers.get_healthy_replica(node_id).is_none() {
                // Damage does not end because its node is unreachable.
                damage.expires_at = context.now.monotonic + evidence.get_lifetime();
            }
            let is_related = group.list_related_replicas().any(|replica_id| replica_id.node_id == node_id);
            if is_related && context.now.monotonic < damage.expires_at {
                context.damage.peers.insert((group_id, node_id, evidence), damage);
            } else {
                if evidence == DamageEvidence::Reported {
                    context.storage.save_peer_damage(group_id, node_id, None);
                }
                group.request_reconcile(context);
            }
        }
    }
}

impl Group {
    /// Restores the entries that followed damage in the WAL while no leader refills this replica.
    fn reattach_entries(&mut self, context: &mut ShardContext, sources: &[NodeId]) {
        let status = self.replica.get_status();
        // The manifest holds the entries twice, and an archive only once.
        let lacks_space =
            context.storage.get_pressure().is_disk_full || context.storage.lacks_space_for_snapshot(self.id);
        let is_superseded =
            status.leader.is_some() && context.storage.get_detached_generation(self.id) != Some(status.generation);
        if status.verification == Verification::Verified || (is_superseded && lacks_space) {
            return context.storage.release_detached_entries(self.id, Some(status.generation));
        }
        while self.replica.can_restore_entries()
            && let Some(generation) = context.storage.get_detached_generation(self.id)
            && generation == status.generation
            && let Some(step) = context.storage.take_restoration_step(self.id, sources)
            && self.step_replica(context, |replica, step_context| match step {
                RestorationStep::Append(entries) => replica.restore_entries(step_context, generation, entries.into()),
                RestorationStep::RemoveLastEntry => replica.restore_truncation(step_context),
            })
        {
            let last_index = self.replica.get_log().get_last_index().0;
            tracing::info!(group = self.id.0, last_index, "restored entries after damage in the WAL");
        }
    }

    /// Returns the lowest offset that this replica or its peer is known to be unable to read.
    pub fn find_first_damaged_offset(&self, context: &ShardContext) -> Option<u64> {
        let own_offset = context.storage.get_first_damaged_offset(self.id);
        let peer_offsets = [DamageEvidence::Reported, DamageEvidence::Presumed]
            .map(|evidence| self.get_peer_damage(context, evidence).map(|damage| damage.first_offset));
        peer_offsets.into_iter().chain([own_offset]).flatten().min()
    }

    /// Returns whether the peer may lack records that this replica has restored, without reporting that as damage.
    pub fn is_peer_presumed_damaged(&self, context: &ShardContext) -> bool {
        self.get_peer_damage(context, DamageEvidence::Presumed).is_some()
    }

    /// Returns whether both replicas are intact. A peer that has just connected may not have reported its damage yet.
    pub fn is_pair_known_intact(&self, context: &ShardContext) -> bool {
        let peer = self.replica.get_peer().and_then(|peer_id| context.peers.nodes.get(&peer_id.node_id));
        peer.is_some_and(|peer| peer.detector.get_healthy_duration(context.now.monotonic) >= 2 * REPORT_INTERVAL)
            && self.find_first_damaged_offset(context).is_none()
    }

    /// Returns whether this replica should lead instead of its peer, or `None` if damage does not decide that.
    pub fn compare_damage(&self, context: &ShardContext) -> Option<bool> {
        match (context.damage.own.get(&self.id), self.get_peer_damage(context, DamageEvidence::Reported)) {
            (None, Some(_)) => Some(true),
            (Some(damage), None) if context.now.monotonic >= damage.found_at + REPORT_INTERVAL => Some(false),
            _ => None,
        }
    }

    fn get_peer_damage<'a>(&self, context: &'a ShardContext, evidence: DamageEvidence) -> Option<&'a PeerDamage> {
        context.damage.peers.get(&(self.id, self.replica.get_peer()?.node_id, evidence))
    }
}
