//! Checks one page of a scan against the committed log.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use twinlog_proto::v1::{Record, ScanCursor, ScanReply, ScanRequest, ScanScope};

use super::History;
use super::transfer_model::SystemKey;
use crate::{Violation, violation::require};

/// Checks `reply`, which must describe a time at which the end of the log was in `log_end_offsets`.
pub(super) fn check_scan(
    history: &History,
    request: &ScanRequest,
    reply: &ScanReply,
    log_end_offsets: RangeInclusive<u64>,
) -> Result<(), Violation> {
    let cursor = request.cursor.unwrap_or_default();
    let offsets = cursor.next_offset..reply.next_cursor.map_or(reply.end_offset, |next| next.next_offset);
    let is_next_cursor_valid = reply.next_cursor.is_none_or(|next| {
        let has_same_phase = request.cursor.is_some() && next.catching_up == cursor.catching_up;
        next.generation == reply.header.unwrap_or_default().generation
            && next.next_offset < next.end_offset
            && next.end_offset == reply.end_offset
            && (!has_same_phase || (next.end_offset == cursor.end_offset && !offsets.is_empty()))
    });
    require!(is_next_cursor_valid, Linearizability, "next_cursor does not continue the scan");
    require!(reply.start_offset <= history.start_offset, Linearizability, "start_offset is not committed");
    let is_within_limit = request.max_records == 0 || reply.records.len() <= request.max_records as usize;
    require!(is_within_limit, Linearizability, "the reply exceeds max_records");

    let last_records = list_last_records(history, request, offsets);
    if cursor.catching_up {
        require!(reply.end_offset == cursor.end_offset, Linearizability, "the end of the scan has moved");
        require!(reply.records.iter().eq(last_records), Linearizability, "the changes differ from the committed ones");
        return Ok(());
    }
    // The first page and the last one of the first phase report their point in time.
    let reports_time = request.cursor.is_none() || reply.next_cursor.is_none_or(|next| next.catching_up);
    let mut possible_ends = log_end_offsets.filter(|end_offset| !reports_time || *end_offset == reply.end_offset);
    let is_exact = possible_ends.any(|end_offset| {
        let is_latest = |record: &&Record| {
            let has_expired = record.expires && record.offset < reply.start_offset;
            !has_expired && history.is_latest_record(record, end_offset)
        };
        reply.records.iter().eq(last_records.iter().copied().filter(is_latest))
    });
    require!(is_exact, Linearizability, "the records were never the latest ones since the call arrived");
    Ok(())
}

/// Returns whether the log may have lacked an offset of `cursor` since it ended at `min_end_offset`.
pub(super) fn is_cursor_out_of_range(history: &History, cursor: ScanCursor, min_end_offset: u64) -> bool {
    let required_offset = if cursor.catching_up { cursor.next_offset } else { cursor.end_offset };
    required_offset < history.start_offset || cursor.end_offset > min_end_offset
}

/// Returns the last record in `offsets` of each key that `request` selects, in offset order.
fn list_last_records<'a>(history: &'a History, request: &ScanRequest, offsets: Range<u64>) -> Vec<&'a Record> {
    let records = history.records.get(offsets.start as usize..offsets.end as usize).unwrap_or_default();
    let matching_records = records.iter().filter(|record| match (SystemKey::from_record(record), request.scope()) {
        (Some(SystemKey::Hold(_)), ScanScope::Snapshot) => true,
        (Some(SystemKey::Hold(id)), ScanScope::Holds) => id.starts_with(&request.prefix),
        (_, scope) => scope != ScanScope::Holds && !record.key.is_empty() && record.key.starts_with(&request.prefix),
    });
    let records_by_key: BTreeMap<_, _> =
        matching_records.map(|record| ((&record.key, SystemKey::from_record(record)), record)).collect();
    let mut last_records: Vec<_> = records_by_key.into_values().collect();
    last_records.sort_unstable_by_key(|record| record.offset);
    last_records
}
