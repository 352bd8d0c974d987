//! Checks that the records of each scan, applied in order, are the state at its end offset.

use std::collections::BTreeMap;

use super::log::Bounds;
use super::{Check, Generation, Report};
use crate::history::{Attempt, Body, Page, Record, Request};

pub fn check_scans(generation: &Generation, report: &mut Report) {
    for attempt in &generation.attempts {
        // The end of a generation that a forced recovery replaced may never have been read.
        if let (Request::Scan { prefix }, Some(Body::Scan(page))) = (&attempt.request, attempt.get_body())
            && page.end_offset <= generation.log.get_end_offset()
            && let Err(defect) = check_scan(attempt, prefix, page, generation)
        {
            report.reject_attempt(Check::ScanResult, attempt, &defect);
        }
    }
}

fn check_scan(attempt: &Attempt, prefix: &str, page: &Page, generation: &Generation) -> Result<(), String> {
    let log = &generation.log;
    if let Some(pair) = page.records.windows(2).find(|pair| pair[0].offset >= pair[1].offset) {
        return Err(format!("the records are not in offset order: {pair:?}"));
    }
    let first_page_offset = generation.timeline.get_minimum_position(attempt.start_us);
    let mut actual_state: BTreeMap<&str, &Record> = BTreeMap::new();
    for record in &page.records {
        if record.offset >= page.end_offset || log.get_record(record.offset) != Some(record) {
            return Err(format!("{record:?} is not in the log below end_offset {}", page.end_offset));
        }
        let is_repeat = actual_state.insert(&record.key, record).is_some();
        if (is_repeat || record.tombstone) && record.offset < first_page_offset {
            return Err(format!("{record:?} is a repeat or a tombstone, but was written before the scan"));
        }
        if record.key.is_empty() || !record.key.starts_with(prefix) {
            return Err(format!("{record:?} has no key with the prefix {prefix:?}"));
        }
    }
    actual_state
        .retain(|_, record| !record.tombstone && (!record.attributes.expires || record.offset >= page.start_offset));
    let bounds = Bounds { start_offset: page.start_offset, end_offset: page.end_offset };
    for key in log.iterate_keys().filter(|key| key.starts_with(prefix)) {
        let (expected, actual) = (log.get_latest_record(key, bounds), actual_state.get(key).copied());
        if expected != actual {
            return Err(format!("expected {expected:?} at {bounds:?}, got {actual:?}"));
        }
    }
    Ok(())
}
