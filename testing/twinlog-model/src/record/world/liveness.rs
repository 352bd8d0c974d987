//! After the faults end, a rolled-back store is revoked, and the remaining process can act on its registers again.

use twinlog_consensus::{InactiveReason, RegisterTrust};

use super::{RecordAction, RecordWorld};

/// Enough for a read, a conflict with a late write, and a write that succeeds.
const ROUND_COUNT: usize = 6;

impl RecordWorld {
    /// Checks that either machine recovers if the operator stops the other.
    pub fn check_liveness(&self) -> Result<(), String> {
        if let [Some(machine), None] = &self.machines
            && machine.writer.get_inactive_reason() == Some(InactiveReason::Duplicate)
            && !self.was_store_restored
        {
            return Err("false alarm: the only process yields to the late writes of its predecessor".into());
        }
        (0..2).filter(|index| self.machines[*index].is_some()).try_for_each(|index| self.clone().check_recovery(index))
    }

    /// Lets the process do what is due, and completes its writes and all calls.
    pub(super) fn run_round(&mut self, index: usize) -> Result<(), String> {
        self.apply_action(RecordAction::StartDueWork(index))?;
        self.complete_calls()?;
        self.apply_action(RecordAction::Flush(index))
    }

    fn complete_calls(&mut self) -> Result<(), String> {
        let mut actions = Vec::new();
        while !self.calls.is_empty() {
            actions.clear();
            self.list_actions(&mut actions);
            self.apply_action(actions[0])?;
        }
        Ok(())
    }

    fn run_rounds(&mut self, index: usize) -> Result<(), String> {
        self.apply_action(RecordAction::UpdateMetadata(index))?;
        self.complete_calls()?;
        // A process that was resumed from a snapshot waits for a reply that went to the original.
        self.apply_action(RecordAction::TimeOutCall(index))?;
        if self.get_machine(index).writer.get_inactive_reason() == Some(InactiveReason::Duplicate) {
            self.apply_action(RecordAction::Restart { machine: index, has_marker: true, kept_write_count: 0 })?;
        }
        (0..ROUND_COUNT).try_for_each(|_| self.run_round(index))
    }

    fn check_recovery(mut self, index: usize) -> Result<(), String> {
        self.replace_machine(1 - index, None);
        self.run_rounds(index)?;
        self.run_rounds(index)?;
        let store = self.stores.last().ok_or("there is no store")?.clone();
        if store.is_revoked {
            self.apply_action(RecordAction::RebuildStore)?;
            self.run_rounds(index)?;
        } else if self.get_machine(index).get_cached_disk().history.detects_rollback(&store) {
            return Err("liveness: the rolled-back store is not revoked".into());
        }
        self.apply_action(RecordAction::SendBatch(index))?;
        self.apply_action(RecordAction::ExecuteCall(0))?;
        match self.deliver_reply(0)? {
            Some(RegisterTrust::Trusted) => Ok(()),
            trust => Err(format!("liveness: the last process gets {trust:?}: {:?}", self.get_machine(index).writer)),
        }
    }
}
