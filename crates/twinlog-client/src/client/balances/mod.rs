//! The balances of all groups at a past logical time, and their totals. journal/ledger/days-close.md has the design.

mod rewind;
#[cfg(test)]
mod tests;
mod totals;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio_util::task::AbortOnDropHandle;
use twinlog_proto::limits::{MAX_GET_KEYS, MAX_KEY_BYTES, MAX_LEDGERS};

use self::rewind::{CreditId, GroupBoundary, Rewind, Selection, find_prefix};
use self::totals::Totals;
use super::past::{GroupLog, TimeBoundary, create_trimmed_error};
use super::snapshot::CONCURRENT_CALL_COUNT;
use super::transfers::PAGE_RECORD_COUNT;
use crate::{
    AccountBalance, BalancesReply, BalancesRequest, Client, Credit, Error, ErrorCode, GetRequest, ReadRequest, Record,
    ScanReply, ScanRequest, ScanScope, SystemRow,
};

/// With keys of the maximum size, a page still fits into a gRPC message.
const PAGE_ROW_COUNT: usize = 2048;

/// Bounds the memory of a read of balances.
#[derive(Clone, Copy, Debug)]
#[doc(hidden)]
pub struct BalanceLimits {
    /// The groups that are read at a time.
    pub group_count: usize,
    /// The groups that have a small call at a time.
    pub call_count: usize,
    /// For the accounts, holds and credits of one group.
    pub max_group_bytes: usize,
}

/// The credits from before the time that their sources have listed as pending.
type PendingCredits = BTreeMap<CreditId, Credit>;

impl Client {
    /// Returns each account and the trial balances just before `request.time`. A later call returns the same, until a
    /// trim passes that time. Any role may call it, and the client's timeout applies to each of its calls.
    ///
    /// ```no_run
    /// # use twinlog_client::*;
    /// # async fn run_example(client: Client, midnight_ms: u64) -> Result<(), Error> {
    /// let close = client.read_balances(BalancesRequest { time: midnight_ms, ..Default::default() }).await?;
    /// assert!(close.totals.iter().all(|ledger| ledger.total == "0"));
    /// # Ok(()) }
    /// ```
    pub async fn read_balances(&self, request: BalancesRequest) -> Result<BalancesReply, Error> {
        let append_page = |mut balances: BalancesReply, mut page: BalancesReply| async move {
            balances.accounts.append(&mut page.accounts);
            balances.totals.append(&mut page.totals);
            Ok(balances)
        };
        self.open_balances(request).await?.try_fold(BalancesReply::default(), append_page).await
    }

    /// Like [`Client::read_balances`], in pages, for more accounts than fit in memory. They are valid only if the
    /// stream ends without an error.
    pub async fn open_balances(
        &self,
        request: BalancesRequest,
    ) -> Result<BoxStream<'static, Result<BalancesReply, Error>>, Error> {
        let limits = BalanceLimits {
            group_count: self.get_scan_concurrency(),
            call_count: CONCURRENT_CALL_COUNT,
            max_group_bytes: usize::MAX,
        };
        self.open_limited_balances(request, limits).await
    }

    /// Returns the prefixes that `request` selects, in ascending order.
    #[doc(hidden)]
    pub async fn resolve_prefixes(&self, request: &BalancesRequest) -> Result<Vec<Bytes>, Error> {
        if request.time == 0 {
            return Err(Error::invalid_argument("time is 0, expected a past Unix time in milliseconds"));
        }
        self.require_version_7("a read of past balances").await?;
        let mut prefixes = request.prefixes.clone();
        if prefixes.is_empty() {
            prefixes = self.read_ledger_prefixes().await?;
        }
        prefixes.sort_unstable();
        let cause = if prefixes.is_empty() {
            "the cluster has no ledger: declare one, or name the prefix of the accounts".to_owned()
        } else if prefixes.len() > MAX_LEDGERS || prefixes.iter().any(|prefix| prefix.len() > MAX_KEY_BYTES) {
            format!("prefixes must have at most {MAX_LEDGERS} elements of at most {MAX_KEY_BYTES} bytes")
        } else if let Some(pair) = prefixes.windows(2).find(|pair| pair[1].starts_with(&pair[0])) {
            format!("the prefixes \"{}\" and \"{}\" overlap", pair[0].escape_ascii(), pair[1].escape_ascii())
        } else {
            return Ok(prefixes);
        };
        Err(Error::invalid_argument(cause))
    }

    /// Group 0 is the first to have a declaration.
    async fn read_ledger_prefixes(&self) -> Result<Vec<Bytes>, Error> {
        Ok(self.send_ledgers_request(Default::default()).await?.prefixes)
    }

    /// Like [`Client::open_balances`], for the calls that a node serves.
    #[doc(hidden)]
    pub async fn open_limited_balances(
        &self,
        request: BalancesRequest,
        limits: BalanceLimits,
    ) -> Result<BoxStream<'static, Result<BalancesReply, Error>>, Error> {
        let (client, prefixes) = (self.get_page_client(), self.resolve_prefixes(&request).await?);
        let (ledger_prefixes, time) = (self.read_ledger_prefixes().await?, request.time);
        // A caller without the grant must not wait for the seals.
        client.check_prefix_grants(0, &prefixes).await?;
        let call_count = limits.call_count;
        let (logs, offsets) = find_boundaries(&client, time, call_count).await?;
        // The outcome of a credit that these lists omit is in the log of its destination before the scan.
        let lists =
            logs.clone().into_iter().zip(offsets).map(|(log, offset)| list_credits(log, time, offset, &prefixes));
        let lists: Vec<_> = stream::iter(Vec::from_iter(lists)).buffered(call_count).try_collect().await?;
        let (mut boundaries, mut pending_credits) = (Vec::new(), vec![PendingCredits::new(); logs.len()]);
        for (boundary, credits) in lists {
            boundaries.push(boundary);
            credits
                .into_iter()
                .for_each(|(id, credit)| _ = pending_credits[credit.group() as usize].insert(id, credit));
        }

        let totals = Totals::new(prefixes.clone(), request.totals_depth);
        let (selection, runtime) = (Arc::new(Selection { time, prefixes, boundaries }), self.owner.0.runtime.clone());
        let groups = stream::iter(logs.clone().into_iter().zip(pending_credits)).map(move |(log, credits)| {
            // Tasks let the groups use all threads of the runtime.
            let task = runtime.spawn(read_group(log, selection.clone(), credits, limits.max_group_bytes));
            async { AbortOnDropHandle::new(task).await.expect("only its drop cancels the task") }
        });
        let state = Some((groups.buffered(limits.group_count).boxed(), totals, logs, ledger_prefixes));
        let only_totals = request.only_totals;
        let pages = stream::try_unfold(state, move |state| async move {
            let Some((mut groups, mut totals, logs, ledger_prefixes)) = state else { return Ok::<_, Error>(None) };
            let Some(mut accounts) = groups.try_next().await? else {
                // A group that has lost debits after its own read can have had their credits reversed before another's.
                let checks = stream::iter(logs).map(|log| async move { log.read_status().await.map(drop) });
                checks.buffer_unordered(call_count).try_collect::<()>().await?;
                let pages = split_rows(totals.list_totals(&ledger_prefixes));
                return Ok(Some((pages.map(|totals| BalancesReply { totals, accounts: Vec::new() }).boxed(), None)));
            };
            accounts.iter().try_for_each(|account| totals.add_account(account))?;
            accounts.retain(|_| !only_totals);
            let pages = split_rows(accounts).map(|accounts| BalancesReply { accounts, totals: Vec::new() });
            Ok(Some((pages.boxed(), Some((groups, totals, logs, ledger_prefixes)))))
        });
        Ok(pages.map_ok(|pages| pages.map(Ok)).try_flatten().boxed())
    }

    async fn check_prefix_grants(&self, group: u32, prefixes: &[Bytes]) -> Result<(), Error> {
        for prefix in prefixes {
            self.check_prefix_grant(group, prefix).await?;
        }
        Ok(())
    }
}

fn split_rows<T>(rows: Vec<T>) -> impl futures::Stream<Item = Vec<T>> {
    stream::iter(rows).chunks(PAGE_ROW_COUNT)
}

/// Seals each group before `time`, and returns it with the offset of its first later record.
async fn find_boundaries(client: &Client, time: u64, call_count: usize) -> Result<(Vec<GroupLog>, Vec<u64>), Error> {
    let find_boundary = |group| {
        let client = client.clone();
        async move {
            let log = GroupLog::seal_before(client, group, time).await?;
            log.find_boundary(time).await.map(|boundary| (log, boundary))
        }
    };
    let groups = stream::iter(0..client.get_metadata().get_group_count() as u32);
    let results: Vec<_> = groups.map(find_boundary).buffered(call_count).try_collect().await?;
    let (mut logs, mut offsets, mut latest_trim) = (Vec::new(), Vec::new(), None);
    for (log, boundary) in results {
        match boundary {
            TimeBoundary::Offset(offset) => offsets.push(offset),
            TimeBoundary::Trimmed { earliest_time } => latest_trim = latest_trim.max(Some((earliest_time, log.group))),
        }
        logs.push(log);
    }
    latest_trim
        .map_or(Ok((logs, offsets)), |(earliest_time, group)| Err(create_trimmed_error(group, time, earliest_time)))
}

/// Returns the boundary at `offset`, and the group's pending credits from before it.
async fn list_credits(
    log: GroupLog,
    time: u64,
    offset: u64,
    prefixes: &[Bytes],
) -> Result<(GroupBoundary, Vec<(CreditId, Credit)>), Error> {
    let (mut credits, mut from_sequence) = (Vec::new(), 0);
    loop {
        let page = log.read_credit_page(from_sequence).await?;
        // Until the repair, a credit can be neither pending nor in its destination's log.
        if page.recovery.is_some_and(|mark| !mark.checked) || !page.stopped_channels.is_empty() {
            let message = format!("the channels of group {} need `twinlog credits repair` first", log.group);
            return Err(Error::not_applied(ErrorCode::Unavailable, message));
        }
        if page.redacted {
            log.client.check_prefix_grants(log.group, prefixes).await?;
        }
        for record in page.records.iter().filter(|record| record.offset < offset) {
            if let Some(SystemRow::Outbox(outbox)) = record.get_system_row()
                && let Some(Credit { group, key, amount, .. }) = &outbox.credit
                && find_prefix(prefixes, key).is_some()
            {
                let credit = Credit { group: *group, ..Credit::new(Bytes::copy_from_slice(key), *amount) };
                credits.push(((log.group, outbox.sequence), credit));
            }
        }
        from_sequence = page.next_sequence;
        if !(1..offset).contains(&from_sequence) {
            let has_later_repair = page.recovery.is_some_and(|mark| mark.checked_logical_time >= time);
            return Ok((GroupBoundary { offset, has_later_repair }, credits));
        }
    }
}

/// Removes the credits that have their outcomes in the log.
async fn remove_received_credits(log: &GroupLog, credits: &mut PendingCredits) -> Result<(), Error> {
    let mut source_groups = Vec::from_iter(credits.keys().map(|(source_group, _)| *source_group));
    source_groups.dedup();
    let mut received_sequences = BTreeMap::new();
    for source_groups in source_groups.chunks(MAX_GET_KEYS) {
        let request = GetRequest { group: Some(log.group), source_groups: source_groups.into(), ..Default::default() };
        for result in log.client.get(request).await?.results {
            if let Some(SystemRow::Received(position)) = result.record.as_ref().and_then(Record::get_system_row) {
                received_sequences.insert(position.group, position.sequence);
            }
        }
    }
    credits.retain(|(source_group, sequence), _| received_sequences.get(source_group) < Some(sequence));
    Ok(())
}

async fn read_group(
    log: GroupLog,
    selection: Arc<Selection>,
    mut pending_credits: PendingCredits,
    max_bytes: usize,
) -> Result<Vec<AccountBalance>, Error> {
    let (client, group) = (&log.client, log.group);
    let check_memory = |rewind: &Rewind| {
        if rewind.estimate_memory_bytes() > max_bytes {
            let message = format!(
                "the accounts of group {group} take more than the {max_bytes} bytes that the node has for them: raise \
                 limits.max_buffer_per_address_mb, or use the command or a client library"
            );
            return Err(Error::not_applied(ErrorCode::Overloaded, message));
        }
        Ok(())
    };
    remove_received_credits(&log, &mut pending_credits).await?;
    let mut rewind = Rewind::new(selection.clone(), group);
    let mut offsets = selection.boundaries[group as usize].offset..0;
    for prefix in &selection.prefixes {
        let (scope, prefix) = (ScanScope::Snapshot.into(), prefix.clone());
        let visit_page = |page: ScanReply| {
            page.records.iter().for_each(|record| rewind.add_scanned_record(record));
            offsets.end = page.end_offset;
            check_memory(&rewind)
        };
        client
            .scan_group(ScanRequest { group, prefix, scope, only_balances: true, ..Default::default() }, visit_page)
            .await?;
    }
    while !offsets.is_empty() {
        let max_records = (offsets.end - offsets.start).min(PAGE_RECORD_COUNT.into()) as u32;
        let records = client.read(ReadRequest { max_records, ..log.create_read(offsets.start) }).await?.records;
        if records.is_empty() {
            let message = format!("group {group} has no record at offset {}, which is below its scan", offsets.start);
            return Err(Error::not_applied(ErrorCode::OffsetOutOfRange, message));
        }
        records.iter().try_for_each(|record| rewind.undo_record(record))?;
        check_memory(&rewind)?;
        if records.iter().any(|record| record.redacted) {
            client.check_prefix_grants(group, &selection.prefixes).await?;
        }
        offsets.start += records.len() as u64;
    }
    let boundary_offset = selection.boundaries[group as usize].offset;
    for key in rewind.take_overwritten_keys() {
        let record = log.find_last_record(&key, boundary_offset).await??;
        rewind.set_balance(&key, record.and_then(|record| record.parse_balance()));
    }
    // A reversal in the log can have had the sequence of one of these.
    pending_credits.into_iter().for_each(|(id, credit)| rewind.add_credit_in_transit(id, &credit.key, credit.amount));
    rewind.into_accounts()
}
