//! The documented cases in which a group cannot pair again without an operator, and the operator's choice then.

use twinlog_consensus::{
    BlockedReason, CommitMode, Generation, GroupId, GroupState, Register, RegisterError, Replica, ReplicaId,
    ReplicationSet, Role, StopReason, TailId, TailKey, Verification,
};

use crate::Simulation;

/// Why a group needs a forced recovery. docs/runbook.md describes each case.
#[derive(Clone, Copy, Debug)]
pub(crate) enum RecoveryCause {
    /// A forced recovery has retired a replica or written the register, and has not completed.
    InterruptedRecovery,
    /// The register names one replica alone, and a fault destroyed that replica's storage.
    LostSurvivor,
    /// The survivor has restarted, and a fault destroyed its tail, or its peer after the release of the tail. Or a
    /// bypass has lost its leader and its holder.
    LostTail,
    /// A fault destroyed one replica's storage, and the other was destroyed or rebooted before it had fenced.
    LostPair,
    /// The store was lost, and a replica was rebooted, destroyed or replaced before the group had a new register.
    LostRegister,
}

/// The circumstances of a forced recovery. The operator repeats one only if they have changed.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecoveryAttempt {
    group: u32,
    /// An injected flush error that strikes late interrupts the recovery.
    pending_flush_error_count: u32,
    /// The command refuses to start while a node is down, as one is for a moment after such an error. A graceful stop
    /// that ends late interrupts the recovery. So this has the start count of each node that runs.
    start_counts: Vec<Option<u32>>,
    /// An attempt can show that an earlier recovery has excluded the kept replica, which leaves an empty restart, or
    /// has taken the generation of that restart, in which case the command plans again by itself.
    superseding_generations: Vec<Generation>,
}

impl RecoveryCause {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::InterruptedRecovery => "limit_interrupted_recovery",
            Self::LostSurvivor => "limit_lost_survivor",
            Self::LostTail => "limit_lost_tail",
            Self::LostPair => "limit_lost_pair",
            Self::LostRegister => "limit_lost_register",
        }
    }
}

fn get_verification(replica: &Replica) -> Verification {
    replica.get_status().verification
}

fn is_committing(replica: &Replica) -> bool {
    replica.get_status().group_state != GroupState::Unavailable
}

fn is_superseded(replica: &Replica) -> bool {
    get_superseding_generation(replica).is_some()
}

/// Returns whether a forced recovery has kept the replica, and its disk does not show that.
fn has_missed_own_recovery(replica: &Replica) -> bool {
    matches!(
        replica.get_status().blocked_reason,
        Some(BlockedReason::InvalidRegister(RegisterError::RecoveryInterrupted { .. }))
    )
}

fn get_superseding_generation(replica: &Replica) -> Option<Generation> {
    match replica.get_status().blocked_reason {
        Some(BlockedReason::Stopped(StopReason::Superseded { generation })) => Some(generation),
        _ => None,
    }
}

impl Simulation {
    pub(crate) fn describe_recovery_attempt(&self, group: u32) -> RecoveryAttempt {
        RecoveryAttempt {
            group,
            pending_flush_error_count: self.nodes.iter().map(|node| node.flush_error_count).sum(),
            start_counts: self.nodes.iter().map(|node| Some(node.process.as_ref()?.key.start_count)).collect(),
            superseding_generations: self
                .list_replicas(group)
                .filter_map(|(_, replica)| get_superseding_generation(replica))
                .collect(),
        }
    }

    /// Returns why the protocol can neither elect a leader of `group` nor give it a register, if a documented limit
    /// says so. It judges by the state and by the injected faults, never by how long the group has waited.
    pub(crate) fn find_recovery_cause(&self, group: u32) -> Option<RecoveryCause> {
        if self.is_recovery_interrupted(group) {
            return Some(RecoveryCause::InterruptedRecovery);
        }
        let Some(register) = self.get_register(group).filter(|_| self.has_valid_register(group)) else {
            return (!self.can_create_register(group)).then_some(RecoveryCause::LostRegister);
        };
        if self.list_replicas(group).any(|(_, replica)| is_committing(replica)) {
            return None;
        }
        match register.replication_set {
            ReplicationSet::Alone(survivor) if self.lacks_tail_and_peer(survivor, group, register) => {
                Some(RecoveryCause::LostTail)
            }
            ReplicationSet::Alone(survivor) => {
                self.is_replica_destroyed(survivor, group).then_some(RecoveryCause::LostSurvivor)
            }
            ReplicationSet::Both(pair) if self.has_lost_unfenced_bypass(group, pair.get_members()) => {
                Some(RecoveryCause::LostTail)
            }
            ReplicationSet::Both(pair) => {
                let is_verified = |member: &ReplicaId| {
                    self.find_member(*member, group).map(get_verification) == Some(Verification::Verified)
                };
                let members = pair.get_members();
                // A disk from before the replica joined the pair makes it a learner again, which has no vote.
                let has_lost_membership = |member: ReplicaId| {
                    self.is_damaged(member.node_id.0, group)
                        && self
                            .find_member(member, group)
                            .is_some_and(|replica| replica.get_status().pair != Some(pair))
                };
                let has_destroyed_member = members
                    .into_iter()
                    .any(|member| self.is_replica_destroyed(member, group) || has_lost_membership(member));
                (has_destroyed_member && !members.iter().any(is_verified)).then_some(RecoveryCause::LostPair)
            }
        }
    }

    /// Returns whether the disks of the leader and the holder of a bypass were replaced before its fence. The peer cannot tell
    /// that from a restored store (B5).
    fn has_lost_unfenced_bypass(&self, group: u32, members: [ReplicaId; 2]) -> bool {
        let mut holders = self.list_replicas(group).filter_map(|(_, replica)| replica.get_awaited_holder());
        holders.any(|holder| !self.has_storage(holder)) && members.into_iter().any(|member| !self.has_storage(member))
    }

    /// Returns whether a candidate waits for a tail that a node can still send. `cluster recover` waits for that too.
    pub(crate) fn awaits_running_holder(&self, group: u32) -> bool {
        let mut holders = self.list_replicas(group).filter_map(|(_, replica)| replica.get_awaited_holder());
        holders.any(|holder| self.has_storage(holder) && self.get_metadata().find_node(holder.node_id.0).is_some())
    }

    /// Returns the node that an interrupted recovery has kept, or that of the leader, or else that with the newest
    /// usable log among those without corruption.
    pub(crate) fn choose_kept_node(&self, group: u32) -> u32 {
        let is_recovering = |node_id: u32, replica: &Replica| {
            self.get_register(group).is_some_and(|register| {
                register.generation > replica.get_generation()
                    && matches!(register.replication_set, ReplicationSet::Alone(kept) if kept.node_id.0 == node_id)
            })
        };
        let get_rank = |&(node_id, replica): &(u32, &Replica)| {
            (
                replica.get_generation(),
                is_recovering(node_id, replica),
                is_committing(replica),
                !self.nodes[node_id as usize].is_corrupted,
                replica.get_log().get_last_position(),
            )
        };
        let primary_node_id = self.get_metadata().groups[group as usize].primary_node_id;
        let generation = self.find_newest_generation(group);
        let is_usable = |&(node_id, replica): &(u32, &Replica)| {
            // An inactive node has not read the register that shows its recovery.
            let was_kept = has_missed_own_recovery(replica) || is_recovering(node_id, replica);
            !is_superseded(replica)
                && (Some(replica.get_generation()) == generation || was_kept)
                && replica.get_log().get_last_index().0 > 0
        };
        self.list_replicas(group).filter(is_usable).max_by_key(get_rank).map_or(primary_node_id, |(node_id, _)| node_id)
    }

    /// Returns whether `survivor` has lost the tail or the peer that must support it (T5).
    fn lacks_tail_and_peer(&self, survivor: ReplicaId, group: u32, register: &Register) -> bool {
        let (Some(holder), Some(replica)) = (register.holder, self.find_member(survivor, group)) else { return false };
        let is_removed = |member: ReplicaId| self.get_metadata().find_node(member.node_id.0).is_none();
        let key = TailKey { group_id: GroupId(group), tail_id: TailId::from_register(register) };
        let node = &self.nodes[holder.node_id.0 as usize];
        let state =
            node.process.as_ref().and_then(|process| Some(process.shard.get_holder().get_tail(key)?.stored.state));
        let may_have_lost_storage = node.backup.is_some() || node.is_corrupted || !self.has_storage(holder);
        let is_tail_destroyed =
            may_have_lost_storage && state.is_none_or(|state| state.verification == Verification::RolledBack);
        let cannot_vote = |peer| {
            self.is_replica_destroyed(peer, group)
                || is_removed(peer)
                || self.find_member(peer, group).is_some_and(|other| other.get_peer() != Some(survivor))
        };
        let needs_support = match get_verification(replica) {
            Verification::Verified => replica.get_log().get_last_position().epoch == register.last_epoch,
            Verification::Unverified => true,
            Verification::RolledBack => false,
        };
        needs_support
            && (is_tail_destroyed
                || is_removed(holder)
                || (state.is_some_and(|state| state.is_released) && replica.get_peer().is_none_or(cannot_vote)))
    }

    fn find_newest_generation(&self, group: u32) -> Option<Generation> {
        self.list_replicas(group).map(|(_, replica)| replica.get_generation()).max()
    }

    fn is_recovery_interrupted(&self, group: u32) -> bool {
        let generation = self.find_newest_generation(group);
        let has_retired_replica = self.list_replicas(group).any(|(_, replica)| {
            Some(replica.get_generation()) == generation && replica.get_status().role == Role::Stopped
        });
        let is_register_ahead = self.get_register(group).map(|register| register.generation) > generation
            || self.list_replicas(group).any(|(_, replica)| has_missed_own_recovery(replica));
        self.operator.recovering_groups.contains(&group) && (has_retired_replica || is_register_ahead)
    }

    /// Without a register, only two verified members of one pair can elect a leader, which then creates it (R13).
    fn can_create_register(&self, group: u32) -> bool {
        self.list_replicas(group).filter_map(|(_, replica)| replica.get_status().pair).any(|pair| {
            let [first, second] = pair.get_members();
            let members = [first, second].into_iter().filter_map(|member| self.find_member(member, group));
            let best_member = members.max_by_key(|replica| replica.get_log().get_last_position());
            first != second
                && !best_member.is_some_and(|replica| {
                    (replica.is_in_move_epoch() && replica.get_commit_mode() != Some(CommitMode::Moving))
                        || (replica.is_tail_bound() && replica.get_commit_mode() != Some(CommitMode::Solo))
                })
                && [first, second].into_iter().all(|member| {
                    !self.lacks_space_to_catch_up(member, group)
                        && self.find_member(member, group).is_some_and(|replica| {
                            get_verification(replica) == Verification::Verified
                                && replica.get_status().pair == Some(pair)
                        })
                })
        })
    }

    /// Without a register, such a member's leader cannot commit the trim that would give it the space.
    fn lacks_space_to_catch_up(&self, member: ReplicaId, group: u32) -> bool {
        let storage = self.get_process(member.node_id.0).map(|process| process.shard.get_storage());
        storage.is_some_and(|storage| storage.lacks_space_for_snapshot(GroupId(group)))
    }

    fn find_member(&self, member: ReplicaId, group: u32) -> Option<&Replica> {
        self.get_replica(member.node_id.0, group).filter(|_| self.has_storage(member))
    }

    /// Returns whether a fault has damaged the member's storage, and the member is missing or old as a result.
    fn is_replica_destroyed(&self, member: ReplicaId, group: u32) -> bool {
        // A disk from before a forced recovery has no replica of the current generation.
        let replica = self.find_member(member, group).filter(|replica| !is_superseded(replica));
        let verification = replica.map(get_verification);
        !self.has_storage(member)
            || (self.is_damaged(member.node_id.0, group)
                && matches!(verification, None | Some(Verification::RolledBack)))
    }
}
