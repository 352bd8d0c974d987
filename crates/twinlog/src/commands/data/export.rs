//! `twinlog export`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;

use super::CommonArguments;
use super::output_file::OutputFile;
use super::range_reader::{RangeArguments, RangeReader};
use super::record_format::write_json_line;
use crate::output::{convert_incomplete_output_error, open_buffered_stdout, print_json, print_line, sync_stdout};

/// Write a group, or a range of its offsets, as JSON Lines
///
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
        let mut reader = RangeReader::start(client, &arguments.range).await?;
        let Some(file) = output_file else {
            write_records(&mut reader, &mut open_buffered_stdout(), convert_incomplete_output_error).await?;
            return sync_stdout().map_err(convert_incomplete_output_error);
        };
        let record_count = write_records(&mut reader, &mut file.create_writer(), |error| file.convert_error(error)).await?;
        let path = file.finish()?;
        let (group, generation) = (arguments.range.group, reader.get_generation());
        if arguments.common.output.json {
            print_json(&json!({ "group": group, "generation": generation, "record_count": record_count, "output": path.to_string_lossy() }))
        } else {
            print_line(format_args!("exported {record_count} records of group {group} to {} (generation {generation})", path.display()))
        }
    })
}

/// Returns the number of records. The progress bar is drawn only if standard error is a terminal.
async fn write_records(
    reader: &mut RangeReader,
    writer: &mut impl Write,
    convert_error: impl Fn(io::Error) -> anyhow::Error,
) -> anyhow::Result<u64> {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} records, {per_sec}, {eta} left")?;
    let progress = ProgressBar::no_length().with_style(style);
    let mut record_count = 0;
    while let Some(page) = reader.read_page().await? {
        let header = page.header.unwrap_or_default();
        page.records.iter().try_for_each(|record| write_json_line(writer, &header, record)).map_err(&convert_error)?;
        record_count += page.records.len() as u64;
        progress.set_length(record_count + reader.get_remaining_count());
        progress.set_position(record_count);
    }
    progress.finish_and_clear();
    writer.flush().map_err(convert_error)?;
    Ok(record_count)
}
