//! Loads the parts of a ledger into the CPU's cache. Each step needs the memory of the one before.

use twinlog_consensus::{GroupId, MonotonicTime, prefetch_value};
use twinlog_state_machine::Delivery;

use crate::group::Group;

impl Group {
    /// Starts to load what [`Self::prefetch_ledger`] reads.
    #[inline]
    pub fn prefetch_ledger_pointers(&self) {
        prefetch_value(&self.ledger);
        prefetch_value(&self.leader_state);
        prefetch_value(&self.is_ready);
    }

    /// Starts to load what [`Self::advance_ledger`] needs.
    #[inline]
    pub fn prefetch_ledger(&self) {
        if let (Some(ledger), Some(leader)) = (self.ledger.as_deref(), &self.leader_state) {
            prefetch_value(ledger);
            prefetch_value(leader.state.get_ledger());
        }
    }

    /// Starts to load the newest credits, if one is pending. It follows [`Self::prefetch_ledger`].
    #[inline]
    pub fn prefetch_pending_credits(&self) {
        if let (Some(ledger), Some(leader)) = (&self.ledger, &self.leader_state)
            && ledger.get_sender().get_pending_count() > 0
        {
            leader.state.get_ledger().prefetch_last_credits();
        }
    }

    /// Loads the channel to `destination_group`. It follows [`Self::prefetch_ledger`].
    #[inline]
    pub fn prefetch_channel(&self, destination_group: GroupId) {
        self.ledger.as_ref().inspect(|ledger| ledger.get_sender().prefetch_channel(destination_group.0));
    }

    /// Starts to load the first delivery and the first acknowledgement. It follows [`Self::prefetch_ledger`].
    #[inline]
    pub fn prefetch_inbox(&self) {
        self.ledger.as_ref().inspect(|ledger| ledger.prefetch_inbox());
    }

    /// Loads the channel of the first delivery. It follows [`Self::prefetch_inbox`].
    #[inline]
    pub fn prefetch_inbox_channel(&self) {
        self.ledger.as_ref().inspect(|ledger| ledger.prefetch_inbox_channel());
    }

    /// Iterates over the deliveries whose keys the next step may look up.
    pub fn iterate_inbox(&self, now: MonotonicTime) -> impl Iterator<Item = &Delivery> {
        self.ledger.iter().filter(move |ledger| ledger.may_log_inbox(now)).flat_map(|ledger| ledger.iterate_inbox())
    }
}
