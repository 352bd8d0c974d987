//! `twinlog append --records-file`: appends JSON Lines in batches, one after the other.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use twinlog_client::limits::{MAX_APPEND_BYTES, MAX_APPEND_RECORDS, MAX_VALUE_BYTES};
use twinlog_client::{AppendRequest, Client, NewRecord};

use super::record_format::parse_json_record;
use crate::output::{print_json, print_line};

/// Holds the largest value even if JSON escapes each of its bytes as `\u0000`.
const MAX_LINE_BYTES: usize = 7 * MAX_VALUE_BYTES;
const INPUT_BUFFER_BYTES: usize = 1 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// What has been appended.
#[derive(Default, serde::Serialize)]
pub struct ImportSummary {
    group: u32,
    record_count: u64,
    first_offset: Option<u64>,
    /// The lowest `copies` of any batch.
    copies: Option<u32>,
    /// Every record up to this line is appended.
    #[serde(skip)]
    last_line_number: u64,
}

impl ImportSummary {
    pub fn print(&self, is_json: bool) -> anyhow::Result<()> {
        let Self { group, record_count, .. } = self;
        match self.first_offset.zip(self.copies) {
            _ if is_json => print_json(self),
            Some((offset, copies)) => {
                print_line(format_args!("group {group}, {record_count} records from offset {offset}, copies {copies}"))
            }
            None => print_line(format_args!("group {group}, 0 records")),
        }
    }
}

/// Appends the records of `input` with the other fields of `template`. An error says how many lines are appended.
pub async fn append_records(
    client: &Client,
    input: impl Read,
    template: AppendRequest,
) -> anyhow::Result<ImportSummary> {
    let mut summary = ImportSummary { group: template.group.unwrap_or_default(), ..ImportSummary::default() };
    let mut reader =
        BatchReader { input: BufReader::with_capacity(INPUT_BUFFER_BYTES, input), line: Vec::new(), line_number: 0 };
    let style = ProgressStyle::with_template("{spinner} {human_pos} records, {per_sec}")?;
    let progress = ProgressBar::new_spinner().with_style(style);
    let result: anyhow::Result<()> = async {
        let mut next_batch = reader.read_batch();
        loop {
            let records = next_batch?;
            if records.is_empty() {
                return Ok(());
            }
            let (record_count, last_line_number) = (records.len() as u64, reader.line_number);
            let (client, request) = (client.clone(), AppendRequest { records, ..template.clone() });
            let append = tokio::spawn(async move { client.append(request).await });
            // The next batch is parsed meanwhile, and sent only after this one has succeeded.
            next_batch = reader.read_batch();
            let first_line_number = summary.last_line_number + 1;
            let reply = append.await?.with_context(|| format!("lines {first_line_number} to {last_line_number}"))?;
            summary.record_count += record_count;
            summary.first_offset.get_or_insert(reply.first_offset);
            summary.copies = Some(summary.copies.map_or(reply.copies, |copies| copies.min(reply.copies)));
            summary.last_line_number = last_line_number;
            progress.set_position(summary.record_count);
        }
    }
    .await;
    progress.finish_and_clear();
    result.with_context(|| format!("stopped after appending the first {} lines", summary.last_line_number))?;
    Ok(summary)
}

struct BatchReader<R> {
    input: BufReader<R>,
    line: Vec<u8>,
    line_number: u64,
}

impl<R: Read> BatchReader<R> {
    /// Returns the records of one append, or none at the end of the input.
    fn read_batch(&mut self) -> anyhow::Result<Vec<NewRecord>> {
        let (mut records, mut batch_bytes) = (Vec::new(), 0);
        // Below a quarter of the limit, the largest record still fits.
        while records.len() < MAX_APPEND_RECORDS && batch_bytes < MAX_APPEND_BYTES / 4 && self.read_line()? {
            let line = self.line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&self.line).trim_ascii();
            if !line.is_empty() {
                let record =
                    parse_json_record(line).with_context(|| format!("line {} is invalid", self.line_number))?;
                batch_bytes += record.key.len() + record.value.len();
                records.push(record);
            }
            // A slow pipe must not delay the records that it has delivered.
            if self.input.buffer().is_empty() && !records.is_empty() {
                break;
            }
        }
        Ok(records)
    }

    /// Returns false at the end of the input.
    fn read_line(&mut self) -> anyhow::Result<bool> {
        self.line.clear();
        let mut input = self.input.by_ref().take(MAX_LINE_BYTES as u64 + 1);
        let size = input.read_until(b'\n', &mut self.line).context("cannot read the records")?;
        self.line_number += u64::from(size > 0);
        ensure!(size <= MAX_LINE_BYTES, "line {} exceeds the limit of {MAX_LINE_BYTES} bytes", self.line_number);
        Ok(size > 0)
    }
}
