//! The reference model of ledgers, of the rules of accounts, and of the events of payments (X24 to X29).

use bytes::Bytes;
use twinlog_consensus::{Entry, LogIndex};
use twinlog_proto::v1::{
    Account, AccountChange, AccountState, AppendRequest, Credit, ErrorCode, LedgersReply, LedgersRequest, Payment,
    Record, RequestOutcome, ledgers_request::Change, system_record::Row, transfer::Funding,
};
use twinlog_state_machine::{Ledgers, RecordPage, SystemRecord};

use super::GroupModel;
use super::history::{History, LogState};
use super::transfer_model::{SystemKey, get_open_hold};
use crate::{Violation, violation::require};

/// The declared prefixes from one entry on.
pub(crate) struct Declaration {
    index: LogIndex,
    end_offset: u64,
    prefixes: Vec<Bytes>,
}

pub(super) fn find_ledger<'a>(prefixes: &'a [Bytes], key: &[u8]) -> Option<&'a Bytes> {
    prefixes.iter().find(|prefix| key.starts_with(prefix))
}

pub(super) fn get_account(record: &Record) -> Account {
    record.account.as_deref().copied().unwrap_or_default()
}

/// Returns the `account` of the record that applies `change` to the key whose record is `latest`.
pub(super) fn change_account(
    latest: Option<&Record>,
    change: &AccountChange,
) -> Result<Option<Box<Account>>, ErrorCode> {
    let mut account = match (latest, change.create) {
        (None, true) => Account { minimum: Some(0), ..Account::default() },
        (Some(latest), false) => get_account(latest),
        (None, false) => return Err(ErrorCode::AccountNotFound),
        (Some(_), true) => return Err(ErrorCode::AccountExists),
    };
    if change.state() == AccountState::Closed
        && latest.is_some_and(|latest| latest.parse_balance() != Some(0) || account.held > 0)
    {
        return Err(ErrorCode::AccountNotEmpty);
    }
    account.state = change.state.unwrap_or(account.state);
    account.minimum = change.minimum.or(account.minimum);
    Ok((account != Account::default()).then(|| account.into()))
}

pub(super) fn is_counted_hold(record: &twinlog_state_machine::Record) -> bool {
    let row = record.attributes.is_system.then(|| SystemRecord::parse(&record.key, &record.value, record.is_tombstone));
    matches!(row, Some(Ok(SystemRecord::Hold { hold, .. })) if hold.credit.is_in_ledger)
}

/// Returns the event that readers get for `entry`, and the offset of its record.
pub(crate) fn read_payment(entry: &Entry) -> Option<(u64, Box<Payment>)> {
    let mut page = RecordPage::new(0);
    page.add_entry(entry, usize::MAX, |_, _| true);
    page.iterate_payments().next()
}

impl History {
    pub(super) fn record_declaration(&mut self, index: LogIndex, ledgers: &Ledgers) -> Result<(), Violation> {
        let (version, expected) = (ledgers.get_version(), self.declarations.len() as u64 + 1);
        require!(
            version == expected,
            RequestOutcome,
            "entry {index} has the ledger version {version}, expected {expected}"
        );
        let prefixes = ledgers.iterate_prefixes().map(Bytes::copy_from_slice).collect();
        self.declarations.push(Declaration { index, end_offset: self.get_end_offset(), prefixes });
        Ok(())
    }

    /// Returns the version of the ledgers with which the record at `offset` was logged, or would be.
    pub fn get_ledger_version(&self, offset: u64) -> usize {
        self.declarations.partition_point(|declaration| declaration.end_offset <= offset)
    }

    pub fn get_prefixes(&self, version: usize) -> &[Bytes] {
        version.checked_sub(1).map_or(&[], |index| &self.declarations[index].prefixes)
    }

    /// Returns the event that the transfer of `request` has if it is logged in `state`, with `decline` or else applied.
    pub(super) fn create_payment(
        &self,
        request: &AppendRequest,
        state: LogState,
        decline: ErrorCode,
    ) -> Option<Box<Payment>> {
        let transfer = request.transfer.as_ref()?;
        let (payer, hold_id) = match transfer.funding.as_ref()? {
            Funding::Payer(payer) => (payer.key.clone(), Bytes::new()),
            Funding::HoldId(id) => {
                let record = self.ledger.find_record(&self.records, &SystemKey::Hold(id.clone()), state.end_offset);
                (record.and_then(get_open_hold).map(|hold| hold.key.clone()).unwrap_or_default(), id.clone())
            }
        };
        let new_hold = transfer.new_hold.clone().unwrap_or_default();
        Some(Box::new(Payment {
            reference: request.idempotency_key.clone(),
            payer,
            amount: transfer.compute_debit() as u64 - new_hold.amount,
            credits: transfer
                .credits
                .iter()
                .map(|credit| Credit { require_existing: false, ..credit.clone() })
                .collect(),
            hold_id,
            new_hold_id: new_hold.id,
            new_hold_amount: new_hold.amount,
            decline: decline.into(),
        }))
    }

    /// Returns the offset of the record that must carry the event of the applied transfer with `records`.
    pub(super) fn find_payment_offset(request: &AppendRequest, records: &[Record]) -> Option<u64> {
        let closed_hold = records.iter().find(|record| matches!(record.get_system_row(), Some(Row::ClosedHold(_))));
        closed_hold.or(records.get(request.records.len())).map(|record| record.offset)
    }

    /// Requires that the `held` of each account at the end of the log is the sum of its holds from within the ledger.
    pub(super) fn check_held_amounts(&self) -> Result<(), Violation> {
        // A write outside a ledger resets it.
        if self.declarations.windows(2).any(|pair| pair[1].prefixes.len() < pair[0].prefixes.len()) {
            return Ok(());
        }
        let is_open = |record: &&Record| self.is_latest_record(record, u64::MAX);
        let holds = self.ledger.counted_holds.iter().map(|offset| &self.records[*offset as usize]).filter(is_open);
        let holds = Vec::from_iter(holds.filter_map(get_open_hold));
        self.list_keys().filter_map(|key| self.find_latest_record(key, u64::MAX)).try_for_each(|record| {
            let expected: u64 = holds.iter().filter(|hold| hold.key == record.key).map(|hold| hold.amount).sum();
            require!(get_account(record).held == expected, Conservation, "the holds of {record:?} have {expected}");
            Ok(())
        })
    }

    /// Returns whether a reader may get `records` from `offset` on.
    pub fn has_records_at(&self, offset: u64, records: &[Record]) -> bool {
        let add_payment =
            |record: &Record| Record { payment: self.payments.get(&record.offset).cloned(), ..record.clone() };
        let committed = self.records.get(offset as usize..offset as usize + records.len());
        committed.is_some_and(|committed| committed.iter().map(add_payment).eq(records.iter().cloned()))
    }

    /// Requires that `outcome` is the result of an entry that has bound `key`, or that the key was unbound at some time
    /// since the call arrived with `bounds`.
    pub(super) fn check_outcome(
        &self,
        key: &[u8],
        bounds: super::idempotency::KeyBounds,
        outcome: RequestOutcome,
    ) -> Result<(), Violation> {
        let outcomes = self.idempotency_keys.list_possible_outcomes(key, bounds);
        require!(outcomes.contains(&outcome), Linearizability, "the outcome of {key:?} is one of {outcomes:?}");
        Ok(())
    }
}

impl GroupModel {
    /// `min_version` is that of the committed ledgers when the call arrived.
    pub(super) fn check_ledgers_reply(
        &self,
        history: &History,
        request: &LedgersRequest,
        reply: &LedgersReply,
        min_version: usize,
    ) -> Result<(), Violation> {
        let (version, versions) = (reply.version as usize, min_version..=history.declarations.len());
        require!(versions.contains(&version), Linearizability, "version is outside {versions:?}");
        let prefixes = history.get_prefixes(version);
        require!(reply.prefixes == prefixes, Linearizability, "that version has the prefixes {prefixes:?}");
        let has_effect = match &request.change {
            None => return Ok(()),
            Some(Change::Add(prefix)) => prefixes.contains(prefix),
            Some(Change::Remove(prefix)) => !prefixes.contains(prefix),
        };
        require!(has_effect, RequestOutcome, "the change has no effect");
        let declaration = version.checked_sub(1).map(|index| &history.declarations[index]);
        let is_final = declaration.is_none_or(|declaration| self.has_two_copies(history, declaration.index.0 as usize));
        require!(is_final, Durability, "the change has one copy");
        Ok(())
    }
}
