//! Keeps the end of a page from describing records that its caller may not read.
//!
//! The leader ends a page by all records that match the request. So it gets a coarser request, and the node that has the
//! caller's certificate applies the original one to the filtered page.

use std::mem;

use bytes::Bytes;
use prost::Message;
use twinlog_proto::limits::{MAX_KEY_BYTES, MAX_REPLY_BYTES};
use twinlog_proto::v1::{
    Header, ReadReply, Record, ScanScope, call::Request, call_reply::Result as CallResult, system_record::Row,
};

/// The part of a request that the leader has not seen.
pub(super) enum PageFilter {
    MaxBytes(usize),
    HoldIdPrefix(Bytes),
}

impl PageFilter {
    /// Leaves an invalid field in `request`, so that its validation still fails.
    pub fn take_from_request(request: &mut Request) -> Option<Self> {
        let is_valid_limit = |max_bytes: u32| (1..=MAX_REPLY_BYTES).contains(&(max_bytes as usize));
        let round_limit = |max_bytes: u32| if is_valid_limit(max_bytes) { 1 << max_bytes.ilog2() } else { max_bytes };
        match request {
            Request::Read(read) if is_valid_limit(read.max_bytes) => {
                Some(Self::MaxBytes(mem::take(&mut read.max_bytes) as usize))
            }
            // The leader keeps the position of a fetch and computes that of a scan, so their pages cannot be shortened.
            Request::Fetch(fetch) => {
                fetch.max_bytes = round_limit(fetch.max_bytes);
                None
            }
            Request::Scan(scan) if scan.scope() != ScanScope::Keys => {
                scan.max_bytes = round_limit(scan.max_bytes);
                (scan.scope() == ScanScope::Holds && (1..=MAX_KEY_BYTES).contains(&scan.prefix.len()))
                    .then(|| Self::HoldIdPrefix(mem::take(&mut scan.prefix)))
            }
            _ => None,
        }
    }

    pub fn apply_to_result(&self, result: &mut CallResult) {
        match (self, result) {
            (Self::MaxBytes(max_bytes), CallResult::Read(reply)) => shorten_page(reply, *max_bytes),
            (Self::HoldIdPrefix(prefix), CallResult::Scan(reply)) => reply.records.retain(|record| {
                matches!(
                    record.get_system_row(),
                    Some(Row::Hold(hold) | Row::ClosedHold(hold) | Row::ExpiredHold(hold)) if hold.id.starts_with(prefix)
                )
            }),
            _ => {}
        }
    }
}

/// Keeps the whole appends within `max_bytes`, or else at least one record of the first.
fn shorten_page(reply: &mut ReadReply, max_bytes: usize) {
    let mut byte_count = 0;
    let exceeds_limit = |record: &Record| {
        byte_count += record.key.len() + record.value.len() + Header::sum_bytes(&record.headers);
        byte_count += record.system.as_ref().map_or(0, |system| system.encoded_len());
        byte_count > max_bytes
    };
    let Some(fitting_count) = reply.records.iter().position(exceeds_limit) else { return };
    let last_index = reply.records[..fitting_count].iter().rposition(|record| record.last_in_append);
    let last_index = last_index.unwrap_or(fitting_count.saturating_sub(1));
    reply.records.truncate(last_index + 1);
    reply.incomplete = !reply.records[last_index].last_in_append;
    reply.next_offset = reply.records[last_index].offset + 1;
}
