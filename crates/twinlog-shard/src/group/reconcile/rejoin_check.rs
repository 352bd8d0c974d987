//! Keeps a solo leader that a copy of its disk has replaced from pairing with its follower (R7).
//!
//! A pair needs no witness, so the store is asked before the rejoin. The leader's record shows the copy, and so does the
//! term in the register. If neither replica reaches the store, the rejoin goes ahead, except after a bypass.

use std::time::Duration;

use twinlog_consensus::{Epoch, MonotonicTime, RecordRound, ReplicaId};

use crate::context::ShardContext;
use crate::group::Group;
use crate::policy::timeouts::get_witness_timeout;

/// A follower whose store has not answered within this time counts as cut off from it.
const FOLLOWER_READ_TIMEOUT: Duration = Duration::from_secs(3);
/// An unanswered check continues on a new link within this time of its deadline, so that a flapping link completes it.
const MAX_INTERRUPTION: Duration = Duration::from_secs(10);

/// The call on its node's record for which the leader of `epoch` waits.
pub(super) struct RejoinCheck {
    epoch: Epoch,
    round: RecordRound,
    deadline: MonotonicTime,
    has_asked_follower: bool,
    pub is_link_new: bool,
}

impl Group {
    /// Returns whether a solo leader has recently waited for its record in vain. It then commits nothing without a peer.
    pub(super) fn is_rejoin_check_unanswered(&self, context: &mut ShardContext) -> bool {
        self.reconcile.rejoin_check.as_ref().is_some_and(|check| {
            check.epoch == self.replica.get_epoch()
                && context.now.monotonic < check.deadline + MAX_INTERRUPTION
                && !context.witness.get_waits_mut().require_round(self.id, check.round)
        })
    }

    /// Returns whether a solo leader has read its record since `follower` caught up, or has left `follower` the time to
    /// read the register instead. Otherwise requests the next of these reads. Other leaders may always pair.
    pub(super) fn may_leave_solo_mode(&mut self, context: &mut ShardContext, follower: ReplicaId) -> bool {
        if !self.is_solo() {
            return true;
        }
        let (now, epoch, round) =
            (context.now.monotonic, self.replica.get_epoch(), context.witness.get_waits().get_next_round());
        let round_trip = context.witness.get_registers().get_round_trip();
        let deadline = now + get_witness_timeout(context.config.link_timeout, round_trip);
        let (is_unanswered, needs_witness) =
            (self.is_rejoin_check_unanswered(context), self.keeps_bypass_without_witness(context));
        self.reconcile.rejoin_check.take_if(|check| check.epoch != epoch || (check.is_link_new && !is_unanswered));
        let check = self.reconcile.rejoin_check.get_or_insert(RejoinCheck {
            epoch,
            round,
            deadline,
            has_asked_follower: false,
            is_link_new: false,
        });
        let must_ask_again = std::mem::take(&mut check.is_link_new) && check.has_asked_follower;
        let has_follower_had_time = check.has_asked_follower && !must_ask_again && now >= check.deadline;
        let has_answer = context.witness.get_waits_mut().require_round(self.id, check.round);
        if has_answer || needs_witness || has_follower_had_time {
            return has_answer || !needs_witness;
        }
        if must_ask_again || now >= check.deadline {
            let timeout = if must_ask_again { context.config.campaign_timeout } else { FOLLOWER_READ_TIMEOUT };
            (check.has_asked_follower, check.deadline) = (true, check.deadline.max(now + timeout));
            self.step_replica(context, |replica, step_context| replica.request_register_check(step_context, follower));
        }
        false
    }
}
