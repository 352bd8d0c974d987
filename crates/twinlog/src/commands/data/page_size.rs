//! Adapts the size of pages to the link, so that each arrives within the timeout.

use std::time::Duration;

use prost::Message;
use twinlog_client::Record;
use twinlog_client::limits::MAX_REPLY_BYTES;

/// The `max_bytes` of a reader's first page, and the lowest of any page.
pub const MIN_PAGE_BYTES: u32 = 128 << 10;

/// Returns the `max_bytes` after a page of `records` that took `duration`. It aims at an eighth of `timeout` more than the
/// `min_duration` of all pages, which may be latency, and at most at half of `timeout`.
pub fn adapt_page_bytes(records: &[Record], duration: Duration, min_duration: &mut Duration, timeout: Duration) -> u32 {
    *min_duration = duration.min(*min_duration);
    let factor = (*min_duration + timeout / 8).min(timeout / 2).div_duration_f64(duration).min(4.0);
    ((records.iter().map(Record::encoded_len).sum::<usize>() as f64 * factor) as u32)
        .clamp(MIN_PAGE_BYTES, MAX_REPLY_BYTES as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_grow_despite_latency_and_take_at_most_half_of_the_timeout() {
        let timeout = Duration::from_secs(5);
        for (latency_s, bytes_per_second, is_max_expected) in [(0.7, 1e8, true), (0.0, 1e6, false), (0.0, 6e4, false)] {
            let (mut page_bytes, mut min_duration) = (MIN_PAGE_BYTES, Duration::MAX);
            for _ in 0..8 {
                let duration = Duration::from_secs_f64(latency_s + f64::from(page_bytes) / bytes_per_second);
                assert!(duration.as_millis() <= timeout.as_millis() / 2);
                let record = Record { value: vec![0; page_bytes as usize].into(), ..Record::default() };
                page_bytes = adapt_page_bytes(&[record], duration, &mut min_duration, timeout);
            }
            assert_eq!(page_bytes as usize == MAX_REPLY_BYTES, is_max_expected);
        }
    }
}
