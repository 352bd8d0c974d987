//! Logs the expiry of holds (X19), and their write-off (X22).

use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use twinlog_state_machine::HoldExpiry;
use twinlog_storage::ReadId;

use super::{FlushMode, LeaderLog, LedgerLeader};
use crate::group::admission::WriteClass;

/// An entry is admitted before its size is known, so it must be small beside the space that a full disk has left.
const MAX_TIMER_COUNT_ON_FULL_DISK: u64 = 16;
/// The CPU time of one timer, from its lookup to its commit, on both replicas.
const TIMER_TIME: Duration = Duration::from_micros(16);

/// The search for open holds at accepted offsets.
pub(in crate::group::ledger) struct WriteOffScan {
    pub read_id: ReadId,
    pub offsets: Range<u64>,
}

impl LedgerLeader {
    /// Handles one batch of due timers. The commit of its entry starts the next.
    pub(in crate::group::ledger) fn expire_holds(&mut self, log: &mut LeaderLog<'_>) -> Option<()> {
        if !self.is_expiry_due {
            return Some(());
        }
        let (hold_time_ms, can_expire) = log.prepare_hold_time()?;
        let is_due = self.expiry.is_due(log.get_state().get_ledger(), hold_time_ms);
        // A late expiry is safe, because a capture checks the deadline.
        if !can_expire || (is_due && !log.admit_write(WriteClass::HoldExpiry)?) {
            self.expiry_lookup.cancel_lookup();
            return Some(());
        }
        if !self.expiry_lookup.is_started() {
            self.is_expiry_due = is_due;
            if !is_due || self.timer_index > log.get_commit_index() || !log.request_expiry_turn() {
                return Some(());
            }
            self.expiry.start_batch(log.get_state().get_ledger(), hold_time_ms);
            if log.has_full_replica() {
                self.expiry.shorten_batch(MAX_TIMER_COUNT_ON_FULL_DISK);
            }
            log.record_background_work(TIMER_TIME * self.expiry.count_batch_timers());
        }
        match log.poll_rows(&mut self.expiry_lookup, |rows, visit| self.expiry.visit_keys(rows, visit)) {
            Poll::Pending => {}
            Poll::Ready(Err(_)) => self.is_expiry_due = false,
            Poll::Ready(Ok(rows)) => {
                // After a restore, calls wait for the expiry of overdue holds.
                let is_awaited = log.get_state().get_ledger().has_overdue_holds();
                let flush_mode = if is_awaited { FlushMode::Immediate } else { FlushMode::Deferrable };
                self.is_expiry_due =
                    log.append_transaction(&rows, flush_mode, |transaction| self.expiry.apply_batch(transaction))?;
                self.timer_index = log.get_last_index();
            }
        }
        Some(())
    }

    /// Lets `add_holds` name holds that must end before their timers. The next [`Self::advance_ledger`] starts that.
    pub(in crate::group::ledger) fn request_expiry(&mut self, add_holds: impl FnOnce(&mut HoldExpiry)) {
        add_holds(&mut self.expiry);
        self.is_expiry_due = true;
    }

    pub(in crate::group::ledger) fn report_overdue_hold(&mut self, hold_id: &[u8]) {
        self.expiry.report_overdue_hold(hold_id);
    }

    pub(in crate::group::ledger) fn has_write_off_scan(&self) -> bool {
        self.write_off_scan.is_some()
    }

    pub(in crate::group::ledger) fn await_write_off_scan(&mut self, scan: WriteOffScan) {
        self.write_off_scan = Some(Box::new(scan));
    }

    /// Returns the offsets of the scan that waits for `read_id`, which ends it.
    pub(in crate::group::ledger) fn take_write_off_scan(&mut self, read_id: ReadId) -> Option<Range<u64>> {
        Some(self.write_off_scan.take_if(|scan| scan.read_id == read_id)?.offsets)
    }
}
