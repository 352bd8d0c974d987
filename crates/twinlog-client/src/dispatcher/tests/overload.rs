//! Open-loop overload of a model node with a bounded queue, for which a refusal also costs time.

use std::collections::{HashSet, VecDeque};

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;

const GROUP_COUNT: u32 = 500;
const CAPACITY_PER_MS: usize = 10;
/// An append costs as much time as this many refusals.
const APPEND_COST: usize = 4;
/// 400 ms of work, which is above the hedge delay.
const QUEUE_LIMIT: usize = 4000;
const BURST_MS: usize = 10_000;

#[derive(Default)]
struct ModelNode {
    queue: VecDeque<Call>,
    /// The group and sequence of each accepted append.
    accepted: HashSet<(u32, u64)>,
    work_credit: isize,
    refusal_count: usize,
}

impl ModelNode {
    fn run_one_ms(&mut self, client: &mut TestClient) {
        self.work_credit = self.work_credit.min(0) + (CAPACITY_PER_MS * APPEND_COST) as isize;
        for call in client.receive_calls(NODE_A) {
            let &AppendRequest { group, sequence, after_sequence, confirmed_sequence, .. } = get_append(&call);
            let group = group.unwrap();
            let code = if self.queue.len() >= QUEUE_LIMIT {
                ErrorCode::Overloaded
            } else if after_sequence > confirmed_sequence && !self.accepted.contains(&(group, after_sequence)) {
                ErrorCode::SequenceGap
            } else {
                self.accepted.insert((group, sequence));
                self.queue.push_back(call);
                continue;
            };
            self.refuse_call(client, NODE_A, &call, create_refusal(code));
        }
        for probe in client.receive_calls(NODE_B) {
            self.refuse_call(client, NODE_B, &probe, create_redirect(NODE_A));
        }
        while self.work_credit > 0
            && let Some(call) = self.queue.pop_front()
        {
            self.work_credit -= APPEND_COST as isize;
            client.send_reply(NODE_A, &call, create_success(NODE_A, 1));
        }
        client.advance_time(1);
    }

    fn refuse_call(&mut self, client: &mut TestClient, node_id: u32, call: &Call, result: CallResult) {
        self.work_credit -= 1;
        self.refusal_count += 1;
        client.send_reply(node_id, call, result);
    }
}

#[derive(Debug)]
struct OverloadResult {
    /// The successes during the burst, as a percentage of the capacity.
    goodput_percent: usize,
    /// The refused attempts and probes, as a percentage of the capacity.
    refusal_percent: usize,
    unknown_count: usize,
    /// The time after the burst until no backlog is left.
    recovery_ms: usize,
}

/// Offers `load_factor` times the capacity with skewed groups, and then a fifth of the capacity.
fn run_overload(load_factor: usize) -> OverloadResult {
    let mut client = TestClient::new();
    let metadata = create_metadata(2, 2);
    let groups = vec![metadata.groups[0]; GROUP_COUNT as usize];
    client.dispatcher.update_metadata(Arc::new(ClusterMetadata { groups, ..(*metadata).clone() }));
    let (mut node, mut random) = (ModelNode::default(), SmallRng::seed_from_u64(1));
    let mut run_one_ms = |client: &mut TestClient, call_count| {
        for _ in 0..call_count {
            client.submit(create_append((f64::from(GROUP_COUNT) * random.random::<f64>().powi(3)) as u32));
        }
        node.run_one_ms(client);
    };
    (0..BURST_MS).for_each(|_| run_one_ms(&mut client, load_factor * CAPACITY_PER_MS));
    let count_results = |client: &TestClient, is_counted: fn(&CallResult) -> bool| {
        client.results.lock().unwrap().iter().flatten().filter(|result| is_counted(result)).count()
    };
    let success_count = count_results(&client, |result| matches!(result, CallResult::Append(_)));
    assert_eq!(client.ping_count, 0, "a node that answers calls needs no ping");
    let mut recovery_ms = 0;
    while client.dispatcher.calls.len() > CAPACITY_PER_MS && recovery_ms < BURST_MS {
        run_one_ms(&mut client, CAPACITY_PER_MS / 5);
        recovery_ms += 1;
    }
    OverloadResult {
        goodput_percent: 100 * success_count / (CAPACITY_PER_MS * BURST_MS),
        refusal_percent: 100 * node.refusal_count / (CAPACITY_PER_MS * BURST_MS),
        unknown_count: count_results(
            &client,
            |result| matches!(result, CallResult::Error(error) if !error.is_not_applied()),
        ),
        recovery_ms,
    }
}

#[test]
fn overload_keeps_the_goodput_and_leaves_a_short_backlog() {
    for result in [2, 5].map(run_overload) {
        assert!(result.goodput_percent >= 95 && result.refusal_percent <= 10, "{result:?}");
        assert!(result.unknown_count == 0 && result.recovery_ms <= 2000, "{result:?}");
    }
}

#[test]
fn backlog_of_a_stalled_node_is_sent_after_the_stall() {
    let mut client = TestClient::new();
    client.submit_appends(100);
    let calls = client.receive_calls(NODE_A);
    client.send_reply(NODE_A, &calls[99], create_refusal(ErrorCode::Overloaded));
    let blocked_index = client.submit(create_append(1));
    client.advance_time(TIMEOUT_MS / 2);
    calls[..99].iter().for_each(|call| client.send_reply(NODE_A, call, create_success(NODE_A, 1)));
    for call in client.receive_calls(NODE_A) {
        client.send_reply(NODE_A, &call, create_success(NODE_A, 1));
    }
    assert_eq!(client.get_result(blocked_index), Some(create_success(NODE_A, 1)));
}

#[test]
fn backlogged_call_near_its_deadline_is_not_sent() {
    let mut client = TestClient::new();
    client.stopped_nodes.extend([NODE_A, NODE_B]);
    let late_index = client.submit(create_append(0));
    client.advance_time(TIMEOUT_MS - 500);
    client.submit_appends(1);
    client.stopped_nodes.remove(&NODE_B);
    client.advance_time(499);
    client.assert_error(late_index, ErrorCode::DeadlineExceeded, Outcome::NotApplied);
    let appends = client.receive_calls(NODE_B).into_iter().filter(|call| call.request.as_ref().unwrap().is_write());
    assert_eq!(list_sequences(&appends.collect::<Vec<_>>()), [(2, 0, 1)]);
}

#[test]
fn group_that_waits_for_the_window_of_a_silent_node_is_hedged() {
    let mut client = TestClient::new();
    client.submit_appends(100);
    let calls = client.receive_calls(NODE_A);
    client.send_reply(NODE_A, &calls[99], create_refusal(ErrorCode::Overloaded));
    client.submit(create_append(1));
    client.advance_time(300);
    assert_eq!(client.receive_calls(NODE_A), []);
    let is_probe_of_group_1 =
        |call: &Call| matches!(call.request, Some(Request::GetLeader(GetLeaderRequest { group: 1, .. })));
    assert!(client.receive_calls(NODE_B).iter().any(is_probe_of_group_1));
}

#[test]
fn backlog_is_shed_early_if_each_round_trip_is_long() {
    let mut client = TestClient::new();
    for _ in 0..20 {
        for _ in 0..100 {
            client.submit(create_append(0).with_idempotency_key("payment"));
        }
        let calls = client.receive_calls(NODE_A);
        client.advance_time(200);
        for (index, call) in calls.iter().enumerate() {
            let result = if index < 10 { create_success(NODE_A, 1) } else { create_refusal(ErrorCode::Overloaded) };
            client.send_reply(NODE_A, call, result);
        }
    }
    client.assert_error(1000, ErrorCode::Overloaded, Outcome::NotApplied);
}

#[test]
fn saturated_group_sheds_its_backlog_and_limits_no_other_group() {
    const CAPACITY: usize = 20;
    let mut client = TestClient::new();
    let rejection = Error::not_applied(ErrorCode::Overloaded, "saturated").with_header(create_header(NODE_A, 1));
    let (mut rejection_count, mut success_count) = (0, 0);
    for _ in 0..100 {
        for group in [0; 5 * CAPACITY].into_iter().chain([1; 50]) {
            client.submit(create_append(group).with_idempotency_key("payment"));
        }
        client.advance_time(20);
        let (saturated_calls, other_calls): (Vec<_>, Vec<_>) =
            client.receive_calls(NODE_A).into_iter().partition(|call| get_append(call).group == Some(0));
        assert_eq!(other_calls.len(), 50);
        let (accepted_calls, rejected_calls) = saturated_calls.split_at(saturated_calls.len().min(CAPACITY));
        for call in accepted_calls.iter().chain(&other_calls) {
            client.send_reply(NODE_A, call, create_success(NODE_A, 1));
        }
        rejected_calls.iter().for_each(|call| client.send_reply(NODE_A, call, CallResult::Error(rejection.clone())));
        success_count += accepted_calls.len();
        rejection_count += rejected_calls.len();
    }
    // The window grows by a quarter in each round trip.
    assert!(success_count > 70 * CAPACITY && rejection_count < success_count / 3, "{success_count}, {rejection_count}");
    client.assert_error(150 * 40 + 99, ErrorCode::Overloaded, Outcome::NotApplied);
}

#[test]
fn held_calls_do_not_block_other_groups_after_an_overload() {
    let waiting_read = ReadRequest { wait_ms: 1000, ..Default::default() };
    for (held_request, delay_ms) in [(Request::from(waiting_read), 1), (create_append(0).into(), 500)] {
        let mut client = TestClient::new();
        for _ in 0..100 {
            client.submit(held_request.clone());
        }
        client.submit(create_append(1));
        let refused_call = client.receive_calls(NODE_A).pop().unwrap();
        client.send_reply(NODE_A, &refused_call, create_refusal(ErrorCode::Overloaded));
        client.advance_time(delay_ms);
        assert_eq!(client.receive_one_call(NODE_A).request, refused_call.request);
    }
}

/// Returns a transfer whose credit never arrives.
fn create_waiting_transfer(group: u32) -> AppendRequest {
    let transfer = AppendRequest::new_transfer(Payer::new_external("bank"), [Credit::new("shop", 1)]);
    AppendRequest { group: Some(group), credit_wait_ms: 20_000, ..transfer.with_idempotency_key("payment") }
}

/// Answers the calls that do not wait for credits, until the client sends none. Returns the number of the others.
fn answer_calls_without_credit_wait(client: &mut TestClient) -> usize {
    let mut waiting_count = 0;
    while let calls @ [_, ..] = &client.receive_calls(NODE_A)[..] {
        for call in calls {
            match &call.request {
                Some(Request::Append(append)) if append.credit_wait_ms > 0 => waiting_count += 1,
                _ => client.send_reply(NODE_A, call, create_success(NODE_A, 1)),
            }
        }
    }
    waiting_count
}

#[test]
fn waits_for_credits_leave_half_of_the_window_of_a_node() {
    let mut client = TestClient::new();
    client.submit(create_append(1));
    let refused_call = client.receive_one_call(NODE_A);
    client.send_reply(NODE_A, &refused_call, create_refusal(ErrorCode::Overloaded));
    let mut waiting_count = 0;
    for _ in 0..100 {
        client.submit(create_waiting_transfer(0));
        client.advance_time(1);
        waiting_count += answer_calls_without_credit_wait(&mut client);
    }
    assert!(waiting_count > 0, "no transfer waits for its credit");
    let index = client.submit(create_append(1));
    answer_calls_without_credit_wait(&mut client);
    assert!(matches!(client.get_result(index), Some(CallResult::Append(_))));
}

#[test]
fn search_for_a_leader_waits_for_credits_only_without_other_calls() {
    for transfer_count in [1, 100] {
        let mut client = TestClient::new();
        client.stopped_nodes.extend([NODE_A, NODE_B]);
        for _ in 0..transfer_count {
            client.submit(create_waiting_transfer(0));
        }
        client.advance_time(1000);
        client.stopped_nodes.remove(&NODE_A);
        client.advance_time(600);
        assert!(answer_calls_without_credit_wait(&mut client) > transfer_count * 9 / 10);
        let index = client.submit(create_append(0));
        client.advance_time(if transfer_count == 1 { 500 } else { 0 });
        answer_calls_without_credit_wait(&mut client);
        assert!(matches!(client.get_result(index), Some(CallResult::Append(_))), "transfer_count {transfer_count}");
    }
}

/// Submits 100 calls of `create_request` per second for 10 s, each with 1 byte of a limit of 300. `NODE_A` answers only
/// group 1 and transfers without a wait, and `NODE_B` nothing. Returns the most calls that were pending.
fn measure_pending_calls(create_request: fn() -> AppendRequest, has_other_calls: bool) -> usize {
    let mut client = TestClient::with_config(&ClientConfig { max_pending_bytes: 300, ..ClientConfig::default() });
    let mut max_count = 0;
    for _ in 0..1000 {
        client.submit(create_request());
        let other_index = has_other_calls.then(|| client.submit(create_append(1)));
        for call in client.receive_calls(NODE_A) {
            let append = get_append(&call);
            if append.group == Some(1) || (append.transfer.is_some() && append.credit_wait_ms == 0) {
                client.send_reply(NODE_A, &call, create_success(NODE_A, 1));
            }
        }
        assert!(other_index.is_none_or(|index| client.get_result(index) == Some(create_success(NODE_A, 1))));
        max_count = client.results.lock().unwrap().iter().filter(|result| result.is_none()).count().max(max_count);
        client.advance_time(10);
    }
    max_count
}

#[test]
fn stalled_group_and_waits_for_credits_leave_half_of_the_memory_to_other_groups() {
    assert_eq!(measure_pending_calls(|| create_append(0), true), 151);
    assert_eq!(measure_pending_calls(|| create_waiting_transfer(0), false), 150);
    // In an outage of all groups, the calls wait for their timeouts.
    assert!(measure_pending_calls(|| create_append(0), false) > 300);
}
