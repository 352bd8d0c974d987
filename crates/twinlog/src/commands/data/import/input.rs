//! Splits JSON Lines into batches, each of which holds whole appends.

use std::collections::VecDeque;
use std::fs::File;

use twinlog_client::NewRecord;
use xxhash_rust::xxh3::xxh3_64;

use super::assembly::{AppendAssembler, BatchSize, InputOptions};
use super::fields::{RecordLine, parse_json_line};
use super::lines::{InputPosition, LineReader};

/// Consecutive records of the input, which are appended atomically.
#[derive(Default)]
pub struct Batch {
    pub records: Vec<NewRecord>,
    pub end: InputPosition,
    size: BatchSize,
}

/// Reads an input from its start. Every method blocks.
pub struct InputReader {
    lines: LineReader,
    assembler: AppendAssembler,
    /// Only the last one may take further appends.
    batches: VecDeque<Batch>,
}

impl InputReader {
    pub fn new(input: File, options: InputOptions) -> Self {
        Self { lines: LineReader::new(input), assembler: AppendAssembler::new(options), batches: VecDeque::new() }
    }

    /// Returns the hash of the next line that is not blank, without consuming it, or `None` at the end of the input.
    pub fn hash_next_line(&mut self) -> anyhow::Result<Option<u64>> {
        while let Some(text) = self.lines.peek_line()? {
            if !text.is_empty() {
                return Ok(Some(xxh3_64(text)));
            }
            self.lines.consume_line();
        }
        Ok(None)
    }

    /// Returns the next batch, or `None` at the end of the input.
    pub fn read_batch(&mut self) -> anyhow::Result<Option<Batch>> {
        while self.batches.len() < 2 && !self.batches.front().is_some_and(|batch| batch.size.is_full()) {
            if self.lines.is_buffer_empty() && !self.batches.is_empty() {
                // A slow pipe must not delay the appends that it has delivered.
                break;
            }
            if self.lines.peek_line()?.is_none() {
                self.assembler.check_end()?;
                break;
            }
            self.assemble_line()?;
        }
        Ok(self.batches.pop_front())
    }

    /// Skips the lines up to `end`, which an earlier run has read. Returns false if they differ.
    pub fn skip_lines(&mut self, end: InputPosition) -> anyhow::Result<bool> {
        Ok(self.reread_lines(end, drop)? || end.line_count == 0)
    }

    /// Returns the batch with which an earlier run has reached `end`, or `None` if its lines differ.
    pub fn reread_batch(&mut self, end: InputPosition) -> anyhow::Result<Option<Batch>> {
        let mut batch = Batch { end, ..Batch::default() };
        Ok(self.reread_lines(end, |record| batch.records.push(record))?.then_some(batch))
    }

    /// Returns whether the lines up to `end` equal those of the earlier run. That run has validated them.
    fn reread_lines(&mut self, end: InputPosition, mut visit_record: impl FnMut(NewRecord)) -> anyhow::Result<bool> {
        while self.lines.get_line_count() < end.line_count && self.lines.peek_line()?.is_some() {
            let (text, position) = self.lines.consume_line();
            if let Ok(Some(line)) = parse_json_line(text, position) {
                self.assembler.skip_line(&line);
                visit_record(line.record);
            }
        }
        Ok(self.lines.get_position() == end)
    }

    /// Consumes the peeked line, and adds its record to its append.
    fn assemble_line(&mut self) -> anyhow::Result<()> {
        let (text, position) = self.lines.consume_line();
        if text.is_empty() {
            return Ok(());
        }
        let line = parse_json_line(text, position)?;
        let has_balance = line.as_ref().is_some_and(|line| line.record.add.is_some());
        anyhow::ensure!(!has_balance, "line {} has a balance, which only `twinlog import` sets", position.line_count);
        self.assembler.push_line(line, |append| {
            add_append(&mut self.batches, append);
            Ok(())
        })
    }
}

fn add_append(batches: &mut VecDeque<Batch>, append: &mut Vec<RecordLine>) {
    let size = BatchSize::measure_lines(append);
    let mut batch = batches.pop_back_if(|batch| batch.size.can_add(size)).unwrap_or_default();
    batch.size.add_size(size);
    for line in append.drain(..) {
        batch.records.push(line.record);
        batch.end = line.end;
    }
    batches.push_back(batch);
}
