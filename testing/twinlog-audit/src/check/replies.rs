//! Checks what each reply must satisfy without the log: its header, its copies and the form of its error.

use std::collections::HashMap;

use super::timeline::RunningMaximum;
use super::{Check, GroupHistory, Report};
use crate::history::{Attempt, ErrorCode, Event, Failure, ReadSource, Request};

pub fn check_replies(group: &GroupHistory, events: &[Event], report: &mut Report) {
    let from_leader =
        |attempt: &&&Attempt| !matches!(attempt.request, Request::Read { source: ReadSource::Replica, .. });
    let successes = || {
        group.attempts.iter().filter(from_leader).filter_map(|attempt| Some((*attempt, attempt.reply.as_ref().ok()?)))
    };
    let generations = RunningMaximum::new(successes().map(|(attempt, success)| (attempt.end_us, success.generation)));
    let mut term_leaders = HashMap::new();
    for (attempt, success) in successes() {
        let leader_node_id = *term_leaders.entry((success.generation, success.term)).or_insert(success.leader_node_id);
        if leader_node_id != success.leader_node_id {
            report.reject_attempt(Check::SingleOrder, attempt, &format!("node {leader_node_id} also led this term"));
        }
        if success.group != attempt.group
            || (attempt.route.no_forward && success.leader_node_id != attempt.route.node_id)
        {
            report.reject_attempt(Check::ReplyForm, attempt, "the header names another group or node");
        }
        if ![0, success.generation].contains(&attempt.generation)
            || success.generation < generations.get_maximum_before(attempt.start_us)
        {
            report.reject_attempt(
                Check::Generation,
                attempt,
                "the generation is not the requested one, or was replaced",
            );
        }
        if let (Request::Append { min_copies, .. }, Some(acknowledgement)) =
            (&attempt.request, attempt.get_acknowledgement())
        {
            let min_copies = 1.max(*min_copies);
            if !(min_copies..=2).contains(&acknowledgement.copies) {
                report.reject_attempt(Check::Copies, attempt, &format!("min_copies is {min_copies}"));
            }
        }
    }
    let is_corrupted =
        events.iter().any(|event| matches!(event, Event::Corruption { groups } if groups.contains(&group.start.group)));
    for attempt in &group.attempts {
        if let Some(defect) =
            attempt.reply.as_ref().err().and_then(|failure| find_error_defect(attempt, failure, is_corrupted))
        {
            report.reject_attempt(Check::ReplyForm, attempt, defect);
        }
    }
}

fn find_error_defect(attempt: &Attempt, failure: &Failure, is_corrupted: bool) -> Option<&'static str> {
    use ErrorCode::{
        DataDamaged, IdempotencyMismatch, InvalidArgument, NotLeader, PermissionDenied, ResultDiscarded, UnknownGroup,
        Unspecified, UpgradeNotFinalized,
    };
    let Failure { code, is_not_applied, logged, deduplicated, .. } = *failure;
    let is_replica_read = matches!(attempt.request, Request::Read { source: ReadSource::Replica, .. });
    let expected_prefix =
        if is_not_applied && !failure.is_reported_unknown { "not applied: " } else { "outcome unknown: " };
    let has_status_message = code != Unspecified && !attempt.route.uses_batch;
    let defects = [
        (
            has_status_message && !failure.message.starts_with(expected_prefix),
            "the message does not start with the outcome",
        ),
        (logged && !is_not_applied, "a logged refusal has an unknown outcome"),
        (deduplicated && !logged, "a deduplicated refusal is not logged"),
        (code == IdempotencyMismatch && !is_not_applied, "a mismatch has an unknown outcome"),
        (code == ResultDiscarded && is_not_applied, "the outcome of a discarded result must be unknown"),
        (code == NotLeader && !attempt.route.no_forward && !is_replica_read, "the call was not forwarded"),
        (matches!(code, InvalidArgument | PermissionDenied | UpgradeNotFinalized), "the request is valid"),
        (code == DataDamaged && !is_corrupted, "no file was damaged"),
        (code == UnknownGroup && !is_replica_read, "the group exists"),
    ];
    defects.into_iter().find_map(|(is_present, defect)| is_present.then_some(defect))
}
