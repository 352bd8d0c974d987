//! Decides whether a caller may make a request.

use std::ops::Range;

use twinlog_net::{ConnectionInfo, Permission};
use twinlog_proto::limits::{MAX_APPEND_RECORDS, REMAINDER_CURSOR_NAME};
use twinlog_proto::v1::AccessOperation::{Credit, Cursor, Debit, Id, Manage, Read, TransferIn, TransferOut, Write};
use twinlog_proto::v1::{
    AppendRequest, ClusterMetadata, Error, ErrorCode, GetRequest, ScanScope, Transfer, call::Request,
    ledgers_request::Change, transfer::Funding,
};
use twinlog_shard::AdminRequest;

use super::pages::PageFilter;
use super::replies::ReplyFilter;
use super::restriction::Restriction;

/// The largest `add` to a key that the caller may not read. A whole append of these overflows no balance within ±2^62.
/// Otherwise the `failed_index` of refused appends would allow a binary search for the balance.
const MAX_UNREADABLE_DELTA: u64 = (1 << 62) / MAX_APPEND_RECORDS as u64;

/// An overflow at a known limit would reveal the balance from the sum of the applied credits. With a limit that is drawn
/// from this range for each attempt, balances that differ by d differ by d / 2^61 in the probability of a refusal.
const BALANCE_LIMITS: Range<u64> = 1 << 61..1 << 62;

const UUID_DIGIT_COUNT: usize = 32;

/// Returns the permission that `method` of the `Admin` service needs.
pub(crate) fn get_admin_permission(method: &str) -> Permission {
    match method {
        "GetNodeInfo" | "GetNodeStatus" => Permission::Read,
        "GetCachedMetadata" | "CheckStore" | "ReadReplica" => Permission::Inspect,
        "UpdateMetadata" | "ApplyMetadataDelta" => Permission::UpdateMetadata,
        "SaveWalPosition" | "GetWalPosition" => Permission::Replicate,
        _ => Permission::Administer,
    }
}

/// Checks that the grants of the client of `connection` allow `request`, which concerns all keys of a replica.
pub(crate) fn authorize_admin_request(
    connection: &ConnectionInfo,
    metadata: &ClusterMetadata,
    request: &AdminRequest,
) -> Result<(), Error> {
    let operation =
        if matches!(request, AdminRequest::ReadReplica(_) | AdminRequest::VerifyReplica(_)) { Read } else { Write };
    Restriction::find(connection, metadata)
        .map_or(Ok(()), |restriction| restriction.require_grant(operation, b"", "all keys"))
}

/// Checks that the role and the grants of the client of `connection` allow `request`. Returns the filter of its result.
#[inline]
pub(crate) fn authorize_call(
    connection: &ConnectionInfo,
    metadata: &ClusterMetadata,
    request: &mut Request,
) -> Result<ReplyFilter, Error> {
    let result = connection.check_permission(get_permission(request));
    result.map_err(|error| Error::not_applied(ErrorCode::PermissionDenied, error.to_string()))?;
    match Restriction::find(connection, metadata) {
        None => Ok(ReplyFilter::default()),
        Some(restriction) => {
            if let Request::Append(append) = request {
                restriction.check_ids(append)?;
            }
            restriction.check_request(request)
        }
    }
}

#[inline]
fn get_permission(request: &Request) -> Permission {
    match request {
        Request::Append(_) => Permission::Append,
        Request::CommitCursor(_) | Request::DeleteCursor(_) if request.changes_holding_cursor() => Permission::Trim,
        // This cursor keeps the alert of an incomplete repair on.
        Request::CommitCursor(commit) if commit.name == REMAINDER_CURSOR_NAME => Permission::Trim,
        Request::DeleteCursor(deletion) if deletion.name == REMAINDER_CURSOR_NAME => Permission::Trim,
        Request::Ledgers(ledgers) if ledgers.change.is_some() => Permission::Trim,
        // A seal of the future would move later payments across the end of a day.
        Request::Seal(seal) if seal.only_past => Permission::Read,
        Request::Ledgers(_)
        | Request::Get(_)
        | Request::Read(_)
        | Request::Fetch(_)
        | Request::Scan(_)
        | Request::History(_)
        | Request::GetLeader(_)
        | Request::ListCredits(_)
        | Request::CommitCursor(_)
        | Request::ListCursors(_)
        | Request::DeleteCursor(_) => Permission::Read,
        Request::Trim(_) | Request::Seal(_) | Request::Reconcile(_) | Request::Restore(_) | Request::ReadEntries(_) => {
            Permission::Trim
        }
        Request::Deliver(_) => Permission::Replicate,
    }
}

/// The client libraries and the import draw their own producer IDs, which cannot have a granted prefix. Any other text
/// beside the digits of a UUID may be the prefix of another name.
fn is_drawn_id(producer_id: &str) -> bool {
    let mut digits = producer_id.strip_prefix("import-").unwrap_or(producer_id).bytes().filter(|byte| *byte != b'-');
    digits.clone().count() == UUID_DIGIT_COUNT && digits.all(|byte| byte.is_ascii_hexdigit())
}

impl Restriction<'_> {
    fn check_request(self, request: &mut Request) -> Result<ReplyFilter, Error> {
        if request.changes_holding_cursor() {
            self.require_grant(Read, b"", "all keys")?;
        }
        let result = match request {
            Request::Append(append) => return self.check_append(append),
            Request::Get(get) => self.check_get(get),
            Request::Ledgers(ledgers) => {
                (ledgers.change.iter()).try_for_each(|(Change::Add(prefix) | Change::Remove(prefix))| {
                    [Write, Manage]
                        .into_iter()
                        .try_for_each(|operation| self.require_grant(operation, prefix, "this ledger"))
                })
            }
            Request::Scan(scan) if scan.scope() != ScanScope::Holds => {
                self.require_grant(Read, &scan.prefix, "all keys with this prefix")
            }
            Request::History(history) => self.require_grant(Read, &history.key, "this key"),
            // The filter removes the records of other keys from these results.
            Request::Read(_) | Request::Fetch(_) | Request::Scan(_) | Request::ListCredits(_) | Request::Seal(_) => {
                self.require_any_grant(Read)
            }
            Request::ListCursors(list) if list.name.is_empty() => Ok(()),
            Request::ListCursors(list) => self.require_grant(Cursor, list.name.as_bytes(), "this cursor"),
            Request::CommitCursor(commit) => self.require_grant(Cursor, commit.name.as_bytes(), "this cursor"),
            Request::DeleteCursor(deletion) => self.require_grant(Cursor, deletion.name.as_bytes(), "this cursor"),
            Request::ReadEntries(_) => self.require_grant(Read, b"", "all keys"),
            // A reconciliation from filtered reads would miss the credits of other keys.
            Request::Reconcile(_) => {
                [Write, Read].into_iter().try_for_each(|operation| self.require_grant(operation, b"", "all keys"))
            }
            Request::Trim(_) | Request::Restore(_) | Request::Deliver(_) => self.require_grant(Write, b"", "all keys"),
            Request::GetLeader(_) => Ok(()),
        };
        result?;
        let page_filter = if self.may_read(b"") { None } else { PageFilter::take_from_request(request).map(Box::new) };
        Ok(ReplyFilter { page_filter, ..ReplyFilter::default() })
    }

    fn check_get(self, get: &GetRequest) -> Result<(), Error> {
        for (operation, keys, field) in [(Read, &get.keys, "keys"), (Id, &get.idempotency_keys, "idempotency_keys")] {
            (keys.iter().enumerate())
                .try_for_each(|(index, key)| self.require_grant(operation, key, format_args!("{field}[{index}]")))?;
        }
        // A name that may send a request learns its outcome from a repeat too.
        if get.count_keys() > 0 && get.count_keys() == get.idempotency_keys.len() {
            Ok(())
        } else {
            self.require_any_grant(Read)
        }
    }

    fn check_append(self, append: &mut AppendRequest) -> Result<ReplyFilter, Error> {
        let mut filter = ReplyFilter { hides_other_requests: !self.may_read(b""), ..ReplyFilter::default() };
        let (mut minimum_count, mut has_hidden_minimum) = (0, false);
        for (index, record) in append.records.iter().enumerate() {
            // A balance that expires is deleted later.
            let operation = match record.add.filter(|_| !record.expires) {
                Some(change) if change.delta < 0 => Debit,
                Some(_) => Credit,
                None if record.account.is_some() => Manage,
                None => Write,
            };
            self.require_grant(operation, &record.key, format_args!("records[{index}]"))?;
            if let Some(change) = record.account.as_ref().filter(|_| !self.may_read(&record.key)) {
                filter.hides_balances = true;
                // As for a payer, such a minimum would only test the balance.
                if change.minimum.is_some_and(|minimum| minimum > 0) {
                    self.require_grant(Read, &record.key, format_args!("the minimum of records[{index}]"))?;
                }
            }
            if record.add.is_some_and(|change| change.minimum.is_some()) {
                minimum_count += 1;
                filter.hidden_overdraft_index.get_or_insert(index as u32);
            }
            if let Some(change) = record.add.filter(|_| !self.may_read(&record.key)) {
                filter.hides_balances = true;
                has_hidden_minimum |= change.minimum.is_some();
                if change.delta.unsigned_abs() > MAX_UNREADABLE_DELTA {
                    self.require_grant(Read, &record.key, format_args!("the delta beyond 2^52 of records[{index}]"))?;
                }
                // Any other minimum than an overdraft limit only tests the balance.
                if change.minimum.is_some_and(|minimum| minimum > 0 || change.delta >= 0) {
                    self.require_grant(Read, &record.key, format_args!("the minimum of records[{index}]"))?;
                }
            }
        }
        for (index, condition) in append.conditions.iter().enumerate() {
            condition
                .get_key()
                .map_or(Ok(()), |key| self.require_grant(Read, key, format_args!("conditions[{index}]")))?;
        }
        let mut has_hidden_payee = false;
        if let Some(transfer) = &mut append.transfer {
            self.check_transfer(transfer)?;
            filter.hides_payer_balance = transfer.get_payer().is_some_and(|payer| !self.may_read(&payer.key));
            minimum_count += usize::from(transfer.get_payer().is_some());
            has_hidden_payee = transfer.credits.iter().any(|credit| !self.may_read(&credit.key));
        }
        // The payer is debited last, so its outcome changes no index.
        filter.hidden_overdraft_index.take_if(|_| !has_hidden_minimum || minimum_count == 1);
        if filter.hides_balances || filter.hides_payer_balance || has_hidden_payee {
            append.balance_limit = rand::random_range(BALANCE_LIMITS);
        }
        Ok(filter)
    }

    /// All writers of a group share its idempotency keys, hold IDs and producer IDs, so the first to use one excludes the others.
    fn check_ids(self, append: &AppendRequest) -> Result<(), Error> {
        let hold_id = append.transfer.as_ref().and_then(|transfer| Some(&transfer.new_hold.as_ref()?.id));
        let key = Some(&append.idempotency_key).filter(|key| !key.is_empty());
        let producer_id =
            Some(append.producer_id.as_str()).filter(|id| !id.is_empty() && !is_drawn_id(id)).map(str::as_bytes);
        let ids = [
            key.map(|key| (&key[..], "idempotency_key")),
            hold_id.map(|id| (&id[..], "transfer.new_hold.id")),
            producer_id.map(|id| (id, "a producer_id that is no UUID")),
        ];
        ids.into_iter().flatten().try_for_each(|(id, field)| self.require_grant(Id, id, field))
    }

    fn check_transfer(self, transfer: &mut Transfer) -> Result<(), Error> {
        match &transfer.funding {
            Some(Funding::Payer(payer)) => {
                self.require_grant(TransferOut, &payer.key, "transfer.payer")?;
                if payer.minimum > 0 {
                    self.require_grant(Read, &payer.key, "the minimum of transfer.payer")?;
                }
                // An overdraft brings money into the ledger.
                if payer.minimum < 0 {
                    self.require_grant(Debit, &payer.key, "the negative minimum of transfer.payer")?;
                }
            }
            Some(Funding::HoldId(_)) | None => self.require_any_grant(TransferOut)?,
        }
        // Only the leader knows the key of a hold. After a restore, a new hold can expire an overdue one with its ID.
        if transfer.get_payer().is_none() || transfer.new_hold.is_some() {
            transfer.hold_key_prefixes = self.list.iterate_prefixes(TransferOut).cloned().collect();
        }
        (transfer.credits.iter().enumerate()).try_for_each(|(index, credit)| {
            self.require_grant(TransferIn, &credit.key, format_args!("transfer.credits[{index}]"))
        })
    }
}
