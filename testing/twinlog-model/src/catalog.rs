//! The scenarios of the exhaustive check.

use twinlog_consensus::{
    PeerHealth,
    TailUse::{self, *},
};

use crate::{
    Action,
    Budget::{self, *},
    Delivery, FIRST_HOLDER, HolderAction, RestartKind, Scenario,
};

const ELECT: Action = Action::Campaign(0, PeerHealth::Healthy);
const CRASH_LEADER: Action = Action::Restart { node: 0, kind: RestartKind::Crash, kept_write_count: 0 };

/// Node 0 leads term 1, paired with node 1.
const PAIRED: &[Action] = &[ELECT];
/// Node 0 commits alone in epoch 1.1, and the link is down.
const SOLO: &[Action] = &[ELECT, Action::Disconnect(0, 1), Action::Fence(0)];
/// Both replicas are verified and connected, and neither leads.
const LEADERLESS: &[Action] = &[ELECT, CRASH_LEADER, Action::Connect(0, 1)];
/// Node 2 has copied the log of a paired group.
pub(crate) const WITH_LEARNER: &[Action] = &[ELECT, Action::SetLearner { leader: 0, learner: Some(2) }];
const WITH_LEARNER_AND_BACKUP: &[Action] =
    &[ELECT, Action::SetLearner { leader: 0, learner: Some(2) }, Action::BackUpDisk(0)];
const WITH_FOLLOWER_BACKUP: &[Action] = &[ELECT, Action::BackUpDisk(1)];
/// Like `SOLO`, with a backup of the survivor's disk from the solo epoch.
const SOLO_WITH_BACKUP: &[Action] = &[ELECT, Action::Disconnect(0, 1), Action::Fence(0), Action::BackUpDisk(0)];
/// Node 0 commits alone in epoch 1.1, and node 1 has caught up.
const CAUGHT_UP: &[Action] = &[ELECT, Action::Fence(0), Action::BackUpDisk(0)];
const SOLO_WITH_LEARNER: &[Action] =
    &[ELECT, Action::Fence(0), Action::SetLearner { leader: 0, learner: Some(2) }, Action::BackUpDisk(0)];
/// Like `SOLO`, without a peer that could catch up.
const WITH_LOST_PEER: &[Action] =
    &[ELECT, Action::Disconnect(0, 1), Action::Fence(0), Action::Wipe(1), Action::Connect(0, 1)];
const SOLO_WITH_COMMAND: &[Action] = &[ELECT, Action::Disconnect(0, 1), Action::Fence(0), Action::Append(0)];
/// Like `SOLO`, with a backup of the holder's memory from before any command.
const WITH_HOLDER_BACKUP: &[Action] =
    &[ELECT, Action::Disconnect(0, 1), Action::Fence(0), Action::Holder(FIRST_HOLDER, HolderAction::BackUpMemory)];
/// The same, from between two background commands.
const WITH_MARKED_HOLDER_BACKUP: &[Action] = &[
    ELECT,
    Action::Disconnect(0, 1),
    Action::Fence(0),
    Action::AppendTimeMark(0),
    Action::Holder(FIRST_HOLDER, HolderAction::BackUpMemory),
];
/// The holder has an earlier tail, and has missed a command.
const WITH_FORMER_HOLDER: &[Action] = &[
    ELECT,
    Action::Disconnect(0, 1),
    Action::Fence(0),
    Action::Append(0),
    Action::SetHolder { node: 0, holder: None },
    Action::Append(0),
];
/// Node 0 is a clone with its restart marker, which lacks a commit of the original, node 2.
const WITH_CLONE: &[Action] = &[
    ELECT,
    Action::Disconnect(0, 1),
    Action::Fence(0),
    Action::BackUpDisk(0),
    Action::Append(0),
    Action::StartClone(0),
    Action::Wipe(1),
];
/// Like `CAUGHT_UP`, and the holder has closed the tail.
const WITH_CLOSED_TAIL: &[Action] =
    &[ELECT, Action::Fence(0), Action::BackUpDisk(0), Action::Holder(FIRST_HOLDER, HolderAction::Close)];
/// The backup of the survivor's memory lacks a commit, and the peer is lost.
const WITH_OUTDATED_MEMORY: &[Action] =
    &[ELECT, Action::Disconnect(0, 1), Action::Fence(0), Action::BackUpMemory(0), Action::Append(0), Action::Wipe(1)];
const RESIGNED: &[Action] = &[ELECT, Action::Fence(0), Action::Resign(0), Action::BackUpDisk(0)];
/// Node 0 has fenced the bypass epoch 1.1, which node 1 follows.
const BYPASS: &[Action] =
    &[ELECT, Action::BackUpStore, Action::Bypass(0), Action::BackUpDisk(0), Action::BackUpDisk(1)];
/// Node 1 lacks a commit of the bypass epoch, as does each backup. The link is down.
const BYPASS_WITH_LAG: &[Action] = &[
    ELECT,
    Action::BackUpStore,
    Action::Bypass(0),
    Action::BackUpDisk(0),
    Action::BackUpMemory(0),
    Action::Holder(FIRST_HOLDER, HolderAction::BackUpMemory),
    Action::Disconnect(0, 1),
    Action::Append(0),
];
/// Node 0 is a clone that has been elected beside the original, node 2. Node 1 has heard of neither since the epoch began.
const BYPASS_WITH_CLONE: &[Action] = &[
    ELECT,
    Action::Bypass(0),
    Action::BackUpDisk(0),
    Action::Disconnect(0, 1),
    Action::Append(0),
    Action::StartClone(0),
    Action::Campaign(0, PeerHealth::Failed),
];
const WITH_TIME_MARK: &[Action] = &[ELECT, Action::Disconnect(0, 1), Action::AppendTimeMark(0)];
const WITH_LEADER_BACKUP: &[Action] = &[ELECT, Action::BackUpDisk(0)];
const WITH_STORE_BACKUP: &[Action] = &[ELECT, Action::BackUpStore];

impl Scenario {
    fn new(name: &'static str, setup: &'static [Action], budgets: &'static [(Budget, u8)]) -> Self {
        Self {
            name,
            node_count: if [WITH_LEARNER, WITH_LEARNER_AND_BACKUP, SOLO_WITH_LEARNER].contains(&setup) { 3 } else { 2 },
            delivery: Delivery::Ordered,
            setup,
            budgets,
            max_term: 3,
            has_instant_flush: false,
            delays_holder_records: false,
            checks_liveness: false,
            failing_node_count: 0,
            checks_witness_outage: false,
            tail_use: None,
        }
    }

    fn with_instant_flush(self) -> Self {
        Self { has_instant_flush: true, ..self }
    }

    fn with_liveness(self) -> Self {
        Self { checks_liveness: true, ..self }
    }

    fn with_failover(self) -> Self {
        Self { failing_node_count: self.node_count, ..self }
    }

    fn with_leader_failover(self) -> Self {
        Self { failing_node_count: 1, ..self }
    }

    fn with_witness_outage(self) -> Self {
        Self { checks_witness_outage: true, ..self }
    }

    /// Returns a scenario with a holder and instant flushes.
    fn new_with_tail(
        name: &'static str,
        tail_use: TailUse,
        setup: &'static [Action],
        budgets: &'static [(Budget, u8)],
    ) -> Self {
        Self { tail_use: Some(tail_use), max_term: 2, ..Self::new(name, setup, budgets).with_instant_flush() }
    }

    fn with_delayed_flush(self) -> Self {
        Self { has_instant_flush: false, ..self }
    }

    fn with_delayed_holder_records(self) -> Self {
        Self { delays_holder_records: true, ..self }
    }

    fn with_reordering(self) -> Self {
        Self { delivery: Delivery::Unordered, ..self }
    }
}

/// Returns the scenarios that are small enough for the test suite.
pub fn list_short_scenarios() -> Vec<Scenario> {
    let without_tails = [
        Scenario::new("cut", PAIRED, &[(Fence, 1), (Campaign, 1)]).with_liveness(),
        Scenario::new("lost-cut", PAIRED, &[(RegisterRefresh, 1), (Fence, 1), (Campaign, 1), (CallTimeout, 1)])
            .with_instant_flush()
            .with_liveness(),
        Scenario::new("duel", LEADERLESS, &[(Campaign, 2)]).with_instant_flush(),
        Scenario::new("reads", PAIRED, &[(Campaign, 1), (Fence, 1), (Read, 2)]).with_instant_flush(),
        Scenario::new("rejoin", PAIRED, &[(Fence, 2), (Pair, 1), (Append, 1), (CallTimeout, 1), (Deadline, 1)]),
        Scenario::new("follower-records-rejoin", CAUGHT_UP, &[(Pair, 1), (RejoinRecord, 3), (Fence, 1), (Append, 1)])
            .with_instant_flush(),
        Scenario::new("renewed-fence", CAUGHT_UP, &[(FenceRenewal, 1), (Append, 1), (OldDisk, 1), (Pair, 1)])
            .with_instant_flush(),
        Scenario::new("reboot", SOLO, &[(Pair, 1), (Reboot, 1), (Campaign, 1)]).with_instant_flush(),
        Scenario::new("old-follower", WITH_FOLLOWER_BACKUP, &[(Append, 1), (OldDisk, 1), (Campaign, 1)])
            .with_instant_flush(),
        Scenario::new("late-fence", PAIRED, &[(Fence, 1), (Reboot, 1), (Wipe, 1)]).with_liveness(),
        Scenario::new("move", WITH_LEARNER, &[(Pair, 1), (Crash, 1)]).with_liveness(),
        Scenario::new("move-failover", WITH_LEARNER, &[(Pair, 1), (Append, 1)]).with_failover(),
        Scenario::new("move-withdrawal-failover", WITH_LEARNER, &[(Pair, 1), (CallTimeout, 1)]).with_failover(),
        Scenario::new("retire", SOLO, &[(Retire, 1), (ForcedRecovery, 1), (Crash, 1)]).with_liveness(),
        Scenario::new("lost-generation", SOLO, &[(LostGeneration, 1), (Retire, 1), (ForcedRecovery, 1)])
            .with_liveness(),
        Scenario::new("lost-generation-paired", PAIRED, &[(LostGeneration, 2), (Campaign, 1), (Crash, 1)])
            .with_liveness(),
        Scenario::new("rebuild", PAIRED, &[(NewStore, 1), (Fence, 1), (Deadline, 1)]).with_liveness(),
        Scenario::new("rebuild-after-reboot", SOLO, &[(NewStore, 1), (Reboot, 1), (LogReport, 2)]).with_liveness(),
        Scenario::new("snapshot", SOLO, &[(Compact, 1), (Snapshot, 1), (Crash, 1), (Pair, 1)]).with_liveness(),
        Scenario::new("invalidate", SOLO, &[(InvalidateDisk, 1), (RecheckFence, 1), (Pair, 1)]).with_liveness(),
        Scenario::new("restore-entries", PAIRED, &[(Append, 1), (InvalidateDisk, 1), (Crash, 1), (RestoreEntry, 1)])
            .with_liveness(),
        Scenario::new("transfer", PAIRED, &[(Handover, 1), (Append, 1), (Fence, 1)]).with_liveness(),
    ];
    without_tails.into_iter().chain(list_short_tail_scenarios()).chain(list_short_bypass_scenarios()).collect()
}

/// Returns the scenarios that take seconds to minutes each.
pub fn list_long_scenarios() -> Vec<Scenario> {
    let with_delayed_flush = [
        Scenario::new("bootstrap", &[], &[(Campaign, 2), (Deadline, 2), (CallTimeout, 1)]).with_liveness(),
        Scenario::new(
            "restore-entries-failed-leader",
            PAIRED,
            &[(Append, 1), (InvalidateDisk, 1), (Crash, 1), (Campaign, 1), (RestoreEntry, 2)],
        ),
        Scenario::new(
            "follower-records-rejoin-with-faults",
            CAUGHT_UP,
            &[(Pair, 1), (RejoinRecord, 2), (Fence, 1), (CallTimeout, 1), (Reboot, 1), (Campaign, 1)],
        )
        .with_instant_flush(),
        Scenario::new("crashes", PAIRED, &[(Fence, 1), (Campaign, 1), (Crash, 1), (Append, 1)]),
        Scenario::new("reboot-solo", SOLO, &[(Pair, 1), (Reboot, 1), (Campaign, 1), (Append, 1)]).with_liveness(),
        Scenario::new(
            "old-disk-flushes",
            WITH_FOLLOWER_BACKUP,
            &[(Append, 1), (OldDisk, 1), (Campaign, 1), (Crash, 1)],
        ),
        Scenario::new(
            "forced-recovery",
            PAIRED,
            &[(Fence, 1), (Append, 1), (Retire, 1), (ForcedRecovery, 1), (CallTimeout, 1), (Deadline, 1), (Crash, 1)],
        )
        .with_liveness(),
        Scenario::new(
            "transfers",
            PAIRED,
            &[(Handover, 2), (Append, 1), (Fence, 1), (Read, 1), (Pair, 1), (Disconnect, 1)],
        )
        .with_liveness(),
    ];
    let with_instant_flush = [
        Scenario::new("late-replies", PAIRED, &[(Fence, 2), (Pair, 1), (Campaign, 1), (CallTimeout, 2), (Deadline, 2)]),
        Scenario::new("duels", LEADERLESS, &[(Campaign, 2), (CallTimeout, 1), (Deadline, 2)]).with_liveness(),
        Scenario::new("both-read-paths", PAIRED, &[(Fence, 1), (Pair, 1), (Campaign, 1), (Read, 2), (Append, 1)]),
        Scenario::new(
            "reordered-log",
            PAIRED,
            &[(Fence, 1), (Pair, 1), (Append, 1), (Read, 1), (Reorder, 2), (Duplicate, 1)],
        )
        .with_reordering()
        .with_liveness(),
        Scenario::new("reordered-election", PAIRED, &[(Campaign, 1), (Fence, 1), (Read, 1), (Reorder, 2)])
            .with_reordering(),
        Scenario::new("reboot-both", SOLO, &[(Pair, 1), (Campaign, 1), (Reboot, 2), (Append, 1)]),
        Scenario::new(
            "old-disk",
            PAIRED,
            &[(Fence, 1), (Pair, 1), (Append, 1), (DiskBackup, 1), (OldDisk, 1), (Campaign, 1)],
        ),
        Scenario::new("invalidate-paired", PAIRED, &[(InvalidateDisk, 1), (Fence, 1), (Campaign, 1), (Append, 1)])
            .with_liveness(),
        Scenario::new(
            "restore-entries-recovery",
            PAIRED,
            &[(Fence, 1), (Append, 1), (DetectedOldDisk, 1), (RestoreEntry, 2), (Retire, 1), (ForcedRecovery, 1)],
        ),
        Scenario::new(
            "restore-entries-rejoin",
            PAIRED,
            &[(Fence, 1), (Pair, 1), (Append, 1), (DetectedOldDisk, 1), (RestoreEntry, 3), (Campaign, 1)],
        ),
        Scenario::new("refused-snapshot", PAIRED, &[(Append, 2), (Campaign, 1), (RefusedSnapshot, 1), (Pair, 1)]),
        Scenario::new("old-voter", LEADERLESS, &[(Campaign, 2), (DiskBackup, 1), (OldDisk, 1)]),
        Scenario::new("replacement", WITH_LEARNER, &[(Pair, 1), (Campaign, 1), (Crash, 1), (Append, 1)]),
        Scenario::new("move-withdrawal", WITH_LEARNER, &[(Pair, 1), (CallTimeout, 1), (Campaign, 1)]).with_liveness(),
        Scenario::new("move-withdrawal-reboot", WITH_LEARNER, &[(Pair, 1), (CallTimeout, 1), (Reboot, 1)])
            .with_liveness(),
        Scenario::new("move-withdrawal-duel", WITH_LEARNER, &[(Pair, 2), (Campaign, 2)]),
        Scenario::new("move-withdrawal-old-disk", WITH_LEARNER, &[(Pair, 2), (DiskBackup, 1), (OldDisk, 1)])
            .with_liveness(),
        Scenario::new("move-withdrawal-old-leader", WITH_LEARNER_AND_BACKUP, &[(Pair, 2), (OldDisk, 1), (Campaign, 1)]),
        Scenario::new("move-read", WITH_LEARNER, &[(Pair, 1), (Campaign, 1), (Read, 1), (Append, 1)]),
        Scenario::new("move-duel", WITH_LEARNER, &[(Pair, 1), (Campaign, 2)]),
        Scenario::new("move-fence", WITH_LEARNER, &[(Pair, 1), (Fence, 1), (Campaign, 1)]).with_liveness(),
        Scenario::new("move-cancellation", WITH_LEARNER, &[(Pair, 2), (Fence, 1), (Crash, 1)]).with_liveness(),
        Scenario::new("move-reboots", WITH_LEARNER, &[(Pair, 1), (Reboot, 2)]).with_liveness(),
        Scenario::new("move-old-disk", WITH_LEARNER, &[(Pair, 1), (DiskBackup, 1), (OldDisk, 1), (Campaign, 1)]),
        Scenario::new("move-rebuild", WITH_LEARNER, &[(Pair, 1), (NewStore, 1), (LogReport, 2)]).with_liveness(),
        Scenario::new(
            "wiped-peer",
            SOLO,
            &[(Wipe, 1), (Learner, 1), (Pair, 1), (Campaign, 1), (Crash, 1), (Append, 1)],
        )
        .with_liveness(),
        Scenario::new("rebuild-fence", PAIRED, &[(NewStore, 1), (Reboot, 1), (LogReport, 2), (Fence, 1)])
            .with_liveness(),
        Scenario::new("rebuild-election", PAIRED, &[(NewStore, 1), (Reboot, 1), (LogReport, 2), (Campaign, 1)])
            .with_liveness(),
        Scenario::new("rebuild-rejoin", SOLO, &[(NewStore, 1), (Reboot, 1), (LogReport, 2), (Pair, 1), (Append, 1)])
            .with_liveness(),
        Scenario::new("store-loss", PAIRED, &[(StoreLoss, 1), (NewStore, 1), (Fence, 1), (Campaign, 1), (Deadline, 1)])
            .with_liveness(),
        Scenario::new(
            "store-restore",
            WITH_STORE_BACKUP,
            &[(Fence, 2), (Pair, 1), (Campaign, 1), (StoreRestore, 1), (Append, 1)],
        ),
        Scenario::new(
            "snapshots",
            SOLO,
            &[(Append, 1), (Compact, 1), (Snapshot, 1), (Pair, 1), (Crash, 1), (Campaign, 1)],
        ),
    ];
    with_delayed_flush
        .into_iter()
        .chain(with_instant_flush.map(Scenario::with_instant_flush))
        .chain(list_long_tail_scenarios())
        .chain(list_long_bypass_scenarios())
        .collect()
}

fn list_short_tail_scenarios() -> Vec<Scenario> {
    let new = Scenario::new_with_tail;
    vec![
        new("tail-start", Repair, PAIRED, &[(Fence, 1), (Reboot, 1)]).with_delayed_flush().with_liveness(),
        new("tail-old-survivor", Repair, SOLO_WITH_BACKUP, &[(Append, 2), (OldDisk, 1)]).with_liveness(),
        new("tail-old-marker", Repair, SOLO_WITH_BACKUP, &[(Append, 3), (OldDiskWithMarker, 1)]).with_liveness(),
        new(
            "tail-unreachable-holder",
            Repair,
            SOLO_WITH_BACKUP,
            &[(Append, 1), (OldDiskWithMarker, 1), (Campaign, 1), (HolderFailure, 1)],
        ),
        new("tail-memory-revert", Repair, SOLO, &[(MemoryBackup, 1), (Append, 2), (MemoryRevert, 1)]).with_liveness(),
        new("tail-rejoin", Repair, CAUGHT_UP, &[(Pair, 1), (Append, 1), (OldDisk, 1)]).with_liveness(),
        new("tail-renewed-fence", Repair, CAUGHT_UP, &[(FenceRenewal, 1), (Pair, 1), (Append, 1), (OldDisk, 1)])
            .with_liveness(),
        new("tail-holder-change", Repair, CAUGHT_UP, &[(HolderChange, 1), (Pair, 1), (Append, 1), (OldDisk, 1)])
            .with_liveness(),
        new(
            "tail-retention",
            Repair,
            SOLO_WITH_COMMAND,
            &[(HolderChange, 1), (Close, 1), (Append, 1), (TailDeletion, 1)],
        ),
        new("tail-deletion", Repair, SOLO_WITH_COMMAND, &[(HolderChange, 1), (Append, 1), (TailDeletion, 2)]),
        new("tail-outage", Repair, PAIRED, &[(Fence, 1), (Close, 1), (HolderChange, 1), (Append, 1)])
            .with_witness_outage(),
        new("tail-sealed-release", Repair, WITH_CLOSED_TAIL, &[(Pair, 2), (Append, 2), (OldDisk, 1)]).with_liveness(),
        new("tail-resignation", Repair, SOLO, &[(Resignation, 1), (Append, 1), (DiskBackup, 1), (OldDisk, 1)])
            .with_liveness(),
        new("tail-learner", Repair, SOLO_WITH_LEARNER, &[(Pair, 1), (OldDisk, 1)]).with_liveness(),
        new("tail-takeover", TailFailover, CAUGHT_UP, &[(Campaign, 1), (Append, 1), (Read, 1)]),
        new(
            "tail-overlapping-calls",
            Repair,
            WITH_LOST_PEER,
            &[(Read, 1), (TimeMark, 1), (Append, 1), (HolderCopy, 1)],
        )
        .with_delayed_holder_records(),
        new("tail-rebuild", Repair, CAUGHT_UP, &[(NewStore, 1), (HolderChange, 1), (LogReport, 2)]).with_liveness(),
    ]
}

fn list_long_tail_scenarios() -> Vec<Scenario> {
    let new = Scenario::new_with_tail;
    vec![
        new("tail-clone", Repair, WITH_CLONE, &[(Campaign, 1), (Append, 1), (Read, 1), (HolderFailure, 1)]),
        new("tail-holder-revert", Repair, WITH_HOLDER_BACKUP, &[(Append, 1), (HolderCopy, 1), (Campaign, 1)]),
        new(
            "tail-background-command",
            Repair,
            WITH_MARKED_HOLDER_BACKUP,
            &[(TimeMark, 1), (Append, 1), (HolderCopy, 1), (Campaign, 1)],
        ),
        new(
            "tail-overlapping-flushes",
            Repair,
            WITH_LOST_PEER,
            &[(Read, 1), (TimeMark, 2), (Append, 1), (HolderCopy, 1)],
        )
        .with_delayed_flush(),
        new("tail-delayed-clone", Repair, WITH_HOLDER_BACKUP, &[(Read, 1), (HolderCopy, 2), (Campaign, 1)])
            .with_delayed_holder_records(),
        new(
            "tail-returned-holder",
            TailFailover,
            WITH_FORMER_HOLDER,
            &[(Backfill, 1), (HolderChange, 1), (Campaign, 1)],
        ),
        new("tail-holder-clone", Repair, WITH_HOLDER_BACKUP, &[(Read, 1), (HolderCopy, 2), (Campaign, 1)]),
        new("tail-time-mark", Repair, WITH_TIME_MARK, &[(Fence, 1), (TimeMark, 1), (Campaign, 1)]),
        new("tail-sealed-reboot", TailFailover, SOLO, &[(Close, 1), (Append, 1), (Reboot, 1), (Campaign, 1)]),
        new("tail-consent", Repair, SOLO_WITH_COMMAND, &[(Campaign, 1), (TailFailoverConsent, 1), (Read, 1)]),
        new("tail-outage-duel", Repair, PAIRED, &[(Fence, 1), (Campaign, 1), (CallTimeout, 1)]).with_witness_outage(),
        new("tail-outage-deposed", Repair, PAIRED, &[(Fence, 1), (Append, 1), (Campaign, 1)]).with_witness_outage(),
        new("tail-former-releases", Repair, CAUGHT_UP, &[(HolderChange, 1), (Pair, 2), (Append, 1), (OldDisk, 1)]),
        new(
            "tail-release-takeover",
            TailFailover,
            WITH_CLOSED_TAIL,
            &[(Pair, 1), (Append, 1), (Campaign, 1), (Read, 1)],
        ),
        new(
            "tail-resignation-revert",
            Repair,
            WITH_OUTDATED_MEMORY,
            &[(MemoryRevert, 1), (Resignation, 1), (Campaign, 1)],
        ),
        new("tail-resignation-rejoin", Repair, RESIGNED, &[(Campaign, 1), (Pair, 1), (OldDisk, 1)]),
        new("tail-cut", Repair, PAIRED, &[(Fence, 1), (Campaign, 1)]).with_liveness(),
        new("tail-flushes", Repair, CAUGHT_UP, &[(Append, 1), (Pair, 1), (Reboot, 1)])
            .with_delayed_flush()
            .with_liveness(),
        new("tail-reboots", Repair, CAUGHT_UP, &[(Append, 1), (Pair, 1), (Reboot, 3)]).with_liveness(),
        new("tail-late-fence", Repair, WITH_LEADER_BACKUP, &[(Fence, 1), (Pair, 1), (OldDisk, 1), (Campaign, 1)]),
        new(
            "tail-old-disk",
            Repair,
            CAUGHT_UP,
            &[(Pair, 1), (Append, 1), (OldDisk, 1), (Campaign, 1), (TailDeletion, 1)],
        ),
        new("tail-old-holder", TailFailover, SOLO, &[(DiskBackup, 1), (Append, 1), (OldDisk, 1), (Campaign, 1)]),
        new(
            "tail-holder-changes",
            TailFailover,
            CAUGHT_UP,
            &[(HolderChange, 1), (Pair, 1), (Campaign, 1), (TailDeletion, 1)],
        ),
        new(
            "tail-reordered",
            Repair,
            CAUGHT_UP,
            &[(Append, 2), (Read, 1), (Reorder, 1), (Duplicate, 1), (Disconnect, 1)],
        )
        .with_reordering()
        .with_liveness(),
        new(
            "tail-memory-reverts",
            TailFailover,
            CAUGHT_UP,
            &[(MemoryBackup, 1), (Append, 2), (MemoryRevert, 1), (Close, 1)],
        )
        .with_delayed_flush()
        .with_liveness(),
        new("tail-backfill", TailFailover, SOLO, &[(HolderChange, 1), (Backfill, 1), (Campaign, 1)]),
        new(
            "tail-retention-rejoin",
            Repair,
            SOLO_WITH_COMMAND,
            &[(HolderChange, 1), (Pair, 1), (Fence, 1), (TailDeletion, 1)],
        ),
        new(
            "tail-retention-restart",
            Repair,
            SOLO_WITH_COMMAND,
            &[(Crash, 1), (Campaign, 1), (Close, 1), (TailDeletion, 1)],
        ),
        new("tail-retention-move", Repair, SOLO_WITH_LEARNER, &[(Append, 1), (Pair, 1), (TailDeletion, 1)]),
        new("tail-snapshot", TailFailover, SOLO, &[(Append, 1), (Compact, 1), (Snapshot, 1), (Campaign, 1)]),
        new(
            "tail-corruption",
            Repair,
            CAUGHT_UP,
            &[(Append, 1), (DetectedOldDisk, 1), (InvalidateDisk, 1), (RestoreEntry, 1)],
        )
        .with_liveness(),
        new(
            "tail-forced-recovery",
            TailFailover,
            SOLO,
            &[(Append, 1), (Retire, 1), (ForcedRecovery, 1), (HolderFailure, 1)],
        )
        .with_liveness(),
        new("tail-rebuild-rejoin", Repair, CAUGHT_UP, &[(NewStore, 1), (Crash, 1), (LogReport, 2), (Pair, 1)])
            .with_liveness(),
    ]
}

fn list_short_bypass_scenarios() -> Vec<Scenario> {
    let new = |name, setup, budgets| Scenario::new_with_tail(name, Repair, setup, budgets);
    vec![
        new("bypass-start", PAIRED, &[(Bypass, 1), (Append, 1)]).with_delayed_flush().with_leader_failover(),
        new("bypass-rejoin", BYPASS, &[(Append, 2), (Read, 1), (Pair, 1)]).with_leader_failover(),
        new("bypass-renewal", BYPASS, &[(Append, 2), (FenceRenewal, 1), (TailDeletion, 1)]).with_leader_failover(),
        new("bypass-restart", PAIRED, &[(Bypass, 1), (Reboot, 1)]).with_delayed_flush().with_liveness(),
        new("bypass-old-disk", BYPASS, &[(Append, 1), (Pair, 1), (OldDisk, 1)]).with_liveness(),
        new("bypass-old-marker", BYPASS_WITH_LAG, &[(OldDiskWithMarker, 1), (Campaign, 1)]),
    ]
}

fn list_long_bypass_scenarios() -> Vec<Scenario> {
    let new = |name, setup, budgets| Scenario::new_with_tail(name, Repair, setup, budgets);
    vec![
        new("bypass-cut", PAIRED, &[(Bypass, 1), (Fence, 1), (Campaign, 1)]),
        new("bypass-outage", PAIRED, &[(Bypass, 1), (Close, 1), (Append, 1)]).with_witness_outage(),
        new("bypass-release-takeover", BYPASS, &[(Append, 1), (Pair, 1), (Campaign, 1)]),
        new("bypass-old-disk-takeover", BYPASS_WITH_LAG, &[(OldDisk, 1), (Campaign, 1)]),
        new("bypass-takeover", BYPASS, &[(Append, 1), (Read, 1), (Campaign, 1)]),
        new("bypass-memory-revert", BYPASS_WITH_LAG, &[(MemoryRevert, 1), (Append, 1), (Campaign, 1)]),
        new("bypass-clone", BYPASS_WITH_CLONE, &[(Append, 1), (Read, 1)]),
        new("bypass-holder-copy", BYPASS_WITH_LAG, &[(HolderCopy, 2), (Campaign, 1)]),
        new("bypass-store-restore", BYPASS_WITH_LAG, &[(StoreRestore, 1), (Append, 1), (Campaign, 1)]),
        new("bypass-reboots", BYPASS, &[(Append, 1), (Pair, 1), (Reboot, 2)]).with_liveness(),
    ]
}
