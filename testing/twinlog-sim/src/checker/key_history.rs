//! Checks the pages of histories.

use twinlog_proto::v1::{HistoryReply, HistoryRequest, ReadRequest};

use super::History;
use crate::{Violation, violation::require};

/// Returns the offset of the first record whose timestamp is at least `timestamp_ms`, or the end of the log.
fn find_offset_at_time(history: &History, timestamp_ms: u64) -> u64 {
    history.records.partition_point(|record| record.timestamp < timestamp_ms) as u64
}

/// Returns the offset that the `from_time` of `request` selects.
pub(super) fn find_start_offset(history: &History, request: &ReadRequest) -> u64 {
    if request.by_logical_time {
        return history.records.partition_point(|record| record.logical_time < request.from_time) as u64;
    }
    find_offset_at_time(history, request.from_time)
}

/// `min_end_offset` is the end of the committed log when the call arrived.
pub(super) fn check_key_history(
    history: &History,
    request: &HistoryRequest,
    reply: &HistoryReply,
    min_end_offset: u64,
) -> Result<(), Violation> {
    let generation = reply.header.unwrap_or_default().generation;
    let has_generation =
        request.cursor.into_iter().chain(reply.next_cursor).all(|cursor| cursor.generation == generation);
    require!(has_generation, Linearizability, "a cursor has another generation than the page");
    let to_time = if request.to_time == 0 { u64::MAX } else { request.to_time };
    let offsets = match request.cursor {
        Some(cursor) => cursor.start_offset..cursor.end_offset,
        None => find_offset_at_time(history, request.from_time)..find_offset_at_time(history, to_time),
    };
    let timestamps_ms = request.from_time..to_time;
    let records: Vec<_> = reply.changes.iter().filter_map(|change| change.record.as_ref()).collect();
    let end_offset = records.first().map_or(0, |record| record.offset + 1).max(min_end_offset).min(offsets.end);
    let candidates = history.records.get(offsets.start as usize..end_offset as usize).unwrap_or_default();
    let mut expected =
        candidates.iter().rev().filter(|record| record.key == request.key && timestamps_ms.contains(&record.timestamp));
    let is_prefix = records.iter().all(|record| expected.next() == Some(record));
    require!(is_prefix, Linearizability, "the changes differ from the key's newest records in {offsets:?}");
    let remaining_offsets = match reply.next_cursor {
        Some(cursor) => cursor.start_offset..cursor.end_offset,
        None if reply.trimmed => 0..history.start_offset,
        None => 0..0,
    };
    require!(
        expected.all(|record| remaining_offsets.contains(&record.offset)),
        Linearizability,
        "the page omits a record that is neither behind its cursor nor reported as trimmed"
    );
    let max_end_offset = records.last().map(|record| record.offset).or(request.cursor.map(|_| offsets.end - 1));
    require!(
        reply.next_cursor.zip(max_end_offset).is_none_or(|(cursor, max_offset)| cursor.end_offset <= max_offset),
        Linearizability,
        "next_cursor does not advance"
    );
    require!(!reply.trimmed || history.start_offset > 0, Linearizability, "nothing is trimmed");
    Ok(())
}
