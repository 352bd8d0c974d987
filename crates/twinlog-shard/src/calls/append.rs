//! Decides and logs appends and trims (R16).

use std::mem;

use bytes::Bytes;
use prost::Message;
use twinlog_consensus::{CommitMode, GroupId, LogIndex, Term};
use twinlog_proto::limits::MAX_UNCONFIRMED_RESULTS;
use twinlog_proto::v1::{self as api, ErrorCode, call::Request, call_reply::Result as Reply};
use twinlog_state_machine::{
    AppliedState, LatestRecord, LatestRecords, ProducerId, ProducerResult, ProducerTag, RecordRef, evaluate_append,
    list_examined_keys,
};
use twinlog_storage::{KeyDetail, Lookup, StorageError, Ticket};

use super::errors::convert_storage_error;
use super::release::ReplyBasis;
use super::{Call, DiskRead};
use crate::Shard;
use crate::group::Group;
use crate::host::Host;

/// The most value bytes that are loaded to evaluate the balance changes of one append.
const MAX_EXAMINED_VALUE_BYTES: usize = 32 << 20;

/// An append that waits for a disk read.
pub(super) struct WaitingAppend {
    pub call: Call<api::AppendRequest>,
    /// The term and the count of expired producers at which this append's producer was found to be new.
    new_producer_proof: Option<(Term, u64)>,
}

/// The result of a disk read. It is exact only at the moment of its delivery.
pub(super) enum ReadResult {
    IsProducerExpired(bool),
    Keys(Vec<Option<LatestRecord>>),
}

/// Why an append is not logged now.
enum EarlyExit {
    ReadDisk(Ticket),
    AwaitPredecessor,
    /// This attempt is refused for a reason that does not depend on the log.
    Refuse(api::Error),
    /// The log already determines the reply. The index is that of the entry whose copies the reply counts.
    Answer(Reply, LogIndex),
}

impl Shard {
    pub(super) fn resume_append(
        &mut self,
        group_id: GroupId,
        append: WaitingAppend,
        result: Result<ReadResult, api::Error>,
    ) {
        let host = &mut self.host;
        let Some(group) = self.groups.get_mut(group_id) else {
            return host.refuse_call(append.call.caller, host.create_no_replica_error(group_id));
        };
        group.calls.append_disk_read_count = group.calls.append_disk_read_count.saturating_sub(1);
        match result {
            Ok(result) if group.can_serve_calls(host) => group.continue_append(host, append, Some(result)),
            Ok(_) => group.calls.parked.push_front(append.call.into()),
            Err(error) => host.refuse_call(append.call.caller, error),
        }
        for call in mem::take(&mut group.calls.awaiting_predecessor) {
            group.accept_call(host, call);
        }
        group.track_waiting_calls(host);
    }
}

impl From<Call<api::AppendRequest>> for Call {
    fn from(call: Call<api::AppendRequest>) -> Self {
        Self { caller: call.caller, request: Request::Append(call.request) }
    }
}

impl Group {
    pub(super) fn start_append(&mut self, host: &mut Host, call: Call<api::AppendRequest>) {
        self.continue_append(host, WaitingAppend { call, new_producer_proof: None }, None);
    }

    pub(super) fn start_trim(&mut self, host: &mut Host, Call { caller, request }: Call<api::TrimRequest>) {
        if let Err(error) = self.check_generation(host, Some(request.generation.max(1))) {
            return host.refuse_call(caller, error);
        }
        let Some(state) = self.tail.as_ref().map(|tail| &tail.state) else { return };
        let (before_offset, next_offset) = (request.before_offset, state.get_next_offset());
        let header = self.create_header(host);
        let start_offset = state.get_start_offset().max(before_offset);
        let reply = Reply::Trim(api::TrimReply { header: Some(header), start_offset });
        if before_offset > next_offset {
            let message = format!("before_offset {before_offset} is beyond the next offset {next_offset}");
            let error = api::Error::not_applied(ErrorCode::OffsetOutOfRange, message).with_header(header);
            self.queue_reply(host, caller, Reply::Error(error), ReplyBasis::ExistingEntries(LogIndex(0)), 1);
        } else if before_offset <= state.get_start_offset() {
            self.queue_reply(host, caller, reply, ReplyBasis::ExistingEntries(LogIndex(0)), 1);
        } else {
            let command = host.calls.encoder.encode_trim(before_offset);
            self.log_command(host, caller, command, reply, 1);
        }
    }

    /// Decides an append from the start, since anything may have changed during a disk read.
    fn continue_append(&mut self, host: &mut Host, mut append: WaitingAppend, read_result: Option<ReadResult>) {
        let (caller, min_copies) = (append.call.caller, append.call.request.min_copies);
        match self.decide_append(host, &mut append, read_result) {
            Ok((command, reply)) => self.log_command(host, caller, command, reply, min_copies),
            Err(EarlyExit::Answer(reply, index)) => {
                self.queue_reply(host, caller, reply, ReplyBasis::ExistingEntries(index), min_copies);
            }
            Err(EarlyExit::Refuse(error)) => host.refuse_call(caller, error),
            Err(EarlyExit::AwaitPredecessor) => self.calls.awaiting_predecessor.push_back(append.call.into()),
            Err(EarlyExit::ReadDisk(ticket)) => {
                self.calls.append_disk_read_count += 1;
                host.calls.disk_reads.insert(ticket, (self.id, DiskRead::Append(append)));
            }
        }
    }

    fn log_command(&mut self, host: &mut Host, caller: super::Caller, command: Bytes, reply: Reply, min_copies: u32) {
        match self.append_command(host, command) {
            Some(index) => self.queue_reply(host, caller, reply, ReplyBasis::NewEntry(index), min_copies),
            None => host.refuse_call(caller, self.create_leader_error(host, ErrorCode::NotLeader, "no longer leads")),
        }
    }

    /// Returns the command that logs the outcome of `append`, and the reply that is due once it has committed.
    fn decide_append(
        &mut self,
        host: &mut Host,
        append: &mut WaitingAppend,
        read_result: Option<ReadResult>,
    ) -> Result<(Bytes, Reply), EarlyExit> {
        let request = &append.call.request;
        self.check_generation(host, request.get_required_generation()).map_err(EarlyExit::Refuse)?;
        let header = self.create_header(host);
        let producer_id = (!request.producer_id.is_empty()).then(|| ProducerId::from_name(&request.producer_id));
        let (is_producer_expired, stored_records) = match read_result {
            Some(ReadResult::IsProducerExpired(is_expired)) => (Some(is_expired), None),
            Some(ReadResult::Keys(records)) => (None, Some(records)),
            None => (None, None),
        };
        if let Some(producer_id) = producer_id {
            self.check_producer_expiry(host, producer_id, is_producer_expired, &mut append.new_producer_proof)?;
            self.check_sequence(producer_id, request, header)?;
        }
        self.check_capacity(host, request.min_copies).map_err(EarlyExit::Refuse)?;
        let first_offset = self.get_tail_state().get_next_offset();
        let outcome = if request.min_copies == 2 && self.replica.get_commit_mode() != Some(CommitMode::Paired) {
            let message = format!("min_copies is 2, and group {} commits on one copy", self.id);
            Err(api::Error::not_applied(ErrorCode::InsufficientCopies, message))
        } else {
            evaluate_append(request, first_offset, &self.find_latest_records(host, request, stored_records)?)
        };
        if let Some(producer_id) = producer_id {
            self.enforce_producer_limit(host, producer_id);
        }

        let timestamp_ms = self.prepare_timestamp_ms(host);
        let encoder = &mut host.calls.encoder;
        match (outcome, producer_id) {
            (Ok(balances), _) => {
                let stored_outcome: Vec<u8> = balances.iter().flat_map(|balance| balance.to_le_bytes()).collect();
                let balance_texts: Vec<String> = balances.iter().map(i64::to_string).collect();
                let tag = producer_id.map(|producer_id| create_tag(producer_id, request, &stored_outcome));
                let command =
                    encoder.encode_append(timestamp_ms, first_offset, tag, list_records(request, &balance_texts));
                let reply = api::AppendReply { header: Some(header), first_offset, balances, ..Default::default() };
                Ok((command, Reply::Append(reply)))
            }
            (Err(error), Some(producer_id)) => {
                let error = api::Error { logged: true, ..error };
                let stored_outcome = error.encode_to_vec();
                let tag = create_tag(producer_id, request, &stored_outcome);
                Ok((encoder.encode_refusal(timestamp_ms, tag), Reply::Error(error.with_header(header))))
            }
            (Err(error), None) => Err(EarlyExit::Answer(Reply::Error(error.with_header(header)), LogIndex(0))),
        }
    }

    fn get_tail_state(&self) -> &AppliedState {
        &self.tail.as_ref().expect("only a leader serves calls").state
    }

    /// Returns an [`EarlyExit`] unless the producer is known, or is new and not an expired one.
    fn check_producer_expiry(
        &mut self,
        host: &mut Host,
        producer_id: ProducerId,
        read_result: Option<bool>,
        new_producer_proof: &mut Option<(Term, u64)>,
    ) -> Result<(), EarlyExit> {
        let expired_count = self.get_tail_state().get_expired_producer_count();
        if expired_count == 0
            || *new_producer_proof == Some((self.replica.get_epoch().term, expired_count))
            || self.get_tail_state().get_producer(producer_id).is_some()
        {
            return Ok(());
        }
        let is_expired = self.get_overlay(host).expired_producers.contains(&producer_id)
            || read_result
                .map_or_else(|| get_ready_value(host.storage.read_producer_expiry(self.id, producer_id)), Ok)?;
        if is_expired {
            let message = format!("group {} has expired the producer and its results; use a new producer_id", self.id);
            let error = api::Error::outcome_unknown(ErrorCode::ProducerExpired, message);
            return Err(EarlyExit::Answer(Reply::Error(error.with_header(self.create_header(host))), LogIndex(0)));
        }
        *new_producer_proof = Some((self.replica.get_epoch().term, expired_count));
        Ok(())
    }

    /// Returns an [`EarlyExit`] unless the sequence of `request` is new and may be logged now.
    fn check_sequence(
        &self,
        producer_id: ProducerId,
        request: &api::AppendRequest,
        header: api::ReplyHeader,
    ) -> Result<(), EarlyExit> {
        let producer = self.get_tail_state().get_producer(producer_id);
        let find_result = |sequence| producer.and_then(|producer| producer.get_result(sequence));
        if let Some(result) = find_result(request.sequence) {
            return Err(EarlyExit::Answer(restore_reply(result, header), result.index));
        }
        let (sequence, after_sequence) = (request.sequence, request.after_sequence);
        let confirmed_sequence =
            producer.map_or(0, |producer| producer.get_confirmed_sequence()).max(request.confirmed_sequence);
        if sequence <= confirmed_sequence {
            let message =
                format!("sequence {sequence} has no stored result: the producer confirmed {confirmed_sequence}");
            let error = api::Error::outcome_unknown(ErrorCode::ResultDiscarded, message).with_header(header);
            return Err(EarlyExit::Answer(Reply::Error(error), LogIndex(0)));
        }
        let refuse = |code, message| Err(EarlyExit::Refuse(api::Error::not_applied(code, message).with_header(header)));
        if after_sequence > confirmed_sequence && find_result(after_sequence).is_none() {
            if self.calls.append_disk_read_count > 0 {
                return Err(EarlyExit::AwaitPredecessor);
            }
            return refuse(ErrorCode::SequenceGap, format!("after_sequence {after_sequence} has no outcome yet"));
        }
        if producer.is_some_and(|producer| {
            producer.get_result_count() >= MAX_UNCONFIRMED_RESULTS
                && producer.count_results_after(confirmed_sequence) >= MAX_UNCONFIRMED_RESULTS
        }) {
            let message =
                format!("the producer has {MAX_UNCONFIRMED_RESULTS} unconfirmed results; raise confirmed_sequence");
            return refuse(ErrorCode::TooManyUnconfirmed, message);
        }
        Ok(())
    }

    /// Returns the latest records of the keys that `request` examines, at the end of the log.
    fn find_latest_records<'a>(
        &mut self,
        host: &mut Host,
        request: &'a api::AppendRequest,
        read_result: Option<Vec<Option<LatestRecord>>>,
    ) -> Result<LatestRecords<'a>, EarlyExit> {
        let keys = list_examined_keys(request);
        if keys.is_empty() {
            return Ok(LatestRecords::new());
        }
        let has_balance = request.records.iter().any(|record| record.add.is_some());
        let detail =
            if has_balance { KeyDetail::Value { max_bytes: MAX_EXAMINED_VALUE_BYTES } } else { KeyDetail::Version };
        let applied_records =
            read_result.map_or_else(|| get_ready_value(host.storage.read_keys(self.id, &keys, detail)), Ok)?;
        let overlay = self.get_overlay(host);
        let latest_records = keys.into_iter().zip(applied_records).filter_map(|(key, applied_record)| {
            Some((&key[..], overlay.records.get(key).cloned().unwrap_or(applied_record)?))
        });
        Ok(latest_records.collect())
    }

    /// Expires the least recently active producers if `producer_id` would exceed the limit.
    fn enforce_producer_limit(&mut self, host: &mut Host, producer_id: ProducerId) {
        let (state, limit) = (self.get_tail_state(), host.config.max_producers_per_group);
        if state.get_producers().len() < limit || state.get_producer(producer_id).is_some() {
            return;
        }
        let mut producers: Vec<_> =
            state.get_producers().map(|(id, producer)| (producer.get_last_activity_ms(), id)).collect();
        producers.sort_unstable();
        // Expiring a sixteenth at once amortizes the sort.
        producers.truncate(producers.len() + 1 + limit / 16 - limit);
        let producer_ids: Vec<ProducerId> = producers.into_iter().map(|(_, id)| id).collect();
        let command = host.calls.encoder.encode_producer_expiry(&producer_ids);
        self.append_command(host, command);
    }
}

fn create_tag<'a>(producer_id: ProducerId, request: &api::AppendRequest, outcome: &'a [u8]) -> ProducerTag<'a> {
    ProducerTag { producer_id, sequence: request.sequence, confirmed_sequence: request.confirmed_sequence, outcome }
}

/// Returns the value of a lookup that memory has answered.
fn get_ready_value<T>(lookup: Result<Lookup<T>, StorageError>) -> Result<T, EarlyExit> {
    match lookup {
        Ok(Lookup::Ready(value)) => Ok(value),
        Ok(Lookup::Pending(ticket)) => Err(EarlyExit::ReadDisk(ticket)),
        Err(error) => Err(EarlyExit::Refuse(convert_storage_error(error))),
    }
}

/// Returns the records of `request` as they are logged: a balance change becomes its resulting balance.
fn list_records<'a>(
    request: &'a api::AppendRequest,
    balance_texts: &'a [String],
) -> impl ExactSizeIterator<Item = RecordRef<'a>> {
    let mut balance_texts = balance_texts.iter();
    request.records.iter().map(move |record| RecordRef {
        key: &record.key,
        value: record.add.and_then(|_| balance_texts.next()).map_or(&record.value[..], |text| text.as_bytes()),
        is_tombstone: record.tombstone,
    })
}

/// Returns the reply that a logged result stands for. Its outcome bytes are the balances of an append as 64-bit
/// little-endian integers, or the encoded `Error` of a refusal.
fn restore_reply(result: &ProducerResult, header: api::ReplyHeader) -> Reply {
    let Some(first_offset) = result.first_offset else {
        let error = api::Error::decode(&result.outcome[..]).expect("a leader encoded the refusal");
        return Reply::Error(error.with_header(header));
    };
    let balances = result.outcome.as_chunks().0.iter().copied().map(i64::from_le_bytes).collect();
    Reply::Append(api::AppendReply { header: Some(header), first_offset, copies: 0, balances, deduplicated: true })
}
