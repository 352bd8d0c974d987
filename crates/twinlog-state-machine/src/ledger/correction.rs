//! Makes the destination of a channel agree with its source after a loss of entries with two copies (X11).

use twinlog_proto::limits::MAX_KEY_BYTES;
use twinlog_proto::v1::{self as api, ErrorCode};

use super::transaction::Transaction;
use crate::{ChannelPosition, CreditOrigin, CreditRef, DebitRef, RecordRef, RowKey, SystemRecord};

/// Ends the key that takes a reversal instead of the credit's own key.
const SUSPENSE_SUFFIX: &str = "/suspense";

/// A validated correction.
pub struct Correction<'a> {
    request: &'a api::ChannelCorrection,
    pub(super) source_group: u32,
    pub(super) position: ChannelPosition,
    /// Replaces [`SUSPENSE_SUFFIX`] if that key cannot take a reversal. Any name with `write` can put a value there, but
    /// cannot predict this one.
    fallback_suffix: String,
}

impl<'a> Correction<'a> {
    pub fn new(request: &'a api::ChannelCorrection) -> Self {
        let api::ChannelPosition { group, sequence, generation, term } = request.position.unwrap_or_default();
        let fallback_suffix = format!("{SUSPENSE_SUFFIX}/{:016x}", hash_request(request) as u64);
        Self { request, source_group: group, position: ChannelPosition { sequence, generation, term }, fallback_suffix }
    }

    /// Returns a hash of the whole request.
    pub fn compute_fingerprint(&self) -> u128 {
        hash_request(self.request)
    }

    /// Fails after a further forced recovery of the source. That may have lost the debits of the plan, and its own repair
    /// may have ended already.
    pub fn check_source_generation(&self, metadata: &api::ClusterMetadata) -> Result<(), api::Error> {
        let (source_group, expected) = (self.source_group, self.request.source_generation);
        let generation = metadata.get_generation(source_group);
        if generation > expected {
            let message = format!("source group {source_group} is in generation {generation}, expected {expected}");
            return Err(api::Error::not_applied(ErrorCode::ConditionFailed, message));
        }
        Ok(())
    }

    /// Visits the keys that the correction needs.
    pub fn visit_keys(&self, mut visit: impl FnMut(RowKey)) {
        visit(RowKey::for_received_position(self.source_group));
        for reversal in &self.request.reversals {
            let key = &get_credit(reversal.credit.as_ref()).key;
            visit(if reversal.hold_id.is_empty() {
                RowKey::for_balance(key)
            } else {
                RowKey::for_hold(&reversal.hold_id)
            });
            self.list_suspense_keys(key).iter().for_each(|key| visit(RowKey::for_balance(key)));
        }
        for replay in &self.request.replays {
            visit(RowKey::for_balance(&get_credit(replay.credit.as_ref()).key));
            visit(RowKey::for_rejected_hold(self.create_origin(replay.sequence)));
        }
    }

    /// Returns the keys that can take a reversal instead of `key`, in the order of preference. They keep its prefix, so
    /// that the trial balance of a currency has them.
    fn list_suspense_keys(&self, key: &[u8]) -> [Vec<u8>; 2] {
        [SUSPENSE_SUFFIX, &self.fallback_suffix]
            .map(|suffix| [&key[..key.len().min(MAX_KEY_BYTES - suffix.len())], suffix.as_bytes()].concat())
    }

    fn create_origin(&self, sequence: u64) -> CreditOrigin {
        CreditOrigin { source_group: self.source_group, sequence }
    }

    /// Adds the reversals and the replays to `transaction`, and returns the new bound of the credits that are in doubt,
    /// and how many replays the previous bound has turned into holds.
    pub(super) fn log_credits(&self, transaction: &mut Transaction<'_>) -> Result<(Option<u64>, u32), api::Error> {
        let row = transaction.rows.find_record(&RowKey::for_received_position(self.source_group));
        let (offset, expected_offset) = (row.map(|(offset, _)| offset), self.request.received_offset);
        if offset != expected_offset {
            let source_group = self.source_group;
            let message = format!(
                "the channel from group {source_group} has received_offset {offset:?}, expected {expected_offset:?}"
            );
            return Err(api::Error::not_applied(ErrorCode::ConditionFailed, message));
        }
        let previous_bound = match row {
            Some((_, SystemRecord::Received { in_doubt_until, .. })) => in_doubt_until,
            _ => None,
        };
        let bound = self.request.in_doubt.then(|| transaction.header.get_logical_time()).or(previous_bound);
        transaction.raise_logical_time(self.request.logical_time);
        transaction.bypasses_rules = true;
        self.request.reversals.iter().try_for_each(|reversal| self.reverse_credit(transaction, reversal))?;
        let (mut logical_times, mut in_doubt_count) = (self.request.replay_logical_times.iter().copied(), 0);
        for &api::OutboxCredit { sequence, generation, term, ref credit, ref debit } in &self.request.replays {
            let (position, mut body) = (ChannelPosition { sequence, generation, term }, Vec::new());
            let credit = convert_credit(credit.as_ref(), debit.as_deref(), &mut body);
            // The lost outcome may have been such a hold, and a trimmed record may have applied the credit before.
            let is_in_doubt = Some(logical_times.next().unwrap_or(0)) <= previous_bound;
            in_doubt_count += u32::from(is_in_doubt);
            transaction.log_outcome(self.create_origin(sequence), (position, credit), is_in_doubt);
        }
        Ok((bound, in_doubt_count))
    }

    /// Takes the amount from the credit's hold or account. If the hold is closed, or the account is closed or cannot take
    /// the change, it comes from the suspense key.
    fn reverse_credit(
        &self,
        transaction: &mut Transaction<'_>,
        reversal: &api::CreditReversal,
    ) -> Result<(), api::Error> {
        let (rows, origin, mut body) = (transaction.rows, Some(self.create_origin(reversal.sequence)), Vec::new());
        let credit = convert_credit(reversal.credit.as_ref(), reversal.debit.as_deref(), &mut body);
        if let Some(row) = rows.find_hold(&reversal.hold_id).filter(|(offset, _)| *offset == reversal.offset) {
            transaction.delete_hold(&reversal.hold_id, row, origin);
            return Ok(());
        }
        let is_in_account = reversal.hold_id.is_empty() && transaction.has_key(credit.key);
        let mut subtract_amount = |key: &[u8]| {
            let record = RecordRef { key, headers: credit.headers, origin, ..RecordRef::default() };
            let change = api::BalanceChange { delta: -credit.amount, minimum: None };
            transaction.change_limited_balance((record, credit.debit), change, credit.balance_limit).map(drop)
        };
        if is_in_account && subtract_amount(credit.key).is_ok() {
            return Ok(());
        }
        let [suspense_key, fallback_key] = self.list_suspense_keys(credit.key);
        subtract_amount(&suspense_key).or_else(|_| subtract_amount(&fallback_key)).map_err(|refusal| {
            let offset = reversal.offset;
            let message = format!("the suspense key of the credit at offset {offset} cannot take its reversal");
            api::Error { message, ..refusal.to_error() }
        })
    }
}

fn get_credit(credit: Option<&api::Credit>) -> &api::Credit {
    credit.expect("a valid correction has each credit")
}

fn convert_credit<'a>(
    credit: Option<&'a api::Credit>,
    debit: Option<&api::Debit>,
    body: &'a mut Vec<u8>,
) -> CreditRef<'a> {
    debit.inspect(|debit| DebitRef::from_api_debit(debit).encode(body));
    let debit_bytes = body.len();
    CreditRef::from_request(get_credit(credit), body, debit_bytes)
}

fn hash_request(request: &api::ChannelCorrection) -> u128 {
    xxhash_rust::xxh3::xxh3_128(&prost::Message::encode_to_vec(request))
}
