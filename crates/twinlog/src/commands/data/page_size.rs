//! Adapts the size of pages to the link, so that each arrives within the timeout.

use std::time::Duration;

use prost::Message;
use twinlog_client::Record;
use twinlog_client::limits::MAX_REPLY_BYTES;

/// The `max_bytes` of a reader's first page, and the lowest of any page.
pub const MIN_PAGE_BYTES: u32 = 128 << 10;

/// Returns the `max_bytes` after a page of `records` that took `duration`. It aims at an eighth of `timeout`.
pub fn adapt_page_bytes(records: &[Record], duration: Duration, timeout: Duration) -> u32 {
    let factor = (timeout / 8).div_duration_f64(duration).min(4.0);
    ((records.iter().map(Record::encoded_len).sum::<usize>() as f64 * factor) as u32)
        .clamp(MIN_PAGE_BYTES, MAX_REPLY_BYTES as u32)
}
