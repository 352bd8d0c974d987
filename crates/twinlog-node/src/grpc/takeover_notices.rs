//! Tells the client of a `Batch` stream whether this node's rack takes over (journal/clients/takeover-notices.md).

use std::time::{Duration, Instant};

use futures::{Stream, stream};
use tokio::time::sleep;

use crate::shard_handle::ShardHandle;

/// The notices of all streams are spread over this time for each, so that they leave the thread to the takeover. A
/// client needs only the first notice of any node.
const INTERVAL_PER_STREAM: Duration = Duration::from_micros(100);
/// The resolution of the timers. A shorter delay is skipped.
const MIN_DELAY: Duration = Duration::from_millis(1);

/// Yields the values of `BatchReply.is_taking_over` for one stream, whose client at first assumes false.
pub(super) fn watch_takeovers(shard: &ShardHandle) -> impl Stream<Item = bool> {
    stream::unfold((shard.subscribe_to_takeovers(), false), move |(mut takeovers, reported_value)| async move {
        let is_news = |start_time: &Option<Instant>| start_time.is_some() != reported_value;
        // A new stream gets its notice at once, because its client probably searches for a leader.
        if !is_news(&takeovers.borrow_and_update()) {
            takeovers.wait_for(is_news).await.ok()?;
            let delay = INTERVAL_PER_STREAM * rand::random_range(0..shard.count_takeover_subscribers() as u32);
            if delay >= MIN_DELAY {
                sleep(delay).await;
            }
        }
        Some((!reported_value, (takeovers, !reported_value)))
    })
}
