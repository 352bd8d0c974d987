//! Log entries.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Generation, LogIndex, Pair, StoreId};

/// One entry of a group's log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub index: LogIndex,
    pub epoch: Epoch,
    pub payload: EntryPayload,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EntryPayload {
    /// An encoded command of the state machine, which consensus does not interpret.
    Command(Bytes),
    /// The first entry of an epoch (R1). It takes no record offset.
    EpochStart(Box<EpochStart>),
}

/// The configuration that holds from the first entry of an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochStart {
    pub pair: Pair,
    pub is_solo: bool,
    pub generation: Generation,
    pub store_id: StoreId,
}
