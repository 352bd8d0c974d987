//! What a reading of the record says about the store, the disk and the process.

use std::time::Duration;

use super::{RollbackGuard, Standing};
use crate::{
    CounterCallId, DiskCheckResult, MonotonicTime, NodeRecord, RecordContext, RecordOutput, RecordReading,
    RecordRequest, RecordStamp, RegisterTrust, StoreLoss, VersionedRecord,
};

/// A process without a restart marker waits until its own record is this many periods old.
const WATCH_PERIOD_COUNT: u32 = 2;
/// Bounds that wait, because a rebooted survivor serves nothing during it.
const MAX_WATCH_DURATION: Duration = Duration::from_secs(10);
/// A process takes over another copy's record once that has not changed for this many periods.
const ADOPTION_PERIOD_COUNT: u32 = 3;
/// One change of another copy's record can be a late write of a process that has ended. Two cannot.
const LIVE_CHANGE_COUNT: u8 = 2;
/// A reading that more records have overtaken is not trusted. At 1,000 records per second, it is 16 s old.
const MAX_CLAIMED_STAMPS: usize = 16_384;

impl RollbackGuard {
    /// Handles a reading, and returns how to treat the register replies that came with it.
    pub fn handle_reading(
        &mut self,
        context: &mut RecordContext,
        call_id: CounterCallId,
        reading: RecordReading,
    ) -> RegisterTrust {
        if call_id.key != self.get_key() {
            return RegisterTrust::Unknown;
        }
        let (stamp, previous_counter) = match &reading.stored {
            Some(stored) => (stored.record.stamp, stored.record.previous_counter),
            None => (RecordStamp::default(), 0),
        };
        let lost_counter = self.find_lost_counter(stamp, previous_counter);
        let has_identity = reading.identity_version.is_some();
        let is_outdated = stamp.counter < call_id.newest_stamp.counter;
        if is_outdated && lost_counter.is_none() && has_identity && !self.is_revocation_due() {
            self.prepare_rollback_test(context, call_id.newest_stamp.counter, reading.stored);
            return RegisterTrust::Unknown;
        }
        self.resumed_at.take_if(|resumed_at| call_id.sent_at >= *resumed_at);
        self.last_read_at = self.last_read_at.max(Some(call_id.sent_at));
        if !has_identity {
            self.rollback_test = None;
            self.store_loss = Some(StoreLoss::IdentityMissing { store_id: call_id.key.store_id });
            self.next_read_at = context.now + self.config.period;
            return RegisterTrust::StoreLost;
        }
        // Late writes can make a store that went back look intact again, so only its revocation ends this state.
        if self.is_revocation_due() {
            return RegisterTrust::StoreLost;
        }
        if let Some(expected_counter) = lost_counter {
            self.rollback_test = None;
            self.store_loss = Some(StoreLoss::RolledBack { stored_counter: stamp.counter, expected_counter });
            self.next_read_at = context.now;
            return RegisterTrust::StoreLost;
        }
        // A lower counter than the newest comes from a request that a later write has overtaken.
        let is_overtaken = stamp.counter < self.get_newest_counter();
        if !is_overtaken {
            let previous_stamp = self.state.confirmed_stamp;
            self.observe_record(context, reading.stored);
            if self.owns_record() && self.state.confirmed_stamp != previous_stamp {
                self.last_confirmed_at = Some(call_id.sent_at);
            }
        }
        let is_trusted = match self.standing {
            // A late write on a restored store has this process's boot ID too, but was never confirmed.
            Standing::Claimed if is_overtaken => self.claimed_stamps.contains(&stamp),
            _ => self.is_claim_settled() && !is_overtaken,
        };
        if is_trusted && self.owns_record() {
            self.requests.confirmed_round = self.requests.confirmed_round.max(call_id.round);
        }
        if is_trusted { RegisterTrust::Trusted } else { RegisterTrust::Unknown }
    }

    /// Returns whether the process is inactive beside another copy that it has seen running.
    pub fn has_yielded(&self) -> bool {
        matches!(self.standing, Standing::Duplicate | Standing::Superseded { change_count: LIVE_CHANGE_COUNT.., .. })
    }

    /// Returns what the stored `record` says about the disk, or `None` if this disk has written it.
    pub fn check_disk(&self, record: &NodeRecord) -> Option<DiskCheckResult> {
        let is_displaced = record.displaced_stamps.iter().any(|stamp| self.is_own_stamp(*stamp));
        let verdict = if is_displaced { DiskCheckResult::Displaced } else { DiskCheckResult::RolledBack };
        (!self.is_own_stamp(record.stamp)).then_some(verdict)
    }

    pub(super) fn is_own_stamp(&self, stamp: RecordStamp) -> bool {
        stamp == self.state.confirmed_stamp || self.state.proposed_stamps.contains(&stamp)
    }

    /// A proxy's 404 or a cached reply looks like a store that went back in time. Only such a store accepts a write on
    /// the condition that it holds the `outdated` value, so the verdict waits for the mark that this write leaves.
    fn prepare_rollback_test(
        &mut self,
        context: &mut RecordContext,
        expected_counter: u64,
        outdated: Option<VersionedRecord>,
    ) {
        let stamp = outdated.as_ref().map_or_else(RecordStamp::default, |stored| stored.record.stamp);
        let record = NodeRecord {
            stamp,
            previous_counter: expected_counter,
            boot_id: self.config.process_id.boot_id,
            unix_ms: context.unix_ms,
            is_stopped: false,
            displaced_stamps: Vec::new(),
        };
        let request = RecordRequest::Write { expected_version: outdated.map(|stored| stored.version), record };
        if self.rollback_test.replace(request).is_none() {
            context
                .outputs
                .push(RecordOutput::ReportOutdatedReading { stored_counter: stamp.counter, expected_counter });
        }
        self.is_observation_current = false;
        self.next_read_at = context.now + self.get_interval(self.config.period);
    }

    /// Returns a counter that the store has held, if a value with `stamp` and `previous_counter` proves its loss. No
    /// store that has only moved forward has ever held such a value.
    fn find_lost_counter(&self, stamp: RecordStamp, previous_counter: u64) -> Option<u64> {
        if previous_counter > stamp.counter {
            return Some(previous_counter);
        }
        // A late write can land on the restored value. It has then skipped the lost counter, or has used it again.
        let newest = self.get_newest_stamp();
        let is_bypassed = previous_counter < newest.counter && newest.counter <= stamp.counter && stamp != newest;
        is_bypassed.then_some(newest.counter)
    }

    fn observe_record(&mut self, context: &mut RecordContext, stored: Option<VersionedRecord>) {
        let get_stamp = |stored: &Option<VersionedRecord>| stored.as_ref().map(|stored| stored.record.stamp);
        let has_changed = get_stamp(&stored) != get_stamp(&self.newest);
        self.store_loss = None;
        self.rollback_test = None;
        if !std::mem::replace(&mut self.is_observation_current, true) {
            self.call.take_if(|call| call.is_read);
        }
        self.next_read_at = context.now + self.config.period;
        let record = stored.as_ref().map(|stored| &stored.record);
        match record.and_then(|record| Some((record, self.check_disk(record)?))) {
            Some((record, verdict)) => self.handle_foreign_record(context, record, verdict, has_changed),
            None => self.handle_own_record(context, record),
        }
        self.newest = stored;
        let newest_counter = self.get_newest_counter();
        self.proposal.take_if(|proposal| proposal.stamp.counter <= newest_counter);
    }

    /// `record` is `None` if no process of this disk has written one yet.
    fn handle_own_record(&mut self, context: &mut RecordContext, record: Option<&NodeRecord>) {
        let newly_confirmed = record.filter(|record| record.stamp != self.state.confirmed_stamp);
        if let Some(record) = newly_confirmed {
            self.state.confirmed_stamp = record.stamp;
            self.state.proposed_stamps.retain(|stamp| stamp.counter > record.stamp.counter);
            (self.failure_count, self.unconfirmed_proposal_count) = (0, 0);
            context.outputs.push(RecordOutput::Save(self.state.clone()));
        }
        let own_write = newly_confirmed.filter(|record| record.boot_id == self.config.process_id.boot_id);
        if own_write.is_some() && self.state.proposed_stamps.is_empty() && self.config.limits.has_relays {
            self.relay_use.recorded_at = Some(self.last_proposal_at);
        }
        match (self.standing, own_write) {
            (Standing::Claimed, Some(record)) => {
                if self.claimed_stamps.len() == MAX_CLAIMED_STAMPS {
                    self.claimed_stamps.pop_front();
                }
                self.claimed_stamps.push_back(record.stamp);
            }
            (Standing::Claimed | Standing::Duplicate, _) => {}
            (_, Some(record)) => {
                self.standing = Standing::Claimed;
                self.claimed_stamps = [record.stamp].into();
                if !self.is_stopping {
                    self.next_write_at = context.now + self.config.period;
                }
            }
            (Standing::Unchecked, None) => {
                self.standing = match record.map(|record| self.get_watch_duration(context, record)) {
                    None | Some(Duration::ZERO) => Standing::Claiming { failed_write_count: 0 },
                    Some(duration) => Standing::Watching { until: context.now + duration },
                };
            }
            (Standing::Superseded { verdict, adoption_at, change_count }, None) => {
                let adoption_at = adoption_at.min(self.get_adoption_time(context));
                self.standing = Standing::Superseded { verdict, adoption_at, change_count };
            }
            (Standing::Watching { .. } | Standing::Claiming { .. }, None) => {}
        }
    }

    fn handle_foreign_record(
        &mut self,
        context: &mut RecordContext,
        record: &NodeRecord,
        verdict: DiskCheckResult,
        has_changed: bool,
    ) {
        let (previous_verdict, change_count) = match self.standing {
            Standing::Duplicate => return,
            Standing::Superseded { .. } if !has_changed => return,
            Standing::Superseded { verdict, change_count, .. } => (Some(verdict), change_count + 1),
            _ => (None, 0),
        };
        if Some(verdict) > previous_verdict {
            context.outputs.push(RecordOutput::InvalidateDisk(verdict));
        }
        let verdict = verdict.max(previous_verdict.unwrap_or(verdict));
        self.proposal = None;
        // A full disk has ended the periodic writes, and a adoption needs one.
        self.next_write_at = self.next_write_at.min(context.now + self.config.period);
        // A displaced disk may hold the only copy of some writes, so it returns by itself once the other copy ends.
        self.standing = if verdict == DiskCheckResult::RolledBack && change_count >= LIVE_CHANGE_COUNT {
            Standing::Duplicate
        } else {
            let adoption_at = if record.is_stopped { context.now } else { self.get_adoption_time(context) };
            Standing::Superseded { verdict, adoption_at, change_count: change_count.min(LIVE_CHANGE_COUNT) }
        };
    }

    fn get_adoption_time(&self, context: &RecordContext) -> MonotonicTime {
        context.now + self.config.period * ADOPTION_PERIOD_COUNT
    }

    /// Returns the time within which the writer of `record` would write again if it still ran.
    fn get_watch_duration(&self, context: &RecordContext, record: &NodeRecord) -> Duration {
        if record.is_stopped {
            return Duration::ZERO;
        }
        let age = Duration::from_millis(context.unix_ms.saturating_sub(record.unix_ms));
        (self.config.period * WATCH_PERIOD_COUNT).saturating_sub(age).min(MAX_WATCH_DURATION)
    }
}
