//! Reduces the entries below a group's trim point to what is live.
//!
//! Those entries still hold trimmed values until a compaction, which can also drop a tombstone after the archiver has
//! read the record that it deletes. So a scan decides what is live. Any later change of such a key lies above the trim
//! point, where the archive's cursor holds it.

use std::collections::BTreeSet;

use anyhow::Result;
use bytes::Bytes;
use twinlog_client::{Client, ErrorCode, ScanCursor, ScanRequest};
use twinlog_state_machine::{Command, CommandEncoder};

use crate::manifest::GroupManifest;

/// Returns whether `group` has keys whose latest record is lost. The start offset of `manifest` must not be 0.
pub(super) async fn has_lost_keys(client: &Client, group: u32, manifest: &GroupManifest) -> Result<bool> {
    let GroupManifest { generation, start_offset, .. } = *manifest;
    let cursor = ScanCursor { generation, next_offset: start_offset - 1, end_offset: start_offset, catching_up: false };
    match client.scan(ScanRequest { group, cursor: Some(cursor), max_records: 1, ..Default::default() }).await {
        Err(error) if error.code() == ErrorCode::DataDamaged => Ok(true),
        result => Ok(result.map(|_| false)?),
    }
}

/// A scan of the offsets between the end of a series and its start offset.
pub(super) struct LiveKeyScan {
    group: u32,
    start_offset: u64,
    /// `None` once the scan has reached `start_offset`.
    cursor: Option<ScanCursor>,
    live_offsets: BTreeSet<u64>,
    encoder: CommandEncoder,
}

impl LiveKeyScan {
    pub fn new(group: u32, manifest: &GroupManifest) -> Self {
        let GroupManifest { generation, start_offset, end_offset, .. } = *manifest;
        let cursor = ScanCursor { generation, next_offset: end_offset, end_offset: start_offset, catching_up: false };
        let cursor = (end_offset < start_offset).then_some(cursor);
        Self { group, start_offset, cursor, live_offsets: BTreeSet::new(), encoder: CommandEncoder::default() }
    }

    /// Returns what the archive keeps of the next `command` of the log. `is_forgotten` drops its idempotency key.
    pub async fn filter_command(
        &mut self,
        client: &Client,
        command: Bytes,
        is_forgotten: bool,
    ) -> Result<Option<Bytes>> {
        let (mut header, records) = match Command::verify(&command)? {
            Command::Append { header, records } => (header, records),
            Command::Refusal { header } if header.get_idempotency_key().is_some() && !is_forgotten => {
                return Ok(Some(command));
            }
            _ => return Ok(None),
        };
        let offsets = records.get_offsets();
        if offsets.start >= self.start_offset {
            return Ok(Some(command));
        }
        let mut live_records = Vec::new();
        for (offset, record) in records {
            if offset >= self.start_offset || self.is_live(client, offset).await? {
                live_records.push((offset, record));
            }
        }
        if is_forgotten || header.get_idempotency_key().is_none() {
            header.result = None;
        }
        if live_records.is_empty() {
            if header.result.is_none() {
                return Ok(None);
            }
            header.writer = &[];
        }
        Ok(Some(self.encoder.encode_sparse_append(header, offsets, live_records.into_iter())))
    }

    async fn is_live(&mut self, client: &Client, offset: u64) -> Result<bool> {
        while let Some(cursor) = self.cursor.filter(|cursor| cursor.next_offset <= offset) {
            let request =
                ScanRequest { group: self.group, cursor: Some(cursor), allow_lost_keys: true, ..Default::default() };
            let page = client.scan(request).await?;
            self.live_offsets = page.records.iter().map(|record| record.offset).collect();
            self.cursor = page.next_cursor.filter(|cursor| !cursor.catching_up);
        }
        Ok(self.live_offsets.contains(&offset))
    }
}
