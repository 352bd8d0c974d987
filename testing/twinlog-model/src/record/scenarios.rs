//! The scenarios of the exhaustive check of R17.

use super::{
    RecordScenario,
    world::RecordBudget::{self, *},
};

impl RecordScenario {
    fn new(name: &'static str, max_counter: u64, budgets: &'static [(RecordBudget, u8)]) -> Self {
        Self { name, max_counter, starts_without_record: false, budgets }
    }

    fn without_record(self) -> Self {
        Self { starts_without_record: true, ..self }
    }
}

/// Returns the scenarios that are small enough for the test suite.
pub fn list_short_record_scenarios() -> Vec<RecordScenario> {
    vec![
        RecordScenario::new("late-writes", 4, &[(Restart, 2), (CallTimeout, 1), (Batch, 1)]),
        RecordScenario::new("old-disk", 4, &[(Snapshot, 1), (OldDisk, 1), (Restart, 1), (Batch, 1)]),
        RecordScenario::new("copy", 3, &[(Snapshot, 1), (Copy, 1), (Batch, 1)]),
        RecordScenario::new("memory-copy", 3, &[(Snapshot, 1), (MemoryCopy, 1), (Batch, 1)]),
        RecordScenario::new("old-memory", 3, &[(Snapshot, 1), (OldMemory, 1), (CallTimeout, 1), (Batch, 1)]),
        RecordScenario::new(
            "old-store",
            3,
            &[(StoreBackup, 1), (StoreRestore, 1), (Restart, 1), (CallTimeout, 1), (Batch, 1)],
        ),
        RecordScenario::new("proxy", 3, &[(CachedReply, 1), (RepeatedWrite, 1), (Restart, 1), (Batch, 1)]),
        RecordScenario::new("new-store", 2, &[(NewStore, 1), (Restart, 1), (Stop, 1), (Batch, 1)]),
        RecordScenario::new("first-record", 2, &[(Snapshot, 1), (Copy, 1), (Batch, 1)]).without_record(),
        RecordScenario::new("solo-old-disk", 3, &[(Snapshot, 1), (OldDisk, 1), (Entry, 1), (Read, 1)]),
        RecordScenario::new("solo-memory-copy", 2, &[(Snapshot, 1), (MemoryCopy, 1), (Entry, 1), (Read, 1)]),
    ]
}

/// Returns the scenarios that take seconds to minutes each.
pub fn list_long_record_scenarios() -> Vec<RecordScenario> {
    vec![
        RecordScenario::new("solo-copy", 3, &[(Snapshot, 1), (Copy, 1), (Entry, 1), (Read, 1)]),
        RecordScenario::new("solo-memory-copies", 3, &[(Snapshot, 1), (MemoryCopy, 1), (Entry, 2)]),
        RecordScenario::new(
            "solo-late-replies",
            3,
            &[(Snapshot, 1), (OldMemory, 1), (Entry, 1), (Read, 1), (CallTimeout, 1)],
        ),
        RecordScenario::new("failed-writes", 5, &[(CallTimeout, 3), (Restart, 1), (Batch, 1)]),
        RecordScenario::new("stale-cache", 3, &[(CachedReply, 3), (CallTimeout, 1), (Batch, 1)]),
        RecordScenario::new(
            "proxy-and-old-store",
            3,
            &[(CachedReply, 1), (StoreBackup, 1), (StoreRestore, 1), (Batch, 1)],
        ),
        RecordScenario::new("many-restarts", 4, &[(Restart, 3), (CallTimeout, 1), (Batch, 1)]),
        RecordScenario::new("copy-restarts", 3, &[(Snapshot, 1), (Copy, 1), (Restart, 1), (Batch, 1)]),
        RecordScenario::new("copy-takeovers", 4, &[(Snapshot, 1), (Copy, 1), (Batch, 1)]),
        RecordScenario::new("old-disks", 4, &[(Snapshot, 2), (OldDisk, 2), (Batch, 1)]),
        RecordScenario::new(
            "old-disk-and-store",
            3,
            &[(Snapshot, 1), (OldDisk, 1), (StoreBackup, 1), (StoreRestore, 1), (Batch, 1)],
        ),
        RecordScenario::new(
            "copy-and-old-store",
            3,
            &[(Snapshot, 1), (Copy, 1), (StoreBackup, 1), (StoreRestore, 1), (Batch, 1)],
        ),
        RecordScenario::new("copy-and-new-store", 2, &[(Snapshot, 1), (Copy, 1), (NewStore, 1), (Batch, 1)]),
    ]
}
