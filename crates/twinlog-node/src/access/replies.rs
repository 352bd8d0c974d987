//! Removes from results what their caller may not read.

use std::sync::Arc;

use twinlog_net::ConnectionInfo;
use twinlog_proto::v1::AccessOperation::{self, Read};
use twinlog_proto::v1::{
    ClusterMetadata, Cursor, Debit, Error, ErrorCode, FailedBalance, NodeStatus, Record,
    call_reply::Result as CallResult, system_record::Row,
};

use super::pages::PageFilter;
use super::restriction::Restriction;

/// What the filter of a result must know about its request. The keys in a result are filtered by the latest grants.
#[derive(Default)]
#[must_use]
pub(crate) struct ReplyFilter {
    pub(super) hides_balances: bool,
    pub(super) hides_payer_balance: bool,
    pub(super) hides_other_requests: bool,
    /// Set if the append has several debits with a minimum, of which one has a hidden balance. The first such record.
    pub(super) hidden_overdraft_index: Option<u32>,
    pub(super) page_filter: Option<Box<PageFilter>>,
}

impl ReplyFilter {
    /// Prepares `result` for the client of `connection`. `get_metadata` returns the current metadata.
    #[inline]
    pub fn filter_result(
        self,
        connection: &ConnectionInfo,
        get_metadata: impl FnOnce() -> Arc<ClusterMetadata>,
        result: &mut CallResult,
    ) {
        match result {
            CallResult::Append(reply) => {
                if self.hides_balances {
                    reply.balances.clear();
                }
                reply.payer_balance.take_if(|_| self.hides_payer_balance);
            }
            CallResult::Error(error) if self.hides_other_requests && error.code() == ErrorCode::IdempotencyMismatch => {
                error.message = "the idempotency_key or the sequence belongs to another request".into();
            }
            CallResult::Error(error) if self.hides_other_requests => self.filter_refusal(error),
            _ => {
                if let Some(restriction) = Restriction::find(connection, &get_metadata())
                    && let Err(error) = restriction.filter_read_result(result)
                {
                    *result = CallResult::Error(error);
                }
                if let Some(page_filter) = &self.page_filter {
                    page_filter.apply_to_result(result);
                }
            }
        }
    }

    /// The index of an overdraft would show that a hidden balance covers an earlier debit.
    fn filter_refusal(&self, error: &mut Error) {
        match (error.code(), self.hidden_overdraft_index) {
            (ErrorCode::Overdraft, Some(index)) => {
                (error.failed_index, error.failed_balance) = (index, FailedBalance::Unspecified.into());
                error.message = format!("record {index}, or a later debit: the balance would be below its minimum");
            }
            (ErrorCode::BalanceOverflow, _) => {
                error.message += ", or the limit of 2^61 to 2^62 for a caller without read on a changed balance";
            }
            _ => {}
        }
    }
}

/// Prepares `status` for the client of `connection`.
pub(crate) fn filter_status(connection: &ConnectionInfo, metadata: &ClusterMetadata, status: &mut NodeStatus) {
    if let Some(restriction) = Restriction::find(connection, metadata) {
        status.replicas.iter_mut().for_each(|replica| restriction.filter_cursors(&mut replica.cursors));
    }
}

impl Restriction<'_> {
    /// Fails if a grant of the request has been withdrawn since its start, or if it names a hold of another key.
    fn filter_read_result(self, result: &mut CallResult) -> Result<(), Error> {
        self.hide_counterparties(result);
        match result {
            CallResult::Get(reply) => {
                return reply
                    .results
                    .iter()
                    .flat_map(|result| &result.record)
                    .try_for_each(|record| self.check_record(record));
            }
            CallResult::Read(reply) => {
                self.require_any_grant(Read)?;
                self.redact_records(&mut reply.records);
            }
            CallResult::Fetch(reply) => {
                self.require_any_grant(Read)?;
                reply.pages.iter_mut().for_each(|page| self.redact_records(&mut page.records));
            }
            CallResult::Scan(reply) => {
                self.require_any_grant(Read)?;
                reply.records.retain(|record| record.system.is_none() || self.may_read_record(record));
                return reply.records.iter().try_for_each(|record| self.check_record(record));
            }
            CallResult::History(reply) => {
                for change in &mut reply.changes {
                    change.record.iter().try_for_each(|record| self.check_record(record))?;
                    change.credits.retain(|credit| self.may_read(&credit.key));
                    for hold in [&mut change.new_hold, &mut change.closed_hold, &mut change.expired_hold] {
                        hold.take_if(|hold| !self.may_read(&hold.key));
                    }
                }
            }
            CallResult::ListCredits(reply) => {
                self.require_any_grant(Read)?;
                reply.records.retain(|record| self.may_read_record(record));
                reply.redacted = !self.may_read(b"");
            }
            CallResult::ListCursors(reply) => self.filter_cursors(&mut reply.cursors),
            CallResult::ReadEntries(_) => self.require_grant(Read, b"", "all keys")?,
            CallResult::Error(_)
            | CallResult::Append(_)
            | CallResult::Trim(_)
            | CallResult::GetLeader(_)
            | CallResult::Seal(_)
            | CallResult::Ledgers(_)
            | CallResult::Deliver(_)
            | CallResult::Reconcile(_)
            | CallResult::Restore(_)
            | CallResult::CommitCursor(_)
            | CallResult::DeleteCursor(_) => {}
        }
        Ok(())
    }

    /// Removes the unreadable payers from the credits of `result`, and the unreadable payees from its payments.
    fn hide_counterparties(self, result: &mut CallResult) {
        let filter_record = |record: &mut Record| {
            let row_debit = match record.system.as_mut().and_then(|system| system.row.as_mut()) {
                Some(Row::Hold(hold) | Row::ClosedHold(hold) | Row::ExpiredHold(hold)) => hold.debit.as_mut(),
                Some(Row::Outbox(outbox)) => outbox.debit.as_mut(),
                Some(Row::DebitCopy(copy)) => copy.outbox.as_mut().and_then(|outbox| outbox.debit.as_mut()),
                Some(Row::Received(_) | Row::Settled(_)) | None => None,
            };
            record.debit.iter_mut().chain(row_debit).for_each(|debit| self.hide_payer(debit));
            record.payment.iter_mut().for_each(|payment| payment.credits.retain(|credit| self.may_read(&credit.key)));
        };
        match result {
            CallResult::Get(reply) => {
                reply.results.iter_mut().flat_map(|result| &mut result.record).for_each(filter_record)
            }
            CallResult::Read(reply) => reply.records.iter_mut().for_each(filter_record),
            CallResult::Fetch(reply) => {
                reply.pages.iter_mut().flat_map(|page| &mut page.records).for_each(filter_record)
            }
            CallResult::Scan(reply) => reply.records.iter_mut().for_each(filter_record),
            CallResult::ListCredits(reply) => reply.records.iter_mut().for_each(filter_record),
            CallResult::History(reply) => {
                for change in &mut reply.changes {
                    change.record.iter_mut().for_each(filter_record);
                    let holds = [&mut change.new_hold, &mut change.closed_hold, &mut change.expired_hold];
                    holds
                        .into_iter()
                        .flatten()
                        .flat_map(|hold| &mut hold.debit)
                        .for_each(|debit| self.hide_payer(debit));
                }
            }
            _ => {}
        }
    }

    fn hide_payer(self, debit: &mut Debit) {
        if !self.may_read(&debit.payer) {
            debit.payer.clear();
        }
    }

    /// Keeps the offsets consecutive, so that a reader can still detect a gap.
    fn redact_records(self, records: &mut [Record]) {
        for record in records {
            match get_owner_key(record) {
                Some(key) if self.may_read(key) => continue,
                Some(_) => {}
                // Such as the timer of a hold, whose key is unknown here.
                None => {
                    if !self.may_read(b"") {
                        record.writer.clear();
                    }
                    continue;
                }
            }
            let Record { offset, timestamp, logical_time, last_in_append, .. } = *record;
            let system = Some(Box::default());
            *record =
                Record { offset, timestamp, logical_time, last_in_append, system, redacted: true, ..Record::default() };
        }
    }

    fn filter_cursors(self, cursors: &mut Vec<Cursor>) {
        cursors.retain(|cursor| self.list.allows_operation(AccessOperation::Cursor, cursor.name.as_bytes()));
    }

    fn may_read_record(self, record: &Record) -> bool {
        get_owner_key(record).is_none_or(|key| self.may_read(key))
    }

    fn check_record(self, record: &Record) -> Result<(), Error> {
        get_owner_key(record).map_or(Ok(()), |key| self.require_grant(Read, key, "the key of a result"))
    }
}

/// Returns the key whose readers may read `record`, or `None` if it has only offsets.
fn get_owner_key(record: &Record) -> Option<&[u8]> {
    let Some(system) = &record.system else { return Some(&record.key) };
    let Some(row) = &system.row else { return record.payment.as_ref().map(|decline| &decline.payer[..]) };
    match row {
        Row::Hold(hold) | Row::ClosedHold(hold) | Row::ExpiredHold(hold) => Some(&hold.key),
        Row::Outbox(outbox) => Some(get_credited_key(outbox)),
        Row::DebitCopy(copy) => Some(copy.outbox.as_ref().map_or(&[], get_credited_key)),
        Row::Received(_) | Row::Settled(_) => None,
    }
}

fn get_credited_key(outbox: &twinlog_proto::v1::OutboxCredit) -> &[u8] {
    outbox.credit.as_ref().map_or(&[], |credit| &credit.key)
}
