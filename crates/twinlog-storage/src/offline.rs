//! Reads the data directory of a stopped node, without changing it.

use std::{ops::ControlFlow, sync::Arc};

use twinlog_consensus::{Entry, GroupId, LogIndex};

use crate::disk::layout::Layout;
use crate::disk::manifest::ArchivedReplica;
use crate::disk::node_file::NodeFile;
use crate::disk::segment::Scan;
use crate::disk::{Disk, ReadError};
use crate::recovery::{RecoveredDirectory, recover_directory};
use crate::tails::TailContents;
use crate::{DiskStatus, GroupLog, OpenError, SharedFileSystem, StorageConfig, StorageError};

const TAIL_READ_BYTES: u64 = 1 << 20;

/// The replicas and the tails of a stopped node.
pub struct OfflineReader {
    directory: RecoveredDirectory,
}

impl OfflineReader {
    /// Reads the manifest and the WAL. The entries behind corruption in the WAL count as a group's last archived replica.
    pub fn open(file_system: SharedFileSystem) -> Result<Self, OpenError> {
        let node_file = NodeFile::read(file_system.clone())?.ok_or(OpenError::NotFormatted)?;
        let mut directory = recover_directory(file_system, StorageConfig::new_for_offline_use(), node_file, None)?;
        for (group_id, detached) in directory.replicas.get_detached_entries().clone() {
            let mut detached = Arc::unwrap_or_clone(detached);
            if let Ok(log) = directory.replicas.get_log(group_id) {
                detached.fragments.retain(|fragment| !log.get_summary().contains(fragment.get_last_position()));
            }
            directory.replicas.archive_detached_entries(group_id, &detached);
        }
        Ok(Self { directory })
    }

    /// Returns the groups that have a replica, in ascending order.
    pub fn list_group_ids(&self) -> Vec<GroupId> {
        self.directory.replicas.list_group_ids()
    }

    /// Returns the bounds and the state of a replica.
    pub fn get_log(&self, group_id: GroupId) -> Result<&GroupLog, StorageError> {
        self.directory.replicas.get_log(group_id)
    }

    /// Returns whether the replica has lost writes that its peer has not restored yet, as far as the disk shows.
    pub fn has_lost_writes(&self, group_id: GroupId) -> bool {
        self.get_log(group_id).is_ok_and(|log| log.disk_status == DiskStatus::RolledBack)
    }

    /// Visits a replica's entries from `first_index`. Below [`GroupLog::get_first_index`] they hold
    /// only the records that have outlived a trim.
    pub fn visit_entries(
        &self,
        group_id: GroupId,
        first_index: LogIndex,
        visit: impl FnMut(&Entry) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        let log = self.get_log(group_id)?;
        let later_entries = log.memtable.get_entries_after(LogIndex(0));
        visit_log(&self.directory.disk, group_id, &log.stored.layout, later_entries, first_index, visit)
    }

    /// Returns the number of the group's archived replicas (R12) and tails.
    pub fn count_quarantined_replicas(&self, group_id: GroupId) -> usize {
        self.iterate_archives(group_id).count() + self.list_tails(group_id).len()
    }

    fn iterate_archives(&self, group_id: GroupId) -> impl Iterator<Item = &Arc<ArchivedReplica>> {
        self.directory.replicas.get_archives().iter().filter(move |replica| replica.group_id == group_id)
    }

    fn list_tails(&self, group_id: GroupId) -> Vec<TailContents> {
        let table = &self.directory.replicas.tails;
        let tails = table.list_keys(group_id).into_iter().filter_map(|key| table.get_contents(key));
        tails.filter(|tail| tail.stored.has_command_entries()).collect()
    }

    /// Visits the entries of an archived replica from `first_index`. The group's oldest one has `replica_index` 0, and its
    /// tails follow the last. It skips the corrupt entries of a tail, and fails after the others.
    pub fn visit_quarantined_entries(
        &self,
        group_id: GroupId,
        replica_index: usize,
        first_index: LogIndex,
        visit: impl FnMut(&Entry) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        let disk = &self.directory.disk;
        if let Some(replica) = self.iterate_archives(group_id).nth(replica_index) {
            return visit_log(disk, group_id, &replica.layout, replica.entries.iter(), first_index, visit);
        }
        let tail = self.list_tails(group_id).into_iter().nth(replica_index - self.iterate_archives(group_id).count());
        visit_tail(disk, tail.ok_or(StorageError::UnknownGroup(group_id))?, first_index, visit)
            .map_err(|detail| StorageError::Damaged { group_id, detail })
    }
}

fn visit_tail(
    disk: &Disk,
    mut tail: TailContents,
    first_index: LogIndex,
    mut visit: impl FnMut(&Entry) -> ControlFlow<()>,
) -> Result<(), String> {
    let (mut index, last_index) =
        (first_index.max(tail.stored.base.index.get_next()), tail.stored.get_last_position().index);
    let mut corrupt_ranges = Vec::new();
    while index <= last_index {
        let entries =
            tail.read_intact_entries(disk, index..=last_index, TAIL_READ_BYTES).map_err(|error| error.to_string())?;
        let intact_index = entries.first().map_or(last_index.get_next(), |entry| entry.index);
        corrupt_ranges.extend((index < intact_index).then_some(index.0..intact_index.0));
        if entries.iter().try_for_each(&mut visit).is_break() {
            break;
        }
        index = entries.last().map_or(last_index, |entry| entry.index).get_next();
    }
    if corrupt_ranges.is_empty() {
        Ok(())
    } else {
        Err(format!("the tail's entries with the indexes {corrupt_ranges:?} are corrupt"))
    }
}

fn visit_log<'a>(
    disk: &Disk,
    group_id: GroupId,
    layout: &Layout,
    later_entries: impl Iterator<Item = &'a Entry>,
    first_index: LogIndex,
    mut visit: impl FnMut(&Entry) -> ControlFlow<()>,
) -> Result<(), StorageError> {
    let mut flow = ControlFlow::Continue(());
    Scan::new_from_index(first_index)
        .visit_entries(disk, &layout.segments, |entry| {
            flow = visit(&entry);
            Ok(flow)
        })
        .map_err(|error: ReadError| StorageError::Damaged { group_id, detail: error.to_string() })?;
    if flow.is_continue() {
        let _ = later_entries.filter(|entry| entry.index >= first_index).try_for_each(visit);
    }
    Ok(())
}
