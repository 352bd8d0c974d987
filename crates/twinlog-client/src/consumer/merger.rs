//! Decides for each group whether a feed or a read delivers it, and merges their pages.
//!
//! A group is watched while its leader has the next records in memory and a feed to this consumer. Otherwise reads,
//! which find the leader and can be forwarded, bring it to that point. Only a read can end the consumer with an error.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use twinlog_proto::limits::DEFAULT_READ_BYTES;
use twinlog_proto::v1::{FeedReply, GroupWatch};

use super::feed::{FeedEvent, WINDOW_BYTES, run_feed};
use super::position::{advance_position, get_limit_offset};
use super::reads::{ReadKind, ReadResult, find_start, read_group, sleep_before_retry};
use crate::{
    Client, ClusterMetadata, ConsumeRequest, ConsumedPage, Error, ErrorCode, GroupPosition, ReadReply, ReplyHeader,
};

const MAX_CONCURRENT_PAGES: usize = 8;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const MAX_QUEUED_FEED_REPLIES: usize = 8;
/// A group's state, and its task and call while it has no watch.
const GROUP_BYTES: usize = 2 << 10;

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Starting,
    /// Waits for a status, or for a feed to name a new leader.
    FindingLeader,
    /// Has a read of a page, or waits for one in `page_queue`.
    ReadingPage,
    Watching(ReplyHeader),
}

struct GroupState {
    /// After the last page in `pages`. Unknown while the group is starting, unless the request gives it.
    position: Option<GroupPosition>,
    mode: Mode,
    /// Counts the changes of `mode`. The result of a read from before the last one is ignored.
    step: u64,
    /// Why the last read has failed.
    failure: Option<Box<Error>>,
}

struct FeedHandle {
    watches: mpsc::UnboundedSender<GroupWatch>,
    is_connected: bool,
}

pub struct Merger {
    client: Client,
    request: Arc<ConsumeRequest>,
    metadata: Arc<ClusterMetadata>,
    groups: HashMap<u32, GroupState>,
    has_started: bool,
    last_warning_time: Option<Instant>,
    reads: JoinSet<(u32, u64, ReadResult)>,
    page_queue: VecDeque<u32>,
    page_read_count: usize,
    feeds: HashMap<u32, FeedHandle>,
    feed_tasks: JoinSet<()>,
    feed_sender: mpsc::Sender<(u32, FeedEvent)>,
    feed_events: mpsc::Receiver<(u32, FeedEvent)>,
    pages: VecDeque<ConsumedPage>,
}

impl Merger {
    /// `request` lists its groups, which include those of its positions.
    pub fn new(client: Client, request: ConsumeRequest) -> Self {
        let positions: HashMap<_, _> = request.positions.iter().map(|position| (position.group, *position)).collect();
        let create_state = |group: &u32| {
            (
                *group,
                GroupState { position: positions.get(group).copied(), mode: Mode::Starting, step: 0, failure: None },
            )
        };
        let (feed_sender, feed_events) = mpsc::channel(MAX_QUEUED_FEED_REPLIES);
        Self {
            metadata: client.get_metadata(),
            groups: request.groups.iter().map(create_state).collect(),
            client,
            request: Arc::new(request),
            has_started: false,
            last_warning_time: None,
            reads: JoinSet::new(),
            page_queue: VecDeque::new(),
            page_read_count: 0,
            feeds: HashMap::default(),
            feed_tasks: JoinSet::new(),
            feed_sender,
            feed_events,
            pages: VecDeque::new(),
        }
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let feed_count = self.metadata.nodes.len().min(self.groups.len()).min(MAX_QUEUED_FEED_REPLIES);
        let page_count = self.groups.len().min(MAX_CONCURRENT_PAGES);
        self.groups.len() * GROUP_BYTES + feed_count * 2 * WINDOW_BYTES as usize + page_count * DEFAULT_READ_BYTES
    }

    /// Returns the errors of the groups whose last read has failed.
    pub fn list_failures(&self) -> impl Iterator<Item = (u32, &Error)> {
        self.groups.iter().filter_map(|(group, state)| Some((*group, state.failure.as_deref()?)))
    }

    /// Waits for at least one page, and returns the queue of all. Cancellation safe.
    pub async fn wait_for_pages(&mut self) -> Result<&mut VecDeque<ConsumedPage>, Error> {
        if !std::mem::replace(&mut self.has_started, true) {
            self.request.clone().groups.iter().for_each(|group| self.start_group(*group, false));
        }
        while self.pages.is_empty() {
            tokio::select! {
                Some((node_id, event)) = self.feed_events.recv() => self.handle_feed_event(node_id, event),
                Some(result) = self.reads.join_next() => {
                    let result = result.map_err(|panic| Error::not_applied(ErrorCode::Unspecified, panic.to_string()));
                    let (group, step, result) = result?;
                    self.handle_read_result(group, step, result)?;
                }
            }
        }
        for _ in 0..self.feed_events.len() {
            if let Ok((node_id, event)) = self.feed_events.try_recv() {
                self.handle_feed_event(node_id, event);
            }
        }
        Ok(&mut self.pages)
    }

    fn set_mode(&mut self, group: u32, mode: Mode) -> &mut GroupState {
        let state = self.groups.get_mut(&group).expect("the consumer has the group");
        state.mode = mode;
        state.step += 1;
        state
    }

    fn start_group(&mut self, group: u32, is_retry: bool) {
        let &mut GroupState { position, step, .. } = self.set_mode(group, Mode::Starting);
        let (client, request) = (self.client.clone(), self.request.clone());
        let read = async move {
            if is_retry {
                sleep_before_retry().await;
            }
            (group, step, Box::pin(find_start(&client, request, group, position)).await)
        };
        self.reads.spawn_on(read, self.client.get_runtime());
        for node_id in self.metadata.groups[group as usize].list_node_ids() {
            self.open_feed(node_id);
        }
    }

    fn start_read(&mut self, group: u32, kind: ReadKind) {
        let mode = if kind == ReadKind::Page { Mode::ReadingPage } else { Mode::FindingLeader };
        let &mut GroupState { position, step, .. } = self.set_mode(group, mode);
        if kind == ReadKind::Page {
            if self.page_read_count == MAX_CONCURRENT_PAGES {
                return self.page_queue.push_back(group);
            }
            self.page_read_count += 1;
        }
        let (client, position) = (self.client.clone(), position.expect("the group has started"));
        let read = async move { (group, step, read_group(&client, position, kind).await) };
        self.reads.spawn_on(read, self.client.get_runtime());
    }

    fn handle_read_result(&mut self, group: u32, step: u64, result: ReadResult) -> Result<(), Error> {
        let Some(state) = self.groups.get_mut(&group).filter(|state| state.step == step) else { return Ok(()) };
        let mode = state.mode;
        state.failure = result.as_ref().err().cloned().map(Box::new);
        match result {
            Ok((position, reply)) => self.handle_read_reply(mode, position, reply),
            Err(error) if error.is_transient() => {
                if self.last_warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
                    self.last_warning_time = Some(Instant::now());
                    tracing::warn!(group, %error, "the consumer is waiting for a group");
                }
                match mode {
                    Mode::Starting => self.start_group(group, true),
                    _ => self.start_read(group, ReadKind::DelayedStatus),
                }
            }
            Err(error) => return Err(Error { message: format!("group {group}: {}", error.message), ..error }),
        }
        if mode == Mode::ReadingPage {
            self.page_read_count -= 1;
            if let Some(next_group) = self.page_queue.pop_front() {
                self.start_read(next_group, ReadKind::Page);
            }
        }
        Ok(())
    }

    fn handle_read_reply(&mut self, mode: Mode, start: GroupPosition, reply: ReadReply) {
        let (group, header, end_offset) = (start.group, reply.header.unwrap_or_default(), reply.end_offset);
        let limit_offset = get_limit_offset(&reply, self.request.two_copies);
        let state = self.groups.get_mut(&group).expect("the consumer has the group");
        if mode == Mode::Starting {
            state.position = Some(start);
        }
        let offset = self.deliver_page(group, reply).unwrap_or(start.offset);
        let has_feed = self.open_feed(header.leader_node_id).is_connected;
        if offset < limit_offset && (mode == Mode::ReadingPage || !has_feed) {
            self.start_read(group, ReadKind::Page);
        } else if has_feed {
            self.watch_group(header);
        } else if offset < end_offset {
            self.start_read(group, ReadKind::DelayedStatus);
        } else {
            self.start_read(group, ReadKind::NextStatus);
        }
    }

    /// Queues the new records of `reply`, and returns the group's next offset. Returns `None` after a gap.
    fn deliver_page(&mut self, group: u32, reply: ReadReply) -> Option<u64> {
        let state = self.groups.get_mut(&group)?;
        let page = advance_position(state.position.as_mut()?, reply, self.request.two_copies).ok()?;
        let next_offset = page.next_offset;
        if !page.records.is_empty() || state.mode == Mode::Starting {
            self.pages.push_back(page);
        }
        Some(next_offset)
    }

    fn open_feed(&mut self, node_id: u32) -> &mut FeedHandle {
        self.feeds.entry(node_id).or_insert_with(|| {
            let (watches, receiver) = mpsc::unbounded_channel();
            let feed = run_feed(self.client.clone(), node_id, receiver, self.feed_sender.clone());
            self.feed_tasks.spawn_on(feed, self.client.get_runtime());
            FeedHandle { watches, is_connected: false }
        })
    }

    /// Asks the leader of `header` for the next records, and the other nodes of the group to report a successor.
    fn watch_group(&mut self, header: ReplyHeader) {
        let ReplyHeader { group, generation, term, leader_node_id, .. } = header;
        let state = self.set_mode(group, Mode::Watching(header));
        state.failure = None;
        let from_offset = state.position.expect("the group has started").offset;
        let watch =
            GroupWatch { group, from_offset, generation, term, leader_node_id, two_copies: self.request.two_copies };
        let other_node_ids = self.metadata.groups[group as usize].list_node_ids().filter(|id| *id != leader_node_id);
        for node_id in other_node_ids.chain([leader_node_id]) {
            let feed = self.open_feed(node_id);
            if feed.is_connected {
                let _panicked = feed.watches.send(watch);
            }
        }
    }

    fn list_watches(&self, is_selected: impl Fn(&ReplyHeader) -> bool) -> Vec<ReplyHeader> {
        let get_header = |state: &GroupState| if let Mode::Watching(header) = state.mode { Some(header) } else { None };
        self.groups.values().filter_map(get_header).filter(is_selected).collect()
    }

    fn handle_feed_event(&mut self, node_id: u32, event: FeedEvent) {
        let is_connected = matches!(event, FeedEvent::Reply(_));
        let was_connected = std::mem::replace(&mut self.open_feed(node_id).is_connected, is_connected);
        let FeedEvent::Reply(reply) = event else {
            for header in self.list_watches(|header| header.leader_node_id == node_id) {
                self.start_read(header.group, ReadKind::Status);
            }
            return;
        };
        if !was_connected {
            let is_placed = |header: &ReplyHeader| {
                self.metadata.groups[header.group as usize].list_node_ids().any(|id| id == node_id)
            };
            self.list_watches(is_placed).into_iter().for_each(|header| self.watch_group(header));
        }
        if reply.metadata_version > self.metadata.version {
            self.follow_moves(reply.metadata_version);
        }
        self.handle_feed_reply(node_id, reply);
    }

    fn handle_feed_reply(&mut self, node_id: u32, reply: FeedReply) {
        let mut lagging_groups = reply.lagging_groups;
        for page in reply.pages {
            let group = page.header.unwrap_or_default().group;
            if self.deliver_page(group, page).is_none() {
                lagging_groups.push(group);
            }
        }
        for (groups, kind) in [(lagging_groups, ReadKind::Page), (reply.lost_groups, ReadKind::Status)] {
            for group in groups {
                let mode = self.groups.get(&group).map(|state| state.mode);
                if matches!(mode, Some(Mode::Watching(header)) if header.leader_node_id == node_id) {
                    self.start_read(group, kind);
                }
            }
        }
        for header in reply.new_leaders {
            match self.groups.get(&header.group) {
                Some(GroupState {
                    mode: Mode::FindingLeader | Mode::Watching(_), position: Some(position), ..
                }) => {
                    if position.generation == header.generation {
                        self.watch_group(header);
                    } else {
                        self.start_read(header.group, ReadKind::DelayedStatus);
                    }
                }
                // The watch that follows the read learns of the leader again.
                _ => continue,
            }
        }
    }

    /// Watches the groups at their new nodes, once the client has newer metadata.
    fn follow_moves(&mut self, known_version: u64) {
        let previous = std::mem::replace(&mut self.metadata, self.client.get_metadata());
        if self.metadata.version < known_version {
            self.client.request_metadata_refresh();
        }
        if self.metadata.version > previous.version {
            let has_moved = |header: &ReplyHeader| {
                previous.groups[header.group as usize] != self.metadata.groups[header.group as usize]
            };
            self.list_watches(has_moved).into_iter().for_each(|header| self.watch_group(header));
        }
    }
}
