//! Random faults against a model of one group that implements R16.

use std::collections::{HashMap, VecDeque};

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;

#[derive(Default)]
struct ModelProducer {
    confirmed_sequence: u64,
    offsets: BTreeMap<u64, u64>,
    is_expired: bool,
}

#[derive(Default)]
struct ModelGroup {
    leader_node_id: u32,
    term: u64,
    /// The submission index of each record.
    log: Vec<usize>,
    producers: HashMap<String, ModelProducer>,
}

impl ModelGroup {
    fn execute_call(&mut self, node_id: u32, call: &Call) -> CallResult {
        let header = create_header(self.leader_node_id, self.term);
        let refuse = |code| CallResult::Error(Error::not_applied(code, "model").with_header(header));
        let request = call.request.as_ref().unwrap();
        request.validate_and_resolve_group(&create_metadata(1, 2)).unwrap();
        if node_id != self.leader_node_id && request.get_no_forward() {
            return create_redirect(self.leader_node_id);
        }
        let Request::Append(append) = request else {
            return CallResult::GetLeader(GetLeaderReply { header: Some(header) });
        };
        let producer = self.producers.entry(append.producer_id.clone()).or_default();
        let confirmed_sequence = producer.confirmed_sequence.max(append.confirmed_sequence);
        if producer.is_expired && producer.offsets.keys().max() == Some(&append.confirmed_sequence) {
            return refuse(ErrorCode::ProducerExpired);
        } else if producer.is_expired {
            return CallResult::Error(Error::outcome_unknown(ErrorCode::ProducerExpired, "model"));
        } else if append.sequence <= confirmed_sequence {
            return CallResult::Error(Error::outcome_unknown(ErrorCode::ResultDiscarded, "model"));
        } else if !producer.offsets.contains_key(&append.sequence) {
            if append.after_sequence > confirmed_sequence && !producer.offsets.contains_key(&append.after_sequence) {
                return refuse(ErrorCode::SequenceGap);
            }
            producer.confirmed_sequence = confirmed_sequence;
            producer.offsets.insert(append.sequence, self.log.len() as u64);
            self.log.push(str::from_utf8(&append.records[0].value).unwrap().parse().unwrap());
        }
        let first_offset = producer.offsets[&append.sequence];
        CallResult::Append(AppendReply { header: Some(header), first_offset, ..Default::default() })
    }
}

/// One node and its connection.
#[derive(Default)]
struct ModelNode {
    is_paused: bool,
    /// Each call with the ID of its connection. A call outlives its connection, and its reply does not.
    calls: VecDeque<(u64, Call)>,
}

struct Simulation {
    random: SmallRng,
    client: TestClient,
    group: ModelGroup,
    nodes: [ModelNode; 2],
    submitted_count: usize,
}

impl Simulation {
    fn inject_fault(&mut self) {
        let node_id = self.random.random_range(NODE_A..=NODE_B);
        match self.random.random_range(0..1000) {
            0..4 => (self.group.leader_node_id, self.group.term) = (node_id, self.group.term + 1),
            4..8 => self.client.reset_connection(node_id),
            8 => self.client.stop_node(node_id),
            9..14 => self.client.stopped_nodes.clear(),
            14..16 => self.nodes[node_id as usize].is_paused = true,
            16..22 => self.nodes[node_id as usize].is_paused = false,
            22 => self.group.producers.values_mut().for_each(|producer| producer.is_expired = true),
            _ => {}
        }
    }

    fn submit_append(&mut self, timeout_ms: u64) {
        let records = vec![NewRecord::put("", self.submitted_count.to_string())];
        self.client.submit_with(None, AppendRequest { records, ..create_append(0) }.into(), timeout_ms);
        self.submitted_count += 1;
    }

    fn run_nodes(&mut self, has_faults: bool) {
        for (node_id, node) in (0..).zip(&mut self.nodes) {
            for call in self.client.receive_calls(node_id) {
                node.calls.push_back((self.client.connections[&node_id], call));
            }
            while !node.is_paused && !node.calls.is_empty() && self.random.random_bool(0.95) {
                let fault = if has_faults { self.random.random_range(0..200) } else { u32::MAX };
                let index = if fault == 0 { node.calls.len() - 1 } else { 0 };
                let (connection_id, call) = node.calls.remove(index).unwrap();
                let result = match fault {
                    1 => create_refusal(ErrorCode::Overloaded),
                    2 => create_refusal(ErrorCode::DiskFull),
                    3 => {
                        self.group.execute_call(node_id, &call);
                        CallResult::Error(Error::outcome_unknown(ErrorCode::Unavailable, "stepped down"))
                    }
                    _ => self.group.execute_call(node_id, &call),
                };
                if self.client.connections.get(&node_id) == Some(&connection_id) {
                    self.client.send_reply(node_id, &call, result);
                }
            }
        }
        self.client.advance_time(1);
    }

    fn run_without_faults(&mut self, duration_ms: u64) {
        self.client.stopped_nodes.clear();
        self.nodes.iter_mut().for_each(|node| node.is_paused = false);
        (0..duration_ms).for_each(|_| self.run_nodes(false));
    }
}

/// Checks one run, and returns the numbers of successful, not applied and unknown appends.
fn run_simulation(seed: u64) -> [usize; 3] {
    let mut simulation = Simulation {
        random: SmallRng::seed_from_u64(seed),
        client: TestClient::new(),
        group: ModelGroup::default(),
        nodes: Default::default(),
        submitted_count: 0,
    };
    for _ in 0..2000 {
        simulation.inject_fault();
        let timeout_ms = [3, 100, 1000, 1000][simulation.random.random_range(0..4)];
        simulation.submit_append(timeout_ms);
        simulation.run_nodes(true);
    }
    simulation.run_without_faults(3000);
    let first_healthy_index = simulation.submitted_count;
    (0..20).for_each(|_| simulation.submit_append(1000));
    simulation.run_without_faults(1500);

    let Simulation { client, group, submitted_count, .. } = simulation;
    let offsets: HashMap<usize, u64> = group.log.iter().copied().zip(0..).collect();
    assert_eq!(offsets.len(), group.log.len(), "seed {seed}: an append was applied twice");
    let (mut counts, mut last_offset) = ([0; 3], None);
    for index in 0..submitted_count {
        match client.get_result(index).unwrap_or_else(|| panic!("seed {seed}: append {index} has no result")) {
            CallResult::Append(reply) => {
                assert_eq!(offsets.get(&index), Some(&reply.first_offset), "seed {seed}: append {index}");
                assert!(last_offset.replace(reply.first_offset) < Some(reply.first_offset), "seed {seed}: reordered");
                counts[0] += 1;
            }
            _ if index >= first_healthy_index => panic!("seed {seed}: {}", client.get_error(index)),
            _ if client.get_error(index).is_not_applied() => {
                assert!(!offsets.contains_key(&index), "seed {seed}: append {index} was reported as not applied");
                counts[1] += 1;
            }
            _ => counts[2] += 1,
        }
    }
    let (dispatcher, state) = (&client.dispatcher, &client.dispatcher.groups[0]);
    let sizes = [
        dispatcher.calls.len(),
        dispatcher.timers.len(),
        state.waiting_calls.get_count(),
        state.attempted_calls.get_count(),
    ];
    assert_eq!((sizes, state.in_flight_count), ([0; 4], 0), "seed {seed}: state has leaked");
    assert!(dispatcher.links.values().all(|link| link.congestion.outstanding_count == 0), "seed {seed}");
    counts
}

#[test]
fn appends_apply_at_most_once_in_order_and_as_reported() {
    let counts: Vec<[usize; 3]> = (0..200).map(run_simulation).collect();
    for (index, outcome) in ["successful", "not applied", "unknown"].into_iter().enumerate() {
        let count: usize = counts.iter().map(|counts| counts[index]).sum();
        assert!(count > 1000, "the faults caused only {count} {outcome} appends");
    }
}
