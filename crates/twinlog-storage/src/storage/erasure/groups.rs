//! Which groups a cycle of erasure covers, and how far each has come.

use std::{collections::BTreeMap, ops::Range};

use twinlog_consensus::GroupId;

use crate::{GroupLog, WriteSequence};

/// The rewrites of one group, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::storage) enum GroupStep {
    Segments,
    KeyRuns,
}

/// A replica at the start of a cycle.
struct Coverage {
    incarnation: WriteSequence,
    offsets: Range<u64>,
}

impl Coverage {
    fn includes(&self, log: &GroupLog, offsets: &Range<u64>) -> bool {
        self.incarnation == log.incarnation && self.offsets.start >= offsets.start && self.offsets.end >= offsets.end
    }
}

#[derive(Default)]
pub(in crate::storage) struct GroupProgress {
    erased: BTreeMap<GroupId, Coverage>,
    in_cycle: BTreeMap<GroupId, Coverage>,
    steps: BTreeMap<GroupId, GroupStep>,
    has_omitted_group: bool,
}

impl GroupProgress {
    pub(super) fn is_erased(&self, log: &GroupLog, offsets: &Range<u64>) -> bool {
        let may_have_staged_records = offsets.start > 0 && log.stored.staged.is_some();
        !may_have_staged_records
            && self.erased.get(&log.get_group_id()).is_some_and(|coverage| coverage.includes(log, offsets))
    }

    pub(super) fn is_in_cycle(&self, log: &GroupLog, offsets: &Range<u64>) -> bool {
        self.in_cycle.get(&log.get_group_id()).is_some_and(|coverage| coverage.includes(log, offsets))
    }

    /// Starts a cycle for those of `logs` that have changed since their last one.
    pub(super) fn start_cycle<'a>(&mut self, logs: impl Iterator<Item = &'a GroupLog>) {
        self.in_cycle.clear();
        self.has_omitted_group = false;
        for log in logs {
            let offsets = log.get_state().get_start_offset()..log.get_state().get_next_offset();
            if !self.is_erased(log, &offsets) {
                self.in_cycle.insert(log.get_group_id(), Coverage { incarnation: log.incarnation, offsets });
            }
        }
    }

    /// Returns the groups that have trimmed records, whose first step is due from now on.
    pub(super) fn start_rewrites(&mut self) -> impl Iterator<Item = GroupId> {
        let trimmed_groups = self.in_cycle.iter().filter(|(_, coverage)| coverage.offsets.start > 0);
        self.steps = trimmed_groups.map(|(group_id, _)| (*group_id, GroupStep::Segments)).collect();
        self.steps.keys().copied()
    }

    pub fn get_step(&self, group_id: GroupId) -> Option<GroupStep> {
        self.steps.get(&group_id).copied()
    }

    pub(super) fn has_rewrites(&self) -> bool {
        !self.steps.is_empty()
    }

    /// Records that a rewrite has done the work of `step`. That counts only if it is the group's current step.
    pub fn finish_step(&mut self, group_id: GroupId, step: GroupStep) {
        match self.get_step(group_id).filter(|current| *current == step) {
            Some(GroupStep::Segments) => self.steps.insert(group_id, GroupStep::KeyRuns),
            Some(GroupStep::KeyRuns) => self.steps.remove(&group_id),
            None => None,
        };
    }

    /// Treats the group as never erased, and leaves it out of the running cycle.
    pub fn forget_group(&mut self, group_id: GroupId) {
        self.erased.remove(&group_id);
        self.steps.remove(&group_id);
        self.has_omitted_group |= self.in_cycle.remove(&group_id).is_some();
    }

    /// Returns false if the cycle has left out a group.
    pub(super) fn finish_cycle(&mut self) -> bool {
        self.erased.append(&mut self.in_cycle);
        !self.has_omitted_group
    }
}
