//! Keeps enough reads in flight that a long round trip to the nodes does not limit a copy.
//!
//! A page ends at a size, so the index at which the next one starts is known only from its reply. The reads ahead start
//! at estimates, which overlap a little. A gap costs one further read.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, future::BoxFuture, stream::FuturesOrdered};
use twinlog_proto::v1::{Error, ReadEntriesReply};

use super::cluster::GroupClient;

const MIN_READ_COUNT: usize = 4;
/// Bounds the memory of replies.
const MAX_READ_COUNT: usize = 128;
/// With the default page, one group reaches about 60 MB/s.
const ROUND_TRIP_PER_GROUP_READ: Duration = Duration::from_millis(4);

/// The reads that the groups of one partition share.
pub(super) struct ReadWindow {
    round_trip: Duration,
    reading_group_count: AtomicUsize,
}

impl ReadWindow {
    pub fn new(round_trip: Duration) -> Self {
        Self { round_trip, reading_group_count: AtomicUsize::new(0) }
    }

    /// Returns the limit of all groups together.
    pub fn get_read_count(&self) -> usize {
        (MIN_READ_COUNT + self.round_trip.as_millis() as usize).min(MAX_READ_COUNT)
    }

    /// Nearby nodes get one read of a group at a time, because commits wait while a node encodes a reply.
    fn get_group_read_count(&self) -> usize {
        let needed_count = 1 + self.round_trip.div_duration_f32(ROUND_TRIP_PER_GROUP_READ) as usize;
        needed_count.min(self.get_read_count() / self.reading_group_count.load(Relaxed).max(1))
    }
}

/// Reads consecutive pages of one group.
pub(super) struct PageReader<'a> {
    client: &'a GroupClient,
    window: &'a ReadWindow,
    /// The `after_index` of each of `reads`, in ascending order.
    start_indexes: VecDeque<u64>,
    reads: FuturesOrdered<BoxFuture<'a, Result<ReadEntriesReply, Error>>>,
    /// The distance between two reads ahead. Unknown before the first page.
    stride: Option<u64>,
}

impl<'a> PageReader<'a> {
    pub fn new(client: &'a GroupClient, window: &'a ReadWindow) -> Self {
        window.reading_group_count.fetch_add(1, Relaxed);
        Self { client, window, start_indexes: VecDeque::new(), reads: FuturesOrdered::new(), stride: None }
    }

    /// Returns the page after `after_index`. No read ahead starts at or after `end_index`.
    pub async fn read_page(&mut self, after_index: u64, end_index: u64) -> Result<ReadEntriesReply, Error> {
        loop {
            if self.start_indexes.front().is_none_or(|start_index| *start_index > after_index) {
                self.start_indexes.push_front(after_index);
                self.reads.push_front(Box::pin(self.client.read_page(after_index, false)));
            }
            while self.start_indexes.len() < self.window.get_group_read_count()
                && let Some((last_index, stride)) = self.start_indexes.back().zip(self.stride)
                && let start_index = (last_index + stride).max(after_index)
                && start_index < end_index
            {
                self.start_indexes.push_back(start_index);
                self.reads.push_back(Box::pin(self.client.read_page(start_index, false)));
            }
            let page = self.reads.next().await.expect("a read is in flight")?;
            let start_index = self.start_indexes.pop_front().expect("each read has an index");
            self.stride = Some((page.last_index.saturating_sub(start_index) * 7 / 8).max(1));
            if start_index == after_index {
                return Ok(page);
            }
            if let Some(page) = drop_entries_up_to(page, after_index) {
                return Ok(page);
            }
        }
    }
}

impl Drop for PageReader<'_> {
    fn drop(&mut self) {
        self.window.reading_group_count.fetch_sub(1, Relaxed);
    }
}

/// Returns the rest of `page` after `after_index`, unless that is empty or the epoch of that index is unknown.
fn drop_entries_up_to(mut page: ReadEntriesReply, after_index: u64) -> Option<ReadEntriesReply> {
    if page.last_index <= after_index || page.previous_epoch != page.last_epoch {
        return None;
    }
    let dropped_count = page.indexes.partition_point(|index| *index <= after_index);
    page.indexes.drain(..dropped_count);
    page.commands.drain(..dropped_count.min(page.commands.len()));
    Some(page)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::time::{Instant, sleep};
    use twinlog_proto::v1::{ClusterMetadata, EntryEpoch, call::Request, call_reply::Result as CallResult};

    use super::*;
    use crate::Cluster;

    const ROUND_TRIP: Duration = Duration::from_millis(80);
    const LAST_INDEX: u64 = 100_000;

    /// Its pages have 95 to 105 entries, or rarely 3, and its term changes every 10,000 entries.
    struct DistantCluster;

    fn get_epoch(index: u64) -> Option<EntryEpoch> {
        Some(EntryEpoch { term: index / 10_000, ..Default::default() })
    }

    impl Cluster for DistantCluster {
        fn execute_call(&self, request: Request, _: Duration) -> BoxFuture<'_, CallResult> {
            let Request::ReadEntries(request) = request else { panic!("{request:?} is no read") };
            let start_index = request.after_index;
            let last_index =
                LAST_INDEX.min(start_index + if start_index % 97 == 5 { 3 } else { 95 + start_index % 11 });
            let indexes = Vec::from_iter(start_index + 1..=last_index);
            let commands = indexes.iter().map(|index| index.to_string().into()).collect();
            let [previous_epoch, last_epoch] = [start_index, last_index].map(get_epoch);
            let page =
                ReadEntriesReply { indexes, commands, last_index, previous_epoch, last_epoch, ..Default::default() };
            Box::pin(async {
                sleep(ROUND_TRIP).await;
                CallResult::ReadEntries(page.into())
            })
        }

        fn fetch_metadata(&self) -> BoxFuture<'_, Result<Arc<ClusterMetadata>, Error>> {
            Box::pin(async { Ok(Arc::default()) })
        }

        fn get_cached_metadata(&self) -> Arc<ClusterMetadata> {
            Arc::default()
        }

        fn read_unix_ms(&self) -> u64 {
            0
        }
    }

    #[tokio::test(start_paused = true)]
    async fn distant_group_is_read_exactly_in_a_tenth_of_the_round_trips() {
        let client = GroupClient { cluster: Arc::new(DistantCluster), group: 0, page_bytes: 1 };
        let (window, start_time) = (ReadWindow::new(ROUND_TRIP), Instant::now());
        let (mut reader, mut last_index) = (PageReader::new(&client, &window), 0);
        while last_index < LAST_INDEX {
            let page = reader.read_page(last_index, LAST_INDEX).await.unwrap();
            assert_eq!(page.previous_epoch, get_epoch(last_index));
            assert!(page.indexes.iter().copied().eq(last_index + 1..=page.last_index));
            assert!(page.commands.into_iter().eq(page.indexes.iter().map(u64::to_string)));
            last_index = page.last_index;
        }
        assert!(start_time.elapsed() <= ROUND_TRIP * 100, "{:?}", start_time.elapsed());
    }
}
