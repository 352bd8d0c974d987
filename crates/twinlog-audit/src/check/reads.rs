//! Checks gets, reads, subscriptions and trims against the log.

use super::timeline::{RunningMaximum, get_read_position};
use super::{Check, Generation, GroupHistory, Report};
use crate::history::{Attempt, Body, ErrorCode, Page, ReadSource, Request};

pub fn check_reads(group: &GroupHistory, generation: &Generation, report: &mut Report) {
    for attempt in &generation.attempts {
        if let Some(position) = get_read_position(attempt) {
            let minimum = generation.timeline.get_minimum_position(attempt.start_us);
            if position < minimum {
                report.reject_attempt(
                    Check::RealTimeOrder,
                    attempt,
                    &format!("offset {minimum} was committed before the call"),
                );
            }
            if generation.log.is_within_append(group, position) {
                report.reject_attempt(Check::Atomicity, attempt, "end_offset is within an append");
            }
        }
        check_get(attempt, generation, report);
        if let (&Request::Read { source, from_offset, max_records }, Some(page)) =
            (&attempt.request, attempt.get_page())
            && let Some(defect) = find_page_defect(page, source, from_offset, max_records)
        {
            report.reject_attempt(Check::ReadRange, attempt, defect);
        }
    }
    check_start_offsets(group, generation, report);
}

fn check_get(attempt: &Attempt, generation: &Generation, report: &mut Report) {
    let (Request::Get { keys }, Some(Body::Get { records, end_offset })) = (&attempt.request, attempt.get_body())
    else {
        return;
    };
    if *end_offset > generation.log.get_end_offset() {
        // The log is known up to the last final get, which the check of real time compares this one with.
        return;
    }
    let expected_records: Vec<_> = keys.iter().map(|key| generation.log.get_latest_record(key, *end_offset)).collect();
    let actual_records: Vec<_> = records.iter().map(Option::as_ref).collect();
    if actual_records != expected_records {
        let difference = expected_records.iter().zip(&actual_records).find(|(expected, actual)| expected != actual);
        report.reject_attempt(Check::GetResult, attempt, &format!("(expected, actual) = {difference:?}"));
    }
}

fn find_page_defect(page: &Page, source: ReadSource, from_offset: u64, max_records: u32) -> Option<&'static str> {
    let record_count = page.records.len() as u64;
    let defects = [
        (
            page.records.iter().zip(from_offset..).any(|(record, offset)| record.offset != offset),
            "the records have a gap or a repeat",
        ),
        (record_count > max_records.into(), "there are more records than max_records"),
        (from_offset + record_count > page.end_offset, "the range is beyond end_offset"),
        (from_offset < page.start_offset, "the range is below start_offset"),
        (page.two_copy_offset > page.end_offset, "two_copy_offset is beyond end_offset"),
        (
            source == ReadSource::Read && record_count == 0 && from_offset < page.end_offset,
            "a record exists, but none is returned",
        ),
    ];
    defects.into_iter().find_map(|(is_present, defect)| is_present.then_some(defect))
}

fn get_linearizable_start_offset(attempt: &Attempt) -> Option<u64> {
    match attempt.get_body()? {
        Body::Trim { start_offset } => Some(*start_offset),
        Body::Read(page) => get_read_position(attempt).map(|_| page.start_offset),
        _ => None,
    }
}

/// The start offset never decreases, reaches each acknowledged trim, and passes no trim that was sent.
fn check_start_offsets(group: &GroupHistory, generation: &Generation, report: &mut Report) {
    let reported_offsets = generation
        .attempts
        .iter()
        .filter_map(|attempt| Some((attempt.end_us, get_linearizable_start_offset(attempt)?)));
    let reported_offsets = RunningMaximum::new(reported_offsets);
    let requested_offsets = group.attempts.iter().filter_map(|attempt| match attempt.request {
        Request::Trim { before_offset } if !attempt.is_not_applied() => Some((attempt.start_us, before_offset)),
        _ => None,
    });
    let requested_offsets = RunningMaximum::new(requested_offsets.chain([(0, group.start.end_offset)]));
    for attempt in &generation.attempts {
        let maximum =
            if group.setup.is_exclusive { requested_offsets.get_maximum_before(attempt.end_us) } else { u64::MAX };
        let mut minimum = reported_offsets.get_maximum_before(attempt.start_us);
        if let Request::Trim { before_offset } = attempt.request {
            minimum = minimum.max(before_offset);
        }
        if get_linearizable_start_offset(attempt).is_some_and(|offset| !(minimum..=maximum).contains(&offset)) {
            report.reject_attempt(
                Check::Trim,
                attempt,
                &format!("expected a start_offset from {minimum} to {maximum}"),
            );
        }
        if attempt.get_error_code() == Some(ErrorCode::OffsetOutOfRange) {
            let committed_offset = generation.timeline.get_minimum_position(attempt.start_us);
            let is_in_range = match attempt.request {
                Request::Read { source: ReadSource::Read, from_offset, .. } => {
                    (maximum..=committed_offset).contains(&from_offset)
                }
                // A subscriber asks only for offsets that it has seen committed.
                Request::Read { source: ReadSource::Subscribe, from_offset, .. } => from_offset >= maximum,
                Request::Trim { before_offset } => before_offset <= committed_offset,
                _ => false,
            };
            if is_in_range {
                report.reject_attempt(Check::ReadRange, attempt, "the offset was committed and not trimmed");
            }
        }
    }
}
