//! Checks the rewind of one group against the logs that a repair or a step of the clocks leaves.

use super::*;
use crate::{Hold, SystemRecord};

const BOUNDARY_OFFSET: u64 = 100;
const SOURCE_GROUP: u32 = 1;

fn create_rewind(has_later_repair: bool) -> Rewind {
    let boundaries = vec![GroupBoundary { offset: BOUNDARY_OFFSET, has_later_repair }; 2];
    Rewind::new(Arc::new(Selection { time: 1000, prefixes: vec!["eur/".into(), "usd/".into()], boundaries }), 0)
}

fn create_credit(sequence: u64, delta: i64, balance: i64) -> Record {
    let (key, value, source_group) = ("eur/a".into(), balance.to_string().into(), Some(SOURCE_GROUP));
    Record { key, value, delta: Some(delta), previous_offset: Some(0), source_group, sequence, ..Record::default() }
}

fn create_hold_record(offset: u64, create_row: fn(Hold) -> SystemRow, id: &'static str, amount: u64) -> Record {
    let hold = Hold { id: id.into(), key: "eur/a".into(), amount, ..Hold::default() };
    Record { offset, system: Some(SystemRecord { row: Some(create_row(hold)) }.into()), ..Record::default() }
}

fn undo_records(mut rewind: Rewind, records: &[Record]) -> Result<(Option<i64>, u64, u64, u64), Error> {
    records.iter().try_for_each(|record| rewind.undo_record(record))?;
    let [AccountBalance { balance, held, rejected, in_transit, .. }] = rewind.into_accounts()?[..] else { panic!() };
    Ok((balance, held, rejected, in_transit))
}

#[test]
fn only_credits_whose_debits_precede_the_time_were_in_transit() {
    let records = [create_credit(BOUNDARY_OFFSET - 1, 5, 15), create_credit(BOUNDARY_OFFSET, 7, 22)];
    assert_eq!(undo_records(create_rewind(false), &records), Ok((Some(10), 0, 0, 5)));
}

#[test]
fn credit_that_is_applied_and_reversed_after_the_time_was_not_in_transit() {
    let records = [create_credit(7, 5, 15), create_credit(7, -5, 10), create_credit(7, 3, 13)];
    assert_eq!(undo_records(create_rewind(true), &records[..2]), Ok((Some(10), 0, 0, 0)));
    assert_eq!(undo_records(create_rewind(true), &records), Ok((Some(10), 0, 0, 3)));
}

#[test]
fn reversal_of_a_credit_from_before_the_time_is_an_error() {
    let rejected_credit = create_hold_record(BOUNDARY_OFFSET, SystemRow::ClosedHold, "rejected/1/7", 5);
    for reversal in [create_credit(7, -5, 10), Record { source_group: Some(SOURCE_GROUP), ..rejected_credit }] {
        let error = undo_records(create_rewind(true), &[reversal]).unwrap_err();
        assert_eq!(error.code(), ErrorCode::GenerationMismatch);
    }
}

#[test]
fn each_hold_of_the_time_counts_once() {
    let mut rewind = create_rewind(false);
    // The scan of each prefix returns all holds.
    for (offset, id, amount) in [(1, "scanned", 1), (1, "scanned", 1), (BOUNDARY_OFFSET, "moved", 2)] {
        rewind.add_scanned_record(&create_hold_record(offset, SystemRow::Hold, id, amount));
    }
    let create_record = |create_row, id, amount| create_hold_record(BOUNDARY_OFFSET, create_row, id, amount);
    let move_deadline = |id, amount| Record { previous_offset: Some(1), ..create_record(SystemRow::Hold, id, amount) };
    let records = [
        move_deadline("scanned", 1),
        move_deadline("moved", 2),
        move_deadline("moved", 2),
        create_record(SystemRow::ClosedHold, "moved", 2),
        create_record(SystemRow::ClosedHold, "raised", 4),
        create_record(SystemRow::Hold, "raised", 8),
        move_deadline("raised", 8),
        create_record(SystemRow::ExpiredHold, "raised", 8),
        create_record(SystemRow::ClosedHold, "rejected/1/7", 16),
    ];
    assert_eq!(undo_records(rewind, &records), Ok((None, 7, 16, 0)));
}

#[test]
fn totals_have_each_level_up_to_the_depth() {
    let mut totals = Totals::new(vec!["eur/".into(), "usd/".into()], 2);
    for (key, balance) in [("eur/bank", -7), ("eur/shop/a/x/1", 3), ("eur/shop/b", 4)] {
        totals.add_account(&AccountBalance { key: key.into(), balance: Some(balance), ..Default::default() }).unwrap();
    }
    let totals = totals.list_totals(&["eur/".into()]);
    let totals = Vec::from_iter(totals.iter().map(|total| (&total.prefix[..], &total.total[..], total.is_ledger)));
    let expected_totals =
        [(&b"eur/"[..], "0", true), (b"eur/shop/", "7", false), (b"eur/shop/a/", "3", false), (b"usd/", "0", false)];
    assert_eq!(totals, expected_totals);
}
