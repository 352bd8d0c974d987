//! Decides an append against the end of a leader's log (R16).

use bytes::Bytes;
use smallvec::SmallVec;
use twinlog_consensus::LogIndex;
use twinlog_core::StoredVersion;
use twinlog_proto::v1::{self as api, ErrorCode};

use crate::command::put_headers;
use crate::conditions::{BalanceUpdate, BalanceUpdates, KeyState, KeyStates, evaluate_append};
use crate::request_result::encode_balances;
use crate::{
    AppliedState, CommandEncoder, CommandHeader, Extension, Fingerprint, HoldConflict, IndexKey, IndexQuery,
    IndexValue, KeyBinding, LeaderState, LogView, MAX_ATTEMPT_LEAD_MS, ProducerId, ProducerLimits, ProducerTag,
    RecordRef, Refusal, RequestId, RequestResult, ResultKind, ResultRef, Transaction, TransactionCounts, Transfer,
    check_record_keys,
};

/// A validated append.
#[derive(Clone, Copy)]
pub struct Append<'a> {
    request: &'a api::AppendRequest,
    request_id: Option<RequestId<'a>>,
}

/// What the key index and the unapplied entries hold for one append.
#[derive(Default)]
pub struct AppendInputs<'a> {
    expired_ids: SmallVec<[ProducerId; 2]>,
    /// Set if the idempotency key is in use.
    pub key_binding: Option<KeyBinding>,
    keys: KeyStates<'a>,
}

/// Why the sequence of a producer's request cannot be logged now.
#[derive(Debug)]
pub enum SequenceConflict<'a> {
    /// The sequence is used.
    Logged(&'a RequestResult),
    /// The sequence is confirmed, or its result may have been forgotten.
    Discarded(api::Error),
    /// `after_sequence` has no outcome.
    Gap(api::Error),
    /// The producer is at its limit.
    Limit(api::Error),
}

/// The balances of an append that applies, or the reason why it does not.
pub struct Evaluation(Result<BalanceUpdates, Refusal>);

impl From<Refusal> for Evaluation {
    fn from(refusal: Refusal) -> Self {
        Self(Err(refusal))
    }
}

impl<'a> Append<'a> {
    /// Prepares the decision of `request`, which must be valid.
    #[inline]
    pub fn new(request: &'a api::AppendRequest) -> Self {
        let request_id = if !request.idempotency_key.is_empty() {
            Some(RequestId::IdempotencyKey(&request.idempotency_key))
        } else if !request.producer_id.is_empty() {
            Some(RequestId::Producer(ProducerTag {
                producer_id: ProducerId::from_name(&request.producer_id),
                sequence: request.sequence,
                confirmed_sequence: request.confirmed_sequence,
            }))
        } else {
            None
        };
        Self { request, request_id }
    }

    /// Returns the producer of the request.
    pub fn get_producer_id(&self) -> Option<ProducerId> {
        match self.request_id? {
            RequestId::Producer(tag) => Some(tag.producer_id),
            RequestId::IdempotencyKey(_) => None,
        }
    }

    /// Returns true if only the key index can tell whether the request's producer is new or has expired.
    #[inline]
    pub fn needs_expiry_lookup(&self, state: &AppliedState) -> bool {
        state.get_expired_producer_count() > 0
            && self.get_producer_id().is_some_and(|producer_id| state.get_producer(producer_id).is_none())
    }

    /// Checks that the sequence of a producer's request is new and may be logged now. The producer has not expired.
    #[inline]
    pub fn check_sequence<'s>(
        &self,
        state: &'s AppliedState,
        limits: &ProducerLimits,
    ) -> Result<(), SequenceConflict<'s>> {
        let Some(producer_id) = self.get_producer_id() else { return Ok(()) };
        let api::AppendRequest { sequence, after_sequence, confirmed_sequence, .. } = *self.request;
        let producer = state.get_producer(producer_id);
        let find_result = |sequence| producer.and_then(|producer| producer.get_result(sequence));
        if let Some(result) = find_result(sequence) {
            return Err(SequenceConflict::Logged(result));
        }
        let confirmed_sequence =
            producer.map_or(0, |producer| producer.get_confirmed_sequence()).max(confirmed_sequence);
        if sequence <= confirmed_sequence {
            let message =
                format!("sequence {sequence} has no stored result: the producer confirmed {confirmed_sequence}");
            return Err(SequenceConflict::Discarded(api::Error::outcome_unknown(ErrorCode::ResultDiscarded, message)));
        }
        if producer.is_none() {
            self.check_attempt_time(state.get_forgotten_attempt_ms()).map_err(SequenceConflict::Discarded)?;
        }
        if after_sequence > confirmed_sequence && find_result(after_sequence).is_none() {
            let message = format!("after_sequence {after_sequence} has no outcome yet");
            return Err(SequenceConflict::Gap(api::Error::not_applied(ErrorCode::SequenceGap, message)));
        }
        let Some(producer) = producer else { return Ok(()) };
        let tag = ProducerTag { producer_id, sequence, confirmed_sequence };
        limits.check_capacity(state, producer, tag).map_err(SequenceConflict::Limit)
    }

    /// Fails if the group may have forgotten a result of the request's producer that the request does not confirm.
    fn check_attempt_time(&self, forgotten_attempt_ms: u64) -> Result<(), api::Error> {
        let api::AppendRequest { sequence, after_sequence, confirmed_sequence, first_attempt_ms, .. } = *self.request;
        // The time says nothing about lower sequences. A request that waits for one of them gets SEQUENCE_GAP.
        let skips_sequences = sequence - 1 > confirmed_sequence && after_sequence <= confirmed_sequence;
        if first_attempt_ms == 0
            || forgotten_attempt_ms == 0
            || (first_attempt_ms > forgotten_attempt_ms && !skips_sequences)
        {
            return Ok(());
        }
        let message = format!(
            "the group has forgotten idle producers, so an unknown one needs a first_attempt_ms above \
             {forgotten_attempt_ms}, and must confirm all lower sequences; use a new producer_id"
        );
        let min_first_attempt_ms = forgotten_attempt_ms.saturating_add(1);
        Err(api::Error { min_first_attempt_ms, ..api::Error::outcome_unknown(ErrorCode::ProducerExpired, message) })
    }

    /// Returns everything that the request must look up in the key index. A blind append needs nothing.
    #[inline]
    pub fn list_queries(&self, includes_producer: bool) -> SmallVec<[IndexQuery<'a>; 3]> {
        let mut queries = SmallVec::new();
        match self.request_id {
            Some(RequestId::IdempotencyKey(key)) => {
                queries.push(IndexQuery::new(IndexKey::Idempotency(key), true));
            }
            Some(RequestId::Producer(tag)) if includes_producer => {
                let query = IndexQuery::new(IndexKey::ExpiredProducer(tag.producer_id), false);
                queries.push(IndexQuery { start_index: LogIndex(self.request.producer_start_index), ..query });
                // Without its marker an expiry only has an unknown outcome, so a lost marker must not fail the lookup.
                let marker_id = tag.producer_id.derive_end_marker(tag.confirmed_sequence);
                let query = IndexQuery::new(IndexKey::ExpiredProducer(marker_id), false);
                queries.push(IndexQuery { start_index: LogIndex(u64::MAX), ..query });
            }
            _ => {}
        }
        for key in self.request.conditions.iter().filter_map(api::Condition::get_key) {
            queries.push(IndexQuery::new(IndexKey::Record(key), false));
        }
        // These come last, so that a key which a condition examines too ends up with its value.
        for record in self.request.records.iter().filter(|record| record.has_balance()) {
            queries.push(IndexQuery::new(IndexKey::Record(&record.key), true));
        }
        queries
    }

    /// Returns the refusal of a request whose producer has expired. Its outcome covers every attempt of the request.
    pub fn get_expiry_error(&self, inputs: &AppendInputs<'_>, group: u32) -> Option<api::Error> {
        let producer_id = self.get_producer_id().filter(|id| inputs.expired_ids.contains(id))?;
        let api::AppendRequest { sequence, confirmed_sequence, .. } = *self.request;
        let marker_id = producer_id.derive_end_marker(confirmed_sequence);
        Some(if sequence > confirmed_sequence && inputs.expired_ids.contains(&marker_id) {
            let message =
                format!("group {group} has expired the producer before sequence {sequence}; use a new producer_id");
            api::Error::not_applied(ErrorCode::ProducerExpired, message)
        } else {
            let message = format!("group {group} has expired the producer and its results; use a new producer_id");
            api::Error::outcome_unknown(ErrorCode::ProducerExpired, message)
        })
    }

    /// Evaluates the conditions and the balance changes, for records that would follow `state`.
    #[inline]
    pub fn evaluate(&self, state: &AppliedState, inputs: AppendInputs<'_>) -> Evaluation {
        let result = check_record_keys(&self.request.records, state.get_ledgers());
        Evaluation(result.and_then(|()| evaluate_append(self.request, state.get_next_offset(), inputs.keys)))
    }

    /// Returns the cause of the request's refusal if the expiry of holds can remove it. The transaction of `transfer` is
    /// discarded.
    pub fn find_hold_conflict(
        &self,
        evaluation: &Evaluation,
        transfer: Option<(&Transfer<'a>, Transaction<'a>)>,
    ) -> Option<HoldConflict<'a>> {
        match &evaluation.0 {
            &Err(Refusal::Overdraft { index, balance, delta, minimum }) => {
                Some(HoldConflict::from_overdraft(&self.request.records[index as usize].key, balance, delta, minimum))
            }
            Err(_) => None,
            Ok(updates) => {
                let (transfer, mut transaction) = transfer?;
                transaction.skip_request_records(&self.request.records, updates.iter().map(|update| update.balance));
                transfer.find_hold_conflict(transaction)
            }
        }
    }

    /// Returns the refusal of a request that has no command: one that cannot be repeated, or one under an idempotency
    /// key that a later attempt may still use.
    pub fn get_unlogged_refusal(&self, evaluation: &Evaluation) -> Option<api::Error> {
        let refusal = *evaluation.0.as_ref().err()?;
        let is_logged = match self.request_id {
            None => false,
            Some(RequestId::IdempotencyKey(_)) => refusal != Refusal::InsufficientCopies,
            Some(RequestId::Producer(_)) => true,
        };
        (!is_logged).then(|| refusal.to_error())
    }

    /// Returns the command that logs `evaluation`, and the reply, without its header, that is due once it has committed.
    #[inline]
    pub fn encode_command(
        &self,
        encoder: &mut CommandEncoder,
        header: CommandHeader<'_>,
        first_offset: u64,
        evaluation: Evaluation,
    ) -> (Bytes, Result<api::AppendReply, api::Error>) {
        match evaluation.0 {
            Ok(updates) => {
                let balances: Vec<i64> = updates.iter().map(|update| update.balance).collect();
                let outcome = encode_balances(&balances);
                let mut header = self.add_result(header, &outcome);
                header.writer = self.request.writer.as_bytes();
                let api::AppendRequest { records, idempotency_key, .. } = self.request;
                let repeats_key =
                    !idempotency_key.is_empty() && records.iter().any(|record| record.key == idempotency_key);
                header.payer = (repeats_key && header.format_version >= StoredVersion::V7).then_some(&[]);
                let command = self.encode_records(encoder, header, first_offset, &updates, (&[], 0));
                (command, Ok(api::AppendReply { first_offset, balances, ..Default::default() }))
            }
            Err(refusal) => self.encode_refusal(encoder, header, refusal),
        }
    }

    /// Like [`Self::encode_command`] for a request with `transfer`, whose records `transaction` adds to the command.
    pub fn encode_transfer<'b>(
        &self,
        encoder: &mut CommandEncoder,
        mut transaction: Transaction<'b>,
        evaluation: Evaluation,
        transfer: &Transfer<'b>,
    ) -> (Bytes, Result<(api::AppendReply, TransactionCounts), api::Error>) {
        let (header, first_offset) = (transaction.header, transaction.get_next_offset());
        transaction.shared_debit = transfer.find_identity(&transaction).filter(|debit| !debit.reference.is_empty());
        let api::AppendRequest { ref records, balance_limit, .. } = *self.request;
        let result = match evaluation.0 {
            Ok(updates) => {
                transaction.skip_request_records(records, updates.iter().map(|update| update.balance));
                transfer.evaluate(&mut transaction, balance_limit).map(|outcome| (outcome, updates))
            }
            // The refusal of the transfer would otherwise show that a hidden balance covers the debit of a record.
            Err(overdraft @ Refusal::Overdraft { .. }) if balance_limit != 0 => {
                transaction.skip_request_records(records, std::iter::repeat(0));
                let refusal = transfer.evaluate(&mut transaction, balance_limit).err();
                Err(refusal.filter(|refusal| refusal.get_payer_minimum().is_none()).unwrap_or(overdraft))
            }
            Err(refusal) => Err(refusal),
        };
        let (transfer_outcome, updates) = match result {
            Ok(result) => result,
            Err(refusal) if header.format_version >= StoredVersion::V7 => {
                let (error, outcome) = (refusal.to_error(), refusal.encode());
                let mut transaction = transaction.restart(header);
                transfer.log_decline(&mut transaction, error.code());
                let writer = self.request.writer.as_bytes();
                let header = CommandHeader { writer, result_kind: ResultKind::Decline, ..transaction.header };
                let (header, records) = (self.add_result(header, &outcome), transaction.get_encoded_records());
                let command = encoder.encode_extended_append(header, first_offset, std::iter::empty(), records);
                return (command, Err(api::Error { logged: true, ..error }));
            }
            Err(refusal) => return self.encode_refusal(encoder, header, refusal),
        };
        let balances: Vec<i64> = updates.iter().map(|update| update.balance).collect();
        let mut outcome = encode_balances(&balances);
        transfer_outcome.encode(&mut outcome);
        let mut header = self.add_result(transaction.header, &outcome);
        header.writer = self.request.writer.as_bytes();
        header.payer = transaction.shared_debit.map(|debit| debit.payer);
        assert_eq!(header.get_shared_debit(), transaction.shared_debit, "the transfer has another idempotency key");
        let command = self.encode_records(encoder, header, first_offset, &updates, transaction.get_encoded_records());
        let mut reply = api::AppendReply { first_offset, balances, ..Default::default() };
        transfer_outcome.fill_reply(&mut reply);
        let counts = transaction.get_counts();
        transaction.release_buffers(encoder);
        (command, Ok((reply, counts)))
    }

    fn encode_refusal<T>(
        &self,
        encoder: &mut CommandEncoder,
        header: CommandHeader<'_>,
        refusal: Refusal,
    ) -> (Bytes, Result<T, api::Error>) {
        let header = CommandHeader { writer: self.request.writer.as_bytes(), ..header };
        let command = encoder.encode_refusal(self.add_result(header, &refusal.encode()));
        (command, Err(api::Error { logged: true, ..refusal.to_error() }))
    }

    /// Returns the command that binds the request's idempotency key to `result` again.
    pub fn encode_renewal(
        &self,
        encoder: &mut CommandEncoder,
        header: CommandHeader<'_>,
        result: &RequestResult,
    ) -> Bytes {
        let request_id = RequestId::IdempotencyKey(&self.request.idempotency_key);
        let renewed_result = ResultRef { request_id, fingerprint: result.fingerprint, outcome: &result.outcome };
        let header = CommandHeader { result: Some(renewed_result), ..header };
        encoder.encode_renewal(header, result.index, result.first_offset)
    }

    fn add_result<'b>(&'b self, header: CommandHeader<'b>, outcome: &'b [u8]) -> CommandHeader<'b> {
        let result = self.request_id.map(|request_id| {
            let fingerprint = Some(Fingerprint::from_request(self.request));
            ResultRef { request_id, fingerprint, outcome }
        });
        let is_producer_timed = header.format_version >= StoredVersion::V5
            && (1..=header.timestamp_ms.saturating_add(MAX_ATTEMPT_LEAD_MS)).contains(&self.request.first_attempt_ms);
        CommandHeader { result, is_producer_timed, ..header }
    }

    /// Encodes the records as they are logged: the value of a balance change is its resulting balance.
    fn encode_records(
        &self,
        encoder: &mut CommandEncoder,
        header: CommandHeader<'_>,
        first_offset: u64,
        updates: &[BalanceUpdate],
        transfer_records: (&[u8], u64),
    ) -> Bytes {
        let mut text_buffers: SmallVec<[_; 2]> = updates.iter().map(|_| itoa::Buffer::new()).collect();
        let mut encoded_headers = Vec::new();
        for record in self.request.records.iter().filter(|record| !record.headers.is_empty()) {
            let mut output = Vec::new();
            put_headers(&mut output, &record.headers);
            encoded_headers.push(output);
        }
        let mut encoded_extensions = Vec::new();
        for update in updates.iter().filter(|update| update.account != Default::default()) {
            let mut output = Vec::new();
            Extension { account: update.account, debit: &[] }.encode(&mut output);
            encoded_extensions.push(output);
        }
        let mut encoded_extensions = encoded_extensions.iter();
        let mut updates =
            updates.iter().zip(&mut text_buffers).map(|(update, buffer)| (update, buffer.format(update.balance)));
        let mut encoded_headers = encoded_headers.iter();
        let records = self.request.records.iter().map(|record| {
            let update = record.has_balance().then(|| updates.next()).flatten();
            let extension = update
                .filter(|(update, _)| update.account != Default::default())
                .and_then(|_| encoded_extensions.next());
            let headers = record.headers.first().and_then(|_| encoded_headers.next());
            RecordRef {
                key: &record.key,
                value: update.map_or(&record.value[..], |(_, text)| text.as_bytes()),
                is_tombstone: record.tombstone,
                expires: record.expires,
                change: update.map(|(update, _)| update.change),
                headers: headers.map_or(&[], Vec::as_slice),
                extension: extension.map_or(&[], Vec::as_slice),
                ..RecordRef::default()
            }
        });
        encoder.encode_extended_append(header, first_offset, records, transfer_records)
    }

    /// Returns the refusal of this request under an ID that another request has used.
    pub fn create_mismatch_error(&self, result: &RequestResult) -> api::Error {
        let name = match self.request_id {
            Some(RequestId::Producer(tag)) => format!("sequence {} of the producer", tag.sequence),
            _ => "idempotency_key".to_owned(),
        };
        let outcome = match result.first_offset {
            Some(offset) => format!("was applied at offset {offset}"),
            None => "was refused".to_owned(),
        };
        let message = format!("{name} belongs to a request with other records or conditions, which {outcome}");
        api::Error::not_applied(ErrorCode::IdempotencyMismatch, message)
    }
}

impl<'a> AppendInputs<'a> {
    /// Combines the `values` that the key index has for `queries` at the applied index with the entries after it.
    pub fn new(
        leader: &mut LeaderState,
        log: &impl LogView,
        queries: &[IndexQuery<'a>],
        mut values: Vec<Option<IndexValue>>,
    ) -> Self {
        let mut inputs = Self::default();
        let trim_point = leader.state.get_trim_point();
        leader.update_values(log, queries, &mut values);
        // The last query of a key is the one that reads its value, and `dedup_by_key` keeps the first.
        for (query, value) in queries.iter().zip(&values).rev() {
            match (query.key, value) {
                (IndexKey::ExpiredProducer(id), value) => inputs.expired_ids.extend(value.as_ref().map(|_| id)),
                (IndexKey::Idempotency(_), Some(IndexValue::Result(binding)))
                    if binding.index >= trim_point.idempotency_start_index =>
                {
                    inputs.key_binding = Some(binding.clone());
                }
                (IndexKey::Idempotency(_) | IndexKey::System(_), _) => {}
                // A trim that is not applied yet has expired the key too.
                (IndexKey::Record(key), Some(IndexValue::Record(record)))
                    if !record.attributes.expires || record.offset >= trim_point.start_offset =>
                {
                    let state =
                        KeyState { account: record.attributes.account, ..KeyState::new(record.offset, &record.value) };
                    inputs.keys.push((key, Some(state)));
                }
                (IndexKey::Record(key), _) => inputs.keys.push((key, None)),
            }
        }
        inputs.keys.sort_by_key(|(key, _)| *key);
        inputs.keys.dedup_by_key(|(key, _)| *key);
        inputs
    }
}

#[cfg(test)]
mod tests {
    use twinlog_core::StoredVersion;

    use super::*;
    use crate::Command;

    #[test]
    fn logged_refusal_has_the_writer_of_its_request() {
        let request =
            api::AppendRequest { writer: "payments".into(), idempotency_key: "order".into(), ..Default::default() };
        let (header, evaluation) = (CommandHeader::new(StoredVersion::V5, 1), Refusal::HoldNotOpen.into());
        let (command, _) = Append::new(&request).encode_command(&mut CommandEncoder::default(), header, 0, evaluation);
        assert_eq!(Command::verify(&command).unwrap().get_header().unwrap().writer, b"payments");
    }
}
