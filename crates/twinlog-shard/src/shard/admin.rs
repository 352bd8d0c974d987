//! Dispatches operator requests, and performs retirement and forced recovery (R12).

use std::time::Duration;

use twinlog_consensus::{
    Epoch, Generation, GroupId, LogIndex, LogPosition, MonotonicTime, Replica, Role, Subterm, Term,
};
use twinlog_proto::v1 as api;
use twinlog_storage::WriteSequence;

use super::Shard;
use super::tails::decode_retained_tail;
use crate::context::ShardContext;
use crate::group::status::get_superseding_generation;
use crate::interface::{AdminReply, AdminRequest, Output};

const DEFAULT_RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

impl Shard {
    pub(crate) fn handle_admin_request(&mut self, request_id: u64, request: AdminRequest) {
        let changed_group = match request {
            AdminRequest::GetNodeStatus(request) => return self.start_status_request(request_id, request),
            AdminRequest::ReadReplica(request) => return self.read_replica(request_id, request),
            AdminRequest::DeleteArchives(request) => {
                let reply = self.delete_archives(request);
                return self.context.outputs.push(Output::AdminReply { request_id, reply });
            }
            AdminRequest::VerifyReplica(request) => self.verify_replica(GroupId(request.group)),
            AdminRequest::RetireReplica(request) => self.retire_replica(request),
            AdminRequest::RecoverReplica(request) => self.recover_replica(request),
            AdminRequest::TakeOverFromTail(request) => self.take_over_from_tail(request),
        };
        match changed_group {
            Ok(group_id) => {
                self.durable_admin_replies.push_back((self.context.storage.get_last_sequence(), request_id, group_id));
                self.answer_durable_admin_requests(self.context.storage.get_durable_sequence());
            }
            Err(error) => self.context.outputs.push(Output::AdminReply { request_id, reply: Err(error) }),
        }
    }

    pub(crate) fn answer_durable_admin_requests(&mut self, durable_sequence: WriteSequence) {
        let replies = &mut self.durable_admin_replies;
        while let Some((_, request_id, group_id)) = replies.pop_front_if(|reply| reply.0 <= durable_sequence) {
            let group = self.groups.get(group_id).ok_or_else(|| self.context.create_no_replica_error(group_id));
            let reply = group.map(|group| AdminReply::ReplicaStatus(group.get_replica_status(&self.context).into()));
            self.context.outputs.push(Output::AdminReply { request_id, reply });
        }
    }

    fn verify_replica(&mut self, group_id: GroupId) -> Result<GroupId, api::Error> {
        self.groups.get(group_id).ok_or_else(|| self.context.create_no_replica_error(group_id))?;
        self.context.storage.request_verification(group_id);
        Ok(group_id)
    }

    fn delete_archives(&mut self, request: api::DeleteArchivesRequest) -> Result<AdminReply, api::Error> {
        let archived_tails = self.context.tails.list_archived_tails(&self.context.metadata);
        let (storage, group_id) = (&mut self.context.storage, GroupId(request.group));
        if storage.hash_archives(&archived_tails).get(&group_id) != Some(&request.archive_hash) {
            return Err(api::Error::invalid_argument(format!(
                "archive_hash {} does not identify the archived replicas that group {group_id} has on this node now",
                request.archive_hash
            )));
        }
        tracing::warn!(group = group_id.0, "deleting archived replicas at an operator's request");
        storage.delete_quarantined_replicas(group_id);
        for key in archived_tails.into_iter().filter(|key| key.group_id == group_id) {
            self.context.step_tails(|tails, io| tails.delete_tail(io, key));
        }
        Ok(AdminReply::ArchivesDeleted)
    }

    fn retire_replica(&mut self, request: api::RetireReplicaRequest) -> Result<GroupId, api::Error> {
        let (context, group_id) = (&mut self.context, GroupId(request.group));
        let group = self.groups.get_mut(group_id).ok_or_else(|| context.create_no_replica_error(group_id))?;
        check_holder_support(request.has_checked_holders)?;
        if request.generation != group.replica.get_generation().0 {
            group.check_generation(context, Some(request.generation))?;
        }
        if request.unless_available && group.get_replica_status(context).state() != api::GroupState::Unavailable {
            let message = format!("group {group_id} has become available on this node, so it needs no forced recovery");
            return Err(api::Error::invalid_argument(message));
        }
        tracing::warn!(group = group_id.0, "retiring replica at an operator's request");
        group.step_replica(context, |replica, step_context| replica.retire(step_context));
        Ok(group_id)
    }

    fn take_over_from_tail(&mut self, request: api::TakeOverFromTailRequest) -> Result<GroupId, api::Error> {
        let group_id = GroupId(request.group);
        let group = self.groups.get_mut(group_id).ok_or_else(|| self.context.create_no_replica_error(group_id))?;
        if request.check_only {
            group.repeat_tail_check(&mut self.context);
        } else {
            group.allow_tail_failover(&mut self.context)?;
        }
        Ok(group_id)
    }

    /// Starts a forced recovery (R12). If both copies are lost, a node of the placement recovers an empty log.
    fn recover_replica(&mut self, request: api::RecoverReplicaRequest) -> Result<GroupId, api::Error> {
        let group_id = GroupId(request.group);
        if let Some(loss) = self.get_rollback_guard().get_store_loss() {
            return Err(api::Error::invalid_argument(format!("group {group_id} cannot be recovered yet: {loss}")));
        }
        let timeout = get_remaining_timeout(&self.context, &request).ok_or_else(|| {
            api::Error::invalid_argument(format!(
                "the request to recover group {group_id} has timed out, or precedes a restart of this node"
            ))
        })?;
        let generation = Generation(request.minimum_generation);
        let previous_generation = Generation(request.previous_generation.unwrap_or(generation.0.saturating_sub(1)));
        if request.previous_generation.is_some() && previous_generation >= generation {
            return Err(api::Error::invalid_argument(format!(
                "previous_generation {previous_generation} must be below minimum_generation {generation}"
            )));
        }
        if self.context.is_placed_here(group_id) || self.groups.get(group_id).is_some() {
            check_holder_support(request.has_checked_holders)?;
        }
        // Without a replica that may serve again, the group restarts empty.
        if self.context.is_placed_here(group_id) && request.expected_log.is_none_or(|log| log.last_index == 0) {
            if let Some(status) = self.groups.get(group_id).map(|group| group.replica.get_status())
                && (get_superseding_generation(&status).is_some() || status.generation < previous_generation)
                && status.role == Role::Stopped
            {
                self.remove_replica(group_id, generation);
            }
            if self.groups.get(group_id).is_none() {
                self.create_learner(group_id, previous_generation.max(Generation(1)));
            }
        }
        let context = &mut self.context;
        let group = self.groups.get_mut(group_id).ok_or_else(|| context.create_no_replica_error(group_id))?;
        if request.expected_log.is_some_and(|log| !has_expected_log(&group.replica, log)) {
            return Err(api::Error::invalid_argument(format!(
                "the replica of group {group_id} has generation {} and last index {}, which is not the log that the plan \
                 keeps; run the command again",
                group.replica.get_generation(),
                group.replica.get_log().get_last_index()
            )));
        }
        let retained_tails: Vec<_> = request.retained_tails.iter().map(decode_retained_tail).collect();
        tracing::warn!(group = group_id.0, request.minimum_generation, "starting a forced recovery");
        group
            .step_replica(context, |replica, step_context| {
                replica.force_recovery(step_context, previous_generation, generation, timeout, &retained_tails)
            })
            .map_err(|error| api::Error::invalid_argument(format!("group {group_id}: {error}")))?;
        Ok(group_id)
    }
}

/// Refuses a step of a recovery whose plan may omit tails.
fn check_holder_support(has_checked_holders: bool) -> Result<(), api::Error> {
    if has_checked_holders {
        return Ok(());
    }
    Err(api::Error::invalid_argument(
        "the request lacks has_checked_holders, so the recovery could drop writes that a tail has; run `twinlog cluster \
         recover` of release 0.6.0 or later",
    ))
}

/// Returns the time that is left for `request`, or `None` if it has expired or was meant for an earlier process.
fn get_remaining_timeout(context: &ShardContext, request: &api::RecoverReplicaRequest) -> Option<Duration> {
    let timeout = request.timeout_ms.map_or(DEFAULT_RECOVERY_TIMEOUT, Duration::from_millis);
    let Some(start_time) = request.start_time else { return Some(timeout) };
    let elapsed = context.now.monotonic.duration_since(MonotonicTime(start_time.monotonic_ns));
    timeout.checked_sub(elapsed).filter(|_| start_time.boot_id == context.process_id.boot_id.0)
}

fn has_expected_log(replica: &Replica, expected: api::ExpectedLog) -> bool {
    let last_position = replica.get_log().get_last_position();
    if expected.last_index == 0 {
        return last_position.index == LogIndex(0);
    }
    let api::Epoch { term, subterm } = expected.last_epoch.unwrap_or_default();
    let epoch = Epoch { term: Term(term), subterm: Subterm(subterm) };
    replica.get_generation().0 == expected.generation
        && last_position >= LogPosition { epoch, index: LogIndex(expected.last_index) }
}
