//! Binds the ID of a batch to its rows, in a record of the cluster.
//!
//! An idempotency key binds a row only in its payer's group, and only for the idempotency window. So without this
//! record, a repeat would pay a row again after an edit of its `id` or its `from`, or after that window.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use twinlog_client::{AppendRequest, Client, Condition, ErrorCode, GetRequest, Header, NewRecord, SealRequest};
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

use super::input::{Account, Row, TransferFile};
use super::sender::RowOptions;
use crate::arguments::UsageError;

const KEY_PREFIX: &str = "transfer-file/";
const WINDOW_HEADER: &str = "idempotency_window_ms";

/// Returns the shortest window of any group.
fn get_idempotency_window(client: &Client) -> Duration {
    let metadata = client.get_metadata();
    let get_window = |group| metadata.get_group_retention(group).get_idempotency_window();
    (0..metadata.get_group_count() as u32).map(get_window).min().unwrap_or_default()
}

pub struct BatchRecord {
    key: Bytes,
    value: Bytes,
}

impl BatchRecord {
    /// The checksum covers the fields of the requests, so neither the order of the rows nor the file's format changes it.
    pub fn new(batch_id: &str, file: &TransferFile, options: RowOptions) -> Self {
        let hash_account = |account: &Account| xxh3_128_with_seed(&account.key, account.group.into());
        let (account_hashes, mut bytes) = (Vec::from_iter(file.accounts.iter().map(hash_account)), Vec::new());
        let hash_row = |row: &Row| {
            let date = row.value_date.map_or([0; 3], |date| [date.year(), date.month().into(), date.day().into()]);
            bytes.clear();
            bytes.extend([row.payer, row.payee].iter().flat_map(|index| account_hashes[*index].to_le_bytes()));
            bytes.extend(
                [row.amount, options.get_minimum().cast_unsigned()].iter().flat_map(|number| number.to_le_bytes()),
            );
            bytes.extend(date.iter().flat_map(|number| number.to_le_bytes()));
            bytes.extend([options.require_existing.into(), row.idempotency_key.len() as u8]);
            bytes.extend_from_slice(&row.idempotency_key);
            bytes.extend_from_slice(row.description.as_bytes());
            xxh3_128(&bytes)
        };
        let checksum = file.rows.iter().map(hash_row).fold(0, u128::wrapping_add);
        let total: u128 = file.rows.iter().map(|row| u128::from(row.amount)).sum();
        let value = format!("{} rows, total {total}, checksum {checksum:032x}", file.rows.len());
        Self { key: format!("{KEY_PREFIX}{batch_id}").into(), value: value.into() }
    }

    pub fn describe_rows(&self) -> impl std::fmt::Display {
        self.value.escape_ascii()
    }

    /// Returns whether an earlier run has started this batch. Fails unless its rows can be sent again.
    pub async fn check_earlier_run(&self, client: &Client) -> anyhow::Result<bool> {
        let key = self.key.escape_ascii();
        let reply = client.get(GetRequest::new([self.key.clone()])).await;
        let mut results = reply.with_context(|| format!("cannot read the key {key}"))?.results;
        let Some(record) = results.pop().and_then(|result| result.record) else { return Ok(false) };
        let start_time = UNIX_EPOCH + Duration::from_millis(record.timestamp);
        let start = humantime::format_rfc3339_seconds(start_time);
        if record.value != self.value {
            bail!(UsageError::new(format!(
                "this --batch-id has started at {start} with {}, but now has {}: finish it with its original file and \
                 options, and give only new or corrected rows another --batch-id",
                record.value.escape_ascii(),
                self.describe_rows()
            )));
        }
        // A window that has been raised since does not bring back the keys that have expired.
        let first_window = record.headers.iter().find(|header| header.key == WINDOW_HEADER);
        let first_window_ms = first_window.and_then(|header| str::from_utf8(&header.value).ok()?.parse().ok());
        let window = get_idempotency_window(client).min(first_window_ms.map_or(Duration::MAX, Duration::from_millis));
        // The rest of the window is for the run itself, and for the error of this machine's clock.
        let max_age = window / 2;
        ensure!(
            SystemTime::now().duration_since(start_time).unwrap_or_default() < max_age,
            "this --batch-id has started at {start}, over half of the idempotency window ago, so a repeat could pay its \
             rows again: find the unpaid ones with `twinlog statement`, and give them another --batch-id"
        );
        Ok(true)
    }

    /// Waits until the record has two copies, of which one may be a tail. Otherwise a forced recovery of its group could
    /// lose it, while rows in other groups stay paid.
    pub async fn wait_for_second_copy(&self, client: &Client) -> anyhow::Result<()> {
        let group = client.get_metadata().find_group(&self.key).context("the metadata has no hash ranges")?;
        let result = client.seal(SealRequest { group, only_past: true, ..Default::default() }).await;
        result.map(drop).with_context(|| {
            format!("this run has paid no row: the key {} has no second copy", self.key.escape_ascii())
        })
    }

    /// Stores the record before the first row is sent.
    pub async fn start_batch(&self, client: &Client, min_copies: u32) -> anyhow::Result<()> {
        let conditions = vec![Condition::require_absent(self.key.clone())];
        let window_ms = get_idempotency_window(client).as_millis().to_string();
        let headers = vec![Header { key: WINDOW_HEADER.into(), value: window_ms.into() }];
        let request =
            AppendRequest::new([NewRecord { headers, ..NewRecord::put(self.key.clone(), self.value.clone()) }]);
        match client.append(AppendRequest { conditions, min_copies, ..request }).await {
            Err(error) if error.code() == ErrorCode::ConditionFailed => self.check_earlier_run(client).await.map(drop),
            result => result
                .map(drop)
                .with_context(|| format!("no row is paid: cannot write the key {}", self.key.escape_ascii())),
        }
    }
}
