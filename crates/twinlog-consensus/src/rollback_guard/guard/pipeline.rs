//! Writes of the record that overlap, so that an entry waits for one round trip instead of two.
//!
//! Each names the value of its predecessor as its condition. So a write succeeds only if all earlier ones of its
//! *pipeline* have, and only one copy of a process can continue a value. See `journal/pipelined-record.md`.

use std::time::Duration;

use super::{Proposal, RollbackGuard};
use crate::{MonotonicTime, NodeRecord, RecordContext, RecordRequest, RecordStamp};

/// The most by which `unix_ms` differs among the writes that are in flight together.
const MAX_PIPELINE_SPAN_MS: u64 = 50;

impl RollbackGuard {
    /// Sends a durable stamp behind the write in flight, and saves the next one, as far as either is due.
    pub(super) fn extend_pipeline(&mut self, context: &mut RecordContext) {
        let is_within_span = |record: &NodeRecord| record.unix_ms.abs_diff(context.unix_ms) <= MAX_PIPELINE_SPAN_MS;
        if let Some(predecessor) = self.find_pipeline_end().cloned()
            && let Some(Proposal { stamp, is_durable: true }) = self.proposal
            && stamp.counter == predecessor.stamp.counter + 1
            && self.pipelined_records.iter().all(is_within_span)
        {
            self.proposal = None;
            let previous_counter = predecessor.stamp.counter;
            let record = NodeRecord { stamp, previous_counter, unix_ms: context.unix_ms, ..predecessor.clone() };
            self.record_sent_write(&record);
            self.send_request(context, RecordRequest::PipelinedWrite { predecessor, record });
        }
        if self.get_pipelined_proposal_time().is_some_and(|time| context.now >= time) {
            self.propose_stamp(context);
        }
    }

    /// Returns when a request needs a stamp behind the write in flight.
    pub(super) fn get_pipelined_proposal_time(&self) -> Option<MonotonicTime> {
        let last_counter = self.find_pipeline_end()?.stamp.counter;
        let is_due = self.proposal.is_none()
            && last_counter == self.get_highest_counter()
            && self.requests.min_pipelined_counter > last_counter;
        let pacing = match self.pipelined_records.len() {
            ..2 => Duration::ZERO,
            _ => self.typical_round_trip / self.config.limits.max_writes_in_flight,
        };
        is_due.then(|| self.last_proposal_at + pacing.max(self.config.call_spacing))
    }

    /// Lets `record` have a successor, unless it skips the counter of an abandoned write. Such a record shows a restore of
    /// the store by its `previous_counter`, which a successor would overwrite.
    pub(super) fn record_sent_write(&mut self, record: &NodeRecord) {
        let is_consecutive = record.previous_counter + 1 == record.stamp.counter;
        if is_consecutive && self.config.limits.max_writes_in_flight > 1 && self.owns_record() {
            self.pipelined_records.push(record.clone());
        }
    }

    /// Returns the stamps of the unconfirmed writes that must have landed before the own `record`, oldest first.
    pub(super) fn list_predecessor_stamps(&self, record: &NodeRecord) -> Vec<RecordStamp> {
        let predecessors = self.pipelined_records.iter().filter(|sent| sent.stamp.counter <= record.previous_counter);
        predecessors.map(|sent| sent.stamp).collect()
    }

    /// Returns whether a process that has ended can have left the writes of both records in flight.
    pub(super) fn may_share_pipeline(&self, earlier: &NodeRecord, later: &NodeRecord) -> bool {
        earlier.boot_id == later.boot_id
            && later.stamp.counter - earlier.stamp.counter < self.config.limits.max_writes_in_flight.into()
            && earlier.unix_ms.abs_diff(later.unix_ms) <= MAX_PIPELINE_SPAN_MS
    }

    /// Returns the last write in flight, if another may follow it.
    fn find_pipeline_end(&self) -> Option<&NodeRecord> {
        let may_extend = self.call.is_some_and(|call| !call.is_read)
            && self.pipelined_records.len() < self.config.limits.max_writes_in_flight as usize
            && self.is_observation_current
            && self.owns_record()
            && !self.is_store_slow()
            && !self.is_stopping;
        self.pipelined_records.last().filter(|_| may_extend)
    }
}
