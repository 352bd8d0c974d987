//! Decides when the remaining extents of mostly unused files are moved.
//!
//! Retention trims the groups of a shared file one after another, so the file is sparse for some seconds before it is
//! empty. Only a file that stays sparse is worth copying (`journal/retention-cost.md`).

use std::{collections::BTreeSet, mem, time::Duration};

use twinlog_consensus::{GroupId, MonotonicTime};

use crate::timer::Timer;

#[derive(Default)]
pub(super) struct SparseFiles {
    /// The sparse files of the last manifest, and the groups that have extents in them.
    file_ids: BTreeSet<u64>,
    group_ids: Vec<GroupId>,
    /// The files that were sparse when `timer` started.
    waiting_file_ids: BTreeSet<u64>,
    move_delay: Duration,
    pub timer: Timer,
    due_file_ids: BTreeSet<u64>,
    due_group_ids: Vec<GroupId>,
}

impl SparseFiles {
    /// Takes the sparse files of a new manifest.
    pub fn set_files(&mut self, file_ids: BTreeSet<u64>, group_ids: Vec<GroupId>, move_delay: Duration) {
        self.due_file_ids.retain(|file_id| file_ids.contains(file_id));
        (self.file_ids, self.group_ids, self.move_delay) = (file_ids, group_ids, move_delay);
        self.schedule_moves();
    }

    pub fn poll_timer(&mut self, now: MonotonicTime) {
        if self.timer.poll_expiry(now) {
            self.due_file_ids = &mem::take(&mut self.waiting_file_ids) & &self.file_ids;
            self.schedule_moves();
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

    fn schedule_moves(&mut self) {
        self.due_group_ids = if self.due_file_ids.is_empty() { Vec::new() } else { self.group_ids.clone() };
        if self.timer.is_stopped() && self.file_ids != self.due_file_ids {
            self.waiting_file_ids = self.file_ids.clone();
            self.timer.ensure_started(self.move_delay);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOVE_DELAY: Duration = Duration::from_secs(8);

    #[test]
    fn only_files_that_stay_sparse_become_due() {
        let (mut files, start) = (SparseFiles::default(), MonotonicTime(0));
        files.set_files([1, 2].into(), vec![GroupId(7)], MOVE_DELAY);
        files.poll_timer(start);
        files.set_files([2, 3].into(), vec![GroupId(8)], MOVE_DELAY);
        assert_eq!(files.take_due_group(), None);

        files.poll_timer(start + MOVE_DELAY);
        assert_eq!((files.get_due_file_ids().clone(), files.take_due_group()), ([2].into(), Some(GroupId(8))));

        files.poll_timer(start + MOVE_DELAY);
        files.poll_timer(start + MOVE_DELAY * 2);
        assert_eq!(files.get_due_file_ids(), &[2, 3].into());
        assert!(files.timer.is_stopped());
    }
}
