//! The witness register of a group, and the calls that a replica makes on it.

use bytes::Bytes;

use crate::{BootId, Epoch, Generation, Pair, ProcessId, ReplicaId, StoreId, Term};

/// The state that the witness stores for one group. It never holds a log index.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Register {
    pub store_id: StoreId,
    pub generation: Generation,
    pub term: Term,
    pub voted_for: Option<Vote>,
    pub last_epoch: Epoch,
    pub replication_set: ReplicationSet,
    /// The holder of `last_epoch`, if that is a tail epoch. `replication_set` is then one replica.
    pub holder: Option<ReplicaId>,
}

impl Register {
    /// Returns the register with which a group is created.
    pub fn new_initial(store_id: StoreId, pair: Pair) -> Self {
        Self {
            store_id,
            generation: Generation(1),
            term: Term(0),
            voted_for: None,
            last_epoch: Epoch::default(),
            replication_set: ReplicationSet::Both(pair),
            holder: None,
        }
    }

    /// R5's epoch and set test: whether a `candidate` whose log ends in `last_epoch` holds every entry that was
    /// committed behind a fence.
    pub fn admits_candidate(&self, candidate: ReplicaId, last_epoch: Epoch) -> bool {
        let is_in_replication_set = self.replication_set.contains(candidate);
        last_epoch > self.last_epoch || (last_epoch == self.last_epoch && is_in_replication_set)
    }

    /// Returns the value that records `epoch` with `replication_set` and `holder`, unless R3's condition forbids that write.
    pub(crate) fn record_epoch(
        &self,
        epoch: Epoch,
        replication_set: ReplicationSet,
        holder: Option<ReplicaId>,
    ) -> Option<Self> {
        let voted_for = self.voted_for.filter(|_| self.term == epoch.term);
        (self.term <= epoch.term && self.last_epoch < epoch).then_some(Self {
            term: epoch.term,
            voted_for,
            last_epoch: epoch,
            replication_set,
            holder,
            ..*self
        })
    }

    /// Returns a key that every write to a register increases or keeps.
    pub fn get_rank(&self) -> RegisterRank {
        RegisterRank { generation: self.generation, term: self.term, last_epoch: self.last_epoch }
    }
}

/// The fields by which the successive values of one register are ordered (R12, R13).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RegisterRank {
    pub generation: Generation,
    pub term: Term,
    pub last_epoch: Epoch,
}

/// A vote names one process of a candidate (R10).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Vote {
    pub replica_id: ReplicaId,
    pub boot_id: BootId,
}

impl From<ProcessId> for Vote {
    fn from(ProcessId { replica_id, boot_id }: ProcessId) -> Self {
        Self { replica_id, boot_id }
    }
}

/// The full replicas that hold every entry committed in `last_epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReplicationSet {
    Both(Pair),
    Alone(ReplicaId),
}

impl ReplicationSet {
    /// Returns whether `replica_id` is a member.
    pub fn contains(self, replica_id: ReplicaId) -> bool {
        self.to_pair().contains(replica_id)
    }

    /// Returns the members. A single one occurs twice.
    pub fn to_pair(self) -> Pair {
        match self {
            Self::Both(pair) => pair,
            Self::Alone(replica_id) => Pair::new(replica_id, replica_id),
        }
    }
}

/// The store's opaque token for one stored value. It never repeats.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RegisterVersion(pub Bytes);

/// A stored value, with the version that a compare-and-swap on it must name.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VersionedRegister {
    pub register: Register,
    pub version: RegisterVersion,
}

/// A call on the register of one group.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RegisterRequest {
    /// A linearizable read.
    Read,
    /// Writes `register` if the stored value has `expected_version`. Never creates a register.
    CompareAndSwap { expected_version: RegisterVersion, register: Register },
    /// Writes `register` if the group has no register, and is answered like a compare-and-swap.
    /// Only follows an operator's command: a forced recovery (R12) or a new store identity (R13).
    Create { register: Register },
}

/// Identifies a register call (R4). The caller returns it unchanged with the reply.
///
/// The epoch of a write is in the written value, which the replica keeps until the reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RegisterCallTag {
    pub boot_id: BootId,
    pub sequence: u64,
}

/// The outcome of a [`RegisterRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RegisterReply {
    /// The result of a read. It also answers a compare-and-swap that wrote nothing, if the store
    /// returned the current value with the conflict.
    Value(VersionedRegister),
    /// The compare-and-swap succeeded, and the written value has this version.
    Written(RegisterVersion),
    /// The compare-and-swap wrote nothing, and the store did not return the current value.
    Conflict,
    /// The store has no valid register for the group (R13).
    Missing,
    /// A timeout or an error. A compare-and-swap may have been applied, or may be applied later.
    Unknown,
}
