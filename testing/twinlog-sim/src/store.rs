//! The external store: linearizable registers behind a network, with delay, loss and a rate limit.

use std::time::Duration;

use rand::{Rng, seq::SliceRandom};
use twinlog_consensus::{
    CounterCallId, Generation, MonotonicTime, NodeId, RecordRequest, Register, RegisterReply, RegisterRequest,
    RegisterVersion, ReplicationSet, VersionedRegister,
};
use twinlog_shard::Input;
use twinlog_witness::{BatchResult, ProbeId, RegisterBatch, TakeoverClaim, TakeoverReading, TakeoverRequest};

use crate::{
    Fault, Simulation, Target,
    event::{Event, ProcessKey},
    records::RecordTable,
    relay::{Relay, RelayClient},
    store_capacity::StoreWork,
};

/// The record and the identity.
const RECORD_OPERATION_COUNT: u64 = 2;

/// The contents of the store. A clone is a backup.
#[derive(Clone, Default)]
pub(crate) struct StoreContents {
    /// Indexed by group ID.
    pub registers: Vec<Option<VersionedRegister>>,
    pub metadata_version: Option<u64>,
    pub records: RecordTable,
    takeover: TakeoverReading,
}

impl StoreContents {
    pub fn new_empty(group_count: u32) -> Self {
        Self { registers: vec![None; group_count as usize], ..Self::default() }
    }
}

#[derive(Default)]
pub(crate) struct Store {
    pub contents: StoreContents,
    pub relays: Vec<Relay>,
    /// By node ID and start count.
    pub relay_clients: std::collections::BTreeMap<(u32, u32), RelayClient>,
    pub backup: Option<StoreContents>,
    /// For each group, the fences that were sent, each with its node and the version that it expects.
    sent_fences: Vec<Vec<(NodeId, RegisterVersion)>>,
    pub write_count: u64,
    /// How often the store was emptied or restored. That restarts it, which drops the requests in flight.
    pub loss_count: u32,
    /// The end of the work that a rate limit has queued.
    busy_until: Duration,
    stalled_requests: Vec<StoreRequest>,
}

pub(crate) struct StoreRequest {
    process: ProcessKey,
    request_time: Duration,
    loss_count: u32,
    call: StoreCall,
}

pub(crate) enum StoreCall {
    Batch(RegisterBatch, CounterCallId),
    Record(CounterCallId, RecordRequest),
    Takeover(MonotonicTime, TakeoverRequest),
    Probe(ProbeId),
}

impl StoreCall {
    fn create_failure(&self) -> Input {
        match *self {
            Self::Batch(RegisterBatch { id, .. }, call_id) => Input::RegisterBatchCompleted {
                result: BatchResult { id, replies: Vec::new() },
                call_id,
                reading: None,
            },
            Self::Record(call_id, _) => Input::RecordCallCompleted { call_id, reading: None },
            Self::Takeover(sent_at, _) => Input::TakeoverCallCompleted { sent_at, reading: None },
            Self::Probe(probe_id) => Input::ProbeFailed { probe_id },
        }
    }

    fn has_write(&self) -> bool {
        match self {
            Self::Batch(batch, _) => batch.calls.iter().any(|(_, request)| *request != RegisterRequest::Read),
            Self::Record(_, request) => *request != RecordRequest::Read,
            Self::Takeover(_, request) => *request != TakeoverRequest::Read,
            Self::Probe(_) => false,
        }
    }

    /// Returns the counts that a benchmark reports for the call, and its keys.
    fn describe_work(&self) -> (Vec<(&'static str, u32)>, StoreWork) {
        let (record_key_count, write_count) = (RECORD_OPERATION_COUNT as u32, u32::from(self.has_write()));
        let (counts, key_read_count, key_write_count) = match self {
            Self::Batch(batch, _) => {
                let read_count =
                    batch.calls.iter().filter(|(_, request)| *request == RegisterRequest::Read).count() as u32;
                let write_count = batch.calls.len() as u32 - read_count;
                let counts =
                    vec![("register batches", 1), ("register reads", read_count), ("register writes", write_count)];
                (counts, read_count + record_key_count, write_count)
            }
            Self::Record(..) => (
                vec![("record reads", 1 - write_count), ("record writes", write_count)],
                record_key_count - write_count,
                write_count,
            ),
            Self::Takeover(..) => {
                (vec![("claim reads", 1 - write_count), ("claim writes", write_count)], 1 - write_count, write_count)
            }
            Self::Probe(_) => (vec![("empty probes", 1)], 0, 0),
        };
        let is_probe = matches!(self, Self::Probe(_) | Self::Record(_, RecordRequest::Read));
        (counts, StoreWork { key_read_count, key_write_count, is_probe })
    }

    /// Returns how many operations of the call a rate limit counts.
    fn count_operations(&self) -> u64 {
        match self {
            Self::Batch(batch, _) => batch.calls.len() as u64 + RECORD_OPERATION_COUNT,
            Self::Record(..) => RECORD_OPERATION_COUNT,
            Self::Takeover(..) => 1,
            Self::Probe(_) => 0,
        }
    }
}

impl Store {
    pub fn create_registers(&mut self, registers: impl Iterator<Item = Register>) {
        self.contents.registers = registers.map(|register| Some(self.assign_version(register))).collect();
        self.sent_fences = vec![Vec::new(); self.contents.registers.len()];
    }

    fn assign_version(&mut self, register: Register) -> VersionedRegister {
        VersionedRegister { register, version: self.create_version() }
    }

    fn create_version(&mut self) -> RegisterVersion {
        self.write_count += 1;
        RegisterVersion(self.write_count.to_le_bytes().to_vec().into())
    }

    /// Returns whether the register, or a compare-and-swap that can still succeed, names `node_id` alone.
    pub fn may_name_alone(&self, group: usize, node_id: NodeId) -> bool {
        self.contents.registers[group].as_ref().is_some_and(|stored| {
            get_lone_node(&stored.register) == Some(node_id)
                || self.sent_fences[group].contains(&(node_id, stored.version.clone()))
        })
    }
}

fn get_lone_node(register: &Register) -> Option<NodeId> {
    match register.replication_set {
        ReplicationSet::Alone(replica_id) => Some(replica_id.node_id),
        ReplicationSet::Both(_) => None,
    }
}

impl Simulation {
    /// Returns the stored register of `group`.
    pub fn get_register(&self, group: u32) -> Option<&Register> {
        self.store.contents.registers[group as usize].as_ref().map(|stored| &stored.register)
    }

    /// Returns the stored claim of a rack to take over.
    pub fn get_takeover_claim(&self) -> Option<&TakeoverClaim> {
        self.store.contents.takeover.claim.as_ref()
    }

    /// Saves a backup of the store, for [`Fault::RestoreStore`].
    pub fn back_up_store(&mut self) {
        self.store.backup = Some(self.store.contents.clone());
    }

    pub(crate) fn send_store_call(&mut self, process: ProcessKey, call: StoreCall) {
        if self.try_relay_call(process, &call) {
            return;
        }
        let host = Target::Node(process.node_id);
        if let StoreCall::Batch(batch, _) = &call {
            for (group_id, request) in &batch.calls {
                if let RegisterRequest::CompareAndSwap { expected_version, register } = request {
                    let fence = get_lone_node(register).map(|node_id| (node_id, expected_version.clone()));
                    self.store.sent_fences[group_id.0 as usize].extend(fence);
                }
            }
        }
        // Across a cut a call either fails early or stays unanswered. In both cases it can still be applied.
        if !self.is_connected(host, Target::Witness) && self.random.random() {
            let delay = self.draw_retransmission_delay();
            self.schedule(delay, Event::DeliverInput(process, call.create_failure()));
        }
        let request = StoreRequest { process, request_time: self.now, loss_count: self.store.loss_count, call };
        self.send_message(host, Target::Witness, Event::QueueStoreRequest(request));
    }

    pub(crate) fn queue_store_request(&mut self, request: StoreRequest) {
        if request.call.has_write() && self.faults.values().any(|fault| *fault == Fault::WitnessStall) {
            self.statistics.add_count("stalled_record_writes", matches!(request.call, StoreCall::Record(..)).into());
            return self.store.stalled_requests.push(request);
        }
        let (node_id, (counts, work)) = (Some(request.process.node_id), request.call.describe_work());
        counts.into_iter().for_each(|(kind, count)| self.add_store_count(node_id, kind, count.into()));
        if let Some(time) = self.reserve_store_capacity(node_id, work) {
            return self.events.push(time, Event::ExecuteStoreRequest(request));
        }
        let rate_limit = self.faults.values().find_map(|fault| match fault {
            Fault::WitnessLimit { operations_per_second } => Some(*operations_per_second),
            _ => None,
        });
        match (request.call.count_operations(), rate_limit) {
            (operation_count @ 1.., Some(operations_per_second)) => {
                let duration = Duration::from_secs(operation_count) / operations_per_second;
                self.store.busy_until = self.store.busy_until.max(self.now) + duration;
                self.events.push(self.store.busy_until, Event::ExecuteStoreRequest(request));
            }
            _ => self.execute_store_request(request),
        }
    }

    /// Half of the stalls keep the order of arrival, in which the oldest write of each key wins.
    pub(crate) fn resume_stalled_requests(&mut self) {
        let mut requests = std::mem::take(&mut self.store.stalled_requests);
        if self.random.random() {
            requests.shuffle(&mut self.random);
        }
        requests.into_iter().for_each(|request| self.queue_store_request(request));
    }

    /// Applies a [`Fault::FaultyProxy`] to the reply `input`.
    fn apply_proxy_fault(&mut self, input: &mut Input) {
        let probability = self.faults.values().find_map(|fault| match fault {
            Fault::FaultyProxy { probability } => Some(*probability),
            _ => None,
        });
        if !probability.is_some_and(|probability| self.random.random_bool(probability)) {
            return;
        }
        if let Input::RegisterBatchCompleted { result, .. } = input {
            result.replies.fill(RegisterReply::Missing);
            // On S3 the record is a request of its own, which may pass.
            if self.random.random() {
                return;
            }
        }
        if let Input::RegisterBatchCompleted { reading: Some(reading), .. }
        | Input::RecordCallCompleted { reading: Some(reading), .. } = input
        {
            self.statistics.add_count("records_hidden_by_a_proxy", 1);
            reading.stored = None;
        }
    }

    /// Returns the delay and the probability of loss of a reply on registers or records.
    pub(crate) fn find_reply_fault(&self) -> Option<(Duration, f64)> {
        self.faults.values().find_map(|fault| match fault {
            Fault::WitnessDelay { delay, reply_loss } => Some((*delay, *reply_loss)),
            _ => None,
        })
    }

    pub(crate) fn execute_store_request(&mut self, request: StoreRequest) {
        let StoreRequest { process, request_time, loss_count, call } = request;
        if loss_count != self.store.loss_count {
            return self.deliver_input(process, call.create_failure());
        }
        let (host, mut reply_delay) = (Target::Node(process.node_id), Duration::ZERO);
        let reply_fault = self.find_reply_fault().filter(|_| call.count_operations() > 0);
        let service_time = self.get_reported_service_time(call.has_write());
        let mut input = self.execute_store_call(call);
        if let Input::RecordCallCompleted { reading: Some(reading), .. } = &mut input {
            reading.service_time = service_time;
        }
        self.apply_proxy_fault(&mut input);
        if let Some((delay, reply_loss)) = reply_fault {
            if self.random.random_bool(reply_loss) {
                return;
            }
            reply_delay = delay + self.draw_duration(delay / 10);
        }
        let event = Event::DeliverStoreReply { process, request_time, input };
        if reply_delay.is_zero() || self.is_cut(Target::Witness, host) {
            self.send_message(Target::Witness, host, event);
        } else {
            self.schedule(reply_delay, event);
        }
    }

    /// Executes `call` at once, and returns the input that reports its result.
    pub(crate) fn execute_store_call(&mut self, call: StoreCall) -> Input {
        match call {
            StoreCall::Probe(probe_id) => {
                self.statistics.add_count("witness_probes", 1);
                Input::ProbeAnswered { probe_id }
            }
            StoreCall::Batch(RegisterBatch { id, calls }, call_id) => {
                let execute_call = |(group_id, request): (twinlog_consensus::GroupId, _)| {
                    self.execute_register_request(group_id.0 as usize, request)
                };
                let result = BatchResult { id, replies: calls.into_iter().map(execute_call).collect() };
                let reading = Some(self.store.contents.records.read_record(call_id.key));
                Input::RegisterBatchCompleted { result, call_id, reading }
            }
            StoreCall::Takeover(sent_at, request) => {
                self.statistics.add_count("witness_takeover_calls", 1);
                if let TakeoverRequest::Write { expected_version, claim } = request
                    && expected_version == self.store.contents.takeover.version
                {
                    tracing::debug!(time = ?self.now, ?claim, "the store writes the claim to take over");
                    let version = Some(self.store.create_version());
                    self.store.contents.takeover = TakeoverReading { version, claim: Some(claim) };
                }
                Input::TakeoverCallCompleted { sent_at, reading: Some(self.store.contents.takeover.clone()) }
            }
            StoreCall::Record(call_id, request) => {
                self.statistics.add_count("witness_record_calls", 1);
                self.statistics.add_count("direct_record_reads", u64::from(request == RecordRequest::Read));
                let records = &mut self.store.contents.records;
                let is_answered =
                    records.execute_request(call_id.key, request) || self.config.returns_conflicting_value;
                Input::RecordCallCompleted { call_id, reading: is_answered.then(|| records.read_record(call_id.key)) }
            }
        }
    }

    fn execute_register_request(&mut self, group: usize, request: RegisterRequest) -> RegisterReply {
        self.statistics.add_count(if request == RegisterRequest::Read { "witness_reads" } else { "witness_cas" }, 1);
        let register = match (request, &self.store.contents.registers[group]) {
            (RegisterRequest::Create { register }, None) => register,
            (_, None) => return RegisterReply::Missing,
            (RegisterRequest::CompareAndSwap { expected_version, register }, Some(stored))
                if expected_version == stored.version =>
            {
                register
            }
            (request, Some(stored)) if request == RegisterRequest::Read || self.config.returns_conflicting_value => {
                return RegisterReply::Value(stored.clone());
            }
            (_, Some(_)) => return RegisterReply::Conflict,
        };
        RegisterReply::Written(self.write_register(group, register))
    }

    pub(crate) fn write_register(&mut self, group: usize, register: Register) -> RegisterVersion {
        tracing::debug!(time = ?self.now, group, ?register, "the store writes a register");
        if let Some(node_id) = get_lone_node(&register) {
            self.statistics.add_count("fences_with_a_holder", register.holder.is_some().into());
            self.checker.record_fence(group, node_id, register.generation, register.last_epoch);
            // A recovery that a rebuild of the store overtakes goes beyond the generation that it has already written.
            if let Some(replaced) = self.get_register(group as u32)
                && replaced.store_id != register.store_id
                && self.operator.recovering_groups.contains(&(group as u32))
                && self.list_replicas(group as u32).all(|(_, replica)| replica.get_generation() < replaced.generation)
            {
                self.checker.allow_generation(group, Generation(replaced.generation.0 + 1));
            }
        }
        let stored = self.store.assign_version(register);
        let version = stored.version.clone();
        self.store.contents.registers[group] = Some(stored);
        version
    }

    pub(crate) fn deliver_store_reply(&mut self, process: ProcessKey, request_time: Duration, input: Input) {
        if let Input::RecordCallCompleted { call_id, reading: Some(reading) } = &input {
            self.record_direct_reading(process, request_time, call_id.key, reading);
        }
        self.deliver_contact(process, request_time, input);
    }

    /// Delivers an `input` which proves that the store has answered a request of `request_time` or later.
    pub(crate) fn deliver_contact(&mut self, process: ProcessKey, request_time: Duration, input: Input) {
        if let Some(running) = self.find_process(process) {
            running.contact.witness_request_time = running.contact.witness_request_time.max(request_time);
            self.deliver_input(process, input);
        }
    }
}
