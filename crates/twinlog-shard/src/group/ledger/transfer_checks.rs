//! What the decision of a transfer, and its reply, ask of the ledger.

use twinlog_proto::v1::{self as api, CreditState};
use twinlog_state_machine::{Append, CommandHeader, Evaluation, Rows, Transaction, Transfer};

use super::leader::OutboxLimits;
use crate::channels::NodeChannels;
use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    /// Fails if the channel of one of the credits of `transfer` is full (X9).
    pub(in crate::group) fn check_outbox_capacity(
        &self,
        context: &mut ShardContext,
        transfer: &Transfer<'_>,
    ) -> Result<(), api::Error> {
        let (Some(ledger), Some(leader)) = (&self.ledger, &self.leader_state) else { return Ok(()) };
        let peer_percent =
            if self.has_lost_peer() { 0 } else { self.get_peer_report(context).extension.follower_outbox_percent };
        let limits = OutboxLimits {
            max_credits_per_channel: context.config.max_credits_per_channel,
            max_node_bytes: NodeChannels::get_max_outbox_bytes(&context.storage),
            peer_percent: peer_percent as usize,
            lacks_disk_space: context.storage.lacks_space_for_outboxes(),
        };
        let get_unix_ms = || context.clock.estimate_unix_ms(context.now);
        let result =
            ledger.check_outbox_capacity((leader.state.get_ledger(), &context.channels), limits, get_unix_ms, transfer);
        context.counters.outbox_full_calls += u64::from(result.is_err());
        result.map_err(|error| error.with_header(self.create_header(context)))
    }

    /// Fails with a retryable error if restored holds that are past their original deadlines may be the only cause of
    /// the refusal of `append`, and starts their expiry.
    #[cold]
    pub(in crate::group) fn check_overdue_holds(
        &mut self,
        context: &mut ShardContext,
        append: &Append<'_>,
        evaluation: &Evaluation,
        transfer: Option<&(Transfer<'_>, Box<Rows>)>,
    ) -> Result<(), api::Error> {
        let Some(state) = self.leader_state.as_ref().map(|leader| &leader.state) else { return Ok(()) };
        let header = CommandHeader::new(context.get_format_version(), state.get_last_timestamp_ms());
        let transfer = transfer.map(|(transfer, rows)| (transfer, Transaction::new(self.id.0, state, rows, header)));
        let conflict = append.find_hold_conflict(evaluation, transfer);
        let Some(holds) = conflict.and_then(|conflict| state.get_ledger().select_overdue_holds(conflict)) else {
            return Ok(());
        };
        if let Some(ledger) = &mut self.ledger {
            ledger.request_expiry(|expiry| expiry.request_expiry(holds));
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
            ledger.report_overdue_hold(hold_id);
        }
    }

    /// Replaces the pending states of `reply` by those that acknowledgements have shown.
    pub(in crate::group) fn update_credit_states(&self, reply: &mut api::AppendReply) {
        let (Some(ledger), Some(leader)) = (&self.ledger, &self.leader_state) else { return };
        for (state, sequence) in reply.credit_states.iter_mut().zip(&reply.credit_sequences) {
            if *state == CreditState::Pending as i32 {
                let known_state = ledger.get_sender().find_credit_state(leader.state.get_ledger(), *sequence);
                *state = known_state.unwrap_or_default().into();
            }
        }
    }
}
