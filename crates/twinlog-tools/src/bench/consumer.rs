//! One consumer of all groups beside the load.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, stream};
use tokio::{sync::watch, time::timeout};
use tonic::Streaming;
use twinlog_client::{Client, ClientConfig};
use twinlog_net::ServerIdentity;
use twinlog_proto::v1::{
    ConsumeReply, ConsumeRequest, Error, ErrorCode, GroupPosition, ReadReply, log_client::LogClient,
};

use crate::{history::Deliveries, load::LoadContext};

/// A node sends a reply each second.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const END_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// How long the consumer may get no record after the end of the load, although it lacks some.
const FINAL_DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);

/// How the consumer of a run reaches the cluster.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum ConsumerKind {
    /// The Rust client
    Client,
    /// One `Consume` stream of a generated stub, which continues at another node after an error
    Grpc,
}

/// Consumes until the final `end_offsets` of the groups are known and reached.
pub(super) async fn run_consumer(
    context: &LoadContext,
    kind: ConsumerKind,
    end_offsets: watch::Receiver<Option<Vec<u64>>>,
) -> Result<Deliveries> {
    let cursors = (0..).zip(&context.plan.cursors);
    let positions: Vec<_> = cursors
        .map(|(group, cursor)| GroupPosition { group, offset: cursor.end_offset, generation: cursor.generation })
        .collect();
    let mut deliveries = Deliveries::new(context.plan.workload.seed, positions.iter().map(|position| position.offset));
    let request = ConsumeRequest { positions, ..Default::default() };
    let mut replies = match kind {
        ConsumerKind::Client => consume_with_client(context, request)?.boxed_local(),
        ConsumerKind::Grpc => {
            let consumer = GrpcConsumer { context, request, replies: None, attempt_count: 0, next_address: None };
            stream::unfold(consumer, async |mut consumer| Some((consumer.receive_pages().await, consumer)))
                .boxed_local()
        }
    };
    let mut final_silence = Duration::ZERO;
    while deliveries.error.is_none() && final_silence < FINAL_DELIVERY_TIMEOUT && end_offsets.has_changed().is_ok() {
        match timeout(END_CHECK_INTERVAL, replies.next()).await {
            Ok(result) => {
                final_silence = Duration::ZERO;
                deliveries.record_result(result.context("the consumer has ended")?, context.clock.get_upper_time_us());
            }
            Err(_) => match &*end_offsets.borrow() {
                Some(offsets) if deliveries.has_reached(offsets) => break,
                Some(_) => final_silence += END_CHECK_INTERVAL,
                None => {}
            },
        }
    }
    Ok(deliveries)
}

fn consume_with_client(
    context: &LoadContext,
    request: ConsumeRequest,
) -> Result<impl Stream<Item = Result<Vec<ReadReply>, Error>>> {
    let config = ClientConfig { network: context.network.clone(), ..ClientConfig::default() };
    let consumer = Client::with_metadata(context.plan.metadata.clone(), config).consume(request)?;
    Ok(stream::unfold(consumer, async |mut consumer| Some((consumer.receive_pages().await, consumer))))
}

struct GrpcConsumer<'a> {
    context: &'a LoadContext,
    /// Has the current position of each group, by group ID.
    request: ConsumeRequest,
    replies: Option<Streaming<ConsumeReply>>,
    attempt_count: usize,
    next_address: Option<String>,
}

impl GrpcConsumer<'_> {
    async fn receive_pages(&mut self) -> Result<Vec<ReadReply>, Error> {
        loop {
            let silence = || Err(Error::not_applied(ErrorCode::Unavailable, "the node is silent"));
            match timeout(SILENCE_TIMEOUT, self.receive_reply()).await.unwrap_or_else(|_| silence()) {
                Ok(reply) if reply.pages.is_empty() => {}
                Ok(ConsumeReply { pages, .. }) => {
                    for position in pages.iter().map(ReadReply::get_next_position) {
                        self.request.positions[position.group as usize] = position;
                    }
                    return Ok(pages);
                }
                Err(error)
                    if !error.is_not_applied()
                        || matches!(error.code(), ErrorCode::Unavailable | ErrorCode::Overloaded) =>
                {
                    (self.replies, self.next_address) =
                        (None, Some(error.leader_address).filter(|address| !address.is_empty()));
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn receive_reply(&mut self) -> Result<ConsumeReply, Error> {
        let replies = match &mut self.replies {
            Some(replies) => replies,
            None => {
                let nodes = &self.context.plan.metadata.nodes;
                let address = self
                    .next_address
                    .take()
                    .unwrap_or_else(|| nodes[self.attempt_count % nodes.len()].client_address.clone());
                self.attempt_count += 1;
                let channel = self.context.network.create_channel(&address, ServerIdentity::Node);
                let channel = channel.map_err(|error| Error::invalid_argument(error.to_string()))?;
                self.replies.insert(LogClient::new(channel).consume(self.request.clone()).await?.into_inner())
            }
        };
        replies.message().await?.ok_or_else(|| Error::not_applied(ErrorCode::Unavailable, "the stream has ended"))
    }
}
