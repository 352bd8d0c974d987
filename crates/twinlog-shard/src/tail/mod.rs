//! Tail replicas: the tails that this node holds for others, and the holders of its own solo leaders.

mod candidates;
mod cleanup;
mod holder;
mod host;
mod link_changes;
mod reads;
mod record_calls;

pub(crate) use self::host::{TailHost, TailIo};
