//! The statement of an account: its changes in a range of logical times, oldest first, between two balances.

use std::ops::Range;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use prost::Message;
use twinlog_proto::limits::{DEFAULT_READ_BYTES, MAX_HISTORY_CHANGES};

use super::past::{GroupLog, TimeBoundary, create_trimmed_error, require_balance, undo_change};
use crate::{
    Change, Client, ClusterMetadata, Error, ErrorCode, GetRequest, HistoryRequest, Hold, ReadRequest, Request,
    StatementLine, StatementLineKind, StatementReply, StatementRequest,
};

/// `History` is newest first. A statement keeps this much of its oldest pages, and reads the others a second time.
const MAX_KEPT_PAGE_BYTES: usize = 4 << 20;
/// The pages of that second pass that are in flight. A node searches for two at a time.
const CONCURRENT_PAGE_COUNT: usize = 3;

/// Has the records of accounts. [`Client`] reads those of a cluster.
pub trait ChangeSource: Send + Sync {
    /// Returns the changes of `key` in `group` whose logical time is in `times`. An end of `u64::MAX` means the present.
    /// If any of them may be missing, this call or a page fails.
    fn read_changes<'a>(
        &'a self,
        group: u32,
        key: &'a Bytes,
        times: Range<u64>,
    ) -> BoxFuture<'a, Result<AccountChanges, Error>>;
}

/// The result of [`ChangeSource::read_changes`].
pub struct AccountChanges {
    /// The balance before the time range, or `None` if the key was absent.
    pub opening_balance: Option<i64>,
    /// Oldest first.
    pub pages: BoxStream<'static, Result<Vec<Change>, Error>>,
}

/// Returns the pages of a statement from `source`, at least one. The statement is complete if the stream ends without
/// an error. `metadata` maps the key to its group.
pub async fn open_statement(
    source: &dyn ChangeSource,
    metadata: &ClusterMetadata,
    StatementRequest { group, key, from_time, to_time }: StatementRequest,
) -> Result<BoxStream<'static, Result<StatementReply, Error>>, Error> {
    let selection = HistoryRequest { group, from_time, to_time, ..HistoryRequest::new(key.clone()) };
    let group = Request::from(selection).validate_and_resolve_group(metadata)?;
    let changes = source.read_changes(group, &key, from_time..if to_time == 0 { u64::MAX } else { to_time }).await?;
    let (opening_balance, was_absent) = (changes.opening_balance.unwrap_or(0), changes.opening_balance.is_none());
    let first_page =
        StatementReply { group, opening_balance, closing_balance: opening_balance, was_absent, lines: Vec::new() };
    let mut last_page = first_page.clone();
    let later_pages = changes.pages.map(move |changes| create_pages(&mut last_page, changes?));
    let later_pages = later_pages.map_ok(|pages| stream::iter(pages).map(Ok)).try_flatten();
    Ok(stream::iter([Ok(first_page)]).chain(later_pages).boxed())
}

/// Returns the lines of `changes` in pages that fit into a gRPC message. They follow `last_page`, which has no lines.
fn create_pages(last_page: &mut StatementReply, changes: Vec<Change>) -> Result<Vec<StatementReply>, Error> {
    let (mut pages, mut page_bytes) = (Vec::<StatementReply>::new(), usize::MAX);
    for change in changes {
        let line = create_line(last_page.closing_balance, change)?;
        last_page.closing_balance = line.balance;
        if page_bytes >= DEFAULT_READ_BYTES {
            pages.push(last_page.clone());
            page_bytes = 0;
        }
        page_bytes += line.encoded_len();
        let page = pages.last_mut().expect("the first line starts a page");
        page.closing_balance = line.balance;
        page.lines.push(line);
    }
    Ok(pages)
}

/// Fails unless `change` continues `previous_balance`, so that a gap in the source gives no statement.
fn create_line(previous_balance: i64, change: Change) -> Result<StatementLine, Error> {
    let Change { record, idempotency_key, mut credits, new_hold, closed_hold, expired_hold } = change;
    let record = record.unwrap_or_default();
    let (offset, balance) = (record.offset, require_balance(&record)?.unwrap_or(0));
    if record.delta.is_some() && undo_change(&record)?.unwrap_or(0) != previous_balance {
        let message = format!("the change at offset {offset} does not continue the balance {previous_balance}");
        return Err(Error::not_applied(ErrorCode::DataDamaged, message));
    }
    // The amount of a rejected credit has never been the account's, so the account has not paid what that funds.
    credits.retain(|_| !closed_hold.as_ref().is_some_and(Hold::is_rejected_credit));
    let [new_hold, closed_hold, expired_hold] =
        [new_hold, closed_hold, expired_hold].map(|hold| hold.filter(|hold| !hold.is_rejected_credit()));
    let get_amount = |hold: &Option<Hold>| hold.as_ref().map_or(0, |hold| i128::from(hold.amount));
    let held_change = get_amount(&new_hold) - get_amount(&closed_hold) - get_amount(&expired_hold);
    let amount = i128::from(balance) - i128::from(previous_balance) + held_change;
    let kind = match amount {
        _ if expired_hold.is_some() => StatementLineKind::Expiry,
        ..0 if record.source_group.is_some() => StatementLineKind::Reversal,
        ..0 if closed_hold.is_some() => StatementLineKind::Capture,
        ..0 => StatementLineKind::Debit,
        1.. => StatementLineKind::Credit,
        0 if new_hold.is_some() => StatementLineKind::Hold,
        0 if closed_hold.is_some() => StatementLineKind::Void,
        0 => StatementLineKind::Other,
    };
    let convert_amount = |amount: i128| {
        let message = || format!("the change at offset {offset} has the amount {amount}, which exceeds 64 bits");
        i64::try_from(amount).map_err(|_| Error::not_applied(ErrorCode::BalanceOverflow, message()))
    };
    let (mut reference, mut counterparties, mut headers) = (idempotency_key, Vec::new(), record.headers);
    // A hold that a rejected credit has funded keeps the debit of that credit, which is not the cause of its end.
    if let Some(debit) = record.debit.filter(|_| closed_hold.is_none() && expired_hold.is_none()) {
        reference = debit.reference;
        counterparties.extend(Some(debit.payer).filter(|payer| !payer.is_empty()));
    }
    for credit in credits {
        counterparties.push(credit.key);
        headers.extend(credit.headers);
    }
    Ok(StatementLine {
        offset,
        time: record.logical_time,
        kind: kind.into(),
        amount: convert_amount(amount)?,
        held_change: convert_amount(held_change)?,
        balance,
        reference,
        counterparties,
        hold_id: closed_hold.or(expired_hold).or(new_hold).map(|hold| hold.id).unwrap_or_default(),
        headers,
    })
}

/// One page of `History`.
enum HistoryPage {
    Kept(Vec<Change>),
    /// To be read again.
    Dropped(Range<u64>),
}

impl GroupLog {
    async fn require_boundary(&self, time: u64) -> Result<u64, Error> {
        match self.find_boundary(time).await? {
            TimeBoundary::Offset(offset) => Ok(offset),
            TimeBoundary::Trimmed { earliest_time } => Err(create_trimmed_error(self.group, time, earliest_time)),
        }
    }

    /// Returns the pages with the changes of `key` within `offsets`, oldest first. Those up to `max_kept_bytes`, and at
    /// least the first, are kept.
    async fn list_pages(
        &self,
        key: &Bytes,
        mut offsets: Range<u64>,
        max_kept_bytes: usize,
    ) -> Result<Vec<HistoryPage>, Error> {
        let (mut pages, mut kept_pages) = (Vec::new(), std::collections::VecDeque::new());
        let mut kept_bytes = 0;
        while !offsets.is_empty() {
            let mut page = self.read_history(key, offsets.clone(), MAX_HISTORY_CHANGES).await?;
            self.check_completeness(&page)?;
            offsets.end = page.next_cursor.map_or(0, |cursor| cursor.end_offset);
            let get_offset = |change: &Change| change.record.as_ref().map_or(0, |record| record.offset);
            let Some((last, first)) = page.changes.first().zip(page.changes.last()) else { continue };
            let (page_offsets, page_bytes) = (get_offset(first)..get_offset(last) + 1, page.encoded_len());
            kept_bytes += page_bytes;
            while kept_bytes > max_kept_bytes
                && let Some((page_offsets, page_bytes, _)) = kept_pages.pop_front()
            {
                kept_bytes -= page_bytes;
                pages.push(HistoryPage::Dropped(page_offsets));
            }
            page.changes.reverse();
            kept_pages.push_back((page_offsets, page_bytes, page.changes));
        }
        pages.extend(kept_pages.into_iter().map(|(_, _, changes)| HistoryPage::Kept(changes)));
        pages.reverse();
        Ok(pages)
    }

    fn load_pages(self, key: Bytes, pages: Vec<HistoryPage>) -> BoxStream<'static, Result<Vec<Change>, Error>> {
        stream::iter(pages)
            .map(move |page| self.clone().load_page(key.clone(), page))
            .buffered(CONCURRENT_PAGE_COUNT)
            .boxed()
    }

    async fn load_page(self, key: Bytes, page: HistoryPage) -> Result<Vec<Change>, Error> {
        match page {
            HistoryPage::Kept(changes) => Ok(changes),
            HistoryPage::Dropped(offsets) => {
                let parts = self.list_pages(&key, offsets, usize::MAX).await?.into_iter();
                Ok(parts
                    .flat_map(|part| if let HistoryPage::Kept(changes) = part { changes } else { Vec::new() })
                    .collect())
            }
        }
    }
}

impl ChangeSource for Client {
    fn read_changes<'a>(
        &'a self,
        group: u32,
        key: &'a Bytes,
        times: Range<u64>,
    ) -> BoxFuture<'a, Result<AccountChanges, Error>> {
        async move {
            let (log, end_offset) = self.open_time_range(group, key, &times).await?;
            let start_offset = log.require_boundary(times.start).await?;
            let end_offset = match end_offset {
                Some(end_offset) => end_offset,
                None => log.require_boundary(times.end).await?,
            };
            let pages = log.list_pages(key, start_offset..end_offset, MAX_KEPT_PAGE_BYTES).await?;
            let first_record = match pages.first() {
                Some(HistoryPage::Kept(changes)) => changes[0].record.as_ref().filter(|record| record.delta.is_some()),
                _ => None,
            };
            let opening_balance = match first_record {
                Some(record) => undo_change(record)?,
                None => {
                    let balance = log.read_balance_before(key, start_offset).await?;
                    // A get names no generation.
                    log.read_status().await.map(|_| balance)?
                }
            };
            Ok(AccountChanges { opening_balance, pages: log.load_pages(key.clone(), pages) })
        }
        .boxed()
    }
}

impl Client {
    /// Makes the changes in `times` final. Also returns the end of the log if they last until the present.
    async fn open_time_range(
        &self,
        group: u32,
        key: &Bytes,
        times: &Range<u64>,
    ) -> Result<(GroupLog, Option<u64>), Error> {
        self.require_version_7("a statement").await?;
        let client = self.get_page_client();
        Ok(if times.end == u64::MAX {
            if times.start > 0 {
                GroupLog::seal_before(client.clone(), group, times.start).await?;
            }
            let reply = client.get(GetRequest { group: Some(group), ..GetRequest::new([key.clone()]) }).await?;
            (
                GroupLog { client, group, generation: reply.header.unwrap_or_default().generation },
                Some(reply.end_offset),
            )
        } else {
            (GroupLog::seal_before(client, group, times.end).await?, None)
        })
    }

    /// Like [`ChangeSource::read_changes`], for a caller that has the records below `min_offset` from elsewhere. Returns the
    /// generation, and the pages of the later changes.
    pub async fn read_changes_from_offset(
        &self,
        group: u32,
        key: &Bytes,
        times: Range<u64>,
        min_offset: u64,
    ) -> Result<(u64, BoxStream<'static, Result<Vec<Change>, Error>>), Error> {
        let (log, end_offset) = self.open_time_range(group, key, &times).await?;
        let find_offset = async |time| match log.find_boundary(time).await? {
            TimeBoundary::Offset(offset) => Ok::<_, Error>(offset.max(min_offset)),
            TimeBoundary::Trimmed { .. } => Ok(min_offset),
        };
        let start_offset = find_offset(times.start).await?;
        let end_offset = if let Some(end_offset) = end_offset { end_offset } else { find_offset(times.end).await? };
        // This fails if a trimmed boundary can be above `min_offset`.
        log.client.read(ReadRequest { max_records: 1, ..log.create_read(start_offset) }).await?;
        let pages = log.list_pages(key, start_offset..end_offset, MAX_KEPT_PAGE_BYTES).await?;
        Ok((log.generation, log.load_pages(key.clone(), pages)))
    }

    /// Returns the statement of an account. Its balances are those that [`Client::read_balances`] has for the same
    /// times. The client's timeout applies to each of its calls.
    ///
    /// ```no_run
    /// # use twinlog_client::*;
    /// # async fn run_example(client: Client, from_time: u64, to_time: u64) -> Result<(), Error> {
    /// let request = StatementRequest { key: "eur/alice".into(), from_time, to_time, group: None };
    /// let statement = client.read_statement(request).await?;
    /// println!("{} lines lead to {}", statement.lines.len(), statement.closing_balance);
    /// # Ok(()) }
    /// ```
    pub async fn read_statement(&self, request: StatementRequest) -> Result<StatementReply, Error> {
        let append_page = |mut statement: StatementReply, mut page: StatementReply| async move {
            statement.lines.append(&mut page.lines);
            Ok(StatementReply { lines: statement.lines, ..page })
        };
        self.open_statement(request).await?.try_fold(StatementReply::default(), append_page).await
    }

    /// Like [`Client::read_statement`], in pages, for more lines than fit in memory.
    pub async fn open_statement(
        &self,
        request: StatementRequest,
    ) -> Result<BoxStream<'static, Result<StatementReply, Error>>, Error> {
        open_statement(self, &self.get_metadata(), request).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Record;

    fn create_change(offset: u64, delta: i64, balance: i64) -> Change {
        let (value, previous_offset) = (balance.to_string().into(), offset.checked_sub(1));
        let record = Record { offset, value, delta: Some(delta), previous_offset, ..Record::default() };
        Change { record: Some(record), ..Change::default() }
    }

    #[test]
    fn missing_change_fails_the_statement() {
        let changes = vec![create_change(0, 5, 5), create_change(2, 1, 9)];
        let error = create_pages(&mut StatementReply::default(), changes).unwrap_err();
        assert_eq!(error.message, "the change at offset 2 does not continue the balance 5");
    }

    #[test]
    fn large_lines_are_divided_into_pages_with_their_own_closing_balances() {
        let create_large_change = |offset: u64| Change {
            idempotency_key: vec![0; DEFAULT_READ_BYTES / 2].into(),
            ..create_change(offset, 1, offset as i64 + 1)
        };
        let pages = create_pages(&mut StatementReply::default(), (0..5).map(create_large_change).collect()).unwrap();
        assert_eq!(
            Vec::from_iter(pages.iter().map(|page| (page.lines.len(), page.closing_balance))),
            [(2, 2), (2, 4), (1, 5)]
        );
    }

    #[test]
    fn capture_has_its_own_reference_although_its_hold_has_a_debit() {
        let mut change = Change { idempotency_key: "capture".into(), ..create_change(0, 25, 25) };
        change.closed_hold = Some(Hold { id: "order".into(), amount: 30, ..Hold::default() });
        let debit = crate::Debit { payer: "first payer".into(), reference: "first".into(), timestamp: 1 };
        change.record.as_mut().unwrap().debit = Some(debit.into());
        let line = create_line(0, change).unwrap();
        assert_eq!((line.amount, line.reference, line.counterparties), (-5, "capture".into(), vec![]));
    }

    #[test]
    fn remainder_of_a_rejected_credit_is_money_received() {
        let hold = Hold { id: "rejected/1/7".into(), amount: 30, ..Hold::default() };
        let credits = vec![crate::Credit::new("other", 5)];
        let line = create_line(0, Change { closed_hold: Some(hold), credits, ..create_change(0, 25, 25) }).unwrap();
        assert_eq!((line.kind(), line.amount, line.held_change), (StatementLineKind::Credit, 25, 0));
        assert_eq!(line.counterparties, [""; 0]);
    }
}
