//! Reads a snapshot of the ledger's groups, in the steps that `docs/reference/transfers.md` gives for generated stubs.

use std::collections::BTreeMap;
use std::time::Duration;

use super::LedgerLoad;
use super::records::convert_record;
use crate::api::{self, call::Request as WireRequest, call_reply::Result as WireReply};
use crate::ledger_history::{Change, Credit, LedgerEvent, LedgerRecord, Snapshot};

const CALL_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_ATTEMPT_COUNT: usize = 4;
/// Small, so that a scan has several pages.
const SCAN_PAGE_RECORDS: u32 = 16;

/// A snapshot that is being read.
#[derive(Default)]
struct SnapshotReader {
    contents: Snapshot,
    logical_time: u64,
    /// By source and sequence.
    debits: BTreeMap<(u32, u64), Credit>,
    /// By source and destination.
    received_sequences: BTreeMap<(u32, u32), u64>,
}

impl SnapshotReader {
    fn apply_record(&mut self, group: u32, record: LedgerRecord) {
        self.logical_time = self.logical_time.max(record.logical_time);
        match record.change {
            Change::Outbox(credit) => drop(self.debits.insert((group, record.offset), credit)),
            Change::Received { source_group, sequence } => {
                let received_sequence = self.received_sequences.entry((source_group, group)).or_default();
                *received_sequence = sequence.max(*received_sequence);
            }
            change => self.contents.apply_change(group, &change),
        }
    }

    fn apply_page(&mut self, group: u32, records: &[api::Record], logical_time: u64) {
        self.logical_time = self.logical_time.max(logical_time);
        records.iter().for_each(|record| self.apply_record(group, convert_record(record)));
    }

    fn into_contents(mut self) -> Snapshot {
        for ((source, sequence), credit) in self.debits {
            if self.received_sequences.get(&(source, credit.group)).is_none_or(|received| sequence > *received) {
                self.contents.credits_in_transit.insert(credit.id, credit.amount);
            }
        }
        self.contents
    }
}

impl LedgerLoad {
    /// Reads and records a snapshot. Returns `None` if a call has failed, or a group has changed its generation.
    pub(super) async fn record_snapshot(&self) -> Option<Snapshot> {
        let (mut reader, mut scan_ends, mut list_ends) = (SnapshotReader::default(), Vec::new(), Vec::new());
        for &group in &self.groups {
            scan_ends.push(self.scan_group(group, &mut reader).await?);
        }
        for (&group, (generation, _)) in self.groups.iter().zip(&scan_ends) {
            list_ends.push(self.list_credits(group, *generation, &mut reader).await?);
        }
        for (&group, (generation, _)) in self.groups.iter().zip(&scan_ends) {
            let has_debit =
                |source: &u32| reader.debits.iter().any(|(id, credit)| (id.0, credit.group) == (*source, group));
            let source_groups: Vec<_> = self.groups.iter().copied().filter(has_debit).collect();
            if !source_groups.is_empty() {
                let request = api::GetRequest { group: Some(group), source_groups, ..Default::default() };
                let WireReply::Get(reply) = self.retry_request(WireRequest::Get(request)).await? else { return None };
                reply.header.filter(|header| header.generation == *generation)?;
                reader.apply_page(
                    group,
                    &reply.results.into_iter().filter_map(|result| result.record).collect::<Vec<_>>(),
                    0,
                );
            }
        }
        let logical_time = reader.logical_time;
        for ((&group, (generation, scan_end)), list_end) in self.groups.iter().zip(scan_ends).zip(list_ends) {
            self.retry_request(WireRequest::Seal(api::SealRequest {
                group,
                logical_time,
                generation,
                ..Default::default()
            }))
            .await?;
            let records = self.read_log(group, generation, scan_end).await?.1;
            for record in records.into_iter().take_while(|record| record.logical_time <= logical_time) {
                if record.offset >= list_end || !matches!(record.change, Change::Outbox(_)) {
                    reader.apply_record(group, record);
                }
            }
        }
        let contents = reader.into_contents();
        self.record_event(LedgerEvent::Snapshot { logical_time, contents: contents.clone() });
        Some(contents)
    }

    /// Returns the generation and the end offset of the scan.
    async fn scan_group(&self, group: u32, reader: &mut SnapshotReader) -> Option<(u64, u64)> {
        let scope = api::ScanScope::Snapshot.into();
        let mut request = api::ScanRequest { group, scope, max_records: SCAN_PAGE_RECORDS, ..Default::default() };
        loop {
            let WireReply::Scan(reply) = self.retry_request(WireRequest::Scan(request.clone())).await? else {
                return None;
            };
            reader.apply_page(group, &reply.records, reply.logical_time);
            request.cursor = reply.next_cursor;
            if request.cursor.is_none() {
                return Some((reply.header?.generation, reply.end_offset));
            }
        }
    }

    /// Returns the end offset of the first page.
    async fn list_credits(&self, group: u32, generation: u64, reader: &mut SnapshotReader) -> Option<u64> {
        let (mut from_sequence, mut end_offset) = (0, None);
        while end_offset.is_none() || from_sequence > 0 {
            let request =
                WireRequest::ListCredits(api::ListCreditsRequest { group, from_sequence, ..Default::default() });
            let WireReply::ListCredits(reply) = self.retry_request(request).await? else { return None };
            reply.header.filter(|header| header.generation == generation)?;
            reader.apply_page(group, &reply.records, reply.logical_time);
            (from_sequence, end_offset) = (reply.next_sequence, end_offset.or(Some(reply.end_offset)));
        }
        end_offset
    }

    /// Returns the generation of a log, and its records from `from_offset` to its end. `generation` may be 0.
    pub(super) async fn read_log(
        &self,
        group: u32,
        generation: u64,
        from_offset: u64,
    ) -> Option<(u64, Vec<LedgerRecord>)> {
        let (mut request, mut records) =
            (api::ReadRequest { group, from_offset, generation, ..Default::default() }, Vec::new());
        loop {
            let WireReply::Read(reply) = self.retry_request(WireRequest::Read(request)).await? else { return None };
            records.extend(reply.records.iter().map(convert_record));
            request.generation = reply.header?.generation;
            request.from_offset += reply.records.len() as u64;
            if request.from_offset >= reply.end_offset {
                return Some((request.generation, records));
            }
        }
    }

    /// Returns the first successful reply to a few attempts.
    async fn retry_request(&self, request: WireRequest) -> Option<WireReply> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            match self.send_request(request.clone(), CALL_TIMEOUT).await {
                None | Some(WireReply::Error(_)) => tokio::time::sleep(CALL_TIMEOUT / 10).await,
                reply => return reply,
            }
        }
        None
    }
}
