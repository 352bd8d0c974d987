//! Tail replicas: the tails that this node holds for others, and the holders of its own solo leaders.

mod candidates;
mod cleanup;
mod holder;
mod link_changes;
mod reads;
mod record_calls;

pub(crate) use self::candidates::HolderCandidates;
pub(crate) use self::cleanup::is_archived;
pub(crate) use self::holder::{HolderDriver, HolderIo, LocalMessage};
pub(crate) use self::link_changes::LinkChangeMonitor;
