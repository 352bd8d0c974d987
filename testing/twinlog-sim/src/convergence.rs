//! The end of a simulation: every group must commit again, on two identical copies.

use std::{collections::BTreeSet, time::Duration};

use twinlog_cluster::MoveGoal;
use twinlog_consensus::{GroupId, GroupState, Replica, ReplicaId, Role, StoreId};
use twinlog_proto::{
    limits::MAX_GET_KEYS,
    v1::{AppendRequest, GetRequest, NewRecord, ReadRequest, call::Request, call_reply::Result as CallResult},
};
use twinlog_shard::{AdminReply, AdminRequest};

use crate::{
    Simulation, Target, Violation,
    violation::{require, violation},
};

/// The bound on the time from the end of the faults until every group is paired on its placement.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// With a lower limit on catch-up, the load takes much of the rate, and the bound is twice as long.
const THROTTLED_BYTES_PER_SECOND: u64 = 1 << 20;
/// The period at which the operator looks for groups that need a forced recovery.
const RECOVERY_DELAY: Duration = Duration::from_secs(3);
/// The clients abandon each request within this time.
const LOAD_DRAIN_DELAY: Duration = Duration::from_secs(6);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The gauges that return to 0 without load, unless something leaks.
const IDLE_GAUGES: [&str; 4] =
    ["pending_call_bytes", "witness_queued_calls", "storage_unflushed_bytes", "storage_damaged_groups"];

impl Simulation {
    /// Ends all faults, and requires that every group becomes paired, commits, and has two correct copies.
    ///
    /// The operator rebuilds a lost store. It forces a recovery only for a documented cause, and once. It frees a
    /// full disk with a trim or with retention.
    pub fn finish(&mut self) -> Result<(), Violation> {
        self.end_all_faults();
        if self.operator.is_store_lost {
            self.rebuild_store();
        }
        if self.get_metadata().version > 1 {
            self.change_cluster(None, MoveGoal::default());
        }
        if self.has_limited_disk() {
            // Further keys would outgrow the disk, and so might the requests that the clients still repeat.
            self.set_request_rate(0.0);
            self.run_for(LOAD_DRAIN_DELAY)?;
        }
        self.wait_until_converged()?;
        self.set_request_rate(0.0);
        self.verify_transfers()?;
        (0..self.config.group_count).try_for_each(|group| self.verify_group(group))?;
        if self.has_limited_disk() {
            // Those requests may have filled a disk again.
            self.wait_until_converged()?;
        }
        self.verify_consumers()?;
        self.stop_consumers()?;
        self.run_until("the nodes release every call and repair all damage", CONVERGENCE_TIMEOUT, |simulation| {
            simulation.run_for(IDLE_POLL_INTERVAL)?;
            IDLE_GAUGES.iter().try_fold(true, |is_idle, name| Ok(is_idle && simulation.sum_metric(name)? == 0))
        })?;
        self.release_stopped_backup()?;
        self.check_deletions()
    }

    pub(crate) fn is_catch_up_throttled(&self) -> bool {
        let catch_up_rate =
            self.config.shard.catch_up_bytes_per_second.min(self.config.storage.state_sync_bytes_per_second);
        catch_up_rate < THROTTLED_BYTES_PER_SECOND
    }

    /// Runs until every group is paired on its placement, and the status says so.
    fn wait_until_converged(&mut self) -> Result<(), Violation> {
        let timeout = if self.is_catch_up_throttled() { 2 * CONVERGENCE_TIMEOUT } else { CONVERGENCE_TIMEOUT };
        let mut deadline = self.now + timeout;
        let mut attempts = BTreeSet::new();
        let is_converged = |simulation: &mut Self| {
            let is_paired =
                simulation.find_unconverged_group().is_none() && simulation.get_cluster_status()?.is_fully_paired();
            Ok(is_paired && !simulation.has_full_disk()?)
        };
        let (mut has_freed_disks, mut takeover_groups) = (false, BTreeSet::new());
        while !self.try_run_until(RECOVERY_DELAY, is_converged)? {
            (0..self.config.node_count).for_each(|node_id| self.restart_yielded_node(node_id));
            if self.free_full_disks()? && !std::mem::replace(&mut has_freed_disks, true) {
                deadline = self.now + timeout;
            }
            if self.create_awaited_registers()? {
                deadline = self.now + timeout;
                continue;
            }
            let current_takeover_groups = self.take_over_from_tails()?;
            for group in 0..self.config.group_count {
                if current_takeover_groups.contains(&group) {
                    if takeover_groups.insert(group) {
                        deadline = self.now + timeout;
                    }
                } else if let Some(cause) = self.find_recovery_cause(group)
                    && !self.awaits_running_holder(group)
                    && attempts.insert(self.describe_recovery_attempt(group))
                {
                    self.statistics.add_count(cause.get_name(), 1);
                    self.recover_group(group, self.choose_kept_node(group), None)?;
                    deadline = self.now + timeout;
                }
            }
            if self.now >= deadline {
                let description = match self.find_unconverged_group() {
                    Some(group) => format!("group {group}: {}", self.describe_group(group)),
                    None => format!("{:?}", self.get_cluster_status()?),
                };
                let disks = self.describe_limited_disks();
                return Err(violation!(Liveness, "not every group is paired after {timeout:?}: {description}{disks}"));
            }
        }
        Ok(())
    }

    /// Returns why a node whose process runs is not ready.
    pub fn get_unready_reason(&self, node_id: u32) -> Option<twinlog_shard::UnreadyReason> {
        self.get_process(node_id)?.unready_reason
    }

    /// Returns the replica of `group` on a node whose process runs.
    pub fn get_replica(&self, node_id: u32, group: u32) -> Option<&Replica> {
        self.get_process(node_id)?.shard.get_replica(GroupId(group))
    }

    pub(crate) fn list_replicas(&self, group: u32) -> impl Iterator<Item = (u32, &Replica)> {
        self.get_metadata()
            .nodes
            .iter()
            .map(|node| node.node_id)
            .filter_map(move |node_id| Some((node_id, self.get_replica(node_id, group)?)))
    }

    /// Returns the nodes of the leader and the follower, if `group` is paired and both agree on that.
    pub fn find_pair(&self, group: u32) -> Option<[u32; 2]> {
        self.list_replicas(group).find_map(|(leader_node_id, leader)| {
            let peer = leader.get_peer().filter(|_| leader.get_status().group_state == GroupState::Paired)?;
            let follower = self.get_replica(peer.node_id.0, group).filter(|_| self.has_storage(peer))?;
            let is_current = follower.get_epoch() == leader.get_epoch() && follower.get_status().role == Role::Follower;
            is_current.then_some([leader_node_id, peer.node_id.0])
        })
    }

    /// Returns the number of leaders in a bypass epoch.
    pub fn count_bypassing_groups(&self) -> usize {
        let replicas = (0..self.config.group_count).flat_map(|group| self.list_replicas(group));
        replicas.filter(|(_, replica)| replica.is_bypassing_peer()).count()
    }

    pub(crate) fn has_storage(&self, replica_id: ReplicaId) -> bool {
        self.nodes[replica_id.node_id.0 as usize].storage_id == replica_id.storage_id
    }

    pub(crate) fn has_valid_register(&self, group: u32) -> bool {
        self.get_register(group).is_some_and(|register| register.store_id == StoreId(self.get_metadata().store_id))
    }

    fn find_unconverged_group(&self) -> Option<u32> {
        (0..self.config.group_count).find(|&group| {
            let placement = self.get_metadata().groups[group as usize];
            let is_converged = |pair: [u32; 2]| {
                placement.list_node_ids().all(|node_id| pair.contains(&node_id))
                    && self
                        .list_replicas(group)
                        .all(|(id, replica)| pair.contains(&id) || replica.get_status().role == Role::Stopped)
            };
            !(self.find_pair(group).is_some_and(is_converged) && self.has_valid_register(group))
        })
    }

    pub(crate) fn describe_group(&self, group: u32) -> String {
        let describe_replica = |(node_id, replica): (u32, &Replica)| {
            let (last_index, commit_index) = (replica.get_log().get_last_index(), replica.get_commit_index());
            format!("\n  node {node_id}: last {last_index}, commit {commit_index}, {:?}", replica.get_status())
        };
        let replicas: String = self.list_replicas(group).map(describe_replica).collect();
        format!("{:?}\n  {:?}{replicas}", self.get_metadata().groups[group as usize], self.get_register(group))
    }

    /// Requires that `group` commits, returns every key, and has every retained record on both replicas.
    fn verify_group(&mut self, group: u32) -> Result<(), Violation> {
        let (generation, history) = self.checker.get_history(group as usize);
        let append = AppendRequest::new([NewRecord::put("", "")]);
        let mut requests = vec![Request::Append(AppendRequest {
            group: Some(group),
            generation: generation.0,
            min_copies: 2,
            ..append
        })];
        if self.config.allows_lost_records {
            requests.extend(self.create_overwrites(group));
        }
        let keys: Vec<_> = history.list_keys().cloned().collect();
        let create_get = |keys: &[_]| {
            Request::Get(GetRequest { group: Some(group), keys: keys.to_vec(), no_forward: true, ..Default::default() })
        };
        requests.extend(keys.chunks(MAX_GET_KEYS).map(create_get));
        for request in requests {
            self.run_until(&format!("group {group} serves {request:?}"), CONVERGENCE_TIMEOUT, |simulation| {
                let result = simulation.execute_request(group, request.clone())?;
                let is_served = result.is_some_and(|result| !matches!(result, CallResult::Error(_)));
                if !is_served {
                    // The last requests of the load may have filled a disk.
                    simulation.free_full_disks()?;
                }
                Ok(is_served)
            })?;
        }
        let end_offset = self.checker.get_history(group as usize).1.get_end_offset();
        for rack in 0..2 {
            let mut next_offset = 0;
            self.run_until(
                &format!("group {group} returns its log in rack {rack}"),
                CONVERGENCE_TIMEOUT,
                |simulation| {
                    let mut node_ids = simulation.get_metadata().groups[group as usize].list_node_ids();
                    if let Some(node_id) = node_ids.find(|node_id| Target::Rack(rack).contains(Target::Node(*node_id)))
                    {
                        next_offset = simulation.verify_records(node_id, group, next_offset)?;
                    }
                    if next_offset < end_offset {
                        // A late request of the load may have filled the replica's disk.
                        simulation.free_full_disks()?;
                    }
                    Ok(next_offset >= end_offset)
                },
            )?;
        }
        Ok(())
    }

    /// Compares the node's records from `from_offset` with the history, and returns the next offset to compare.
    fn verify_records(&mut self, node_id: u32, group: u32, from_offset: u64) -> Result<u64, Violation> {
        let from_offset = from_offset.max(self.get_start_offset(group));
        if let Some(lost_offsets) = self.find_lost_range(node_id, group, from_offset) {
            // The comparison does not pass such a record until the node has restored it.
            let is_restorable = |offset: &u64| self.is_record_restorable(group, *offset);
            return Ok((from_offset..lost_offsets.end).find(is_restorable).unwrap_or(lost_offsets.end));
        }
        let request = AdminRequest::ReadReplica(ReadRequest { group, from_offset, ..ReadRequest::default() });
        let Some(AdminReply::Read(reply)) = self.call_admin(node_id, request)? else { return Ok(from_offset) };
        require!(
            reply.records.is_empty()
                || self.checker.get_history(group as usize).1.has_records_at(from_offset, &reply.records),
            CommitOrder,
            "group {group} on node {node_id}: the records from offset {from_offset} differ from the committed ones"
        );
        Ok(from_offset + reply.records.len() as u64)
    }
}
