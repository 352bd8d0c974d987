//! Reads the lines of an input, and identifies how much of it has been read.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};
use twinlog_client::limits::MAX_VALUE_BYTES;
use xxhash_rust::xxh3::Xxh3;

use crate::commands::data::input_form::describe_foreign_form;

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

/// Reads lines that end with LF, CRLF or CR.
pub struct LineReader {
    input: BufReader<File>,
    line: Vec<u8>,
    /// True if `line` has been read, and is not part of the position yet.
    is_line_peeked: bool,
    line_count: u64,
    hasher: Xxh3,
    /// The prefixes to look for. Each flag is set once the input has matched its prefix.
    watched_prefixes: Vec<(InputPosition, Arc<AtomicBool>)>,
}

impl LineReader {
    pub fn new(input: File) -> Self {
        let input = BufReader::with_capacity(INPUT_BUFFER_BYTES, input);
        Self {
            input,
            line: Vec::new(),
            is_line_peeked: false,
            line_count: 0,
            hasher: Xxh3::new(),
            watched_prefixes: Vec::new(),
        }
    }

    /// Returns a flag that is set once the consumed lines equal `prefix`.
    pub fn watch_prefix(&mut self, prefix: InputPosition) -> Arc<AtomicBool> {
        let is_matched = Arc::<AtomicBool>::default();
        self.watched_prefixes.push((prefix, is_matched.clone()));
        is_matched
    }

    pub fn get_line_count(&self) -> u64 {
        self.line_count
    }

    pub fn get_position(&self) -> InputPosition {
        InputPosition { line_count: self.line_count, checksum: self.hasher.digest() }
    }

    /// Returns whether [`Self::peek_line`] may wait for the writer of a pipe.
    pub fn is_buffer_empty(&self) -> bool {
        !self.is_line_peeked && matches!(self.input.buffer(), b"" | b"\n")
    }

    /// Returns the next line without the white space around it, or `None` at the end of the input. Blocks.
    pub fn peek_line(&mut self) -> anyhow::Result<Option<&[u8]>> {
        if !self.is_line_peeked {
            let follows_carriage_return = self.line.ends_with(b"\r");
            self.read_line()?;
            if follows_carriage_return && self.line == b"\n" {
                self.read_line()?;
            }
            self.is_line_peeked = !self.line.is_empty();
        }
        Ok(self.is_line_peeked.then(|| trim_line(&self.line)))
    }

    /// Adds the peeked line to the position, and returns it.
    pub fn consume_line(&mut self) -> &[u8] {
        let text = trim_line(&self.line);
        self.is_line_peeked = false;
        self.line_count += 1;
        self.hasher.update(text);
        self.hasher.update(b"\n");
        for (prefix, is_matched) in &self.watched_prefixes {
            if prefix.line_count == self.line_count && *prefix == self.get_position() {
                is_matched.store(true, Ordering::Relaxed);
            }
        }
        text
    }

    /// Fills `line` up to and including the next CR or LF.
    fn read_line(&mut self) -> anyhow::Result<()> {
        self.line.clear();
        loop {
            let buffer = self.input.fill_buf().context("cannot read the records")?;
            let line_end = memchr::memchr2(b'\r', b'\n', buffer);
            let byte_count = line_end.map_or(buffer.len(), |index| index + 1);
            self.line.extend_from_slice(&buffer[..byte_count]);
            self.input.consume(byte_count);
            let line_number = self.line_count + 1;
            if self.line.len() > MAX_LINE_BYTES {
                let form = describe_foreign_form(trim_line(&self.line)).map(|text| format!(": {text}"));
                bail!("line {line_number} exceeds the limit of {MAX_LINE_BYTES} bytes{}", form.unwrap_or_default());
            }
            if line_end.is_some() || byte_count == 0 {
                return Ok(());
            }
        }
    }
}

fn trim_line(line: &[u8]) -> &[u8] {
    line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line).trim_ascii()
}
