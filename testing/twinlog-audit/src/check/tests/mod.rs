//! Shows that each check can fail: every case changes a correct history in one way.

mod expiring_keys;
mod fixture;
mod identities;
mod ledger;
mod record_fields;
mod scans;

use super::{Check, check_history};
use crate::history::{Body, Condition, ErrorCode, Event, Expectation, History, Mutation, ReadSource, Request, Success};
use fixture::*;

type Tampering = (&'static str, fn(&mut History));

#[track_caller]
fn assert_accepted(history: &History) {
    let violations = check_history(history);
    assert!(violations.is_empty(), "{violations:#?}");
}

#[track_caller]
fn assert_each_rejected(expected_check: Check, cases: &[Tampering]) {
    for (name, tamper) in cases {
        let mut history = create_history();
        tamper(&mut history);
        let violations = check_history(&history);
        let is_rejected = violations.iter().any(|violation| violation.check == expected_check);
        assert!(is_rejected, "{name}: expected a violation of {expected_check:?}, got {violations:#?}");
    }
}

fn delay_attempt(history: &mut History, start_us: u64, new_start_us: u64) {
    let attempt = history.get_attempt_mut(start_us);
    (attempt.start_us, attempt.end_us) = (new_start_us, new_start_us + 1);
}

fn replace_get_record(history: &mut History, key_index: usize, offset: Option<u64>) {
    let Body::Get { records, .. } = &mut history.get_success_mut(FINAL_GET_US).body else { unreachable!() };
    records[key_index] = offset.and_then(|offset| get_records(offset, offset + 1).pop());
}

#[test]
fn correct_history_is_accepted_after_a_round_trip_through_its_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let history = create_history();
    history.write_file(file.path()).unwrap();
    let reread_history = History::read_file(file.path()).unwrap();
    assert_eq!(format!("{reread_history:?}"), format!("{history:?}"));
    assert_accepted(&reread_history);
}

#[test]
fn forced_recovery_may_lose_a_write_with_one_copy() {
    let mut history = create_history();
    history.force_recovery();
    assert_accepted(&history);
}

#[test]
fn foreign_record_is_accepted_only_if_the_run_is_not_exclusive() {
    let mut history = create_history();
    history.replace_value(0, 5, "foreign");
    assert_eq!(check_history(&history)[0].check, Check::Atomicity);
    history.setup.is_exclusive = false;
    assert_accepted(&history);
}

#[test]
fn lost_write_is_rejected() {
    let cases: &[Tampering] = &[
        ("replaced by another write", |history| history.replace_value(0, 6, "run/80/0/")),
        ("at another offset", |history| history.get_acknowledgement_mut(SOLO_US).first_offset = 5),
        ("beyond the end", |history| history.get_acknowledgement_mut(SOLO_US).first_offset = 8),
        ("two copies, lost in a forced recovery", |history| {
            history.force_recovery();
            history.get_acknowledgement_mut(SOLO_US).copies = 2;
            // No call read the record before it was lost.
            for start_us in [SOLO_READ_US, SUBSCRIBE_US] {
                history.get_page_mut(start_us).records.pop();
            }
        }),
    ];
    assert_each_rejected(Check::Durability, cases);
}

#[test]
fn second_commit_order_is_rejected() {
    let cases: &[Tampering] = &[
        ("one replica differs", |history| history.replace_value(SECOND_REPLICA_US, 6, "run/80/0/")),
        ("a subscriber saw an uncommitted record", |history| {
            history.get_page_mut(SUBSCRIBE_US).records[5].value.push('x')
        }),
        ("two leaders of one term", |history| history.get_success_mut(GET_US).leader_node_id = 1),
        ("the dumps differ", |history| {
            let Some(Event::Dumps { copies, .. }) = history.events.last_mut() else { unreachable!() };
            copies[1][1].1.push(' ');
        }),
        ("one dump is short", |history| {
            let Some(Event::Dumps { copies, .. }) = history.events.last_mut() else { unreachable!() };
            copies[0].pop();
        }),
    ];
    assert_each_rejected(Check::SingleOrder, cases);
}

#[test]
fn partial_or_altered_append_is_rejected() {
    let cases: &[Tampering] = &[
        ("altered bytes", |history| history.replace_value(0, 6, "run/100/0/x")),
        ("wrong balance in the log", |history| history.replace_value(0, 1, "8")),
        ("never sent", |history| history.replace_value(0, 5, "run/999/0/")),
        ("a record is missing", |history| {
            history.get_append_mut(SOLO_US).mutations.push(Mutation::Delete { key: "run/a".into() });
            history.get_append_mut(SOLO_US).attributes.push(Default::default());
        }),
        ("a read sees half", |history| history.get_page_mut(SOLO_READ_US).end_offset = 4),
    ];
    assert_each_rejected(Check::Atomicity, cases);
}

#[test]
fn stale_or_reordered_result_is_rejected() {
    let cases: &[Tampering] = &[
        ("stale get", |history| delay_attempt(history, GET_US, CONDITIONAL_US + 6)),
        ("stale read", |history| delay_attempt(history, SOLO_READ_US, FINAL_APPEND_US + 6)),
        ("appends out of order", |history| delay_attempt(history, PUT_US, TRANSFER_US + 6)),
        ("a read sees a later write", |history| delay_attempt(history, SOLO_US, SOLO_READ_US + 6)),
        ("an unknown write out of order", |history| delay_attempt(history, UNKNOWN_US, SOLO_US + 6)),
    ];
    assert_each_rejected(Check::RealTimeOrder, cases);
}

#[test]
fn wrong_get_result_is_rejected() {
    let cases: &[Tampering] = &[
        ("old version", |history| replace_get_record(history, 0, Some(0))),
        ("missing key", |history| replace_get_record(history, 0, None)),
        ("deleted key", |history| replace_get_record(history, 1, Some(2))),
    ];
    assert_each_rejected(Check::GetResult, cases);
}

#[test]
fn wrong_range_is_rejected() {
    let cases: &[Tampering] = &[
        ("gap in a subscription", |history| _ = history.get_page_mut(SUBSCRIBE_US).records.remove(5)),
        ("repeat in a subscription", |history| history.get_page_mut(SUBSCRIBE_US).records.extend(get_records(6, 7))),
        ("empty although a record exists", |history| history.get_page_mut(SOLO_READ_US).records.clear()),
        ("beyond end_offset", |history| history.get_page_mut(SUBSCRIBE_US).end_offset = 6),
        ("below start_offset", |history| history.get_page_mut(SUBSCRIBE_US).start_offset = 1),
        ("above max_records", |history| {
            let Request::Read { max_records, .. } = &mut history.get_attempt_mut(SOLO_READ_US).request else {
                unreachable!()
            };
            *max_records = 2;
        }),
        ("out of range before the trim", |history| delay_attempt(history, OUT_OF_RANGE_US, TRIM_US - 3)),
    ];
    assert_each_rejected(Check::ReadRange, cases);
}

#[test]
fn wrong_start_offset_is_rejected() {
    let cases: &[Tampering] = &[
        ("trim undone", |history| history.get_page_mut(FINAL_READ_US).start_offset = 0),
        ("trimmed without a request", |history| history.get_page_mut(SOLO_READ_US).start_offset = 1),
        ("trim ignored", |history| history.get_success_mut(TRIM_US).body = Body::Trim { start_offset: 0 }),
    ];
    assert_each_rejected(Check::Trim, cases);
}

#[test]
fn wrong_evaluation_is_rejected() {
    let cases: &[Tampering] = &[
        ("next_offset ignored", |history| history.get_append_mut(SOLO_US).conditions.push(Condition::NextOffset(5))),
        ("key_absent ignored", |history| {
            history.get_append_mut(SOLO_US).conditions.push(Condition::KeyAbsent { key: "run/a".into() })
        }),
        ("key_version ignored", |history| {
            history.get_append_mut(SOLO_US).conditions = history.get_append_mut(REFUSAL_US).conditions.clone()
        }),
        ("refused on stale state", |history| {
            history.get_append_mut(REFUSAL_US).conditions =
                vec![Condition::KeyVersion { key: "run/a".into(), version: 3 }];
        }),
        ("overdraft without cause", |history| {
            history.get_append_mut(OVERDRAFT_US).mutations[0] =
                Mutation::Add { key: "run/balance".into(), delta: -7, minimum: Some(0) };
        }),
        ("minimum ignored", |history| {
            history.get_append_mut(TRANSFER_US).mutations[0] =
                Mutation::Add { key: "run/balance".into(), delta: 7, minimum: Some(8) };
        }),
        ("wrong balance in the reply", |history| history.get_acknowledgement_mut(TRANSFER_US).balances = vec![14]),
    ];
    assert_each_rejected(Check::Conditions, cases);
}

#[test]
fn second_outcome_is_rejected() {
    let cases: &[Tampering] = &[
        ("applied twice", |history| history.replace_value(0, 5, "run/100/0/")),
        ("another offset", |history| history.get_acknowledgement_mut(REPEAT_US).first_offset = 5),
        ("not marked", |history| history.get_acknowledgement_mut(REPEAT_US).deduplicated = false),
        ("refused later", |history| {
            history.get_attempt_mut(REPEAT_US).reply = create_failure(ErrorCode::InsufficientCopies, true, true)
        }),
        ("refusal not logged", |history| {
            history.get_attempt_mut(REFUSAL_US).reply = create_failure(ErrorCode::ConditionFailed, true, false)
        }),
        ("after_sequence ignored", |history| {
            history.get_append_mut(UNKNOWN_US).producer.as_mut().unwrap().after_sequence = SOLO_US
        }),
    ];
    assert_each_rejected(Check::Deduplication, cases);
}

#[test]
fn applied_refusal_is_rejected() {
    let cases: &[Tampering] = &[
        ("not applied", |history| history.replace_value(0, 5, "run/80/0/")),
        ("logged after an unknown attempt", |history| {
            history.get_attempt_mut(NOT_LEADER_US).reply = create_failure(ErrorCode::Unavailable, false, false);
            history.get_attempt_mut(UNKNOWN_US).request = create_append_request(NOT_LEADER_US);
            history.get_attempt_mut(UNKNOWN_US).reply = create_failure(ErrorCode::InsufficientCopies, true, true);
            history.replace_value(0, 5, "run/80/0/");
        }),
    ];
    assert_each_rejected(Check::NotApplied, cases);
}

#[test]
fn wrong_copy_count_is_rejected() {
    let cases: &[Tampering] = &[
        ("min_copies ignored", |history| {
            history.get_attempt_mut(SOLO_US).request = Request::Append { id: SOLO_US, min_copies: 2 }
        }),
        ("two copies during a cut", |history| history.get_acknowledgement_mut(SOLO_US).copies = 2),
        ("two_copy_offset during a cut", |history| history.get_page_mut(SOLO_READ_US).two_copy_offset = 7),
        ("below two_copy_offset, lost in a forced recovery", |history| {
            history.force_recovery();
            history.replace_value(FINAL_APPEND_US, 4, "x");
        }),
    ];
    assert_each_rejected(Check::Copies, cases);
}

#[test]
fn acknowledgement_in_isolation_is_rejected() {
    let extend_isolation: fn(&mut History) =
        |history| history.events.push(create_window(Expectation::NoAcknowledgement, SOLO_US, SOLO_READ_US));
    assert_each_rejected(Check::Isolation, &[("solo leader", extend_isolation)]);
}

#[test]
fn reply_of_a_copied_node_is_rejected() {
    let cases: &[Tampering] = &[
        ("get", |history| history.get_attempt_mut(GET_US).route.node_id = 2),
        ("decline", |history| history.get_attempt_mut(OVERDRAFT_US).route.node_id = 2),
    ];
    assert_each_rejected(Check::InactiveCopy, cases);
}

#[test]
fn acknowledgement_before_the_flush_is_rejected() {
    assert_each_rejected(Check::Flush, &[("slow follower", |history| history.get_attempt_mut(PUT_US).end_us -= 1)]);
}

#[test]
fn wrong_generation_is_rejected() {
    let cases: &[Tampering] = &[
        ("no forced recovery", |history| {
            history.force_recovery();
            history.events.retain(|event| !matches!(event, Event::ForcedRecovery { .. }));
        }),
        ("mismatch ignored", |history| history.get_attempt_mut(SOLO_READ_US).generation = 2),
        ("a replaced generation serves", |history| {
            history.force_recovery();
            delay_attempt(history, SOLO_READ_US, FINAL_GET_US + 6);
        }),
    ];
    assert_each_rejected(Check::Generation, cases);
}

#[test]
fn malformed_reply_is_rejected() {
    let cases: &[Tampering] = &[
        ("forwarded despite no_forward", |history| history.get_attempt_mut(GET_US).route.node_id = 1),
        ("not forwarded", |history| history.get_attempt_mut(NOT_LEADER_US).route.no_forward = false),
        ("no outcome in the message", |history| {
            history.get_attempt_mut(UNKNOWN_US).reply.as_mut().unwrap_err().message.clear()
        }),
        ("discarded result is not applied", |history| {
            history.get_attempt_mut(REPEAT_US).reply = create_failure(ErrorCode::ResultDiscarded, true, false)
        }),
        ("deduplicated but not logged", |history| history.get_failure_mut(NOT_LEADER_US).deduplicated = true),
        ("mismatch with an unknown outcome", |history| {
            history.get_attempt_mut(MISMATCH_US).reply = create_failure(ErrorCode::IdempotencyMismatch, false, false)
        }),
        ("unknown group", |history| {
            history.get_attempt_mut(GET_US).reply = create_failure(ErrorCode::UnknownGroup, true, false)
        }),
    ];
    assert_each_rejected(Check::ReplyForm, cases);
}

#[test]
fn unavailability_is_rejected() {
    let cases: &[Tampering] = &[
        ("no progress", |history| history.events.push(create_window(Expectation::Progress, REPEAT_US, SOLO_US))),
        ("never paired again", |history| history.get_acknowledgement_mut(FINAL_APPEND_US).copies = 1),
        ("a replica is incomplete", |history| _ = history.get_page_mut(SECOND_REPLICA_US).records.pop()),
        ("no final scan", |history| delay_attempt(history, FINAL_SCAN_US, FINAL_APPEND_US - 5)),
        ("no final reads", |history| history.events.retain(|event| !matches!(event, Event::FinalReads { .. }))),
        ("crash", |history| history.events.push(Event::Incident { at_us: 1, message: "node-0 panicked".into() })),
    ];
    assert_each_rejected(Check::Availability, cases);
}
