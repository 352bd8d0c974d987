//! Serves `Fetch`: the new records of many groups for one consumer, from memory.
//!
//! A session holds the consumer's position in each group that it watches here. A watch waits either for a change of its
//! group or for the next poll of its session, so a consumer that stops polling costs a commit nothing. No proof of
//! leadership is needed, because a committed record is the same on every replica of its generation.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime};
use twinlog_proto::limits::{MAX_FETCH_BYTES, MAX_FETCH_WAIT_MS};
use twinlog_proto::v1::call_reply::Result as Reply;
use twinlog_proto::v1::{self as api, ErrorCode, GroupPosition};
use twinlog_storage::ReadLimits;

use crate::background::BackgroundTask;
use crate::calls::Caller;
use crate::context::ShardContext;
use crate::group::Group;
use crate::group::table::GroupTable;
use crate::interface::{ClientId, Output};
use crate::read_reply::{UnbuiltPage, UnbuiltReadReply};

/// A session without a call for this long is dropped.
const SESSION_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_SESSION_COUNT: usize = 4096;
/// The watches of all sessions then take about 16 MiB.
const MAX_WATCH_COUNT: usize = 1 << 18;
/// Every watch is checked once in this many ticks, which covers the changes that do not make its group ready.
const TICKS_PER_SWEEP: usize = 10;
/// A leader that cannot commit keeps its watches for this long, so that a fence causes no call of a consumer.
const BLOCKED_LEADER_TIMEOUT: Duration = Duration::from_millis(400);
/// An idle solo leader does not learn that it has been replaced. So its watch ends after this long without a page, and
/// the consumer's next status makes it prove its leadership.
const SOLO_LEADER_TIMEOUT: Duration = Duration::from_secs(3);
/// The CPU time of a reply, apart from its bytes.
const REPLY_TIME: Duration = Duration::from_micros(10);
/// The bytes of a reply that take one microsecond on this thread, which does not encode them.
const REPLY_BYTES_PER_US: usize = 2 << 10;
/// The encoding of a page without records. It is also the work of checking one watch.
const PAGE_OVERHEAD_BYTES: usize = 96;
/// A page has one record for each such part of the reply's limit, so that small records never exceed that.
const LIMIT_BYTES_PER_RECORD: usize = 512;

/// A session is private to the stream that has opened it.
type SessionKey = (ClientId, u64);

/// The sessions of a node.
#[derive(Default)]
pub(super) struct FeedTable {
    sessions: BTreeMap<SessionKey, Session>,
    /// By group ID, the watches that have nothing to report. Empty without sessions.
    idle_watches: Vec<Vec<(SessionKey, Watch)>>,
    /// The sessions that have a poll and changed watches.
    due_sessions: VecDeque<SessionKey>,
    tick_count: usize,
}

#[derive(Default)]
struct Session {
    changed_watches: VecDeque<Watch>,
    watch_count: usize,
    poll: Option<Poll>,
    last_call_at: MonotonicTime,
}

struct Poll {
    caller: Caller,
    end_time: MonotonicTime,
    max_bytes: usize,
}

struct Watch {
    position: GroupPosition,
    needs_two_copies: bool,
    /// The first check since the last page that has found the leader solo.
    solo_since: Option<MonotonicTime>,
    blocked_since: Option<MonotonicTime>,
}

#[allow(clippy::large_enum_variant, reason = "no value is stored")]
enum WatchResult {
    Unchanged,
    Page { page: UnbuiltPage, byte_count: usize, has_more: bool },
    Lost,
    Lagging,
}

impl FeedTable {
    /// Adds the watches of `request`, or else starts its poll.
    pub fn handle_fetch(
        &mut self,
        context: &mut ShardContext,
        caller: Caller,
        request: api::FetchRequest,
    ) -> Result<(), api::Error> {
        request.validate(&context.metadata)?;
        let key = (caller.client_id.expect("only a client sends calls"), request.session_id);
        let is_poll = !request.opens_session && request.watches.is_empty();
        if !is_poll {
            self.check_capacity(&request)?;
        }
        if request.opens_session {
            self.sessions.entry(key).or_default();
        }
        let Some(session) = self.sessions.get_mut(&key) else {
            let message = format!("session_id {} is unknown or has expired", request.session_id);
            return Err(api::Error::not_applied(ErrorCode::Unavailable, message));
        };
        session.last_call_at = context.now.monotonic;
        let was_due = session.is_due();
        if !is_poll {
            self.idle_watches.resize_with(context.metadata.get_group_count(), Vec::new);
            session.watch_count += request.watches.len();
            let watches = request.watches.into_iter().map(|position| Watch {
                position,
                needs_two_copies: request.two_copies,
                solo_since: None,
                blocked_since: None,
            });
            session.changed_watches.extend(watches);
            context.send_reply(caller, Reply::Fetch(Default::default()));
        } else if session.poll.is_some() {
            return Err(api::Error::invalid_argument(format!("session_id {} already has a poll", request.session_id)));
        } else {
            let wait = Duration::from_millis(request.wait_ms.min(MAX_FETCH_WAIT_MS).into());
            let end_time = caller.deadline.min(context.now.monotonic + wait);
            let max_bytes = (request.max_bytes as usize).clamp(LIMIT_BYTES_PER_RECORD, MAX_FETCH_BYTES);
            session.poll = Some(Poll { caller, end_time, max_bytes });
        }
        if !was_due && session.is_due() {
            self.due_sessions.push_back(key);
        }
        Ok(())
    }

    fn check_capacity(&self, request: &api::FetchRequest) -> Result<(), api::Error> {
        let watch_count: usize = self.sessions.values().map(|session| session.watch_count).sum();
        if watch_count + request.watches.len() <= MAX_WATCH_COUNT
            && self.sessions.len() + usize::from(request.opens_session) <= MAX_SESSION_COUNT
        {
            return Ok(());
        }
        let message = format!("the node has its limit of {MAX_SESSION_COUNT} sessions or {MAX_WATCH_COUNT} watches");
        Err(api::Error::not_applied(ErrorCode::Overloaded, message))
    }

    /// Records that the group may have committed or changed its role.
    #[inline]
    pub fn record_change(&mut self, group_id: GroupId) {
        let Some(watches) = self.idle_watches.get_mut(group_id.0 as usize) else { return };
        for (key, watch) in watches.drain(..) {
            let Some(session) = self.sessions.get_mut(&key) else { continue };
            if session.poll.is_some() && session.changed_watches.is_empty() {
                self.due_sessions.push_back(key);
            }
            session.changed_watches.push_back(watch);
        }
    }

    /// Ends the polls and the sessions whose time is over, and continues the sweep.
    pub fn handle_tick(&mut self, context: &mut ShardContext) {
        let (now, is_serving) = (context.now.monotonic, context.lifecycle.is_serving());
        self.sessions.retain(|_, session| {
            if let Some(poll) = session.poll.take_if(|poll| poll.end_time <= now || !is_serving) {
                context.send_reply(poll.caller, Reply::Fetch(Default::default()));
            }
            now < session.last_call_at + SESSION_TIMEOUT
        });
        if self.sessions.is_empty() {
            self.idle_watches = Vec::new();
        }
        self.tick_count += 1;
        for group in (self.tick_count % TICKS_PER_SWEEP..self.idle_watches.len()).step_by(TICKS_PER_SWEEP) {
            self.record_change(GroupId(group as u32));
        }
    }

    /// Answers the polls that have something to report, in the order in which they became due.
    pub fn answer_polls(&mut self, context: &mut ShardContext, groups: &GroupTable) {
        let now = context.now.monotonic;
        while !self.due_sessions.is_empty()
            && context.background.request_turn(now, BackgroundTask::Feeds)
            && let Some(key) = self.due_sessions.pop_front()
        {
            let work_us = self.answer_poll(context, groups, key) / REPLY_BYTES_PER_US;
            context.background.record_work(now, REPLY_TIME + Duration::from_micros(work_us as u64));
        }
    }

    /// Returns the work in bytes.
    fn answer_poll(&mut self, context: &mut ShardContext, groups: &GroupTable, key: SessionKey) -> usize {
        let Some(session) = self.sessions.get_mut(&key) else { return 0 };
        let Some(&Poll { caller, max_bytes, .. }) = session.poll.as_ref() else { return 0 };
        let (mut reply, mut pages, mut work_bytes) = (api::FetchReply::default(), Vec::new(), 0);
        while work_bytes < max_bytes
            && let Some(mut watch) = session.changed_watches.pop_front()
        {
            work_bytes += PAGE_OVERHEAD_BYTES;
            let group = watch.position.group;
            match watch.check_group(context, groups.get(GroupId(group)), max_bytes) {
                WatchResult::Unchanged => self.idle_watches[group as usize].push((key, watch)),
                WatchResult::Page { page, byte_count, has_more } => {
                    work_bytes += byte_count;
                    pages.push(page);
                    if has_more {
                        session.changed_watches.push_back(watch);
                    } else {
                        self.idle_watches[group as usize].push((key, watch));
                    }
                }
                WatchResult::Lost => reply.lost_groups.push(group),
                WatchResult::Lagging => reply.lagging_groups.push(group),
            }
        }
        let ended_count = reply.lost_groups.len() + reply.lagging_groups.len();
        // A session that reuses the ID of an expired one can inherit watches.
        session.watch_count = session.watch_count.saturating_sub(ended_count);
        if ended_count + pages.len() > 0 {
            session.poll = None;
            let reply = Box::new(UnbuiltReadReply::from_fetch(reply, pages));
            context.outputs.push(Output::ReadReply { client_id: key.0, call_id: caller.call_id, reply });
        } else if session.is_due() {
            self.due_sessions.push_back(key);
        }
        work_bytes
    }
}

impl Session {
    fn is_due(&self) -> bool {
        self.poll.is_some() && !self.changed_watches.is_empty()
    }
}

impl Watch {
    /// Advances the position past the page that it returns.
    fn check_group(&mut self, context: &ShardContext, group: Option<&Group>, max_bytes: usize) -> WatchResult {
        let Some(group) = group.filter(|group| group.leader_state.is_some() && !group.awaits_restore(context)) else {
            return WatchResult::Lost;
        };
        let can_serve_calls = group.can_serve_calls(context);
        let result = if can_serve_calls { self.read_page(context, group, max_bytes) } else { WatchResult::Unchanged };
        let (now, is_unchanged) = (context.now.monotonic, matches!(result, WatchResult::Unchanged));
        let is_blocked = !can_serve_calls || group.is_cut_off(context);
        self.blocked_since = (is_unchanged && is_blocked).then(|| self.blocked_since.unwrap_or(now));
        self.solo_since = (is_unchanged && group.has_lost_peer()).then(|| self.solo_since.unwrap_or(now));
        let has_timed_out = self.blocked_since.is_some_and(|time| now >= time + BLOCKED_LEADER_TIMEOUT)
            || self.solo_since.is_some_and(|time| now >= time + SOLO_LEADER_TIMEOUT);
        if has_timed_out { WatchResult::Lost } else { result }
    }

    fn read_page(&mut self, context: &ShardContext, group: &Group, max_bytes: usize) -> WatchResult {
        let (header, state) = (group.create_header(context), context.get_log(group.id).get_state());
        let (offset, start_offset, end_offset) =
            (self.position.offset, state.get_start_offset(), state.get_next_offset());
        if header.generation != self.position.generation || offset < start_offset {
            return WatchResult::Lost;
        } else if offset >= end_offset {
            return WatchResult::Unchanged;
        }
        let two_copy_offset = group.get_two_copy_offset(context);
        let limit_offset = if self.needs_two_copies { two_copy_offset } else { end_offset };
        if offset >= limit_offset {
            return WatchResult::Unchanged;
        }
        let max_records = (limit_offset - offset).min((max_bytes / LIMIT_BYTES_PER_RECORD) as u64) as usize;
        let limits = ReadLimits { max_records, max_bytes: max_bytes / 2 };
        let page = match context.get_log(group.id).read_recent_records(offset, limits) {
            Some(page) if !page.is_empty() && page.get_max_encoded_bytes() <= max_bytes => page,
            _ => return WatchResult::Lagging,
        };
        self.position.offset = page.get_next_offset();
        let reply =
            api::ReadReply { header: Some(header), end_offset, two_copy_offset, start_offset, ..Default::default() };
        WatchResult::Page {
            byte_count: page.get_max_encoded_bytes(),
            has_more: self.position.offset < limit_offset,
            page: UnbuiltPage::new(api::ReadRequest::default(), reply, page),
        }
    }
}
