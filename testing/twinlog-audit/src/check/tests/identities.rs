//! Idempotency keys, and sequences that are used for other contents.

use super::*;

#[test]
fn second_request_under_one_identity_is_rejected() {
    let cases: &[Tampering] = &[
        ("answered with the first result", |history| {
            history.get_attempt_mut(MISMATCH_US).reply = create_acknowledgement(0, 2, &[])
        }),
        ("declined instead of a mismatch", |history| {
            history.get_attempt_mut(MISMATCH_US).reply = create_failure(ErrorCode::Overdraft, true, true)
        }),
        ("both applied", |history| history.get_append_mut(UNKNOWN_US).idempotency_key = Some("first".into())),
        ("both applied under one sequence", |history| {
            history.get_append_mut(UNKNOWN_US).producer.as_mut().unwrap().sequence = SOLO_US
        }),
        ("applied after a decline", |history| {
            history.get_append_mut(SOLO_US).idempotency_key = Some(REFUSAL_US.to_string())
        }),
    ];
    assert_each_rejected(Check::Identity, cases);
}

#[test]
fn mismatch_without_cause_is_rejected() {
    let cases: &[Tampering] = &[
        ("unused key", |history| history.get_append_mut(MISMATCH_US).idempotency_key = Some("unused".into())),
        ("bound by an attempt that was not applied", |history| {
            history.get_append_mut(MISMATCH_US).idempotency_key = Some(NOT_LEADER_US.to_string())
        }),
        ("before the first request", |history| delay_attempt(history, MISMATCH_US, 1)),
        ("exact repeat", |history| {
            history.get_attempt_mut(MISMATCH_US).request = create_append_request(PUT_US);
            history.get_attempt_mut(NOT_LEADER_US).request = create_append_request(MISMATCH_US);
            history.get_attempt_mut(NOT_LEADER_US).reply = create_failure(ErrorCode::Unavailable, false, false);
        }),
        ("bound by INSUFFICIENT_COPIES", |history| {
            history.get_attempt_mut(NOT_LEADER_US).reply = create_failure(ErrorCode::InsufficientCopies, true, true)
        }),
    ];
    assert_each_rejected(Check::Identity, cases);
}

#[test]
fn changed_decline_is_rejected() {
    let cases: &[Tampering] = &[
        ("evaluated again", |history| history.get_failure_mut(REFUSAL_REPEAT_US).deduplicated = false),
        ("other reason", |history| history.get_failure_mut(REFUSAL_REPEAT_US).code = ErrorCode::Overdraft),
        ("applied later", |history| history.get_attempt_mut(SOLO_US).request = create_append_request(REFUSAL_US)),
    ];
    assert_each_rejected(Check::Deduplication, cases);
}
