//! Carries the watches of consumers to the event loop, and its batches back.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use tokio::sync::mpsc;
use twinlog_shard::{FeedBatch, FeedId, FeedInput, Input};

use crate::event::{Event, EventSender};

/// Each holds at most one batch, because the shard sends only on request.
type BatchSenders = HashMap<FeedId, mpsc::UnboundedSender<Box<FeedBatch>>>;

pub(crate) struct FeedQueue {
    events: EventSender,
    next_feed_id: AtomicU64,
    senders: Mutex<BatchSenders>,
}

/// One feed of the shard, which is closed when this is dropped.
pub(crate) struct ShardFeed<'a> {
    queue: &'a FeedQueue,
    feed_id: FeedId,
}

impl FeedQueue {
    pub fn new(events: EventSender) -> Self {
        Self { events, next_feed_id: AtomicU64::new(0), senders: Mutex::default() }
    }

    pub fn open_feed(&self) -> (ShardFeed<'_>, mpsc::UnboundedReceiver<Box<FeedBatch>>) {
        let feed_id = FeedId(self.next_feed_id.fetch_add(1, Relaxed));
        let (sender, batches) = mpsc::unbounded_channel();
        self.lock_senders().insert(feed_id, sender);
        (ShardFeed { queue: self, feed_id }, batches)
    }

    pub fn send_batch(&self, feed_id: FeedId, batch: Box<FeedBatch>) {
        if let Some(sender) = self.lock_senders().get(&feed_id) {
            let _closed = sender.send(batch);
        }
    }

    fn lock_senders(&self) -> MutexGuard<'_, BatchSenders> {
        self.senders.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ShardFeed<'_> {
    pub fn send_input(&self, input: FeedInput) {
        self.queue.events.send_event(Event::Input(Input::Feed { feed_id: self.feed_id, input }));
    }
}

impl Drop for ShardFeed<'_> {
    fn drop(&mut self) {
        self.queue.lock_senders().remove(&self.feed_id);
        self.send_input(FeedInput::Close);
    }
}
