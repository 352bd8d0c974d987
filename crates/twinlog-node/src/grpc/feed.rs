//! `Feed`: the commits of this node's leaders, for one consumer.
//!
//! The shard builds the next batch only when the HTTP/2 window is open, so a slow consumer holds one message.

use std::{convert::Infallible, time::Duration};

use tokio::{sync::mpsc, time::timeout};
use twinlog_consensus::GroupId;
use twinlog_net::Permission;
use twinlog_proto::v1::{Error, FeedReply, FeedRequest};
use twinlog_shard::{FeedBatch, FeedInput};

use super::Caller;
use super::reply_stream::{CallStream, StreamEnd, send_message, serve_reply_stream};
use crate::feed_queue::ShardFeed;
use crate::wire::decoding::decode_request;
use crate::wire::framing::MessageReader;
use crate::wire::writer::{MessageWriter, StreamClosed};

/// An idle feed sends an empty reply at this interval, by which the consumer tells it from a silent node.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn serve_feed(stream: CallStream) -> Result<(), StreamClosed> {
    serve_reply_stream(stream, async |caller, mut reader, writer| {
        let first_request = read_request(&mut reader).await?;
        let log = caller
            .authorize(&*caller.get_context().get_metadata()?, &first_request.log, Permission::Read)?
            .get_pinned_name();
        let (feed, batches) = caller.get_context().feed_queue.open_feed();
        tokio::select! {
            result = receive_watches(caller, &log, &feed, first_request, reader) => Ok(result?),
            result = send_batches(caller, &log, &feed, batches, writer) => result,
        }
    })
    .await
}

async fn read_request(reader: &mut MessageReader) -> Result<FeedRequest, Error> {
    let message = reader.read_message().await?;
    let (message, _charge) = message.ok_or_else(|| Error::invalid_argument("the requests of the feed have ended"))?;
    decode_request(message)
}

async fn receive_watches(
    caller: &Caller,
    log: &str,
    feed: &ShardFeed<'_>,
    mut request: FeedRequest,
    mut reader: MessageReader,
) -> Result<Infallible, Error> {
    /// The memory of one watched group in the shard.
    const WATCH_BYTES: usize = 160;
    let mut group_ids = std::collections::HashSet::new();
    let mut charge = caller.get_budget().force_charge(0);
    loop {
        let metadata = caller.get_context().get_metadata()?;
        let view = metadata.find_log(log)?;
        let mut watches = Vec::with_capacity(request.watches.len());
        for watch in request.watches {
            let group_id = view.get_group_id(watch.group)?;
            group_ids.insert(group_id);
            watches.push((GroupId(group_id), watch));
        }
        charge.set_byte_count(group_ids.len() * WATCH_BYTES);
        caller.check_budget(crate::budget::Priority::SubscriptionReply, 0)?;
        feed.send_input(FeedInput::Watch(watches));
        request = read_request(&mut reader).await?;
    }
}

async fn send_batches(
    caller: &Caller,
    log: &str,
    feed: &ShardFeed<'_>,
    mut batches: mpsc::UnboundedReceiver<Box<FeedBatch>>,
    writer: &mut MessageWriter,
) -> Result<Infallible, StreamEnd> {
    let mut reply = Some(FeedReply::default());
    loop {
        let metadata = caller.get_context().get_metadata()?;
        caller.authorize(&metadata, log, Permission::Read)?;
        let needs_request = reply.is_some();
        let message = FeedReply { metadata_version: metadata.version, ..reply.unwrap_or_default() };
        send_message(caller, writer, message).await?;
        if needs_request {
            feed.send_input(FeedInput::RequestBatch);
        }
        let batch = writer.run_until_closed(timeout(HEARTBEAT_INTERVAL, batches.recv())).await?;
        caller.get_context().page_permits.wait_for_feed_turn().await;
        reply = batch.ok().flatten().map(|batch| batch.build_reply());
    }
}
