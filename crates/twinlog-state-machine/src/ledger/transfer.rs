//! Decides the transfer of an append: its debit, its credits and its holds (X2, X17, X18).

use smallvec::SmallVec;
use twinlog_consensus::{Generation, Term};
use twinlog_core::{StoredVersion, put_signed_varint};
use twinlog_proto::v1::{self as api, CreditState, transfer::Funding};

use super::delivery::get_credit_state;
use super::rows::Rows;
use super::transaction::Transaction;
use crate::payment::encode_decline;
use crate::{CreditOrigin, CreditRef, DebitRef, HoldConflict, LedgerState, RecordRef, Refusal, RowKey, SystemRecord};

/// A validated transfer out of `group`.
pub struct Transfer<'a> {
    group: u32,
    generation: u64,
    term: u64,
    request: &'a api::Transfer,
    /// The idempotency key.
    reference: &'a [u8],
    /// The group of each credit.
    destination_groups: SmallVec<[u32; 8]>,
}

/// What the reply to a transfer reports.
#[derive(Default)]
pub(crate) struct StateSyncOutcome {
    payer_balance: Option<i64>,
    /// The sequence of each credit, and its state when the transfer was logged.
    credits: SmallVec<[(u64, CreditState); 2]>,
}

impl StateSyncOutcome {
    /// Appends the outcome to the balances of the request's records.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let credits = self.credits.iter().map(|(sequence, state)| sequence.cast_signed() << 2 | *state as i64);
        self.payer_balance.into_iter().chain(credits).for_each(|value| put_signed_varint(output, value));
    }

    pub fn fill_reply(&self, reply: &mut api::AppendReply) {
        reply.payer_balance = self.payer_balance;
        reply.credit_sequences = self.credits.iter().map(|(sequence, _)| *sequence).collect();
        reply.credit_states = self.credits.iter().map(|(_, state)| (*state).into()).collect();
    }
}

impl<'a> Transfer<'a> {
    /// `request` must be valid for `metadata`.
    pub fn new(
        group: u32,
        (generation, term): (Generation, Term),
        (request, reference): (&'a api::Transfer, &'a [u8]),
        metadata: &api::ClusterMetadata,
    ) -> Self {
        let resolve_group = |credit: &api::Credit| credit.resolve_group(metadata).expect("a valid credit has a group");
        let destination_groups = request.credits.iter().map(resolve_group).collect();
        Self { group, generation: generation.0, term: term.0, request, reference, destination_groups }
    }

    /// Iterates over the index and the group of each credit for another group.
    pub fn iterate_remote_credits(&self) -> impl Iterator<Item = (u32, u32)> + Clone {
        (0..).zip(self.destination_groups.iter().copied()).filter(|(_, group)| *group != self.group)
    }

    /// Visits the keys that the decision needs, as far as `rows` show them.
    pub fn visit_keys(&self, rows: &Rows, mut visit: impl FnMut(RowKey)) {
        match &self.request.funding {
            Some(Funding::Payer(payer)) => visit(RowKey::for_balance(&payer.key)),
            Some(Funding::HoldId(hold_id)) => {
                visit(RowKey::for_hold(hold_id));
                // The refund of a whole rejected credit must not read its key, which may be lost.
                let hold = rows.find_hold(hold_id).filter(|(_, hold)| {
                    hold.deadline_ms > 0 || hold.credit.amount > self.compute_debit() || self.request.new_hold.is_some()
                });
                hold.into_iter().for_each(|(_, hold)| visit(RowKey::for_balance(hold.credit.key)));
            }
            None => {}
        }
        self.request.new_hold.iter().for_each(|hold| visit(RowKey::for_hold(&hold.id)));
        for (credit, group) in self.request.credits.iter().zip(&self.destination_groups) {
            if *group == self.group {
                visit(RowKey::for_balance(&credit.key));
            }
        }
    }

    /// Returns the ID of the transfer's hold if that is still open although its timer should have ended it.
    pub fn find_overdue_hold(&self, transaction: &Transaction<'_>) -> Option<&'a [u8]> {
        let Some(Funding::HoldId(hold_id)) = &self.request.funding else { return None };
        let hold = transaction.shift_deadline(transaction.rows.find_hold(hold_id)?);
        hold.has_expired(transaction.hold_time_ms).then_some(&hold_id[..])
    }

    /// Fails if the transfer's hold belongs to a key outside its `hold_key_prefixes`.
    pub fn check_hold_key(&self, rows: &Rows) -> Result<(), api::Error> {
        if let Some(Funding::HoldId(hold_id)) = &self.request.funding
            && !self.may_end_hold(rows, hold_id)
        {
            let message = "the caller has no grant of transfer-out for the key of transfer.hold_id";
            return Err(api::Error::not_applied(api::ErrorCode::PermissionDenied, message));
        }
        Ok(())
    }

    fn may_end_hold(&self, rows: &Rows, hold_id: &[u8]) -> bool {
        let prefixes = &self.request.hold_key_prefixes;
        prefixes.is_empty()
            || rows
                .find_hold(hold_id)
                .is_none_or(|(_, hold)| prefixes.iter().any(|prefix| hold.credit.key.starts_with(prefix)))
    }

    fn compute_debit(&self) -> i64 {
        i64::try_from(self.request.compute_debit()).expect("a valid debit fits into a balance")
    }

    /// Adds the records of the transfer to `transaction`, which is useless after a refusal.
    pub(crate) fn evaluate(
        &self,
        transaction: &mut Transaction<'_>,
        balance_limit: u64,
    ) -> Result<StateSyncOutcome, Refusal> {
        let (rows, debit) = (transaction.rows, self.compute_debit());
        let funding = self.request.funding.as_ref().expect("a valid transfer has a funding");
        if let Some(api::NewHold { id, .. }) = &self.request.new_hold
            && rows.find_hold(id).is_some()
            && !matches!(funding, Funding::HoldId(hold_id) if hold_id == id)
        {
            return Err(Refusal::HoldExists);
        }
        let mut outcome = StateSyncOutcome::default();
        let (source, is_in_ledger) = match funding {
            Funding::Payer(payer) => {
                let is_in_ledger = transaction.find_ledger(&payer.key, &self.request.credits)?.is_some();
                let source = CreditRef { key: &payer.key, is_in_ledger, ..CreditRef::default() };
                self.count_new_hold(transaction, source);
                outcome.payer_balance = Some(debit_payer(transaction, (source, payer.minimum), debit, balance_limit)?);
                (source, is_in_ledger)
            }
            Funding::HoldId(hold_id) => {
                let row = rows.find_hold(hold_id).map(|row| transaction.log_shifted_deadline(hold_id, row));
                let row = row.filter(|(_, hold)| !hold.has_expired(transaction.hold_time_ms));
                let row @ (_, hold) = row.ok_or(Refusal::HoldNotOpen)?;
                let is_in_ledger = transaction.find_ledger(hold.credit.key, &self.request.credits)?.is_some();
                if is_in_ledger {
                    transaction.check_hold_account(hold, self.request)?;
                }
                // A rejected credit logs no record of its account, which could show the new hold.
                let source = CreditRef { is_in_ledger: is_in_ledger && hold.deadline_ms > 0, ..hold.credit };
                self.count_new_hold(transaction, source);
                if debit <= hold.credit.amount {
                    transaction.close_hold(hold_id, row, debit);
                } else if self.request.top_up && hold.deadline_ms > 0 {
                    transaction.end_hold(hold_id, row);
                    debit_payer(transaction, (source, 0), debit - hold.credit.amount, balance_limit)?;
                } else {
                    return Err(Refusal::HoldExceeded);
                }
                (source, is_in_ledger)
            }
        };
        if let Some(new_hold) = &self.request.new_hold {
            transaction.open_hold(source, new_hold);
        }
        // It has the debit, and then the headers of one credit.
        let mut buffer = Vec::with_capacity(128);
        self.find_identity(transaction).inspect(|identity| identity.encode(&mut buffer));
        let debit_bytes = buffer.len();
        for (credit, &destination_group) in self.request.credits.iter().zip(&self.destination_groups) {
            let mut credit = CreditRef { is_in_ledger, ..CreditRef::from_request(credit, &mut buffer, debit_bytes) };
            if destination_group == self.group || transaction.header.format_version >= StoredVersion::V6 {
                credit.balance_limit = balance_limit;
            }
            let origin = transaction.get_local_origin();
            let state = if destination_group != self.group {
                let (generation, term, debit) = (self.generation, self.term, std::mem::take(&mut credit.debit));
                let record = SystemRecord::Outbox { destination_group, generation, term, credit };
                transaction.add_system_record_with(record, RecordRef { debit, ..RecordRef::default() });
                transaction.counts.sent_credits += 1;
                CreditState::Pending
            } else if transaction.apply_credit(credit, Some(origin), self.generation) {
                CreditState::Applied
            } else {
                CreditState::Rejected
            };
            outcome.credits.push((origin.sequence, state));
        }
        Ok(outcome)
    }

    /// Returns the debit that the credits carry from version 7.
    pub(crate) fn find_identity<'b>(&self, transaction: &Transaction<'b>) -> Option<DebitRef<'b>>
    where
        'a: 'b,
    {
        let payer = match self.request.funding.as_ref()? {
            Funding::Payer(payer) => &payer.key[..],
            Funding::HoldId(hold_id) => {
                // The amount of a rejected credit was never in its hold's account, to which the refund of a rejected
                // refund would otherwise go.
                let hold = transaction.rows.find_hold(hold_id).map(|(_, hold)| hold);
                let hold = hold.filter(|hold| hold.deadline_ms > 0 && hold.credit.debit.is_empty());
                hold.map_or(&[][..], |hold| hold.credit.key)
            }
        };
        let debit = DebitRef { timestamp_ms: transaction.header.timestamp_ms, payer, reference: self.reference };
        (transaction.header.format_version >= StoredVersion::V7).then_some(debit)
    }

    /// Adds the new hold to what the account of `source` holds, if that is in a ledger.
    fn count_new_hold(&self, transaction: &mut Transaction<'_>, source: CreditRef<'_>) {
        if let Some(new_hold) = self.request.new_hold.as_ref().filter(|_| source.is_in_ledger) {
            transaction.change_held_amount(source.key, new_hold.amount.cast_signed());
        }
    }

    /// Adds the record that tells readers of the refusal with `code` to the empty `transaction` (X29).
    pub(crate) fn log_decline(&self, transaction: &mut Transaction<'_>, code: api::ErrorCode) {
        let payer = match &self.request.funding {
            Some(Funding::Payer(payer)) => &payer.key,
            Some(Funding::HoldId(id)) => transaction.rows.find_hold(id).map_or(&[][..], |(_, hold)| hold.credit.key),
            None => &[],
        };
        let payment = encode_decline(self.request, &self.destination_groups, payer, code);
        transaction.add_system_record(SystemRecord::Decline { payment: &payment });
    }

    /// Evaluates the transfer, and returns the cause of its refusal if the expiry of holds can remove that.
    pub(crate) fn find_hold_conflict(&self, mut transaction: Transaction<'a>) -> Option<HoldConflict<'a>> {
        match (self.evaluate(&mut transaction, 0).err()?, &self.request.funding) {
            (Refusal::HoldExists, _) => {
                let hold_id = &self.request.new_hold.as_ref()?.id;
                self.may_end_hold(transaction.rows, hold_id).then_some(HoldConflict::HoldId(hold_id))
            }
            (refusal, Some(Funding::Payer(api::Payer { key, .. }))) => {
                let minimum = refusal.get_payer_minimum()?;
                Some(HoldConflict::from_overdraft(key, transaction.get_balance(key)?, -self.compute_debit(), minimum))
            }
            (refusal, Some(Funding::HoldId(hold_id))) => {
                let (minimum, CreditRef { key, amount, .. }) =
                    (refusal.get_payer_minimum()?, transaction.rows.find_hold(hold_id)?.1.credit);
                Some(HoldConflict::from_overdraft(
                    key,
                    transaction.get_balance(key)?,
                    amount - self.compute_debit(),
                    minimum,
                ))
            }
            (_, None) => None,
        }
    }

    /// Moves the outcome of the transfer from the `balances` of a restored reply to its own fields.
    fn split_outcome(&self, reply: &mut api::AppendReply) {
        let values = reply.balances.split_off(reply.balances.len().saturating_sub(self.request.credits.len()));
        let decode_credit =
            |value: i64| ((value >> 2).cast_unsigned(), CreditState::try_from((value & 3) as i32).unwrap_or_default());
        let has_payer = matches!(self.request.funding, Some(Funding::Payer(_)));
        let payer_balance = if has_payer { reply.balances.pop() } else { None };
        StateSyncOutcome { payer_balance, credits: values.into_iter().map(decode_credit).collect() }.fill_reply(reply);
    }

    /// Completes the reply to a repeat, with the states of the credits that have left the outbox (X8). Visits the keys
    /// that `rows` lack for that.
    pub fn restore_outcome(
        &self,
        reply: &mut api::AppendReply,
        ledger: &LedgerState,
        rows: &Rows,
        mut visit_missing_key: impl FnMut(RowKey),
    ) {
        self.split_outcome(reply);
        for (state, &sequence) in reply.credit_states.iter_mut().zip(&reply.credit_sequences) {
            if *state != CreditState::Pending as i32 || ledger.find_credit(sequence).is_some() {
                continue;
            }
            let key = RowKey::for_rejection(CreditOrigin { source_group: self.group, sequence }, 0);
            if !rows.contains_key(&key) {
                visit_missing_key(key);
            } else {
                *state = get_credit_state(rows.find_rejection(&key)).into();
            }
        }
    }
}

/// Debits the key of `source`, for which the caller has asked for `minimum`.
fn debit_payer(
    transaction: &mut Transaction<'_>,
    (source, minimum): (CreditRef<'_>, i64),
    debit: i64,
    balance_limit: u64,
) -> Result<i64, Refusal> {
    let account_minimum = if source.is_in_ledger { transaction.check_payer(source.key, minimum)? } else { None };
    let change = api::BalanceChange { delta: -debit, minimum: account_minimum.or(Some(minimum)) };
    let overdraft = match account_minimum {
        Some(minimum) => Refusal::AccountOverdraft { minimum },
        None => Refusal::PayerOverdraft { minimum },
    };
    let result = transaction.change_balance(RecordRef { key: source.key, ..RecordRef::default() }, change);
    result.map_err(|refusal| match refusal {
        Refusal::Overdraft { .. } => overdraft,
        // The choice between the two would test a hidden balance.
        Refusal::BalanceOverflow { .. } if balance_limit != 0 => overdraft,
        Refusal::BalanceOverflow { .. } => Refusal::PayerOverflow,
        _ => Refusal::PayerNotABalance,
    })
}
