//! The calls on the node's record for which replies of its holder wait (T9).

use std::collections::VecDeque;

use twinlog_consensus::{MonotonicTime, RecordPurpose, RecordRound, TailKey, WriteRequestId};

use crate::witness::WitnessDriver;

/// A peer gets its reply this fraction of a record period after the write. If this process is a clone, the original has
/// read its record by then, and a survivor that runs has fenced with another holder.
const TAIL_FAILOVER_DELAY_DIVISOR: u32 = 2;

/// Each queue is in the order of completion.
#[derive(Default)]
pub(super) struct RecordCallQueue {
    new_calls: Vec<(TailKey, RecordPurpose)>,
    reads: VecDeque<(RecordRound, TailKey)>,
    writes: VecDeque<(WriteRequestId, TailKey, RecordPurpose)>,
    delayed_tail_failovers: VecDeque<(MonotonicTime, TailKey)>,
}

impl RecordCallQueue {
    pub fn push_call(&mut self, key: TailKey, purpose: RecordPurpose) {
        self.new_calls.push((key, purpose));
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.delayed_tail_failovers.front().map(|(due_at, _)| *due_at)
    }

    /// Requests the new calls from `witness`, and returns one that has completed.
    pub fn poll_completed_call(
        &mut self,
        now: MonotonicTime,
        witness: &mut WitnessDriver,
    ) -> Option<(TailKey, RecordPurpose)> {
        for (key, purpose) in self.new_calls.drain(..) {
            if purpose == RecordPurpose::ReadRound {
                self.reads.push_back((witness.request_record_read(), key));
                continue;
            }
            let request_id = witness.request_record_write(now);
            // Background commands repeat, and no client waits for them.
            if purpose != RecordPurpose::BackgroundCommand {
                witness.get_waits_mut().expedite_write(request_id);
            }
            self.writes.push_back((request_id, key, purpose));
        }
        let guard = witness.get_rollback_guard();
        while let Some((_, key, purpose)) = self.writes.pop_front_if(|write| guard.is_write_confirmed(write.0)) {
            if purpose != RecordPurpose::TailFailover {
                return Some((key, purpose));
            }
            let delay = witness.get_rollback_driver().get_period() / TAIL_FAILOVER_DELAY_DIVISOR;
            self.delayed_tail_failovers.push_back((now + delay, key));
        }
        if let Some((_, key)) = self.reads.pop_front_if(|read| read.0 <= guard.get_confirmed_round()) {
            return Some((key, RecordPurpose::ReadRound));
        }
        self.delayed_tail_failovers
            .pop_front_if(|tail_failover| tail_failover.0 <= now)
            .map(|(_, key)| (key, RecordPurpose::TailFailover))
    }
}
