//! Decides where each attempt of a call goes, and when the call ends.
//!
//! A silent leader may only be slow, so silence alone ends no call. It makes the node ask the other replica, whose
//! failure detector decides the failover anyway. That replica then takes over, has lost contact with the leader too, or
//! still hears it (journal/node/forwarding.md).

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::time::{sleep, sleep_until, timeout, timeout_at};
use twinlog_core::{Backoff, ClusterVersion};
use twinlog_proto::CursorHandshake;
use twinlog_proto::v1::{
    ClusterMetadata, Error, ErrorCode, NodeDescriptor, Outcome, ReadRequest, call::Request,
    call_reply::Result as CallResult,
};

use super::{
    Caller,
    backend::CallTimes,
    forwarding::{Attempt, Link, LinkKind, LinkState},
    origin::Origin,
    reads::execute_locally,
};
use crate::{budget::Priority, shard_handle::create_stopping_error};

/// The leader gives up on a call up to this much earlier than this node, so that its error arrives in time. That error
/// can say "not applied" where a local timeout must say "unknown".
const MAX_REPLY_MARGIN: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_millis(64);
/// Once a group has had no leader for longer than a failover, the back-off is a quarter of that time, up to this.
const MAX_STALL_BACKOFF: Duration = Duration::from_millis(500);
/// The other replica holds a query for the leader during an election, at first for this long. The timeout grows
/// with the call's age, because a solo leader answers only after a call to its store.
const LEADER_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest `wait_ms` of a forwarded attempt. The leader does not learn of a cancellation, and holds each attempt
/// within the budget that all clients of this node share.
const MAX_FORWARDED_WAIT_MS: u32 = 1000;
/// The least time between two attempts of a read whose wait ends early, as with `from_time` at a leader of release 0.5.
const MIN_WAIT_ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
/// A draining node ends a call after this long, so that the error is sent before it closes its connections.
const DRAINING_CALL_TIMEOUT: Duration = Duration::from_secs(1);

struct RoutedCall<'a> {
    caller: &'a Caller,
    metadata: Arc<ClusterMetadata>,
    request: Request,
    group: u32,
    times: CallTimes,
    /// No attempt starts after this time, and other nodes give up at it.
    attempt_deadline: Instant,
    is_from_client: bool,
    /// Set once an attempt may have been applied.
    has_unknown_outcome: bool,
    /// Set if the last attempt had a lower `wait_ms` than the request.
    is_wait_reduced: bool,
    /// When the first of the current series of attempts has failed.
    failure_time: Option<Instant>,
}

/// What follows an attempt that another node may serve better.
enum NextStep {
    Attempt(u32),
    Relay,
    /// The call fails, and its client should try this node.
    Redirect(u32),
}

/// What the recipient of an attempt is to the call.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Recipient {
    Leader,
    /// A replica that forwards the call to a leader that only this node cannot reach.
    OtherReplica,
    /// A node of the grid, which finds the leader itself.
    GridRelay,
}

/// Returns whether another node, or a later attempt, may serve a call that has failed with `error`.
pub(super) fn is_routing_error(error: &Error) -> bool {
    // The group exists in this node's metadata, so a node that does not know it is out of date.
    matches!(error.code(), ErrorCode::NotLeader | ErrorCode::Unavailable | ErrorCode::UnknownGroup) && !error.logged
}

/// Executes `request` at the leader of `group`, which is probably `node_id`. An append with neither an idempotency key
/// nor a producer is never sent again after an attempt with an unknown outcome.
pub(super) fn route_call(
    caller: &Caller,
    origin: Origin,
    request: Request,
    times: CallTimes,
    group: u32,
    node_id: u32,
) -> impl Future<Output = CallResult> {
    let mut call = RoutedCall {
        caller,
        metadata: caller.get_backend().metadata.get_current().unwrap_or_default(),
        request,
        group,
        times,
        attempt_deadline: times.deadline - ((times.deadline - times.arrival_time) / 10).min(MAX_REPLY_MARGIN),
        is_from_client: matches!(
            origin,
            Origin::Client | Origin::Consumer { .. } | Origin::EarlyRelease { is_node: false }
        ),
        has_unknown_outcome: false,
        is_wait_reduced: false,
        failure_time: None,
    };
    async move { call.execute_until_stop(node_id).await }
}

fn get_wait_ms(request: &Request) -> u32 {
    if let Request::Read(read) = request { read.wait_ms } else { 0 }
}

impl RoutedCall<'_> {
    async fn execute_until_stop(&mut self, node_id: u32) -> CallResult {
        let is_waiting_read = get_wait_ms(&self.request) > 0;
        let wait_for_stop = async {
            self.caller.get_backend().shard.get_draining_token().cancelled().await;
            if !is_waiting_read {
                sleep(DRAINING_CALL_TIMEOUT).await;
            }
        };
        let mut result = tokio::select! {
            biased;
            result = self.execute_at_leader(node_id) => result,
            () = wait_for_stop => {
                self.has_unknown_outcome |= self.request.is_write();
                CallResult::Error(create_stopping_error())
            }
        };
        self.request.correct_deletion_result(&mut result, self.has_unknown_outcome);
        // The key or sequence of a mismatched request belongs to another one, so none of its attempts applies.
        if let CallResult::Error(error) = &mut result
            && self.has_unknown_outcome
            && !error.logged
            && error.code() != ErrorCode::IdempotencyMismatch
        {
            error.set_outcome(Outcome::Unknown);
        }
        result
    }

    async fn execute_at_leader(&mut self, node_id: u32) -> CallResult {
        if let Some(handshake) = CursorHandshake::start(&mut self.request) {
            return Box::pin(self.change_cursor(node_id, handshake)).await;
        }
        let wait = match self.find_leader(node_id).await {
            result if self.is_wait_reduced => Box::pin(self.continue_wait(result)),
            result => return result,
        };
        wait.await
    }

    /// Gets the `cursor_version` that the caller has omitted, since this node's own attempts can arrive late too.
    async fn change_cursor(&mut self, mut node_id: u32, mut handshake: CursorHandshake) -> CallResult {
        loop {
            let result = self.find_leader(node_id).await;
            if !matches!(&result, CallResult::Error(error)
                if handshake.adopt_version(&mut self.request, error, self.has_unknown_outcome))
            {
                return result;
            }
            if let Err(error) = self.times.get_remaining_ms(Instant::now()) {
                return CallResult::Error(error);
            }
            node_id = self.caller.get_backend().forwarder.get_leader(&self.metadata, self.group);
        }
    }

    /// Repeats a read whose reduced wait has ended without the expected progress, until its own wait ends.
    async fn continue_wait(&mut self, mut result: CallResult) -> CallResult {
        let wait_end_time = self.times.arrival_time + Duration::from_millis(get_wait_ms(&self.request).into());
        let mut attempt_time = self.times.arrival_time;
        while self.is_wait_reduced
            && let (CallResult::Read(reply), Request::Read(read)) = (&result, &mut self.request)
            && reply.records.is_empty()
            && read.known_two_copy_offset.is_none_or(|known_offset| known_offset >= reply.two_copy_offset)
            && let next_attempt_time = Instant::now().max(attempt_time + MIN_WAIT_ATTEMPT_INTERVAL)
            && let Some(wait) = wait_end_time.min(self.attempt_deadline).checked_duration_since(next_attempt_time)
        {
            attempt_time = next_attempt_time;
            sleep_until(attempt_time.into()).await;
            (read.wait_ms, self.failure_time) = (wait.as_micros().div_ceil(1000) as u32, None);
            self.metadata = self.caller.get_backend().metadata.get_current().unwrap_or_default();
            let node_id = self.caller.get_backend().forwarder.get_leader(&self.metadata, self.group);
            match self.find_leader(node_id).await {
                // The earlier reply is a valid result of the call.
                CallResult::Error(error)
                    if is_routing_error(&error)
                        || matches!(error.code(), ErrorCode::DeadlineExceeded | ErrorCode::Overloaded) =>
                {
                    break;
                }
                next_result => result = next_result,
            }
        }
        result
    }

    async fn find_leader(&mut self, first_node_id: u32) -> CallResult {
        let (mut node_id, mut backoff) = (first_node_id, Backoff::new(Duration::from_millis(1), MAX_BACKOFF));
        let forwarder = &self.caller.get_backend().forwarder;
        if self.is_from_client
            && !forwarder.is_mesh(&self.metadata)
            && !self.is_placed_here()
            && let Some(result) = Box::pin(self.execute_through_grid()).await
        {
            return result;
        }
        loop {
            let error = match self.execute_attempt(node_id, Recipient::Leader).await {
                CallResult::Error(error) if let Some(node) = self.find_responsive_replica(&error) => {
                    let (leader_node_id, leader_address) = (Some(node.node_id), node.client_address.clone());
                    return CallResult::Error(Error { leader_node_id, leader_address, ..error });
                }
                CallResult::Error(error) if is_routing_error(&error) => error,
                result => {
                    if node_id != first_node_id && result.get_header().is_some() {
                        forwarder.set_leader(self.group, node_id);
                    }
                    if self.failure_time.is_some() && result.get_header().is_some() {
                        forwarder.record_success(self.group);
                    }
                    return result;
                }
            };
            self.has_unknown_outcome |= self.request.is_write() && !error.is_not_applied();
            let now = Instant::now();
            self.failure_time.get_or_insert(now);
            let can_repeat = self.can_repeat();
            // The calls of a group whose replicas keep refusing them must leave the CPU and the budget to other groups.
            let stall_duration = forwarder.record_failure(self.group, now);
            let mut delay = backoff.get_delay();
            let is_stalled = !delay.is_zero() && stall_duration >= forwarder.get_fence_timeout() * 2;
            if is_stalled {
                delay = delay.max((stall_duration / 4).min(MAX_STALL_BACKOFF).min((self.attempt_deadline - now) / 2));
            }
            let can_wait = now + delay < self.attempt_deadline
                && (!is_stalled || self.caller.check_budget(Priority::NewSubscription, 0).is_ok());
            match self.choose_next_step(node_id, &error) {
                NextStep::Redirect(leader) => {
                    return self.create_redirection(Error { leader_unreachable: true, ..error }, leader);
                }
                NextStep::Relay if can_repeat => {
                    return Box::pin(self.execute_attempt(node_id, Recipient::OtherReplica)).await;
                }
                NextStep::Relay => return self.create_redirection(error, node_id),
                NextStep::Attempt(next) if can_repeat && can_wait => node_id = next,
                NextStep::Attempt(next) => return self.create_redirection(error, next),
            }
            if !delay.is_zero() {
                sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
                self.metadata = self.caller.get_backend().metadata.get_current().unwrap_or_default();
            }
            backoff.record_failure();
        }
    }

    /// Returns `None` if this node must find the leader itself, because it is the relay or the relays have failed.
    async fn execute_through_grid(&mut self) -> Option<CallResult> {
        let primary_node_id = self.metadata.find_placement(self.group)?.primary_node_id;
        let next_hops = self.caller.get_backend().forwarder.list_next_hops(&self.metadata, primary_node_id, 0);
        let mut is_leader_unreachable = false;
        for node_id in next_hops.take_while(|node_id| *node_id != primary_node_id) {
            if self.get_link_state(node_id) != LinkState::Responsive {
                continue;
            }
            let error = match self.execute_attempt(node_id, Recipient::GridRelay).await {
                // A relay that has searched for the leader names a node.
                CallResult::Error(error) if is_routing_error(&error) && error.leader_node_id.is_none() => error,
                // Only this relay may be cut off. If a second one agrees, a link to the leader would probably fail too.
                CallResult::Error(error)
                    if is_routing_error(&error)
                        && error.leader_unreachable
                        && !is_leader_unreachable
                        && (self.is_repeatable() || error.is_not_applied()) =>
                {
                    is_leader_unreachable = true;
                    error
                }
                result => return Some(result),
            };
            self.has_unknown_outcome |= self.request.is_write() && !error.is_not_applied();
            if !self.can_repeat() || Instant::now() >= self.attempt_deadline {
                let leader_node_id = error.leader_node_id.unwrap_or(primary_node_id);
                return Some(self.create_redirection(error, leader_node_id));
            }
        }
        None
    }

    fn is_placed_here(&self) -> bool {
        let own_node_id = self.caller.get_backend().metadata.get_node_id();
        self.metadata.list_placed_nodes(self.group).any(|node_id| node_id == own_node_id)
    }

    /// Returns false at a [`Recipient::OtherReplica`], so that no call circulates.
    fn may_relay(&self) -> bool {
        self.is_from_client || !self.is_placed_here()
    }

    fn can_repeat(&self) -> bool {
        self.is_repeatable() || !self.has_unknown_outcome
    }

    /// If `error` is the call's timeout and a replica does not answer, returns another one. That one knows the result of
    /// the failover, whereas an attempt at the silent one could take the client's whole next timeout. It is never this
    /// node, which may be a deposed leader.
    fn find_responsive_replica(&self, error: &Error) -> Option<&NodeDescriptor> {
        // A forwarded timeout is rounded down to milliseconds.
        let has_expired = matches!(error.code(), ErrorCode::Unavailable | ErrorCode::DeadlineExceeded)
            && Instant::now() + Duration::from_millis(1) >= self.attempt_deadline;
        let mut node_ids = self.metadata.groups.get(self.group as usize).filter(|_| has_expired)?.list_node_ids();
        let is_responsive = |node_id: &u32| self.get_link_state(*node_id) == LinkState::Responsive;
        let has_silent_replica = node_ids.clone().any(|node_id| !is_responsive(&node_id));
        let own_node_id = self.caller.get_backend().metadata.get_node_id();
        let node_id = node_ids.find(|node_id| *node_id != own_node_id && is_responsive(node_id));
        self.metadata.find_node(node_id.filter(|_| has_silent_replica)?)
    }

    fn is_repeatable(&self) -> bool {
        !matches!(&self.request, Request::Append(append) if !append.is_deduplicated())
    }

    /// Decides what follows the `error` of an attempt at `node_id`.
    fn choose_next_step(&self, node_id: u32, error: &Error) -> NextStep {
        let hint = error.leader_node_id.filter(|hint| *hint != node_id && self.metadata.find_node(*hint).is_some());
        let next_node_id = hint.unwrap_or_else(|| self.choose_other_replica(node_id));
        // The other replica has confirmed that this is the leader, and that it has lost contact too.
        if error.leader_node_id == Some(node_id) && error.leader_unreachable {
            return NextStep::Redirect(node_id);
        }
        let is_failed = |node_id| matches!(self.get_link_state(node_id), LinkState::Failed(_));
        let forwarder = &self.caller.get_backend().forwarder;
        match self.get_link_state(next_node_id) {
            LinkState::Silent | LinkState::Failed(_) if error.leader_unreachable => NextStep::Redirect(next_node_id),
            LinkState::Responsive | LinkState::Silent => NextStep::Attempt(next_node_id),
            LinkState::Failed(_) if is_failed(node_id) => NextStep::Redirect(node_id),
            LinkState::Failed(_) if self.may_relay() && node_id != self.caller.get_backend().metadata.get_node_id() => {
                NextStep::Relay
            }
            // This replica hears the leader. Either it notices the failure next, or the link reconnects.
            LinkState::Failed(_)
                if self.failure_time.is_some_and(|time| time.elapsed() < forwarder.get_fence_timeout() * 2) =>
            {
                NextStep::Attempt(node_id)
            }
            LinkState::Failed(_) => NextStep::Redirect(next_node_id),
        }
    }

    /// During a move the placement has three nodes.
    fn choose_other_replica(&self, node_id: u32) -> u32 {
        let others = self.metadata.groups[self.group as usize].list_node_ids().filter(|other| *other != node_id);
        rand::seq::IteratorRandom::choose(others, &mut rand::rng()).unwrap_or(node_id)
    }

    fn create_redirection(&self, mut error: Error, node_id: u32) -> CallResult {
        let address = self.metadata.find_node(node_id).map(|node| node.client_address.clone()).unwrap_or_default();
        let (own_node_id, group) = (self.caller.get_backend().metadata.get_node_id(), self.group);
        error.message =
            format!("node {own_node_id} reaches no leader of group {group}, try node {node_id}: {}", error.message);
        error.set_code(ErrorCode::Unavailable);
        CallResult::Error(Error { leader_node_id: Some(node_id), leader_address: address, ..error })
    }

    fn get_link(&self, node_id: u32) -> Option<Arc<Link>> {
        let is_page = matches!(
            self.request,
            Request::Read(_)
                | Request::Scan(_)
                | Request::History(_)
                | Request::ListCredits(_)
                | Request::ReadEntries(_)
        );
        let kind = if is_page { LinkKind::Pages } else { LinkKind::Calls };
        self.caller.get_backend().forwarder.get_link(&self.metadata, node_id, kind)
    }

    fn get_link_state(&self, node_id: u32) -> LinkState {
        self.get_link(node_id).map_or(LinkState::Responsive, |link| link.get_state())
    }

    async fn execute_attempt(&mut self, node_id: u32, recipient: Recipient) -> CallResult {
        self.is_wait_reduced = false;
        let Some(link) = self.get_link(node_id) else {
            self.request.set_no_forward(false);
            return Box::pin(execute_locally(self.caller, self.request.clone(), self.times)).await;
        };
        if let LinkState::Failed(cause) = link.get_state() {
            return CallResult::Error(Error::not_applied(ErrorCode::Unavailable, &*cause));
        }
        self.request.set_no_forward(recipient == Recipient::Leader);
        let wait_ms = get_wait_ms(&self.request).min(MAX_FORWARDED_WAIT_MS);
        let mut attempt = match &self.request {
            Request::Read(read) if wait_ms < read.wait_ms => {
                self.is_wait_reduced = true;
                link.start_attempt(&ReadRequest { wait_ms, ..*read }.into(), self.attempt_deadline)
            }
            request => link.start_attempt(request, self.attempt_deadline),
        };
        let (start_time, wait) = (Instant::now(), Duration::from_millis(wait_ms.into()));
        // Nearly every attempt ends before this, and so never watches for a failover.
        let slow_time = start_time + wait + self.caller.get_backend().forwarder.get_fence_timeout() / 8;
        let result = tokio::select! {
            biased;
            result = attempt.receive_result() => result.ok_or_else(|| create_link_error(&link)),
            () = wait_for_silence(&link, slow_time.min(self.times.deadline)) => {
                Box::pin(self.wait_for_slow_attempt(&mut attempt, &link, (node_id, recipient), (start_time, wait))).await
            }
        };
        result.unwrap_or_else(|error| {
            let is_sent = attempt.abandon();
            self.has_unknown_outcome |= is_sent && self.request.is_write();
            CallResult::Error(error)
        })
    }

    /// Returns the result of `attempt`, or why it should be abandoned. A healthy node may hold it for `wait`.
    async fn wait_for_slow_attempt(
        &self,
        attempt: &mut Attempt,
        link: &Link,
        (node_id, recipient): (u32, Recipient),
        (start_time, wait): (Instant, Duration),
    ) -> Result<CallResult, Error> {
        let forwarder = &self.caller.get_backend().forwarder;
        let wait_for_lost_leader = async {
            // A leader that is cut off from its peer and from the witness still answers pings.
            wait_for_silence(link, start_time + wait + forwarder.get_fence_timeout() * 3 / 4).await;
            self.wait_for_lost_leader(link, node_id).await
        };
        let takeover = forwarder.wait_for_takeover(&self.metadata, self.group, node_id, start_time);
        tokio::select! {
            biased;
            result = attempt.receive_result() => result.ok_or_else(|| create_link_error(link)),
            successor = takeover, if recipient == Recipient::Leader && self.is_repeatable() => {
                let message = format!("node {node_id} does not answer, and the rack of node {successor} takes over");
                Err(Error::not_applied(ErrorCode::Unavailable, message).with_leader_hint(Some(successor)))
            }
            error = wait_for_lost_leader, if recipient != Recipient::GridRelay => Err(error),
            // Any other call waits until the link fails, because a false alarm would make its outcome unknown.
            error = self.wait_for_silent_relay(link), if recipient == Recipient::GridRelay && self.is_repeatable() => {
                Err(error)
            }
            () = sleep_until(self.times.deadline.into()) => {
                let message = format!("node {node_id} did not answer the forwarded call in time");
                Err(Error::not_applied(ErrorCode::DeadlineExceeded, message))
            }
        }
    }

    /// Returns once `link` has been silent for a further quarter of the fence timeout.
    async fn wait_for_silent_relay(&self, link: &Link) -> Error {
        let silence_timeout = self.caller.get_backend().forwarder.get_fence_timeout() / 4;
        loop {
            link.wait_for_state(|state| *state != LinkState::Responsive).await;
            if timeout(silence_timeout, link.wait_for_state(|state| *state == LinkState::Responsive)).await.is_err() {
                let message = format!("the relay at {} does not answer", link.get_address());
                return Error::not_applied(ErrorCode::Unavailable, message);
            }
        }
    }

    /// Asks the other replica until it leads, or has lost contact with the silent `node_id` as well.
    async fn wait_for_lost_leader(&self, link: &Link, node_id: u32) -> Error {
        let fence_timeout = self.caller.get_backend().forwarder.get_fence_timeout();
        let create_error = |cause: String, leader_node_id| {
            Error::not_applied(ErrorCode::Unavailable, format!("node {node_id} does not answer, and {cause}"))
                .with_leader_hint(Some(leader_node_id))
        };
        let mut backoff = Backoff::new(fence_timeout / 20, fence_timeout * 2);
        loop {
            backoff.record_failure();
            let other_node_id = self.choose_other_replica(node_id);
            match self.query_leader(other_node_id).await {
                Some(result) if result.confirms_leadership() => {
                    if !self.is_repeatable() {
                        // After an orderly change of leader, the definite answer is about to arrive.
                        sleep(fence_timeout / 2).await;
                    }
                    self.caller.get_backend().forwarder.set_leader(self.group, other_node_id);
                    return create_error(format!("node {other_node_id} has taken over"), other_node_id);
                }
                Some(CallResult::Error(answer))
                    if answer.leader_unreachable && link.get_state() != LinkState::Responsive =>
                {
                    return Error { leader_unreachable: true, ..create_error(answer.message, node_id) };
                }
                _ => sleep(backoff.get_delay()).await,
            }
        }
    }

    /// Asks `node_id` whether it leads the group. Returns `None` if it does not answer.
    async fn query_leader(&self, node_id: u32) -> Option<CallResult> {
        let (backend, now) = (self.caller.get_backend(), Instant::now());
        let query_timeout = LEADER_QUERY_TIMEOUT.max((now - self.times.arrival_time) * 3);
        let times = CallTimes { arrival_time: now, deadline: self.times.deadline.min(now + query_timeout) };
        let mut query = Request::create_leader_query(self.group);
        if let Request::GetLeader(request) = &mut query {
            request.from_node = true;
            request.is_leader_silent = self.metadata.allows_format_version(ClusterVersion::V7);
        }
        match backend.forwarder.get_link(&self.metadata, node_id, LinkKind::Calls) {
            None => {
                query.set_no_forward(false);
                Some(backend.execute_on_shard(query, times).await)
            }
            Some(link) => {
                timeout(query_timeout, link.start_attempt(&query, times.deadline).receive_result()).await.ok()?
            }
        }
    }
}

/// Returns once `link` is not responsive, or at `deadline`.
async fn wait_for_silence(link: &Link, deadline: Instant) {
    let _timed_out = timeout_at(deadline.into(), link.wait_for_state(|state| *state != LinkState::Responsive)).await;
}

fn create_link_error(link: &Link) -> Error {
    match link.get_state() {
        LinkState::Failed(cause) => Error::not_applied(ErrorCode::Unavailable, &*cause),
        _ => Error::not_applied(ErrorCode::Unavailable, format!("the connection to {} has failed", link.get_address())),
    }
}
