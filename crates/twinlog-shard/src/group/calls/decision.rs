//! Takes an append through the state machine, with the storage reads that this needs (R16).

use std::mem;

use bytes::Bytes;
use smallvec::SmallVec;
use twinlog_consensus::LogIndex;
use twinlog_proto::v1::call_reply::Result as Reply;
use twinlog_proto::v1::{self as api, ErrorCode};
use twinlog_state_machine::{
    AmountCheck, Append, AppendInputs, AppliedState, CommandHeader, IndexKey, KeyBinding, ProducerLimits, Record,
    Refusal, RequestResult, RowKey, Rows, SequenceConflict, Transfer, get_entry_offsets, iterate_records,
};
use twinlog_storage::{Lookup, ReadId, ReadLimits};

use crate::calls::{AppendReads, EntryLocation, convert_storage_error};
use crate::context::ShardContext;
use crate::group::Group;
use crate::group::admission::WriteClass;

/// The most value bytes that are loaded to evaluate the balance changes of one append.
const MAX_EXAMINED_VALUE_BYTES: usize = 32 << 20;

/// The most bytes of earlier records that are loaded for one repeat of an append of version 1.
const MAX_COMPARED_PAGE_BYTES: usize = 256 << 10;

/// Why an append is not logged now.
pub(super) enum EarlyExit {
    ReadDisk(ReadId),
    AwaitPredecessor,
    /// This attempt is refused for a reason that does not depend on the log.
    Refuse(api::Error),
    /// The log already determines the reply, which reports the copies of this entry.
    Answer(Box<Reply>, EntryLocation),
}

impl Group {
    /// Returns the command that logs the outcome of `request`, and the reply that is due once it has committed.
    pub(super) fn decide_append(
        &mut self,
        context: &mut ShardContext,
        request: &api::AppendRequest,
        reads: &mut AppendReads,
    ) -> Result<(Bytes, Reply), EarlyExit> {
        // A leader that a forced recovery has replaced would report its own generation as the group's.
        self.check_generation(context, request.get_required_generation())
            .map_err(|error| EarlyExit::Answer(Reply::Error(error).into(), EntryLocation::default()))?;
        let append = Append::new(request);
        let limits = self.get_producer_limits(context);
        let needs_expiry_lookup = append.needs_expiry_lookup(self.get_leader_state());
        if !needs_expiry_lookup {
            self.check_sequence(context, request, &append, &limits, reads)?;
        }
        let transfer = request.transfer.as_deref().map(|transfer| {
            self.start_ledger(context);
            let transfer = Transfer::new(
                self.id.0,
                (self.get_generation(context), self.replica.get_epoch().term),
                (transfer, &request.idempotency_key),
                &context.metadata,
            );
            transfer.visit_keys(&Rows::default(), |key| reads.row_keys.insert(key));
            transfer
        });
        let (inputs, rows) = match self.look_up_inputs(context, &append, needs_expiry_lookup, reads) {
            Err(EarlyExit::Refuse(error)) => {
                reads.defer_lookup_error(request, error).map_err(EarlyExit::Refuse)?;
                self.look_up_inputs(context, &append, needs_expiry_lookup, reads)?
            }
            result => result?,
        };
        if let Some(error) = append.get_expiry_error(&inputs, self.id.0) {
            return Err(self.answer_with_error(context, error));
        }
        if needs_expiry_lookup {
            self.check_sequence(context, request, &append, &limits, reads)?;
        }
        let mut transfer = transfer.map(|transfer| (transfer, rows.unwrap_or_default()));
        if let Some((transfer, rows)) = transfer.as_mut().filter(|_| reads.lookup_error.is_none()) {
            let missing_keys = self.list_missing_keys(transfer, rows, inputs.key_binding.as_ref());
            if !missing_keys.is_empty() {
                reads.row_keys = mem::take(rows).into_keys(missing_keys);
                return self.decide_append(context, request, reads);
            }
        }
        if let Some(binding) = &inputs.key_binding {
            let binding_index = self.renew_old_key(context, request, binding).map_err(EarlyExit::Refuse)?;
            let mut answer = self.answer_repeat(context, request, &binding.result, binding_index, None);
            if let (Some((transfer, rows)), EarlyExit::Answer(reply, _)) = (&transfer, &mut answer)
                && let Reply::Append(reply) = &mut **reply
            {
                transfer.restore_outcome(reply, self.get_leader_state().get_ledger(), rows, drop);
            }
            return Err(answer);
        }
        if let Some(error) = reads.lookup_error.take() {
            return Err(self.answer_with_error(context, *error));
        }
        if transfer.is_some() {
            request.check_size_with_transfer().map_err(|error| self.answer_with_error(context, error))?;
        }
        if context.clock.is_time_unknown() {
            let cause = "has a clock that is hours ahead of its logs, and gets no time from the other rack or the witness \
                         store (with etcd, set witness.etcd_http_urls), so it has no timestamp for";
            return Err(EarlyExit::Refuse(self.create_leader_error(context, api::ErrorCode::Unavailable, cause)));
        }
        self.admit_write(context, WriteClass::Append { min_copies: request.min_copies }).map_err(EarlyExit::Refuse)?;
        if let Some((transfer, rows)) = &transfer {
            transfer.check_hold_key(rows).map_err(|error| self.answer_with_error(context, error))?;
            self.check_outbox_capacity(context, transfer).map_err(EarlyExit::Refuse)?;
            if request.transfer.as_ref().is_some_and(|transfer| transfer.new_hold.is_some()) {
                self.check_time_runs(context).map_err(EarlyExit::Refuse)?;
            }
        }

        let first_offset = self.get_leader_state().get_next_offset();
        let evaluation = if request.min_copies == 2 && !self.expects_two_copies(context) {
            Refusal::InsufficientCopies.into()
        } else {
            append.evaluate(self.get_leader_state(), inputs)
        };
        if self.get_leader_state().get_ledger().has_overdue_holds() {
            self.check_overdue_holds(context, &append, &evaluation, transfer.as_ref()).map_err(EarlyExit::Refuse)?;
        }
        if let Some(error) = append.get_unlogged_refusal(&evaluation) {
            return Err(self.answer_with_error(context, error));
        }
        if let Some(producer_id) = append.get_producer_id() {
            self.expire_excess_producers(context, &limits, Some(producer_id));
        }
        let (command, reply) = if let Some((transfer, rows)) = &transfer {
            self.encode_transfer(context, (&append, transfer), rows, evaluation)
        } else {
            let command_header = self.prepare_command_header(context);
            append.encode_command(&mut context.encoder, command_header, first_offset, evaluation)
        };
        Ok((command, self.add_reply_header(context, reply)))
    }

    pub(super) fn get_leader_state(&self) -> &AppliedState {
        &self.leader_state.as_ref().expect("only a leader serves calls").state
    }

    pub(in crate::group) fn prepare_command_header(&mut self, context: &mut ShardContext) -> CommandHeader<'static> {
        let timestamp_ms = self.prepare_timestamp_ms(context);
        let state = self.get_leader_state();
        CommandHeader::new(context.get_format_version(), timestamp_ms.max(state.get_last_timestamp_ms()))
            .with_min_logical_time(state.get_logical_time())
    }

    fn add_reply_header(&self, context: &ShardContext, reply: Result<api::AppendReply, api::Error>) -> Reply {
        let header = self.create_header(context);
        match reply {
            Ok(reply) => Reply::Append(api::AppendReply { header: Some(header), ..reply }),
            Err(error) => Reply::Error(error.with_header(header)),
        }
    }

    fn answer_with_error(&self, context: &ShardContext, error: api::Error) -> EarlyExit {
        EarlyExit::Answer(self.add_reply_header(context, Err(error)).into(), EntryLocation::default())
    }

    /// Renews an idempotency key that has used up half of its window, and returns the index of the entry that binds it.
    /// A client takes the answer as final for all its attempts, so the key must outlast those that are still in transit.
    fn renew_old_key(
        &mut self,
        context: &mut ShardContext,
        request: &api::AppendRequest,
        binding: &KeyBinding,
    ) -> Result<LogIndex, api::Error> {
        let max_age = context.metadata.get_group_retention(self.id.0).get_idempotency_window() / 2;
        if binding.timestamp_ms >= self.estimate_age_limit_ms(context, max_age) {
            return Ok(binding.index);
        }
        self.admit_write(context, WriteClass::Append { min_copies: request.min_copies })?;
        let header = self.prepare_command_header(context);
        let command = Append::new(request).encode_renewal(&mut context.encoder, header, &binding.result);
        self.append_command(context, command)
            .ok_or_else(|| self.create_leader_error(context, ErrorCode::NotLeader, "no longer leads"))
    }

    /// Answers a request whose ID the entry at `binding_index` binds to `result`.
    fn answer_repeat(
        &self,
        context: &ShardContext,
        request: &api::AppendRequest,
        result: &RequestResult,
        binding_index: LogIndex,
        check: Option<&AmountCheck>,
    ) -> EarlyExit {
        let logged_records = check.map_or(&[][..], |check| &check.logged_records);
        let outcome_entry = EntryLocation { index: result.index, first_offset: result.first_offset, is_new: false };
        let binding_entry = if binding_index == result.index { outcome_entry } else { binding_index.into() };
        if !result.matches_request(request, logged_records) || check.is_some_and(|check| check.has_other_amount) {
            // Until the binding has two copies, a forced recovery from the peer can apply an earlier attempt of `request`.
            let entry = if request.min_copies == 2 { binding_entry } else { EntryLocation::default() };
            let error = Append::new(request).create_mismatch_error(result);
            return EarlyExit::Answer(self.add_reply_header(context, Err(error)).into(), entry);
        }
        if let Some(error) = check.and_then(AmountCheck::find_inconclusive_error) {
            return self.answer_with_error(context, error);
        }
        let reply = result.restore_reply();
        let entry = if reply.is_ok() { outcome_entry } else { binding_entry };
        EarlyExit::Answer(self.add_reply_header(context, reply).into(), entry)
    }

    /// Returns an [`EarlyExit`] unless the request has no sequence, or one that is new and may be logged now.
    fn check_sequence(
        &self,
        context: &mut ShardContext,
        request: &api::AppendRequest,
        append: &Append<'_>,
        limits: &ProducerLimits,
        reads: &mut AppendReads,
    ) -> Result<(), EarlyExit> {
        let Err(conflict) = append.check_sequence(self.get_leader_state(), limits) else {
            return Ok(());
        };
        Err(match conflict {
            SequenceConflict::Logged(result) => {
                self.read_logged_records(context, request, result, reads)?;
                self.answer_repeat(context, request, result, result.index, reads.amount_check.as_deref())
            }
            SequenceConflict::Gap(_) if self.calls.has_append_disk_read() => EarlyExit::AwaitPredecessor,
            SequenceConflict::Discarded(error) | SequenceConflict::Gap(error) | SequenceConflict::Limit(error) => {
                self.answer_with_error(context, error)
            }
        })
    }

    /// Completes `reads.amount_check` if `result` is that of an append without a fingerprint.
    fn read_logged_records(
        &self,
        context: &mut ShardContext,
        request: &api::AppendRequest,
        result: &RequestResult,
        reads: &mut AppendReads,
    ) -> Result<(), EarlyExit> {
        let (None, Some(first_offset)) = (result.fingerprint, result.first_offset) else { return Ok(()) };
        let check = reads.amount_check.get_or_insert_with(|| AmountCheck::new(first_offset).into());
        while let Some(offset) = check.next_offset {
            let records = reads
                .logged_records
                .take()
                .map_or_else(|| self.read_record_page(context, offset, check.get_record_count()), Ok)?;
            check.add_records(request, records, self.get_leader_state().get_start_offset());
        }
        Ok(())
    }

    /// Returns about `count` records from `offset`, at least to the end of its append, or none if they are trimmed.
    fn read_record_page(&self, context: &mut ShardContext, offset: u64, count: u64) -> Result<Vec<Record>, EarlyExit> {
        let has_offset = |entry: &&_| get_entry_offsets(entry).is_some_and(|offsets| offsets.contains(&offset));
        if let Some(entry) = context.get_log(self.id).get_unapplied_entries().find(has_offset) {
            return Ok(iterate_records(entry, offset).collect());
        }
        match context.storage.read_records(
            self.id,
            offset,
            ReadLimits { max_records: count as usize, max_bytes: MAX_COMPARED_PAGE_BYTES },
        ) {
            Ok(Lookup::Ready(page)) => Ok(page.iterate_records().collect()),
            Ok(Lookup::Pending(read_id)) => Err(EarlyExit::ReadDisk(read_id)),
            Err(_) => Ok(Vec::new()),
        }
    }

    /// Brings the keys of `request` into the cache, so that the disk reads of ordered appends overlap.
    pub(super) fn prefetch_keys(&self, context: &mut ShardContext, request: &api::AppendRequest) {
        let queries = Append::new(request).list_queries(false);
        if !queries.is_empty() {
            // The lookup is repeated when the append is decided, and reports any error then.
            let _ = context.storage.read_index(self.id, &queries, MAX_EXAMINED_VALUE_BYTES);
        }
    }

    /// Looks up the idempotency key or the producer, the conditions, the balances and the rows of a transfer
    /// together, at the end of the log.
    fn look_up_inputs<'a>(
        &mut self,
        context: &mut ShardContext,
        append: &Append<'a>,
        includes_producer: bool,
        reads: &mut AppendReads,
    ) -> Result<(AppendInputs<'a>, Option<Box<Rows>>), EarlyExit> {
        let mut queries = append.list_queries(includes_producer);
        if reads.lookup_error.is_some() {
            queries.retain(|query| matches!(query.key, IndexKey::Idempotency(_)));
            reads.row_keys = Default::default();
        }
        if queries.is_empty() {
            return Ok(Default::default());
        }
        let mut read_index = || match reads.row_keys.as_slice() {
            [] => context.storage.read_index(self.id, &queries, MAX_EXAMINED_VALUE_BYTES),
            keys => {
                let queries: SmallVec<[_; 6]> =
                    queries.iter().copied().chain(keys.iter().map(RowKey::to_query)).collect();
                context.storage.read_index(self.id, &queries, MAX_EXAMINED_VALUE_BYTES)
            }
        };
        let mut values = match reads.index_values.take() {
            Some(values) if reads.includes_producer == includes_producer => values,
            _ => match read_index() {
                Ok(Lookup::Ready(values)) => values,
                Ok(Lookup::Pending(read_id)) => {
                    reads.includes_producer = includes_producer;
                    if reads.lookup_error.as_ref().is_some_and(|error| error.code() == ErrorCode::DataDamaged) {
                        // The first lookup has waited already.
                        context.storage.skip_repair_wait(read_id);
                    }
                    return Err(EarlyExit::ReadDisk(read_id));
                }
                Err(error) => return Err(EarlyExit::Refuse(convert_storage_error(error))),
            },
        };
        let leader = self.leader_state.as_mut().expect("only a leader serves calls");
        let (log, row_values) = (context.get_log(self.id), &mut values[queries.len()..]);
        let rows =
            (!row_values.is_empty()).then(|| Rows::new(leader, log, mem::take(&mut reads.row_keys), row_values).into());
        values.truncate(queries.len());
        Ok((AppendInputs::new(leader, log, &queries, values), rows))
    }
}
