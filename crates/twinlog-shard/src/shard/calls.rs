//! Validates each call, finds its group, charges it to the node's memory limit, and enforces its deadline.

use twinlog_consensus::{BlockedReason, GroupId};
use twinlog_core::ClusterVersion;
use twinlog_proto::limits::MAX_CALL_TIMEOUT_MS;
use twinlog_proto::v1::call::Request;
use twinlog_proto::v1::{self as api, ErrorCode};

use super::Shard;
use super::prefetch::PREFETCH_BATCH_SIZE;
use crate::calls::{Call, Caller};
use crate::credit_order::Envelope;
use crate::group::Group;
use crate::interface::ClientId;
use crate::policy::rack::ClientContact;

/// Returns which client `request` shows to reach this rack now. Nodes repeat other reads by themselves, for subscriptions and
/// forwarded calls.
fn get_client_contact(request: &Request) -> ClientContact {
    match request {
        Request::GetLeader(query) if query.from_node => ClientContact::None,
        Request::GetLeader(api::GetLeaderRequest { for_reads: true, .. }) | Request::Get(_) => ClientContact::Reader,
        Request::GetLeader(_) | Request::Append(_) => ClientContact::Writer,
        _ => ClientContact::None,
    }
}

impl Shard {
    pub(crate) fn handle_calls(&mut self, client_id: ClientId, calls: Vec<api::Call>) {
        self.context.counters.calls += calls.len() as u64;
        let mut calls = calls.into_iter();
        while calls.len() > 0 {
            self.prefetch_for_calls(&calls.as_slice()[..calls.len().min(PREFETCH_BATCH_SIZE)]);
            for call in calls.by_ref().take(PREFETCH_BATCH_SIZE) {
                let caller = self.context.create_caller(Some(client_id), call.id, call.get_effective_timeout_ms());
                if let Err(error) = self.admit_call(caller, call.request) {
                    self.context.refuse_call(caller, error);
                }
            }
        }
    }

    /// Answers a call that the driver has not passed on. On the leader of `group_id`, the error gets its header, which
    /// makes a client limit only that group. A forwarding node takes a header as proof of leadership.
    pub fn reject_call(&mut self, client_id: ClientId, call_id: u64, mut error: api::Error, group_id: Option<GroupId>) {
        let context = &mut self.context;
        let group = group_id.and_then(|group_id| self.groups.get(group_id));
        error.header = group.filter(|group| group.replica.is_leader()).map(|group| group.create_header(context));
        context.counters.calls += 1;
        context.counters.overloaded_calls += 1;
        context.refuse_call(context.create_caller(Some(client_id), call_id, 0), error);
    }

    fn admit_call(&mut self, mut caller: Caller, request: Option<Request>) -> Result<(), api::Error> {
        let context = &mut self.context;
        let request = request.ok_or_else(|| api::Error::invalid_argument("the call has no request"))?;
        context.failure_monitor.record_client_contact(context.now.monotonic, get_client_contact(&request));
        if let Request::Deliver(delivery) = &request {
            if Envelope::is_envelope(&delivery.message) {
                self.handle_barrier_envelope(&delivery.message)?;
            } else {
                self.handle_channel_message(&delivery.message)?;
            }
            self.context.send_reply(caller, api::call_reply::Result::Deliver(api::DeliverReply {}));
            return Ok(());
        }
        if let Request::Fetch(fetch) = request {
            return self.feeds.handle_fetch(context, caller, fetch);
        }
        let group_id = GroupId(request.validate_and_resolve_group(&context.metadata)?);
        if context.get_format_version() < ClusterVersion::V7
            && let Some(feature) = request.find_version_7_feature()
        {
            return Err(api::Error::upgrade_not_finalized(feature, ClusterVersion::V7));
        }
        let group = self.groups.get_mut(group_id).ok_or_else(|| context.create_no_replica_error(group_id))?;
        caller.is_redirectable = !request.get_no_forward();
        group.check_stalled_call_limit(context, caller)?;
        if context.calls.get_pending_bytes() >= context.config.max_pending_call_bytes {
            context.counters.overloaded_calls += 1;
            let limit = context.config.max_pending_call_bytes;
            let message = format!("the unanswered calls of the node have reached the limit of {limit} bytes");
            return Err(api::Error::not_applied(ErrorCode::Overloaded, message));
        }
        context.calls.charge_memory(&mut caller, request.estimate_memory_bytes());
        group.accept_call(context, Call { caller, request });
        Ok(())
    }

    /// Answers the calls whose deadline has passed, and those that a replica that is cut off must not hold.
    pub(crate) fn expire_calls(&mut self) {
        let context = &mut self.context;
        let is_fenced =
            |group: &Group| matches!(group.replica.get_status().blocked_reason, Some(BlockedReason::Fenced { .. }));
        context.update_unready_reason(context.failure_monitor.is_cut() && self.groups.list_groups().all(is_fenced));
        for group_id in context.scheduler.take_call_timers() {
            let Some(group) = self.groups.get_mut(group_id) else { continue };
            if !group.calls.is_empty() {
                group.expire_calls(context);
            }
            group.has_call_timer = !group.calls.is_empty();
            if group.has_call_timer {
                context.scheduler.start_call_timer(group_id);
            }
        }
        // This resumes the successors of an append, so it follows the removal of those that have expired.
        self.expire_disk_reads();
        self.context.request_contact_check_probe();
    }

    /// Serves an operator's read from the local replica, without any proof.
    pub(crate) fn read_replica(&mut self, request_id: u64, request: api::ReadRequest) {
        let context = &mut self.context;
        let caller = context.create_caller(None, request_id, MAX_CALL_TIMEOUT_MS);
        if let Err(error) = Request::Read(request).validate_and_resolve_group(&context.metadata) {
            return context.refuse_call(caller, error);
        }
        match self.groups.get_mut(GroupId(request.group)) {
            Some(group) => {
                group.serve_read(context, Call { caller, request: api::ReadRequest { wait_ms: 0, ..request } })
            }
            None => context.refuse_call(caller, context.create_no_replica_error(GroupId(request.group))),
        }
    }
}
