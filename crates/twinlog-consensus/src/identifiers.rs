//! Identifiers and counters, as newtypes so that swapped arguments do not compile.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_identifier {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_identifier!(
    /// Identifies a group. Group IDs are dense from 0.
    GroupId(u32)
);
define_identifier!(
    /// Identifies a node in the cluster metadata.
    NodeId(u32)
);
define_identifier!(
    /// Drawn when a data directory is formatted.
    StorageId(u64)
);
define_identifier!(
    /// Drawn at every process start.
    BootId(u64)
);
define_identifier!(
    /// Identifies the contents of the external store (R13).
    StoreId(u64)
);
define_identifier!(
    /// Starts at 1 and increases with each forced recovery (R12).
    Generation(u64)
);
define_identifier!(
    /// A Raft term.
    Term(u64)
);
define_identifier!(
    /// Counts the changes of the replication set within a term (R1).
    Subterm(u64)
);
define_identifier!(
    /// The position of an entry. The first entry has index 1, and 0 precedes every log.
    LogIndex(u64)
);

/// A term and a subterm, ordered lexicographically.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    pub term: Term,
    pub subterm: Subterm,
}

/// Identifies a replica. An empty disk has a new storage ID, and is therefore a new replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    pub node_id: NodeId,
    pub storage_id: StorageId,
}

/// The two full replicas of a group, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Pair([ReplicaId; 2]);

impl Pair {
    pub fn new(first: ReplicaId, second: ReplicaId) -> Self {
        Self([first.min(second), first.max(second)])
    }

    pub fn get_members(&self) -> [ReplicaId; 2] {
        self.0
    }
}
