//! Pushes committed records to consumers, from memory.
//!
//! A consumer has one feed at each node, and watches a group at every node of its placement. The leader that the watch
//! names sends the records, and any other replica reports when it has taken over. A feed needs no proof of leadership,
//! because a committed record is the same on every replica.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

use twinlog_consensus::GroupId;
use twinlog_proto::limits::DEFAULT_READ_RECORDS;
use twinlog_proto::v1 as api;
use twinlog_storage::ReadLimits;

use crate::context::ShardContext;
use crate::group::{Group, GroupTable};
use crate::{FeedBatch, FeedId, FeedInput, Output, UnbuiltReadReply};

/// A batch gets no further page at this size, and a page exceeds it only by its first append.
const BATCH_BYTES: usize = 128 << 10;

/// The feeds of a node.
#[derive(Default)]
pub(super) struct FeedTable {
    feeds: BTreeMap<FeedId, Feed>,
    watchers: BTreeSet<(GroupId, FeedId)>,
    /// The feeds that may have something to send.
    due_feed_ids: BTreeSet<FeedId>,
}

#[derive(Default)]
struct Feed {
    watches: BTreeMap<GroupId, Watch>,
    changed_group_ids: VecDeque<GroupId>,
    is_batch_requested: bool,
}

#[derive(Default)]
struct Watch {
    /// `None` once the consumer has been told to act. `from_offset` advances with each page.
    request: Option<api::GroupWatch>,
    is_changed: bool,
}

/// What a watch has to report.
enum WatchResult {
    Unchanged,
    PageAdded { byte_count: usize, has_more: bool },
    NewLeader(api::ReplyHeader),
    NotLeading,
    NotInMemory,
}

impl FeedTable {
    pub fn handle_input(&mut self, feed_id: FeedId, input: FeedInput) {
        let feed = self.feeds.entry(feed_id).or_default();
        self.due_feed_ids.insert(feed_id);
        match input {
            FeedInput::Watch(watches) => {
                for (group_id, request) in watches {
                    feed.watches.entry(group_id).or_default().request = Some(request);
                    feed.mark_changed(group_id);
                    self.watchers.insert((group_id, feed_id));
                }
            }
            FeedInput::RequestBatch => feed.is_batch_requested = true,
            FeedInput::Close => {
                for group_id in feed.watches.keys() {
                    self.watchers.remove(&(*group_id, feed_id));
                }
                self.feeds.remove(&feed_id);
            }
        }
    }

    /// Notes that the group may have committed, changed its role or been removed.
    #[inline]
    fn record_change(&mut self, group_id: GroupId) {
        if self.watchers.is_empty() {
            return;
        }
        for (_, feed_id) in self.watchers.range((group_id, FeedId(0))..=(group_id, FeedId(u64::MAX))) {
            self.feeds.get_mut(feed_id).expect("a closed feed watches nothing").mark_changed(group_id);
            self.due_feed_ids.insert(*feed_id);
        }
    }

    /// Outputs a batch for each feed that has asked for one and has something to report.
    pub fn output_batches(&mut self, context: &mut ShardContext, groups: &GroupTable) {
        context.changed_groups.drain(..).for_each(|group_id| self.record_change(group_id));
        while let Some(feed_id) = self.due_feed_ids.pop_first() {
            let Some(feed) = self.feeds.get_mut(&feed_id).filter(|feed| feed.is_batch_requested) else { continue };
            if let Some(batch) = feed.collect_batch(context, groups) {
                feed.is_batch_requested = false;
                context.outputs.push(Output::FeedBatch { feed_id, batch: Box::new(batch) });
            }
        }
    }
}

impl Feed {
    fn mark_changed(&mut self, group_id: GroupId) {
        if self.watches.get_mut(&group_id).is_some_and(|watch| !mem::replace(&mut watch.is_changed, true)) {
            self.changed_group_ids.push_back(group_id);
        }
    }

    fn collect_batch(&mut self, context: &ShardContext, groups: &GroupTable) -> Option<FeedBatch> {
        let mut batch = FeedBatch::default();
        let mut batch_bytes = 0;
        while batch_bytes < BATCH_BYTES
            && let Some(group_id) = self.changed_group_ids.pop_front()
        {
            let watch = self.watches.get_mut(&group_id).expect("only a watched group is marked");
            watch.is_changed = false;
            let Some(mut request) = watch.request.take() else { continue };
            match evaluate_watch(context, groups.get(group_id), &mut request, &mut batch.pages) {
                WatchResult::Unchanged => watch.request = Some(request),
                WatchResult::PageAdded { byte_count, has_more } => {
                    watch.request = Some(request);
                    batch_bytes += byte_count;
                    if has_more {
                        self.mark_changed(group_id);
                    }
                }
                WatchResult::NewLeader(header) => batch.notices.new_leaders.push(header),
                WatchResult::NotLeading => batch.notices.lost_groups.push(request.group),
                WatchResult::NotInMemory => batch.notices.lagging_groups.push(request.group),
            }
        }
        let is_empty = batch.pages.is_empty() && batch.notices == api::FeedReply::default();
        (!is_empty).then_some(batch)
    }
}

fn evaluate_watch(
    context: &ShardContext,
    group: Option<&Group>,
    watch: &mut api::GroupWatch,
    pages: &mut Vec<UnbuiltReadReply>,
) -> WatchResult {
    let is_source = watch.leader_node_id == context.get_node_id().0;
    let Some(group) = group.filter(|group| group.can_serve_calls(context) && !group.is_restoring()) else {
        return if is_source { WatchResult::NotLeading } else { WatchResult::Unchanged };
    };
    let header = group.create_header(context);
    match (header.generation, header.term).cmp(&(watch.generation, watch.term)) {
        std::cmp::Ordering::Greater => WatchResult::NewLeader(header),
        _ if !is_source => WatchResult::Unchanged,
        std::cmp::Ordering::Less => WatchResult::NotLeading,
        std::cmp::Ordering::Equal => read_next_page(context, group, header, watch, pages),
    }
}

fn read_next_page(
    context: &ShardContext,
    group: &Group,
    header: api::ReplyHeader,
    watch: &mut api::GroupWatch,
    pages: &mut Vec<UnbuiltReadReply>,
) -> WatchResult {
    let state = context.get_log(group.id).get_state();
    let (start_offset, end_offset) = (state.get_start_offset(), state.get_next_offset());
    let two_copy_offset = group.get_two_copy_offset(context);
    let limit_offset = if watch.two_copies { two_copy_offset } else { end_offset };
    if watch.from_offset >= limit_offset {
        return WatchResult::Unchanged;
    }
    let max_records = (limit_offset - watch.from_offset).min(DEFAULT_READ_RECORDS as u64) as usize;
    let limits = ReadLimits { max_records, max_bytes: BATCH_BYTES };
    let page = match context.storage.read_memory_records(group.id, watch.from_offset, limits.into()) {
        Ok(Some(page)) if !page.is_empty() => page,
        _ => return WatchResult::NotInMemory,
    };
    watch.from_offset = page.get_next_offset();
    let reply =
        api::ReadReply { header: Some(header), end_offset, two_copy_offset, start_offset, ..Default::default() };
    let byte_count = page.get_max_encoded_bytes();
    pages.push(UnbuiltReadReply::new(api::ReadRequest::default(), reply, page));
    WatchResult::PageAdded { byte_count, has_more: watch.from_offset < limit_offset }
}
