//! Ends the acceptance of a loss whose records have returned, from a node or in a restore (X22).
//!
//! The operator has refunded the holds among them, so the leader first closes those without returning their amounts.

use std::ops::Range;

use bytes::Bytes;
use twinlog_state_machine::ScanScope;
use twinlog_storage::{ReadId, ReadLimits, ScanPage, ScanPosition, ScanQuery, StorageError};

use super::leader::WriteOffScan;
use crate::context::ShardContext;
use crate::group::Group;

const PAGE_LIMITS: ReadLimits = ReadLimits { max_records: 1024, max_bytes: 1 << 20 };

impl Group {
    /// Starts to withdraw one acceptance whose records are restored or replaced, so that it hides no later loss of those offsets.
    pub(in crate::group) fn withdraw_obsolete_acceptance(&mut self, context: &mut ShardContext) {
        let Some(offsets) = self.find_obsolete_acceptance(context) else { return };
        match &self.ledger {
            Some(ledger) if ledger.has_write_off_scan() => {}
            _ if self.leader_state.as_ref().is_some_and(|leader| leader.state.has_ledger()) => {
                self.start_write_off_page(context, offsets.start, offsets)
            }
            _ => self.log_withdrawal(context, &offsets),
        }
    }

    fn find_obsolete_acceptance(&self, context: &ShardContext) -> Option<Range<u64>> {
        let is_obsolete = |accepted: &&Range<u64>| {
            let lost = [context.storage.list_lost_offsets(self.id), context.storage.list_lost_key_offsets(self.id)];
            !lost.iter().flatten().any(|lost| lost.start < accepted.end && accepted.start < lost.end)
        };
        let leader = self.leader_state.as_ref().filter(|_| !self.is_locked_for_restore())?;
        leader.state.get_accepted_losses().iter().find(is_obsolete).cloned()
    }

    fn log_withdrawal(&mut self, context: &mut ShardContext, offsets: &Range<u64>) {
        let command = context.encoder.encode_loss_acceptance(offsets, false);
        self.append_untimed_command(context, command);
    }

    /// A failure leaves the rest to the next maintenance.
    fn start_write_off_page(&mut self, context: &mut ShardContext, next_offset: u64, offsets: Range<u64>) {
        let (end_offset, Some(ledger)) = (context.get_log(self.id).get_state().get_next_offset(), &mut self.ledger)
        else {
            return;
        };
        let query = ScanQuery {
            scope: ScanScope::Holds,
            key_prefix: Bytes::new(),
            allows_lost_keys: true,
            selects_only_balances: false,
            position: Some(ScanPosition { next_offset, end_offset, is_catching_up: false }),
            limits: PAGE_LIMITS,
        };
        if offsets.end <= end_offset
            && let Ok(read_id) = context.storage.scan_keys(self.id, query)
        {
            context.channels.add_lookup(read_id, self.id);
            ledger.await_write_off_scan(WriteOffScan { read_id, offsets });
        }
    }

    /// Withdraws the acceptance only after a search that has found no hold, and so after the commit of all write-offs.
    pub fn handle_write_off_page(
        &mut self,
        context: &mut ShardContext,
        read_id: ReadId,
        result: Result<ScanPage, StorageError>,
    ) {
        let obsolete_offsets = self.find_obsolete_acceptance(context);
        let (Some(ledger), Some(leader)) = (&mut self.ledger, &self.leader_state) else { return };
        let Some(scanned) = ledger.take_write_off_scan(read_id) else { return };
        let (Ok(page), Some(offsets)) = (result, obsolete_offsets.filter(|offsets| *offsets == scanned)) else {
            return;
        };
        let holds = Vec::from_iter(page.records.iter().filter_map(|record| leader.state.find_written_off_hold(record)));
        if !holds.is_empty() {
            tracing::warn!(
                group = self.id.0,
                ?offsets,
                hold_count = holds.len(),
                "closing restored holds without returning their amounts, because their loss was accepted"
            );
            ledger.request_expiry(|expiry| expiry.request_write_off(holds));
            self.mark_ready(context);
        } else if let Some(position) = page.next_position.filter(|position| position.next_offset < offsets.end) {
            self.start_write_off_page(context, position.next_offset, offsets);
        } else if self.can_serve_calls(context) {
            self.log_withdrawal(context, &offsets);
        }
    }
}
