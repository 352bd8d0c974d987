//! The groups of this node's leaders that have paid or received a credit on copies in this rack alone.

use std::collections::BTreeMap;

use twinlog_consensus::{GroupId, LogIndex};

/// Orders the events on one node after which the other rack may lack an exposed debit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ChangeNumber(u64);

/// The state of one group.
#[derive(Clone, Copy, Default)]
#[cfg_attr(test, derive(PartialEq, Eq, Hash))]
pub(crate) struct Exposure {
    /// The credits of the debits up to this index may have been logged while the other rack lacked those debits.
    pub debit_index: LogIndex,
    /// Whether the log has a credit whose debit the other rack may lack. A follower there then holds what it receives.
    pub has_credits: bool,
    debits_exposed_at: ChangeNumber,
    credits_exposed_at: ChangeNumber,
    /// The size of the entries that the followers hold in memory.
    held_bytes: u64,
}

#[derive(Default)]
#[cfg_attr(test, derive(Clone, PartialEq, Eq, Hash))]
pub(crate) struct Exposures {
    groups: BTreeMap<GroupId, Exposure>,
    last_change: ChangeNumber,
    held_bytes: u64,
}

impl Exposures {
    #[inline]
    pub fn get_exposure(&self, group_id: GroupId) -> Option<Exposure> {
        self.groups.get(&group_id).copied()
    }

    pub fn list_exposures(&self) -> impl Iterator<Item = (GroupId, Exposure)> {
        self.groups.iter().map(|(group_id, exposure)| (*group_id, *exposure))
    }

    pub fn record_debits(&mut self, group_id: GroupId, last_index: LogIndex) {
        if self.get_exposure(group_id).is_none_or(|exposure| exposure.debit_index < last_index) {
            self.last_change.0 += 1;
            let exposure = self.groups.entry(group_id).or_default();
            (exposure.debit_index, exposure.debits_exposed_at) = (last_index, self.last_change);
        }
    }

    pub fn abandon_debits(&mut self, group_id: GroupId) {
        self.groups.entry(group_id).and_modify(|exposure| exposure.debit_index = LogIndex(0));
    }

    pub fn record_credit(&mut self, group_id: GroupId) {
        self.last_change.0 += 1;
        let exposure = self.groups.entry(group_id).or_default();
        (exposure.has_credits, exposure.credits_exposed_at) = (true, self.last_change);
    }

    pub fn get_held_bytes(&self) -> u64 {
        self.held_bytes
    }

    pub fn add_held_bytes(&mut self, group_id: GroupId, byte_count: u64) {
        if let Some(exposure) = self.groups.get_mut(&group_id) {
            exposure.held_bytes += byte_count;
            self.held_bytes += byte_count;
        }
    }

    /// Records that a follower of `group_id` may no longer hold what it was sent.
    pub fn record_lost_stream(&mut self, group_id: GroupId) {
        if let Some(exposure) = self.groups.get_mut(&group_id) {
            self.held_bytes -= std::mem::take(&mut exposure.held_bytes);
            self.last_change.0 += 1;
        }
    }

    pub fn remove_group(&mut self, group_id: GroupId) {
        self.held_bytes -= self.groups.remove(&group_id).map_or(0, |exposure| exposure.held_bytes);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub(super) fn get_last_change(&self) -> ChangeNumber {
        self.last_change
    }

    /// Forgets the credits that were exposed up to `change`, and returns the groups that had any. Debits that `are_marked` stay until
    /// their follower has applied them, because the release may not have reached it when a later round counts on them.
    pub(super) fn clear_groups(&mut self, change: ChangeNumber, are_marked: bool) -> Vec<GroupId> {
        let mut group_ids = Vec::new();
        self.groups.retain(|group_id, exposure| {
            group_ids.extend(exposure.has_credits.then_some(*group_id));
            if exposure.credits_exposed_at <= change {
                exposure.has_credits = false;
                self.held_bytes -= std::mem::take(&mut exposure.held_bytes);
            }
            exposure.has_credits
                || exposure.debits_exposed_at > change
                || (are_marked && exposure.debit_index > LogIndex(0))
        });
        group_ids
    }
}
