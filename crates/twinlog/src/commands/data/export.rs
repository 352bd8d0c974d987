//! `twinlog export`.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use twinlog_client::{Client, ClusterMetadata};

use super::CommonArguments;
use super::csv_format::{CSV_HEADER, write_csv_row};
use super::export_reader::{ExportPage, ExportReader};
use super::output_file::OutputFile;
use super::range_reader::RangeArguments;
use super::record_format::{FileFormat, start_json_record, write_json_line};
use crate::output::{convert_incomplete_output_error, open_buffered_stdout, print_json, print_line, sync_stdout};

const CONCURRENT_GROUP_COUNT: usize = 16;

/// Write a log, a group or a range of its offsets as JSON Lines or CSV
///
/// Without --from it starts with the latest records of the keys whose history is trimmed, so it holds every live key.
/// A key or value that is not UTF-8 is written as `key_base64` or `value_base64`.
/// `twinlog import` reads both formats.
#[derive(clap::Args)]
#[command(mut_arg("group", |group| group.required(false).required_unless_present("all").default_value_if("all", "true", "0")))]
pub struct Arguments {
    /// Every group of the log
    #[arg(long, conflicts_with = "RangeArguments")]
    all: bool,
    /// The format [default: by the extension of --output, or else jsonl]
    #[arg(long)]
    format: Option<FileFormat>,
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
            write_export(client, &arguments, &mut open_buffered_stdout(), convert_incomplete_output_error).await?;
            return sync_stdout().map_err(convert_incomplete_output_error);
        };
        let convert_error = |error| file.convert_error(error);
        let totals = write_export(client, &arguments, &mut file.create_writer(), convert_error).await?;
        print_summary(&arguments, totals, &file.finish()?.to_string_lossy())
    })
}

struct ExportTotals {
    record_count: u64,
    group_count: usize,
    /// That of the last page.
    generation: u64,
}

fn print_summary(arguments: &Arguments, totals: ExportTotals, path: &str) -> anyhow::Result<()> {
    let (ExportTotals { record_count, group_count, generation }, group) = (totals, arguments.range.group);
    match (arguments.all, arguments.common.output.json) {
        (true, true) => {
            print_json(&json!({ "group_count": group_count, "record_count": record_count, "output": path }))
        }
        (true, false) => print_line(format_args!("exported {record_count} records of {group_count} groups to {path}")),
        (false, true) => print_json(
            &json!({ "group": group, "generation": generation, "record_count": record_count, "output": path }),
        ),
        (false, false) => print_line(format_args!(
            "exported {record_count} records of group {group} to {path} (generation {generation})"
        )),
    }
}

/// Takes the pages of several groups in round-robin order, so that none waits until retention has trimmed its next one.
/// The progress bar is drawn only if standard error is a terminal.
async fn write_export(
    client: Client,
    arguments: &Arguments,
    writer: &mut impl Write,
    convert_error: impl Fn(io::Error) -> anyhow::Error,
) -> anyhow::Result<ExportTotals> {
    let format = arguments.format.or_else(|| FileFormat::find_by_extension(arguments.output_file.as_deref()?));
    let format = format.unwrap_or(FileFormat::Jsonl);
    if format == FileFormat::Csv {
        writer.write_all(CSV_HEADER.as_bytes()).map_err(&convert_error)?;
    }
    let (groups, template) = if arguments.all {
        ((0..client.get_group_count()).collect(), "{spinner} {human_pos} records, {per_sec}, {msg} groups left")
    } else {
        (vec![arguments.range.group], "{wide_bar} {human_pos}/{human_len} records, {per_sec}, {eta} left")
    };
    let progress = ProgressBar::no_length().with_style(ProgressStyle::with_template(template)?);
    let mut totals = ExportTotals { record_count: 0, group_count: groups.len(), generation: 0 };
    let start_reader = |group| ExportReader::start(client.clone(), RangeArguments { group, ..arguments.range });
    let mut unstarted_readers = groups.into_iter().map(start_reader);
    let mut readers: VecDeque<_> = unstarted_readers.by_ref().take(CONCURRENT_GROUP_COUNT).collect();
    while let Some(mut reader) = readers.pop_front() {
        let result = reader.read_page().await;
        let page = result.with_context(|| format!("the output is incomplete: cannot read group {}", reader.group))?;
        let Some(page) = page else {
            readers.extend(unstarted_readers.next());
            continue;
        };
        readers.push_back(reader);
        write_page(writer, &page, format, arguments.all, &client.get_metadata()).map_err(&convert_error)?;
        totals.record_count += page.records.len() as u64;
        totals.generation = page.header.generation;
        progress.set_length(totals.record_count + page.remaining_count);
        progress.set_position(totals.record_count);
        progress.set_message((readers.len() + unstarted_readers.len()).to_string());
    }
    progress.finish_and_clear();
    writer.flush().map_err(convert_error)?;
    Ok(totals)
}

/// `routed_by_key` lets an import select the groups of a log that has another number of them.
fn write_page(
    writer: &mut impl Write,
    ExportPage { header, records, .. }: &ExportPage,
    format: FileFormat,
    is_whole_log: bool,
    metadata: &ClusterMetadata,
) -> io::Result<()> {
    records.iter().try_for_each(|record| {
        let is_routed_by_key = !record.key.is_empty() && metadata.find_group(&record.key) == Some(header.group);
        match format {
            FileFormat::Csv => write_csv_row(writer, header, record, is_routed_by_key),
            FileFormat::Jsonl if is_whole_log => {
                start_json_record(writer, header, record)?;
                writeln!(writer, r#","routed_by_key":{is_routed_by_key}}}"#)
            }
            FileFormat::Jsonl => write_json_line(writer, header, record),
        }
    })
}
