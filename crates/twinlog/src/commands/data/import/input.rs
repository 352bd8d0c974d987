//! Splits JSON Lines into batches, each of which holds whole appends.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::mem;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, anyhow, ensure};
use memchr::memmem::Finder;
use twinlog_client::NewRecord;
use twinlog_client::limits::{MAX_APPEND_BYTES, MAX_APPEND_RECORDS, MAX_HEADER_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::boundaries::{Boundaries, BoundaryDetector};
use super::destination::Destination;
use super::lines::{InputPosition, LineReader};
use super::open_amounts::OpenAmounts;
use crate::commands::data::record_format::{InputLine, RecordLine, parse_json_line};

/// A batch of this size takes no further append.
const TARGET_BATCH_BYTES: usize = MAX_APPEND_BYTES / 4;
const PARTIAL_APPEND_ADVICE: &str = "correct the input, or pass --allow-partial-appends to ignore last_in_append";

/// Which lines an input may have.
pub struct InputOptions {
    /// If set, a line from another group, or from a cluster with other hash ranges, is rejected.
    pub destination: Option<Destination>,
    /// Treats each line as an append of its own.
    pub allow_partial_appends: bool,
    pub is_regular_file: bool,
    /// Known only for a regular file.
    pub scan_ends: Option<Vec<ScanEnd>>,
    /// Covers the canonical path of a regular file.
    pub path_hash: Option<u64>,
}

/// The first line of an input.
pub struct FirstLine {
    pub text_hash: u64,
    pub record_hash: u64,
    pub is_exported: bool,
}

/// Consecutive records of the input, which are appended atomically.
#[derive(Default)]
pub struct Batch {
    pub records: Vec<NewRecord>,
    pub end: InputPosition,
    byte_count: usize,
}

impl Batch {
    fn push_record(&mut self, record: NewRecord) {
        self.byte_count += record.get_counted_bytes();
        self.records.push(record);
    }

    /// A system record adds a line, but no record.
    fn has_lines(&self) -> bool {
        self.end.line_count > 0
    }

    fn is_full(&self) -> bool {
        self.records.len() >= MAX_APPEND_RECORDS || self.byte_count >= TARGET_BATCH_BYTES
    }
}

fn is_within_append_limits(record_count: usize, byte_count: usize) -> bool {
    record_count <= MAX_APPEND_RECORDS && byte_count <= MAX_APPEND_BYTES
}

/// The closing line of a scan.
pub struct ScanEnd {
    line_number: u64,
    /// The records since the previous closing line that precede those of the scan.
    unscanned_count: u64,
}

/// Returns the closing lines in the regular file `input`. Keeps the position of the file.
pub fn list_scan_ends(mut input: &File) -> anyhow::Result<Vec<ScanEnd>> {
    let start_position = input.stream_position()?;
    let (mut lines, mut scan_ends, mut record_count) = (LineReader::new(input.try_clone()?), Vec::new(), 0_u64);
    let finders = [Finder::new(br#""key_count""#), Finder::new(br#""system""#)];
    while lines.peek_line()?.is_some() {
        let line_number = lines.get_line_count() + 1;
        let text = lines.consume_line();
        match finders.iter().any(|finder| finder.find(text).is_some()).then(|| parse_json_line(text)) {
            Some(Ok(InputLine::ScanEnd { key_count })) => {
                let unscanned_count = mem::take(&mut record_count).saturating_sub(key_count);
                scan_ends.push(ScanEnd { line_number, unscanned_count });
            }
            Some(Ok(InputLine::Record(line))) if line.system.is_some() => {}
            _ => record_count += u64::from(!text.is_empty()),
        }
    }
    input.seek(SeekFrom::Start(start_position))?;
    Ok(scan_ends)
}

/// Reads an input from its start. Every method blocks.
pub struct InputReader {
    lines: LineReader,
    options: InputOptions,
    detector: BoundaryDetector,
    open_amounts: OpenAmounts,
    /// The append whose last line has not been read.
    open_append: Batch,
    open_append_line_number: u64,
    /// The whole appends that are in no batch yet.
    closed_appends: VecDeque<Batch>,
    /// True while no record is in a batch of this or an earlier run.
    is_at_start: bool,
}

impl InputReader {
    pub fn new(input: File, options: InputOptions) -> Self {
        Self {
            lines: LineReader::new(input),
            options,
            detector: BoundaryDetector::default(),
            open_amounts: OpenAmounts::default(),
            open_append: Batch::default(),
            open_append_line_number: 0,
            closed_appends: VecDeque::new(),
            is_at_start: true,
        }
    }

    pub fn get_options(&self) -> &InputOptions {
        &self.options
    }

    /// See [`LineReader::watch_prefix`].
    pub fn watch_prefix(&mut self, prefix: InputPosition) -> Arc<AtomicBool> {
        self.lines.watch_prefix(prefix)
    }

    /// Describes the next line that is not blank, without consuming it. Returns `None` at the end of the input.
    pub fn hash_next_line(&mut self) -> anyhow::Result<Option<FirstLine>> {
        while let Some(text) = self.lines.peek_line()? {
            if !text.is_empty() {
                let (text_hash, line) = (xxh3_64(text), parse_json_line(text).ok().and_then(InputLine::into_record));
                let is_exported = line.as_ref().is_some_and(RecordLine::is_exported);
                let line = line.filter(|line| line.system.is_none());
                let record_hash = line.map(|line| xxh3_64_with_seed(&line.record.value, xxh3_64(&line.record.key)));
                return Ok(Some(FirstLine { text_hash, record_hash: record_hash.unwrap_or(text_hash), is_exported }));
            }
            self.lines.consume_line();
        }
        Ok(None)
    }

    /// Returns the next batch, or `None` at the end of the input.
    pub fn read_batch(&mut self) -> anyhow::Result<Option<Batch>> {
        if self.is_at_start {
            self.read_leading_unmarked_lines()?;
            self.is_at_start = false;
        }
        let mut batch = Batch::default();
        while !batch.is_full() {
            if let Some(mut append) = self.closed_appends.pop_front() {
                let byte_count = batch.byte_count + append.byte_count;
                let record_count = batch.records.len() + append.records.len();
                if !batch.records.is_empty() && !is_within_append_limits(record_count, byte_count) {
                    self.closed_appends.push_front(append);
                    break;
                }
                batch.records.append(&mut append.records);
                (batch.end, batch.byte_count) = (append.end, byte_count);
            } else if self.lines.is_buffer_empty() && !batch.records.is_empty() {
                // A slow pipe must not delay the appends that it has delivered.
                break;
            } else if self.lines.peek_line()?.is_some() {
                self.assemble_line()?;
            } else {
                ensure!(
                    !self.open_append.has_lines(),
                    "the input ends inside the append that starts at line {}: {PARTIAL_APPEND_ADVICE}",
                    self.open_append_line_number
                );
                let result = self.detector.check_gaps(u64::MAX);
                result
                    .map_err(|error| anyhow!("the input is no complete scan, and {error}: {PARTIAL_APPEND_ADVICE}"))?;
                if batch.records.is_empty() {
                    self.open_amounts.check_empty()?;
                }
                break;
            }
        }
        Ok((!batch.records.is_empty()).then_some(batch))
    }

    /// Reads ahead while a first `last_in_append` could still show that all lines so far are one append.
    fn read_leading_unmarked_lines(&mut self) -> anyhow::Result<()> {
        while self.lines.peek_line()?.is_some() {
            self.assemble_line()?;
            let has_records = !self.closed_appends.is_empty() || !self.open_append.records.is_empty();
            let byte_count = self.closed_appends.iter().map(|append| append.byte_count).sum();
            let can_continue = self.detector.is_after_unmarked_line()
                && is_within_append_limits(self.closed_appends.len() + 1, byte_count)
                && (self.options.is_regular_file || !self.lines.is_buffer_empty());
            if has_records && !can_continue {
                break;
            }
        }
        Ok(())
    }

    /// Skips the lines up to `end`, which an earlier run has read. Returns false if they differ.
    pub fn skip_lines(&mut self, end: InputPosition) -> anyhow::Result<bool> {
        Ok(self.reread_lines(end, drop)? || end.line_count == 0)
    }

    /// Returns the batch with which an earlier run has reached `end`, or `None` if its lines differ.
    pub fn reread_batch(&mut self, end: InputPosition) -> anyhow::Result<Option<Batch>> {
        let mut batch = Batch { end, ..Batch::default() };
        Ok(self.reread_lines(end, |record| batch.push_record(record))?.then_some(batch))
    }

    /// Returns whether the lines up to `end` equal those of the earlier run. That run has validated them.
    fn reread_lines(&mut self, end: InputPosition, mut visit_record: impl FnMut(NewRecord)) -> anyhow::Result<bool> {
        while self.lines.get_line_count() < end.line_count && self.lines.peek_line()?.is_some() {
            match parse_json_line(self.lines.consume_line()) {
                Ok(InputLine::Record(line)) => {
                    let _accepted_earlier = self.detector.classify_line(&line);
                    self.is_at_start = false;
                    self.open_amounts.apply_line(&line);
                    if line.system.is_none() {
                        visit_record(line.record);
                    }
                }
                Ok(InputLine::ScanEnd { .. }) => self.detector = BoundaryDetector::default(),
                Err(_) => {}
            }
        }
        Ok(self.lines.get_position() == end)
    }

    /// Consumes the peeked line, and adds its record to its append.
    fn assemble_line(&mut self) -> anyhow::Result<()> {
        let line_number = self.lines.get_line_count() + 1;
        let text = self.lines.consume_line();
        if text.is_empty() {
            return Ok(());
        }
        let line = parse_line(text, &self.options).with_context(|| format!("line {line_number} is invalid"))?;
        let line = match line {
            InputLine::Record(line) => line,
            InputLine::ScanEnd { key_count } => {
                let detector = mem::take(&mut self.detector);
                let record_count = detector.get_record_count();
                detector.check_gaps(record_count.saturating_sub(key_count)).map_err(|error| {
                    anyhow!("before the scan that ends at line {line_number}, {error}: {PARTIAL_APPEND_ADVICE}")
                })?;
                ensure!(
                    record_count >= key_count || self.options.allow_partial_appends,
                    "line {line_number} has key_count {key_count}, but follows only {record_count} records: correct the \
                     input, or pass --allow-partial-appends"
                );
                self.close_append();
                return Ok(());
            }
        };
        self.open_amounts.apply_line(&line);
        let boundaries = if self.options.allow_partial_appends {
            Boundaries { starts_append: true, ends_append: true, continues_unmarked_lines: false }
        } else {
            let mut result = self.detector.classify_line(&line);
            if let Some(scan_ends) = &self.options.scan_ends {
                let next_end = scan_ends.get(scan_ends.partition_point(|end| end.line_number < line_number));
                result = self.detector.check_gaps(next_end.map_or(u64::MAX, |end| end.unscanned_count)).and(result);
            }
            result.map_err(|error| anyhow!("before line {line_number}, {error}: {PARTIAL_APPEND_ADVICE}"))?
        };
        if boundaries.continues_unmarked_lines {
            ensure!(
                self.is_at_start,
                "line {line_number} is the first with last_in_append, and the lines before it were taken for separate \
                 appends: if they are, add \"first_in_append\":true to this line"
            );
            self.open_append_line_number = 1;
            for record in self.closed_appends.drain(..).flat_map(|append| append.records) {
                self.open_append.push_record(record);
            }
        } else if boundaries.starts_append {
            self.close_append();
        }
        if self.open_append.records.is_empty() && !self.open_append.has_lines() {
            self.open_append_line_number = line_number;
        }
        if line.system.is_none() {
            self.open_append.push_record(line.record);
        }
        self.open_append.end = self.lines.get_position();
        ensure!(
            is_within_append_limits(self.open_append.records.len(), self.open_append.byte_count),
            "the append that starts at line {} exceeds the limit of {MAX_APPEND_RECORDS} records or \
             {MAX_APPEND_BYTES} bytes: {PARTIAL_APPEND_ADVICE}",
            self.open_append_line_number
        );
        if boundaries.ends_append {
            self.close_append();
        }
        Ok(())
    }

    fn close_append(&mut self) {
        let append = mem::take(&mut self.open_append);
        if !append.records.is_empty() {
            self.closed_appends.push_back(append);
        }
    }
}

/// Checks the limits here, where the line number is known. The refusal of an append would only name its batch.
fn parse_line(text: &[u8], options: &InputOptions) -> anyhow::Result<InputLine> {
    let input_line = parse_json_line(text)?;
    if let InputLine::Record(line) = &input_line {
        check_line(line, options.destination.as_ref())?;
    }
    Ok(input_line)
}

pub fn check_line(line: &RecordLine, destination: Option<&Destination>) -> anyhow::Result<()> {
    if let Some(destination) = destination {
        destination.check_line(line)?;
    }
    let sizes = [
        ("key", line.record.key.len(), MAX_KEY_BYTES),
        ("value", line.record.value.len(), MAX_VALUE_BYTES),
        ("header", line.record.get_header_bytes(), MAX_HEADER_BYTES),
    ];
    for (name, size, limit) in sizes {
        ensure!(size <= limit, "the {name} size in bytes is {size}, which exceeds the limit of {limit}");
    }
    Ok(())
}
