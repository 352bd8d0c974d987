//! Log entries.

use bytes::Bytes;
use smallvec::SmallVec;

use crate::{Epoch, Generation, LogIndex, Pair, ReplicaId, StoreId};

/// One entry of a group's log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub index: LogIndex,
    pub epoch: Epoch,
    pub payload: EntryPayload,
}

impl Entry {
    pub(crate) fn is_command(&self) -> bool {
        matches!(self.payload, EntryPayload::Command(_))
    }

    /// Returns whether this is the first entry of `epoch`, and that is a bypass epoch.
    pub(crate) fn starts_bypass_epoch(&self, epoch: Epoch) -> bool {
        let EntryPayload::EpochStart(start) = &self.payload else { return false };
        self.epoch == epoch && matches!(start.tail, TailBinding::Bypass { .. })
    }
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
    pub tail: TailBinding,
    pub generation: Generation,
    pub store_id: StoreId,
    /// The leader's two-copy index when the epoch started, or this entry's own index if no register could name one
    /// replica alone (R7).
    pub two_copy_index: LogIndex,
}

/// How an epoch depends on tails. Only a solo epoch can, from format version 5.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum TailBinding {
    #[default]
    Unbound,
    /// The epoch has no holder, but a tail epoch precedes it with no paired epoch in between.
    Inherited,
    /// A *tail epoch*, whose entries are also stored on this node and disk.
    Holder(ReplicaId),
    /// A *bypass epoch*: a tail epoch whose slow `peer` keeps following. From format version 7.
    Bypass { holder: ReplicaId, peer: ReplicaId },
}

impl TailBinding {
    /// Returns whether a log that ends in this epoch is *tail-bound*.
    pub fn is_bound(self) -> bool {
        self != Self::Unbound
    }

    /// Returns the holder of a tail epoch.
    pub fn get_holder(self) -> Option<ReplicaId> {
        if let Self::Holder(holder) | Self::Bypass { holder, .. } = self { Some(holder) } else { None }
    }
}

/// Consecutive entries. One entry needs no allocation.
pub type Entries = SmallVec<[Entry; 1]>;

/// Identifies an entry and the whole log before it. The order is Raft's order of logs: by epoch, then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogPosition {
    pub epoch: Epoch,
    pub index: LogIndex,
}
