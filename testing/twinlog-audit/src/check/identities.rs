//! Checks the requests that have different contents under one idempotency key, or one producer ID and sequence.

use std::collections::BTreeMap;

use super::{Check, Generation, GroupHistory, Report, SentAppend};
use crate::history::{Attempt, ErrorCode};

pub fn check_identities(group: &GroupHistory, generation: &Generation, report: &mut Report) {
    let mut requests_by_identity: BTreeMap<_, Vec<&SentAppend>> = BTreeMap::new();
    for sent in group.appends.values() {
        if let Some(identity) = sent.append.get_identity() {
            requests_by_identity.entry(identity).or_default().push(sent);
        }
    }
    for (identity, requests) in requests_by_identity {
        let bound_ids: Vec<_> =
            requests.iter().filter(|sent| has_outcome(sent, generation)).map(|sent| sent.append.id).collect();
        if bound_ids.len() > 1 {
            report.add_violation(
                Check::Identity,
                format!("the appends {bound_ids:?} all have an outcome as {identity:?}"),
            );
        }
        for sent in &requests {
            for attempt in sent.iterate_attempts(generation.number) {
                if let Some(defect) = find_refusal_defect(sent, attempt, &requests, &bound_ids) {
                    report.reject_attempt(Check::Identity, attempt, &format!("{identity:?}: {defect}"));
                }
            }
        }
    }
}

fn has_outcome(sent: &SentAppend, generation: &Generation) -> bool {
    generation.log.first_offsets.contains_key(&sent.append.id)
        || sent
            .iterate_attempts(generation.number)
            .any(|attempt| attempt.reply.is_ok() || is_binding_refusal(sent, attempt))
}

/// Returns whether `attempt` of `sent` has a refusal in the log. A producer's lack of copies has one even without `logged`.
pub(super) fn is_binding_refusal(sent: &SentAppend, attempt: &Attempt) -> bool {
    attempt.is_logged_refusal()
        || (sent.append.producer.is_some() && attempt.get_error_code() == Some(ErrorCode::InsufficientCopies))
}

/// `requests` share the identity of `sent`, and `bound_ids` are those of them that have an outcome.
fn find_refusal_defect(
    sent: &SentAppend,
    attempt: &Attempt,
    requests: &[&SentAppend],
    bound_ids: &[u64],
) -> Option<&'static str> {
    use ErrorCode::{BalanceOverflow, ConditionFailed, IdempotencyMismatch, NotABalance, Overdraft};
    let code = attempt.get_error_code()?;
    let is_decline = matches!(code, ConditionFailed | Overdraft | BalanceOverflow | NotABalance);
    if sent.append.idempotency_key.is_some() && attempt.is_logged_refusal() && !is_decline {
        return Some("an error other than a decline has bound the key");
    }
    if code != IdempotencyMismatch {
        return None;
    }
    if bound_ids.contains(&sent.append.id) {
        return Some("the request that has the outcome got a mismatch");
    }
    let may_have_bound = |other: &SentAppend| {
        let mut earlier_attempts = other.attempts.iter().filter(|earlier| earlier.start_us < attempt.end_us);
        earlier_attempts.any(|earlier| !earlier.is_not_applied() || is_binding_refusal(other, earlier))
    };
    if !requests.iter().any(|other| other.append.id != sent.append.id && may_have_bound(other)) {
        return Some("no request with other contents can have bound the identity");
    }
    None
}
