//! Makes a follower record a rejoin that its leader has not recorded (R7).

use std::time::Duration;

use crate::context::ShardContext;
use crate::group::Group;

/// How long a follower leaves that write to its leader.
const LEADER_WRITE_TIMEOUT: Duration = Duration::from_secs(1);

impl Group {
    /// Returns whether the register may still name one replica alone.
    pub(super) fn record_overdue_rejoin(&mut self, context: &mut ShardContext) -> bool {
        if !self.replica.follows_unrecorded_rejoin() {
            self.reconcile.unrecorded_rejoin_since = None;
            return false;
        }
        let now = context.now.monotonic;
        if now >= *self.reconcile.unrecorded_rejoin_since.get_or_insert(now) + LEADER_WRITE_TIMEOUT {
            self.step_replica(context, |replica, step_context| replica.record_rejoin(step_context));
        }
        true
    }
}
