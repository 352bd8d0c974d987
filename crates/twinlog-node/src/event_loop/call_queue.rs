//! Limits the calls of one iteration, and shares them fairly between groups (journal/node/group-isolation.md).
//!
//! A call for a group without a backlog goes first. The backlogged groups take turns with the remaining capacity, and so
//! do the streams within a group. So only the groups that exceed their share wait, and only their calls are rejected.
//!
//! A burst in many groups, as after a failover, is served in the order of arrival. Later calls would otherwise overtake
//! it until it has drained (journal/protocol/failover-to-one-rack.md).

use std::{
    collections::{HashMap, VecDeque},
    hash::Hash,
    time::{Duration, Instant},
};

use foldhash::fast::FixedState;
use indexmap::{IndexMap, map::Entry};
use twinlog_proto::v1::{Call, Error, ErrorCode, call::Request};
use twinlog_shard::ClientId;

use crate::shard_handle::{
    MAX_FIRST_CALL_DELAY, MAX_QUEUE_DELAY, SINGLE_CALL_CLIENT_ID, create_overload_error, estimate_work_units,
};

/// Short iterations keep heartbeats and acknowledgements flowing, and keep a call's data in the CPU's cache.
const ITERATION_UNITS: usize = 256;
/// Calls wait anyway on an overloaded node, and more of them share the work of each group in a longer iteration
/// (journal/node/transfers-through-a-cut.md).
const OVERLOAD_ITERATION_UNITS: usize = 512;
/// The backlog gets this much of every iteration. That of saturated groups gets no more, because a call of another group
/// waits for several iterations.
const MIN_BACKLOG_UNITS: usize = 64;
/// The length of a group's turn on an overloaded node. Its calls share the work that an iteration does for each group
/// (journal/node/poll-pacing.md).
const OVERLOAD_TURN_UNITS: usize = 16;
/// With more backlogged groups, the whole node is overloaded.
const MAX_SATURATED_GROUPS: usize = 32;
/// A burst that delays a call for this long is a lasting overload.
const MAX_BURST_DELAY: Duration = Duration::from_millis(150);

/// `None` for an invalid call.
type GroupKey = Option<u32>;

/// A call that has waited too long.
pub(super) struct RejectedCall {
    pub client_id: ClientId,
    pub call_id: u64,
    pub error: Error,
    /// Set if the client needs to slow down only this group.
    pub saturated_group: Option<u32>,
}

/// The calls that leave the queue in one iteration.
#[derive(Default)]
pub(super) struct DequeuedCalls {
    /// One for each client, so that the shard can overlap the cache misses of calls that have arrived one by one.
    pub batches: IndexMap<ClientId, Vec<Call>, FixedState>,
    pub rejected_calls: Vec<RejectedCall>,
}

impl DequeuedCalls {
    /// Adds a call that has waited for `delay`, and returns its work units, or 0 if it is rejected.
    fn add_call(
        &mut self,
        client_id: ClientId,
        mut call: Call,
        delay: Duration,
        max_delay: Duration,
        saturated_group: GroupKey,
    ) -> usize {
        let timeout_ms = call.get_effective_timeout_ms();
        call.timeout_ms = timeout_ms.saturating_sub(delay.as_millis() as u32);
        let error = if delay > max_delay {
            create_overload_error()
        } else if call.timeout_ms == 0 {
            Error::not_applied(ErrorCode::DeadlineExceeded, format!("the timeout of {timeout_ms} ms ended in a queue"))
        } else {
            let units = estimate_call_units(&call);
            self.batches.entry(client_id).or_default().push(call);
            return units;
        };
        self.rejected_calls.push(RejectedCall { client_id, call_id: call.id, error, saturated_group });
        0
    }
}

#[derive(Default)]
pub(super) struct CallQueue {
    /// The work of the current iteration.
    used_units: usize,
    /// The calls of the current iteration that have not waited.
    admitted: DequeuedCalls,
    backlog: RoundRobin<GroupKey, RoundRobin<ClientId, VecDeque<(Instant, Call)>>>,
    /// The calls of the groups outside `backlog`, from when that has `MAX_SATURATED_GROUPS` until this is empty.
    burst: VecDeque<(Instant, GroupKey, ClientId, Call)>,
    /// The one queued single call that may wait for [`MAX_FIRST_CALL_DELAY`].
    first_single_call_id: Option<u64>,
}

impl CallQueue {
    /// Adds `calls` to this iteration, or queues them.
    pub fn admit_calls(
        &mut self,
        now: Instant,
        client_id: ClientId,
        mut calls: Vec<Call>,
        find_group: impl Fn(&Request) -> GroupKey,
    ) {
        let find_call_group = |call: &Call| call.request.as_ref().and_then(&find_group);
        let must_wait = |call: &mut Call| {
            // Credits complete accepted transfers, so they precede new ones. The windows of their senders bound them.
            let must_wait = !matches!(call.request, Some(Request::Deliver(_)))
                && (self.used_units >= ITERATION_UNITS
                    || !self.burst.is_empty()
                    || (!self.backlog.is_empty() && self.backlog.queues.contains_key(&find_call_group(call))));
            self.used_units += if must_wait { 0 } else { estimate_call_units(call) };
            must_wait
        };
        for call in calls.extract_if(.., must_wait).collect::<Vec<_>>() {
            if client_id == SINGLE_CALL_CLIENT_ID {
                self.first_single_call_id.get_or_insert(call.id);
            }
            let group = find_call_group(&call);
            let is_burst = !self.burst.is_empty() || self.backlog.queues.len() == MAX_SATURATED_GROUPS;
            if is_burst && !self.backlog.queues.contains_key(&group) {
                self.burst.push_back((now, group, client_id, call));
            } else {
                self.backlog.get_queue(group).get_queue(client_id).push_back((now, call));
            }
        }
        match self.admitted.batches.entry(client_id) {
            Entry::Occupied(batch) => batch.into_mut().append(&mut calls),
            Entry::Vacant(batch) if !calls.is_empty() => _ = batch.insert(calls),
            Entry::Vacant(_) => {}
        }
    }

    /// Ends the iteration, and returns its calls, with the backlog's share of it.
    pub fn dequeue_calls(&mut self, now: Instant) -> DequeuedCalls {
        let (mut dequeued, mut admitted_units) =
            (std::mem::take(&mut self.admitted), std::mem::take(&mut self.used_units));
        if self.burst.front().is_some_and(|(queue_time, ..)| now - *queue_time > MAX_BURST_DELAY) {
            for (queue_time, group, client_id, call) in std::mem::take(&mut self.burst) {
                self.backlog.get_queue(group).get_queue(client_id).push_back((queue_time, call));
            }
        }
        let is_node_overloaded = self.backlog.queues.len() > MAX_SATURATED_GROUPS || !self.burst.is_empty();
        while admitted_units < OVERLOAD_ITERATION_UNITS
            && let Some((queue_time, _, client_id, call)) = self.burst.pop_front()
        {
            let max_delay = self.take_max_delay(client_id, call.id, MAX_BURST_DELAY);
            admitted_units += dequeued.add_call(client_id, call, now - queue_time, max_delay, None).max(1);
        }
        let free_units = if is_node_overloaded { OVERLOAD_ITERATION_UNITS.saturating_sub(admitted_units) } else { 0 };
        let (max_units, mut used_units) = (free_units.max(MIN_BACKLOG_UNITS), 0);
        let (max_turn_units, mut turn_units) = (if is_node_overloaded { OVERLOAD_TURN_UNITS } else { 1 }, 0);
        let max_rejected_count = 4 * max_units;
        while used_units < max_units
            && dequeued.rejected_calls.len() < max_rejected_count
            && let Some((group, (client_id, (queue_time, call)))) = self.backlog.pop_item()
        {
            let saturated_group = group.filter(|_| !is_node_overloaded);
            let max_delay = self.take_max_delay(client_id, call.id, MAX_QUEUE_DELAY);
            let units = dequeued.add_call(client_id, call, now - queue_time, max_delay, saturated_group);
            used_units += units;
            turn_units += units;
            // Only the last rejection of an iteration ends a turn, so that no queue keeps it for ever.
            let continues_turn = turn_units < max_turn_units && dequeued.rejected_calls.len() < max_rejected_count;
            match continues_turn.then(|| self.backlog.repeat_turn(group)).flatten() {
                Some(streams) if units == 0 => _ = streams.repeat_turn(client_id),
                Some(_) => {}
                None => turn_units = 0,
            }
        }
        dequeued
    }

    /// Returns the longest allowed wait of a call that leaves the queue.
    fn take_max_delay(&mut self, client_id: ClientId, call_id: u64, default_delay: Duration) -> Duration {
        let first_call_id =
            self.first_single_call_id.take_if(|id| (client_id, call_id) == (SINGLE_CALL_CLIENT_ID, *id));
        first_call_id.map_or(default_delay, |_| MAX_FIRST_CALL_DELAY)
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty() || !self.burst.is_empty()
    }
}

fn estimate_call_units(call: &Call) -> usize {
    estimate_work_units(call.request.as_ref().map_or(0, Request::estimate_memory_bytes))
}

trait Queue: Default {
    type Item;

    fn pop_item(&mut self) -> Option<Self::Item>;
    fn is_empty(&self) -> bool;
}

impl<T> Queue for VecDeque<T> {
    type Item = T;

    fn pop_item(&mut self) -> Option<T> {
        self.pop_front()
    }

    fn is_empty(&self) -> bool {
        self.is_empty()
    }
}

/// Non-empty queues that yield one item each in turn.
struct RoundRobin<K, Q> {
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<K>,
    queues: HashMap<K, Q, FixedState>,
}

impl<K, Q> Default for RoundRobin<K, Q> {
    fn default() -> Self {
        Self { turns: VecDeque::new(), queues: HashMap::default() }
    }
}

impl<K: Copy + Eq + Hash, Q: Queue> RoundRobin<K, Q> {
    /// The caller must add an item.
    fn get_queue(&mut self, key: K) -> &mut Q {
        self.queues.entry(key).or_insert_with(|| {
            self.turns.push_back(key);
            Q::default()
        })
    }

    /// Gives the next turn to `key`, which had the last one. Returns `None` if that has emptied its queue.
    fn repeat_turn(&mut self, key: K) -> Option<&mut Q> {
        let queue = self.queues.get_mut(&key)?;
        self.turns.rotate_right(1);
        Some(queue)
    }
}

impl<K: Copy + Eq + Hash, Q: Queue> Queue for RoundRobin<K, Q> {
    type Item = (K, Q::Item);

    fn pop_item(&mut self) -> Option<Self::Item> {
        let key = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&key).expect("each turn has a queue");
        let item = queue.pop_item().expect("no queue is empty");
        if queue.is_empty() {
            self.queues.remove(&key);
        } else {
            self.turns.push_back(key);
        }
        Some((key, item))
    }

    fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use twinlog_proto::v1::TrimRequest;

    use super::*;

    /// The group of a call is its ID divided by this.
    const IDS_PER_GROUP: u64 = 10_000;

    /// Removes the calls that need not wait, and returns their number.
    fn admit_calls(queue: &mut CallQueue, now: Instant, client_id: u64, call_ids: Range<u64>) -> usize {
        let create_call = |id| {
            let request = TrimRequest { group: (id / IDS_PER_GROUP) as u32, ..Default::default() };
            Call { id, timeout_ms: 80, request: Some(request.into()) }
        };
        let find_group = |request: &Request| if let Request::Trim(trim) = request { Some(trim.group) } else { None };
        queue.admit_calls(now, ClientId(client_id), call_ids.map(create_call).collect(), find_group);
        list_call_ids(&std::mem::take(&mut queue.admitted)).len()
    }

    fn list_call_ids(dequeued: &DequeuedCalls) -> Vec<u64> {
        dequeued.batches.values().flatten().map(|call| call.id).collect()
    }

    #[test]
    fn saturated_group_keeps_its_order_and_delays_no_other_group() {
        let (mut queue, now) = (CallQueue::default(), Instant::now());
        assert_eq!(admit_calls(&mut queue, now, 1, 0..2000), ITERATION_UNITS);
        let mut call_ids = list_call_ids(&queue.dequeue_calls(now));
        assert_eq!(admit_calls(&mut queue, now, 1, 2000..2010), 0);
        while queue.has_backlog() {
            assert_eq!(admit_calls(&mut queue, now, 1, 10_000..10_010), 10);
            let dequeued_ids = list_call_ids(&queue.dequeue_calls(now));
            assert!(dequeued_ids.len() <= ITERATION_UNITS - 10);
            call_ids.extend(dequeued_ids);
        }
        assert_eq!(call_ids, Vec::from_iter(ITERATION_UNITS as u64..2010));
    }

    #[test]
    fn call_behind_the_backlog_of_another_stream_or_group_runs_in_the_same_iteration() {
        let (mut queue, now) = (CallQueue::default(), Instant::now());
        admit_calls(&mut queue, now, 1, 0..2000);
        assert_eq!(admit_calls(&mut queue, now, 2, 5000..5001) + admit_calls(&mut queue, now, 1, 10_000..10_001), 0);
        let call_ids = list_call_ids(&queue.dequeue_calls(now));
        assert!(call_ids.contains(&5000) && call_ids.contains(&10_000), "{call_ids:?}");
    }

    #[test]
    fn burst_in_many_groups_is_served_in_order_unless_it_lasts() {
        for (delay, is_order_expected) in [(Duration::ZERO, true), (MAX_BURST_DELAY * 2, false)] {
            let (mut queue, now) = (CallQueue::default(), Instant::now());
            for first_id in (1..=1000).map(|group| group * IDS_PER_GROUP) {
                admit_calls(&mut queue, now, 1, first_id..first_id + 4);
            }
            queue.dequeue_calls(now + delay);
            assert_eq!(admit_calls(&mut queue, now + delay, 1, 0..1) == 0, is_order_expected);
            let mut call_ids = Vec::new();
            while queue.has_backlog() {
                call_ids.extend(list_call_ids(&queue.dequeue_calls(now + delay)));
            }
            assert_eq!(call_ids.last() == Some(&0), is_order_expected);
        }
    }

    #[test]
    fn one_turn_rejects_all_expired_calls_of_a_stream_and_serves_the_next() {
        let (mut queue, start_time) = (CallQueue { used_units: ITERATION_UNITS, ..Default::default() }, Instant::now());
        let now = start_time + 2 * MAX_QUEUE_DELAY;
        admit_calls(&mut queue, start_time, 1, 0..200);
        admit_calls(&mut queue, now, 1, 200..201);
        for first_id in (0..20).map(|group| group * IDS_PER_GROUP + 1000) {
            admit_calls(&mut queue, now, 2, first_id..first_id + 100);
        }
        let dequeued = queue.dequeue_calls(now);
        assert_eq!((dequeued.rejected_calls.len(), list_call_ids(&dequeued)[0]), (200, 200));
    }

    #[test]
    fn expired_calls_delay_another_group_by_at_most_one_iteration() {
        let (mut queue, start_time) = (CallQueue::default(), Instant::now());
        let now = start_time + 2 * MAX_QUEUE_DELAY;
        admit_calls(&mut queue, start_time, 1, 0..5000);
        admit_calls(&mut queue, now, 1, 10_000..10_001);
        assert_eq!([(); 2].map(|()| list_call_ids(&queue.dequeue_calls(now))).concat(), [10_000]);
    }

    #[test]
    fn overloaded_node_serves_several_calls_of_a_group_in_each_turn() {
        let (mut queue, now) = (CallQueue::default(), Instant::now());
        for group in 0..100 {
            let call = Call { id: group.into(), ..Call::default() };
            queue.backlog.get_queue(Some(group)).get_queue(ClientId(1)).extend(vec![(now, call); 100]);
        }
        let expected_ids = (0..OVERLOAD_ITERATION_UNITS).map(|index| (index / OVERLOAD_TURN_UNITS) as u64);
        assert_eq!(list_call_ids(&queue.dequeue_calls(now)), Vec::from_iter(expected_ids));
    }

    #[test]
    fn each_stall_rejects_all_single_calls_but_the_first() {
        let (mut queue, now) = (CallQueue::default(), Instant::now());
        for first_id in [1000, 2000] {
            admit_calls(&mut queue, now, 1, 0..300);
            let calls = (first_id..first_id + 3).map(|id| Call { id, timeout_ms: 5000, request: None });
            queue.admit_calls(now, SINGLE_CALL_CLIENT_ID, calls.collect(), |_| None);
            assert_eq!(list_call_ids(&queue.dequeue_calls(now + 2 * MAX_QUEUE_DELAY)), [first_id]);
        }
    }

    #[test]
    fn channel_message_passes_a_backlog() {
        let (mut queue, now) = (CallQueue::default(), Instant::now());
        admit_calls(&mut queue, now, 1, 0..2000);
        let calls = vec![Call { request: Some(Request::Deliver(Default::default())), ..Call::default() }];
        queue.admit_calls(now, ClientId(2), calls, |_| None);
        assert_eq!(queue.dequeue_calls(now).batches[&ClientId(2)].len(), 1);
    }

    #[test]
    fn calls_of_one_client_share_a_batch_in_their_order() {
        let (mut queue, now) = (CallQueue::default(), Instant::now());
        for id in 0..300 {
            let call = Call { id, timeout_ms: 80, request: None };
            queue.admit_calls(now, ClientId(id % 2), vec![call], |_| None);
        }
        let dequeued = queue.dequeue_calls(now);
        let expected_ids = Vec::from_iter((0..300).step_by(2).chain((1..300).step_by(2)));
        assert_eq!((dequeued.batches.len(), list_call_ids(&dequeued)), (2, expected_ids));
    }

    #[test]
    fn delay_reduces_the_timeout_and_then_rejects_the_call() {
        let dequeue_after = |delay_ms, group_count| {
            let (mut queue, now) =
                (CallQueue { used_units: OVERLOAD_ITERATION_UNITS, ..Default::default() }, Instant::now());
            for first_id in (0..group_count).map(|group| group * IDS_PER_GROUP) {
                admit_calls(&mut queue, now, 1, first_id..first_id + 1);
            }
            queue.dequeue_calls(now + Duration::from_millis(delay_ms))
        };
        assert_eq!(dequeue_after(30, 1).batches[0][0].timeout_ms, 50);
        let cases = [
            (80, 1, (ErrorCode::DeadlineExceeded, Some(0))),
            (101, 1, (ErrorCode::Overloaded, Some(0))),
            (101, 100, (ErrorCode::Overloaded, None)),
        ];
        for (delay_ms, group_count, expected) in cases {
            let rejected_call = &dequeue_after(delay_ms, group_count).rejected_calls[0];
            assert_eq!((rejected_call.error.code(), rejected_call.saturated_group), expected);
            assert!(rejected_call.error.is_not_applied());
        }
    }
}
