//! Checks the pages of a key's history, and the start of a read from a time.

use twinlog_proto::v1::{HistoryEnd, HistoryReply, HistoryRequest, ReadReply, ReadRequest};

use super::History;
use crate::{Violation, violation::require};

/// Returns the offset at which `reply` must start.
pub(super) fn find_first_offset(history: &History, request: &ReadRequest, reply: &ReadReply) -> u64 {
    if request.from_time == 0 {
        return request.from_offset;
    }
    let mut offsets = request.from_offset.max(reply.start_offset)..reply.end_offset;
    offsets.find(|offset| history.records[*offset as usize].timestamp >= request.from_time).unwrap_or(reply.end_offset)
}

/// `min_end_offset` is the end of the log when the call arrived.
pub(super) fn check_history_page(
    history: &History,
    request: &HistoryRequest,
    reply: &HistoryReply,
    min_end_offset: u64,
) -> Result<(), Violation> {
    let mut states = (min_end_offset..=history.get_end_offset()).flat_map(|offset| history.list_states(offset));
    require!(
        request.cursor.is_some()
            || states.any(|state| history.find_live_record(&request.key, state) == reply.records.first()),
        Linearizability,
        "the first record was never the latest during the call"
    );
    let mut next_offset =
        request.cursor.map(|cursor| cursor.offset).or(reply.records.first().map(|first| first.offset));
    for record in &reply.records {
        let expected = next_offset.map(|offset| &history.records[offset as usize]);
        require!(expected == Some(record), Linearizability, "the next record of the key is {expected:?}");
        next_offset = record.previous_offset;
    }
    let ends_at_put = reply.records.last().is_some_and(|record| record.delta.is_none());
    let is_end_justified = match reply.end() {
        HistoryEnd::More => {
            !reply.records.is_empty() && reply.next_cursor.is_some_and(|cursor| Some(cursor.offset) == next_offset)
        }
        HistoryEnd::Trimmed => next_offset.is_some_and(|offset| offset < history.start_offset),
        HistoryEnd::Absent => next_offset.is_none() && !ends_at_put,
        HistoryEnd::Unlinked => ends_at_put,
    };
    require!(is_end_justified, Linearizability, "the page ends wrongly before the offset {next_offset:?}");
    require!(reply.records.len() <= request.max_records as usize, Linearizability, "the page exceeds max_records");
    Ok(())
}
