//! Builds the balance changes and system records of one append.

use bytes::Bytes;
use smallvec::SmallVec;
use twinlog_core::StoredVersion;
use twinlog_proto::limits::MAX_APPEND_BYTES;
use twinlog_proto::v1 as api;

use super::delivery::Rejection;
use super::rows::Rows;
use crate::applied_state::TimerQueue;
use crate::clock_reading::DeadlineShifts;
use crate::conditions::{KeyState, apply_change};
use crate::system_record::get_hold_id;
use crate::{
    Account, AppliedState, ChannelPosition, CommandEncoder, CommandHeader, CreditOrigin, CreditRef, DebitRef,
    Extension, HoldRef, LoggedChange, RecordRef, Refusal, RowKey, SystemRecord, TimerRef,
};

/// A timeout gets a queue of its own while a group has fewer queues. Others are divided into powers of two.
const MAX_EXACT_QUEUE_COUNT: usize = 8;

/// How long after its hold's deadline a timer may be due. The leader's next check follows within 250 ms, and the manual
/// allows 1 s.
const MAX_TIMER_EXCESS_MS: u64 = 512;

/// What a [`Transaction`] has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct TransactionCounts {
    pub sent_credits: u64,
    pub applied_credits: u64,
    pub rejected_credits: u64,
    pub opened_holds: u64,
    pub expired_holds: u64,
}

/// The records that a leader adds to an append. Each change of a balance sees the earlier ones.
pub struct Transaction<'a> {
    pub(super) group: u32,
    /// The generation that clients see.
    generation: u64,
    pub(super) state: &'a AppliedState,
    pub(super) rows: &'a Rows,
    pub(crate) header: CommandHeader<'static>,
    /// What the header of a transfer's command will have from version 7. It must be set before the first record.
    pub(crate) shared_debit: Option<DebitRef<'a>>,
    /// The time by which holds expire.
    pub(super) hold_time_ms: u64,
    pub(super) timer_queues: &'a [TimerQueue],
    deadline_shifts: &'a DeadlineShifts,
    key_states: SmallVec<[Option<KeyState>; 4]>,
    /// The delay of each timer that the transaction has started.
    new_timer_delays_ms: SmallVec<[u64; 2]>,
    closed_hold_offsets: SmallVec<[u64; 2]>,
    first_offset: u64,
    next_offset: u64,
    encoded_records: Vec<u8>,
    pub(super) counts: TransactionCounts,
    /// Set for a repair, whose credits no rule of an account rejects (X27).
    pub(super) bypasses_rules: bool,
    /// A buffer for the value or the extension of one record.
    scratch: Vec<u8>,
}

impl<'a> Transaction<'a> {
    /// Starts the next append of `group`, whose log ends with `state` and `rows`.
    pub fn new(group: u32, state: &'a AppliedState, rows: &'a Rows, header: CommandHeader<'static>) -> Self {
        Self {
            group,
            generation: 1,
            state,
            rows,
            header,
            shared_debit: None,
            hold_time_ms: header.timestamp_ms,
            timer_queues: state.get_ledger().get_timer_queues(),
            deadline_shifts: state.get_ledger().get_deadline_shifts(),
            key_states: rows.list_key_states(),
            new_timer_delays_ms: SmallVec::new(),
            closed_hold_offsets: SmallVec::new(),
            first_offset: state.get_next_offset(),
            next_offset: state.get_next_offset(),
            encoded_records: Vec::new(),
            counts: TransactionCounts::default(),
            bypasses_rules: false,
            scratch: Vec::new(),
        }
    }

    /// Lets a new transaction use the memory of the last one that `encoder` has encoded.
    pub fn reuse_buffers(&mut self, encoder: &mut CommandEncoder) {
        [self.encoded_records, self.scratch] = std::mem::take(&mut encoder.transaction_buffers);
    }

    /// Ends the transaction, and keeps its memory for [`Self::reuse_buffers`].
    pub(crate) fn release_buffers(self, encoder: &mut CommandEncoder) {
        encoder.transaction_buffers = [self.encoded_records, self.scratch].map(|mut buffer| {
            buffer.clear();
            buffer
        });
    }

    /// Returns an empty transaction with `header` in place of this one.
    pub(crate) fn restart(self, header: CommandHeader<'static>) -> Self {
        Self::new(self.group, self.state, self.rows, header)
    }

    /// Makes holds expire by `hold_time_ms` instead of the timestamp.
    pub fn set_hold_time(&mut self, hold_time_ms: u64) {
        self.hold_time_ms = hold_time_ms;
    }

    /// Sets the group's `generation`, which is part of the ID of a rejected remainder.
    pub fn set_generation(&mut self, generation: u64) {
        self.generation = generation;
    }

    pub fn get_counts(&self) -> TransactionCounts {
        self.counts
    }

    /// Returns the command with the transaction's records, unless there are none.
    pub fn into_command(self, encoder: &mut CommandEncoder) -> Option<Bytes> {
        let (header, records) = (self.header, self.get_encoded_records());
        let command = (records.1 > 0)
            .then(|| encoder.encode_extended_append(header, self.first_offset, std::iter::empty(), records));
        self.release_buffers(encoder);
        command
    }

    /// Returns the records and their number.
    pub(crate) fn get_encoded_records(&self) -> (&[u8], u64) {
        (&self.encoded_records, self.next_offset - self.first_offset)
    }

    /// Returns whether a batch must take no further item. One more item of any size still fits into the entry.
    pub(super) fn has_reached_byte_limit(&self) -> bool {
        self.encoded_records.len() >= MAX_APPEND_BYTES / 2
    }

    pub(crate) fn get_next_offset(&self) -> u64 {
        self.next_offset
    }

    /// Removes all records. The transaction takes no further one.
    pub(super) fn discard_records(&mut self) {
        self.encoded_records.clear();
        self.next_offset = self.first_offset;
    }

    /// X12.
    pub(super) fn raise_logical_time(&mut self, logical_time: u64) {
        self.header = self.header.with_min_logical_time(logical_time);
    }

    /// Places the transaction after the `records` of its request. `balances` are the results of those with `add`.
    pub(crate) fn skip_request_records(&mut self, records: &[api::NewRecord], mut balances: impl Iterator<Item = i64>) {
        for record in records {
            let mut buffer = itoa::Buffer::new();
            let balance = record.add.and_then(|_| balances.next());
            if let Some(position) = self.rows.find_key(&RowKey::for_balance(&record.key)) {
                let value = balance.map_or(&record.value[..], |balance| buffer.format(balance).as_bytes());
                self.key_states[position] = (!record.tombstone).then(|| KeyState::new(self.next_offset, value));
            }
            self.next_offset += 1;
        }
        self.first_offset = self.next_offset;
    }

    pub(super) fn add_record(&mut self, record: RecordRef<'_>) {
        record.encode(&mut self.encoded_records, StoredVersion::V5, self.shared_debit, self.next_offset, 0);
        self.next_offset += 1;
    }

    pub(super) fn add_system_record(&mut self, record: SystemRecord<'_>) {
        self.add_system_record_with(record, RecordRef::default());
    }

    pub(super) fn add_system_record_with(&mut self, record: SystemRecord<'_>, attributes: RecordRef<'_>) {
        let (key, mut value) = (record.get_key(), self.take_scratch());
        record.encode_value(&mut value);
        let key = key.as_ref().map_or(&[][..], RowKey::get_record_key);
        self.header.has_system_records = true;
        self.add_record(RecordRef {
            key,
            value: &value,
            is_tombstone: record.is_tombstone(),
            is_system: true,
            ..attributes
        });
        self.scratch = value;
    }

    fn take_scratch(&mut self) -> Vec<u8> {
        let mut scratch = std::mem::take(&mut self.scratch);
        scratch.clear();
        scratch.reserve(128);
        scratch
    }

    fn find_balance(&self, key: &[u8]) -> usize {
        self.rows.find_key(&RowKey::for_balance(key)).expect("the key of each balance change has been looked up")
    }

    pub(super) fn has_key(&self, key: &[u8]) -> bool {
        self.key_states[self.find_balance(key)].is_some()
    }

    /// Returns `None` if `key` is absent.
    pub(super) fn get_account(&self, key: &[u8]) -> Option<Account> {
        self.key_states[self.find_balance(key)].map(|state| state.account)
    }

    /// Changes what the next record of the account `key` shows as held.
    pub(super) fn change_held_amount(&mut self, key: &[u8], delta: i64) {
        let position = self.find_balance(key);
        if let Some(KeyState { account, .. }) = &mut self.key_states[position] {
            account.held = account.held.saturating_add_signed(delta);
        }
    }

    pub(super) fn get_balance(&self, key: &[u8]) -> Option<i64> {
        self.key_states[self.find_balance(key)].map_or(Some(0), |state| state.balance)
    }

    /// Logs `record` with the result of `change` as its value, and returns that.
    pub(super) fn change_balance(&mut self, record: RecordRef<'_>, change: api::BalanceChange) -> Result<i64, Refusal> {
        self.change_limited_balance((record, &[]), change, 0)
    }

    /// The same for a record with the `debit` of its credit. `balance_limit` is that of [`api::AppendRequest`].
    pub(super) fn change_limited_balance(
        &mut self,
        (record, debit): (RecordRef<'_>, &[u8]),
        change: api::BalanceChange,
        balance_limit: u64,
    ) -> Result<i64, Refusal> {
        let position = self.find_balance(record.key);
        let update = apply_change(0, change, self.key_states[position], balance_limit)?;
        let mut buffer = itoa::Buffer::new();
        let value = buffer.format(update.balance).as_bytes();
        self.key_states[position] = Some(KeyState::from_update(self.next_offset, &update));
        let mut extension = self.take_scratch();
        Extension { account: update.account, debit: &[] }.encode(&mut extension);
        let debit = self.get_storable_debit(debit);
        self.add_record(RecordRef { value, change: Some(update.change), extension: &extension, debit, ..record });
        self.scratch = extension;
        Ok(update.balance)
    }

    /// The source of `debit` can have learned of version 7 before this group.
    fn get_storable_debit<'b>(&self, debit: &'b [u8]) -> &'b [u8] {
        if self.header.format_version >= StoredVersion::V7 { debit } else { &[] }
    }

    /// Adds `credit` to its key's balance, or else logs it as a hold without a deadline (X7). Returns whether it is
    /// applied. Without `origin`, it is the remainder of a hold. `generation` is that of its debit or its hold's end.
    pub(super) fn apply_credit(
        &mut self,
        credit: CreditRef<'_>,
        origin: Option<CreditOrigin>,
        generation: u64,
    ) -> bool {
        let is_blocked = !self.bypasses_rules && self.is_credit_blocked(&credit);
        self.apply_unless_blocked(credit, origin, generation, is_blocked)
    }

    fn apply_unless_blocked(
        &mut self,
        credit: CreditRef<'_>,
        origin: Option<CreditOrigin>,
        generation: u64,
        is_blocked: bool,
    ) -> bool {
        let is_closed = is_blocked || (credit.requires_existing && !self.has_key(credit.key));
        let record =
            (RecordRef { key: credit.key, headers: credit.headers, origin, ..RecordRef::default() }, credit.debit);
        let change = api::BalanceChange { delta: credit.amount, minimum: None };
        if !is_closed && self.change_limited_balance(record, change, credit.balance_limit).is_ok() {
            self.counts.applied_credits += u64::from(origin.is_some());
            return true;
        }
        let mut key = RowKey::for_rejected_hold(origin.unwrap_or(self.get_local_origin()));
        if generation > 1 || self.rows.find_record(&key).is_some() || self.rows.is_unreadable(&key) {
            // The source may have lost entries and used the sequence again, and a refund's idempotency key is the ID.
            key.append_suffix(format!("/{generation}").as_bytes());
        }
        self.add_credit_hold(&key, credit, origin);
        false
    }

    /// Applies another group's `credit`, or else logs its hold and its rejection, and returns that.
    pub(super) fn log_outcome(
        &mut self,
        origin: CreditOrigin,
        (position, credit): (ChannelPosition, CreditRef<'_>),
        is_in_doubt: bool,
    ) -> Option<Rejection> {
        if is_in_doubt {
            self.hold_in_doubt_credit(credit, origin);
        } else if self.apply_credit(credit, Some(origin), position.generation) {
            return None;
        }
        self.add_system_record(SystemRecord::Rejection { origin, checksum: position.compute_checksum(), is_in_doubt });
        Some(Rejection { is_in_doubt })
    }

    /// Logs a `credit` that may have been applied as a hold without a deadline, for an operator to resolve (X11).
    fn hold_in_doubt_credit(&mut self, credit: CreditRef<'_>, origin: CreditOrigin) {
        let mut key = RowKey::for_rejected_hold(origin);
        key.append_suffix(format!("/in-doubt/{}", self.next_offset).as_bytes());
        self.add_credit_hold(&key, credit, Some(origin));
    }

    fn add_credit_hold(&mut self, key: &RowKey, credit: CreditRef<'_>, origin: Option<CreditOrigin>) {
        let id = get_hold_id(key.get_record_key()).expect("the key is that of a hold");
        let credit =
            CreditRef { balance_limit: 0, is_in_ledger: false, debit: self.get_storable_debit(credit.debit), ..credit };
        let record = SystemRecord::Hold { id, hold: HoldRef { deadline_ms: 0, credit } };
        self.add_system_record_with(record, RecordRef { origin, ..RecordRef::default() });
        self.counts.rejected_credits += 1;
    }

    /// Returns the origin of a credit that the next record logs.
    pub(super) fn get_local_origin(&self) -> CreditOrigin {
        CreditOrigin { source_group: self.group, sequence: self.next_offset }
    }

    /// Logs a hold that expires after `timeout_ms`, and its timer (X17). It has the key of `source`, and its headers and
    /// debit if it continues a rejected credit. `source.is_in_ledger` says whether the account counts it as held.
    pub(super) fn open_hold(&mut self, source: CreditRef<'_>, api::NewHold { id, amount, timeout_ms }: &api::NewHold) {
        // The remainder must not reopen an account that has been closed meanwhile.
        let credit = CreditRef { amount: amount.cast_signed(), requires_existing: true, ..source };
        let hold = HoldRef { deadline_ms: self.hold_time_ms.saturating_add(*timeout_ms), credit };
        let hold_offset = self.next_offset;
        self.add_system_record(SystemRecord::Hold { id, hold });
        self.counts.opened_holds += 1;
        let has_queue = self.timer_queues.iter().any(|queue| queue.delay_ms == *timeout_ms);
        if has_queue || self.timer_queues.len() < MAX_EXACT_QUEUE_COUNT {
            self.add_timer(id, hold_offset, *timeout_ms);
        } else {
            self.add_rounded_timer(id, hold_offset, *timeout_ms);
        }
    }

    /// Logs a later record of the open hold at `hold_offset`, and returns its offset.
    pub(super) fn replace_hold(&mut self, id: &[u8], hold_offset: u64, hold: HoldRef<'_>) -> u64 {
        let change = Some(LoggedChange { delta: 0, previous_offset: Some(hold_offset) });
        self.add_system_record_with(SystemRecord::Hold { id, hold }, RecordRef { change, ..RecordRef::default() });
        self.closed_hold_offsets.push(hold_offset);
        self.next_offset - 1
    }

    /// Returns the hold whose record is at `hold_offset`, with its deadline after the later steps of the group time.
    pub(super) fn shift_deadline<'b>(&self, (hold_offset, hold): (u64, HoldRef<'b>)) -> HoldRef<'b> {
        HoldRef { deadline_ms: self.deadline_shifts.shift_deadline(hold_offset, hold.deadline_ms), ..hold }
    }

    /// Logs the hold of `row` again if a step has moved its deadline, and returns its current row.
    pub(super) fn log_shifted_deadline<'b>(&mut self, id: &[u8], row: (u64, HoldRef<'b>)) -> (u64, HoldRef<'b>) {
        let hold = self.shift_deadline(row);
        if hold.deadline_ms == row.1.deadline_ms { row } else { (self.replace_hold(id, row.0, hold), hold) }
    }

    /// Logs a timer whose delay is a power of two: the next above `remaining_ms` if that is close, or else the next below.
    pub(super) fn add_rounded_timer(&mut self, hold_id: &[u8], hold_offset: u64, remaining_ms: u64) {
        let shorter_ms = 1 << remaining_ms.max(1).ilog2();
        // A group with few queues is here only after a step of its time.
        let max_excess_ms = if self.timer_queues.len() < MAX_EXACT_QUEUE_COUNT { 0 } else { MAX_TIMER_EXCESS_MS };
        let longer_ms = remaining_ms.checked_next_power_of_two().filter(|ms| ms - remaining_ms <= max_excess_ms);
        self.add_timer(hold_id, hold_offset, longer_ms.unwrap_or(shorter_ms));
    }

    fn add_timer(&mut self, hold_id: &[u8], hold_offset: u64, delay_ms: u64) {
        let queue = self.timer_queues.iter().find(|queue| queue.delay_ms == delay_ms);
        let new_count = self.new_timer_delays_ms.iter().filter(|other_ms| **other_ms == delay_ms).count();
        let number = queue.map_or(0, |queue| queue.numbers.end) + new_count as u64;
        self.new_timer_delays_ms.push(delay_ms);
        let timer = TimerRef { due_ms: self.hold_time_ms.saturating_add(delay_ms), hold_offset, hold_id };
        self.add_system_record(SystemRecord::Timer { delay_ms, number, timer: Some(timer) });
    }

    pub(super) fn has_closed_hold(&self, hold_offset: u64) -> bool {
        self.closed_hold_offsets.contains(&hold_offset)
    }

    /// Deletes the hold of `row`. With `origin`, that reverses a rejected credit.
    pub(super) fn delete_hold(&mut self, id: &[u8], row: (u64, HoldRef<'_>), origin: Option<CreditOrigin>) {
        self.add_closed_hold(id, row, row.1.has_expired(self.hold_time_ms), origin);
    }

    /// Deletes the hold of `row`, whose amount the operator returns (X22). That is no expiry.
    pub(super) fn write_off_hold(&mut self, id: &[u8], row: (u64, HoldRef<'_>)) {
        self.add_closed_hold(id, row, false, None);
    }

    fn add_closed_hold(
        &mut self,
        id: &[u8],
        (hold_offset, hold): (u64, HoldRef<'_>),
        has_expired: bool,
        origin: Option<CreditOrigin>,
    ) {
        let record = SystemRecord::ClosedHold { id, hold, has_expired };
        let change = LoggedChange { delta: -hold.credit.amount, previous_offset: Some(hold_offset) };
        self.add_system_record_with(record, RecordRef { change: Some(change), origin, ..RecordRef::default() });
        self.closed_hold_offsets.push(hold_offset);
    }

    /// Deletes a hold. The caller logs the next record of its account.
    pub(super) fn end_hold(&mut self, id: &[u8], row @ (_, hold): (u64, HoldRef<'_>)) {
        self.delete_hold(id, row, None);
        if hold.credit.is_in_ledger {
            self.change_held_amount(hold.credit.key, -hold.credit.amount);
        }
    }

    /// Deletes a hold, and returns all but `captured_amount` to its key (X18).
    pub(super) fn close_hold(&mut self, id: &[u8], row @ (_, hold): (u64, HoldRef<'_>), captured_amount: i64) {
        self.end_hold(id, row);
        if hold.deadline_ms > 0 && !self.has_key(hold.credit.key) {
            // Another tombstone puts the end of the hold into the history of a closed account, and does not reopen it.
            self.add_record(RecordRef { key: hold.credit.key, is_tombstone: true, ..RecordRef::default() });
        }
        if captured_amount < hold.credit.amount {
            let remainder = CreditRef { amount: hold.credit.amount - captured_amount, ..hold.credit };
            // The amount of a hold with a deadline belongs to the account, whatever its state is (X27).
            let is_blocked = hold.deadline_ms == 0 && {
                let is_in_ledger = self.state.get_ledgers().contains_key(remainder.key);
                self.is_credit_blocked(&CreditRef { is_in_ledger, ..remainder })
            };
            self.apply_unless_blocked(remainder, None, self.generation, is_blocked);
        } else if hold.deadline_ms > 0 && self.has_key(hold.credit.key) {
            // A change by 0 puts the capture into the payer's history. A value that is no balance stays as it is.
            let record = RecordRef { key: hold.credit.key, ..RecordRef::default() };
            let _ = self.change_balance(record, api::BalanceChange::default());
        }
    }
}
