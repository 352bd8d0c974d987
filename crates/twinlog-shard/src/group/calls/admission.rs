//! Limits the memory that the calls of stalled groups hold, and refuses the appends that would time out in their logs.

use std::time::Duration;

use twinlog_proto::v1::{self as api, ErrorCode};

use crate::calls::Caller;
use crate::context::ShardContext;
use crate::group::Group;
use crate::interface::UnreadyReason;
use crate::policy::rack::TakeoverStage;

/// A group counts as stalled while a call has waited this long for a leader, a commit or a proof.
const STALL_DURATION: Duration = Duration::from_secs(1);
/// A store that is known to be slow counts as silent only after this many round trips more.
const SILENCE_ROUND_TRIPS: u32 = 3;

impl Group {
    /// Leaves memory for calls to the groups that are not stalled. While the store is silent, the limit is below the
    /// default buffer of one `Batch` stream, which those groups share.
    pub fn check_stalled_call_limit(&self, context: &mut ShardContext, caller: Caller) -> Result<(), api::Error> {
        let (now, quarter_bytes) = (context.now.monotonic, context.config.max_pending_call_bytes / 4);
        if context.calls.get_pending_bytes() < quarter_bytes || !self.is_stalled(context) {
            return Ok(());
        }
        let timeout = STALL_DURATION + context.witness.get_rollback_guard().get_slow_round_trip() * SILENCE_ROUND_TRIPS;
        if context.calls.get_pending_bytes() < 3 * quarter_bytes
            && context.witness.get_registers().is_store_answering(now, timeout)
            && !context.witness.get_waits().is_confirmation_overdue(now, timeout)
        {
            return Ok(());
        }
        let cause = "has too many calls that wait for its disk, a peer or the witness store, among them those of";
        Err(self.create_stall_error(context, caller, cause))
    }

    /// Fails if an append of `caller` would time out after its logging, which would leave its outcome unknown.
    pub(super) fn check_commit_delay(&self, context: &mut ShardContext, caller: Caller) -> Result<(), api::Error> {
        if self.would_commit_after(context, caller.deadline) {
            return Err(self.create_stall_error(context, caller, "commits too slowly for the call's timeout in"));
        }
        Ok(())
    }

    fn create_stall_error(&self, context: &mut ShardContext, caller: Caller, cause: &str) -> api::Error {
        context.counters.overloaded_calls += 1;
        // A forwarding node looks for a successor only after UNAVAILABLE.
        let code = if caller.is_redirectable { ErrorCode::Unavailable } else { ErrorCode::Overloaded };
        self.create_leader_error(context, code, cause)
    }

    fn is_stalled(&self, context: &ShardContext) -> bool {
        // A stalled flush also stalls the groups without a call, and keeps them from learning of a successor.
        let mut start_times =
            self.calls.find_oldest_arrival_time().into_iter().chain(context.storage.get_flush_start_time());
        self.is_cut_off(context) || start_times.any(|start_time| start_time + STALL_DURATION <= context.now.monotonic)
    }

    /// Refuses the newest calls that were admitted before the stall showed. The oldest keeps the group stalled, unless it is large.
    pub(super) fn shed_stalled_calls(&mut self, context: &mut ShardContext) {
        while let Some(caller) = self.calls.find_excess_caller()
            && let Err(error) = self.check_stalled_call_limit(context, caller)
        {
            self.calls.remove_excess_call();
            context.refuse_call(caller, error);
        }
    }

    /// Returns whether the replica cannot serve, and hears neither from its peer nor from the witness store.
    pub(crate) fn is_cut_off(&self, context: &ShardContext) -> bool {
        let is_inactive = matches!(context.get_unready_reason(), Some(UnreadyReason::Inactive(_)));
        let has_lost_peer = || self.replica.get_peer().is_none_or(|peer| context.peers.is_suspected(peer));
        (!self.can_serve_calls(context) || self.is_solo())
            && (is_inactive || (context.is_store_silent() && has_lost_peer()) || self.is_yielding(context))
    }

    /// Returns whether the other rack takes this group over in a cut.
    pub(super) fn is_yielding(&self, context: &ShardContext) -> bool {
        matches!(
            self.get_takeover_stage(context, self.replica.get_peer()),
            TakeoverStage::Yielding | TakeoverStage::Checking { .. }
        ) && !self.has_lost_peer()
    }
}
