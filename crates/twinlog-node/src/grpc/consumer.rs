//! `Consume`: runs the Rust client's consumer for a gRPC caller.
//!
//! The consumer is polled only after the previous reply has been sent, so a slow caller holds one reservation.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use twinlog_client::{Client, Consumer};
use twinlog_proto::v1::{
    ClusterMetadata, ConsumeReply, ConsumeRequest, Error, ErrorCode, FetchReply, FetchRequest, GetLeaderRequest,
    ListCursorsRequest, StalledGroup, call_reply,
};

use super::{
    Caller,
    backend::{CallTimes, LogBackend},
    call::authorize_request,
    caller::CallStream,
    decoding::decode_request,
    framing::encode_message,
    origin::check_membership,
    writer::{MessageWriter, StreamClosed, StreamEnd, refuse_request},
};
use crate::{access::ReplyFilter, budget::Priority, shard_handle::create_stopping_error};

/// One reply in this interval lists the stalled groups, also on an idle stream.
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that holds a query for longer takes part in an election.
const LEADER_QUERY_TIMEOUT: Duration = Duration::from_millis(100);
/// Keeps that reply within the size of a gRPC message.
const MAX_STALLED_GROUPS: usize = 8192;

/// Serves `stream` on the thread for consumers.
pub(super) fn spawn_consumer(mut stream: CallStream) {
    let backend = stream.caller.get_backend();
    match backend.consumer_host.get_client(&backend.metadata) {
        Ok((client, runtime)) => drop(runtime.spawn(serve_consumer(stream, client))),
        Err(error) => refuse_request(&mut stream.response, error),
    }
}

async fn serve_consumer(stream: CallStream, client: Client) -> Result<(), StreamClosed> {
    let CallStream { caller, mut reader, mut response } = stream;
    let admission = async {
        let permit = caller.admit_long_call()?;
        let request: ConsumeRequest = decode_request(reader.read_only_message().await?)?;
        let metadata = caller.get_backend().metadata.get_usable()?;
        check_membership(caller.get_backend().metadata.get_node_id(), &metadata)?;
        // The node makes these calls for the caller.
        for mut call in [
            FetchRequest::default().into(),
            ListCursorsRequest { name: request.cursor.clone(), ..Default::default() }.into(),
        ] {
            let _filter_for_appends = authorize_request(&caller, &metadata, &mut call)?;
        }
        let budget = caller.get_budget();
        let max_bytes = budget.get_limit_bytes(Priority::NewSubscription).saturating_sub(budget.get_used_bytes());
        let consumer = client.consume_in_node(request, max_bytes)?;
        Ok::<_, Error>((
            permit,
            budget.reserve_bytes(Priority::NewSubscription, consumer.estimate_memory_bytes())?,
            consumer,
        ))
    };
    let admission = admission.await.map_err(|error| refuse_request(&mut response, error));
    let Ok((_permit, _charge, consumer)) = admission else { return Ok(()) };
    let mut writer = MessageWriter::start_response(&mut response, caller.get_budget().clone())?;
    let Err(end) = send_replies(&caller, &client, consumer, &mut writer).await;
    writer.end_stream(end)
}

async fn send_replies(
    caller: &Caller,
    client: &Client,
    mut consumer: Consumer,
    writer: &mut MessageWriter,
) -> Result<Infallible, StreamEnd> {
    let draining = caller.get_backend().shard.get_draining_token();
    let mut status_time = Instant::now() + STATUS_INTERVAL;
    loop {
        let reply = if Instant::now() >= status_time {
            status_time = Instant::now() + STATUS_INTERVAL;
            let reply = create_status_reply(caller, client, &consumer)?;
            if consumer.get_stalled_groups().len() == consumer.get_group_count() {
                check_leader_contact(caller.get_backend(), &reply.stalled_groups).await?;
            }
            reply
        } else {
            let pages = draining.run_until_cancelled(timeout_at(status_time, consumer.receive_pages()));
            let Ok(pages) = writer.run_until_closed(pages).await?.ok_or_else(create_stopping_error)? else { continue };
            ConsumeReply { pages: pages?, stalled_groups: Vec::new() }
        };
        send_reply(caller, writer, reply).await?;
    }
}

/// Every record of the stream passes through here. It was read with the node's certificate.
async fn send_reply(caller: &Caller, writer: &mut MessageWriter, mut reply: ConsumeReply) -> Result<(), StreamEnd> {
    let mut result = call_reply::Result::Fetch(FetchReply { pages: reply.pages, ..Default::default() });
    let get_metadata = || caller.get_backend().metadata.get_access_metadata();
    ReplyFilter::default().filter_result(caller.get_connection_info(), get_metadata, &mut result);
    reply.pages = FetchReply::try_from(result)?.pages;
    writer.queue_bytes(encode_message(&reply, caller.get_budget()));
    drop(reply);
    while writer.has_unsent_bytes() {
        caller.send_chunk_or_reset(writer).await?;
    }
    Ok(())
}

/// Fails if groups stall because this node is cut off, so that the caller continues at another one.
fn create_status_reply(caller: &Caller, client: &Client, consumer: &Consumer) -> Result<ConsumeReply, Error> {
    let (backend, stalled_groups) = (caller.get_backend(), consumer.get_stalled_groups());
    let metadata = backend.metadata.get_usable()?;
    client.update_metadata(metadata.clone());
    // The client fetches newer metadata from the leaders, so it learns of a removal that this node has missed.
    check_membership(backend.metadata.get_node_id(), &client.get_metadata())?;
    let describe_stall = |group: &u32| describe_stall(backend, client, &metadata, *group);
    let stalled_groups: Vec<_> = stalled_groups.keys().take(MAX_STALLED_GROUPS).map(describe_stall).collect();
    if let (Some(stall), Some(reason)) = (stalled_groups.first(), *backend.shard.subscribe_to_unready_reason().borrow())
    {
        let error = Error::not_applied(ErrorCode::Unavailable, reason.to_string());
        return Err(Error { leader_address: stall.leader_address.clone(), leader_unreachable: true, ..error });
    }
    Ok(ConsumeReply { pages: Vec::new(), stalled_groups })
}

/// Fails if this node's replica of one of `stalled_groups` does not reach its leader. In a cluster of two nodes, that is
/// the only sign of a rack cut.
async fn check_leader_contact(backend: &LogBackend, stalled_groups: &[StalledGroup]) -> Result<(), Error> {
    let (metadata, own_node_id) = (backend.metadata.get_usable()?, backend.metadata.get_node_id());
    let is_placed_here = |stall: &&StalledGroup| metadata.list_placed_nodes(stall.group).any(|id| id == own_node_id);
    let Some(stall) = stalled_groups.iter().find(is_placed_here) else { return Ok(()) };
    let query = GetLeaderRequest { group: stall.group, no_forward: true, from_node: true, ..Default::default() };
    let arrival_time = Instant::now().into_std();
    let times = CallTimes { arrival_time, deadline: arrival_time + LEADER_QUERY_TIMEOUT };
    match tokio::time::timeout(LEADER_QUERY_TIMEOUT, backend.execute_on_shard(query.into(), times)).await {
        Ok(call_reply::Result::Error(error)) if error.code() == ErrorCode::NotLeader && error.leader_unreachable => {
            let error = Error::not_applied(ErrorCode::Unavailable, error.message);
            Err(Error { leader_address: stall.leader_address.clone(), leader_unreachable: true, ..error })
        }
        _ => Ok(()),
    }
}

fn describe_stall(backend: &LogBackend, client: &Client, metadata: &ClusterMetadata, group: u32) -> StalledGroup {
    let own_rack = metadata.find_node(backend.metadata.get_node_id()).map(|node| &node.rack);
    let node_ids = metadata.find_placement(group).into_iter().flat_map(|placement| placement.list_node_ids());
    let remote_node =
        node_ids.filter_map(|node_id| metadata.find_node(node_id)).find(|node| Some(&node.rack) != own_rack);
    // A generated client dials the address without a check.
    let remote_node = remote_node.filter(|node| {
        !backend.forwarder.is_address_reassigned(node.node_id, &node.client_address)
            && !client.is_address_reassigned(node.node_id, &node.client_address)
    });
    StalledGroup { group, leader_address: remote_node.map(|node| node.client_address.clone()).unwrap_or_default() }
}
