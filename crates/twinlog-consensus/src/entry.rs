//! Log entries.

use bytes::Bytes;
use smallvec::SmallVec;

use crate::{Epoch, Generation, LogIndex, Pair, StoreId};

/// One entry of a group's log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub index: LogIndex,
    pub epoch: Epoch,
    pub payload: EntryPayload,
}

/// The contents of an [`Entry`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum EntryPayload {
    /// An encoded command of the state machine, which consensus does not interpret.
    Command(Bytes),
    /// The first entry of an epoch (R1). It takes no record offset.
    EpochStart(Box<EpochStart>),
}

/// The configuration that holds from the first entry of an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct EpochStart {
    pub pair: Pair,
    pub is_solo: bool,
    /// Marks a solo epoch as a move epoch (R11), from format version 4.
    pub is_move: bool,
    pub generation: Generation,
    pub store_id: StoreId,
    /// The leader's two-copy index when the epoch started, or this entry's own index if no register could name one
    /// replica alone (R7).
    pub two_copy_index: LogIndex,
}

/// Consecutive entries. One entry needs no allocation.
pub type Entries = SmallVec<[Entry; 1]>;

/// Identifies an entry and the whole log before it. The order is Raft's order of logs: by epoch, then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogPosition {
    pub epoch: Epoch,
    pub index: LogIndex,
}
