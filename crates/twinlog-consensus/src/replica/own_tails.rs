//! What a process knows about the tail epochs that it has led. With that it pairs without the witness (T7), and restarts
//! without its holder (T11).

use std::time::Duration;

use super::{Replica, tail_epochs::TailWriter};
use crate::{CommitMode, Context, LogPosition, MonotonicTime, Output, ProcessId, Register, TailId, TailRequest};

/// The delay of the first request for a release, in which a healthy witness makes it needless, and of each repetition.
const RELEASE_INTERVAL: Duration = Duration::from_millis(200);
/// After more epochs with a holder and without a fence, the replica waits for the witness.
const MAX_FORMER_TAIL_COUNT: usize = 8;

/// Every unreleased tail of the log that a register can name, except that of a leader's current epoch.
///
/// The replica has this value only if its process has led the last epoch or has just been elected, and has started each such tail.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct FormerTails {
    /// In ascending order.
    tails: Vec<(TailId, TailWriter)>,
    /// The end of the log when the replica stepped down. The value is void for any other log.
    log_end: Option<LogPosition>,
    next_release_at: MonotonicTime,
}

impl Replica {
    /// Makes the leader of a tail epoch step down, and record that its log has all of that epoch (T11). It first waits
    /// for a reply of the holder, whose checksum shows a revert of the memory. Idempotent, and ignored in other states.
    pub fn resign(&mut self, context: &mut Context) {
        if self.get_tail_writer().is_some_and(|tail| tail.resignation_round.is_none()) {
            self.process_input(context, |replica, _| {
                let round = replica.start_read().ok().map(|read_round| read_round.round);
                replica.get_tail_writer_mut().into_iter().for_each(|tail| tail.resignation_round = round);
            });
        }
    }

    pub(super) fn advance_resignation(&mut self, context: &mut Context) {
        let Some(holder) = self.get_tail_writer().filter(|tail| tail.allows_resignation()).map(|tail| tail.holder)
        else {
            return;
        };
        let request = Box::new(TailRequest::new_close_request(self.get_own_tail_id()));
        context.outputs.push(Output::SendToHolder { holder: holder.replica_id, request });
        self.step_down(context);
        // A release would let a pair commit entries that a copy of this disk lacks.
        self.former_tails = None;
        self.hard_state.resigned_at = Some(self.log.get_last_position());
        self.save_hard_state(context);
    }

    /// Returns whether the log ends where its leader has resigned, in the last epoch of `register`. Every copy of the
    /// disk with that record has each entry that has committed behind this register.
    pub fn has_resigned_in(&self, register: &Register) -> bool {
        let last = self.log.get_last_position();
        self.hard_state.resigned_at == Some(last) && last.epoch == register.last_epoch
    }

    /// Updates the former tails before a leader logs the first entry of an epoch with `mode`.
    pub(super) fn record_epoch_end(&mut self, context: &Context, mode: CommitMode) {
        if mode == CommitMode::Paired {
            self.former_tails = None;
        } else if !self.is_tail_bound() {
            self.clear_former_tails();
        } else if self.get_former_tails().is_none() {
            self.former_tails = None;
        } else {
            self.add_former_tail(context, None);
        }
    }

    /// Moves the tail of a leader's current epoch, if any, to the former ones. `log_end` is set if it steps down.
    pub(super) fn add_former_tail(&mut self, context: &Context, log_end: Option<LogPosition>) {
        let tail_id = TailId { generation: self.hard_state.generation, epoch: self.log.get_last_position().epoch };
        let tail = self.leadership.as_mut().and_then(|leadership| leadership.tail.take());
        if let Some(former) = &mut self.former_tails {
            former.tails.extend(tail.map(|tail| (tail_id, *tail)));
            (former.log_end, former.next_release_at) = (log_end, context.now + RELEASE_INTERVAL);
        }
        self.former_tails.take_if(|former| former.tails.len() > MAX_FORMER_TAIL_COUNT);
    }

    /// Keeps the former tails valid after T4 has extended the log from `previous_end` within its epoch. Those are the entries
    /// that the replica has removed when it stepped down, or else the checksum of the release shows a revert.
    pub(super) fn extend_former_log_end(&mut self, previous_end: LogPosition) {
        let last = self.log.get_last_position();
        if let Some(former) = self.former_tails.as_mut().filter(|former| former.log_end == Some(previous_end))
            && last.epoch == previous_end.epoch
        {
            former.log_end = Some(last);
        }
    }

    /// Records that no register can name a tail from before the leader's current epoch.
    pub(super) fn clear_former_tails(&mut self) {
        self.former_tails = Some(Box::default());
    }

    /// Returns whether releases can take the place of the witness.
    pub(super) fn owns_former_tails(&self) -> bool {
        self.is_tail_bound() && self.get_former_tails().is_some()
    }

    /// Returns whether no register can name an unreleased tail of the log, except that of a leader's current epoch.
    pub(super) fn are_former_tails_released(&self) -> bool {
        !self.is_tail_bound() || self.get_former_tails().is_some_and(|former| former.tails.is_empty())
    }

    /// Asks for the release of the former tails, or else of a leader's current one, unless it has just done so.
    /// `peer` is the process with which the replica will pair.
    pub(super) fn request_releases(&mut self, context: &mut Context, peer: ProcessId) {
        let Some(former) = self.get_former_tails().filter(|former| context.now >= former.next_release_at) else {
            return;
        };
        let current = self.get_tail_writer().filter(|_| former.tails.is_empty());
        let tails = former.tails.iter().map(|(tail_id, tail)| (*tail_id, tail));
        let tails = tails.chain(current.map(|tail| (self.get_own_tail_id(), tail)));
        context.outputs.extend(tails.map(|(tail_id, tail)| tail.build_release(tail_id, peer)));
        self.former_tails.iter_mut().for_each(|former| former.next_release_at = context.now + RELEASE_INTERVAL);
    }

    /// Forgets the former tail `tail_id`, if `is_released` holds for it.
    pub(super) fn remove_former_tail(&mut self, tail_id: TailId, is_released: impl Fn(&TailWriter) -> bool) {
        if let Some(former) = &mut self.former_tails {
            former.tails.retain(|(other_id, tail)| *other_id != tail_id || !is_released(tail));
        }
    }

    fn get_former_tails(&self) -> Option<&FormerTails> {
        let is_current = |former: &&FormerTails| former.log_end.is_none_or(|end| end == self.log.get_last_position());
        self.former_tails.as_deref().filter(is_current)
    }
}
