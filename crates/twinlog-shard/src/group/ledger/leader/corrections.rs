//! Logs the corrections of a repair (X11).

use std::collections::VecDeque;
use std::task::Poll;

use twinlog_consensus::LogIndex;
use twinlog_proto::v1::{self as api, ChannelCorrection, ReconcileReply};
use twinlog_state_machine::{Correction, CreditReceiver, Rows};
use twinlog_storage::{ReadId, StorageError};

use super::{FlushMode, LeaderLog, LedgerLeader, RowLookup};
use crate::calls::{Call, Caller, KeyLookupResult, convert_storage_error};

#[derive(Default)]
pub(super) struct Corrections {
    /// The first waits for `lookup`.
    calls: VecDeque<Call<Box<ChannelCorrection>>>,
    lookup: RowLookup,
    /// Each with its entry and fingerprint, so that a resent correction does not conflict with its uncommitted first attempt.
    replies: Vec<(LogIndex, u128, ReconcileReply)>,
}

impl Corrections {
    pub fn into_callers(self) -> Vec<Caller> {
        self.calls.into_iter().map(|call| call.caller).collect()
    }

    fn apply_corrections(&mut self, log: &mut LeaderLog<'_>, receiver: &mut CreditReceiver) -> Option<()> {
        while let Some(call) = self.calls.pop_front() {
            let correction = Correction::new(&call.request);
            match log.poll_rows(&mut self.lookup, |_, visit| correction.visit_keys(visit)) {
                Poll::Pending => {
                    self.calls.push_front(call);
                    break;
                }
                Poll::Ready(Err(error)) => log.refuse_call(call.caller, convert_storage_error(error)),
                Poll::Ready(Ok(rows)) if rows.has_repairable_loss() => {
                    let detail = "the correction needs a lost record that another replica may restore".to_owned();
                    let error = StorageError::Damaged { group_id: log.get_group_id(), detail };
                    log.refuse_call(call.caller, convert_storage_error(error));
                }
                Poll::Ready(Ok(rows)) => {
                    let result = self.log_correction(log, receiver, &rows, &correction);
                    let is_accepted = result.is_some();
                    log.finish_reconciliation(call.caller, result);
                    is_accepted.then_some(())?;
                }
            }
        }
        Some(())
    }

    /// Logs `correction` unless it awaits its commit already.
    fn log_correction(
        &mut self,
        log: &mut LeaderLog<'_>,
        receiver: &mut CreditReceiver,
        rows: &Rows,
        correction: &Correction<'_>,
    ) -> Option<Result<ReconcileReply, api::Error>> {
        let fingerprint = correction.compute_fingerprint();
        self.replies.retain(|(index, ..)| *index > log.get_commit_index());
        if let Some((.., reply)) = self.replies.iter().find(|(_, other, _)| *other == fingerprint) {
            return Some(Ok(*reply));
        }
        let min_generation_sum = log.get_state().get_min_generation_sum();
        let fence_result = log.get_channels().check_generation_sum(min_generation_sum);
        if let Err(error) = fence_result.and_then(|()| correction.check_source_generation(log.get_metadata())) {
            return Some(Err(error));
        }
        let result = log.append_transaction(rows, FlushMode::Immediate, |transaction| {
            receiver.apply_correction(transaction, correction)
        })?;
        let result = result.map(|in_doubt_count| ReconcileReply { in_doubt_count, ..log.create_reconcile_reply() });
        Some(result.inspect(|reply| self.replies.push((log.get_last_index(), fingerprint, *reply))))
    }
}

impl LedgerLeader {
    pub(in crate::group::ledger) fn queue_correction(
        &mut self,
        log: &mut LeaderLog<'_>,
        call: Call<Box<ChannelCorrection>>,
    ) -> Option<()> {
        let corrections = self.corrections.get_or_insert_default();
        corrections.calls.push_back(call);
        corrections.apply_corrections(log, &mut self.receiver)
    }

    pub(super) fn handle_correction_lookup(
        &mut self,
        log: &mut LeaderLog<'_>,
        read_id: ReadId,
        result: KeyLookupResult,
    ) -> Option<()> {
        if let Some(corrections) =
            self.corrections.as_mut().filter(|corrections| corrections.lookup.awaits_read(read_id))
        {
            corrections.lookup.set_result(result);
            corrections.apply_corrections(log, &mut self.receiver)?;
        }
        Some(())
    }
}
