//! Sends transfers and holds, and captures or voids the holds later.

use std::collections::VecDeque;

use super::{LoadContext, RecordingClient, Submitter, generator::PlannedTransfer, recorder::CallTime};
use crate::transfer::{RESOLUTION_DELAY_US, TransferAction, TransferCall, choose_resolution};

/// A capture or a void, and its scheduled time.
pub(super) struct Resolution {
    scheduled_us: u64,
    call: TransferCall,
    value_bytes: u32,
}

impl<S: Submitter> RecordingClient<S> {
    /// Returns what follows, for a hold that is not left to expire.
    pub(super) fn submit_transfer(
        &self,
        context: &LoadContext,
        client_index: u32,
        group: u32,
        transfer: PlannedTransfer,
        time: CallTime,
    ) -> Option<Resolution> {
        let PlannedTransfer { action, payer, payee, value_bytes, is_offered, is_repeat } = transfer;
        let pool = &context.transfer_repeat_pool;
        if is_repeat && let Some((call, value_bytes)) = pool.draw_call(time.start_us, client_index, &mut rand::rng()) {
            self.submit_transfer_call(context, time, call, value_bytes);
            return None;
        }
        let call = TransferCall { id: self.lock_recorder().get_next_record_id(), action, group, payer, payee };
        self.submit_transfer_call(context, time, call, value_bytes);
        if is_offered {
            pool.add_call(time.start_us, client_index, (call, value_bytes));
        }
        let action =
            choose_resolution(context.plan.workload.seed, call.id).filter(|_| action == TransferAction::Hold)?;
        Some(Resolution {
            scheduled_us: time.scheduled_us + RESOLUTION_DELAY_US,
            call: TransferCall { action, ..call },
            value_bytes,
        })
    }

    /// Sends those of `resolutions` that are due at `time`, unless their hold is not acknowledged.
    pub(super) fn submit_due_resolutions(
        &self,
        context: &LoadContext,
        resolutions: &mut VecDeque<Resolution>,
        time: CallTime,
    ) {
        while let Some(Resolution { call, value_bytes, .. }) =
            resolutions.pop_front_if(|resolution| resolution.scheduled_us <= time.scheduled_us)
        {
            if self.lock_recorder().stream.operations[call.id.get_operation_index()].outcome.is_success() {
                let call = TransferCall { id: self.lock_recorder().get_next_record_id(), ..call };
                self.submit_transfer_call(context, time, call, value_bytes);
            }
        }
    }

    fn submit_transfer_call(&self, context: &LoadContext, time: CallTime, call: TransferCall, value_bytes: u32) {
        let call =
            self.lock_recorder().start_transfer_call(time, call, context.key_space.find_group(call.payee), value_bytes);
        self.submit_call(call, |_| {});
    }
}
