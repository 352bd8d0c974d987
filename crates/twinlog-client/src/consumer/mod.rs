//! The state machine of a consumer, without I/O or clock reads.
//!
//! Each group has exactly one source at a time, so pages never race. `ListCursors` finds its leader and its offsets. The
//! leader's [`Feed`] then delivers it from memory. `Read` delivers what the feed cannot, also through another node.
//! Only these two linearizable calls can end the consumer with an error.

mod feed;
mod read_queue;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use twinlog_core::Backoff;
use twinlog_proto::limits::{DEFAULT_READ_BYTES, MAX_FETCH_BYTES, MAX_READ_RECORDS};
use twinlog_proto::v1::{FetchReply, FetchRequest};

use self::feed::{Feed, FetchId};
use self::read_queue::ReadQueue;
use crate::{
    CallResult, ClusterMetadata, ConsumeRequest, Error, ErrorCode, GroupPosition, ListCursorsReply, ListCursorsRequest,
    ReadReply, ReadRequest, Request,
};

/// The timeout of a group's status call. After the first one, the group counts as stalled.
const STATUS_TIMEOUT: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));
/// The timeout of reads doubles when one expires, as on a slow link, and decreases slowly with each success.
const MIN_READ_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_READ_TIMEOUT: Duration = Duration::from_secs(256);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The time between the status calls of many groups, which would otherwise delay commits.
const STATUS_SPACING: Duration = Duration::from_micros(50);
/// Without a feed, a group is polled after this time for each group of the consumer, or else [`RETRY_DELAY`].
const POLL_SPACING: Duration = Duration::from_micros(250);
/// The sum of the `max_bytes` of all feeds, unless that leaves one less than [`MIN_FETCH_BYTES`].
const TOTAL_FETCH_BYTES: usize = 2 << 20;
const MIN_FETCH_BYTES: usize = 4 << 10;
/// A status that comes within this time after the consumer's start gives the group's end at that start.
const START_TOLERANCE: Duration = Duration::from_millis(250);
/// A group's state, and its call while it has no watch.
const GROUP_BYTES: usize = 1 << 10;

/// Identifies a call of a consumer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallId {
    Status { group: u32 },
    Page { group: u32 },
    Fetch(FetchId),
}

/// A call that the driver starts after `delay`, and whose result it passes to [`ConsumerState::handle_result`].
pub struct ConsumerCall {
    pub id: CallId,
    /// `None` for a call that is routed to its group's leader.
    pub node_id: Option<u32>,
    pub request: Request,
    pub delay: Duration,
    /// It restarts while replies of the call's node are arriving.
    pub timeout: Duration,
}

/// What a consumer with `last_records` knows about the end that a group had when the consumer started.
#[derive(Clone, Copy, Default)]
enum InitialEnd {
    #[default]
    Unknown,
    /// It is the offset of the first record from this Unix time in ms on, or else the group's position.
    AtTime {
        from_time: u64,
        /// The group had reached this offset, whatever the timestamps say.
        min_offset: u64,
        /// A reboot has made `from_time` earlier than the clocks suggest.
        precedes_downtime: bool,
    },
    Known(GroupPosition),
}

#[derive(Default)]
struct GroupState {
    initial_end: InitialEnd,
    /// After the last queued page. It is tentative until the first one.
    position: GroupPosition,
    has_first_page: bool,
    /// The calls that have failed since the last success.
    failure_count: u32,
    /// That of the group's last read.
    read_timeout: Duration,
}

/// The positions of a consumer, and the pages that it has not returned yet.
pub struct ConsumerState {
    request: ConsumeRequest,
    given_positions: HashMap<u32, GroupPosition>,
    groups: HashMap<u32, GroupState>,
    failures: BTreeMap<u32, Error>,
    read_queue: ReadQueue,
    read_timeout: Duration,
    feeds: BTreeMap<u32, Feed>,
    changed_node_ids: BTreeSet<u32>,
    fetch_template: FetchRequest,
    last_session_id: u64,
    /// The expected number of feeds.
    feed_count: usize,
    max_concurrent_reads: usize,
    result_age: Duration,
    calls: Vec<ConsumerCall>,
    pages: VecDeque<ReadReply>,
}

impl ConsumerState {
    /// `seed` must be random, because consumers can share a connection.
    pub fn new(
        mut request: ConsumeRequest,
        metadata: &ClusterMetadata,
        max_concurrent_reads: usize,
        seed: u64,
    ) -> Result<Self, Error> {
        let groups = request.validate_and_list_groups(metadata)?;
        let feed_count = metadata.nodes.len().min(groups.len()).max(1);
        let max_bytes = (TOTAL_FETCH_BYTES / feed_count).clamp(MIN_FETCH_BYTES, MAX_FETCH_BYTES);
        // It can repeat a group a million times.
        request.groups = Vec::new();
        let mut state = Self {
            given_positions: std::mem::take(&mut request.positions)
                .into_iter()
                .map(|position| (position.group, position))
                .collect(),
            groups: groups.iter().map(|group| (*group, GroupState::default())).collect(),
            failures: BTreeMap::new(),
            read_queue: ReadQueue::new(max_concurrent_reads),
            read_timeout: MIN_READ_TIMEOUT,
            feeds: BTreeMap::new(),
            changed_node_ids: BTreeSet::new(),
            fetch_template: FetchRequest {
                two_copies: request.two_copies,
                max_bytes: max_bytes as u32,
                ..Default::default()
            },
            last_session_id: seed,
            feed_count,
            max_concurrent_reads,
            result_age: Duration::ZERO,
            calls: Vec::new(),
            pages: VecDeque::new(),
            request,
        };
        state.request_statuses(groups);
        Ok(state)
    }

    /// Returns about how much memory the consumer takes while it is behind.
    pub fn estimate_memory_bytes(&self) -> usize {
        let read_bytes = self.groups.len().min(self.max_concurrent_reads) * DEFAULT_READ_BYTES;
        self.groups.len() * GROUP_BYTES + self.feed_count * 2 * self.fetch_template.max_bytes as usize + read_bytes
    }

    /// Halves the concurrent reads and the size of fetches until the consumer takes at most `max_bytes`. Call it before
    /// the first result.
    pub fn limit_memory(&mut self, max_bytes: usize) -> Result<(), Error> {
        while self.estimate_memory_bytes() > max_bytes {
            let fetch_bytes = &mut self.fetch_template.max_bytes;
            if (self.max_concurrent_reads, *fetch_bytes as usize) == (1, MIN_FETCH_BYTES) {
                let (group_count, byte_count) = (self.groups.len(), self.estimate_memory_bytes());
                return Err(Error::invalid_argument(format!(
                    "a stream of {group_count} groups needs {byte_count} bytes, above its limit of {max_bytes}; use \
                     several streams, or raise limits.max_buffer_mb and limits.max_buffer_per_address_mb"
                )));
            }
            *fetch_bytes = (*fetch_bytes / 2).max(MIN_FETCH_BYTES as u32);
            self.max_concurrent_reads = self.max_concurrent_reads.div_ceil(2);
        }
        self.read_queue = ReadQueue::new(self.max_concurrent_reads);
        Ok(())
    }

    /// Returns the number of groups that the consumer follows.
    pub fn get_group_count(&self) -> usize {
        self.groups.len()
    }

    /// Returns the errors of the groups whose last call has failed.
    pub fn get_failures(&self) -> &BTreeMap<u32, Error> {
        &self.failures
    }

    /// Returns the queued pages. To bound them, the driver handles results only after it has removed all.
    pub fn get_pages_mut(&mut self) -> &mut VecDeque<ReadReply> {
        &mut self.pages
    }

    /// Returns the calls that the results so far have made due.
    pub fn take_calls(&mut self) -> Vec<ConsumerCall> {
        while let Some(group) = self.read_queue.start_read() {
            let GroupPosition { offset: from_offset, generation, .. } = self.groups[&group].position;
            // Neither this limit nor the default of `max_bytes` cuts an append.
            let max_records = MAX_READ_RECORDS as u32 / 4;
            let mut request = ReadRequest { group, from_offset, generation, max_records, ..Default::default() };
            if let InitialEnd::AtTime { from_time, .. } = self.groups[&group].initial_end {
                request = ReadRequest { from_offset: 0, from_time, max_records: 1, ..request };
            }
            let (id, timeout) = (CallId::Page { group }, self.read_timeout);
            self.groups.entry(group).or_default().read_timeout = timeout;
            self.calls.push(ConsumerCall {
                id,
                node_id: None,
                request: request.into(),
                delay: Duration::ZERO,
                timeout,
            });
        }
        while let Some(node_id) = self.changed_node_ids.pop_first() {
            let feed = self.feeds.entry(node_id).or_default();
            while let Some((request, delay)) = feed.take_request(&self.fetch_template, &mut self.last_session_id) {
                let id =
                    CallId::Fetch(FetchId { node_id, session_id: request.session_id, is_poll: request.wait_ms > 0 });
                let (request, timeout) = (request.into(), feed.get_timeout());
                self.calls.push(ConsumerCall { id, node_id: Some(node_id), request, delay, timeout });
            }
        }
        std::mem::take(&mut self.calls)
    }

    /// Continues after an error of [`Self::handle_result`]. The driver must have dropped all calls in flight.
    pub fn restart_calls(&mut self) {
        self.read_queue = ReadQueue::new(self.max_concurrent_reads);
        (self.calls, self.feeds, self.changed_node_ids) = Default::default();
        self.request_statuses(BTreeSet::from_iter(self.groups.keys().copied()));
    }

    /// Sets how long after the consumer's start the next result has arrived.
    pub fn set_result_age(&mut self, age: Duration) {
        self.result_age = age;
    }

    /// Applies the result of a call. An error ends the consumer. The pages that were queued before it stay valid.
    pub fn handle_result(&mut self, id: CallId, result: CallResult) -> Result<(), Error> {
        let (group, result) = match id {
            CallId::Fetch(id) => {
                self.handle_fetch_result(id, result.try_into());
                return Ok(());
            }
            CallId::Status { group } => (group, result.try_into().and_then(|reply| self.handle_status(group, reply))),
            CallId::Page { group } => {
                self.read_queue.finish_read(group);
                (group, result.try_into().map(|page| self.handle_read_page(group, page)))
            }
        };
        let state = self.groups.get_mut(&group).expect("the consumer has the group");
        let Err(error) = result else {
            state.failure_count = 0;
            self.failures.remove(&group);
            return Ok(());
        };
        let is_time_search = matches!(state.initial_end, InitialEnd::AtTime { .. });
        if let InitialEnd::AtTime { min_offset: offset @ 1.., .. } = state.initial_end
            && error.code() == ErrorCode::OffsetOutOfRange
        {
            // Records with timestamps in the future can be trimmed, although they precede the start.
            state.initial_end = InitialEnd::Known(GroupPosition { offset, ..state.position });
            self.request_status(group, Duration::ZERO);
        } else if let InitialEnd::AtTime { precedes_downtime: true, .. } = state.initial_end
            && error.code() == ErrorCode::OffsetOutOfRange
        {
            let message = format!(
                "group {group}: after a reboot, the group cannot tell whether trimmed records are from before this \
                 consumer's start; a new consumer starts at the present end: {}",
                error.message
            );
            return Err(Error { message, ..error });
        } else if error.code() == ErrorCode::OffsetOutOfRange && id == (CallId::Page { group }) && !is_time_search {
            // The status decides whether the trim has passed a position, or only a tentative start.
            self.request_status(group, Duration::ZERO);
        } else if is_transient(&error) {
            state.failure_count = state.failure_count.saturating_add(1);
            if id == (CallId::Page { group }) && error.code() == ErrorCode::DeadlineExceeded {
                self.read_timeout = (state.read_timeout * 2).clamp(self.read_timeout, MAX_READ_TIMEOUT);
                // The queued groups may be unavailable too, and each would then occupy a read until its timeout.
                let queued_groups = self.read_queue.take_queued_groups();
                self.request_statuses(queued_groups);
            }
            self.failures.insert(group, error);
            self.request_status(group, RETRY_DELAY);
        } else {
            return Err(Error { message: format!("group {group}: {}", error.message), ..error });
        }
        Ok(())
    }

    fn request_status(&mut self, group: u32, delay: Duration) {
        let request = ListCursorsRequest { group, name: self.request.cursor.clone(), ..Default::default() };
        let timeout =
            STATUS_TIMEOUT.with_failure_count(self.groups[&group].failure_count.saturating_add(1)).get_delay();
        self.calls.push(ConsumerCall {
            id: CallId::Status { group },
            node_id: None,
            request: request.into(),
            delay,
            timeout,
        });
    }

    fn request_statuses(&mut self, groups: impl IntoIterator<Item = u32>) {
        (0..).zip(groups).for_each(|(index, group)| self.request_status(group, STATUS_SPACING * index));
    }

    /// Returns the position that the group must continue from, if it has one.
    fn find_required_position(&self, group: u32, status: &ListCursorsReply) -> Result<Option<GroupPosition>, Error> {
        let (state, header) = (&self.groups[&group], status.header.unwrap_or_default());
        let generation = header.generation;
        let cursor = status.cursors.iter().find(|cursor| cursor.name == self.request.cursor);
        let (position, advice) = match (self.given_positions.get(&group), cursor) {
            _ if state.has_first_page => (state.position, String::new()),
            (Some(given), _) if given.generation == 0 => (GroupPosition { generation, ..*given }, String::new()),
            (Some(given), _) => (*given, String::new()),
            (None, Some(cursor)) => (
                GroupPosition { group, offset: cursor.offset, generation: cursor.generation },
                format!("; `twinlog cursor set {} --to stored` accepts that", cursor.name),
            ),
            // The group cannot tell a new cursor from one that a forced recovery or a restore has lost.
            (None, None) if generation > 1 && !self.request.cursor.is_empty() => {
                let name = &self.request.cursor;
                let message = format!(
                    "the cursor {name} does not exist, but the group is in generation {generation}, which may have lost it \
                     and records that were delivered; `twinlog cursor set {name} --to stored` starts it at the oldest record"
                );
                return Err(Error::not_applied(ErrorCode::GenerationMismatch, message).with_header(header));
            }
            (None, None) => match state.initial_end {
                // The records since the consumer's start are not optional, unlike the `last_records` before it.
                InitialEnd::Known(end) if end.generation != generation || end.offset < status.start_offset => {
                    (end, String::new())
                }
                _ => return Ok(None),
            },
        };
        let (offset, offsets) = (position.offset, status.start_offset..=status.end_offset);
        let (code, message) = if position.generation != generation {
            let message = format!(
                "offset {offset} is of generation {}, but the group is in generation {generation}, which may lack \
                 records that were delivered{advice}",
                position.generation
            );
            (ErrorCode::GenerationMismatch, message)
        } else if !offsets.contains(&offset) {
            (ErrorCode::OffsetOutOfRange, format!("offset {offset} is outside the retained range {offsets:?}"))
        } else {
            return Ok(Some(position));
        };
        Err(Error::not_applied(code, message).with_header(header))
    }

    fn handle_status(&mut self, group: u32, status: ListCursorsReply) -> Result<(), Error> {
        let required_position = self.find_required_position(group, &status)?;
        let ListCursorsReply { header, start_offset, end_offset, two_copy_offset, .. } = status;
        let position = required_position.unwrap_or_else(|| self.choose_start(group, &status));
        self.groups.entry(group).or_default().position = position;
        let is_time_search = matches!(self.groups[&group].initial_end, InitialEnd::AtTime { .. });
        if required_position.is_none() && (position.offset < end_offset || is_time_search) {
            self.read_queue.queue_read(group, header.unwrap_or_default().leader_node_id);
            return Ok(());
        }
        let next_offset = position.offset;
        let page = ReadReply { header, start_offset, end_offset, two_copy_offset, next_offset, ..Default::default() };
        let has_more = self.queue_page(page);
        self.watch_group(group, header.unwrap_or_default().leader_node_id, has_more);
        Ok(())
    }

    /// Returns the tentative start of a group without a required position.
    fn choose_start(&mut self, group: u32, status: &ListCursorsReply) -> GroupPosition {
        let generation = status.header.unwrap_or_default().generation;
        let end = GroupPosition { group, offset: status.end_offset, generation };
        let Some(last_records) = self.request.last_records else {
            return GroupPosition { offset: status.start_offset, ..end };
        };
        let initial_end = &mut self.groups.entry(group).or_default().initial_end;
        if let InitialEnd::Unknown = initial_end {
            // The leader's time is from before the result's arrival, so the start is too early rather than too late.
            let delay_ms = self.result_age.saturating_sub(START_TOLERANCE).as_millis() as u64;
            *initial_end = if (1..=status.unix_ms).contains(&delay_ms) {
                let from_time = status.find_min_timestamp_ms(delay_ms, false);
                let precedes_downtime = from_time < status.find_min_timestamp_ms(delay_ms, true);
                InitialEnd::AtTime { from_time, min_offset: status.find_min_offset(delay_ms), precedes_downtime }
            } else {
                InitialEnd::Known(end)
            };
        }
        match *initial_end {
            InitialEnd::Known(end) => {
                GroupPosition { offset: end.offset.saturating_sub(last_records).max(status.start_offset), ..end }
            }
            _ => end,
        }
    }

    fn handle_read_page(&mut self, group: u32, page: ReadReply) {
        let state = self.groups.entry(group).or_default();
        if let InitialEnd::AtTime { min_offset, .. } = state.initial_end {
            let offset = page.records.first().map_or(page.end_offset, |record| record.offset);
            let offset = offset.max(min_offset).min(state.position.offset);
            state.initial_end = InitialEnd::Known(GroupPosition { offset, ..state.position });
            return self.request_status(group, Duration::ZERO);
        }
        self.read_timeout = MIN_READ_TIMEOUT.max(self.read_timeout - self.read_timeout / 256);
        let leader_node_id = page.header.unwrap_or_default().leader_node_id;
        if self.queue_page(page) {
            self.read_queue.queue_read(group, leader_node_id);
        } else {
            self.watch_group(group, leader_node_id, false);
        }
    }

    /// Queues the part of `page` that may be delivered, and advances its group. Returns whether the group has more.
    fn queue_page(&mut self, mut page: ReadReply) -> bool {
        let Some(state) = self.groups.get_mut(&page.header.unwrap_or_default().group) else { return false };
        let limit_offset = if self.request.two_copies { page.two_copy_offset } else { page.end_offset };
        if page.next_offset > limit_offset {
            page.next_offset = limit_offset.max(state.position.offset);
            page.records.retain(|record| record.offset < limit_offset);
        }
        let has_advanced = std::mem::replace(&mut state.position.offset, page.next_offset) < page.next_offset;
        let has_more = page.next_offset < limit_offset;
        if !std::mem::replace(&mut state.has_first_page, true) || has_advanced {
            self.pages.push_back(page);
        }
        has_more
    }

    fn watch_group(&mut self, group: u32, leader_node_id: u32, has_more: bool) {
        self.changed_node_ids.insert(leader_node_id);
        let feed = self.feeds.entry(leader_node_id).or_default();
        // Every session of a slow consumer may expire before its first poll, whereas a read needs no session.
        let needs_read = has_more && feed.has_failed();
        if !needs_read && feed.add_watch(self.groups[&group].position) {
            return;
        }
        if has_more {
            self.read_queue.queue_read(group, leader_node_id);
        } else {
            self.request_status(group, RETRY_DELAY.max(POLL_SPACING * self.groups.len() as u32));
        }
    }

    fn handle_fetch_result(&mut self, id: FetchId, result: Result<FetchReply, Error>) {
        let Some(feed) = self.feeds.get_mut(&id.node_id).filter(|feed| feed.expects_result(id)) else { return };
        let Ok(FetchReply { pages, mut lost_groups, mut lagging_groups }) = result else {
            let groups = feed.record_failure();
            return self.request_statuses(groups);
        };
        feed.record_success(id);
        self.changed_node_ids.insert(id.node_id);
        lost_groups.retain(|group| feed.remove_watch(*group));
        lagging_groups.retain(|group| feed.remove_watch(*group));
        for page in pages {
            self.queue_page(page);
        }
        self.request_statuses(lost_groups);
        lagging_groups.into_iter().for_each(|group| self.read_queue.queue_read(group, id.node_id));
    }
}

fn is_transient(error: &Error) -> bool {
    error.repair_pending
        || matches!(error.code(), ErrorCode::DeadlineExceeded | ErrorCode::Overloaded | ErrorCode::Unavailable)
}
