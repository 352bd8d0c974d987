//! The replies to committed transfers that wait for the outcome of their credits (X8).

use std::collections::{BTreeMap, BTreeSet};

use twinlog_consensus::{GroupId, MonotonicTime};
use twinlog_proto::v1::{self as api, CreditState};

use super::Caller;

/// The end of a wait, and a number that makes it unique.
type WaitKey = (MonotonicTime, u64);

pub(crate) struct CreditWait {
    pub group_id: GroupId,
    pub caller: Caller,
    pub reply: api::AppendReply,
}

impl CreditWait {
    pub fn iterate_pending_sequences(&self) -> impl Iterator<Item = u64> {
        let credits = self.reply.credit_sequences.iter().zip(self.reply.credit_states());
        credits.filter(|(_, state)| *state == CreditState::Pending).map(|(sequence, _)| *sequence)
    }
}

#[derive(Default)]
pub(crate) struct CreditWaits {
    waits: BTreeMap<WaitKey, CreditWait>,
    /// The group and the sequence of each pending credit of each wait.
    pending_credits: BTreeSet<(GroupId, u64, WaitKey)>,
    wait_count: u64,
}

impl CreditWaits {
    pub fn add_wait(&mut self, end_time: MonotonicTime, wait: CreditWait) {
        self.wait_count += 1;
        let key = (end_time, self.wait_count);
        self.pending_credits.extend(wait.iterate_pending_sequences().map(|sequence| (wait.group_id, sequence, key)));
        self.waits.insert(key, wait);
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.waits.first_key_value().map(|((end_time, _), _)| *end_time)
    }

    /// Records the final `state` of a credit. A wait without a pending credit is then due.
    pub fn set_credit_state(&mut self, group_id: GroupId, sequence: u64, state: CreditState) {
        while let Some(key) = self.find_wait(group_id, sequence..=sequence) {
            self.pending_credits.remove(&(group_id, sequence, key));
            let wait = self.waits.get_mut(&key).expect("a pending credit has a wait");
            let index = wait.reply.credit_sequences.iter().position(|other| *other == sequence);
            wait.reply.credit_states[index.expect("the wait has the credit")] = state.into();
            if wait.iterate_pending_sequences().next().is_none() {
                self.end_wait(key);
            }
        }
    }

    pub fn has_group_wait(&self, group_id: GroupId) -> bool {
        self.find_wait(group_id, 0..=u64::MAX).is_some()
    }

    /// Makes the waits of a group due.
    pub fn end_group_waits(&mut self, group_id: GroupId) {
        while let Some(key) = self.find_wait(group_id, 0..=u64::MAX) {
            self.end_wait(key);
        }
    }

    /// Removes a wait that ends by `time`.
    pub fn pop_due_wait(&mut self, time: MonotonicTime) -> Option<CreditWait> {
        let (&key, _) = self.waits.first_key_value().filter(|((end_time, _), _)| *end_time <= time)?;
        Some(self.remove_wait(key))
    }

    fn find_wait(&self, group_id: GroupId, sequences: std::ops::RangeInclusive<u64>) -> Option<WaitKey> {
        let first_credit = self.pending_credits.range((group_id, *sequences.start(), WaitKey::default())..).next();
        first_credit.filter(|(id, sequence, _)| *id == group_id && sequences.contains(sequence)).map(|(_, _, key)| *key)
    }

    fn end_wait(&mut self, key: WaitKey) {
        let wait = self.remove_wait(key);
        self.waits.insert((MonotonicTime::default(), key.1), wait);
    }

    fn remove_wait(&mut self, key: WaitKey) -> CreditWait {
        let wait = self.waits.remove(&key).expect("the key is that of a wait");
        for sequence in wait.iterate_pending_sequences() {
            self.pending_credits.remove(&(wait.group_id, sequence, key));
        }
        wait
    }
}
