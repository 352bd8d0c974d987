//! Finds the holds whose deadline has passed, and voids them (X19).

use std::collections::BTreeMap;

use twinlog_proto::limits::MAX_APPEND_RECORDS;

use super::rows::Rows;
use super::transaction::Transaction;
use crate::applied_state::TimerQueue;
use crate::{AppliedState, HoldLocation, HoldRef, LedgerState, Record, RowKey, SystemRecord, TimerRef};

/// A timer takes up to four records: its tombstone, that of its hold, and the balance, or else the tombstone of a closed
/// account and a rejected credit.
const MAX_BATCH_TIMER_COUNT: u64 = MAX_APPEND_RECORDS as u64 / 5;
/// Each takes up to four records, which the timers leave free.
const MAX_BATCH_RESTORED_HOLD_COUNT: usize = MAX_APPEND_RECORDS / 32;
/// Each takes one record, which the others leave free.
const MAX_BATCH_WRITE_OFF_COUNT: usize = MAX_APPEND_RECORDS / 32;
/// The delay of the next attempt to read a hold that corruption has destroyed.
const UNREADABLE_HOLD_DELAY_MS: u64 = 1 << 16;
/// The delay of the next attempt to read a record that another replica may restore.
const REPAIR_DELAY_MS: u64 = 1 << 11;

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
    /// The hold time at the start of that batch.
    batch_time_ms: u64,
    /// That batch restarts the timers below this offset.
    step_offset: u64,
    /// A hold that a request has found open after its deadline. Corruption may have destroyed its timer.
    overdue_hold_id: Option<Box<[u8]>>,
    /// Restored holds that are past their original deadlines, and whose expiry a request waits for. Their IDs by offset.
    restored_holds: BTreeMap<u64, Box<[u8]>>,
    /// Holds that have returned after an operator has accepted their loss. Their IDs by offset.
    written_off_holds: BTreeMap<u64, Box<[u8]>>,
}

impl AppliedState {
    /// Returns the location of `record` if it opens a hold whose loss an operator has accepted (X22).
    pub fn find_written_off_hold(&self, record: &Record) -> Option<HoldLocation> {
        if !record.attributes.is_system || !self.is_loss_accepted(&(record.offset..record.offset + 1)) {
            return None;
        }
        match SystemRecord::parse(&record.key, &record.value, record.is_tombstone) {
            Ok(SystemRecord::Hold { id, .. }) => Some(HoldLocation { id: id.into(), offset: record.offset }),
            _ => None,
        }
    }
}

impl HoldExpiry {
    fn get_hint(&self, queue: &TimerQueue) -> QueueHint {
        self.hints.get(&queue.delay_ms).copied().unwrap_or_default()
    }

    /// Returns whether a timer can be due at `hold_time_ms`.
    pub fn is_due(&self, ledger: &LedgerState, hold_time_ms: u64) -> bool {
        let has_stepped = ledger.get_clock_step_offset(hold_time_ms) != self.step_offset;
        let is_queue_due = |queue| has_stepped || self.get_hint(queue).min_due_ms <= hold_time_ms;
        self.overdue_hold_id.is_some()
            || !self.restored_holds.is_empty()
            || !self.written_off_holds.is_empty()
            || ledger.get_timer_queues().iter().any(is_queue_due)
    }

    /// Makes the next batch give the hold `hold_id` a new timer, if it is still open.
    pub fn report_overdue_hold(&mut self, hold_id: &[u8]) {
        self.overdue_hold_id = Some(hold_id.into());
    }

    /// Makes the next batches expire `holds`.
    pub fn request_expiry(&mut self, holds: Vec<HoldLocation>) {
        self.restored_holds.extend(holds.into_iter().map(|hold| (hold.offset, hold.id)));
    }

    /// Makes the next batches close `holds` without returning their amounts.
    pub fn request_write_off(&mut self, holds: Vec<HoldLocation>) {
        self.written_off_holds.extend(holds.into_iter().map(|hold| (hold.offset, hold.id)));
    }

    /// Selects timers that may be due at `hold_time_ms`.
    pub fn start_batch(&mut self, ledger: &LedgerState, hold_time_ms: u64) {
        let (queues, step_offset) = (ledger.get_timer_queues(), ledger.get_clock_step_offset(hold_time_ms));
        if std::mem::replace(&mut self.step_offset, step_offset) != step_offset {
            self.hints.clear();
        }
        self.hints.retain(|delay_ms, _| queues.iter().any(|queue| queue.delay_ms == *delay_ms));
        let due_queues = queues.iter().filter(|queue| self.get_hint(queue).min_due_ms <= hold_time_ms);
        let max_count = MAX_BATCH_TIMER_COUNT / due_queues.clone().count().max(1) as u64;
        let select_timers = |queue: &TimerQueue| {
            let end = queue.numbers.end.min(queue.numbers.start + self.get_hint(queue).timer_count.min(max_count));
            TimerQueue { delay_ms: queue.delay_ms, numbers: queue.numbers.start..end }
        };
        self.batch = due_queues.map(select_timers).collect();
        self.batch_time_ms = hold_time_ms;
    }

    /// Leaves up to `max_timer_count` timers of each queue in the batch.
    pub fn shorten_batch(&mut self, max_timer_count: u64) {
        for TimerQueue { numbers, .. } in &mut self.batch {
            numbers.end = numbers.end.min(numbers.start + max_timer_count);
        }
    }

    pub fn count_batch_timers(&self) -> u32 {
        self.batch.iter().map(|queue| (queue.numbers.end - queue.numbers.start) as u32).sum()
    }

    /// Visits the keys that the batch needs, as far as `rows` show them.
    pub fn visit_keys(&self, rows: &Rows, mut visit: impl FnMut(RowKey)) {
        self.overdue_hold_id.iter().for_each(|hold_id| visit(RowKey::for_hold(hold_id)));
        for id in self.restored_holds.values().take(MAX_BATCH_RESTORED_HOLD_COUNT) {
            visit(RowKey::for_hold(id));
            rows.find_hold(id).into_iter().for_each(|(_, hold)| visit(RowKey::for_balance(hold.credit.key)));
        }
        self.written_off_holds.values().take(MAX_BATCH_WRITE_OFF_COUNT).for_each(|id| visit(RowKey::for_hold(id)));
        for TimerQueue { delay_ms, numbers } in &self.batch {
            for number in numbers.clone() {
                visit(RowKey::for_timer(*delay_ms, number));
                let timer = find_timer(rows, *delay_ms, number).filter(|row| self.is_in_batch(row));
                let Some((_, timer)) = timer else { continue };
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
        self.batch_time_ms = self.batch_time_ms.min(transaction.hold_time_ms);
        for TimerQueue { delay_ms, numbers } in std::mem::take(&mut self.batch) {
            let mut hint = QueueHint { min_due_ms: 0, timer_count: 4 * (numbers.end - numbers.start) };
            for number in numbers.clone() {
                if transaction.has_reached_byte_limit() {
                    break;
                }
                if transaction.rows.awaits_repair(&RowKey::for_timer(delay_ms, number)) {
                    hint = QueueHint { min_due_ms: self.batch_time_ms + REPAIR_DELAY_MS, ..QueueHint::default() };
                    break;
                }
                let timer = find_timer(transaction.rows, delay_ms, number);
                if let Some((_, timer)) = timer.filter(|row| !self.is_in_batch(row)) {
                    hint = QueueHint { min_due_ms: timer.due_ms, timer_count: number - numbers.start + 4 };
                    break;
                }
                transaction.add_system_record(SystemRecord::Timer { delay_ms, number, timer: None });
                timer.into_iter().for_each(|(_, timer)| self.check_hold(transaction, delay_ms, timer));
            }
            has_more |= hint.min_due_ms == 0;
            self.hints.insert(delay_ms, hint);
        }
        for (offset, id) in std::iter::from_fn(|| self.restored_holds.pop_first()).take(MAX_BATCH_RESTORED_HOLD_COUNT) {
            expire_restored_hold(transaction, HoldLocation { id, offset });
        }
        has_more |= !self.restored_holds.is_empty();
        if let Some(hold_id) = self.overdue_hold_id.take()
            && let Some((hold_offset, _)) = transaction.rows.find_hold(&hold_id)
        {
            transaction.add_rounded_timer(&hold_id, hold_offset, 0);
        }
        for (offset, id) in std::iter::from_fn(|| self.written_off_holds.pop_first()).take(MAX_BATCH_WRITE_OFF_COUNT) {
            let rows = transaction.rows;
            if let Some(row) = rows.find_hold_record(&RowKey::for_hold(&id)).filter(|row| row.0 == offset) {
                transaction.write_off_hold(&id, row);
            }
        }
        has_more || !self.written_off_holds.is_empty()
    }

    fn is_in_batch(&self, (offset, timer): &(u64, TimerRef<'_>)) -> bool {
        timer.due_ms <= self.batch_time_ms || *offset < self.step_offset
    }

    fn check_hold(
        &self,
        transaction: &mut Transaction<'_>,
        delay_ms: u64,
        TimerRef { hold_id, hold_offset, due_ms }: TimerRef<'_>,
    ) {
        let rows = transaction.rows;
        // A later hold with the same ID has a timer of its own.
        match rows.find_hold(hold_id).filter(|(offset, _)| *offset == hold_offset) {
            // A hold that was overdue can have two timers.
            Some((offset, _)) if transaction.has_closed_hold(offset) => {}
            Some((_, hold)) if rows.awaits_repair(&RowKey::for_balance(hold.credit.key)) => {
                transaction.add_rounded_timer(hold_id, hold_offset, REPAIR_DELAY_MS);
            }
            // Even an overdue one waits for another timer, since its balance may not have been looked up.
            Some(row @ (_, hold)) if transaction.shift_deadline(row) != hold => {
                let (offset, hold) = transaction.log_shifted_deadline(hold_id, row);
                transaction.add_rounded_timer(
                    hold_id,
                    offset,
                    hold.deadline_ms.saturating_sub(transaction.hold_time_ms),
                );
            }
            Some(row @ (_, hold)) if hold.has_expired(self.batch_time_ms) => {
                transaction.close_hold(hold_id, row, 0);
                transaction.counts.expired_holds += 1;
            }
            Some((mut offset, hold)) => {
                // Before version 6, a hold that was opened in the future has its deadline from clocks that were ahead.
                let start_ms = due_ms.saturating_sub(delay_ms).min(rows.get_timestamp_ms(&RowKey::for_hold(hold_id)));
                let lead_ms = start_ms.saturating_sub(transaction.hold_time_ms);
                let deadline_ms = hold.deadline_ms.saturating_sub(lead_ms).max(1);
                if lead_ms > 0 {
                    offset = transaction.replace_hold(hold_id, offset, HoldRef { deadline_ms, ..hold });
                }
                transaction.add_rounded_timer(hold_id, offset, deadline_ms.saturating_sub(transaction.hold_time_ms));
            }
            None if rows.awaits_repair(&RowKey::for_hold(hold_id)) => {
                transaction.add_rounded_timer(hold_id, hold_offset, REPAIR_DELAY_MS);
            }
            None if rows.is_unreadable(&RowKey::for_hold(hold_id)) => {
                transaction.add_rounded_timer(hold_id, hold_offset, UNREADABLE_HOLD_DELAY_MS);
            }
            None => {}
        }
    }
}

/// Moves the deadline of a hold to the present and expires it, unless the hold has changed since its selection.
fn expire_restored_hold(transaction: &mut Transaction<'_>, HoldLocation { id, offset }: HoldLocation) {
    let rows = transaction.rows;
    if let Some((_, hold)) = rows.find_hold(&id).filter(|row| row.0 == offset)
        && !transaction.has_closed_hold(offset)
        && !rows.awaits_repair(&RowKey::for_balance(hold.credit.key))
    {
        let hold = HoldRef { deadline_ms: transaction.hold_time_ms.max(1), ..hold };
        let offset = transaction.replace_hold(&id, offset, hold);
        transaction.close_hold(&id, (offset, hold), 0);
        transaction.counts.expired_holds += 1;
    }
}

/// Returns a timer and its offset, or `None` for one that corruption has destroyed, or that has not been looked up.
fn find_timer(rows: &Rows, delay_ms: u64, number: u64) -> Option<(u64, TimerRef<'_>)> {
    match rows.find_record(&RowKey::for_timer(delay_ms, number))? {
        (offset, SystemRecord::Timer { timer, .. }) => Some((offset, timer?)),
        _ => None,
    }
}
