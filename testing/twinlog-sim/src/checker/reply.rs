//! Checks each reply when a shard emits it: promises 1, 3 and 4, and the client's side of R16.

use std::time::Duration;

use twinlog_consensus::{EntryPayload, Generation, TailBinding};
use twinlog_proto::v1::{
    AppendReply, AppendRequest, Error, ErrorCode, GetReply, GetRequest, ReadReply, ReadRequest, Record, call::Request,
    call_reply::Result as CallResult,
};
use twinlog_state_machine::ProducerId;

use super::idempotency::KeyBounds;
use super::key_history::{check_key_history, find_start_offset};
use super::scan::{check_scan, is_cursor_out_of_range};
use super::transfer_model::SystemKey;
use super::{Checker, EntryId, GroupModel, History, Operation, OperationId, history::Refusal};
use crate::{
    Violation,
    violation::{require, violation},
};

/// A call that a shard has received, and what was committed at that time. Its reply must be at least as new.
pub(crate) struct Attempt {
    pub operation_id: OperationId,
    pub arrival_time: Duration,
    generation: Generation,
    start_offset: u64,
    end_offset: u64,
    key_bounds: KeyBounds,
    ledger_version: usize,
}

/// A process's latest evidence that it is not isolated.
#[derive(Clone, Copy, Default)]
pub(crate) struct Contact {
    /// When the process sent the latest request that the store has answered.
    pub witness_request_time: Duration,
    /// When the process received its latest frame.
    pub peer_frame_time: Duration,
    /// Set if the replica that replies is in a paired subterm.
    pub is_leader_paired: bool,
}

impl Checker {
    /// Records that an attempt of an operation reaches a shard now.
    pub fn start_attempt(&mut self, operation_id: OperationId, now: Duration) -> Attempt {
        let call_id = self.operations[operation_id].call_id;
        let operation = &mut self.operations[call_id];
        let (generation, history) = self.groups[operation.group].get_newest_history();
        let (start_offset, end_offset) = (history.start_offset, history.get_end_offset());
        operation.possible_attempt_count += 1;
        if operation.first_attempt.is_none_or(|(first_generation, _)| first_generation < generation) {
            // The log that a forced recovery has kept can have the refusal of an earlier attempt.
            let min_end_offset = operation.first_attempt.map_or(end_offset, |(_, offset)| offset.min(end_offset));
            operation.first_attempt = Some((generation, min_end_offset));
        }
        Attempt {
            operation_id,
            arrival_time: now,
            generation,
            start_offset,
            end_offset,
            key_bounds: history.get_key_bounds(),
            ledger_version: history.declarations.len(),
        }
    }

    /// Checks the reply to `attempt`. The storage of the answering node must have been observed first.
    pub fn check_reply(&mut self, attempt: &Attempt, result: &CallResult, contact: Contact) -> Result<(), Violation> {
        let call_id = self.operations[attempt.operation_id].call_id;
        if let CallResult::Error(error) = result {
            self.operations[call_id].possible_attempt_count -= u32::from(error.is_not_applied());
            if error.is_logged_in_generation() {
                self.operations[call_id].record_final_refusal(error);
            }
        }
        let operation = &self.operations[attempt.operation_id];
        let group = &self.groups[operation.group];
        let verdict = match result {
            CallResult::Error(error) => {
                check_error(group, &self.operations[call_id], &operation.request, attempt, error)
            }
            _ => check_success(group, operation, attempt, result, contact),
        };
        let verdict = verdict.and_then(|()| check_idempotency_key(group, &operation.request, attempt, result));
        let seal = verdict
            .and_then(|()| self.check_ledger_reply(operation.group as u32, &operation.request, result))
            .map_err(|Violation { property, message }| {
            let mut context = format!("{result:?} answers {:?}", operation.request);
            context.truncate(context.floor_char_boundary(1500));
            Violation { property, message: format!("group {}: {message}; {context}", operation.group) }
        })?;
        self.record_seal(seal);
        Ok(())
    }
}

fn check_idempotency_key(
    group: &GroupModel,
    request: &Request,
    attempt: &Attempt,
    result: &CallResult,
) -> Result<(), Violation> {
    let (generation, history) = group.get_newest_history();
    match request {
        Request::Append(append) if !append.idempotency_key.is_empty() && generation == attempt.generation => {
            history.check_keyed_result(append, attempt.key_bounds, result)
        }
        _ => Ok(()),
    }
}

fn check_success(
    group: &GroupModel,
    operation: &Operation,
    attempt: &Attempt,
    result: &CallResult,
    contact: Contact,
) -> Result<(), Violation> {
    let generation = Generation(result.get_header().map_or(0, |header| header.generation));
    let history = group.histories.get(&generation).filter(|_| generation >= attempt.generation);
    let history = history.ok_or_else(|| violation!(Linearizability, "generation {generation} is not current"))?;
    let (min_start_offset, min_end_offset) =
        if generation == attempt.generation { (attempt.start_offset, attempt.end_offset) } else { (0, 0) };
    let check_end_offset = |end_offset: u64| {
        let valid_range = min_end_offset..=history.get_end_offset();
        require!(valid_range.contains(&end_offset), Linearizability, "end_offset is outside {valid_range:?}");
        Ok(())
    };
    let has_witness_contact = contact.witness_request_time >= attempt.arrival_time;
    let has_contact = has_witness_contact || contact.peer_frame_time >= attempt.arrival_time;
    match (&operation.request, result) {
        (Request::Append(request), CallResult::Append(reply)) => {
            // A paired subterm reports one copy until the register names the pair, and needs no probe (R7).
            let is_paired = reply.copies == 2 || count_copies(group, history, reply.first_offset) > 1;
            // A repeat of a solo entry commits nothing, and the peer's echo proves the leadership for it (R8).
            let is_confirmed_by_peer = (reply.deduplicated && contact.is_leader_paired)
                || is_in_bypass_epoch(group, history, reply.first_offset, reply.deduplicated);
            let is_connected = if is_paired || is_confirmed_by_peer { has_contact } else { has_witness_contact };
            require!(is_connected, Isolation, "the node had no contact since the write arrived");
            check_append(group, history, request, reply)
        }
        (Request::Trim(request), CallResult::Trim(reply)) => {
            require!(has_contact, Isolation, "the node had no contact since the trim arrived");
            let valid_range = request.before_offset.max(min_start_offset)..=history.start_offset;
            require!(
                valid_range.contains(&reply.start_offset),
                Linearizability,
                "start_offset is outside {valid_range:?}"
            );
            Ok(())
        }
        (Request::GetLeader(_), CallResult::GetLeader(_)) => {
            require!(has_contact, Isolation, "the node had no contact since the leader query arrived");
            Ok(())
        }
        (Request::Ledgers(request), CallResult::Ledgers(reply)) => {
            let min_version = if generation == attempt.generation { attempt.ledger_version } else { 0 };
            group.check_ledgers_reply(history, request, reply, min_version)
        }
        (Request::Seal(_), CallResult::Seal(_)) | (Request::Reconcile(_), CallResult::Reconcile(_)) => Ok(()),
        // The checks of the backup's snapshots cover these.
        (Request::ReadEntries(_), CallResult::ReadEntries(_))
        | (Request::CommitCursor(_), CallResult::CommitCursor(_))
        | (Request::DeleteCursor(_), CallResult::DeleteCursor(_)) => Ok(()),
        (Request::ListCredits(_), CallResult::ListCredits(reply)) => check_end_offset(reply.end_offset),
        (Request::Get(request), CallResult::Get(reply)) => {
            check_end_offset(reply.end_offset)?;
            let key_bounds = if generation == attempt.generation { attempt.key_bounds } else { KeyBounds::default() };
            require!(reply.outcomes.len() == request.idempotency_keys.len(), Linearizability, "an outcome is missing");
            (request.idempotency_keys.iter().zip(&reply.outcomes))
                .try_for_each(|(key, outcome)| history.check_outcome(key, key_bounds, *outcome))?;
            check_get(history, request, reply, min_start_offset)
        }
        (Request::History(request), CallResult::History(reply)) => {
            check_key_history(history, request, reply, min_end_offset)
        }
        (Request::Scan(request), CallResult::Scan(reply)) => {
            check_scan(history, request, reply, min_end_offset..=history.get_end_offset())
        }
        (Request::Read(request), CallResult::Read(reply)) => {
            check_end_offset(reply.end_offset)?;
            let valid_range = min_start_offset..=history.start_offset;
            require!(
                valid_range.contains(&reply.start_offset),
                Linearizability,
                "start_offset is outside {valid_range:?}"
            );
            let mut from_offset = request.from_offset;
            if request.from_time != 0 {
                from_offset = from_offset.max(find_start_offset(history, request).min(reply.end_offset));
            }
            check_read(group, history, &ReadRequest { from_offset, ..*request }, reply)
        }
        _ => Err(violation!(Linearizability, "the reply is of another kind than the request")),
    }
}

/// Returns the number of nodes on which the record at `offset` is or was durable.
pub(super) fn count_copies(group: &GroupModel, history: &History, offset: u64) -> usize {
    let index = history.append_indexes.range(..=offset).next_back().map(|(_, index)| index.0 as usize);
    index
        .and_then(|index| group.proposals.get(&history.entry_ids[index - 1]))
        .map_or(0, |entry| entry.durable_node_ids.len())
}

/// Returns whether the peer's echo can have confirmed the record at `offset` (B2): in a bypass epoch that has logged it, or for
/// a repeat in the newest epoch.
fn is_in_bypass_epoch(group: &GroupModel, history: &History, offset: u64, is_repeat: bool) -> bool {
    let index = history.append_indexes.range(..=offset).next_back().map(|(_, index)| index.0 as usize);
    let entry_ids = [index.map(|index| &history.entry_ids[index - 1]), history.entry_ids.last().filter(|_| is_repeat)];
    entry_ids.into_iter().flatten().any(|id| {
        let is_earlier = |other: &EntryId| (other.generation, other.epoch) < (id.generation, id.epoch);
        let first_entry = &group.proposals[&history.entry_ids[history.entry_ids.partition_point(is_earlier)]].entry;
        matches!(&first_entry.payload, EntryPayload::EpochStart(start) if matches!(start.tail, TailBinding::Bypass { .. }))
    })
}

fn check_append(
    group: &GroupModel,
    history: &History,
    request: &AppendRequest,
    reply: &AppendReply,
) -> Result<(), Violation> {
    let expected = history.evaluate_append(request, history.get_state_before(reply.first_offset)).unwrap_or_default();
    let committed = history.records.get(reply.first_offset as usize..).unwrap_or_default();
    let has_same_contents = |(committed, expected): (&Record, &Record)| {
        (&committed.key, &committed.value, committed.tombstone) == (&expected.key, &expected.value, expected.tombstone)
    };
    require!(
        !expected.is_empty()
            && committed.len() >= expected.len()
            && committed.iter().zip(&expected).all(has_same_contents),
        Durability,
        "the records are not committed there"
    );
    let changed_records = expected.iter().zip(&request.records).filter(|(_, record)| record.has_balance());
    let balances: Vec<_> = changed_records.filter_map(|(record, _)| record.parse_balance()).collect();
    require!(reply.balances == balances, RequestOutcome, "the balances are {balances:?}");
    let copy_count = count_copies(group, history, reply.first_offset) as u32;
    let valid_range = request.min_copies.max(1)..=copy_count.min(2);
    require!(valid_range.contains(&reply.copies), Durability, "copies is outside {valid_range:?}");
    Ok(())
}

fn check_get(
    history: &History,
    request: &GetRequest,
    reply: &GetReply,
    min_start_offset: u64,
) -> Result<(), Violation> {
    let states = history.list_states(reply.end_offset).filter(|state| state.start_offset >= min_start_offset);
    let hold_keys = request.hold_ids.iter().cloned().map(SystemKey::Hold);
    let system_keys = hold_keys.chain(request.source_groups.iter().copied().map(SystemKey::Received));
    let system_keys = system_keys.chain(request.destination_groups.iter().copied().map(SystemKey::Settled));
    let system_records = system_keys.map(|key| history.ledger.find_record(&history.records, &key, reply.end_offset));
    let find_records = |state| {
        request
            .keys
            .iter()
            .map(|key| history.find_live_record(key, state))
            .chain(system_records.clone())
            .map(|record| record.map(|record| Record { debit: None, ..record.clone() }))
            .collect::<Vec<_>>()
    };
    let expected: Vec<_> = states.map(find_records).collect();
    let records = reply.results.iter().map(|result| result.record.clone()).collect();
    require!(expected.contains(&records), Linearizability, "the latest records at end_offset are one of {expected:?}");
    Ok(())
}

fn check_read(
    group: &GroupModel,
    history: &History,
    request: &ReadRequest,
    reply: &ReadReply,
) -> Result<(), Violation> {
    let available = history.records.get(request.from_offset as usize..reply.end_offset as usize);
    require!(
        available.is_some_and(
            |records| records.len() >= reply.records.len() && records.is_empty() == reply.records.is_empty()
        ) && history.has_records_at(request.from_offset, &reply.records),
        Linearizability,
        "the records differ from the committed ones"
    );
    let is_within_limit = request.max_records == 0 || reply.records.len() <= request.max_records as usize;
    require!(is_within_limit, Linearizability, "the reply exceeds max_records");
    check_append_boundaries(history, request, reply)?;
    require!(
        reply.two_copy_offset <= reply.end_offset
            && reply.two_copy_offset.checked_sub(1).is_none_or(|offset| count_copies(group, history, offset) > 1),
        Durability,
        "a record below two_copy_offset has one copy"
    );
    Ok(())
}

/// Checks that a read ends inside an append only if its own limits are below the first one, and says so.
fn check_append_boundaries(history: &History, request: &ReadRequest, reply: &ReadReply) -> Result<(), Violation> {
    let is_boundary = |offset: u64| offset == history.get_end_offset() || history.append_indexes.contains_key(&offset);
    let end_offset = request.from_offset + reply.records.len() as u64;
    let is_cut = |offset| !reply.records.is_empty() && !is_boundary(offset);
    require!(
        reply.starts_inside_append == is_cut(request.from_offset) && reply.incomplete == is_cut(end_offset),
        Linearizability,
        "the marks of the reply do not match the boundaries of the appends"
    );
    let is_limited = request.max_bytes > 0 || reply.records.len() == request.max_records as usize;
    let is_in_first_append = reply.records.iter().all(|record| !record.last_in_append);
    require!(!reply.incomplete || (is_limited && is_in_first_append), Linearizability, "the reply cuts an append");
    require!(is_boundary(reply.two_copy_offset), Linearizability, "two_copy_offset is inside an append");
    Ok(())
}

fn check_error(
    group: &GroupModel,
    operation: &Operation,
    request: &Request,
    attempt: &Attempt,
    error: &Error,
) -> Result<(), Violation> {
    let committed_offset = operation.find_contradicting_offset(group, error);
    require!(
        committed_offset.is_none()
            || (operation.possible_attempt_count > 0 && !error.is_logged_in_generation())
            || group.is_key_reused(request),
        RequestOutcome,
        "the request is committed at offset {committed_offset:?}"
    );
    let (generation, history) = group.get_newest_history();
    let is_justified = match (error.code(), request) {
        // The leader's clock may be hours behind.
        (ErrorCode::InvalidArgument, Request::Seal(seal)) if generation == attempt.generation => history.records
            [..attempt.end_offset as usize]
            .last()
            .is_none_or(|record| record.logical_time < seal.logical_time),
        (ErrorCode::InvalidArgument, Request::Seal(_)) => true,
        // The copier has not noticed `finalize-upgrade` yet. Its last run must still have everything.
        (ErrorCode::InvalidArgument, Request::ReadEntries(read)) => read.max_format_version == 0,
        // `check_idempotency_key` justifies the refusals by the rules of ledgers.
        (ErrorCode::InvalidArgument, Request::Append(request)) => {
            error.is_logged_in_generation() && !request.idempotency_key.is_empty()
        }
        (ErrorCode::InvalidArgument | ErrorCode::UnknownGroup | ErrorCode::Unspecified, _) => false,
        (ErrorCode::BalanceOverflow | ErrorCode::NotABalance, _) => false,
        (ErrorCode::GenerationMismatch, _) => group.max_allowed_generation > Generation(1),
        // A forced recovery during the call invalidates the bounds of the attempt.
        _ if generation != attempt.generation => true,
        (ErrorCode::IdempotencyMismatch, Request::Append(request)) if request.idempotency_key.is_empty() => {
            history.is_sequence_mismatched(request)
        }
        // `check_idempotency_key` justifies these.
        (_, Request::Append(request)) if !request.idempotency_key.is_empty() => true,
        (ErrorCode::ConditionFailed, Request::Append(request)) => {
            is_refusal_justified(history, operation, attempt, request, error, Refusal::Condition(error.failed_index))
        }
        (ErrorCode::Overdraft, Request::Append(request)) => {
            is_refusal_justified(history, operation, attempt, request, error, Refusal::Overdraft(error.failed_index))
        }
        (ErrorCode::ProducerExpired, Request::Append(request)) => {
            let producer_id = ProducerId::from_name(&request.producer_id);
            let may_be_forgotten = history.may_be_forgotten(request, attempt.end_offset) && !error.is_not_applied();
            (history.is_expired(producer_id) || may_be_forgotten)
                && !(error.is_not_applied() && history.has_outcome(producer_id, request.sequence))
        }
        (ErrorCode::ResultDiscarded, Request::Append(request)) => {
            history.is_confirmed(ProducerId::from_name(&request.producer_id), request.sequence)
        }
        (ErrorCode::OffsetOutOfRange, Request::Read(request)) if request.from_time != 0 => {
            history.start_offset >= find_start_offset(history, request).max(1)
        }
        (ErrorCode::OffsetOutOfRange, Request::Read(request)) => {
            !(history.start_offset..=attempt.end_offset).contains(&request.from_offset)
        }
        (ErrorCode::OffsetOutOfRange, Request::Scan(request)) => {
            request.cursor.is_some_and(|cursor| is_cursor_out_of_range(history, cursor, attempt.end_offset))
        }
        (ErrorCode::OffsetOutOfRange, Request::Trim(request)) => request.before_offset > attempt.end_offset,
        _ => true,
    };
    require!(is_justified, RequestOutcome, "no committed state since the call arrived justifies the error");
    Ok(())
}

fn is_refusal_justified(
    history: &History,
    operation: &Operation,
    attempt: &Attempt,
    request: &AppendRequest,
    error: &Error,
    refusal: Refusal,
) -> bool {
    let is_logged = history.has_outcome(ProducerId::from_name(&request.producer_id), request.sequence);
    // A logged refusal can stem from an earlier attempt.
    let min_end_offset = match operation.first_attempt {
        Some((_, first_end_offset)) if error.is_logged_in_generation() => first_end_offset,
        _ => attempt.end_offset,
    };
    (request.producer_id.is_empty() || (error.is_logged_in_generation() && is_logged))
        && (min_end_offset..=history.get_end_offset())
            .flat_map(|offset| history.list_states(offset))
            .any(|state| history.evaluate_append(request, state) == Err(refusal))
}
