//! Scans the logs of all groups, to check the books and to find interrupted transfers.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use futures::stream::{self, StreamExt, TryStreamExt};
use twinlog_client::{ReadRequest, Record};

use crate::{ACCOUNT_PREFIX, CREDIT_PREFIX, Ledger, TRANSFER_PREFIX, Transfer, TransferRecord, TransferState};

/// The number of groups that are scanned, or of transfers that are recovered, at a time.
const CONCURRENCY: usize = 32;

/// The state of the ledger. Groups are read at different times, so it is exact only while no transfer runs.
#[derive(Debug, Default)]
pub struct Audit {
    /// By account name.
    pub balances: BTreeMap<String, i64>,
    /// The transfers in the state `Debited`, by the key of their record.
    pub interrupted_transfers: BTreeMap<String, Transfer>,
    /// The money that has been debited and not credited.
    pub amount_in_transit: i128,
}

impl Audit {
    /// Returns the sum of all balances and of the money in transit, which must be 0.
    pub fn compute_total(&self) -> i128 {
        self.balances.values().map(|&balance| i128::from(balance)).sum::<i128>() + self.amount_in_transit
    }

    fn add_record(&mut self, record: &Record) -> anyhow::Result<()> {
        let key = String::from_utf8_lossy(&record.key);
        if let Some(account) = key.strip_prefix(ACCOUNT_PREFIX) {
            let balance = record.parse_balance().with_context(|| format!("account {account} holds no balance"))?;
            self.balances.insert(account.to_owned(), balance);
        } else if key.starts_with(TRANSFER_PREFIX) {
            let stored: TransferRecord =
                serde_json::from_slice(&record.value).with_context(|| format!("{key} is not a transfer record"))?;
            match stored.state {
                TransferState::Debited => self.interrupted_transfers.insert(key.into_owned(), stored.transfer),
                TransferState::Completed | TransferState::Rejected => self.interrupted_transfers.remove(&*key),
            };
        }
        Ok(())
    }
}

impl Ledger {
    /// Reads every group's log. Fails if a group has been trimmed.
    pub async fn run_audit(&self) -> anyhow::Result<Audit> {
        let group_count = self.client.get_metadata().groups.len() as u32;
        let mut scans = stream::iter(0..group_count).map(|group| self.scan_group(group)).buffer_unordered(CONCURRENCY);
        let mut audit = Audit::default();
        while let Some(group_audit) = scans.try_next().await? {
            audit.balances.extend(group_audit.balances);
            audit.interrupted_transfers.extend(group_audit.interrupted_transfers);
            audit.amount_in_transit += group_audit.amount_in_transit;
        }
        Ok(audit)
    }

    /// Completes the transfers that were interrupted after their debit, and returns their number.
    pub async fn recover_transfers(&self) -> anyhow::Result<usize> {
        let transfers = self.run_audit().await?.interrupted_transfers;
        let executions = stream::iter(transfers.values()).map(|transfer| self.execute_transfer(transfer));
        Ok(executions.buffer_unordered(CONCURRENCY).try_collect::<Vec<_>>().await?.len())
    }

    async fn scan_group(&self, group: u32) -> anyhow::Result<Audit> {
        let offsets = self.client.get_offset_range(group).await?;
        ensure!(offsets.start == 0, "group {group} is trimmed before offset {}", offsets.start);
        let mut audit = Audit::default();
        let mut request = ReadRequest { group, ..ReadRequest::default() };
        while request.from_offset < offsets.end {
            let page = self.client.read(request).await?;
            page.records.iter().try_for_each(|record| audit.add_record(record))?;
            request.from_offset += page.records.len() as u64;
            request.generation = page.header.unwrap_or_default().generation;
        }
        for transfer in audit.interrupted_transfers.values() {
            let destination_group = self.find_account_group(&transfer.to)?;
            if self.get_record(destination_group, transfer.format_key(CREDIT_PREFIX)).await?.is_none() {
                audit.amount_in_transit += i128::from(transfer.amount);
            }
        }
        Ok(audit)
    }
}
