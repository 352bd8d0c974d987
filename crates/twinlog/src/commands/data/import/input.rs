//! Splits JSON Lines into the batches of appends, and identifies how much of the input has been read.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use twinlog_client::NewRecord;
use twinlog_client::limits::{MAX_APPEND_BYTES, MAX_APPEND_RECORDS, MAX_HEADER_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::commands::data::record_format::{ScanSummary, parse_json_record};

/// Holds the largest value even if JSON escapes each of its bytes as `\u0000`.
const MAX_LINE_BYTES: usize = 7 * MAX_VALUE_BYTES;
const INPUT_BUFFER_BYTES: usize = 1 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A prefix of the input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputPosition {
    pub line_count: u64,
    /// Covers the text of those lines, without the white space around it.
    checksum: u64,
}

/// The records of one append.
pub struct Batch {
    pub records: Vec<NewRecord>,
    pub end: InputPosition,
}

/// Reads an input from its start. Every method blocks.
pub struct InputReader {
    input: BufReader<File>,
    line: Vec<u8>,
    /// True if `line` has been read, and is not part of the position yet.
    is_line_peeked: bool,
    line_count: u64,
    hasher: Xxh3,
}

impl InputReader {
    pub fn new(input: File) -> Self {
        let input = BufReader::with_capacity(INPUT_BUFFER_BYTES, input);
        Self { input, line: Vec::new(), is_line_peeked: false, line_count: 0, hasher: Xxh3::new() }
    }

    /// Returns the hash of the next line that is not blank, without consuming it, or `None` at the end of the input.
    pub fn hash_next_line(&mut self) -> anyhow::Result<Option<u64>> {
        while self.peek_line()? {
            let text = trim_line(&self.line);
            if !text.is_empty() {
                return Ok(Some(xxh3_64(text)));
            }
            self.consume_line();
        }
        Ok(None)
    }

    /// Returns the next batch, or `None` at the end of the input.
    pub fn read_batch(&mut self) -> anyhow::Result<Option<Batch>> {
        let (mut records, mut batch_bytes) = (Vec::new(), 0);
        while records.len() < MAX_APPEND_RECORDS && batch_bytes < MAX_APPEND_BYTES / 4 && self.peek_line()? {
            if let Some(record) = self.consume_record()? {
                batch_bytes += record.key.len() + record.value.len() + record.get_header_bytes();
                records.push(record);
            }
            // A slow pipe must not delay the records that it has delivered.
            if self.input.buffer().is_empty() && !records.is_empty() {
                break;
            }
        }
        Ok((!records.is_empty()).then(|| Batch { records, end: self.get_position() }))
    }

    /// Skips the lines up to `end`, which an earlier run has read. Returns false if they differ.
    pub fn skip_lines(&mut self, end: InputPosition) -> anyhow::Result<bool> {
        while self.line_count < end.line_count && self.peek_line()? {
            self.consume_line();
        }
        Ok(end.line_count == 0 || self.get_position() == end)
    }

    /// Returns the batch with which an earlier run has reached `end`, or `None` if its lines differ.
    pub fn reread_batch(&mut self, end: InputPosition) -> anyhow::Result<Option<Batch>> {
        let mut records = Vec::new();
        while self.line_count < end.line_count && self.peek_line()? {
            records.extend(self.consume_record()?);
        }
        Ok((self.get_position() == end).then_some(Batch { records, end }))
    }

    fn get_position(&self) -> InputPosition {
        InputPosition { line_count: self.line_count, checksum: self.hasher.digest() }
    }

    /// Fills `line` with the next line. Returns false at the end of the input.
    fn peek_line(&mut self) -> anyhow::Result<bool> {
        if !self.is_line_peeked {
            self.line.clear();
            let mut input = self.input.by_ref().take(MAX_LINE_BYTES as u64 + 1);
            let size = input.read_until(b'\n', &mut self.line).context("cannot read the records")?;
            ensure!(size <= MAX_LINE_BYTES, "line {} exceeds the limit of {MAX_LINE_BYTES} bytes", self.line_count + 1);
            self.is_line_peeked = size > 0;
        }
        Ok(self.is_line_peeked)
    }

    fn consume_line(&mut self) {
        self.is_line_peeked = false;
        self.line_count += 1;
        self.hasher.update(trim_line(&self.line));
        self.hasher.update(b"\n");
    }

    /// Consumes the peeked line, and returns its record if it has one.
    fn consume_record(&mut self) -> anyhow::Result<Option<NewRecord>> {
        self.consume_line();
        parse_line(trim_line(&self.line)).with_context(|| format!("line {} is invalid", self.line_count))
    }
}

fn trim_line(line: &[u8]) -> &[u8] {
    line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line).trim_ascii()
}

/// Checks the limits here, where the line number is known. The refusal of an append would only name its batch.
fn parse_line(text: &[u8]) -> anyhow::Result<Option<NewRecord>> {
    if text.is_empty() {
        return Ok(None);
    }
    let record = match parse_json_record(text) {
        Err(_) if serde_json::from_slice::<ScanSummary>(text).is_ok() => return Ok(None),
        result => result?,
    };
    let sizes = [
        ("key", record.key.len(), MAX_KEY_BYTES),
        ("value", record.value.len(), MAX_VALUE_BYTES),
        ("header", record.get_header_bytes(), MAX_HEADER_BYTES),
    ];
    for (name, size, limit) in sizes {
        ensure!(size <= limit, "the {name} size in bytes is {size}, which exceeds the limit of {limit}");
    }
    Ok(Some(record))
}
