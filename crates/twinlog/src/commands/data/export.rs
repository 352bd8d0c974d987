//! `twinlog export`.

use std::cell::Cell;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use twinlog_client::{Client, Record, ReplyHeader, ScanRequest, ScanScope};

use super::output_file::OutputFile;
use super::range_reader::{RangeArguments, RangeReader};
use super::record_format::{RecordSource, write_export_line};
use super::scan_reader::ScanReader;
use super::{CommonArguments, retry_after_trims};
use crate::output::{convert_incomplete_output_error, open_buffered_stdout, print_json, print_line, sync_stdout};

const MAX_DELAYED_BYTES: usize = 1 << 20;

/// Write a group, or a range of its offsets, as JSON Lines
///
/// Without --from it starts with the latest records of the keys whose history is trimmed, so it holds every live key.
/// A key or value that is not UTF-8 is written as `key_base64` or `value_base64`.
/// `twinlog append --records-file` reads this format.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    range: RangeArguments,
    /// Write to this file, which appears only when it is complete [default: standard output]
    #[arg(long = "output", short = 'o', value_name = "FILE")]
    output_file: Option<PathBuf>,
    /// Replace the output file if it exists
    #[arg(long, requires = "output_file")]
    force: bool,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let output_file = arguments.output_file.as_deref().filter(|path| *path != Path::new("-"));
    let output_file = output_file.map(|path| OutputFile::create(path, arguments.force)).transpose()?;
    arguments.common.run_with_client(async |client| {
        let Some(file) = output_file else {
            write_export(client, arguments.range, &mut open_buffered_stdout(), convert_incomplete_output_error).await?;
            return sync_stdout().map_err(convert_incomplete_output_error);
        };
        let (record_count, generation) = write_export(client, arguments.range, &mut file.create_writer(), |error| file.convert_error(error)).await?;
        let path = file.finish()?;
        let group = arguments.range.group;
        if arguments.common.output.json {
            print_json(&json!({ "group": group, "generation": generation, "record_count": record_count, "output": path.to_string_lossy() }))
        } else {
            print_line(format_args!("exported {record_count} records of group {group} to {} (generation {generation})", path.display()))
        }
    })
}

/// Holds back the start of an export, so that it can start again if a trim overtakes it.
struct DelayedWriter<'a, W> {
    output: &'a mut W,
    buffer: Vec<u8>,
    has_written: &'a Cell<bool>,
}

impl<W: Write> Write for DelayedWriter<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() >= MAX_DELAYED_BYTES {
            self.flush()?;
        }
        if self.has_written.get() { self.output.write(bytes) } else { self.buffer.write(bytes) }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.has_written.set(true);
        self.output.write_all(&std::mem::take(&mut self.buffer))?;
        self.output.flush()
    }
}

/// Returns the number of records and their generation.
async fn write_export(
    client: Client,
    range: RangeArguments,
    output: &mut impl Write,
    convert_error: impl Fn(io::Error) -> anyhow::Error,
) -> anyhow::Result<(u64, u64)> {
    let has_written = Cell::new(range.from.is_some());
    let mut writer = DelayedWriter { output, buffer: Vec::new(), has_written: &has_written };
    let attempt = async || {
        writer.buffer.clear();
        write_records(client.clone(), range, &mut writer, &convert_error).await
    };
    let result = retry_after_trims(&client, || !has_written.get(), attempt).await;
    // The records before a failure are valid too.
    let flush_result = writer.flush().map_err(convert_error);
    result.and_then(|summary| flush_result.map(|()| summary))
}

/// Makes one attempt of [`write_export`]. The progress bar is drawn only if standard error is a terminal.
async fn write_records(
    client: Client,
    mut range: RangeArguments,
    writer: &mut impl Write,
    convert_error: impl Fn(io::Error) -> anyhow::Error,
) -> anyhow::Result<(u64, u64)> {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} records, {per_sec}, {eta} left")?;
    let progress = ProgressBar::no_length().with_style(style);
    let mut record_count = 0;
    let mut write_page = |header: Option<ReplyHeader>,
                          records: &[Record],
                          starts_append: bool,
                          trim_offset: Option<u64>,
                          remaining_count: u64| {
        let (source, mut is_first_in_append) = (RecordSource::new(&client, header.unwrap_or_default()), starts_append);
        for record in records {
            anyhow::ensure!(!record.redacted, "the certificate may not read the record at offset {}", record.offset);
            write_export_line(writer, &source, record, is_first_in_append, trim_offset).map_err(&convert_error)?;
            is_first_in_append = record.last_in_append;
        }
        record_count += records.len() as u64;
        progress.set_length(record_count + remaining_count);
        progress.set_position(record_count);
        Ok(())
    };
    let mut trim_offset = None;
    if range.from.is_none() {
        range = write_trimmed_keys(&client, range, &mut write_page).await?;
        trim_offset = range.from;
    }
    let mut reader = RangeReader::start(client.clone(), &range).await?;
    while let Some(page) = reader.read_page().await? {
        let first_offset = page.records.first().map(|record| record.offset);
        // The trimmed keys hold all that is left of the start of an append that a trim has split.
        let starts_append = !page.starts_inside_append
            || first_offset == trim_offset
            || (first_offset == Some(page.start_offset) && !has_trimmed_keys(&client, range).await?);
        write_page(page.header, &page.records, starts_append, None, reader.get_remaining_count())?;
    }
    progress.finish_and_clear();
    Ok((record_count, reader.get_generation()))
}

/// Returns whether the latest record of any key is below the trim point.
async fn has_trimmed_keys(client: &Client, range: RangeArguments) -> anyhow::Result<bool> {
    let first_key_range = RangeArguments { count: Some(1), ..range };
    Ok(write_trimmed_keys(client, first_key_range, &mut |_, _, _, _, _| Ok(())).await?.count == Some(0))
}

/// Writes the keys, open holds and pending credits that are below the trim point, and returns the rest of `range`.
///
/// The end of that rest is fixed afterwards, so it has each record that has superseded a key meanwhile.
async fn write_trimmed_keys(
    client: &Client,
    mut range: RangeArguments,
    write_page: &mut impl FnMut(Option<ReplyHeader>, &[Record], bool, Option<u64>, u64) -> anyhow::Result<()>,
) -> anyhow::Result<RangeArguments> {
    let offsets = client.get_offset_range(range.group).await?;
    range.check_bounds(offsets.clone())?;
    range.from = Some(offsets.start);
    if offsets.start == 0 {
        return Ok(range);
    }
    let selection = ScanRequest { group: range.group, scope: ScanScope::Snapshot.into(), ..ScanRequest::default() };
    let mut write_trimmed_records = |range: &mut RangeArguments, header, mut records: Vec<Record>| {
        records.retain(|record| Some(record.offset) < range.from);
        for record in &mut records {
            // The rest of its append may be trimmed, so an import must not wait for it.
            record.last_in_append = true;
        }
        if let Some(count) = &mut range.count {
            records.truncate(usize::try_from(*count).unwrap_or(usize::MAX));
            *count -= records.len() as u64;
        }
        write_page(header, &records, true, range.to.filter(|_| range.to == range.from), offsets.end - offsets.start)
    };
    let mut reader = ScanReader::start(client.clone(), selection);
    while let Some(page) = reader.read_page().await? {
        let generation = page.header.unwrap_or_default().generation;
        let expected_generation = range.generation.filter(|generation| *generation != 0).unwrap_or(generation);
        ensure!(
            generation == expected_generation,
            "group {} is in generation {generation}, expected {expected_generation}",
            range.group
        );
        (range.from, range.generation) = (Some(page.start_offset), Some(generation));
        write_trimmed_records(&mut range, page.header, page.records)?;
        if range.count == Some(0) || page.next_cursor.is_none_or(|cursor| cursor.next_offset >= page.start_offset) {
            break;
        }
    }
    let credits = client.list_pending_credits(range.group).await?;
    write_trimmed_records(&mut range, credits.header, credits.records)?;
    Ok(range)
}
