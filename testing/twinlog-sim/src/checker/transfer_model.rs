//! The reference model of the transfers and holds in one history.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use twinlog_proto::v1::{
    AccountState, AppendRequest, Credit, Debit, ErrorCode, Hold, OutboxCredit, Record, SystemRecord,
    system_record::Row, transfer::Funding,
};

use super::accounts::{find_ledger, get_account};

/// The key of a system record that a client can read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SystemKey {
    Hold(Bytes),
    Received(u32),
    Settled(u32),
}

impl SystemKey {
    pub fn from_record(record: &Record) -> Option<Self> {
        match record.get_system_row()? {
            Row::Hold(hold) | Row::ClosedHold(hold) | Row::ExpiredHold(hold) => Some(Self::Hold(hold.id.clone())),
            Row::Received(position) => Some(Self::Received(position.group)),
            Row::Settled(settlement) => Some(Self::Settled(settlement.position?.group)),
            Row::Outbox(_) | Row::DebitCopy(_) => None,
        }
    }
}

/// The offsets of a history's records of transfers, each list in ascending order.
#[derive(Default)]
pub(crate) struct LedgerIndex {
    offsets_by_key: BTreeMap<SystemKey, Vec<u64>>,
    /// The outbox records, by destination.
    pub debits: BTreeMap<u32, Vec<u64>>,
    /// The records that apply or reject a credit, by its source.
    pub outcomes: BTreeMap<u32, Vec<u64>>,
    /// The offset of the record that reverses an outcome, by that of the outcome.
    pub reversals: BTreeMap<u64, u64>,
    /// The offsets of the records of the holds that the `held` of their accounts includes.
    pub counted_holds: BTreeSet<u64>,
    /// The timestamps that a step back has left ahead of the group time. Holds then expire by an earlier time.
    pub future_timestamps_ms: BTreeSet<u64>,
    /// The next offset, the timestamp and the step of each time mark that has a clock reading.
    pub clock_steps: Vec<(u64, u64, i64)>,
}

impl LedgerIndex {
    pub fn add_record(&mut self, record: &Record) {
        if let Some(key) = SystemKey::from_record(record) {
            self.offsets_by_key.entry(key).or_default().push(record.offset);
        }
        if let Some(credit) = get_debited_credit(record) {
            self.debits.entry(credit.group()).or_default().push(record.offset);
        }
        if let Some(source_group) = record.source_group {
            let outcomes = self.outcomes.entry(source_group).or_default();
            if !is_reversal(record) {
                outcomes.push(record.offset);
            } else if let Some(offset) = outcomes.iter().rfind(|offset| !self.reversals.contains_key(offset)) {
                self.reversals.insert(*offset, record.offset);
            }
        }
    }

    /// Returns the latest of `records` with `key` below `end_offset`, unless that closes a hold.
    pub fn find_record<'a>(&self, records: &'a [Record], key: &SystemKey, end_offset: u64) -> Option<&'a Record> {
        let offset = self.offsets_by_key.get(key)?.iter().rfind(|offset| **offset < end_offset)?;
        Some(&records[*offset as usize])
            .filter(|record| matches!(record.get_system_row(), Some(Row::Hold(_) | Row::Received(_) | Row::Settled(_))))
    }

    /// Returns the deadline of the hold in `record` for an entry at `timestamp_ms`, after the steps between the two.
    pub fn compute_deadline_ms(&self, record: &Record, timestamp_ms: u64) -> u64 {
        let steps =
            self.clock_steps.iter().filter(|(offset, mark_ms, _)| *offset > record.offset && *mark_ms <= timestamp_ms);
        let deadline_ms = get_open_hold(record).map_or(0, |hold| hold.deadline_ms);
        if deadline_ms == 0 { 0 } else { deadline_ms.saturating_add_signed(steps.map(|step| step.2).sum()).max(1) }
    }

    pub fn list_open_holds<'a>(&self, records: &'a [Record], end_offset: u64) -> Vec<&'a Hold> {
        let latest_records = self.offsets_by_key.keys().filter_map(|key| self.find_record(records, key, end_offset));
        latest_records.filter_map(get_open_hold).collect()
    }
}

pub(crate) fn is_reversal(record: &Record) -> bool {
    record.source_group.is_some()
        && (record.delta.is_some_and(|delta| delta < 0) || matches!(record.get_system_row(), Some(Row::ClosedHold(_))))
}

pub(crate) fn get_debited_credit(record: &Record) -> Option<&Credit> {
    if let Row::Outbox(outbox) = record.get_system_row()? { outbox.credit.as_ref() } else { None }
}

/// Returns whether `record` debits, applies, rejects or reverses a credit.
pub(crate) fn is_credit(record: &Record) -> bool {
    record.source_group.is_some() || get_debited_credit(record).is_some()
}

pub(crate) fn get_debit(record: &Record) -> Option<&Debit> {
    match record.get_system_row() {
        Some(Row::Outbox(outbox)) => outbox.debit.as_deref(),
        Some(Row::Hold(hold) | Row::ClosedHold(hold)) => hold.debit.as_deref(),
        _ => record.debit.as_deref(),
    }
}

pub(crate) fn get_open_hold(record: &Record) -> Option<&Hold> {
    if let Row::Hold(hold) = record.get_system_row()? { Some(hold) } else { None }
}

/// Builds the records that an append must have, without their times and `last_in_append`.
pub(crate) struct ExpectedRecords<'a> {
    pub group: u32,
    pub first_offset: u64,
    /// The generation and the term of the entry.
    pub leadership: (u64, u64),
    /// Those of the declared ledgers.
    pub prefixes: &'a [Bytes],
    /// Returns the latest record of a key before the append.
    pub find_earlier_record: &'a dyn Fn(&[u8]) -> Option<Record>,
    pub records: Vec<Record>,
    /// The account whose next record has another `held`, and the change.
    pub held_change: Option<(Bytes, i64)>,
}

impl ExpectedRecords<'_> {
    fn get_next_offset(&self) -> u64 {
        self.first_offset + self.records.len() as u64
    }

    fn add_record(&mut self, record: Record) {
        self.records.push(Record { offset: self.get_next_offset(), ..record });
    }

    fn add_row(&mut self, row: Option<Row>, record: Record) {
        self.add_record(Record { system: Some(Box::new(SystemRecord { row })), ..record });
    }

    fn find_latest_record(&self, key: &[u8]) -> Option<Record> {
        let record = self.records.iter().rfind(|record| record.key == key).cloned();
        record.or_else(|| (self.find_earlier_record)(key)).filter(|record| !record.tombstone)
    }

    /// Adds `delta` to the balance of the key of `record`, and returns the result.
    fn change_balance(&mut self, record: Record, delta: i64) -> i64 {
        let previous = self.find_latest_record(&record.key);
        let balance = previous.as_ref().and_then(Record::parse_balance).unwrap_or(0) + delta;
        let (previous_offset, account) =
            previous.map_or((None, None), |previous| (Some(previous.offset), previous.account));
        let mut account = account.map(|account| *account).unwrap_or_default();
        if let Some((_, change)) = self.held_change.take_if(|(key, _)| *key == record.key) {
            account.held = account.held.saturating_add_signed(change);
        }
        let account = (account != Default::default()).then(|| account.into());
        self.add_record(Record {
            value: balance.to_string().into(),
            delta: Some(delta),
            previous_offset,
            account,
            ..record
        });
        balance
    }

    /// Makes the next record of `key` change its `held`, if the key exists.
    pub fn change_held(&mut self, key: &Bytes, change: i64) {
        self.held_change = self.find_latest_record(key).map(|_| (key.clone(), change));
    }

    /// Returns the state of the account `key`, if that is in a ledger and exists.
    fn find_account_state(&self, key: &[u8]) -> Option<AccountState> {
        find_ledger(self.prefixes, key).and(self.find_latest_record(key)).map(|record| get_account(&record).state())
    }

    /// Returns whether the rules reject a credit to `key`. `is_in_ledger` is set if the group of its debit had the ledger.
    pub fn is_credit_blocked(&self, key: &[u8], is_in_ledger: bool) -> bool {
        matches!(self.find_account_state(key), Some(AccountState::Frozen | AccountState::Closed))
            || (is_in_ledger && self.find_latest_record(key).is_none())
    }

    /// `origin` has the source group and the sequence of `credit`, unless that is the remainder of a hold. `is_rejected` is
    /// set if its key is lost, or if a rule rejects it.
    pub fn add_credit(
        &mut self,
        (credit, debit): (&Credit, Option<Box<Debit>>),
        origin: Option<(u32, u64)>,
        is_rejected: bool,
    ) {
        let (source_group, sequence) = origin.unzip();
        let record = Record { source_group, sequence: sequence.unwrap_or(0), ..Record::default() };
        let (key, headers) = (credit.key.clone(), credit.headers.clone());
        if is_rejected || (credit.require_existing && self.find_latest_record(&key).is_none()) {
            let (source_group, sequence) = origin.unwrap_or((self.group, self.get_next_offset()));
            let (generation, _) = self.leadership;
            let suffix = if generation > 1 { format!("/{generation}") } else { String::new() };
            let id = format!("rejected/{source_group}/{sequence}{suffix}").into();
            self.add_row(
                Some(Row::Hold(Hold { id, key, amount: credit.amount, deadline_ms: 0, headers, debit })),
                record,
            );
        } else {
            self.change_balance(Record { key, headers, debit, ..record }, credit.amount as i64);
        }
    }

    /// Returns `amount` of `hold` to its key.
    pub fn add_remainder(&mut self, hold: &Hold, amount: u64, is_key_lost: bool) {
        // The load names the header of a credit after its flag, which a hold does not show.
        let require_existing = hold.deadline_ms > 0 || hold.headers.first().is_none_or(|header| header.key == "true");
        let credit =
            Credit { require_existing, headers: hold.headers.clone(), ..Credit::new(hold.key.clone(), amount) };
        if hold.deadline_ms > 0 && !is_key_lost && self.find_latest_record(&hold.key).is_none() {
            self.add_record(Record { key: hold.key.clone(), tombstone: true, ..Record::default() });
        }
        if amount > 0 {
            let is_blocked = hold.deadline_ms == 0
                && self.is_credit_blocked(&hold.key, find_ledger(self.prefixes, &hold.key).is_some());
            self.add_credit((&credit, hold.debit.clone()), None, is_key_lost || is_blocked);
        } else if hold.deadline_ms > 0 && self.find_latest_record(&hold.key).is_some() {
            self.change_balance(Record { key: hold.key.clone(), ..Record::default() }, 0);
        }
    }

    /// Takes `amount` from `key`, for which the caller has asked for `minimum`.
    fn debit_account(&mut self, key: &Bytes, amount: u64, mut minimum: i64) -> Result<(), ErrorCode> {
        if find_ledger(self.prefixes, key).is_some() {
            let account = get_account(&self.find_latest_record(key).ok_or(ErrorCode::AccountNotFound)?);
            if account.state() != AccountState::Open {
                return Err(ErrorCode::AccountBlocked);
            }
            minimum = account.minimum.map_or(minimum, |own| if minimum == 0 { own } else { own.max(minimum) });
        }
        let balance = self.change_balance(Record { key: key.clone(), ..Record::default() }, -(amount as i64));
        if balance < minimum { Err(ErrorCode::Overdraft) } else { Ok(()) }
    }

    /// Adds the records of the request's transfer, or returns the code and the index of its rejection. `find_hold`
    /// returns the record of an open hold, its current deadline, and whether `held` includes it. With `debit_timestamp_ms`, the credits have a `debit`.
    pub fn add_transfer<'a>(
        &mut self,
        request: &AppendRequest,
        find_hold: impl Fn(&Bytes) -> Option<(&'a Record, u64, bool)>,
        time_ms: u64,
        debit_timestamp_ms: Option<u64>,
    ) -> Result<(), (ErrorCode, u32)> {
        let Some(transfer) = &request.transfer else { return Ok(()) };
        if let Some(new_hold) = &transfer.new_hold
            && find_hold(&new_hold.id).is_some()
            && transfer.funding != Some(Funding::HoldId(new_hold.id.clone()))
        {
            return Err((ErrorCode::HoldExists, 0));
        }
        let debit = transfer.compute_debit() as u64;
        let prefixes = self.prefixes;
        let new_amount = transfer.new_hold.as_ref().map_or(0, |hold| hold.amount as i64);
        let check_ledger = |payer_key: &[u8]| {
            let ledger = find_ledger(prefixes, payer_key);
            let index = transfer.credits.iter().position(|credit| find_ledger(prefixes, &credit.key) != ledger);
            index.map_or(Ok(ledger.is_some()), |index| Err((ErrorCode::InvalidArgument, index as u32)))
        };
        let source = match transfer.funding.as_ref().expect("the load funds every transfer") {
            Funding::Payer(payer) => {
                if check_ledger(&payer.key)? {
                    self.change_held(&payer.key, new_amount);
                }
                self.debit_account(&payer.key, debit, payer.minimum).map_err(|code| (code, 0))?;
                Hold { key: payer.key.clone(), ..Hold::default() }
            }
            Funding::HoldId(id) => {
                let row = find_hold(id).filter(|(_, deadline_ms, _)| *deadline_ms == 0 || time_ms < *deadline_ms);
                let (record, deadline_ms, is_counted) = row.ok_or((ErrorCode::HoldNotOpen, 0))?;
                let logged_hold = get_open_hold(record).expect("the record has an open hold");
                let hold = &Hold { deadline_ms, ..logged_hold.clone() };
                let new_amount = if check_ledger(&hold.key)? && deadline_ms > 0 { new_amount } else { 0 };
                self.change_held(&hold.key, new_amount - if is_counted { hold.amount as i64 } else { 0 });
                let is_blocked = match deadline_ms {
                    0 => transfer.new_hold.is_some() && self.is_credit_blocked(&hold.key, false),
                    _ => {
                        debit > 0 && self.find_account_state(&hold.key).is_some_and(|state| state != AccountState::Open)
                    }
                };
                if is_blocked {
                    return Err((ErrorCode::AccountBlocked, 0));
                }
                if hold != logged_hold {
                    let moved_deadline = Record { previous_offset: Some(record.offset), ..Record::default() };
                    self.add_row(Some(Row::Hold(hold.clone())), moved_deadline);
                }
                self.add_row(Some(Row::ClosedHold(hold.clone())), Record::default());
                match hold.amount.checked_sub(debit) {
                    Some(remainder) => self.add_remainder(hold, remainder, false),
                    None if transfer.top_up && deadline_ms > 0 => {
                        self.debit_account(&hold.key, debit - hold.amount, 0).map_err(|code| (code, 0))?
                    }
                    None => return Err((ErrorCode::HoldExceeded, 0)),
                }
                hold.clone()
            }
        };
        if let Some(new_hold) = &transfer.new_hold {
            let (id, amount, deadline_ms) = (new_hold.id.clone(), new_hold.amount, time_ms + new_hold.timeout_ms);
            self.add_row(Some(Row::Hold(Hold { id, amount, deadline_ms, ..source.clone() })), Record::default());
            // The timer.
            self.add_row(None, Record::default());
        }
        let is_from_rejected_credit = source.is_rejected_credit() || source.debit.is_some();
        let payer = if is_from_rejected_credit { Bytes::new() } else { source.key };
        let reference = request.idempotency_key.clone();
        let debit = debit_timestamp_ms.map(|timestamp| Box::new(Debit { payer, reference, timestamp }));
        for credit in &transfer.credits {
            let (sequence, debit) = (self.get_next_offset(), debit.clone());
            if credit.group == Some(self.group) {
                let is_blocked = self.is_credit_blocked(&credit.key, find_ledger(prefixes, &credit.key).is_some());
                self.add_credit((credit, debit), Some((self.group, sequence)), is_blocked);
            } else {
                self.add_row(
                    Some(Row::Outbox(OutboxCredit {
                        sequence,
                        credit: Some(credit.clone()),
                        generation: self.leadership.0,
                        term: self.leadership.1,
                        debit,
                    })),
                    Record::default(),
                );
            }
        }
        Ok(())
    }
}
