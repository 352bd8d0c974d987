//! Builds the requests of one stream, and records each call and its result.

use twinlog_proto::v1::{
    AppendRequest, Condition, Error, ErrorCode, GetRequest, NewRecord, ReadReply, ReadRequest, ReplyHeader,
    call::Request, call_reply::Result as CallResult,
};

use super::{GroupCursor, LoadContext, Progress};
use crate::{
    clock::RunClock,
    history::{Detail, KeyState, KeyStates, Operation, OperationKind, Outcome, RecordRange, Stream, StreamRole},
    payment::Payment,
    records::{RecordFactory, RecordId, compute_digest, summarize_record},
    transfer::{Accounts, TransferAction, TransferCall},
};

/// The most records that a `read` of the mix asks for.
pub const MIX_READ_RECORDS: u32 = 100;
/// The shared progress counters are updated once for this many results.
const PROGRESS_BATCH_SIZE: u64 = 64;

/// The timing of a call that is about to be sent.
#[derive(Clone, Copy, Debug)]
pub struct CallTime {
    pub scheduled_us: u64,
    /// A time that the clock has already shown.
    pub start_us: u64,
}

/// Records one stream.
pub struct Recorder {
    pub stream: Stream,
    pub in_flight_count: usize,
    seed: u64,
    min_copies: u32,
    accounts: Accounts,
    clock: RunClock,
    factory: RecordFactory,
    cursors: Vec<GroupCursor>,
    progress: Progress,
    unreported_success_count: u64,
}

impl CallTime {
    /// Returns the timing of a call that is sent without a schedule.
    pub fn read_clock(clock: RunClock) -> Self {
        let now_us = clock.get_time_us();
        Self { scheduled_us: now_us, start_us: now_us }
    }
}

impl Recorder {
    /// `cursors` may be empty for a stream that neither reads from random offsets nor transfers.
    pub fn new(context: &LoadContext, stream: Stream, cursors: Vec<GroupCursor>) -> Self {
        let seed = context.plan.workload.seed;
        Self {
            stream,
            in_flight_count: 0,
            seed,
            min_copies: context.plan.workload.load.min_copies,
            accounts: context.plan.get_accounts(),
            clock: context.clock,
            factory: RecordFactory::new(seed),
            cursors,
            progress: context.progress.clone(),
            unreported_success_count: 0,
        }
    }

    pub fn get_cursor(&self, group: u32) -> GroupCursor {
        self.cursors.get(group as usize).copied().unwrap_or_default()
    }

    /// Starts an unconditional append. Like the other `start_` methods, returns the operation's index and request.
    pub fn start_append(&mut self, time: CallTime, group: u32, key: u32, value_bytes: u32) -> (usize, Request) {
        let index = self.start_operation(time, OperationKind::Append, group, None);
        self.stream.operations[index].key = key;
        (index, self.build_append(index, value_bytes).into())
    }

    /// Starts a new payment, and also returns its arguments.
    pub fn start_payment(
        &mut self,
        time: CallTime,
        group: u32,
        account: u32,
        value_bytes: u32,
    ) -> (Payment, (usize, Request)) {
        let index = self.start_operation(time, OperationKind::Payment, group, None);
        let payment = Payment { id: RecordId::new(self.stream.id, index, 1), group, account, value_bytes };
        (payment, self.build_payment(index, payment))
    }

    /// Starts another attempt of `payment`, which any stream of this machine has started.
    pub fn start_repeat(&mut self, time: CallTime, payment: Payment) -> (usize, Request) {
        let detail = Some(Box::new(Detail::Repeat(payment.id)));
        let index = self.start_operation(time, OperationKind::PaymentRepeat, payment.group, detail);
        self.build_payment(index, payment)
    }

    fn build_payment(&mut self, index: usize, payment: Payment) -> (usize, Request) {
        self.stream.operations[index].key = payment.account;
        (index, AppendRequest { min_copies: self.min_copies, ..payment.build_request(&mut self.factory) }.into())
    }

    /// Returns the ID of the first record of the next operation.
    pub fn get_next_record_id(&self) -> RecordId {
        RecordId::new(self.stream.id, self.stream.operations.len(), 0)
    }

    /// Starts an attempt of `call`. It is the first one if `call` has the next record ID.
    pub fn start_transfer_call(
        &mut self,
        time: CallTime,
        call: TransferCall,
        payee_group: u32,
        value_bytes: u32,
    ) -> (usize, Request) {
        let (kind, detail) = match call.action {
            _ if call.id != self.get_next_record_id() => (OperationKind::TransferRepeat, Some(Detail::Repeat(call.id))),
            TransferAction::Pay => (OperationKind::RemoteTransfer, None),
            TransferAction::Hold => (OperationKind::Hold, None),
            TransferAction::Capture(hold_id) => (OperationKind::Capture, Some(Detail::Hold(hold_id))),
            TransferAction::Void(hold_id) => (OperationKind::Void, Some(Detail::Hold(hold_id))),
        };
        let index = self.start_operation(time, kind, call.group, detail.map(Box::new));
        let operation = &mut self.stream.operations[index];
        (operation.key, operation.payee) = (call.payer, call.payee);
        let request = call.build_request(&mut self.factory, self.accounts, payee_group, value_bytes);
        (index, AppendRequest { min_copies: self.min_copies, ..request }.into())
    }

    /// Starts the append of the transfer whose get has the index `get_index` and succeeded.
    pub fn start_transfer_append(&mut self, get_index: usize, value_bytes: u32) -> (usize, Request) {
        let get = self.stream.operations[get_index].clone();
        let time = CallTime { scheduled_us: get.get_scheduled_us(), start_us: self.clock.get_time_us() };
        let build_condition = |state: &KeyState| match (self.factory.build_key(state.key), state.latest) {
            (key, Some((version, _))) => Condition::require_version(key, version),
            (key, None) => Condition::require_absent(key),
        };
        let conditions = get.get_key_states().iter().map(build_condition).collect();
        let index = self.start_operation(time, OperationKind::TransferAppend, get.group, get.detail);
        let generation = self.get_cursor(get.group).generation;
        (index, AppendRequest { conditions, generation, ..self.build_append(index, value_bytes) }.into())
    }

    /// Starts a `Get` or a `TransferGet`.
    pub fn start_get(&mut self, time: CallTime, kind: OperationKind, group: u32, keys: &[u32]) -> (usize, Request) {
        let states: KeyStates = keys.iter().map(|key| KeyState { key: *key, latest: None }).collect();
        let index = self.start_operation(time, kind, group, Some(Box::new(Detail::Keys(states))));
        let keys = keys.iter().map(|key| self.factory.build_key(*key)).collect();
        (index, GetRequest { group: Some(group), keys, no_forward: false, ..Default::default() }.into())
    }

    /// Starts a read.
    pub fn start_read(&mut self, time: CallTime, group: u32, from_offset: u64, max_records: u32) -> (usize, Request) {
        let range = RecordRange { offsets: from_offset..from_offset, is_contiguous: true, digest: 0 };
        let index = self.start_operation(time, OperationKind::Read, group, Some(Box::new(Detail::Range(range))));
        (index, ReadRequest { group, from_offset, max_records, ..ReadRequest::default() }.into())
    }

    /// Records a result of a subscription, and returns the offset after the delivered records.
    pub fn record_delivery(&mut self, group: u32, expected_offset: u64, result: Result<ReadReply, Error>) -> u64 {
        let first_record = result.as_ref().ok().and_then(|reply| reply.records.first());
        let from_offset = first_record.map_or(expected_offset, |record| record.offset);
        let (index, _) = self.start_read(CallTime::read_clock(self.clock), group, from_offset, 0);
        self.complete_operation(index, result.map_or_else(CallResult::Error, CallResult::Read));
        let operation = &mut self.stream.operations[index];
        operation.kind = OperationKind::Delivery;
        operation.offset = operation.get_range().map_or(from_offset, |range| range.offsets.end);
        operation.offset
    }

    fn start_operation(
        &mut self,
        time: CallTime,
        kind: OperationKind,
        group: u32,
        detail: Option<Box<Detail>>,
    ) -> usize {
        let delay_us = time.start_us.saturating_sub(time.scheduled_us).try_into().unwrap_or(u32::MAX);
        let operation = Operation { kind, group, start_us: time.start_us, delay_us, detail, ..Operation::default() };
        self.stream.operations.push(operation);
        self.in_flight_count += 1;
        self.stream.operations.len() - 1
    }

    fn build_append(&mut self, index: usize, value_bytes: u32) -> AppendRequest {
        let operation = &self.stream.operations[index];
        let build_record = |(record_index, key)| {
            let id = RecordId::new(self.stream.id, index, record_index);
            NewRecord::put(self.factory.build_key(key), self.factory.build_value(id, key, value_bytes as usize))
        };
        AppendRequest {
            group: Some(operation.group),
            records: operation.get_written_keys().into_iter().enumerate().map(build_record).collect(),
            min_copies: self.min_copies,
            ..AppendRequest::default()
        }
    }

    /// Records the result of the operation `index`, and returns its outcome.
    pub fn complete_operation(&mut self, index: usize, result: CallResult) -> Outcome {
        let operation = &mut self.stream.operations[index];
        let duration_us = self.clock.get_upper_time_us().saturating_sub(operation.start_us);
        operation.duration_us = duration_us.try_into().unwrap_or(u32::MAX);
        operation.outcome = Outcome::Succeeded;
        self.in_flight_count -= 1;
        let mut start_offset = 0;
        let header = match (result, operation.detail.as_deref_mut()) {
            (CallResult::Append(reply), _) => {
                operation.offset = reply.first_offset;
                operation.is_deduplicated = reply.deduplicated;
                // No account reaches this balance, so the checker reports a reply without a valid one.
                operation.balance =
                    reply.balances.first().and_then(|balance| (*balance).try_into().ok()).unwrap_or(i32::MIN);
                operation.balance = reply.payer_balance.map_or(operation.balance, |balance| balance as i32);
                if reply.copies < 2 {
                    operation.outcome = Outcome::SucceededSingleCopy;
                }
                reply.header
            }
            (CallResult::Get(reply), Some(Detail::Keys(states))) => {
                operation.offset = reply.end_offset;
                for (state, record) in states.iter_mut().zip(reply.results.into_iter().map(|result| result.record)) {
                    state.latest =
                        record.map(|found| (found.offset, summarize_record(self.seed, &found.key, &found.value)));
                }
                reply.header
            }
            (CallResult::Read(reply), Some(Detail::Range(range))) => {
                (operation.offset, start_offset) = (reply.end_offset, reply.start_offset);
                range.offsets.end += reply.records.len() as u64;
                range.is_contiguous = reply.records.iter().map(|record| record.offset).eq(range.offsets.clone());
                range.digest = compute_digest(
                    reply.records.iter().map(|record| summarize_record(self.seed, &record.key, &record.value)),
                );
                reply.header
            }
            (CallResult::Error(error), _) => {
                operation.outcome = classify_error(&error);
                if error.code() != ErrorCode::Overdraft {
                    let name = format!("{:?} {:?}", error.code(), error.outcome());
                    *self.stream.error_counts.entry(name).or_default() += 1;
                }
                error.header
            }
            _ => {
                operation.outcome = Outcome::Unknown;
                *self.stream.error_counts.entry("reply of another call type".into()).or_default() += 1;
                None
            }
        };
        let ReplyHeader { term, leader_node_id, generation, leader_time_us, .. } = header.unwrap_or_default();
        (operation.term, operation.node_id) = (term as u32, leader_node_id as u16);
        operation.leader_time_us = leader_time_us;
        if let Some(cursor) = self.cursors.get_mut(operation.group as usize) {
            cursor.start_offset = cursor.start_offset.max(start_offset);
            cursor.end_offset = cursor.end_offset.max(operation.offset);
            cursor.generation = cursor.generation.max(generation);
        }
        let outcome = operation.outcome;
        self.report_progress(outcome);
        outcome
    }

    fn report_progress(&mut self, outcome: Outcome) {
        if self.stream.role != StreamRole::Load {
            return;
        }
        if outcome.is_miss() {
            return self.progress.add_miss();
        }
        self.unreported_success_count += 1;
        if self.unreported_success_count == PROGRESS_BATCH_SIZE || self.in_flight_count == 0 {
            self.progress.add_answers(std::mem::take(&mut self.unreported_success_count));
        }
    }
}

fn classify_error(error: &Error) -> Outcome {
    // A decline on one copy is an answer, as a success on one copy is. Only a forced recovery can lose either.
    match (error.is_not_applied() || error.logged_on_one_copy, error.code()) {
        (false, _) => Outcome::Unknown,
        (true, ErrorCode::ConditionFailed | ErrorCode::Overdraft | ErrorCode::HoldNotOpen) => Outcome::Conflict,
        (true, _) => Outcome::NotApplied,
    }
}
