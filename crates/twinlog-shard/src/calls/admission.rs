//! Validates each call, finds its group, and charges it to the node's memory limit.

use std::time::Duration;

use twinlog_consensus::GroupId;
use twinlog_proto::v1::{self as api, ErrorCode, call::Request};

use super::{Call, Caller};
use crate::context::ShardContext;
use crate::group::Group;
use crate::prefetch::PREFETCH_BATCH_SIZE;
use crate::{ClientId, Shard};

/// A group counts as stalled while a call has waited this long for a leader, a commit or a proof.
const STALL_DURATION: Duration = Duration::from_secs(1);
const MAX_KEPT_CALL_BYTES: usize = 4 << 10;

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

    fn admit_call(&mut self, mut caller: Caller, request: Option<Request>) -> Result<(), api::Error> {
        let context = &mut self.context;
        let request = request.ok_or_else(|| api::Error::invalid_argument("the call has no request"))?;
        let group_id = GroupId(request.validate_and_resolve_group(&context.metadata)?);
        let group = self.groups.get_mut(group_id).ok_or_else(|| context.create_no_replica_error(group_id))?;
        caller.is_redirectable = !request.get_no_forward();
        group.check_stalled_call_limit(context, caller)?;
        if context.calls.pending_bytes >= context.config.max_pending_call_bytes {
            context.counters.overloaded_calls += 1;
            let limit = context.config.max_pending_call_bytes;
            let message = format!("the unanswered calls of the node have reached the limit of {limit} bytes");
            return Err(api::Error::not_applied(ErrorCode::Overloaded, message));
        }
        caller.charged_bytes = request.estimate_memory_bytes();
        context.calls.pending_bytes += caller.charged_bytes;
        group.accept_call(context, Call { caller, request });
        Ok(())
    }
}

impl Group {
    /// Leaves memory for calls to the groups that are not stalled. While the store is silent, the limit is below the
    /// default buffer of one `Batch` stream, which those groups share.
    fn check_stalled_call_limit(&self, context: &mut ShardContext, caller: Caller) -> Result<(), api::Error> {
        let (now, quarter_bytes) = (context.now.monotonic, context.config.max_pending_call_bytes / 4);
        if context.calls.pending_bytes < quarter_bytes || !self.is_stalled(context) {
            return Ok(());
        }
        if context.calls.pending_bytes < 3 * quarter_bytes
            && context.registers.is_store_answering(now, STALL_DURATION)
            && !context.record_waits.is_confirmation_overdue(now)
        {
            return Ok(());
        }
        context.counters.overloaded_calls += 1;
        let cause = "has too many calls that wait for its disk, a peer or the witness store, among them those of";
        // A forwarding node looks for a successor only after UNAVAILABLE.
        let code = if caller.is_redirectable { ErrorCode::Unavailable } else { ErrorCode::Overloaded };
        Err(self.create_leader_error(context, code, cause))
    }

    fn is_stalled(&self, context: &ShardContext) -> bool {
        let calls = &self.calls;
        let oldest_callers = [
            calls.parked.front().map(|call| call.caller),
            calls.awaiting_store.front().map(|call| call.caller),
            calls.unconfirmed_reads.front().map(|read| read.call.caller),
            calls.awaiting_commit.front().map(|reply| reply.caller),
            calls.awaiting_proof.first().map(|reply| reply.caller),
        ];
        // A stalled flush also stalls the groups without a call, and keeps them from learning of a successor.
        let arrival_times = oldest_callers.iter().flatten().map(|caller| caller.arrived_at);
        let mut start_times = arrival_times.chain(context.storage.get_flush_start_time());
        self.is_cut_off(context) || start_times.any(|start_time| start_time + STALL_DURATION <= context.now.monotonic)
    }

    /// Refuses the newest calls that were admitted before the stall showed. The oldest keeps the group stalled, unless it is large.
    pub(super) fn shed_stalled_calls(&mut self, context: &mut ShardContext) {
        let is_large = |call: &Call| call.caller.charged_bytes > MAX_KEPT_CALL_BYTES;
        while (self.calls.parked.len() + self.calls.awaiting_store.len() > 1
            || self.calls.parked.iter().chain(&self.calls.awaiting_store).any(is_large))
            && let Some(newest_call) = self.calls.parked.back().or(self.calls.awaiting_store.back())
            && let Err(error) = self.check_stalled_call_limit(context, newest_call.caller)
            && let Some(call) = self.calls.parked.pop_back().or_else(|| self.calls.awaiting_store.pop_back())
        {
            context.refuse_call(call.caller, error);
        }
    }
}
