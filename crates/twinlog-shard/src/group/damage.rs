//! What a group knows about the damage of its replicas.

use twinlog_consensus::{NodeId, Role, Verification};
use twinlog_storage::{ReplicaHealth, RestorationStep};

use super::Group;
use crate::context::ShardContext;
use crate::damage::{Evidence, FIRST_GENERATION, REPORT_INTERVAL};

impl Group {
    /// Restores the entries that followed damage in the WAL while no leader refills this replica.
    pub fn reattach_entries(&mut self, context: &mut ShardContext, sources: &[NodeId]) {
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
            context.damage.prolong_restoration(context.now.monotonic, self.id);
            let last_index = self.replica.get_log().get_last_index().0;
            tracing::info!(group = self.id.0, last_index, "restored entries after damage in the WAL");
        }
    }

    /// Returns whether the log may still regain entries after a WAL gap, which a forced recovery would prevent.
    pub fn is_restoring(&self, context: &ShardContext) -> bool {
        (context.damage.is_restoring(context.now.monotonic, self.id)
            || context.storage.has_pending_restoration_step(self.id))
            && context.storage.has_detached_entries(self.id)
            && self.replica.can_restore_entries()
    }

    /// Returns the health of this replica or of its peer, whichever is worse.
    fn get_pair_health(&self, context: &ShardContext) -> ReplicaHealth {
        let peer_healths =
            [Evidence::Reported, Evidence::Presumed].map(|evidence| self.get_peer_health(context, evidence));
        peer_healths.into_iter().fold(context.storage.get_health(self.id), ReplicaHealth::min)
    }

    /// Returns the lowest offset that this replica or its peer is known to be unable to read.
    pub fn find_first_damaged_offset(&self, context: &ShardContext) -> Option<u64> {
        self.get_pair_health(context).get_corrupt_offset()
    }

    /// Returns whether a replica is known to be unable to read an entry. A corrupt key index affects none.
    pub fn has_corrupt_copy(&self, context: &ShardContext) -> bool {
        self.get_replication_state(context).first_corrupt_offset.is_some()
    }

    /// Returns whether the peer may lack records that this replica has restored, without reporting that as damage.
    pub fn is_peer_presumed_damaged(&self, context: &ShardContext) -> bool {
        self.get_peer_health(context, Evidence::Presumed) != ReplicaHealth::Intact
    }

    /// Returns whether both replicas are intact. A peer that has just connected may not have reported its damage yet.
    pub fn is_pair_known_intact(&self, context: &ShardContext) -> bool {
        let peer = self
            .replica
            .get_peer()
            .and_then(|peer_id| context.peers.get_status(context.now.monotonic, peer_id.node_id));
        peer.is_some_and(|peer| peer.healthy_duration >= 2 * REPORT_INTERVAL)
            && self.get_pair_health(context) == ReplicaHealth::Intact
    }

    pub(super) fn get_peer_health(&self, context: &ShardContext, evidence: Evidence) -> ReplicaHealth {
        let Some(peer) = self.replica.get_peer() else { return ReplicaHealth::Intact };
        context.damage.get_peer_health(self.id, peer.node_id, evidence)
    }

    /// Returns whether this replica is refilled. If the orphaned files leave no space for that, a leader without known
    /// damage suffices.
    pub fn supersedes_orphans(&self, context: &ShardContext) -> bool {
        let storage = &context.storage;
        let is_refilled = matches!(self.replica.get_status().role, Role::Leader | Role::Follower);
        let lacks_space = storage.get_pressure().is_disk_full || storage.lacks_space_for_snapshot(self.id);
        (is_refilled || lacks_space) && self.replica.get_leader().is_some() && self.knows_all_losses(context)
    }

    pub fn knows_all_losses(&self, context: &ShardContext) -> bool {
        self.replica.get_generation() <= FIRST_GENERATION && self.get_pair_health(context) == ReplicaHealth::Intact
    }
}
