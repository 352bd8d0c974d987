//! The steps of a [`World`](crate::World), and the budgets that bound them.

use twinlog_consensus::{DiskCheckResult, PeerHealth, TailSpace, Verification};

/// An index into the world's nodes. Nodes 0 and 1 form the initial pair.
pub type NodeIndex = usize;

/// One step of the environment, of the shard around a replica, or of an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Makes every pending write of the node durable.
    Flush(NodeIndex),
    /// Confirms a node record that covers the durable entries of the node's solo leader (R9).
    ConfirmRecord(NodeIndex),
    /// Answers a probe that follows every entry of the leader of a tail epoch (T2).
    ConfirmProbe(NodeIndex),
    /// Delivers the envelope at this index of the network.
    Deliver(usize),
    /// Executes the node's register call in the store. The reply is then in flight.
    ExecuteCall(NodeIndex),
    DeliverReply(NodeIndex),
    /// Executes the write at this index among those whose callers have given up or crashed.
    ExecuteAbandonedWrite(usize),
    /// Establishes the link between two nodes, and tells both replicas.
    Connect(NodeIndex, NodeIndex),
    /// Gives the node the identity of the newest store.
    SwitchStore(NodeIndex),

    ExpireDeadline(NodeIndex),
    Campaign(NodeIndex, PeerHealth),
    Fence(NodeIndex),
    /// Makes a leader start a bypass epoch (B1).
    Bypass(NodeIndex),
    /// Makes the leader of a tail epoch resign, as at a graceful stop (T11).
    Resign(NodeIndex),
    /// Makes a solo leader fence a new epoch, so that the entries which its peer has count as two copies (R7).
    RenewFence(NodeIndex),
    PairWith {
        leader: NodeIndex,
        follower: NodeIndex,
    },
    SetLearner {
        leader: NodeIndex,
        learner: Option<NodeIndex>,
    },
    /// Chooses the holder of the node's solo epochs, and makes its leader switch to it (T6).
    SetHolder {
        node: NodeIndex,
        holder: Option<NodeIndex>,
    },
    /// Tells the replica that the holder which it awaits has failed.
    ReportHolderFailure(NodeIndex),
    /// The operator allows the replica to take over from the tail that it checks.
    AllowTailFailover(NodeIndex),
    /// Sends the holder the entry at the base of its tail.
    Backfill(NodeIndex),
    Holder(NodeIndex, HolderAction),
    Append(NodeIndex),
    AppendTimeMark(NodeIndex),
    Read(NodeIndex),
    Handover(NodeIndex),
    CancelHandover(NodeIndex),
    /// Makes a solo leader read its register again.
    RecheckFence(NodeIndex),
    VerifyFence(NodeIndex),
    /// Makes a leader that needs its peer read its register.
    RefreshRegister(NodeIndex),
    /// Makes a follower take the next step of R7's write.
    RecordRejoin(NodeIndex),
    /// Compacts the node's log up to its commit index.
    Compact(NodeIndex),
    /// The follower refuses a snapshot of the leader for lack of space, and acts on its summary (R14).
    RefuseSnapshot {
        leader: NodeIndex,
        follower: NodeIndex,
    },
    /// Gives an old replica the entry that follows its log in the log of `source` (R10).
    RestoreEntry {
        node: NodeIndex,
        source: NodeIndex,
    },
    /// Removes the last entry of an old replica, which a better log contradicts (R10).
    RestoreTruncation(NodeIndex),
    SendSnapshot {
        leader: NodeIndex,
        follower: NodeIndex,
    },

    /// Answers the node's register call with `Unknown`. An unexecuted write may still be executed.
    TimeOutCall(NodeIndex),
    Disconnect(NodeIndex, NodeIndex),
    Duplicate(usize),
    /// Restarts the node. Of its pending writes, the first `kept_write_count` reach the disk.
    Restart {
        node: NodeIndex,
        kind: RestartKind,
        kept_write_count: usize,
    },
    /// Tells the running replica that its node's record was written by another copy of the disk (R17).
    InvalidateDisk(NodeIndex, DiskCheckResult),
    BackUpDisk(NodeIndex),
    BackUpMemory(NodeIndex),
    /// Reverts the node's process and disk to the backup of its memory.
    RevertMemory(NodeIndex),
    /// Starts a second process on the backup of the disk. The first keeps leading, without access to the register.
    StartClone(NodeIndex),
    /// Restarts the node on an empty disk, with a new storage ID.
    Wipe(NodeIndex),
    /// Deletes the node's replica. The process and its replica ID stay.
    RemoveReplica(NodeIndex),
    BackUpStore,
    RestoreStore,
    EmptyStore,
    /// Starts an empty store with a new identity. The old one keeps answering the nodes that have not switched.
    StartNewStore,
    /// The operator's command reads the node's log report, and keeps it for any time.
    ReportLog(NodeIndex),
    /// It sends the write of a register that two of its reports allow.
    CreateRegister(NodeIndex, NodeIndex),
    Retire(NodeIndex),
    ForceRecovery(NodeIndex),
    /// The timeout of a forced recovery passes.
    AbandonRecovery(NodeIndex),
    /// A leader finds a later generation in the metadata, of which no log and no register is left.
    FindLostGeneration(NodeIndex),

    /// Ends the faults, and checks that the group returns to two copies.
    CheckLiveness,
    /// Ends the process of a node for good, and requires that the group still commits.
    CheckFailover(NodeIndex),
    /// Ends the faults except an outage of the witness, and requires that the group commits.
    CheckWitnessOutage,
}

/// One step of a node that holds tails. The backup of its disk is empty at first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HolderAction {
    /// Makes the pending writes durable.
    Flush,
    /// Performs the pending call at this index on the node's record. A write first flushes the disk, for its stamp.
    CallRecord(usize),
    /// Replaces the link to this node.
    ResetLink(NodeIndex),
    /// Closes every tail, as a full disk or a late request does.
    Close,
    /// Tries to advance the base of every tail, as a nearly full budget does (T8).
    Trim,
    /// Sets how much of their budget the tails take.
    SetSpace(TailSpace),
    /// Makes the replica on this node request the deletion of obsolete tails (T8).
    RequestDeletion(NodeIndex),
    /// Makes the leader on this node send the committed entries that its peer lacks (T6).
    Prefill(NodeIndex),
    /// Deletes the tails that the register makes obsolete, and asks its replicas about the other earlier ones (T8).
    ReadRegister,
    Restart {
        kind: RestartKind,
        kept_write_count: usize,
    },
    BackUpDisk,
    BackUpMemory,
    /// Writes the node's record, as each period does. It then shows the backup of the memory.
    WriteRecord,
    /// Exchanges the process and its disk with the backup of the memory. Once is a revert. More often, the two run in
    /// turn as clones. A `Crash` after it is a restore with the restart marker.
    SwapMemory,
    InvalidateDisk(DiskCheckResult),
    Wipe,
}

/// How a process comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RestartKind {
    /// The restart marker vouches for the disk.
    Crash,
    /// The restart marker is gone.
    Reboot,
    /// A reboot onto the backup of the disk.
    OldDisk,
    /// A start on the backup of the disk, which the restart marker or the operator declares old.
    DetectedOldDisk,
    /// A start on the backup of the disk and of its restart marker.
    OldDiskWithMarker,
}

impl RestartKind {
    pub(crate) fn uses_backup(self) -> bool {
        !matches!(self, Self::Crash | Self::Reboot)
    }

    /// Returns the result of the node's disk checks.
    pub(crate) fn get_verification(self) -> Verification {
        match self {
            Self::Crash | Self::OldDiskWithMarker => Verification::Verified,
            Self::Reboot | Self::OldDisk => Verification::Unverified,
            Self::DetectedOldDisk => Verification::RolledBack,
        }
    }

    fn get_budget(self) -> Budget {
        match self {
            Self::Crash => Budget::Crash,
            Self::Reboot => Budget::Reboot,
            Self::OldDisk => Budget::OldDisk,
            Self::DetectedOldDisk => Budget::DetectedOldDisk,
            Self::OldDiskWithMarker => Budget::OldDiskWithMarker,
        }
    }
}

/// A kind of action of which a run may take only a limited number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Budget {
    Deadline,
    Campaign,
    Fence,
    Bypass,
    Pair,
    Learner,
    Append,
    TimeMark,
    Read,
    Handover,
    RecheckFence,
    RegisterRefresh,
    FenceRenewal,
    Resignation,
    RejoinRecord,
    Compact,
    Snapshot,
    RefusedSnapshot,
    RestoreEntry,
    CallTimeout,
    Disconnect,
    Duplicate,
    /// A delivery that overtakes an earlier message of its link.
    Reorder,
    Crash,
    Reboot,
    InvalidateDisk,
    DiskBackup,
    OldDisk,
    DetectedOldDisk,
    OldDiskWithMarker,
    MemoryBackup,
    MemoryRevert,
    DiskClone,
    HolderChange,
    HolderFailure,
    HolderCopy,
    TailFailoverConsent,
    Backfill,
    Close,
    TailDeletion,
    Wipe,
    RemoveReplica,
    StoreBackup,
    StoreRestore,
    StoreLoss,
    NewStore,
    LogReport,
    Retire,
    LostGeneration,
    ForcedRecovery,
}

impl Budget {
    pub(crate) const COUNT: usize = Self::ForcedRecovery as usize + 1;
}

impl Action {
    /// Returns the budget that the action consumes. The others only complete work that is already under way.
    pub fn get_budget(self) -> Option<Budget> {
        Some(match self {
            Self::Flush(_)
            | Self::ConfirmRecord(_)
            | Self::ConfirmProbe(_)
            | Self::Holder(_, HolderAction::Flush | HolderAction::CallRecord(_))
            | Self::Deliver(_)
            | Self::ExecuteCall(_)
            | Self::DeliverReply(_)
            | Self::ExecuteAbandonedWrite(_)
            | Self::Connect(..)
            | Self::SwitchStore(_)
            | Self::CreateRegister(..)
            | Self::CancelHandover(_)
            | Self::CheckFailover(_)
            | Self::CheckWitnessOutage
            | Self::CheckLiveness => return None,
            Self::ExpireDeadline(_) => Budget::Deadline,
            Self::Campaign(..) => Budget::Campaign,
            Self::Fence(_) => Budget::Fence,
            Self::Bypass(_) => Budget::Bypass,
            Self::RenewFence(_) => Budget::FenceRenewal,
            Self::Resign(_) => Budget::Resignation,
            Self::PairWith { .. } => Budget::Pair,
            Self::SetLearner { .. } => Budget::Learner,
            Self::Append(_) => Budget::Append,
            Self::AppendTimeMark(_) => Budget::TimeMark,
            Self::Read(_) => Budget::Read,
            Self::Handover(_) => Budget::Handover,
            Self::RefreshRegister(_) => Budget::RegisterRefresh,
            Self::RecheckFence(_) | Self::VerifyFence(_) => Budget::RecheckFence,
            Self::InvalidateDisk(..) | Self::Holder(_, HolderAction::InvalidateDisk(_)) => Budget::InvalidateDisk,
            Self::RecordRejoin(_) => Budget::RejoinRecord,
            Self::Compact(_) => Budget::Compact,
            Self::RestoreEntry { .. } | Self::RestoreTruncation(_) => Budget::RestoreEntry,
            Self::RefuseSnapshot { .. } => Budget::RefusedSnapshot,
            Self::SendSnapshot { .. } => Budget::Snapshot,
            Self::TimeOutCall(_) => Budget::CallTimeout,
            Self::Disconnect(..) | Self::Holder(_, HolderAction::ResetLink(_)) => Budget::Disconnect,
            Self::Duplicate(_) => Budget::Duplicate,
            Self::Restart { kind, .. } | Self::Holder(_, HolderAction::Restart { kind, .. }) => kind.get_budget(),
            Self::BackUpDisk(_) | Self::Holder(_, HolderAction::BackUpDisk) => Budget::DiskBackup,
            Self::Wipe(_) | Self::Holder(_, HolderAction::Wipe) => Budget::Wipe,
            Self::BackUpMemory(_) => Budget::MemoryBackup,
            Self::RevertMemory(_) => Budget::MemoryRevert,
            Self::Holder(_, HolderAction::BackUpMemory | HolderAction::WriteRecord | HolderAction::SwapMemory) => {
                Budget::HolderCopy
            }
            Self::AllowTailFailover(_) => Budget::TailFailoverConsent,
            Self::StartClone(_) => Budget::DiskClone,
            Self::Backfill(_) | Self::Holder(_, HolderAction::Prefill(_)) => Budget::Backfill,
            Self::SetHolder { .. } => Budget::HolderChange,
            Self::ReportHolderFailure(_) => Budget::HolderFailure,
            Self::Holder(_, HolderAction::Close | HolderAction::SetSpace(_)) => Budget::Close,
            Self::Holder(_, HolderAction::ReadRegister | HolderAction::Trim | HolderAction::RequestDeletion(_)) => {
                Budget::TailDeletion
            }
            Self::RemoveReplica(_) => Budget::RemoveReplica,
            Self::BackUpStore => Budget::StoreBackup,
            Self::RestoreStore => Budget::StoreRestore,
            Self::EmptyStore => Budget::StoreLoss,
            Self::StartNewStore => Budget::NewStore,
            Self::ReportLog(_) => Budget::LogReport,
            Self::Retire(_) => Budget::Retire,
            Self::FindLostGeneration(_) => Budget::LostGeneration,
            Self::ForceRecovery(_) => Budget::ForcedRecovery,
            // It interrupts a recovery as a crash does.
            Self::AbandonRecovery(_) => Budget::Crash,
        })
    }
}
