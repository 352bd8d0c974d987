//! The fields of a record besides its key and value, and the boundaries of appends in replies.

use super::*;

#[test]
fn wrong_record_field_is_rejected() {
    let cases: &[Tampering] = &[
        ("reordered headers", |history| history.change_record(0, 0, |record| record.attributes.headers.reverse())),
        ("expires", |history| history.change_record(0, 5, |record| record.attributes.expires = true)),
        ("delta", |history| history.change_record(0, 1, |record| record.delta = None)),
        ("previous_offset", |history| history.change_record(0, 1, |record| record.previous_offset = Some(0))),
        ("last_in_append", |history| history.change_record(0, 3, |record| record.last_in_append = true)),
        ("two timestamps in one append", |history| history.change_record(0, 1, |record| record.timestamp += 1)),
    ];
    assert_each_rejected(Check::Atomicity, cases);
}

#[test]
fn wrong_timestamp_is_rejected() {
    let cases: &[Tampering] = &[
        ("decreases", |history| history.change_record(0, 6, |record| record.timestamp -= 1)),
        ("in seconds", |history| history.change_record(0, 0, |record| record.timestamp /= 1000)),
        ("in the future", |history| history.change_record(0, 7, |record| record.timestamp += 3_600_000)),
    ];
    assert_each_rejected(Check::Timestamps, cases);
}

/// Ends the reply of the subscription, which has an append at the offsets 1 and 2, before offset 2.
fn cut_subscription(history: &mut History, from_offset: u64, max_records: u32) {
    let source = ReadSource::Subscribe;
    history.get_attempt_mut(SUBSCRIBE_US).request = Request::Read { source, from_offset, max_records, max_bytes: 0 };
    let page = history.get_page_mut(SUBSCRIBE_US);
    (page.records, page.incomplete) = (get_records(from_offset, 2), true);
}

#[test]
fn limit_below_the_first_append_may_cut_it() {
    let mut history = create_history();
    let whole_reply = history.get_attempt_mut(SUBSCRIBE_US).clone();
    cut_subscription(&mut history, 1, 1);
    history.events.push(Event::Attempt(whole_reply));
    assert_accepted(&history);
}

#[test]
fn reply_that_hides_a_partial_append_is_rejected() {
    let cases: &[Tampering] = &[
        ("cut without a limit", |history| cut_subscription(history, 1, 10)),
        ("second append cut", |history| cut_subscription(history, 0, 2)),
        ("not marked as incomplete", |history| {
            cut_subscription(history, 1, 1);
            history.get_page_mut(SUBSCRIBE_US).incomplete = false;
        }),
        ("start not marked", |history| history.get_page_mut(SOLO_READ_US).starts_inside_append = false),
        ("two_copy_offset", |history| history.get_page_mut(SOLO_READ_US).two_copy_offset = 4),
    ];
    assert_each_rejected(Check::ReadRange, cases);
}
