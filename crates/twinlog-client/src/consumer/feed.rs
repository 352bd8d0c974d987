//! A consumer's `Feed` stream to one node. It has its own connection, so its records delay no call.

use std::convert::Infallible;
use std::time::Duration;

use prost::Message;
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use twinlog_proto::v1::{FeedReply, FeedRequest, GroupWatch};

use crate::driver::channel::{
    Channel, HANDSHAKE_TIMEOUT, MessageReader, create_transport_error, frame_message, run_with_timeout,
};
use crate::{Client, Error};

/// The HTTP/2 window, and so the bytes that a consumer which is not polled holds of each node.
pub const WINDOW_BYTES: u32 = 256 << 10;
/// Four heartbeats of a node.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(50);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(2);
const MAX_WATCHES_PER_REQUEST: usize = 1024;

pub enum FeedEvent {
    Reply(FeedReply),
    /// The node has forgotten its watches.
    Failed,
}

/// Keeps a feed to `node_id` open, sends `watches` on it, and reports to `events`.
pub async fn run_feed(
    client: Client,
    node_id: u32,
    mut watches: mpsc::UnboundedReceiver<GroupWatch>,
    events: mpsc::Sender<(u32, FeedEvent)>,
) {
    let mut delay = MIN_RECONNECT_DELAY;
    loop {
        let mut has_replied = false;
        let Err(error) = serve_connection(&client, node_id, &mut watches, &events, &mut has_replied).await;
        tracing::debug!(node_id, %error, "the feed has failed");
        if has_replied {
            delay = MIN_RECONNECT_DELAY;
            let _dropped = events.send((node_id, FeedEvent::Failed)).await;
        }
        sleep(delay.mul_f64(rand::random_range(0.5..1.5))).await;
        delay = (delay * 2).min(MAX_RECONNECT_DELAY);
    }
}

async fn serve_connection(
    client: &Client,
    node_id: u32,
    watches: &mut mpsc::UnboundedReceiver<GroupWatch>,
    events: &mpsc::Sender<(u32, FeedEvent)>,
    has_replied: &mut bool,
) -> Result<Infallible, Error> {
    let metadata = client.get_metadata();
    let node = metadata.find_node(node_id).ok_or_else(|| create_transport_error("the node is not a member"))?;
    let network = &client.get_config().network;
    let (channel, transport) = Channel::connect(network, &node.client_address, Some(WINDOW_BYTES), || ()).await?;
    let mut transport_task = JoinSet::new();
    transport_task.spawn(transport);
    let (mut requests, mut replies) =
        run_with_timeout("response", HANDSHAKE_TIMEOUT, channel.start_call("Feed", None)).await?;

    let send_watches = async {
        let mut request = FeedRequest { log: metadata.get_default_log().get_pinned_name(), watches: Vec::new() };
        // The replies report why the stream has ended.
        while requests.send_data(frame_message(&request.encode_to_vec()), false).is_ok() {
            request = FeedRequest::default();
            if watches.recv_many(&mut request.watches, MAX_WATCHES_PER_REQUEST).await == 0 {
                break;
            }
        }
        std::future::pending().await
    };
    let forward_replies = async {
        loop {
            let reply = receive_reply(&mut replies).await?;
            *has_replied = true;
            events.send((node_id, FeedEvent::Reply(reply))).await.map_err(create_transport_error)?;
        }
    };
    tokio::select! {
        result = send_watches => result,
        result = forward_replies => result,
    }
}

/// Fails if no byte arrives for [`SILENCE_TIMEOUT`].
async fn receive_reply(replies: &mut MessageReader) -> Result<FeedReply, Error> {
    let fragment_received = Notify::new();
    let wait_for_silence = async { while timeout(SILENCE_TIMEOUT, fragment_received.notified()).await.is_ok() {} };
    tokio::select! {
        biased;
        result = replies.receive_message(|| fragment_received.notify_one()) => result,
        () = wait_for_silence => Err(create_transport_error(format_args!("no reply within {SILENCE_TIMEOUT:?}"))),
    }
}
