//! The final scan has the records at the offsets 1 and 3. Offset 4 deletes the key of offset 2.

use super::*;

fn replace_scan_records(history: &mut History, offsets: &[u64]) {
    let records = offsets.iter().flat_map(|&offset| get_records(offset, offset + 1));
    history.get_page_mut(FINAL_SCAN_US).records = records.collect();
}

#[test]
fn key_that_is_written_during_a_scan_may_come_again() {
    let mut history = create_history();
    let mut early_scan = history.get_attempt_mut(FINAL_SCAN_US).clone();
    early_scan.start_us = GET_US + 1;
    history.events.push(Event::Attempt(early_scan));
    history.get_page_mut(GET_US + 1).records = get_records(0, 5);
    assert_accepted(&history);
}

#[test]
fn wrong_scan_result_is_rejected() {
    let cases: &[Tampering] = &[
        ("trimmed key is missing", |history| replace_scan_records(history, &[3])),
        ("old version", |history| replace_scan_records(history, &[0, 1])),
        ("deleted key", |history| replace_scan_records(history, &[1, 2, 3])),
        ("unwritten key comes twice", |history| replace_scan_records(history, &[0, 1, 3])),
        ("earlier tombstone", |history| replace_scan_records(history, &[1, 3, 4])),
        ("not in offset order", |history| replace_scan_records(history, &[3, 1])),
        ("record without a key", |history| replace_scan_records(history, &[1, 3, 5])),
        ("altered value", |history| history.replace_value(FINAL_SCAN_US, 1, "8")),
        ("other prefix", |history| {
            history.get_attempt_mut(FINAL_SCAN_US).request = Request::Scan { prefix: "run/a".into() }
        }),
    ];
    assert_each_rejected(Check::ScanResult, cases);
}

#[test]
fn scan_at_a_wrong_offset_is_rejected() {
    assert_each_rejected(
        Check::RealTimeOrder,
        &[("stale", |history| history.get_page_mut(FINAL_SCAN_US).end_offset = 7)],
    );
    assert_each_rejected(
        Check::Atomicity,
        &[("in an append", |history| history.get_page_mut(FINAL_SCAN_US).end_offset = 4)],
    );
    let end_without_trim: fn(&mut History) = |history| {
        history.get_attempt_mut(FINAL_SCAN_US).reply = create_failure(ErrorCode::OffsetOutOfRange, true, false)
    };
    assert_each_rejected(Check::ReadRange, &[("no trim overtook it", end_without_trim)]);
}
