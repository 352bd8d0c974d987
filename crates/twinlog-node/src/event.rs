//! What other tasks and threads send to the event loop.

use tokio::sync::{mpsc, oneshot};
use twinlog_proto::v1::{Call, CallReply, Error, call_reply};
use twinlog_shard::{AdminReply, AdminRequest, ClientId, Input};

use crate::{admission::AdmissionPermit, budget::Charge, peer::PeerEvent};

pub(crate) enum Event {
    /// Goes to the shard unchanged.
    Input(Input),
    Peer(PeerEvent),
    /// Routes the replies for `client_id` to `replies`, until `CloseStream`.
    OpenStream {
        client_id: ClientId,
        replies: mpsc::UnboundedSender<Vec<CallReply>>,
    },
    StreamCalls {
        client_id: ClientId,
        calls: Vec<Call>,
        _permit: AdmissionPermit,
    },
    CloseStream {
        client_id: ClientId,
    },
    /// One call outside a stream. `charge` is released when the shard answers, even if the caller has gone.
    SingleCall {
        call: Box<Call>,
        charge: Charge,
        reply: oneshot::Sender<call_reply::Result>,
        _permit: AdmissionPermit,
    },
    Admin {
        request: AdminRequest,
        reply: oneshot::Sender<Result<AdminReply, Error>>,
    },
}

/// The event loop's queue. Each source bounds its own share: clients by the admission, peers by the bytes in
/// flight on a link, and storage and the witness by the work that the shard handed out.
#[derive(Clone)]
pub(crate) struct EventSender(mpsc::UnboundedSender<Event>);

impl EventSender {
    pub fn create_channel() -> (Self, mpsc::UnboundedReceiver<Event>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    /// Queues `event`, or drops it if the event loop has ended.
    pub fn send_event(&self, event: Event) {
        let _ended = self.0.send(event);
    }
}
