//! The work that one part of storage requests from another, which does it at its next poll.

use std::collections::{BTreeMap, BTreeSet};

use twinlog_consensus::GroupId;

use crate::disk::ReadError;

/// The manifests of this process are numbered from 1.
#[derive(Default)]
pub(super) struct WorkRequests {
    /// True if the next manifest would differ from the last.
    is_manifest_requested: bool,
    is_manifest_immediate: bool,
    started_manifest_number: u64,
    /// The first manifest with all corruption and repairs. A crash before it undoes them, and only a read would notice.
    urgent_manifest_number: u64,
    is_checkpoint_requested: bool,
    /// The groups whose layout has changed since the compactor last examined them.
    rewrite_candidates: BTreeSet<GroupId>,
    /// Candidates are examined in a cycle, so that a busy group does not starve the others.
    next_candidate: GroupId,
    is_filter_update_requested: bool,
    is_wal_cleanup_requested: bool,
    read_errors: Vec<(GroupId, ReadError)>,
    /// The size of each tail file that is missing or too short.
    defective_tail_files: BTreeMap<u64, u64>,
}

impl WorkRequests {
    pub fn request_manifest(&mut self) {
        self.is_manifest_requested = true;
    }

    /// Requests a manifest without the longer interval, and returns its number.
    pub fn request_urgent_manifest(&mut self) -> u64 {
        (self.urgent_manifest_number, self.is_manifest_requested) = (self.started_manifest_number + 1, true);
        self.urgent_manifest_number
    }

    /// Requests a manifest without any interval.
    pub fn request_immediate_manifest(&mut self) {
        self.request_urgent_manifest();
        self.is_manifest_immediate = true;
    }

    pub fn is_manifest_requested(&self) -> bool {
        self.is_manifest_requested
    }

    pub fn is_manifest_immediate(&self) -> bool {
        self.is_manifest_immediate
    }

    pub fn get_urgent_manifest_number(&self) -> u64 {
        self.urgent_manifest_number
    }

    /// Ends the requests for a manifest, and returns the number of the one that meets them.
    pub fn start_manifest(&mut self) -> u64 {
        (self.is_manifest_requested, self.is_manifest_immediate) = (false, false);
        self.started_manifest_number += 1;
        self.started_manifest_number
    }

    pub fn is_checkpoint_requested(&self) -> bool {
        self.is_checkpoint_requested
    }

    pub fn set_checkpoint_requested(&mut self, is_requested: bool) {
        self.is_checkpoint_requested = is_requested;
    }

    /// Lets the compactor examine `group_ids`.
    pub fn add_rewrite_candidates(&mut self, group_ids: impl IntoIterator<Item = GroupId>) {
        self.rewrite_candidates.extend(group_ids);
    }

    pub fn find_rewrite_candidate(&self) -> Option<GroupId> {
        self.rewrite_candidates.range(self.next_candidate..).next().or(self.rewrite_candidates.first()).copied()
    }

    pub fn take_rewrite_candidate(&mut self) -> Option<GroupId> {
        let group_id = self.find_rewrite_candidate()?;
        self.next_candidate = GroupId(group_id.0.wrapping_add(1));
        self.rewrite_candidates.take(&group_id)
    }

    /// Has the memory of the key filters divided again, since runs may have changed.
    pub fn request_filter_update(&mut self) {
        self.is_filter_update_requested = true;
    }

    pub fn take_filter_update(&mut self) -> bool {
        std::mem::take(&mut self.is_filter_update_requested)
    }

    /// Has the unused WAL files deleted, although the disk is not full.
    pub fn request_wal_cleanup(&mut self) {
        self.is_wal_cleanup_requested = true;
    }

    pub fn take_wal_cleanup(&mut self) -> bool {
        std::mem::take(&mut self.is_wal_cleanup_requested)
    }

    /// Passes `errors` to the repair manager, as soon as the current completion is handled.
    pub fn report_read_errors(&mut self, group_id: GroupId, errors: impl IntoIterator<Item = ReadError>) {
        self.read_errors.extend(errors.into_iter().map(|error| (group_id, error)));
    }

    /// Has the tails examined that may have a part in one of the files, whose actual sizes are in `file_sizes`.
    pub fn report_defective_tail_files(&mut self, file_sizes: BTreeMap<u64, u64>) {
        self.defective_tail_files = file_sizes;
    }

    pub fn take_defective_tail_files(&mut self) -> BTreeMap<u64, u64> {
        std::mem::take(&mut self.defective_tail_files)
    }

    pub fn take_read_errors(&mut self) -> Vec<(GroupId, ReadError)> {
        std::mem::take(&mut self.read_errors)
    }
}
