//! Splits lines into the cells of CSV rows. A quoted cell can span lines.

use anyhow::{Context, bail};
use csv_core::ReadRecordResult;

use super::lines::MAX_LINE_BYTES;

const MAX_COLUMN_COUNT: usize = 16_384;

/// Parses the lines of one row after the other.
pub struct RowParser {
    reader: csv_core::Reader,
    /// The first `byte_count` are the contents of the row's cells.
    bytes: Vec<u8>,
    byte_count: usize,
    /// The first `cell_count` are the ends of the cells in `bytes`.
    cell_ends: Vec<usize>,
    cell_count: usize,
}

impl RowParser {
    pub fn new(separator: u8) -> Self {
        let reader = csv_core::ReaderBuilder::new().delimiter(separator).build();
        Self { reader, bytes: Vec::new(), byte_count: 0, cell_ends: vec![0; MAX_COLUMN_COUNT], cell_count: 0 }
    }

    /// Takes a line with its line end, or the last line of the input. Returns the cells if it completes a row.
    pub fn push_line(&mut self, line: &[u8]) -> anyhow::Result<Option<Vec<&str>>> {
        let has_line_end = matches!(line.last(), Some(b'\r' | b'\n'));
        let is_complete = self.push_bytes(line)? || (!has_line_end && self.push_bytes(b"\n")?);
        if !is_complete {
            return Ok(None);
        }
        self.byte_count = 0;
        let mut start = 0;
        let cell_ends = &self.cell_ends[..std::mem::take(&mut self.cell_count)];
        let cells = cell_ends.iter().map(|&end| str::from_utf8(&self.bytes[std::mem::replace(&mut start, end)..end]));
        cells.collect::<Result<_, _>>().map(Some).context("it is not UTF-8: save the file as \"CSV UTF-8\"")
    }

    /// Returns whether `input`, which is not empty, ends a row.
    fn push_bytes(&mut self, input: &[u8]) -> anyhow::Result<bool> {
        self.bytes.resize((self.byte_count + input.len() + 1).min(MAX_LINE_BYTES), 0);
        let (output, cell_ends) = (&mut self.bytes[self.byte_count..], &mut self.cell_ends[self.cell_count..]);
        let (result, _, byte_count, cell_count) = self.reader.read_record(input, output, cell_ends);
        self.byte_count += byte_count;
        self.cell_count += cell_count;
        match result {
            ReadRecordResult::Record => Ok(true),
            ReadRecordResult::InputEmpty | ReadRecordResult::End => Ok(false),
            ReadRecordResult::OutputFull => bail!("it lacks a closing quote, or exceeds {MAX_LINE_BYTES} bytes"),
            ReadRecordResult::OutputEndsFull => bail!("it exceeds the limit of {MAX_COLUMN_COUNT} columns"),
        }
    }
}
