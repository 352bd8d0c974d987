//! The steps with which a scripted test runs a backup without faults, and reads its snapshots.

use twinlog_backup::Catalog;
use twinlog_state_machine::AppliedState;

use super::{BackupCheck, SimulatedBackup, convert_error, replay::ReplayedGroup};
use crate::{Simulation, Violation, clock::convert_to_unix_ms};

/// On one copy each page waits for the witness, so smaller pages would not carry the entries of a load of transfers.
const MIN_CONTINUOUS_PAGE_BYTES: u32 = 1365;

impl Simulation {
    /// Returns the true time.
    pub fn get_unix_ms(&self) -> u64 {
        convert_to_unix_ms(self.now)
    }

    /// Creates the backup, and starts one copier that runs until the next [`Self::run_backup_once`].
    pub fn start_continuous_backup(&mut self) -> Result<(), Violation> {
        self.start_backup(Default::default());
        self.create_backup()?;
        if let Some(state) = &mut self.backup {
            state.options.page_bytes = state.options.page_bytes.max(MIN_CONTINUOUS_PAGE_BYTES);
        }
        self.end_backup_faults()
    }

    /// Makes the backup call a learner last, like a client that remembers the leader. A retry for each page of a group whose
    /// primary is being rebuilt makes the backup slower than the load.
    pub fn skip_learners_in_backup(&mut self) {
        self.backup.as_mut().expect("the backup has started").skips_learners = true;
    }

    /// Runs `twinlog backup run --once`. The first call creates the backup.
    pub fn run_backup_once(&mut self) -> Result<(), Violation> {
        if self.backup.is_none() {
            self.start_continuous_backup()?;
        }
        self.run_single_copier()?.map(drop).map_err(convert_error)
    }

    pub fn get_backup_cursor_name(&self) -> String {
        self.get_backup().backup.get_cursor_name()
    }

    pub fn load_backup_catalog(&self) -> Result<Catalog, Violation> {
        let SimulatedBackup { runtime, backup, .. } = self.get_backup();
        runtime.block_on(backup.load_catalog()).map_err(convert_error)
    }

    /// Returns the time of the snapshot that a restore to `requested_time` uses.
    pub fn resolve_restore_time(&self, requested_time: u64) -> Result<u64, Violation> {
        let (SimulatedBackup { runtime, backup, .. }, catalog) = (self.get_backup(), self.load_backup_catalog()?);
        runtime.block_on(backup.resolve_requested_time(&catalog, requested_time)).map_err(convert_error)
    }

    /// Returns whether a restore to `requested_time` continues an unfinished one to `snapshot_time`.
    pub fn is_same_snapshot(&self, snapshot_time: u64, requested_time: u64) -> Result<bool, Violation> {
        let SimulatedBackup { runtime, backup, .. } = self.get_backup();
        runtime.block_on(backup.is_same_snapshot(snapshot_time, requested_time)).map_err(convert_error)
    }

    /// Returns the state of each group after a restore of `logical_time`, or of the latest snapshot. That must equal
    /// the committed log.
    pub fn restore_states(&mut self, logical_time: Option<u64>) -> Result<Vec<AppliedState>, Violation> {
        let catalog = self.load_backup_catalog()?;
        let latest_time = catalog.get_restorable_times().last().map_or(0, |range| *range.end());
        let SimulatedBackup { runtime, backup, .. } = self.backup.as_deref().expect("the backup has started");
        let mut check = BackupCheck {
            backup,
            checker: &self.checker,
            allows_lost_records: self.config.allows_lost_records,
            statistics: &mut self.statistics,
        };
        let snapshot = check.check_snapshot(&catalog, logical_time.unwrap_or(latest_time), logical_time.is_none());
        let groups = runtime.block_on(snapshot).map_err(convert_error)?.groups;
        let restore_group = |(backup, _): &_| Ok(ReplayedGroup::from_backup(backup)?.get_state().clone());
        groups.iter().map(restore_group).collect::<anyhow::Result<_>>().map_err(convert_error)
    }

    fn get_backup(&self) -> &SimulatedBackup {
        self.backup.as_ref().expect("the backup has started")
    }
}
