//! Finds the holds whose deadline has passed, and voids them (X19).

use std::collections::BTreeMap;

use twinlog_proto::limits::MAX_APPEND_RECORDS;

use super::rows::Rows;
use super::transaction::Transaction;
use crate::applied_state::TimerQueue;
use crate::{LedgerState, RowKey, SystemRecord, TimerRef};

/// A timer takes up to three records: its tombstone, that of its hold, and the balance.
const MAX_BATCH_TIMER_COUNT: u64 = MAX_APPEND_RECORDS as u64 / 4;
/// The delay of the next attempt to read a hold that corruption has destroyed.
const UNREADABLE_HOLD_DELAY_MS: u64 = 1 << 16;

/// What the last lookup has shown about a queue of timers.
#[derive(Clone, Copy)]
struct QueueHint {
    /// No timer of the queue is due earlier.
    min_due_ms: u64,
    /// How many timers the next batch reads.
    timer_count: u64,
}

impl Default for QueueHint {
    fn default() -> Self {
        Self { min_due_ms: 0, timer_count: 2 }
    }
}

/// One leader's progress through the timers of its holds. It reads only the first rows of each queue.
#[derive(Default)]
pub struct HoldExpiry {
    /// By the delay of the queue.
    hints: BTreeMap<u64, QueueHint>,
    /// The timers of the current batch.
    batch: Vec<TimerQueue>,
    /// The timestamp at the start of that batch.
    batch_time_ms: u64,
    /// A hold that a request has found open after its deadline. Corruption may have destroyed its timer.
    overdue_hold_id: Option<Box<[u8]>>,
}

impl HoldExpiry {
    fn get_hint(&self, queue: &TimerQueue) -> QueueHint {
        self.hints.get(&queue.delay_ms).copied().unwrap_or_default()
    }

    /// Returns the earliest timestamp at which a timer can be due, or `None` if the group has no timer.
    pub fn find_next_due_ms(&self, ledger: &LedgerState) -> Option<u64> {
        let due_times_ms = ledger.get_timer_queues().iter().map(|queue| self.get_hint(queue).min_due_ms);
        due_times_ms.chain(self.overdue_hold_id.as_ref().map(|_| 0)).min()
    }

    /// Makes the next batch give the hold `hold_id` a new timer, if it is still open.
    pub fn report_overdue_hold(&mut self, hold_id: &[u8]) {
        self.overdue_hold_id = Some(hold_id.into());
    }

    /// Selects timers that may be due at `timestamp_ms`.
    pub fn start_batch(&mut self, ledger: &LedgerState, timestamp_ms: u64) {
        let queues = ledger.get_timer_queues();
        self.hints.retain(|delay_ms, _| queues.iter().any(|queue| queue.delay_ms == *delay_ms));
        let due_queues = queues.iter().filter(|queue| self.get_hint(queue).min_due_ms <= timestamp_ms);
        let max_count = MAX_BATCH_TIMER_COUNT / due_queues.clone().count().max(1) as u64;
        let select_timers = |queue: &TimerQueue| {
            let end = queue.numbers.end.min(queue.numbers.start + self.get_hint(queue).timer_count.min(max_count));
            TimerQueue { delay_ms: queue.delay_ms, numbers: queue.numbers.start..end }
        };
        self.batch = due_queues.map(select_timers).collect();
        self.batch_time_ms = timestamp_ms;
    }

    /// Visits the keys that the batch needs, as far as `rows` show them.
    pub fn visit_keys(&self, rows: &Rows, mut visit: impl FnMut(RowKey)) {
        self.overdue_hold_id.iter().for_each(|hold_id| visit(RowKey::for_hold(hold_id)));
        for TimerQueue { delay_ms, numbers } in &self.batch {
            for number in numbers.clone() {
                visit(RowKey::for_timer(*delay_ms, number));
                let timer = find_timer(rows, *delay_ms, number).filter(|timer| timer.due_ms <= self.batch_time_ms);
                let Some(timer) = timer else { continue };
                visit(RowKey::for_hold(timer.hold_id));
                let hold = rows.find_hold(timer.hold_id).filter(|(_, hold)| hold.has_expired(self.batch_time_ms));
                hold.into_iter().for_each(|(_, hold)| visit(RowKey::for_balance(hold.credit.key)));
            }
        }
    }

    /// Deletes the due timers of the batch in `transaction`, which the caller must log. Each hold that is still open
    /// expires, or gets a timer for its remaining time. Returns whether further timers may be due.
    pub fn apply_batch(&mut self, transaction: &mut Transaction<'_>) -> bool {
        let mut has_more = false;
        self.batch_time_ms = self.batch_time_ms.min(transaction.header.timestamp_ms);
        for TimerQueue { delay_ms, numbers } in std::mem::take(&mut self.batch) {
            let mut hint = QueueHint { min_due_ms: 0, timer_count: 4 * (numbers.end - numbers.start) };
            for number in numbers.clone() {
                let timer = find_timer(transaction.rows, delay_ms, number);
                if let Some(timer) = timer.filter(|timer| timer.due_ms > self.batch_time_ms) {
                    hint = QueueHint { min_due_ms: timer.due_ms, timer_count: number - numbers.start + 4 };
                    break;
                }
                transaction.add_system_record(SystemRecord::Timer { delay_ms, number, timer: None });
                timer.into_iter().for_each(|timer| self.check_hold(transaction, timer));
            }
            has_more |= hint.min_due_ms == 0;
            self.hints.insert(delay_ms, hint);
        }
        if let Some(hold_id) = self.overdue_hold_id.take()
            && let Some((hold_offset, _)) = transaction.rows.find_hold(&hold_id)
        {
            transaction.add_rounded_timer(&hold_id, hold_offset, 0);
        }
        has_more
    }

    fn check_hold(&self, transaction: &mut Transaction<'_>, TimerRef { hold_id, hold_offset, .. }: TimerRef<'_>) {
        let rows = transaction.rows;
        // A later hold with the same ID has a timer of its own.
        match rows.find_hold(hold_id).filter(|(offset, _)| *offset == hold_offset) {
            // A hold that was overdue can have two timers.
            Some((offset, _)) if transaction.has_closed_hold(offset) => {}
            Some(row @ (_, hold)) if hold.has_expired(self.batch_time_ms) => {
                transaction.close_hold(hold_id, row, 0);
                transaction.counts.expired_holds += 1;
            }
            Some((_, hold)) => {
                let remaining_ms = hold.deadline_ms.saturating_sub(transaction.header.timestamp_ms);
                transaction.add_rounded_timer(hold_id, hold_offset, remaining_ms);
            }
            None if rows.is_unreadable(&RowKey::for_hold(hold_id)) => {
                transaction.add_rounded_timer(hold_id, hold_offset, UNREADABLE_HOLD_DELAY_MS);
            }
            None => {}
        }
    }
}

/// Returns `None` for a timer that corruption has destroyed, or that has not been looked up.
fn find_timer(rows: &Rows, delay_ms: u64, number: u64) -> Option<TimerRef<'_>> {
    match rows.find_record(&RowKey::for_timer(delay_ms, number))? {
        (_, SystemRecord::Timer { timer, .. }) => timer,
        _ => None,
    }
}
