//! Scans the keys of all groups, to check the books and to find interrupted transfers.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use twinlog_client::{GetRequest, Record, ScanRequest};

use crate::{ACCOUNT_PREFIX, DEBIT_COUNT_PREFIX, Ledger, PENDING_PREFIX, PendingTransfer, PendingValue};

/// The number of groups that are scanned at a time.
const CONCURRENCY: usize = 32;

/// The state of the ledger. Groups are read at different times, so it is exact only while no transfer runs.
#[derive(Debug, Default)]
pub struct Audit {
    /// By account name.
    pub balances: BTreeMap<String, i64>,
    /// The money that has been debited and not credited.
    pub amount_in_transit: i128,
}

impl Audit {
    /// Returns the sum of all balances and of the money in transit, which must be 0.
    pub fn compute_total(&self) -> i128 {
        self.balances.values().map(|&balance| i128::from(balance)).sum::<i128>() + self.amount_in_transit
    }
}

/// The latest records of a group's keys with one prefix.
struct GroupKeys {
    /// By the rest of the key.
    records: BTreeMap<String, Record>,
    generation: u64,
    two_copy_offset: u64,
}

impl Ledger {
    /// Reads every balance and every pending transfer.
    pub async fn run_audit(&self) -> anyhow::Result<Audit> {
        let mut audit = Audit::default();
        let accounts: Vec<_> = self.scan_groups(ACCOUNT_PREFIX).try_collect().await?;
        for (account, record) in accounts.into_iter().flat_map(|keys| keys.records) {
            let balance = record.parse_balance().with_context(|| format!("account {account} holds no balance"))?;
            audit.balances.insert(account, balance);
        }
        for keys in self.scan_groups(PENDING_PREFIX).try_collect::<Vec<_>>().await? {
            for name in keys.records.keys() {
                let Some(pending) = self.fetch_pending_transfer(&keys, name).await? else { continue };
                let group = Some(self.find_account_group(&pending.transfer.to)?);
                let request = GetRequest { group, ..GetRequest::new([pending.format_credit_key()]) };
                if self.client.get(request).await?.results[0].record.is_none() {
                    audit.amount_in_transit += i128::from(pending.transfer.amount);
                }
            }
        }
        Ok(audit)
    }

    /// Completes the transfers that were interrupted after their debit, and returns their number. If some cannot be
    /// completed now, it completes the others and fails.
    pub async fn recover_transfers(&self) -> anyhow::Result<usize> {
        let (mut completed_count, mut failures) = (0, Vec::new());
        for result in self.scan_groups(PENDING_PREFIX).collect::<Vec<_>>().await {
            let Ok(keys) = result.map_err(|error| failures.push(format!("any of {error:#}"))) else { continue };
            for name in keys.records.keys() {
                let result = async {
                    let Some(pending) = self.fetch_pending_transfer(&keys, name).await? else { return Ok(0) };
                    ensure!(pending.offset < keys.two_copy_offset, "its debit has one copy");
                    self.complete_transfer(&pending).await.map(|()| 1)
                };
                match result.await {
                    Ok(count) => completed_count += count,
                    Err(error) => failures.push(format!("{name}: {error:#}")),
                }
            }
        }
        ensure!(failures.is_empty(), "completed {completed_count} transfers, but not:\n{}", failures.join("\n"));
        Ok(completed_count)
    }

    /// Returns the transfer `name` of `keys` with its counter, if it is still pending.
    async fn fetch_pending_transfer(&self, keys: &GroupKeys, name: &str) -> anyhow::Result<Option<PendingTransfer>> {
        let record = &keys.records[name];
        let (transfer, is_counted) =
            match serde_json::from_slice(&record.value).with_context(|| format!("{name} is no transfer"))? {
                PendingValue::Counted { transfer } => (transfer, true),
                PendingValue::Uncounted(transfer) => (transfer, false),
            };
        let group = self.find_account_group(&transfer.from)?;
        let request = GetRequest::new([PENDING_PREFIX, DEBIT_COUNT_PREFIX].map(|prefix| transfer.format_key(prefix)));
        let reply = self.client.get(GetRequest { group: Some(group), ..request }).await?;
        let generation = reply.header.unwrap_or_default().generation;
        ensure!(
            generation == keys.generation,
            "group {group} had a forced recovery after its scan: run the command again"
        );
        if reply.results[0].record.as_ref().is_none_or(|current| current.offset != record.offset) {
            return Ok(None);
        }
        let debit_number = reply.results[1].record.as_ref().and_then(Record::parse_balance).filter(|_| is_counted);
        ensure!(debit_number.is_some() == is_counted, "the pending transfer {name} has no counter");
        Ok(Some(PendingTransfer { transfer, offset: record.offset, generation, debit_number }))
    }

    fn scan_groups(&self, prefix: &'static str) -> impl Stream<Item = anyhow::Result<GroupKeys>> {
        let group_count = self.client.get_metadata().groups.len() as u32;
        stream::iter(0..group_count).map(move |group| self.scan_group(group, prefix)).buffer_unordered(CONCURRENCY)
    }

    async fn scan_group(&self, group: u32, prefix: &'static str) -> anyhow::Result<GroupKeys> {
        let mut records = BTreeMap::new();
        let mut request = ScanRequest { group, prefix: prefix.into(), ..ScanRequest::default() };
        loop {
            let page = self.client.scan(request.clone()).await?;
            for record in page.records {
                records.insert(String::from_utf8(record.key[prefix.len()..].to_vec())?, record);
            }
            request.cursor = page.next_cursor;
            if request.cursor.is_none() {
                records.retain(|_, record| !record.tombstone);
                return Ok(GroupKeys {
                    records,
                    generation: page.header.unwrap_or_default().generation,
                    two_copy_offset: page.two_copy_offset,
                });
            }
        }
    }
}
