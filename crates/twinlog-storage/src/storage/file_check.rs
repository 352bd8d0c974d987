//! Finds files that are missing or too short, at the start and then in a loop, and starts their repair.
//!
//! The check only lists the directory, so it runs far more often than the scrub, which reads every byte.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use twinlog_consensus::GroupId;

use super::context::Context;
use super::scheduler::IoClass;
use super::timers::Timer;
use super::wal::Wal;
use crate::disk::layout::Layout;
use crate::disk::tail_format::TailFile;
use crate::disk::{Disk, ReadError, atomic_file, data_file, is_orphan, manifest, parse_file_number};
use crate::orphans::entry_search::LostEntries;
use crate::wal::writer::WalFileInfo;
use crate::wal::{self};
use crate::{DecodeError, JobClass, orphans};

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Added to the interval for each file, so that the check of a large directory takes about 1% of a CPU.
const INTERVAL_PER_FILE: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(super) struct FileChecker {
    /// `None` without orphaned files.
    orphaned_bytes: Option<u64>,
    /// The lack of space at the last deletion of orphaned files.
    has_deleted_without_space: Option<bool>,
    is_deleting_orphans: bool,
    /// The value of [`Wal::get_recreated_file_count`] when the last check started.
    recreated_wal_file_count: u64,
}

/// The files that storage relied on when a check started.
struct ExpectedFiles {
    layouts: Vec<(GroupId, Arc<Layout>)>,
    tail_files: Vec<TailFile>,
    wal_files: Vec<WalFileInfo>,
}

#[derive(Default)]
pub(super) struct CheckResult {
    file_count: u32,
    /// A file that a rewrite has replaced since the check started can be among them.
    unreadable_extents: Vec<(GroupId, ReadError)>,
    /// The size of each tail file that is missing or too short.
    defective_tail_files: BTreeMap<u64, u64>,
    defective_wal_numbers: Vec<u64>,
    is_manifest_defective: bool,
    orphaned_bytes: Option<u64>,
}

pub(super) enum FileCheckCompletion {
    Checked(io::Result<CheckResult>),
    OrphansDeleted(io::Result<()>),
}

impl FileChecker {
    /// Runs the first check. Blocks on I/O.
    pub fn check_files_now(&mut self, context: &mut Context, wal: &mut Wal) -> io::Result<()> {
        let findings = list_expected_files(context, wal).check(&context.disk)?;
        self.handle_findings(context, wal, findings);
        Ok(())
    }

    pub fn start_due_jobs(&mut self, context: &mut Context, wal: &Wal) {
        if !context.timers.has_expired(Timer::FileCheck) {
            return;
        }
        self.recreated_wal_file_count = wal.get_recreated_file_count();
        let expected_files = list_expected_files(context, wal);
        let check = move |disk: &Disk| FileCheckCompletion::Checked(expected_files.check(disk));
        context.jobs.start_job(JobClass::Background, "check files", check);
    }

    pub fn complete_job(&mut self, context: &mut Context, wal: &mut Wal, completion: FileCheckCompletion) {
        match completion {
            FileCheckCompletion::Checked(Ok(findings)) => self.handle_findings(context, wal, findings),
            FileCheckCompletion::Checked(Err(error)) if error.kind() == io::ErrorKind::NotFound => {
                context.stop_after_failure("listing the data directory", &error);
            }
            FileCheckCompletion::Checked(Err(error)) => {
                context.timers.ensure_started(Timer::FileCheck, MIN_CHECK_INTERVAL);
                context.report_write_error("the check of the data directory", &error);
            }
            FileCheckCompletion::OrphansDeleted(result) => {
                self.is_deleting_orphans = false;
                if let Err(error) = result {
                    self.has_deleted_without_space = None;
                    context.report_write_error("the deletion of orphaned files", &error);
                }
            }
        }
    }

    pub fn has_orphaned_files(&self) -> bool {
        self.orphaned_bytes.is_some()
    }

    pub fn get_orphaned_bytes(&self) -> u64 {
        self.orphaned_bytes.unwrap_or(0)
    }

    fn handle_findings(&mut self, context: &mut Context, wal: &mut Wal, findings: CheckResult) {
        context.timers.ensure_started(Timer::FileCheck, MIN_CHECK_INTERVAL + INTERVAL_PER_FILE * findings.file_count);
        self.orphaned_bytes = findings.orphaned_bytes;
        for (group_id, error) in findings.unreadable_extents {
            context.requests.report_read_errors(group_id, [error]);
        }
        context.requests.report_defective_tail_files(findings.defective_tail_files);
        if self.recreated_wal_file_count == wal.get_recreated_file_count() {
            findings.defective_wal_numbers.into_iter().for_each(|number| wal.replace_wal_file(context, number));
        }
        if findings.is_manifest_defective {
            tracing::error!("the manifest is missing or too short, and is written again");
            context.requests.request_urgent_manifest();
        }
    }

    /// Returns whether [`Self::delete_orphans`] may delete any file. A repeat does only once space has become short.
    pub fn can_delete_orphans(&self, lacks_space: bool) -> bool {
        self.has_orphaned_files() && !self.is_deleting_orphans && self.has_deleted_without_space < Some(lacks_space)
    }

    /// Deletes the orphaned files, unless they hold `lost_entries`.
    pub fn delete_orphans(&mut self, context: &mut Context, lost_entries: Vec<LostEntries>, lacks_space: bool) {
        tracing::info!("deleting the orphaned files of the data directory, unless they hold lost records");
        (self.has_deleted_without_space, self.is_deleting_orphans) = (Some(lacks_space), true);
        self.orphaned_bytes = None;
        context.timers.request_poll();
        context.jobs.start_paced_job(IoClass::StateSync, "delete orphaned files", move |disk| async move {
            FileCheckCompletion::OrphansDeleted(orphans::delete_orphans(disk, lost_entries, lacks_space).await)
        });
    }
}

fn list_expected_files(context: &Context, wal: &Wal) -> ExpectedFiles {
    let mut layouts = Vec::new();
    for log in context.replicas.get_logs() {
        layouts.push((log.get_group_id(), log.stored.layout.clone()));
        if let Some(staged) = &log.stored.staged {
            layouts.push((log.get_group_id(), Arc::new(staged.layout.clone())));
        }
    }
    let tail_files = context.replicas.tails.get_manifest().files.clone();
    ExpectedFiles { layouts, tail_files, wal_files: wal.iterate_files().collect() }
}

impl ExpectedFiles {
    fn check(self, disk: &Disk) -> io::Result<CheckResult> {
        let files = disk.file_system.list_files()?;
        let collect_sizes = |extension| -> BTreeMap<u64, u64> {
            files.iter().filter_map(|(name, size)| Some((parse_file_number(name, extension)?, *size))).collect()
        };
        let data_sizes = collect_sizes(data_file::FILE_EXTENSION);
        let wal_sizes = collect_sizes(wal::FILE_EXTENSION);
        let orphan_sizes = files.iter().filter(|(name, _)| is_orphan(name)).map(|(_, size)| *size);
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
                findings.unreadable_extents.push((*group_id, extent.describe_corruption(DecodeError(cause))));
            }
        }
        for TailFile { file_id, length } in self.tail_files {
            let size = data_sizes.get(&file_id).copied().unwrap_or(0);
            findings.defective_tail_files.extend((size < length).then_some((file_id, size)));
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
