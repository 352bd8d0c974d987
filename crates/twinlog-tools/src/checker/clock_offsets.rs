//! Measures from a history how far the clocks of the nodes differ. A failover to a slower clock moves deadlines back.

use foldhash::HashMap;
use rayon::prelude::*;

use super::{HistoryIndex, OperationRef};
use crate::history::{GroupLog, LedgerEvent, LedgerRecord};

/// A leader logs no smaller step of its time.
pub(super) const MAX_IGNORED_STEP_MS: u64 = 50;
/// The fastest calls of two nodes can take this much more or less time to their timestamps.
const MAX_MEASUREMENT_ERROR_MS: u64 = 20;

/// By node ID, the lowest difference between the timestamp of a call and its start. That is the offset of the node's clock
/// plus a minimal delay, and a timestamp that a faster clock has left ahead does not change it.
#[derive(Default)]
pub(super) struct ClockOffsets(HashMap<u16, i64>);

impl ClockOffsets {
    pub fn measure_offsets(index: &HistoryIndex<'_>) -> Self {
        let measure_offset = |record: &LedgerRecord| {
            let call = find_stamped_call(index, record)?;
            let start_ms = call.get_widened_interval().start / 1000;
            Some((call.operation.node_id, record.timestamp_ms.wrapping_sub(start_ms).cast_signed()))
        };
        let measure_group = |log: &GroupLog| Self::default().add_offsets(log.ledger.iter().filter_map(measure_offset));
        index.history.groups.par_iter().map(measure_group).reduce(Self::default, |sum, other| sum.add_offsets(other.0))
    }

    fn add_offsets(mut self, offsets_ms: impl IntoIterator<Item = (u16, i64)>) -> Self {
        for (node_id, offset_ms) in offsets_ms {
            self.0.entry(node_id).and_modify(|min_ms| *min_ms = offset_ms.min(*min_ms)).or_insert(offset_ms);
        }
        self
    }

    /// Returns the largest step back that a failover between `node_ids` can log. It is 0 if their clocks agree.
    pub fn compute_max_step_back_ms(&self, node_ids: impl Iterator<Item = u16>) -> u64 {
        let offsets_ms = node_ids.filter_map(|node_id| self.0.get(&node_id));
        let (min_ms, max_ms) =
            offsets_ms.fold((i64::MAX, i64::MIN), |(min_ms, max_ms), ms| (min_ms.min(*ms), max_ms.max(*ms)));
        let step_ms = u64::try_from(max_ms.saturating_sub(min_ms)).unwrap_or(0) + MAX_MEASUREMENT_ERROR_MS;
        if step_ms > MAX_IGNORED_STEP_MS { step_ms } else { 0 }
    }
}

/// Returns the call whose receipt is `record`, if the node that has answered it has also stamped it.
pub(super) fn find_stamped_call<'a>(index: &HistoryIndex<'a>, record: &LedgerRecord) -> Option<OperationRef<'a>> {
    let LedgerEvent::Receipt(id) = record.event else { return None };
    index.find_writer(id).filter(|call| call.operation.outcome.is_success() && !call.operation.is_deduplicated)
}
