//! Keeps trims away from the records that a repair of the channels may need (X20).

use twinlog_consensus::{ReadRound, ReadStatus, ReplicaId};
use twinlog_core::ClusterVersion;
use twinlog_state_machine::{Acknowledgement, Cursor};

use crate::calls::EntryLocation;
use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    /// Keeps the records from `offset` on until a later sweep has ended. Returns `None` if the replica accepts no command.
    pub(in crate::group) fn hold_trims_for_repair(&mut self, context: &mut ShardContext, offset: u64) -> Option<()> {
        if self.leader_state.as_ref()?.state.get_cursors().find_repair_offset().is_none_or(|held| offset < held) {
            let cursor = Cursor { offset, generation: self.get_generation(context).0, is_holding: true };
            self.log_repair_cursor(context, Some(cursor))?;
        }
        context.channels.trim_holds.insert(self.id, (self.replica.get_epoch().term, context.now.monotonic));
        Some(())
    }

    fn log_repair_cursor(&mut self, context: &mut ShardContext, cursor: Option<Cursor>) -> Option<()> {
        let command = context.encoder.encode_cursor_change(Cursor::REPAIR_NAME, cursor);
        self.append_untimed_command(context, command).map(drop)
    }

    /// Keeps the whole log of a leader with transfers, because a forced recovery may have lost any record of a channel.
    pub fn hold_trims_after_recovery(&mut self, context: &mut ShardContext) {
        if let Some(leader) = self.leader_state.as_ref().filter(|leader| leader.state.has_ledger())
            && context.get_format_version() >= ClusterVersion::V6
        {
            self.hold_trims_for_repair(context, leader.state.get_start_offset());
        }
    }

    /// Does the same once in a new leader, if the group may have had none at a forced recovery: no repair has logged a
    /// generation fence since, and no sweep of this node has ended.
    pub(in crate::group) fn hold_trims_after_election(&mut self, context: &mut ShardContext) {
        if self.ledger.as_ref().is_some_and(|ledger| ledger.may_have_missed_recovery) && self.can_serve_calls(context) {
            self.ledger.iter_mut().for_each(|ledger| ledger.may_have_missed_recovery = false);
            let channels = &context.channels;
            if self
                .leader_state
                .as_ref()
                .is_some_and(|leader| leader.state.get_min_generation_sum() < channels.generation_sum)
                && !channels.sweep.has_ended_sweep_after(channels.recovery_seen_at)
            {
                self.hold_trims_after_recovery(context);
            }
        }
    }

    /// Keeps the debits of an `acknowledgement` that relies on a tail. The settlement copies those that are trimmed
    /// already. On a full disk the acknowledgement then counts as one of a single copy, so that the outbox keeps them.
    pub fn hold_acknowledged_debits(&mut self, context: &mut ShardContext, acknowledgement: &mut Acknowledgement) {
        let Some(state) = self.leader_state.as_ref().map(|leader| &leader.state) else { return };
        let (ledger, sequence) = (state.get_ledger(), acknowledgement.first_sequence);
        acknowledgement.relies_on_tail &= context.get_format_version() >= ClusterVersion::V6;
        if ledger.find_credit(sequence).is_some() && acknowledgement.relies_on_tail {
            // One cursor then serves all pending credits, in whichever order they are acknowledged.
            let offset = ledger.get_outbox()[0].sequence.max(state.get_start_offset());
            acknowledgement.has_two_copies &= (offset <= sequence || !context.storage.get_pressure().is_disk_full)
                && self.can_serve_calls(context)
                && self.hold_trims_for_repair(context, offset).is_some();
        }
    }

    /// Deletes the cursor of a leader after a sweep that has started since its last use, or requests such a sweep.
    pub fn release_trim_hold(&mut self, context: &mut ShardContext) {
        if self.leader_state.as_ref().is_none_or(|leader| leader.state.get_cursors().find_repair_offset().is_none()) {
            context.channels.trim_holds.remove(&self.id);
            return;
        }
        // An earlier leader may have used the cursor until this one was elected.
        let new_use = (self.replica.get_epoch().term, context.now.monotonic);
        let last_use = context.channels.trim_holds.entry(self.id).or_insert(new_use);
        if last_use.0 != new_use.0 {
            *last_use = new_use;
        }
        if context.channels.sweep.has_ended_sweep_after(last_use.1) && self.can_serve_calls(context) {
            self.log_repair_cursor(context, None);
        } else if self.is_paired_and_checked(context) {
            context.channels.sweep.start_sweep(context.now.monotonic, context.metadata.groups.len() as u32);
        }
    }

    /// Returns whether the loss of one rack would take both replicas, and leave another group. The pair then counts like a tail.
    pub(in crate::group) fn is_pair_in_one_rack(&self, context: &ShardContext) -> bool {
        let spans_racks = |peer: ReplicaId| context.metadata.spans_racks(&[context.get_node_id().0, peer.node_id.0]);
        context.channels.has_group_in_both_racks && self.replica.get_peer().is_some_and(|peer| !spans_racks(peer))
    }

    /// Returns whether this replica leads, both racks have all committed entries, and no repair is due.
    fn is_paired_and_checked(&self, context: &ShardContext) -> bool {
        let entry = EntryLocation { is_new: true, ..self.replica.get_commit_index().into() };
        self.leader_state.is_some()
            && !self.is_solo()
            && !self.is_pair_in_one_rack(context)
            && !self.is_locked_for_restore()
            && self.get_replication_state(context).has_two_copies(entry)
            && self.find_recovery_mark(context).is_none_or(|mark| mark.checked)
    }

    /// Starts the proof of leadership for the probe of a sweep, unless the group cannot pass it now.
    pub fn start_probe(&mut self, context: &mut ShardContext) -> Option<ReadRound> {
        let round = self.is_paired_and_checked(context).then(|| self.replica.start_read().ok())??;
        self.mark_ready(context);
        Some(round)
    }

    /// Returns whether the group passes the probe of `round`, or `None` while the proof is pending.
    pub fn poll_probe(&self, context: &ShardContext, round: ReadRound) -> Option<bool> {
        let (status, is_passed) = (self.replica.get_read_status(round), self.is_paired_and_checked(context));
        (status != ReadStatus::Pending || !is_passed).then_some(status == ReadStatus::Confirmed && is_passed)
    }
}
