//! Derives events and their causes from two consecutive statuses of a replica.

use twinlog_consensus::{
    BlockedReason, CommitMode, GroupState, LogPosition, NodeId, Replica, Role, Status, StopReason,
};

use super::Group;
use crate::context::ShardContext;
use crate::event_log::{EventKind, Topic};

/// Remembers what the log has said about one replica.
#[derive(Default)]
pub(crate) struct StatusObserver {
    previous: ObservedStatus,
    /// Why the current solo subterm started.
    fence_cause: Option<&'static str>,
}

/// The parts of a replica's status whose changes are logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ObservedStatus {
    role: Role,
    commit_mode: Option<CommitMode>,
    is_paired: bool,
    is_bypassing: bool,
    is_handing_over_leadership: bool,
    has_invalid_register: bool,
    blocked_cause: Option<&'static str>,
}

/// What the node knows about the other replica at the time of a change.
#[derive(Clone, Copy)]
struct PeerCondition {
    /// Why the peer counts as failed, if it does.
    failure: Option<&'static str>,
    is_stopping: bool,
}

impl Default for ObservedStatus {
    fn default() -> Self {
        Self {
            role: Role::Follower,
            commit_mode: None,
            is_paired: false,
            is_bypassing: false,
            is_handing_over_leadership: false,
            has_invalid_register: false,
            blocked_cause: None,
        }
    }
}

impl ObservedStatus {
    fn new(status: &Status, replica: &Replica) -> Self {
        let has_entries = replica.get_log().get_last_index().0 > 0;
        Self {
            role: status.role,
            commit_mode: status.commit_mode,
            is_paired: status.group_state == GroupState::Paired,
            is_bypassing: replica.is_bypassing_peer(),
            is_handing_over_leadership: status.is_handing_over_leadership,
            has_invalid_register: status.register_error.is_some(),
            blocked_cause: describe_blocked_reason(status, has_entries),
        }
    }

    fn describe_step_down(self, current: Self) -> &'static str {
        if let Some(cause) = current.blocked_cause {
            cause
        } else if self.is_handing_over_leadership {
            "the leadership was handed over"
        } else {
            "the peer or the witness has a higher term"
        }
    }
}

impl StatusObserver {
    /// Names the cause of the fence that the shard starts next.
    pub fn set_fence_cause(&mut self, cause: &'static str) {
        self.fence_cause = Some(cause);
    }

    /// Returns the events that have led to `current`, with their causes.
    fn observe_status(&mut self, current: ObservedStatus, peer: PeerCondition) -> Vec<(EventKind, &'static str)> {
        use CommitMode::{Fencing, Moving, Paired, Solo};
        let previous = std::mem::replace(&mut self.previous, current);
        // Without a request of the shard, a replica fences only a peer that takes no part.
        let default_fence_cause = peer.failure.unwrap_or("the peer's replica is missing, stopped or unable to vote");
        let fence_cause = self.fence_cause.unwrap_or(default_fence_cause);
        self.fence_cause =
            (matches!(current.commit_mode, Some(Fencing | Solo)) && !current.is_bypassing).then_some(fence_cause);
        let mut events = Vec::new();
        if current.role == Role::Candidate && previous.role != Role::Candidate {
            events.push((EventKind::CampaignStarted, peer.failure.unwrap_or("the group has no leader")));
        }
        match (previous.commit_mode, current.commit_mode) {
            (None, Some(Paired)) if peer.is_stopping => events.push((EventKind::Elected, "the stopping peer voted")),
            (None, Some(Paired)) => events.push((EventKind::Elected, "the peer voted")),
            (None, Some(_)) => {
                events.push((EventKind::Elected, "the witness voted"));
                events.push((EventKind::FenceStarted, fence_cause));
            }
            (Some(_), None) => events.push((EventKind::SteppedDown, previous.describe_step_down(current))),
            (Some(Fencing), Some(Solo)) if current.is_bypassing => {
                events.push((EventKind::Bypassed, "the peer is slow"))
            }
            _ if current.is_bypassing => {}
            (Some(_), Some(Fencing)) if previous.is_bypassing => events.push((EventKind::FenceStarted, fence_cause)),
            (Some(_), Some(Paired)) if previous.is_bypassing => {
                events.push((EventKind::Rejoined, "the bypass has ended"))
            }
            (Some(Paired), Some(Moving)) => events.push((EventKind::FenceStarted, "the peer is being replaced")),
            (Some(Paired | Moving), Some(Fencing)) => events.push((EventKind::FenceStarted, fence_cause)),
            (Some(Fencing), Some(Solo)) => events.push((EventKind::Fenced, fence_cause)),
            (Some(Solo), Some(Paired)) => events.push((EventKind::Rejoined, "the other replica has caught up")),
            (Some(Fencing), Some(Paired)) => events.push((EventKind::Rejoined, "the peer returned during the fence")),
            (Some(Moving), Some(Paired)) => events.push((EventKind::Rejoined, "the replacement of the peer has ended")),
            _ => {}
        }
        if current.is_paired && !previous.is_paired {
            events.push((EventKind::Paired, "the peer is verified, and the register names both replicas"));
        }
        if current.has_invalid_register && !previous.has_invalid_register {
            events.push((EventKind::RegisterInvalid, "the register is missing, outdated or of another store"));
        }
        if let Some(cause) = current.blocked_cause
            && current.blocked_cause != previous.blocked_cause
        {
            events.push((if current.role == Role::Stopped { EventKind::Stopped } else { EventKind::Blocked }, cause));
        }
        events
    }
}

/// Returns the cause, without its values. The ordinary waits of a start, an election, a new group or a new copy have none.
fn describe_blocked_reason(status: &Status, has_entries: bool) -> Option<&'static str> {
    match status.blocked_reason? {
        BlockedReason::Unverified if !has_entries => None,
        BlockedReason::RolledBack if status.role == Role::Learner => None,
        BlockedReason::Stopped(StopReason::Retired) => Some("an operator retired the replica"),
        BlockedReason::Stopped(StopReason::Superseded { .. }) => Some("a forced recovery excluded the replica"),
        BlockedReason::Stopped(StopReason::CommittedEntryConflict { .. }) => {
            Some("the replicas disagree on a committed entry")
        }
        BlockedReason::Halted(_) => Some("an input or the replica's state is impossible"),
        BlockedReason::Outdated { .. } => Some("the cluster metadata has a later generation"),
        BlockedReason::RecoveryInProgress => Some("a forced recovery is in progress"),
        BlockedReason::RolledBack => Some("the replica's log is incomplete"),
        BlockedReason::Unverified => Some("the replica needs its peer after a reboot"),
        BlockedReason::AwaitingHolder { .. } | BlockedReason::UnsupportedByTail { .. } => {
            Some("the replica needs the holder of its tail after a restart")
        }
        BlockedReason::Fenced { .. } => Some("the peer has fenced this replica"),
        BlockedReason::InvalidRegister(_) | BlockedReason::RegisterNotRead | BlockedReason::NoQuorum => None,
    }
}

impl Group {
    /// Records the events since the last call.
    pub fn record_status_events(&mut self, context: &mut ShardContext) {
        let status = self.replica.get_status();
        let current = ObservedStatus::new(&status, &self.replica);
        if self.status_observer.previous == current {
            return;
        }
        let peer_id = self.replica.get_peer();
        let peer = PeerCondition {
            failure: match peer_id {
                Some(peer_id) => context.peers.get_failure(peer_id).map(|failure| failure.cause.get_description()),
                None => Some("the replica has no peer"),
            },
            is_stopping: peer_id.is_some_and(|peer_id| context.peers.is_stopping(peer_id.node_id)),
        };
        for (kind, cause) in self.status_observer.observe_status(current, peer) {
            let topic = Topic { kind, cause, peer: peer_id.map(|peer_id| peer_id.node_id) };
            let next_offset = context.get_log(self.id).get_state().get_next_offset();
            context.event_log.record_event(context.now.monotonic, self.id, topic, || {
                let position =
                    format!("generation {}, epoch {}, next offset {next_offset}", status.generation, status.epoch);
                match (kind, status.blocked_reason, status.register_error) {
                    (EventKind::RegisterInvalid, _, Some(error)) => format!("{position}: {error}"),
                    (_, Some(reason @ BlockedReason::Halted(_)), _) => {
                        format!("{position}: {reason}; {:?}", self.replica)
                    }
                    (EventKind::Blocked | EventKind::Stopped, Some(reason), _) => format!("{position}: {reason}"),
                    _ => position,
                }
            });
        }
    }

    /// Records that the log has grown beyond `former_end` by a tail on `holder`, if it has. No barrier orders those credits (X23).
    pub fn record_tail_append(&self, context: &mut ShardContext, holder: NodeId, former_end: LogPosition) {
        let end = self.replica.get_log().get_last_position();
        if end > former_end {
            let topic = Topic { kind: EventKind::TailAppended, cause: "the group has no leader", peer: Some(holder) };
            let describe = || format!("epoch {}, last index {}", end.epoch, end.index.0);
            context.event_log.record_event(context.now.monotonic, self.id, topic, describe);
        }
    }

    /// Records that this leader logs a trim of the offsets below `before_offset`.
    pub fn record_trim_event(&self, context: &mut ShardContext, cause: &'static str, before_offset: u64) {
        let start_offset = context.get_log(self.id).get_state().get_start_offset();
        let topic = Topic { kind: EventKind::Trimmed, cause, peer: None };
        let describe = || format!("offsets {start_offset}..{before_offset}");
        context.event_log.record_event(context.now.monotonic, self.id, topic, describe);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEALTHY_PEER: PeerCondition = PeerCondition { failure: None, is_stopping: false };
    const SILENT_PEER: PeerCondition = PeerCondition { failure: Some("silent"), is_stopping: false };

    fn create_leader_status(mode: CommitMode) -> ObservedStatus {
        ObservedStatus { role: Role::Leader, commit_mode: Some(mode), ..ObservedStatus::default() }
    }

    #[test]
    fn fence_keeps_its_cause_until_the_peer_rejoins() {
        let mut observer = StatusObserver::default();
        let mut observe_mode = |cause: Option<&'static str>, mode, peer| {
            cause.inspect(|cause| observer.set_fence_cause(cause));
            observer.observe_status(create_leader_status(mode), peer)
        };
        let expected = [(EventKind::Elected, "the witness voted"), (EventKind::FenceStarted, "silent")];
        assert_eq!(observe_mode(None, CommitMode::Fencing, SILENT_PEER), expected);
        assert_eq!(observe_mode(None, CommitMode::Solo, HEALTHY_PEER), [(EventKind::Fenced, "silent")]);
        assert_eq!(observe_mode(None, CommitMode::Paired, HEALTHY_PEER)[0].0, EventKind::Rejoined);
        let events = observe_mode(Some("behind"), CommitMode::Fencing, HEALTHY_PEER);
        assert_eq!(events, [(EventKind::FenceStarted, "behind")]);
    }

    #[test]
    fn stopped_leader_names_the_stop_as_the_cause_of_both_events() {
        let mut observer = StatusObserver::default();
        observer.observe_status(create_leader_status(CommitMode::Paired), HEALTHY_PEER);
        let stopped = ObservedStatus { role: Role::Stopped, blocked_cause: Some("conflict"), ..Default::default() };
        let expected = [(EventKind::SteppedDown, "conflict"), (EventKind::Stopped, "conflict")];
        assert_eq!(observer.observe_status(stopped, HEALTHY_PEER), expected);
    }
}
