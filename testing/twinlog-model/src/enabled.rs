//! Which actions a world allows next. The limits of R10, R12 and R13 are the guards in this file.

use std::sync::Arc;

use twinlog_consensus::{
    BlockedReason, CommitMode, DiskCheckResult, Entry, GroupState, PeerHealth, Register, RegisterRequest, Replica,
    ReplicationSet, Role, StoreId, TailBinding, TailCheckResult, Verification,
};

use crate::{Action, Call, Delivery, Disk, Node, NodeIndex, RestartKind, World, store::get_written_register};

impl World {
    /// Appends the actions that complete work in flight: flushes, deliveries and register calls.
    pub fn list_completions(&self, actions: &mut Vec<Action>) {
        actions.extend(self.network.iterate_deliverable().map(Action::Deliver));
        for (index, node) in self.nodes.iter().enumerate() {
            actions.extend((!node.pending_disks.is_empty()).then_some(Action::Flush(index)));
            let unprobed_position = node.replica.as_ref().and_then(Replica::get_unprobed_position);
            actions.extend(unprobed_position.map(|_| Action::ConfirmProbe(index)));
            if node.is_cloned {
                continue;
            }
            let awaits_record = node.replica.as_ref().is_some_and(|replica| {
                replica
                    .get_unrecorded_position()
                    .is_some_and(|position| position.epoch == node.disk.summary.get_last_position().epoch)
                    && replica.get_commit_index() < node.disk.summary.get_last_index()
            });
            actions.extend(awaits_record.then_some(Action::ConfirmRecord(index)));
            actions.extend(node.call.as_ref().map(|call| match call {
                Call::Sent { .. } => Action::ExecuteCall(index),
                Call::Executed(_) => Action::DeliverReply(index),
            }));
        }
        self.list_holder_completions(actions);
    }

    /// Appends every action that may happen next, regardless of budgets.
    pub(crate) fn list_actions(&self, actions: &mut Vec<Action>) {
        self.list_completions(actions);
        actions.extend((0..self.abandoned_writes.len()).map(Action::ExecuteAbandonedWrite));
        if self.network.delivery == Delivery::Unordered {
            actions.extend((0..self.network.envelopes.len()).map(Action::Duplicate));
        }
        for (index, node) in self.nodes.iter().enumerate() {
            for other in index + 1..self.nodes.len() {
                let is_broken = self.network.is_broken(index, other);
                actions.push(if is_broken { Action::Connect(index, other) } else { Action::Disconnect(index, other) });
                actions
                    .extend(self.build_reported_register(index, other).map(|_| Action::CreateRegister(index, other)));
            }
            actions.extend((node.config.store_id != self.get_newest_store_id()).then_some(Action::SwitchStore(index)));
            if let Some(replica) = &node.replica {
                self.list_shard_actions(index, replica, actions);
                self.list_tail_actions(index, replica, actions);
                self.list_node_faults(index, actions);
                self.list_operator_actions(index, replica, actions);
            }
        }
        self.list_holder_actions(actions);
        actions.extend([Action::BackUpStore, Action::EmptyStore, Action::StartNewStore]);
        actions.extend(self.is_store_restore_detectable().then_some(Action::RestoreStore));
    }

    /// The shard may take these at any time, so its timers and its failure detector play no part in safety.
    fn list_shard_actions(&self, index: NodeIndex, replica: &Replica, actions: &mut Vec<Action>) {
        let node = &self.nodes[index];
        let status = replica.get_status();
        actions.extend(node.has_deadline.then_some(Action::ExpireDeadline(index)));
        actions
            .extend((node.applied_index > replica.get_log().get_compacted_index()).then_some(Action::Compact(index)));
        actions.extend(replica.follows_unrecorded_rejoin().then_some(Action::RecordRejoin(index)));
        let is_electable_learner = status.role == Role::Learner && replica.is_in_move_epoch();
        if matches!(status.role, Role::Follower | Role::Candidate) || is_electable_learner {
            actions.push(Action::Campaign(index, PeerHealth::Failed));
            actions.extend((status.role == Role::Follower).then_some(Action::Campaign(index, PeerHealth::Healthy)));
        }
        for source in (0..self.nodes.len()).filter(|_| replica.can_restore_entries()) {
            actions.extend(
                self.find_restorable_entry(index, source).map(|_| Action::RestoreEntry { node: index, source }),
            );
        }
        let last = replica.get_log().get_last_position();
        let has_diverged = || {
            self.nodes.iter().map(|source| source.get_cached_disk()).any(|disk| {
                disk.summary.get_last_epoch_start().is_some_and(|start| start.generation == status.generation)
                    && disk.summary.get_last_position() > last
                    && !disk.contains(last)
            })
        };
        if replica.can_restore_entries() && last.index > replica.get_commit_index() && has_diverged() {
            actions.push(Action::RestoreTruncation(index));
        }
        let Some(mode) = status.commit_mode else { return };
        actions.push(Action::Read(index));
        actions.extend((!self.holders.is_empty()).then_some(Action::AppendTimeMark(index)));
        actions.extend((mode == CommitMode::Solo).then_some(Action::RecheckFence(index)));
        actions.extend((mode == CommitMode::Solo).then_some(Action::RenewFence(index)));
        actions.extend((mode != CommitMode::Paired).then_some(Action::VerifyFence(index)));
        actions
            .extend(matches!(mode, CommitMode::Paired | CommitMode::Moving).then_some(Action::RefreshRegister(index)));
        actions.push(if status.is_handing_over_leadership {
            Action::CancelHandover(index)
        } else {
            Action::Append(index)
        });
        actions.extend(matches!(mode, CommitMode::Paired | CommitMode::Moving).then_some(Action::Fence(index)));
        actions.extend((status.group_state == GroupState::Paired).then_some(Action::Handover(index)));
        for (follower, other) in self.nodes.iter().enumerate().filter(|(other, _)| *other != index) {
            let replica_id = other.get_replica_id();
            let is_peer = replica.get_peer() == Some(replica_id);
            if !is_peer {
                let learner = (status.learner != Some(replica_id)).then_some(follower);
                actions.push(Action::SetLearner { leader: index, learner });
            }
            let Some(progress) = replica.get_follower_progress(replica_id) else { continue };
            let may_pair = if is_peer { mode != CommitMode::Paired } else { progress.is_verified };
            actions.extend(may_pair.then_some(Action::PairWith { leader: index, follower }));
            let is_behind = progress.durable_index < node.applied_index;
            actions.extend(is_behind.then_some(Action::SendSnapshot { leader: index, follower }));
            actions.extend(is_behind.then_some(Action::RefuseSnapshot { leader: index, follower }));
        }
    }

    /// Returns the entry of `source` that follows the log of node `index`, if the former ends in its generation.
    pub(crate) fn find_restorable_entry(&self, index: NodeIndex, source: NodeIndex) -> Option<&Entry> {
        let [disk, source_disk] = [index, source].map(|index| self.nodes[index].get_cached_disk());
        let previous = disk.summary.get_last_position();
        let is_continued = source_disk.contains(previous)
            && disk.hard_state.as_ref()?.generation == source_disk.summary.get_last_epoch_start()?.generation;
        source_disk.get_entry(previous.index.get_next()).filter(|_| is_continued)
    }

    fn list_node_faults(&self, index: NodeIndex, actions: &mut Vec<Action>) {
        let node = &self.nodes[index];
        actions.extend(node.call.is_some().then_some(Action::TimeOutCall(index)));
        actions.extend([Action::BackUpDisk(index), Action::Wipe(index)]);
        actions.extend(
            [DiskCheckResult::Displaced, DiskCheckResult::RolledBack]
                .map(|verdict| Action::InvalidateDisk(index, verdict)),
        );
        for kept_write_count in 0..=node.pending_disks.len() {
            let kinds = [RestartKind::Crash, RestartKind::Reboot];
            actions.extend(kinds.map(|kind| Action::Restart { node: index, kind, kept_write_count }));
        }
        // R10's limit: two disks that are old at once cannot be detected.
        if self.nodes.iter().enumerate().any(|(other, node)| other != index && node.is_rolled_back)
            || self.holders.iter().any(|holder| holder.was_swapped)
        {
            return;
        }
        actions.push(Action::RemoveReplica(index));
        if node.backup.is_some() {
            let restart = |kind| Action::Restart { node: index, kind, kept_write_count: 0 };
            actions.push(restart(RestartKind::DetectedOldDisk));
            actions.extend(self.is_old_disk_tolerated(index).then_some(restart(RestartKind::OldDisk)));
        }
    }

    /// R10's limit: an old disk is a loss of the survivor's storage while the register or a write in flight names
    /// that replica alone. The register shows the loss only if the old log ends before its epoch. The node's
    /// record shows the loss of an entry that committed alone (R9), so a copy from the current solo epoch has all of those.
    /// There is no limit while the register also names a holder.
    fn is_old_disk_tolerated(&self, index: NodeIndex) -> bool {
        let node = &self.nodes[index];
        let is_named_alone = |register: &Register| {
            self.history.find_trusted_replica(register) == Some(node.get_replica_id())
                && !self.is_tail_reliable(register)
        };
        let backup_epoch = node.backup.as_ref().map(|backup| backup.summary.get_last_position().epoch);
        let mut stored = self.stores.iter().filter_map(|store| store.register.as_ref());
        let log = &node.get_cached_disk().summary;
        let has_solo_commits = log.get_last_epoch_start().is_some_and(|start| start.is_solo)
            && backup_epoch == Some(log.get_last_position().epoch)
            // No record covers a vote for the peer in a later term.
            && node.get_cached_disk().hard_state.as_ref().map(|state| state.term) == backup_epoch.map(|epoch| epoch.term)
            && node
                .backup
                .as_ref()
                .is_some_and(|backup| backup.summary.get_last_index() >= self.history.get_commit_index());
        let is_loss_excluded = |register: &Register| {
            backup_epoch < Some(register.last_epoch) || (has_solo_commits && backup_epoch == Some(register.last_epoch))
        };
        // The old peer has the epoch of a move before its write is sent.
        let is_later_move = |register: &Register| {
            matches!(register.replication_set, ReplicationSet::Both(_)) && backup_epoch < Some(register.last_epoch)
        };
        node.log_report.is_none()
            && self.iterate_writes_in_flight().all(|register| !is_named_alone(register) || is_later_move(register))
            && stored.all(|register| !is_named_alone(register) || is_loss_excluded(register))
    }

    pub(crate) fn iterate_writes_in_flight(&self) -> impl Iterator<Item = &Register> {
        self.iterate_requests_in_flight().filter_map(get_written_register)
    }

    fn iterate_requests_in_flight(&self) -> impl Iterator<Item = &RegisterRequest> {
        let sent = self.nodes.iter().filter_map(|node| match &node.call {
            Some(Call::Sent { request, .. }) => Some(request),
            _ => None,
        });
        sent.chain(self.abandoned_writes.iter().map(|(_, request)| request))
    }

    /// Returns the values of the writes in flight to `store_id` whose condition holds.
    pub(crate) fn iterate_applicable_writes(&self, store_id: StoreId) -> impl Iterator<Item = &Register> {
        let store = &self.stores[store_id.0 as usize];
        let requests = self.iterate_requests_in_flight().filter(|request| store.is_condition_met(request));
        requests.filter_map(get_written_register).filter(move |register| register.store_id == store_id)
    }

    /// R13's limit: a replica detects a restored store only if it has durably seen a newer register.
    fn is_store_restore_detectable(&self) -> bool {
        let Some(restored) = self.store_backup.as_ref().and_then(|store| store.register.as_ref()) else { return false };
        let has_seen_newer = |node: &Arc<Node>| {
            let newest = node.disk.hard_state.as_ref().and_then(|hard_state| hard_state.newest_register);
            // The peer of a bypass epoch appends its tail whatever the register says (B5).
            let is_bypassed = node.replica.as_ref().is_some_and(|replica| {
                let start = node.disk.summary.get_last_epoch_start().map(|start| start.tail);
                matches!(start, Some(TailBinding::Bypass { peer, .. }) if peer == node.get_replica_id())
                    && self.get_register().is_some_and(|register| register.last_epoch == replica.get_epoch())
                    && replica.get_hard_state().verification == Verification::Verified
            });
            is_bypassed || newest > Some((restored.store_id, restored.get_rank()))
        };
        self.iterate_writes_in_flight().next().is_none() && self.nodes.iter().all(has_seen_newer)
    }

    /// R12's condition: every other replica has acknowledged its retirement, or is gone.
    fn list_operator_actions(&self, index: NodeIndex, replica: &Replica, actions: &mut Vec<Action>) {
        let status = replica.get_status();
        let is_outdated = matches!(status.blocked_reason, Some(BlockedReason::Outdated { .. }));
        actions.extend((status.role != Role::Stopped || is_outdated).then_some(Action::Retire(index)));
        actions.extend(replica.is_leader().then_some(Action::FindLostGeneration(index)));
        let is_recovering = status.blocked_reason == Some(BlockedReason::RecoveryInProgress);
        actions.extend(is_recovering.then_some(Action::AbandonRecovery(index)));
        // R13's condition: the disks are current. A replica that knows that it is old reports nothing.
        let report = replica.create_log_report().filter(|_| !self.nodes[index].is_rolled_back);
        actions
            .extend((report.is_some() && report != self.nodes[index].log_report).then_some(Action::ReportLog(index)));
        let is_out_of_service = |other: NodeIndex| {
            let node = &self.nodes[other];
            let is_stopped = |disk: &Disk| disk.hard_state.as_ref().is_some_and(|state| state.stop_reason.is_some());
            let is_recovering = node
                .replica
                .as_ref()
                .is_some_and(|replica| replica.get_status().blocked_reason == Some(BlockedReason::RecoveryInProgress));
            node.replica.is_none() || (is_stopped(&node.disk) && is_stopped(node.get_cached_disk()) && !is_recovering)
        };
        let has_newest_metadata = self.nodes[index].config.store_id == self.get_newest_store_id();
        if has_newest_metadata && (0..self.nodes.len()).all(|other| other == index || is_out_of_service(other)) {
            actions.push(Action::ForceRecovery(index));
        }
    }

    /// Returns whether the rules allow the replica at `index` to be elected, judged from durable state alone.
    pub(crate) fn is_electable(&self, index: NodeIndex) -> bool {
        let get_voter_status = |node: NodeIndex| {
            let status = self.nodes[node].replica.as_ref()?.get_status();
            let is_voter = !matches!(status.role, Role::Learner | Role::Stopped)
                && status.verification != Verification::RolledBack;
            is_voter.then_some(status)
        };
        let Some(status) = get_voter_status(index) else { return false };
        let replica_id = self.nodes[index].get_replica_id();
        let last = self.nodes[index].disk.summary.get_last_position();
        let register = self.get_register().filter(|register| register.generation == status.generation);
        let register = register.filter(|register| register.admits_candidate(replica_id, last.epoch));
        let is_tail_bound = self.nodes[index].replica.as_ref().is_some_and(Replica::is_tail_bound);
        let is_in_move_epoch = self.nodes[index].replica.as_ref().is_some_and(Replica::is_in_move_epoch);
        if (is_tail_bound || is_in_move_epoch) && register.is_none() {
            return false;
        }
        let is_verified = status.verification == Verification::Verified;
        // The candidate keeps this reply even if a restore of the holder has since lost the tail.
        let tail_check = self.nodes[index].replica.as_ref().and_then(Replica::get_tail_check);
        let has_seen_release = tail_check.is_some_and(|check| check.result == Some(TailCheckResult::Released));
        let has_paired_after = |register: &Register| {
            let mut runs = self.nodes[index].disk.summary.get_runs().iter();
            register.holder.is_some() && runs.any(|run| run.epoch > register.last_epoch && !run.start.is_solo)
        };
        let is_supported_survivor = |register: &Register| {
            register.replication_set == ReplicationSet::Alone(replica_id)
                && ((self.can_holder_support_survivor(register, false)
                    && !has_seen_release
                    && !has_paired_after(register))
                    || self.nodes[index].replica.as_ref().is_some_and(|replica| replica.has_resigned_in(register)))
        };
        let needs_no_tail =
            |register: &Register| is_verified && (register.holder.is_none() || register.last_epoch < last.epoch);
        if register.is_some_and(|register| needs_no_tail(register) || is_supported_survivor(register)) {
            return true;
        }
        let needs_holder = |register: &Register| {
            register.last_epoch == last.epoch && !self.can_holder_support_survivor(register, true)
        };
        if register.is_some_and(needs_holder) {
            return false;
        }
        let peer = status.pair.and_then(|pair| self.find_node(pair.get_peer(replica_id)?));
        peer.and_then(|peer| Some((peer, get_voter_status(peer)?))).is_some_and(|(peer, peer_status)| {
            let peer_last = self.nodes[peer].disk.summary.get_last_position();
            (peer_status.pair, peer_status.generation) == (status.pair, status.generation)
                && (peer_last <= last || (is_tail_bound && peer_last.epoch == last.epoch))
                && (register.is_some() || (is_verified && peer_status.verification == Verification::Verified))
        })
    }
}
