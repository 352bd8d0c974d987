//! How the services reach the shard, which the event loop owns.

mod event;
mod queue;

use std::time::Instant;

use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::sync::CancellationToken;
use twinlog_proto::v1::{Error, ErrorCode};
use twinlog_shard::{AdminReply, AdminRequest, Input, UnreadyReason};

pub(crate) use self::{
    event::{Event, EventSender},
    queue::{
        AdmissionPermit, CALL_BATCH_UNITS, MAX_FIRST_CALL_DELAY, MAX_QUEUE_DELAY, ReplySender, SINGLE_CALL_CLIENT_ID,
        ShardQueue, ShardStream, create_overload_error, estimate_work_units,
    },
};
use crate::client_threads::ClientSpawner;

/// It exists before the shard does, whose events wait until then.
pub(crate) struct ShardHandle {
    events: EventSender,
    queue: ShardQueue,
    unready_reason: watch::Sender<Option<UnreadyReason>>,
    client_pings: watch::Sender<()>,
    takeover_start: watch::Sender<Option<Instant>>,
    stopping: CancellationToken,
    draining: CancellationToken,
}

/// The event loop's ends of the channels of a [`ShardHandle`].
pub(crate) struct ShardChannels {
    pub events: EventSender,
    pub replies: ReplySender,
    pub unready_reason: watch::Sender<Option<UnreadyReason>>,
    pub client_pings: watch::Sender<()>,
    takeover_start: watch::Sender<Option<Instant>>,
    pub draining: CancellationToken,
}

impl ShardChannels {
    pub fn set_taking_over(&self, is_taking_over: bool) {
        if self.takeover_start.borrow().is_some() != is_taking_over {
            self.takeover_start.send_replace(is_taking_over.then(Instant::now));
        }
    }
}

impl ShardHandle {
    pub fn create(spawner: &ClientSpawner) -> (Self, ShardChannels, mpsc::UnboundedReceiver<Event>) {
        let (events, event_receiver) = EventSender::create_channel();
        let (queue, replies) = ShardQueue::start(events.clone(), spawner);
        let (unready_reason, draining) = (watch::Sender::default(), CancellationToken::new());
        let (client_pings, takeover_start) = (watch::Sender::default(), watch::Sender::default());
        let channels = ShardChannels {
            events: events.clone(),
            replies,
            unready_reason: unready_reason.clone(),
            client_pings: client_pings.clone(),
            takeover_start: takeover_start.clone(),
            draining: draining.clone(),
        };
        (
            Self {
                events,
                queue,
                unready_reason,
                client_pings,
                takeover_start,
                stopping: CancellationToken::new(),
                draining,
            },
            channels,
            event_receiver,
        )
    }

    pub fn get_queue(&self) -> &ShardQueue {
        &self.queue
    }

    pub async fn execute_admin_request(&self, request: AdminRequest) -> Result<AdminReply, Error> {
        let (reply, result) = oneshot::channel();
        self.events.send_event(Event::Admin { request, reply });
        result.await.map_err(|_| create_stopped_error())?
    }

    /// Returns a receiver of the shard's reason for serving no call.
    pub fn subscribe_to_unready_reason(&self) -> watch::Receiver<Option<UnreadyReason>> {
        self.unready_reason.subscribe()
    }

    /// Returns a receiver that changes at each `Output::PingClients`.
    pub fn subscribe_to_client_pings(&self) -> watch::Receiver<()> {
        self.client_pings.subscribe()
    }

    /// Returns a receiver of the time since which this node's rack takes over all groups.
    pub fn subscribe_to_takeovers(&self) -> watch::Receiver<Option<Instant>> {
        self.takeover_start.subscribe()
    }

    pub fn count_takeover_subscribers(&self) -> usize {
        self.takeover_start.receiver_count()
    }

    pub fn report_client_answer(&self, has_appended: bool) {
        self.events.send_event(Event::Input(Input::ClientAnswered { has_appended }));
    }

    /// Begins a graceful stop. Without a shard, the node drains at once.
    pub fn begin_shutdown(&self, has_shard: bool) {
        self.stopping.cancel();
        if has_shard { self.events.send_event(Event::Input(Input::BeginShutdown)) } else { self.draining.cancel() }
    }

    /// The token is cancelled when a graceful stop begins.
    pub fn get_stopping_token(&self) -> &CancellationToken {
        &self.stopping
    }

    /// The token is cancelled when the shard has transferred its leaderships. Streams then finish their calls and end.
    pub fn get_draining_token(&self) -> &CancellationToken {
        &self.draining
    }
}

/// Returns the status with which a stopping node ends a stream whose calls all have their replies.
pub(crate) fn create_stopping_error() -> Error {
    Error::not_applied(ErrorCode::Unavailable, "the node is stopping")
}

/// Returns the error for a call that the shard had not answered when it ended.
pub(crate) fn create_stopped_error() -> Error {
    Error::outcome_unknown(ErrorCode::Unavailable, "the node has stopped")
}

/// Returns the error for an [`AdminReply`] that does not match its request.
pub(crate) fn create_reply_type_error() -> Error {
    Error::outcome_unknown(ErrorCode::Unspecified, "the shard's reply does not match the type of the request")
}
