//! Validates each call, finds its group, and charges it to the node's memory limit.

use twinlog_consensus::GroupId;
use twinlog_proto::v1::{self as api, ErrorCode, call::Request};

use super::{Call, Caller};
use crate::prefetch::PREFETCH_BATCH_SIZE;
use crate::{ClientId, Shard};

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
        if context.calls.pending_bytes >= context.config.max_pending_call_bytes {
            context.counters.overloaded_calls += 1;
            let limit = context.config.max_pending_call_bytes;
            let message = format!("the unanswered calls of the node have reached the limit of {limit} bytes");
            return Err(api::Error::not_applied(ErrorCode::Overloaded, message));
        }
        caller.charged_bytes = request.estimate_memory_bytes();
        caller.is_redirectable = !request.get_no_forward();
        context.calls.pending_bytes += caller.charged_bytes;
        group.accept_call(context, Call { caller, request });
        Ok(())
    }
}
