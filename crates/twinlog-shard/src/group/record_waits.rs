//! Makes the entries of a solo leader wait for the node's record (R9, T2).

use std::mem;

use twinlog_consensus::CommitMode;

use super::Group;
use crate::context::ShardContext;

impl Group {
    pub fn is_solo(&self) -> bool {
        self.replica.get_commit_mode() == Some(CommitMode::Solo)
    }

    /// Requests the write of the record and the probe that commit a solo leader's new entries.
    pub fn request_record_calls(&mut self, context: &mut ShardContext) {
        if let Some(position) = self.replica.get_unrecorded_position()
            && mem::replace(&mut self.record_requested_position, position) != position
        {
            let waits = context.witness.get_waits_mut();
            match self.replica.get_holder() {
                Some(_) => waits.request_epoch_write(self.get_handle(), position),
                None => waits.request_write(self.get_handle(), position),
            }
        }
        if let Some(position) = self.replica.get_unprobed_position()
            && self.needs_probe(context)
            && mem::replace(&mut self.probe_requested_position, position) != position
        {
            context.witness.get_waits_mut().request_probe(self.get_handle(), position);
        }
    }

    /// The echoes of a bypassed peer admit calls while the witness is silent, so their probes would queue without a bound.
    fn needs_probe(&self, context: &mut ShardContext) -> bool {
        !self.replica.is_bypassing_peer() || (!self.relies_on_echoes(context) && self.require_witness_capacity(context))
    }

    /// Returns whether the leader may log a call. Otherwise the group is resumed after the next confirmation or acknowledgement.
    pub fn check_record_progress(&self, context: &mut ShardContext) -> bool {
        if !self.is_solo() {
            return true;
        }
        if self.replica.is_bypassing_peer() && self.is_bypassed_peer_lagging(context) {
            return false;
        }
        self.find_bypassed_peer(context).is_some() || self.require_witness_capacity(context)
    }

    fn require_witness_capacity(&self, context: &mut ShardContext) -> bool {
        let (now, memory_budget_bytes) = (context.now.monotonic, context.storage.get_memory_budget_bytes());
        context.witness.require_capacity(now, memory_budget_bytes, self.id)
    }
}
