//! Admission of a client's calls and replies, by its role and its budget.

use std::{sync::Arc, time::Duration};

use tokio::sync::OwnedSemaphorePermit;
use twinlog_net::{ConnectionInfo, Permission, Role};
use twinlog_proto::limits::MAX_WRITER_BYTES;
use twinlog_proto::v1::{AppendRequest, Call, Error, ErrorCode, call::Request, call_reply};

use super::origin::Origin;
use crate::{
    budget::{Budget, Charge, MAX_LONG_CALLS_PER_CONNECTION, Priority},
    context::NodeContext,
    metrics::CallKind,
};

/// The charge for the state of one open HTTP/2 stream. It limits the streams of a client address.
const STREAM_OVERHEAD_BYTES: usize = 8 << 10;

/// The client of one gRPC stream.
#[derive(Clone)]
pub(super) struct Caller {
    pub connection: ConnectionInfo,
    pub origin: Origin,
    pub budget: Arc<Budget>,
    pub stalled_reader_timeout: Duration,
    _stream_charge: Arc<Charge>,
    long_call_permit: Option<Arc<OwnedSemaphorePermit>>,
}

impl Caller {
    /// Admits a new stream of `connection`.
    pub fn admit_stream(context: &NodeContext, connection: ConnectionInfo) -> Result<Self, Error> {
        let budget = context.budgets.create_stream_budget(connection.remote_address.ip());
        let caller = Self {
            connection,
            origin: Origin::Client,
            _stream_charge: Arc::new(budget.force_charge(STREAM_OVERHEAD_BYTES)),
            budget,
            stalled_reader_timeout: context.budgets.get_stalled_reader_timeout(),
            long_call_permit: None,
        };
        caller.check_permission(Permission::Read)?;
        caller.check_budget(Priority::Call, 0)?;
        Ok(caller)
    }

    /// Admits the stream as one that stays open: a subscription, a `Batch` stream or a read that waits.
    pub fn admit_long_call(&mut self, context: &NodeContext) -> Result<(), Error> {
        let permit = context.budgets.acquire_long_call_permit(self.connection.remote_address).ok_or_else(|| {
            let message = format!(
                "the connection has its limit of {MAX_LONG_CALLS_PER_CONNECTION} subscriptions, Batch streams and \
                 waiting reads; open another connection"
            );
            Error::not_applied(ErrorCode::Overloaded, message)
        })?;
        self.long_call_permit = Some(Arc::new(permit));
        Ok(())
    }

    /// Checks that the caller's role has `permission`.
    pub fn check_permission(&self, permission: Permission) -> Result<(), Error> {
        let result = self.connection.check_permission(permission);
        result.map_err(|error| Error::not_applied(ErrorCode::PermissionDenied, error.to_string()))
    }

    /// Checks that the budget admits `byte_count` more bytes of `priority`.
    pub fn check_budget(&self, priority: Priority, byte_count: usize) -> Result<(), Error> {
        let result = self.budget.check_capacity_for(priority, byte_count);
        result.map_err(|error| Error::not_applied(ErrorCode::Overloaded, error.to_string()))
    }

    /// Checks that `call`, which occupies `call_bytes`, may go to the shard, and returns its kind. Sets the writer of
    /// an append.
    pub fn admit_call(&self, context: &NodeContext, call: &mut Call, call_bytes: usize) -> Result<CallKind, Error> {
        if let Some(Request::Append(append)) = &mut call.request {
            self.set_writer(append);
        }
        let request = call.request.as_ref().ok_or_else(|| Error::invalid_argument("the call has no request"))?;
        let kind = CallKind::from_request(request);
        if self.origin != Origin::Client {
            let result = self.origin.check_request(request, &*context.get_metadata()?);
            result.inspect_err(|error| context.metrics.record_error(kind, error))?;
        }
        let permission = match kind {
            CallKind::Append => Permission::Append,
            CallKind::Get | CallKind::Read | CallKind::Scan => Permission::Read,
            CallKind::Trim => Permission::Trim,
        };
        let result = self.check_permission(permission).and_then(|()| self.check_budget(Priority::Call, call_bytes));
        result.inspect_err(|error| context.metrics.record_error(kind, error)).map(|()| kind)
    }

    /// A node forwards an append with the name that it has seen itself. Any other caller is the writer.
    fn set_writer(&self, append: &mut AppendRequest) {
        if self.connection.role != Some(Role::Node) {
            let name = self.connection.certificate_name.as_deref().unwrap_or_default();
            name[..name.floor_char_boundary(MAX_WRITER_BYTES)].clone_into(&mut append.writer);
        }
    }

    /// Replaces the result of a read with a refusal if the budget has no room for it. The result of a write is
    /// never replaced: it is smaller than the charge of its call.
    pub fn admit_reply(&self, result: call_reply::Result) -> call_reply::Result {
        if let call_reply::Result::Get(_) | call_reply::Result::Read(_) | call_reply::Result::Scan(_) = result
            && let Err(error) = self.check_budget(Priority::ReadReply, result.encoded_len())
        {
            return call_reply::Result::Error(error);
        }
        result
    }
}
