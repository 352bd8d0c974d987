//! Logs the expiry of holds (X19).

use std::task::Poll;

use twinlog_proto::v1 as api;
use twinlog_state_machine::{Append, CommandHeader, Evaluation, Rows, Transaction, Transfer};

use crate::context::ShardContext;
use crate::group::Group;
use crate::group::admission::WriteClass;

/// An entry is admitted before its size is known, so it must be small beside the space that a full disk has left.
const MAX_TIMER_COUNT_ON_FULL_DISK: u64 = 16;

impl Group {
    /// Handles one batch of due timers. The commit of its entry starts the next.
    pub(super) fn expire_holds(&mut self, context: &mut ShardContext) {
        if !self.ledger.as_ref().is_some_and(|ledger| ledger.is_expiry_due) {
            return;
        }
        let can_log = self.can_serve_calls(context)
            && !context.clock.is_time_unknown()
            && !context.clock.awaits_confirmation()
            && !self.is_time_stopped(context);
        // Open holds get their new deadlines without waiting for the next maintenance.
        let has_holds =
            self.leader_state.as_ref().is_some_and(|leader| leader.state.get_ledger().get_open_hold_count() > 0);
        if can_log && has_holds && self.get_group_time(context).step_ms != 0 {
            self.log_due_time_mark(context);
        }
        let hold_time_ms = self.get_group_time(context).get_time_before_step_ms();
        let is_due = (self.ledger.as_ref().zip(self.leader_state.as_ref()))
            .is_some_and(|(ledger, leader)| ledger.expiry.is_due(leader.state.get_ledger(), hold_time_ms));
        // A late expiry is safe, because a capture checks the deadline.
        let can_log = can_log && (!is_due || self.admit_write(context, WriteClass::HoldExpiry).is_ok());
        let has_full_disk = is_due && self.has_full_replica(context);
        let (Some(ledger), Some(leader)) = (self.ledger.as_deref_mut(), &mut self.leader_state) else { return };
        if !can_log {
            return ledger.expiry_lookup.cancel_lookup();
        }
        if !ledger.expiry_lookup.is_started() {
            ledger.is_expiry_due = is_due;
            if !ledger.is_expiry_due || ledger.timer_index > self.replica.get_commit_index() {
                return;
            }
            ledger.expiry.start_batch(leader.state.get_ledger(), hold_time_ms);
            if has_full_disk {
                ledger.expiry.shorten_batch(MAX_TIMER_COUNT_ON_FULL_DISK);
            }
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

    /// Fails with a retryable error if restored holds that are past their original deadlines may be the only cause of
    /// the refusal of `append`, and starts their expiry.
    #[cold]
    pub(in crate::group) fn check_overdue_holds<'a>(
        &mut self,
        context: &mut ShardContext,
        append: &Append<'a>,
        evaluation: &Evaluation,
        transfer: Option<&(Transfer<'a>, Box<Rows>)>,
    ) -> Result<(), api::Error> {
        let Some(state) = self.leader_state.as_ref().map(|leader| &leader.state) else { return Ok(()) };
        let header = CommandHeader::new(context.get_format_version(), state.get_last_timestamp_ms());
        let transfer = transfer.map(|(transfer, rows)| (transfer, Transaction::new(self.id.0, state, rows, header)));
        let conflict = append.find_hold_conflict(evaluation, transfer);
        let Some(holds) = conflict.and_then(|conflict| state.get_ledger().select_overdue_holds(conflict)) else {
            return Ok(());
        };
        if let Some(ledger) = &mut self.ledger {
            ledger.expiry.request_expiry(holds);
            ledger.is_expiry_due = true;
        }
        self.mark_ready(context);
        let message = format!(
            "group {} first expires the restored holds that block this request and are past their original deadlines",
            self.id
        );
        Err(api::Error::not_applied(api::ErrorCode::Overloaded, message).with_header(self.create_header(context)))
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
