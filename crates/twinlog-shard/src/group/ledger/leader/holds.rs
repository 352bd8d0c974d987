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
/// Of each queue. A payment waits for a whole batch on each replica.
const MAX_TIMER_COUNT: u64 = 32;
/// Several batches share a flush. This also bounds the entries of a leader that cannot commit.
const MAX_UNCOMMITTED_BATCH_COUNT: u64 = 8;
/// The CPU time of one timer, from its lookup to its commit, on both replicas.
const TIMER_TIME: Duration = Duration::from_micros(16);

/// The search for open holds at accepted offsets.
pub(in crate::group::ledger) struct WriteOffScan {
    pub read_id: ReadId,
    pub offsets: Range<u64>,
}

impl LedgerLeader {
    /// Handles batches of due timers, until one must wait for its turn, its lookup or a commit.
    #[inline]
    pub(in crate::group::ledger) fn expire_holds(&mut self, log: &mut LeaderLog<'_>) -> Option<()> {
        while self.is_expiry_due && self.expire_batch(log)? {}
        Some(())
    }

    /// Returns whether it has logged an entry.
    fn expire_batch(&mut self, log: &mut LeaderLog<'_>) -> Option<bool> {
        let (hold_time_ms, can_expire) = log.prepare_hold_time()?;
        let is_due = self.expiry.is_due(log.get_state().get_ledger(), hold_time_ms);
        // A late expiry is safe, because a capture checks the deadline.
        if !can_expire || (is_due && !log.admit_write(WriteClass::HoldExpiry)?) {
            self.expiry_lookup.cancel_lookup();
            return Some(false);
        }
        if !self.expiry_lookup.is_started() {
            self.is_expiry_due = is_due;
            let awaits_commit = self.timer_index.0 >= log.get_commit_index().0 + MAX_UNCOMMITTED_BATCH_COUNT;
            if !is_due || awaits_commit || !log.request_expiry_turn() {
                return Some(false);
            }
            self.expiry.start_batch(log.get_state().get_ledger(), hold_time_ms);
            self.expiry.shorten_batch(if log.has_full_replica() {
                MAX_TIMER_COUNT_ON_FULL_DISK
            } else {
                MAX_TIMER_COUNT
            });
            log.record_background_work(TIMER_TIME * self.expiry.count_batch_timers());
        }
        let previous_index = log.get_last_index();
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
        Some(log.get_last_index() > previous_index)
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
