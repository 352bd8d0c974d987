//! Checks gets, reads, subscriptions and trims against the log.

use super::log::Log;
use super::timeline::{get_linearizable_start_offset, get_read_position};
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
        if let Some(page) = attempt.get_page()
            && let Some(defect) = find_page_defect(page, &attempt.request, &generation.log)
        {
            report.reject_attempt(Check::ReadRange, attempt, defect);
        }
    }
    check_start_offsets(generation, report);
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
    let actual_records: Vec<_> = records.iter().map(Option::as_ref).collect();
    let start_offsets = generation.timeline.get_start_offset_range(attempt.start_us, attempt.end_us);
    let possible_results: Vec<Vec<_>> =
        (generation.log.list_bounds(keys.iter(), start_offsets, *end_offset).into_iter())
            .map(|bounds| keys.iter().map(|key| generation.log.get_latest_record(key, bounds)).collect())
            .collect();
    if !possible_results.contains(&actual_records) {
        let difference = possible_results[0].iter().zip(&actual_records).find(|(expected, actual)| expected != actual);
        report.reject_attempt(Check::GetResult, attempt, &format!("(expected, actual) = {difference:?}"));
    }
}

fn find_page_defect(page: &Page, request: &Request, log: &Log) -> Option<&'static str> {
    let Request::Read { source, from_offset, max_records, max_bytes } = *request else { return None };
    let record_count = page.records.len() as u64;
    let is_inside_append = |offset: u64| Some(!log.get_record(offset.checked_sub(1)?)?.last_in_append);
    let is_limited = record_count == u64::from(max_records) || max_bytes != 0;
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
        (
            page.incomplete != page.records.last().is_some_and(|record| !record.last_in_append),
            "incomplete disagrees with the last record",
        ),
        (
            page.incomplete && (!is_limited || page.records.iter().any(|record| record.last_in_append)),
            "the reply ends inside an append, although the request has no limit below its first append",
        ),
        (
            record_count > 0 && is_inside_append(from_offset) == Some(!page.starts_inside_append),
            "starts_inside_append disagrees with the previous record",
        ),
        (is_inside_append(page.two_copy_offset) == Some(true), "two_copy_offset is inside an append"),
    ];
    defects.into_iter().find_map(|(is_present, defect)| is_present.then_some(defect))
}

/// The start offset never decreases, reaches each acknowledged trim, and passes no trim that was sent.
fn check_start_offsets(generation: &Generation, report: &mut Report) {
    for attempt in &generation.attempts {
        let (mut minimum, maximum) =
            generation.timeline.get_start_offset_range(attempt.start_us, attempt.end_us).into_inner();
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
                // Only a trim beyond the position of the first page ends a scan.
                Request::Scan { .. } => maximum <= committed_offset,
                Request::Trim { before_offset } => before_offset <= committed_offset,
                _ => false,
            };
            if is_in_range {
                report.reject_attempt(Check::ReadRange, attempt, "the offset was committed and not trimmed");
            }
        }
    }
}
