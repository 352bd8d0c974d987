//! Logs the expiry of holds (X19).

use std::task::Poll;

use twinlog_state_machine::AppliedState;

use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    /// Handles one batch of due timers. The commit of its entry starts the next.
    pub(super) fn expire_holds(&mut self, context: &mut ShardContext) {
        if !self.ledger.as_ref().is_some_and(|ledger| ledger.is_expiry_due) {
            return;
        }
        let can_log = self.can_serve_calls(context);
        let (Some(ledger), Some(leader)) = (self.ledger.as_deref_mut(), &mut self.leader_state) else { return };
        if !can_log {
            return ledger.expiry_lookup.cancel_lookup();
        }
        if !ledger.expiry_lookup.is_started() {
            let hold_time_ms = context.get_hold_time_ms(&leader.state);
            ledger.is_expiry_due = ledger.expiry.is_due(leader.state.get_ledger(), hold_time_ms);
            if !ledger.is_expiry_due || ledger.timer_index > self.replica.get_commit_index() {
                return;
            }
            ledger.expiry.start_batch(leader.state.get_ledger(), hold_time_ms);
        }
        let expiry = &ledger.expiry;
        match ledger
            .expiry_lookup
            .poll_rows(context, (self.id, &self.replica), leader, |rows, visit| expiry.visit_keys(rows, visit))
        {
            Poll::Pending => {}
            Poll::Ready(Err(_)) => ledger.is_expiry_due = false,
            Poll::Ready(Ok(rows)) => {
                self.log_transaction(context, &rows, |ledger, _, transaction| {
                    ledger.is_expiry_due = ledger.expiry.apply_batch(transaction);
                });
                self.record_timer_entry();
            }
        }
    }

    pub(in crate::group) fn report_overdue_hold(&mut self, hold_id: &[u8]) {
        if let Some(ledger) = &mut self.ledger {
            ledger.expiry.report_overdue_hold(hold_id);
        }
    }

    pub(super) fn record_timer_entry(&mut self) {
        if let Some(ledger) = &mut self.ledger {
            ledger.timer_index = self.replica.get_log().get_last_index();
        }
    }
}

impl ShardContext {
    /// Returns the time by which the holds of `state` expire. Unlike a timestamp, it follows a confirmed time back.
    pub(in crate::group) fn get_hold_time_ms(&self, state: &AppliedState) -> u64 {
        let unix_ms = self.clock.estimate_unix_ms(self.now);
        let min_time_ms = state.get_ledger().get_min_hold_time_ms(state.get_last_timestamp_ms());
        let is_step_back = self.clock.has_confirmed_origin() && unix_ms + self.clock.get_age_error_ms() < min_time_ms;
        if is_step_back { unix_ms } else { unix_ms.max(min_time_ms) }
    }
}
