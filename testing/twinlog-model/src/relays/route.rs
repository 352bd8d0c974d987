//! Runs the real `RollbackGuard` and `RelayCheck` of a solo leader with a clock, a store and a relay.
//!
//! Every call can be delayed for ever, so the runs include a node that reaches only its relay.

use std::time::Duration;

use twinlog_consensus::{
    BootId, CounterCallId, MonotonicTime, NodeId, NodeRecord, ProcessId, RecordCallLimits, RecordConfig, RecordContext,
    RecordOutput, RecordReading, RecordRequest, RecordRound, RecordStamp, RecordState, RegisterVersion, ReplicaId,
    RollbackGuard, StorageId, StoreId, VersionedRecord,
};
use twinlog_witness_scheduler::{RelayCheck, RelayedRead};

use super::{CheckedWorld, check_world};
use crate::{Counterexample, Statistics};

const PERIOD: Duration = Duration::from_secs(1);
/// The age of the record up to which an entry may commit without a call to the store itself.
const TAIL_PERIOD: Duration = Duration::from_millis(250);
const MAX_CALLS_IN_FLIGHT: usize = 3;
const MAX_COUNTER: u64 = 3;

/// The bounds of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RouteScenario {
    /// The clock advances by these times in ms, in this order.
    pub clock_steps_ms: &'static [u64],
    /// The number of entries and reads.
    pub request_count: u8,
    /// Whether the relay may answer from another store, or with an earlier record.
    pub has_wrong_relay: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    AdvanceClock,
    LogEntry,
    StartRead,
    StartDueProbe,
    StartDueWork,
    Flush,
    ExecuteCall(usize),
    AnswerWrongly(usize, WrongAnswer),
    DeliverReply(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum WrongAnswer {
    NoIdentity,
    NoRecord,
    ForeignRecord,
    FirstRecord,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Call {
    call_id: CounterCallId,
    request: RecordRequest,
    /// `None` for a call to the store itself.
    relayed_read: Option<RelayedRead>,
    /// The record, and whether the identity exists.
    outcome: Option<(Option<NodeRecord>, bool)>,
    /// The entries and reads that had arrived when the call was sent.
    request_count: u8,
    /// The time since the proposal of the store's record then.
    record_age: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    scenario: RouteScenario,
    now: MonotonicTime,
    guard: RollbackGuard,
    relay_check: RelayCheck,
    calls: Vec<Call>,
    /// Every value that the store has had.
    records: Vec<NodeRecord>,
    /// When each counter from 1 on was proposed.
    proposal_times: Vec<MonotonicTime>,
    request_count: u8,
    /// The index, the round and the longest age of the record, for each entry or read that waits.
    waiting_requests: Vec<(u8, RecordRound, Duration)>,
    has_relayed_answer: bool,
}

fn compute_version(record: &NodeRecord) -> RegisterVersion {
    RegisterVersion(vec![record.stamp.counter as u8, record.stamp.nonce as u8].into())
}

impl World {
    fn call_guard(&mut self, call: impl FnOnce(&mut RollbackGuard, &mut RecordContext)) -> Result<(), String> {
        let mut outputs = Vec::new();
        call(&mut self.guard, &mut RecordContext { now: self.now, unix_ms: 0, nonce: 1, outputs: &mut outputs });
        for output in outputs {
            match output {
                RecordOutput::Save(state) => {
                    let counter = state.proposed_stamps.last().map_or(0, |stamp| stamp.counter as usize);
                    self.proposal_times.resize(counter.max(self.proposal_times.len()), self.now);
                }
                RecordOutput::Call { call_id, request } => {
                    let relayed_read = self.relay_check.start_read().filter(|_| call_id.may_use_relay());
                    self.send_call(call_id, request, relayed_read);
                }
                output => return Err(format!("false alarm: {output:?}")),
            }
        }
        self.guard.get_store_loss().map_or(Ok(()), |loss| Err(format!("false alarm: {loss:?}")))
    }

    fn send_call(&mut self, call_id: CounterCallId, request: RecordRequest, relayed_read: Option<RelayedRead>) {
        if relayed_read.is_none() {
            self.relay_check.record_store_call(call_id.key, &request);
        }
        let proposal_time = self.records.last().map(|record| self.proposal_times[record.stamp.counter as usize - 1]);
        let record_age = proposal_time.map_or(Duration::MAX, |time| self.now.duration_since(time));
        let request_count = self.request_count;
        self.calls.push(Call { call_id, request, relayed_read, outcome: None, request_count, record_age });
    }

    fn execute_call(&mut self, index: usize) {
        if let RecordRequest::Write { expected_version, record } = &self.calls[index].request
            && *expected_version == self.records.last().map(compute_version)
        {
            self.records.push(record.clone());
        }
        self.calls[index].outcome = Some((self.records.last().cloned(), true));
    }

    fn answer_wrongly(&mut self, index: usize, answer: WrongAnswer) {
        let record = self.records.last().cloned().expect("a relay is used after the first record");
        let foreign_stamp = RecordStamp { nonce: 2, ..record.stamp };
        self.calls[index].outcome = Some(match answer {
            WrongAnswer::NoIdentity => (Some(record), false),
            WrongAnswer::NoRecord => (None, true),
            WrongAnswer::ForeignRecord => (Some(NodeRecord { stamp: foreign_stamp, ..record }), true),
            WrongAnswer::FirstRecord => (self.records.first().cloned(), true),
        });
    }

    fn deliver_reply(&mut self, index: usize) -> Result<(), String> {
        let call = self.calls.remove(index);
        let (record, has_identity) = call.outcome.clone().expect("the call has been executed");
        let reading = RecordReading {
            stored: record.map(|record| VersionedRecord { version: compute_version(&record), record }),
            identity_version: has_identity.then(|| RegisterVersion("".into())),
            service_time: Duration::ZERO,
            is_relayed: call.relayed_read.is_some(),
        };
        match call.relayed_read {
            Some(read) => {
                if !self.relay_check.accept_reading(read, &reading) {
                    self.send_call(call.call_id, call.request, None);
                    return Ok(());
                }
            }
            None => self.relay_check.record_store_reading(call.call_id.key, &reading),
        }
        self.call_guard(|guard, context| guard.handle_reply(context, call.call_id, Some(reading)))?;
        let confirmed_round = self.guard.get_confirmed_round();
        for (request_index, _, max_age) in self.waiting_requests.extract_if(.., |request| request.1 <= confirmed_round)
        {
            if request_index >= call.request_count {
                return Err(format!("promise 4: request {request_index} is answered by the earlier {call:?}"));
            }
            if call.relayed_read.is_some() && call.record_age >= max_age {
                return Err(format!("window of loss: request {request_index} is answered by {call:?}"));
            }
            self.has_relayed_answer |= call.relayed_read.is_some();
        }
        Ok(())
    }

    fn add_request(&mut self, round: RecordRound, max_record_age: Duration) {
        self.waiting_requests.push((self.request_count, round, max_record_age));
        self.request_count += 1;
    }
}

impl CheckedWorld for World {
    type Action = Action;

    fn list_actions(&self, actions: &mut Vec<Action>) {
        use WrongAnswer::*;
        actions.extend(self.scenario.clock_steps_ms.first().map(|_| Action::AdvanceClock));
        if self.request_count < self.scenario.request_count {
            actions.extend([Action::LogEntry, Action::StartRead]);
        }
        if self.calls.len() < MAX_CALLS_IN_FLIGHT && self.proposal_times.len() as u64 <= MAX_COUNTER {
            actions.extend([Action::StartDueProbe, Action::StartDueWork]);
        }
        actions.push(Action::Flush);
        for (index, call) in self.calls.iter().enumerate() {
            actions.push(if call.outcome.is_some() { Action::DeliverReply(index) } else { Action::ExecuteCall(index) });
            if self.scenario.has_wrong_relay && call.relayed_read.is_some() && call.outcome.is_none() {
                let answers = [NoIdentity, NoRecord, ForeignRecord, FirstRecord];
                actions.extend(answers.map(|answer| Action::AnswerWrongly(index, answer)));
            }
        }
    }

    fn apply_action(&mut self, action: Action) -> Result<(), String> {
        match action {
            Action::AdvanceClock => {
                let step_ms = self.scenario.clock_steps_ms.split_off_first().expect("a step remains");
                self.now = self.now + Duration::from_millis(*step_ms);
                self.guard.handle_timeout(self.now);
            }
            Action::LogEntry => {
                let round = self.guard.request_round_for_entries();
                self.add_request(round, TAIL_PERIOD);
            }
            Action::StartRead => {
                let round = self.guard.get_next_round();
                self.guard.request_round(round);
                self.add_request(round, PERIOD);
            }
            Action::StartDueProbe => self.call_guard(RollbackGuard::start_due_probe)?,
            Action::StartDueWork => self.call_guard(RollbackGuard::start_due_work)?,
            Action::Flush => self.guard.handle_saves_durable(),
            Action::ExecuteCall(index) => self.execute_call(index),
            Action::AnswerWrongly(index, answer) => self.answer_wrongly(index, answer),
            Action::DeliverReply(index) => self.deliver_reply(index)?,
        }
        Ok(())
    }

    fn has_relayed_answer(&self) -> bool {
        self.has_relayed_answer
    }
}

/// Checks that an answer follows its request, that a relay widens no window of R17, and that a wrong one stops no node.
pub fn check_relay_route(scenario: RouteScenario, thread_count: usize) -> Result<Statistics, Counterexample> {
    let replica_id = ReplicaId { node_id: NodeId(0), storage_id: StorageId(1) };
    let config = RecordConfig {
        process_id: ProcessId { replica_id, boot_id: BootId(1) },
        store_id: StoreId(0),
        period: PERIOD,
        call_spacing: Duration::ZERO,
        probe_spacing: Duration::ZERO,
        contact_grace: Duration::ZERO,
        limits: RecordCallLimits { has_relays: true, ..RecordCallLimits::default() },
    };
    let mut world = World {
        scenario,
        now: MonotonicTime(0) + PERIOD,
        guard: RollbackGuard::new(config, RecordState::default(), true),
        relay_check: RelayCheck::default(),
        calls: Vec::new(),
        records: Vec::new(),
        proposal_times: Vec::new(),
        request_count: 0,
        waiting_requests: Vec::new(),
        has_relayed_answer: false,
    };
    let call = [Action::StartDueWork, Action::ExecuteCall(0), Action::DeliverReply(0)];
    for action in [&call[..], &[Action::StartDueWork, Action::Flush], &call].concat() {
        world.apply_action(action).expect("a new node breaks no property");
    }
    check_world(world, thread_count)
}
