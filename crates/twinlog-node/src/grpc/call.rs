//! The path of one call through the node, whichever method has carried it.
//!
//! [`submit_call`] admits it and selects its route, [`execute_call`] takes it to the leader, and [`finish_call`] admits
//! and records its result.

use std::time::{Duration, Instant};

use futures::future::Either;
use twinlog_net::Role;
use twinlog_proto::{
    limits::{DEFAULT_READ_RECORDS, MAX_WRITER_BYTES},
    v1::{
        Call, ClusterMetadata, Error, ErrorCode, ReadRequest, ScanRequest, call::Request,
        call_reply::Result as CallResult,
    },
};

use super::{
    Caller,
    backend::{CallTimes, LogBackend},
    forwarding::MAX_FORWARDED_REQUEST_BYTES,
    origin::Origin,
    reads::execute_locally,
    routing::route_call,
};
use crate::{
    access::{ReplyFilter, authorize_call, describe_call},
    budget::Priority,
    client_threads::leave_shard_thread,
    metrics::CallKind,
};

/// An admitted call.
pub(super) struct ClientCall {
    pub request: Request,
    pub times: CallTimes,
    pub route: Route,
    pub reply_filter: ReplyFilter,
    /// The memory that the call occupies until it has its result. Its stream charges this.
    pub memory_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    /// The request has `no_forward`, so this node's shard answers.
    OwnShard,
    /// The leader of `group` answers, which is probably `node_id`.
    Leader { group: u32, node_id: u32 },
}

/// Checks that `caller` may make `call`, and routes it by `metadata` before any shard sees it.
pub(super) fn submit_call(
    caller: &Caller,
    origin: Origin,
    metadata: &ClusterMetadata,
    call: Call,
    arrival_time: Instant,
) -> Result<ClientCall, Error> {
    let deadline = arrival_time + Duration::from_millis(call.get_effective_timeout_ms().into());
    let mut request = call.request.ok_or_else(|| Error::invalid_argument("the call has no request"))?;
    let kind = CallKind::from_request(&request);
    let mut admit_request = || {
        let reply_filter = authorize_request(caller, metadata, &mut request)?;
        // The authorization can add the caller's prefixes to the request.
        let memory_bytes = request.estimate_memory_bytes();
        caller.check_budget(Priority::Call, memory_bytes)?;
        origin.check_request(&request, metadata)?;
        caller.get_backend().pause_monitor.check_request(&request, deadline - arrival_time, metadata, Instant::now)?;
        set_writer(caller, origin, &mut request);
        let route = select_route(caller.get_backend(), origin, metadata, &mut request)?;
        if route != Route::OwnShard {
            check_forwarded_size(&request)?;
        }
        // A transfer that waits for an unavailable group must leave capacity for other calls.
        if let Request::Append(append) = &mut request
            && append.credit_wait_ms > 0
            && append.transfer.is_some()
            && caller.check_budget(Priority::NewSubscription, memory_bytes).is_err()
        {
            append.credit_wait_ms = 0;
        }
        Ok((route, reply_filter, memory_bytes))
    };
    let (route, reply_filter, memory_bytes) =
        admit_request().inspect_err(|error| caller.get_backend().metrics.record_error(kind, error))?;
    // Building and encoding a page of 16,384 records takes 7 ms.
    if let Request::Read(ReadRequest { max_records, .. }) | Request::Scan(ScanRequest { max_records, .. }) = request
        && max_records as usize > DEFAULT_READ_RECORDS
    {
        leave_shard_thread();
    }
    if origin == Origin::Client {
        caller.record_client_call(arrival_time, matches!(request, Request::Append(_)));
    }
    if let Some(action) = describe_call(&request).filter(|_| !is_forwarded(caller, origin)) {
        caller.get_connection_info().log_admin_action(&action);
    }
    Ok(ClientCall { request, times: CallTimes { arrival_time, deadline }, route, reply_filter, memory_bytes })
}

/// Checks `request` against the role of `caller` and the newest access lists, which may be later than `metadata`.
#[inline]
pub(super) fn authorize_request(
    caller: &Caller,
    metadata: &ClusterMetadata,
    request: &mut Request,
) -> Result<ReplyFilter, Error> {
    let (connection, lists) = (caller.get_connection_info(), caller.get_backend().metadata.get_access_lists());
    lists.require_confirmation(connection)?;
    authorize_call(connection, lists.find_newer(metadata).as_deref().unwrap_or(metadata), request)
}

/// A larger request would make the leader end the stream that carries the calls of all clients.
fn check_forwarded_size(request: &Request) -> Result<(), Error> {
    match request.encoded_len() {
        byte_count if byte_count > MAX_FORWARDED_REQUEST_BYTES => Err(Error::invalid_argument(format!(
            "the request has {byte_count} bytes, and the limit without no_forward is {MAX_FORWARDED_REQUEST_BYTES}"
        ))),
        _ => Ok(()),
    }
}

fn is_forwarded(caller: &Caller, origin: Origin) -> bool {
    caller.get_connection_info().role == Some(Role::Node) && !matches!(origin, Origin::Client | Origin::Consumer { .. })
}

/// A node forwards an append with the name that it has seen itself. Any other caller is the writer.
fn set_writer(caller: &Caller, origin: Origin, request: &mut Request) {
    let connection = caller.get_connection_info();
    if let Request::Append(append) = request
        && !is_forwarded(caller, origin)
    {
        let name = connection.certificate_name.as_deref().unwrap_or_default();
        name[..name.floor_char_boundary(MAX_WRITER_BYTES)].clone_into(&mut append.writer);
    }
}

fn select_route(
    backend: &LogBackend,
    origin: Origin,
    metadata: &ClusterMetadata,
    request: &mut Request,
) -> Result<Route, Error> {
    if request.get_no_forward() {
        // The shard holds a call with `no_forward` even while it is cut off, since such a caller watches the other
        // replica. A forwarding node may be cut off from that one as well.
        request.set_no_forward(!matches!(origin, Origin::Node { .. }));
        return Ok(Route::OwnShard);
    }
    let group = request.validate_and_resolve_group(metadata)?;
    // This spares the shard the hashing of the keys.
    match request {
        Request::Append(append) => append.group = Some(group),
        Request::Get(get) => get.group = Some(group),
        _ => {}
    }
    Ok(Route::Leader { group, node_id: backend.forwarder.get_leader(metadata, group) })
}

/// Executes `call` here or at its group's leader.
///
/// The future of an `async fn` would hold a further copy of the request, and its size decides the cost of forwarding.
pub(super) fn execute_call(caller: &Caller, origin: Origin, call: ClientCall) -> impl Future<Output = CallResult> {
    match call.route {
        Route::OwnShard => Either::Left(Box::pin(execute_locally(caller, call.request, call.times))),
        Route::Leader { group, node_id } => {
            Either::Right(route_call(caller, origin, call.request, call.times, group, node_id))
        }
    }
}

/// Returns the result of a read whose client has cancelled it.
pub(super) fn create_cancellation_error() -> Error {
    Error::not_applied(ErrorCode::DeadlineExceeded, "the client cancelled the call")
}

/// Records a call that took `duration`. Replaces the result of a read by a refusal if the budget has no capacity for
/// it. The result of a write is never replaced: it is smaller than the charge of its call.
pub(super) fn finish_call(
    caller: &Caller,
    kind: CallKind,
    filter: ReplyFilter,
    duration: Duration,
    mut result: CallResult,
) -> CallResult {
    let get_metadata = || caller.get_backend().metadata.get_access_metadata();
    filter.filter_result(caller.get_connection_info(), get_metadata, &mut result);
    if let CallResult::Get(_)
    | CallResult::Fetch(_)
    | CallResult::Read(_)
    | CallResult::Scan(_)
    | CallResult::History(_)
    | CallResult::ListCredits(_)
    | CallResult::ReadEntries(_) = result
        && let Err(error) = caller.check_budget(Priority::ReadReply, result.encoded_len())
    {
        result = CallResult::Error(error);
    }
    if let CallResult::Error(error) = &mut result {
        caller.get_backend().forwarder.remove_reassigned_hint(error);
    }
    caller.get_backend().metrics.record_call(kind, duration, &result);
    result
}
