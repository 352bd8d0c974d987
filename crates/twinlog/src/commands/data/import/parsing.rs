//! Parses the input of `import` on a thread of its own.

use std::fs::File;
use std::sync::mpsc;

use anyhow::{Context, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;

use super::assembly::BatchSize;
use super::csv_columns::ColumnArguments;
use super::csv_input::CsvReader;
use super::fields::{RecordLine, parse_json_line};
use super::lines::LineReader;
use crate::commands::data::record_format::FileFormat;

const QUEUED_CHUNK_COUNT: usize = 8;
const MAX_CHUNK_LINE_COUNT: usize = 256;

/// Calls `take_line` with each record of `input`, and with `None` for each closing line of a scan.
pub fn parse_input(
    input: File,
    format: Option<FileFormat>,
    columns: ColumnArguments,
    mut take_line: impl FnMut(Option<RecordLine>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (sender, receiver) = mpsc::sync_channel(QUEUED_CHUNK_COUNT);
    // The thread may block on a pipe, so nothing waits for it after an error.
    let parser = std::thread::spawn(move || {
        let (mut chunk, mut size) = (Vec::new(), BatchSize::default());
        let result = parse_lines(input, format, &columns, |line| {
            size.add_size(BatchSize::measure_lines(line.as_slice()));
            chunk.push(line);
            if size.is_full() || chunk.len() == MAX_CHUNK_LINE_COUNT {
                size = BatchSize::default();
                sender.send(std::mem::replace(&mut chunk, Vec::with_capacity(MAX_CHUNK_LINE_COUNT)))?;
            }
            Ok(())
        });
        sender.send(chunk)?;
        result
    });
    receiver.into_iter().flatten().try_for_each(&mut take_line)?;
    parser.join().ok().context("the thread that reads the records has failed")?
}

fn parse_lines(
    input: File,
    format: Option<FileFormat>,
    columns: &ColumnArguments,
    mut take_line: impl FnMut(Option<RecordLine>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut lines = LineReader::new(DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input));
    while lines.peek_line()?.is_some_and(<[u8]>::is_empty) {
        lines.consume_line();
    }
    let Some(first_line) = lines.peek_line()? else { return Ok(()) };
    let detected_format = if matches!(first_line[0], b'{' | b'[') { FileFormat::Jsonl } else { FileFormat::Csv };
    if format.unwrap_or(detected_format) == FileFormat::Csv {
        let mut reader = CsvReader::start(lines, columns)?;
        while let Some(line) = reader.read_record()? {
            take_line(Some(line))?;
        }
        return Ok(());
    }
    ensure!(columns.is_empty(), "the options for columns require CSV, but the input is JSON Lines");
    while lines.peek_line()?.is_some() {
        let (text, position) = lines.consume_line();
        if !text.is_empty() {
            take_line(parse_json_line(text, position)?)?;
        }
    }
    Ok(())
}
