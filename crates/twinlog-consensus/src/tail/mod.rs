//! Tail replicas: the log suffix that a solo leader also stores on a third node, the *holder*.
//!
//! [`Holder`] is that node's side. The leader's side and a candidate's are methods of `Replica`.

mod holder;
mod message;
mod record_gate;
mod stored;

pub use holder::{Holder, HolderContext, HolderOutput, TailInfo, TailRead, TailSpace};
pub use message::{
    ClosedTail, TailAcknowledgement, TailAppend, TailRelease, TailReply, TailReplyBody, TailRequest, TailRequestBody,
};
pub use record_gate::RecordPurpose;
pub use stored::{StoredTail, TailId, TailKey, TailLocation, TailState, TailWrite};

pub(crate) use message::extend_checksum;
