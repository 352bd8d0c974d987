//! Consumers that run the state machine of `twinlog-client`, commit cursors, and restart from them.
//!
//! Their calls go to a random node of the group, so they also reach forgotten leaders.

use std::{collections::BTreeMap, time::Duration};

use rand::Rng;
use twinlog_client::consumer::{CallId, ConsumerCall, ConsumerState};
use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1::{
    Call, CallReply, CommitCursorRequest, ConsumeRequest, DeleteCursorRequest, Error, ErrorCode, GroupPosition,
    ReadReply, call::Request, call_reply::Result as CallResult,
};
use twinlog_shard::{ClientId, Input};

use crate::{
    Simulation, SimulationConfig, Target, Violation,
    config::choose,
    event::Event,
    violation::{require, violation},
};

pub(crate) const CONSUMER_CLIENT_ID: ClientId = ClientId(1000);
const HOLDING_CURSOR_NAME: &str = "holding";
const STEP_INTERVAL: Duration = Duration::from_millis(5);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The bound on the time from the convergence of the cluster until every consumer has every record.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(15);
/// After this silence a real client has left a node, whatever the timeout of its call.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(crate) struct Consumers {
    consumers: Vec<Consumer>,
    calls: BTreeMap<u64, PendingCall>,
    call_count: u64,
}

/// The first consumer has a plain cursor. The second requires two copies, and has a holding one until a disk is full.
#[derive(Default)]
struct Consumer {
    name: String,
    is_holding: bool,
    needs_two_copies: bool,
    /// `None` until the next step restarts the consumer.
    state: Option<ConsumerState>,
    /// Set after an error, which a start at the cursor would repeat.
    ignores_cursor: bool,
    paused_until: Duration,
    /// By group, the position after the last page of the current run.
    positions: BTreeMap<u32, GroupPosition>,
    /// By group and generation, the highest offset of the commits that were sent.
    sent_offsets: BTreeMap<(u32, u64), u64>,
    /// The same for the acknowledged commits, now and at the start of the current run.
    acknowledged_offsets: BTreeMap<(u32, u64), u64>,
    start_offsets: BTreeMap<(u32, u64), u64>,
}

struct PendingCall {
    consumer_index: usize,
    /// `None` for a commit.
    id: Option<CallId>,
    node_id: u32,
    /// Set until `send_time`.
    request: Option<Request>,
    send_time: Duration,
    timeout: Duration,
    result: Option<CallResult>,
}

impl SimulationConfig {
    pub(crate) fn add_consumers(&mut self) {
        (self.has_consumers, self.format_version) = (true, ClusterVersion::NEWEST);
    }
}

impl Consumers {
    pub fn record_reply(&mut self, reply: CallReply) {
        if let Some(call) = self.calls.get_mut(&reply.id) {
            call.result = reply.result;
        }
    }
}

impl Simulation {
    pub(crate) fn start_consumers(&mut self) {
        if self.config.has_consumers {
            let create_consumer = |(name, needs_two_copies): (&str, _)| Consumer {
                name: name.into(),
                needs_two_copies,
                is_holding: needs_two_copies,
                ..Default::default()
            };
            self.consumers.consumers = [("plain", false), (HOLDING_CURSOR_NAME, true)].map(create_consumer).into();
            self.schedule(STEP_INTERVAL, Event::StepConsumers);
        }
    }

    pub(crate) fn step_consumers(&mut self) -> Result<(), Violation> {
        self.schedule(STEP_INTERVAL, Event::StepConsumers);
        for call_id in Vec::from_iter(self.consumers.calls.keys().copied()) {
            self.advance_consumer_call(call_id)?;
        }
        (0..self.consumers.consumers.len()).try_for_each(|index| self.step_consumer(index))
    }

    /// Requires that every consumer reaches the end of every group, and commits that.
    pub(crate) fn verify_consumers(&mut self) -> Result<(), Violation> {
        if self.config.allows_lost_records {
            return Ok(());
        }
        let mut next_disk_check_at = self.now + CATCH_UP_TIMEOUT / 4;
        self.run_until("the consumers receive and commit every record", CATCH_UP_TIMEOUT, |simulation| {
            // A disk that fills after the convergence rejects the first commit of a cursor.
            let awaits_first_commit = |consumer: &Consumer| {
                let has_commit = |group| consumer.acknowledged_offsets.keys().any(|(other, _)| *other == group);
                !(0..simulation.config.group_count).all(has_commit)
            };
            if simulation.now >= next_disk_check_at && simulation.consumers.consumers.iter().any(awaits_first_commit) {
                simulation.free_full_disks()?;
                next_disk_check_at = simulation.now + CATCH_UP_TIMEOUT / 4;
            }
            Ok((0..simulation.config.group_count).all(|group| {
                let (generation, history) = simulation.checker.get_history(group as usize);
                let is_at_end = |consumer: &Consumer| {
                    consumer.acknowledged_offsets.get(&(group, generation.0)) == Some(&history.get_end_offset())
                };
                simulation.consumers.consumers.iter().all(is_at_end)
            }))
        })
    }

    /// Lets the operator delete the holding cursor, as the runbook says for a full disk. It cannot pass the records that
    /// a full follower lacks.
    pub(crate) fn delete_holding_cursor(&mut self) -> Result<(), Violation> {
        let Some(consumer) = self.consumers.consumers.last_mut() else { return Ok(()) };
        if consumer.is_holding {
            *consumer = Consumer { name: "two-copies".into(), needs_two_copies: true, ..Default::default() };
            self.restart_consumer(self.consumers.consumers.len() - 1)?;
        }
        (0..self.config.group_count).try_for_each(|group| {
            let request = DeleteCursorRequest {
                group,
                name: HOLDING_CURSOR_NAME.into(),
                holding: true,
                no_forward: true,
                cursor_version: None,
            };
            self.execute_request(group, request.into()).map(drop)
        })
    }

    /// Ends the consumers and deletes their cursors. One that has stopped at a lost record would hold retention for ever.
    pub(crate) fn stop_consumers(&mut self) -> Result<(), Violation> {
        let mut consumers = std::mem::take(&mut self.consumers).consumers;
        if consumers.last().is_some_and(|consumer| !consumer.is_holding) {
            // The request of `delete_holding_cursor` times out in a group without a leader, which keeps the cursor.
            consumers.push(Consumer { name: HOLDING_CURSOR_NAME.into(), is_holding: true, ..Default::default() });
        }
        for Consumer { name, is_holding: holding, .. } in consumers {
            self.run_for(COMMIT_TIMEOUT)?;
            for group in 0..self.config.group_count {
                let request =
                    DeleteCursorRequest { group, name: name.clone(), holding, no_forward: true, cursor_version: None };
                let result = self.execute_request(group, request.into())?;
                require!(matches!(result, Some(CallResult::DeleteCursor(_))), Liveness, "a deletion gets {result:?}");
            }
        }
        Ok(())
    }

    fn step_consumer(&mut self, index: usize) -> Result<(), Violation> {
        if self.consumers.consumers[index].state.is_none() || self.random.random_ratio(1, 1500) {
            self.restart_consumer(index)?;
        }
        let consumer = &mut self.consumers.consumers[index];
        if !self.faults.is_empty() && self.random.random_ratio(1, 1000) {
            consumer.paused_until = self.now + Duration::from_millis(choose(&mut self.random, &[300, 1000, 6000]));
        }
        let state = consumer.state.as_mut().expect("the consumer was started above");
        let (pages, calls) = (std::mem::take(state.get_pages_mut()), state.take_calls());
        pages.iter().try_for_each(|page| self.check_delivery(index, page))?;
        for ConsumerCall { id, node_id, request, delay, timeout } in calls {
            self.add_consumer_call(index, Some(id), node_id, request, (delay, timeout.min(SILENCE_TIMEOUT)));
        }
        for GroupPosition { group, offset, generation } in
            self.consumers.consumers[index].positions.clone().into_values()
        {
            let consumer = &mut self.consumers.consumers[index];
            if consumer.acknowledged_offsets.get(&(group, generation)) < Some(&offset)
                && self.random.random_ratio(1, 60)
            {
                raise_offset(&mut consumer.sent_offsets, (group, generation), offset);
                let (name, holding) = (consumer.name.clone(), consumer.is_holding);
                let request = CommitCursorRequest { group, name, offset, generation, holding, ..Default::default() };
                self.add_consumer_call(index, None, None, request.into(), (Duration::ZERO, COMMIT_TIMEOUT));
            }
        }
        Ok(())
    }

    fn restart_consumer(&mut self, index: usize) -> Result<(), Violation> {
        self.consumers.calls.retain(|_, call| call.consumer_index != index);
        let (metadata, consumer) = (self.get_metadata().clone(), &mut self.consumers.consumers[index]);
        let cursor = if std::mem::take(&mut consumer.ignores_cursor) { String::new() } else { consumer.name.clone() };
        consumer.start_offsets =
            if cursor.is_empty() { BTreeMap::new() } else { consumer.acknowledged_offsets.clone() };
        consumer.positions.clear();
        let request = ConsumeRequest { cursor, two_copies: consumer.needs_two_copies, ..Default::default() };
        let state = ConsumerState::new(request, &metadata, 2, self.random.random());
        consumer.state = Some(state.map_err(|error| violation!(Stability, "{error}"))?);
        Ok(())
    }

    fn add_consumer_call(
        &mut self,
        consumer_index: usize,
        id: Option<CallId>,
        node_id: Option<u32>,
        mut request: Request,
        (delay, timeout): (Duration, Duration),
    ) {
        request.set_no_forward(true);
        let node_id = node_id.unwrap_or_else(|| {
            let group = request.validate_and_resolve_group(self.get_metadata()).expect("a routed call has a group");
            let leaders = self.list_replicas(group).filter(|(_, replica)| replica.is_leader());
            let mut node_ids: Vec<_> = leaders.flat_map(|(node_id, _)| [node_id; 8]).collect();
            node_ids.extend(self.get_metadata().groups[group as usize].list_node_ids());
            choose(&mut self.random, &node_ids)
        });
        self.consumers.call_count += 1;
        let (request, send_time) = (Some(request), self.now + delay);
        let call = PendingCall { consumer_index, id, node_id, request, send_time, timeout, result: None };
        self.consumers.calls.insert(self.consumers.call_count, call);
    }

    /// Sends the call, or delivers its result, once the time and the network allow that.
    fn advance_consumer_call(&mut self, call_id: u64) -> Result<(), Violation> {
        let Some(&PendingCall { node_id, consumer_index, .. }) = self.consumers.calls.get(&call_id) else {
            return Ok(());
        };
        let is_connected = self.is_connected(Target::Clients, Target::Node(node_id));
        let call = self.consumers.calls.get_mut(&call_id).expect("the call was found above");
        if let Some(request) = call.request.take_if(|_| is_connected && call.send_time <= self.now) {
            let calls = vec![Call { id: call_id, timeout_ms: call.timeout.as_millis() as u32, request: Some(request) }];
            if let Some(key) = self.get_process(node_id).map(|process| process.key) {
                self.deliver_input(key, Input::Calls { client_id: CONSUMER_CLIENT_ID, calls });
            }
            return Ok(());
        }
        let has_ended = (call.result.is_some() && is_connected) || self.now > call.send_time + call.timeout;
        if !has_ended || self.now < self.consumers.consumers[consumer_index].paused_until {
            return Ok(());
        }
        let call = self.consumers.calls.remove(&call_id).expect("the call was found above");
        let timeout_result =
            CallResult::Error(Error::not_applied(ErrorCode::DeadlineExceeded, "no leader has answered"));
        let result = match call.result.filter(|_| is_connected) {
            Some(CallResult::Error(error)) if error.code() == ErrorCode::NotLeader => timeout_result,
            result => result.unwrap_or(timeout_result),
        };
        self.deliver_consumer_result(consumer_index, call.id, result)
    }

    fn deliver_consumer_result(
        &mut self,
        index: usize,
        id: Option<CallId>,
        result: CallResult,
    ) -> Result<(), Violation> {
        tracing::trace!(time = ?self.now, index, ?id, ?result, "a consumer gets a result");
        let consumer = &mut self.consumers.consumers[index];
        if let CallResult::CommitCursor(reply) = &result {
            let header = reply.header.unwrap_or_default();
            raise_offset(&mut consumer.acknowledged_offsets, (header.group, header.generation), reply.offset);
            self.statistics.add_count("cursor_commits", 1);
        }
        let Some((id, state)) = id.zip(consumer.state.as_mut()) else { return Ok(()) };
        let Err(error) = state.handle_result(id, result) else { return Ok(()) };
        std::mem::take(state.get_pages_mut()).iter().try_for_each(|page| self.check_delivery(index, page))?;
        let (group, consumer) = (error.header.unwrap_or_default().group, &mut self.consumers.consumers[index]);
        (consumer.state, consumer.ignores_cursor) = (None, true);
        self.statistics.add_count("consumer_errors", 1);
        self.checker.check_consumer_error(group, consumer.positions.get(&group), &error)
    }

    fn check_delivery(&mut self, index: usize, page: &ReadReply) -> Result<(), Violation> {
        let (consumer, position) = (&mut self.consumers.consumers[index], page.get_next_position());
        let start = GroupPosition { offset: position.offset - page.records.len() as u64, ..position };
        if let Some(previous) = consumer.positions.insert(position.group, position) {
            require!(previous == start, Linearizability, "a consumer at {previous:?} gets a page from {start:?}");
        } else if let Some(&min_offset) = consumer.start_offsets.get(&(start.group, start.generation)) {
            let offsets = min_offset..=consumer.sent_offsets[&(start.group, start.generation)].max(min_offset);
            require!(offsets.contains(&start.offset), Durability, "a cursor in {offsets:?} continues at {start:?}");
            self.statistics.add_count("cursor_restarts", 1);
        }
        self.statistics.add_count("consumed_records", page.records.len() as u64);
        self.checker.check_consumed_page(page, consumer.needs_two_copies)
    }
}

fn raise_offset(offsets: &mut BTreeMap<(u32, u64), u64>, key: (u32, u64), offset: u64) {
    let highest = offsets.entry(key).or_default();
    *highest = offset.max(*highest);
}
