//! The balance at offset 1 gets `expires`, so the trim deletes its key.

use super::*;

const BALANCE_KEY: &str = "run/balance";

fn make_balance_expire(history: &mut History) {
    history.get_append_mut(TRANSFER_US).attributes[0].expires = true;
    history.change_record(0, 1, |record| record.attributes.expires = true);
}

/// Adds the balance to the keys of a get, with its record if `is_present`.
fn add_balance_to_get(history: &mut History, start_us: u64, is_present: bool) {
    let attempt = history.get_attempt_mut(start_us);
    let (Request::Get { keys }, Ok(Success { body: Body::Get { records, .. }, .. })) =
        (&mut attempt.request, &mut attempt.reply)
    else {
        unreachable!()
    };
    keys.push(BALANCE_KEY.into());
    records.push(get_records(1, 2).pop().filter(|_| is_present));
    make_balance_expire(history);
}

fn require_absent_balance(history: &mut History, append_id: u64) {
    history.get_append_mut(append_id).conditions.push(Condition::KeyAbsent { key: BALANCE_KEY.into() });
}

#[test]
fn key_is_present_before_its_trim_and_absent_after_it() {
    let mut history = create_history();
    add_balance_to_get(&mut history, GET_US, true);
    add_balance_to_get(&mut history, FINAL_GET_US, false);
    require_absent_balance(&mut history, FINAL_APPEND_US);
    // The scan may return a record that it marks as expired by its start offset.
    assert_accepted(&history);
    history.get_page_mut(FINAL_SCAN_US).records.remove(0);
    assert_accepted(&history);
}

#[test]
fn key_that_expires_at_another_time_is_rejected() {
    let get_cases: &[Tampering] = &[
        ("absent before the trim", |history| add_balance_to_get(history, GET_US, false)),
        ("present after the trim", |history| add_balance_to_get(history, FINAL_GET_US, true)),
    ];
    assert_each_rejected(Check::GetResult, get_cases);
    let append_cases: &[Tampering] = &[
        ("absent before the trim", |history| {
            make_balance_expire(history);
            require_absent_balance(history, SOLO_US);
        }),
        ("present after the trim", |history| {
            make_balance_expire(history);
            let condition = Condition::KeyVersion { key: BALANCE_KEY.into(), version: 1 };
            history.get_append_mut(FINAL_APPEND_US).conditions.push(condition);
        }),
        ("absent without expires", |history| require_absent_balance(history, FINAL_APPEND_US)),
    ];
    assert_each_rejected(Check::Conditions, append_cases);
}
