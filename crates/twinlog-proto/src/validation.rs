//! Checks a request against [`crate::limits`] and resolves its group.

use std::fmt::Display;

use crate::limits::*;
use crate::v1::{
    AccountChange, AccountState, AppendRequest, ClusterMetadata, Credit, Error, ErrorCode, GetRequest, Header,
    HistoryRequest, LedgersRequest, NewHold, NewRecord, ReadRequest, ReconcileRequest, RestoreRequest, RestoreStep,
    ScanRequest, ScanScope, Transfer, call::Request, ledgers_request::Change, transfer::Funding,
};

impl Request {
    /// Checks the request against every limit, and returns its group, which exists in `metadata`.
    /// Allocates only on failure. Errors are not applied, and contain no key or value bytes.
    pub fn validate_and_resolve_group(&self, metadata: &ClusterMetadata) -> Result<u32, Error> {
        let group = match self {
            Self::Append(append) => {
                validate_append(append, metadata)?;
                let record_keys = append.records.iter().map(|record| &record.key).filter(|key| !key.is_empty());
                let condition_keys = append.conditions.iter().filter_map(|condition| condition.get_key());
                let payer_key = append.transfer.as_ref().and_then(|transfer| Some(&transfer.get_payer()?.key));
                resolve_group(append.group, record_keys.chain(condition_keys).chain(payer_key), metadata)?
            }
            Self::Get(get) => {
                validate_get(get)?;
                resolve_group(get.group, get.keys.iter(), metadata)?
            }
            Self::Read(read) => {
                validate_read(read)?;
                read.group
            }
            Self::Scan(scan) => {
                validate_scan(scan)?;
                scan.group
            }
            Self::History(history) => {
                validate_history(history)?;
                resolve_group(history.group, std::iter::once(&history.key), metadata)?
            }
            Self::Trim(trim) => trim.group,
            Self::Restore(restore) => validate_restore_step(restore).map(|()| restore.group)?,
            Self::CommitCursor(commit) => validate_cursor_name(&commit.name).map(|()| commit.group)?,
            Self::ListCursors(list) if list.name.is_empty() => list.group,
            Self::ListCursors(list) => validate_cursor_name(&list.name).map(|()| list.group)?,
            Self::DeleteCursor(deletion) => validate_cursor_name(&deletion.name).map(|()| deletion.group)?,
            Self::GetLeader(query) => query.group,
            Self::Seal(seal) => seal.group,
            Self::Ledgers(request) => validate_ledgers(request).map(|()| request.group)?,
            Self::ListCredits(list) => {
                check_limit("max_records", list.max_records as usize, DEFAULT_READ_RECORDS).map(|()| list.group)?
            }
            Self::ReadEntries(read) => read.group,
            Self::Reconcile(reconcile) => {
                validate_reconcile(reconcile, metadata)?;
                reconcile.group
            }
            Self::Fetch(_) => return Err(Error::invalid_argument("fetch is addressed to a node, not to a group")),
            Self::Deliver(_) => return Err(Error::invalid_argument("deliver is addressed to a node, not to a group")),
        };
        check_group_exists("", group, metadata).map(|()| group)
    }
}

#[inline]
pub(crate) fn check_group_exists(prefix: impl Display, group: u32, metadata: &ClusterMetadata) -> Result<(), Error> {
    let group_count = metadata.get_group_count();
    if group as usize >= group_count {
        let message =
            format!("{prefix}group {group} does not exist: the cluster has {group_count} groups, numbered from 0");
        return Err(Error::not_applied(ErrorCode::UnknownGroup, message));
    }
    Ok(())
}

/// Returns an `INVALID_ARGUMENT` error with the formatted message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(Error::invalid_argument(format!($($message)+)));
        }
    };
}

#[inline]
pub(crate) fn check_limit(name: impl Display, value: usize, limit: usize) -> Result<(), Error> {
    require!(value <= limit, "{name} is {value}, which exceeds the limit of {limit}");
    Ok(())
}

#[inline]
fn validate_key(field: &str, index: usize, key: &[u8]) -> Result<(), Error> {
    require!(!key.is_empty(), "{field}[{index}]: the key is empty");
    check_limit(format_args!("{field}[{index}]: the key size in bytes"), key.len(), MAX_KEY_BYTES)
}

fn validate_append(append: &AppendRequest, metadata: &ClusterMetadata) -> Result<(), Error> {
    if let Some(transfer) = &append.transfer {
        validate_transfer(append, transfer, metadata)?;
    } else {
        require!(!append.records.is_empty(), "records is empty: an append needs at least 1 record, or a transfer");
        require!(append.credit_wait_ms == 0, "credit_wait_ms is {}, but transfer is unset", append.credit_wait_ms);
    }
    check_limit("the record count", append.records.len(), MAX_APPEND_RECORDS)?;
    check_limit("the condition count", append.conditions.len(), MAX_CONDITIONS)?;
    check_limit("min_copies", append.min_copies as usize, 2)?;
    check_limit("the size of idempotency_key in bytes", append.idempotency_key.len(), MAX_IDEMPOTENCY_KEY_BYTES)?;
    require!(
        append.idempotency_key.is_empty() || append.producer_id.is_empty(),
        "idempotency_key and producer_id are both set: use one of them"
    );
    check_limit("the size of writer in bytes", append.writer.len(), MAX_WRITER_BYTES)?;
    let mut total_bytes = 0;
    for (index, record) in append.records.iter().enumerate() {
        validate_record(index, record)?;
        record.account.iter().try_for_each(|change| validate_account_change(append, index, change))?;
        total_bytes += record.get_counted_bytes();
    }
    check_limit("the total size of keys and values in bytes", total_bytes, MAX_APPEND_BYTES)?;
    for (index, condition) in append.conditions.iter().enumerate() {
        require!(condition.kind.is_some(), "conditions[{index}]: set key_version, key_absent or next_offset");
        if let Some(key) = condition.get_key() {
            validate_key("conditions", index, key)?;
        }
    }
    validate_producer(append)
}

impl AppendRequest {
    /// Fails if the records and the transfer exceed [`MAX_APPEND_BYTES`] together, so that no import could take their
    /// export. A repeat is exempt, because format version 5 has no such limit.
    pub fn check_size_with_transfer(&self) -> Result<(), Error> {
        let record_bytes: usize = self.records.iter().map(NewRecord::get_counted_bytes).sum();
        let total_bytes = record_bytes + self.transfer.as_deref().map_or(0, count_transfer_bytes);
        check_limit("the total size of keys and values with the transfer in bytes", total_bytes, MAX_APPEND_BYTES)
    }
}

/// Returns the most bytes that the balance changes of `transfer` add to its append. The key of a hold is not in the request.
fn count_transfer_bytes(transfer: &Transfer) -> usize {
    let payer_bytes = if let Some(Funding::Payer(payer)) = &transfer.funding { payer.key.len() } else { MAX_KEY_BYTES };
    let credit_bytes = transfer.credits.iter().map(|credit| credit.key.len() + Header::sum_bytes(&credit.headers));
    payer_bytes + credit_bytes.sum::<usize>()
}

fn validate_transfer(append: &AppendRequest, transfer: &Transfer, metadata: &ClusterMetadata) -> Result<(), Error> {
    require!(!append.idempotency_key.is_empty(), "idempotency_key is empty: a transfer requires one");
    check_limit("credit_wait_ms", append.credit_wait_ms as usize, MAX_CALL_TIMEOUT_MS as usize)?;
    check_limit("the record count of a transfer", append.records.len(), MAX_TRANSFER_RECORDS)?;
    check_limit("the credit count", transfer.credits.len(), MAX_CREDITS)?;
    for (index, credit) in transfer.credits.iter().enumerate() {
        validate_credit(index, credit)?;
        let group = resolve_group(credit.group, std::iter::once(&credit.key), metadata)?;
        check_group_exists(format_args!("credits[{index}]: "), group, metadata)?;
    }
    check_limit("the count of hold_key_prefixes", transfer.hold_key_prefixes.len(), MAX_GRANTS_PER_NAME)?;
    transfer.new_hold.iter().try_for_each(validate_new_hold)?;
    let debit = transfer.compute_debit();
    require!(debit <= MAX_AMOUNT.into(), "the sum of the amounts is {debit}, which exceeds the limit of {MAX_AMOUNT}");
    match &transfer.funding {
        Some(Funding::Payer(payer)) => {
            require!(debit > 0, "credits is empty and new_hold is unset: a transfer from a payer needs one of them");
            require!(!transfer.top_up, "top_up is set, but it requires hold_id");
            require!(!payer.key.is_empty(), "payer: the key is empty");
            check_limit("payer: the key size in bytes", payer.key.len(), MAX_KEY_BYTES)
        }
        Some(Funding::HoldId(hold_id)) => {
            require!(append.group.is_some(), "group is unset: hold_id requires the group of the hold's payer");
            validate_hold_id("hold_id", hold_id)
        }
        None => Err(Error::invalid_argument("transfer: set payer or hold_id")),
    }
}

fn validate_credit(index: usize, credit: &Credit) -> Result<(), Error> {
    validate_key("credits", index, &credit.key)?;
    check_range(format_args!("credits[{index}]: amount"), credit.amount, MAX_AMOUNT)?;
    validate_headers("credits", index, &credit.headers)
}

fn validate_reconcile(request: &ReconcileRequest, metadata: &ClusterMetadata) -> Result<(), Error> {
    if let Some(offsets) = request.accepted_loss.map(|range| range.start_offset..range.end_offset) {
        require!(!offsets.is_empty(), "accepted_loss is {offsets:?}, which has no offset");
        let is_only_step = request.correction.is_none() && request.min_generation_sum == 0;
        require!(is_only_step, "correction and min_generation_sum must be unset if accepted_loss is set");
        return Ok(());
    }
    let Some(correction) = &request.correction else {
        let generation = request.generation;
        require!(
            generation > 1 || request.min_generation_sum > 0,
            "generation is {generation} and correction is unset: only a recovered group is checked"
        );
        return Ok(());
    };
    require!(request.min_generation_sum == 0, "min_generation_sum must be 0 if correction is set");
    let source_group = correction.position.map_or(request.group, |position| position.group);
    require!(source_group != request.group, "correction.position must name another group than {source_group}");
    check_group_exists("correction.position: ", source_group, metadata)?;
    let credits = correction.reversals.iter().map(|reversal| &reversal.credit);
    let credits = credits.chain(correction.replays.iter().map(|replay| &replay.credit));
    let debits = correction.reversals.iter().map(|reversal| &reversal.debit);
    for debit in debits.chain(correction.replays.iter().map(|replay| &replay.debit)).flatten() {
        check_limit("debit: the size of payer in bytes", debit.payer.len(), MAX_KEY_BYTES)?;
        check_limit("debit: the size of reference in bytes", debit.reference.len(), MAX_IDEMPOTENCY_KEY_BYTES)?;
    }
    check_limit("the number of reversals and replays", credits.clone().count(), MAX_CORRECTION_CREDITS)?;
    credits
        .enumerate()
        .try_for_each(|(index, credit)| validate_credit(index, credit.as_ref().unwrap_or(&Credit::default())))
}

fn validate_new_hold(hold: &NewHold) -> Result<(), Error> {
    validate_hold_id("new_hold.id", &hold.id)?;
    require!(
        !hold.id.starts_with(REJECTED_CREDIT_PREFIX.as_bytes()),
        "new_hold.id starts with {REJECTED_CREDIT_PREFIX:?}, which is reserved for rejected credits"
    );
    check_range("new_hold.amount", hold.amount, MAX_AMOUNT)?;
    check_range("new_hold.timeout_ms", hold.timeout_ms, MAX_HOLD_TIMEOUT_MS)
}

fn validate_hold_id(field: &str, hold_id: &[u8]) -> Result<(), Error> {
    require!(!hold_id.is_empty(), "{field} is empty");
    check_limit(format_args!("the size of {field} in bytes"), hold_id.len(), MAX_HOLD_ID_BYTES)
}

#[inline]
fn check_range(name: impl Display, value: u64, limit: u64) -> Result<(), Error> {
    require!((1..=limit).contains(&value), "{name} is {value}, but must be from 1 to {limit}");
    Ok(())
}

#[inline]
fn validate_headers(field: &str, index: usize, headers: &[Header]) -> Result<(), Error> {
    check_limit(format_args!("{field}[{index}]: the header count"), headers.len(), MAX_HEADERS)?;
    let header_bytes = Header::sum_bytes(headers);
    check_limit(format_args!("{field}[{index}]: the size of the headers in bytes"), header_bytes, MAX_HEADER_BYTES)?;
    require!(headers.iter().all(|header| !header.key.is_empty()), "{field}[{index}]: the key of a header is empty");
    Ok(())
}

fn validate_record(index: usize, record: &NewRecord) -> Result<(), Error> {
    validate_headers("records", index, &record.headers)?;
    let value_bytes = record.value.len();
    if record.tombstone || record.add.is_some() {
        require!(!record.tombstone || record.add.is_none(), "records[{index}]: tombstone and add are both set");
        let operation = if record.tombstone { "tombstone" } else { "add" };
        require!(!record.key.is_empty(), "records[{index}]: {operation} requires a key");
        require!(value_bytes == 0, "records[{index}]: {operation} requires an empty value, not {value_bytes} bytes");
    }
    if !record.key.is_empty() {
        validate_key("records", index, &record.key)?;
    }
    check_limit(format_args!("records[{index}]: the value size in bytes"), value_bytes, MAX_VALUE_BYTES)
}

fn validate_producer(append: &AppendRequest) -> Result<(), Error> {
    let sequence = append.sequence;
    let earlier_sequences =
        [("confirmed_sequence", append.confirmed_sequence), ("after_sequence", append.after_sequence)];
    if append.producer_id.is_empty() {
        for (name, value) in
            [("sequence", sequence), ("first_attempt_ms", append.first_attempt_ms)].into_iter().chain(earlier_sequences)
        {
            require!(value == 0, "{name} is {value}, but producer_id is empty");
        }
        return Ok(());
    }
    check_limit("the size of producer_id in bytes", append.producer_id.len(), MAX_PRODUCER_ID_BYTES)?;
    require!(sequence > 0, "sequence is 0, but producer_id is set: sequences count from 1");
    for (name, value) in earlier_sequences {
        require!(value < sequence, "{name} is {value}, but must be below sequence {sequence}");
    }
    Ok(())
}

/// Checks the record at `index` of `append`, which has `change`.
fn validate_account_change(append: &AppendRequest, index: usize, change: &AccountChange) -> Result<(), Error> {
    let record = &append.records[index];
    let cause = if record.key.is_empty() {
        "requires a key"
    } else if !record.value.is_empty() || record.tombstone || record.add.is_some() || record.expires {
        "excludes value, tombstone, add and expires"
    } else if append.transfer.is_some() {
        "excludes a transfer in the same append"
    } else if change.state.is_some_and(|state| AccountState::try_from(state).is_err()) {
        "has a state that is no value of AccountState"
    } else if *change == AccountChange::default() {
        "changes nothing: set create, state or minimum"
    } else {
        return Ok(());
    };
    Err(Error::invalid_argument(format!("records[{index}]: account {cause}")))
}

fn validate_ledgers(request: &LedgersRequest) -> Result<(), Error> {
    match &request.change {
        None => Ok(()),
        Some(Change::Add(prefix) | Change::Remove(prefix)) if prefix.is_empty() => {
            Err(Error::invalid_argument("the prefix of the ledger is empty"))
        }
        Some(Change::Add(prefix) | Change::Remove(prefix)) => {
            check_limit("the size of the ledger's prefix in bytes", prefix.len(), MAX_LEDGER_PREFIX_BYTES)
        }
    }
}

fn validate_get(get: &GetRequest) -> Result<(), Error> {
    require!(get.count_keys() > 0, "keys is empty: a get needs at least 1 key");
    require!(
        get.count_keys() == get.keys.len() || get.group.is_some(),
        "group is unset: hold_ids, idempotency_keys, source_groups and destination_groups require it"
    );
    check_limit("the key count", get.count_keys(), MAX_GET_KEYS)?;
    for (index, key) in get.idempotency_keys.iter().enumerate() {
        let name = format_args!("the size of idempotency_keys[{index}] in bytes");
        check_range(name, key.len() as u64, MAX_IDEMPOTENCY_KEY_BYTES as u64)?;
    }
    get.hold_ids.iter().try_for_each(|hold_id| validate_hold_id("an element of hold_ids", hold_id))?;
    get.keys.iter().enumerate().try_for_each(|(index, key)| validate_key("keys", index, key))
}

fn validate_read(read: &ReadRequest) -> Result<(), Error> {
    validate_page_limits(read.max_records, read.max_bytes)?;
    check_limit("wait_ms", read.wait_ms as usize, MAX_CALL_TIMEOUT_MS as usize)
}

fn validate_scan(scan: &ScanRequest) -> Result<(), Error> {
    validate_page_limits(scan.max_records, scan.max_bytes)?;
    require!(ScanScope::try_from(scan.scope).is_ok(), "scope is {}, which is no value of ScanScope", scan.scope);
    if let Some(cursor) = scan.cursor {
        let is_valid = cursor.generation > 0 && cursor.next_offset < cursor.end_offset;
        require!(is_valid, "cursor is {cursor:?}, but must be unset or the next_cursor of the previous page");
    }
    check_limit("the prefix size in bytes", scan.prefix.len(), MAX_KEY_BYTES)
}

fn validate_restore_step(request: &RestoreRequest) -> Result<(), Error> {
    let step = RestoreStep::try_from(request.step);
    require!(step.is_ok(), "step is {}, which is no RestoreStep", request.step);
    require!(step == Ok(RestoreStep::Inspect) || request.source.is_some(), "the restore step has no source");
    Ok(())
}

pub(crate) fn validate_cursor_name(name: &str) -> Result<(), Error> {
    check_limit("the size of the cursor's name in bytes", name.len(), MAX_CURSOR_NAME_BYTES)?;
    let is_valid = !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-/".contains(&byte));
    require!(
        is_valid,
        "the cursor's name is {name:?}, but must be 1 or more ASCII letters, digits, '.', '_', '-' and '/'"
    );
    Ok(())
}

fn validate_history(history: &HistoryRequest) -> Result<(), Error> {
    let HistoryRequest { from_time, to_time, .. } = *history;
    require!(to_time == 0 || from_time < to_time, "to_time is {to_time}, but must be 0 or above from_time {from_time}");
    if let Some(cursor) = history.cursor {
        let is_valid = cursor.generation > 0 && cursor.start_offset < cursor.end_offset;
        require!(is_valid, "cursor is {cursor:?}, but must be unset or the next_cursor of the previous page");
    }
    require!(!history.key.is_empty(), "key is empty");
    check_limit("the key size in bytes", history.key.len(), MAX_KEY_BYTES)?;
    check_limit("max_changes", history.max_changes as usize, MAX_HISTORY_CHANGES)
}

fn validate_page_limits(max_records: u32, max_bytes: u32) -> Result<(), Error> {
    check_limit("max_records", max_records as usize, MAX_READ_RECORDS)?;
    check_limit("max_bytes", max_bytes as usize, MAX_REPLY_BYTES)
}

fn resolve_group<'a>(
    named_group: Option<u32>,
    keys: impl Iterator<Item = &'a bytes::Bytes>,
    metadata: &ClusterMetadata,
) -> Result<u32, Error> {
    if let Some(group) = named_group {
        return Ok(group);
    }
    let mut first_group = None;
    for key in keys {
        let Some(group) = metadata.find_group(key) else {
            let message = format!("metadata version {} has no hash range for a key", metadata.version);
            return Err(Error::not_applied(ErrorCode::Unavailable, message));
        };
        let first = *first_group.get_or_insert(group);
        require!(first == group, "the keys map to groups {first} and {group}: set group, or use keys of one group");
    }
    first_group.ok_or_else(|| Error::invalid_argument("group is unset, and the request has no key that selects one"))
}
