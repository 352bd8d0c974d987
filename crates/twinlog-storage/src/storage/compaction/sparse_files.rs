//! Decides when the remaining extents of mostly unused files are moved.
//!
//! Retention trims the groups of a shared file one after another, so the file is sparse for some seconds before it is
//! empty. Only a file that stays sparse is worth copying (`journal/storage/retention-cost.md`).

use std::{collections::BTreeSet, mem, time::Duration};

use twinlog_consensus::GroupId;

use crate::storage::timers::{Timer, Timers};

#[derive(Default)]
pub(super) struct SparseFiles {
    /// The sparse files of the last manifest, and the groups that have extents in them.
    file_ids: BTreeSet<u64>,
    group_ids: Vec<GroupId>,
    /// The files that were sparse when the timer started.
    waiting_file_ids: BTreeSet<u64>,
    move_delay: Duration,
    due_file_ids: BTreeSet<u64>,
    due_group_ids: Vec<GroupId>,
}

impl SparseFiles {
    /// Takes the sparse files of a new manifest.
    pub fn set_files(
        &mut self,
        timers: &mut Timers,
        file_ids: BTreeSet<u64>,
        group_ids: Vec<GroupId>,
        move_delay: Duration,
    ) {
        self.due_file_ids.retain(|file_id| file_ids.contains(file_id));
        (self.file_ids, self.group_ids, self.move_delay) = (file_ids, group_ids, move_delay);
        self.schedule_moves(timers);
    }

    pub fn poll_timer(&mut self, timers: &mut Timers) {
        if timers.has_expired(Timer::SparseFiles) {
            self.due_file_ids = &mem::take(&mut self.waiting_file_ids) & &self.file_ids;
            self.schedule_moves(timers);
        }
    }

    /// Returns the files whose extents should be moved now.
    pub fn get_due_file_ids(&self) -> &BTreeSet<u64> {
        &self.due_file_ids
    }

    /// Returns the next group that may have extents in those files.
    pub fn take_due_group(&mut self) -> Option<GroupId> {
        self.due_group_ids.pop()
    }

    fn schedule_moves(&mut self, timers: &mut Timers) {
        self.due_group_ids = if self.due_file_ids.is_empty() { Vec::new() } else { self.group_ids.clone() };
        if !timers.is_running(Timer::SparseFiles) && self.file_ids != self.due_file_ids {
            self.waiting_file_ids = self.file_ids.clone();
            timers.ensure_started(Timer::SparseFiles, self.move_delay);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOVE_DELAY: Duration = Duration::from_secs(8);

    #[test]
    fn only_files_that_stay_sparse_become_due() {
        let (mut files, timers, start) =
            (SparseFiles::default(), &mut Timers::default(), twinlog_core::MonotonicTime(0));
        files.set_files(timers, [1, 2].into(), vec![GroupId(7)], MOVE_DELAY);
        timers.start_poll(start);
        files.poll_timer(timers);
        files.set_files(timers, [2, 3].into(), vec![GroupId(8)], MOVE_DELAY);
        assert_eq!(files.take_due_group(), None);

        timers.start_poll(start + MOVE_DELAY);
        files.poll_timer(timers);
        assert_eq!((files.get_due_file_ids().clone(), files.take_due_group()), ([2].into(), Some(GroupId(8))));

        timers.start_poll(start + MOVE_DELAY);
        files.poll_timer(timers);
        timers.start_poll(start + MOVE_DELAY * 2);
        files.poll_timer(timers);
        assert_eq!(files.get_due_file_ids(), &[2, 3].into());
        assert!(!timers.is_running(Timer::SparseFiles));
    }
}
