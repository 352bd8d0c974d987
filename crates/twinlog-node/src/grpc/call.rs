//! The path of one call through the node, whichever method has carried it.
//!
//! [`submit_call`] admits it and selects its route, [`execute_call`] takes it to the leader, and [`finish_call`] admits
//! and records its result.

use std::time::{Duration, Instant};

use twinlog_net::{Permission, Role};
use twinlog_proto::LogView;
use twinlog_proto::limits::MAX_WRITER_BYTES;
use twinlog_proto::v1::call::Request;
use twinlog_proto::v1::call_reply::Result as CallResult;
use twinlog_proto::v1::{Call, ClusterMetadata, Error};

use super::Caller;
use super::audit_log::log_request;
use super::routing::{execute_locally, route_call};
use super::shard_call::CallTimes;
use crate::budget::Priority;
use crate::context::NodeContext;
use crate::metrics::CallKind;
use crate::wire::origin::Origin;

/// An admitted call.
pub(super) struct ClientCall {
    pub request: Request,
    pub times: CallTimes,
    pub route: Route,
    /// The memory that the call occupies until it has its result. Its stream charges this.
    pub memory_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    /// The request has `no_forward`, so this node's shard answers.
    OwnShard,
    /// The leader of the group with the ID `group` answers, which is probably `node_id`.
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
    let (kind, memory_bytes) = (CallKind::from_request(&request), request.estimate_memory_bytes());
    let permission = get_required_permission(&request);
    let mut admit_request = || {
        let log = caller.authorize(metadata, request.get_log(), permission)?;
        pin_log(&log, &mut request);
        caller.check_budget(Priority::Call, memory_bytes)?;
        origin.check_request(&request, metadata)?;
        set_writer(caller, &mut request);
        log_request(caller.get_connection_info(), log.name, &request);
        select_route(caller.get_context(), origin, metadata, log.log_id, &mut request)
    };
    let route = admit_request().inspect_err(|error| caller.get_context().metrics.record_error(kind, error))?;
    Ok(ClientCall { request, times: CallTimes { arrival_time, deadline }, route, memory_bytes })
}

fn get_required_permission(request: &Request) -> Permission {
    match request {
        Request::Append(_) => Permission::Append,
        Request::Trim(_) => Permission::Trim,
        Request::Restore(_) => Permission::Administer,
        Request::ReadEntries(_) => Permission::HoldHistory,
        Request::CommitCursor(commit) if commit.holding => Permission::HoldHistory,
        Request::DeleteCursor(deletion) if deletion.holding => Permission::HoldHistory,
        Request::CommitCursor(_) | Request::ListCursors(_) | Request::DeleteCursor(_) => Permission::Read,
        Request::Get(_) | Request::Read(_) | Request::Scan(_) | Request::History(_) => Permission::Read,
    }
}

/// Makes the shard, or the node to which the call is forwarded, use the log whose access list has been checked.
fn pin_log(log: &LogView, request: &mut Request) {
    let selector = request.get_log_mut();
    if selector == log.name {
        *selector = log.get_pinned_name();
    }
}

/// A node forwards an append with the name that it has seen itself. Any other caller is the writer.
fn set_writer(caller: &Caller, request: &mut Request) {
    let connection = caller.get_connection_info();
    if let Request::Append(append) = request
        && connection.role != Some(Role::Node)
    {
        let name = connection.certificate_name.as_deref().unwrap_or_default();
        name[..name.floor_char_boundary(MAX_WRITER_BYTES)].clone_into(&mut append.writer);
    }
}

fn select_route(
    context: &NodeContext,
    origin: Origin,
    metadata: &ClusterMetadata,
    log_id: u32,
    request: &mut Request,
) -> Result<Route, Error> {
    if request.get_no_forward() {
        // The shard holds a call with `no_forward` even while it is cut off, since such a caller watches the other
        // replica. A forwarding node may be cut off from that one as well.
        request.set_no_forward(!matches!(origin, Origin::Node { .. }));
        return Ok(Route::OwnShard);
    }
    let group = request.validate_and_resolve_group(metadata)?;
    // The leader may run a release that does not know the request.
    request.check_format_version(metadata.format_version)?;
    // This spares the shard the hashing of the keys.
    match request {
        Request::Append(append) => append.group = Some(group - log_id),
        Request::Get(get) => get.group = Some(group - log_id),
        _ => {}
    }
    Ok(Route::Leader { group, node_id: context.forwarder.get_leader(metadata, group) })
}

/// Executes `call` here or at its group's leader.
pub(super) async fn execute_call(caller: &Caller, origin: Origin, call: ClientCall) -> CallResult {
    let awaited_log = match &call.request {
        Request::Read(read) if read.wait_ms > 0 => Some(read.log.clone()),
        _ => None,
    };
    let result = match call.route {
        Route::OwnShard => execute_locally(caller, call.request, call.times).await,
        Route::Leader { group, node_id } => route_call(caller, origin, call.request, call.times, group, node_id).await,
    };
    // A read that has waited must not return a record that was appended after a revocation.
    if let Some(log) = awaited_log
        && let Some(metadata) = caller.get_context().metadata.get_current()
        && let Err(error) = caller.authorize(&metadata, &log, Permission::Read)
    {
        return CallResult::Error(error);
    }
    result
}

/// Records a call that took `duration`. Replaces the result of a read by a refusal if the budget has no capacity for
/// it. The result of a write is never replaced: it is smaller than the charge of its call.
pub(super) fn finish_call(caller: &Caller, kind: CallKind, duration: Duration, mut result: CallResult) -> CallResult {
    if let CallResult::Get(_)
    | CallResult::Read(_)
    | CallResult::Scan(_)
    | CallResult::History(_)
    | CallResult::ReadEntries(_) = result
        && let Err(error) = caller.check_budget(Priority::ReadReply, result.encoded_len())
    {
        result = CallResult::Error(error);
    }
    caller.get_context().metrics.record_call(kind, duration, &result);
    result
}
