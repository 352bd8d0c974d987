//! Admission of a client's calls and replies, by its role and its budget.

use std::sync::Arc;

use twinlog_net::{ConnectionInfo, Permission};
use twinlog_proto::{
    limits::MAX_MESSAGE_BYTES,
    v1::{Call, Error, ErrorCode, call_reply},
};

use crate::{budget::Budget, context::NodeContext, metrics::CallKind};

/// Calls and replies leave this much of a budget free, so that the node can still read a message and refuse its calls.
const BUDGET_HEADROOM_BYTES: usize = MAX_MESSAGE_BYTES;

/// The client of one gRPC stream.
#[derive(Clone)]
pub(super) struct Caller {
    pub connection: ConnectionInfo,
    pub budget: Arc<Budget>,
}

impl Caller {
    /// Checks that the caller's role has `permission`.
    pub fn check_permission(&self, permission: Permission) -> Result<(), Error> {
        let result = self.connection.check_permission(permission);
        result.map_err(|error| Error::not_applied(ErrorCode::PermissionDenied, error.to_string()))
    }

    /// Checks that the budget has room for `byte_count` more bytes.
    pub fn check_budget(&self, byte_count: usize) -> Result<(), Error> {
        let result = self.budget.check_room(byte_count + BUDGET_HEADROOM_BYTES);
        result.map_err(|error| Error::not_applied(ErrorCode::Overloaded, error.to_string()))
    }

    /// Checks that `call`, which occupies `call_bytes`, may go to the shard, and returns its kind.
    pub fn admit_call(&self, context: &NodeContext, call: &Call, call_bytes: usize) -> Result<CallKind, Error> {
        let request = call.request.as_ref();
        let kind = CallKind::from_request(request.ok_or_else(|| Error::invalid_argument("the call has no request"))?);
        let permission = match kind {
            CallKind::Append => Permission::Append,
            CallKind::Get | CallKind::Read => Permission::Read,
            CallKind::Trim => Permission::Trim,
        };
        let result = self.check_permission(permission).and_then(|()| self.check_budget(call_bytes));
        result.inspect_err(|error| context.metrics.record_error(kind, error)).map(|()| kind)
    }

    /// Replaces the result of a read with a refusal if the budget has no room for it. The result of a write is
    /// never replaced: it is smaller than the charge of its call.
    pub fn admit_reply(&self, result: call_reply::Result) -> call_reply::Result {
        if let call_reply::Result::Get(_) | call_reply::Result::Read(_) = result
            && let Err(error) = self.check_budget(result.encoded_len())
        {
            return call_reply::Result::Error(error);
        }
        result
    }
}
