//! `Consume`: runs the Rust client's consumer for a gRPC caller.

use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use twinlog_client::{Client, ClientConfig};
use twinlog_net::Permission;
use twinlog_proto::v1::{ClusterMetadata, ConsumeReply, ConsumeRequest, StalledGroup};

use super::reply_stream::{CallStream, send_message, serve_reply_stream};
use crate::wire::decoding::decode_request;
use crate::wire::writer::StreamClosed;

/// One reply in this interval lists the stalled groups, also on an idle stream.
const STATUS_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn serve_consumer(stream: CallStream) -> Result<(), StreamClosed> {
    serve_reply_stream(stream, async |caller, mut reader, writer| {
        let context = caller.get_context();
        let request: ConsumeRequest = decode_request(reader.read_only_message().await?)?;
        let metadata = context.get_metadata()?;
        let log = caller.authorize(&metadata, &request.log, Permission::Read)?.get_pinned_name();
        let (network, timeout) = (context.network.clone(), STATUS_INTERVAL);
        let config = ClientConfig { network, timeout, log: log.clone(), ..ClientConfig::default() };
        let client = Client::with_metadata(metadata, config);
        let mut consumer = client.consume(request)?;
        let _charge = caller.reserve_for_address(consumer.estimate_memory_bytes())?;
        let mut status_time = Instant::now() + STATUS_INTERVAL;
        loop {
            let pages = writer.run_until_closed(timeout_at(status_time, consumer.receive_records())).await?;
            let mut reply = ConsumeReply { pages: pages.unwrap_or(Ok(Vec::new()))?, stalled_groups: Vec::new() };
            if Instant::now() >= status_time {
                status_time = Instant::now() + STATUS_INTERVAL;
                let metadata = client.get_metadata();
                let groups = consumer.list_stalled_groups().into_keys();
                reply.stalled_groups =
                    groups.map(|group| describe_stall(&metadata, &context.info.rack, group)).collect();
            }
            // The consumer reads with the node's certificate.
            caller.authorize(&*context.get_metadata()?, &log, Permission::Read)?;
            send_message(caller, writer, reply).await?;
        }
    })
    .await
}

fn describe_stall(metadata: &ClusterMetadata, own_rack: &str, group: u32) -> StalledGroup {
    let mut nodes = metadata.groups[group as usize].list_node_ids().filter_map(|node_id| metadata.find_node(node_id));
    let remote_node = nodes.find(|node| node.rack != own_rack);
    StalledGroup { group, leader_address: remote_node.map(|node| node.client_address.clone()).unwrap_or_default() }
}
