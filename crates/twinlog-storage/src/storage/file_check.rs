//! Finds files that are missing or too short, at the start and then in a loop, and starts their repair.
//!
//! The check only lists the directory, so it runs far more often than the scrub, which reads every byte.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use twinlog_consensus::GroupId;

use super::Storage;
use super::scheduler::IoClass;
use crate::disk::entry_search::LostEntries;
use crate::disk::{Disk, ReadError, atomic_file, data_file, layout::Layout, manifest, orphans, parse_file_number};
use crate::timer::Timer;
use crate::wal::{self, writer::WalFileInfo};
use crate::{DecodeError, JobClass};

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Added to the interval for each file, so that the check of a large directory takes about 1% of a CPU.
const INTERVAL_PER_FILE: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(super) struct FileCheck {
    /// Stopped while a check runs.
    timer: Timer,
    /// `None` without orphaned files.
    orphaned_bytes: Option<u64>,
    /// The lack of space at the last deletion of orphaned files.
    has_deleted_without_space: Option<bool>,
    is_deleting_orphans: bool,
    /// Set if a WAL file that the running check expects is being created anew.
    has_outdated_wal_files: bool,
}

/// The files that storage relied on when a check started.
struct ExpectedFiles {
    layouts: Vec<(GroupId, Arc<Layout>)>,
    wal_files: Vec<WalFileInfo>,
}

#[derive(Default)]
struct CheckResult {
    file_count: u32,
    /// A file that a rewrite has replaced since the check started can be among them.
    unreadable_extents: Vec<(GroupId, ReadError)>,
    defective_wal_numbers: Vec<u64>,
    is_manifest_defective: bool,
    orphaned_bytes: Option<u64>,
}

impl FileCheck {
    pub fn get_timer(&self) -> &Timer {
        &self.timer
    }

    /// Leaves the WAL files to the next check.
    pub fn discard_wal_findings(&mut self) {
        self.has_outdated_wal_files = true;
    }
}

impl Storage {
    /// Runs the first check. Blocks on I/O.
    pub(super) fn check_files_now(&mut self) -> io::Result<()> {
        let findings = self.list_expected_files().check(&self.disk)?;
        self.handle_findings(findings);
        Ok(())
    }

    pub(super) fn poll_file_check(&mut self) {
        if !self.file_check.timer.poll_expiry(self.now) {
            return;
        }
        self.file_check.has_outdated_wal_files = false;
        let expected_files = self.list_expected_files();
        let check = move |disk: &Disk| expected_files.check(disk);
        self.start_job(JobClass::Background, "check files", check, |storage, result| match result {
            Ok(findings) => storage.handle_findings(findings),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                storage.stop_after_failure("listing the data directory", &error);
            }
            Err(error) => {
                storage.file_check.timer.ensure_started(MIN_CHECK_INTERVAL);
                storage.report_write_error("the check of the data directory", &error);
            }
        });
    }

    /// Returns whether the directory holds the files of an earlier one that had lost its manifest or its node file.
    pub fn has_orphaned_files(&self) -> bool {
        self.file_check.orphaned_bytes.is_some()
    }

    /// Returns the size of those files at the last check.
    pub fn get_orphaned_bytes(&self) -> u64 {
        self.file_check.orphaned_bytes.unwrap_or(0)
    }

    /// Returns whether [`Self::delete_orphaned_files`] may delete any. A repeat does only once space has become short.
    pub fn has_deletable_orphans(&self) -> bool {
        self.has_orphaned_files()
            && !self.file_check.is_deleting_orphans
            && self.file_check.has_deleted_without_space < Some(self.lacks_space())
    }

    /// Returns whether the disk is full, or has had no space for a snapshot.
    pub fn lacks_space(&self) -> bool {
        self.space.is_full() || self.count_replicas_without_space() > 0
    }

    /// Returns the entries that the replica has given up, if any.
    pub fn get_lost_entries(&self, group_id: GroupId) -> Option<LostEntries> {
        let log = self.get_log(group_id)?;
        LostEntries::new(&log.stored.layout.losses, log.get_summary())
    }

    /// Records the result of [`Self::get_lost_entries`] on the group's leader.
    pub fn record_leader_losses(&mut self, group_id: GroupId, lost_entries: Option<LostEntries>) {
        match lost_entries {
            Some(lost_entries) => self.transfers.offered_losses.insert(group_id, lost_entries),
            None => self.transfers.offered_losses.remove(&group_id),
        };
    }

    /// Deletes the orphaned files, unless they hold entries that a group has lost. After a failure, the next check finds them.
    pub fn delete_orphaned_files(&mut self) {
        if !self.has_deletable_orphans() {
            return;
        }
        let own_losses = self.replicas.get_logs().filter_map(|log| self.get_lost_entries(log.get_group_id()));
        let lost_entries: Vec<_> = own_losses.chain(self.transfers.offered_losses.values().cloned()).collect();
        let lacks_space = self.lacks_space();
        tracing::info!("deleting the orphaned files of the data directory, unless they hold lost records");
        (self.file_check.has_deleted_without_space, self.file_check.is_deleting_orphans) = (Some(lacks_space), true);
        self.file_check.orphaned_bytes = None;
        self.needs_poll = true;
        let delete = move |disk| orphans::delete_orphans(disk, lost_entries, lacks_space);
        self.start_paced_job(IoClass::Transfer, "delete orphaned files", delete, |storage, result| {
            storage.file_check.is_deleting_orphans = false;
            if let Err(error) = result {
                storage.file_check.has_deleted_without_space = None;
                storage.report_write_error("the deletion of orphaned files", &error);
            }
        });
    }

    fn list_expected_files(&self) -> ExpectedFiles {
        let mut layouts = Vec::new();
        for log in self.replicas.get_logs() {
            layouts.push((log.get_group_id(), log.stored.layout.clone()));
            if let Some(staged) = &log.stored.staged {
                layouts.push((log.get_group_id(), Arc::new(staged.layout.clone())));
            }
        }
        ExpectedFiles { layouts, wal_files: self.wal.iterate_files().collect() }
    }

    fn handle_findings(&mut self, findings: CheckResult) {
        self.file_check.timer.ensure_started(MIN_CHECK_INTERVAL + INTERVAL_PER_FILE * findings.file_count);
        self.file_check.orphaned_bytes = findings.orphaned_bytes;
        for (group_id, error) in &findings.unreadable_extents {
            self.report_read_error(*group_id, error);
        }
        if !self.file_check.has_outdated_wal_files {
            findings.defective_wal_numbers.into_iter().for_each(|number| self.replace_wal_file(number));
        }
        if findings.is_manifest_defective {
            tracing::error!("the manifest is missing or too short, and is written again");
            self.publisher.request_urgent_manifest();
        }
    }
}

impl ExpectedFiles {
    fn check(self, disk: &Disk) -> io::Result<CheckResult> {
        let files = disk.file_system.list_files()?;
        let collect_sizes = |extension| -> BTreeMap<u64, u64> {
            files.iter().filter_map(|(name, size)| Some((parse_file_number(name, extension)?, *size))).collect()
        };
        let data_sizes = collect_sizes(data_file::FILE_EXTENSION);
        let wal_sizes = collect_sizes(wal::FILE_EXTENSION);
        let orphan_sizes = files.iter().filter(|(name, _)| orphans::is_orphan(name)).map(|(_, size)| *size);
        let mut findings = CheckResult {
            file_count: files.len() as u32,
            orphaned_bytes: orphan_sizes.reduce(u64::saturating_add),
            ..CheckResult::default()
        };
        for (group_id, layout) in &self.layouts {
            for extent in layout.get_extents() {
                let cause = match data_sizes.get(&extent.file_id) {
                    None => "the file is missing",
                    Some(size) if *size < extent.position + extent.length => "the file is too short",
                    Some(_) => continue,
                };
                findings.unreadable_extents.push((*group_id, extent.describe_damage(DecodeError(cause))));
            }
        }
        for file in self.wal_files {
            if wal_sizes.get(&file.number).is_none_or(|size| *size < file.size) {
                findings.defective_wal_numbers.push(file.number);
            }
        }
        // A replaced manifest is emptied, so a handle that was opened just before the rename can show a short file.
        let is_manifest_complete = || {
            let has_base = disk.manifest_base.is_file_complete(&*disk.file_system)?;
            io::Result::Ok(has_base && atomic_file::has_complete_size(&*disk.file_system, manifest::FILE_NAME)?)
        };
        findings.is_manifest_defective = !is_manifest_complete()? && !is_manifest_complete()?;
        if let Err(error) = disk.node_file.restore_if_incomplete() {
            tracing::warn!(%error, "the check or the repair of the node file failed and will be tried again");
        }
        Ok(findings)
    }
}
