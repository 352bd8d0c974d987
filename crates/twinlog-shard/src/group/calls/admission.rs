//! Validates each call, finds its group, and charges it to the node's memory limit.

use twinlog_consensus::GroupId;
use twinlog_proto::v1::{self as api, ErrorCode, call::Request};

use crate::ClientId;
use crate::calls::{Call, Caller};
use crate::context::ShardContext;
use crate::group::GroupTable;
use crate::group::prefetch::PREFETCH_BATCH_SIZE;

impl GroupTable {
    /// Admits the calls of all clients together, so that more of their cache misses overlap.
    pub(crate) fn admit_calls(&mut self, context: &mut ShardContext, arrived_calls: &mut Vec<(ClientId, api::Call)>) {
        context.counters.calls += arrived_calls.len() as u64;
        for batch in arrived_calls.chunks_mut(PREFETCH_BATCH_SIZE) {
            self.prefetch_for_calls(context, batch.iter().map(|(_, call)| call));
            for (client_id, call) in batch {
                let mut caller = context.create_caller(Some(*client_id), call.id, call.get_effective_timeout_ms());
                if let Err(error) = self.admit_call(context, &mut caller, call.request.take()) {
                    context.refuse_call(caller, error);
                }
            }
            self.advance_cached_groups(context);
        }
        arrived_calls.clear();
    }

    fn admit_call(
        &mut self,
        context: &mut ShardContext,
        caller: &mut Caller,
        request: Option<Request>,
    ) -> Result<(), api::Error> {
        let request = request.ok_or_else(|| api::Error::invalid_argument("the call has no request"))?;
        let group_id = GroupId(request.validate_and_resolve_group(&context.metadata)?);
        request.check_format_version(context.get_format_version().get_number())?;
        caller.group_id = group_id;
        let group = self.get_mut(group_id).ok_or_else(|| context.create_no_replica_error(group_id))?;
        if context.calls.pending_bytes >= context.config.max_pending_call_bytes {
            context.counters.overloaded_calls += 1;
            let limit = context.config.max_pending_call_bytes;
            let message = format!("the unanswered calls of the node have reached the limit of {limit} bytes");
            return Err(api::Error::not_applied(ErrorCode::Overloaded, message));
        }
        caller.charged_bytes = request.estimate_memory_bytes();
        caller.is_redirectable = !request.get_no_forward();
        context.calls.pending_bytes += caller.charged_bytes;
        group.accept_call(context, Call { caller: *caller, request });
        Ok(())
    }
}
