//! `twinlog export`.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;

use super::CommonArguments;
use super::range_reader::{RangeArguments, RangeReader};
use super::record_format::write_json_line;
use crate::output::{OUTPUT_BUFFER_BYTES, convert_stdout_error, open_buffered_stdout, print_json, print_line};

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
    if let Some(path) = output_file.filter(|path| path.exists()) {
        ensure!(path.is_file(), "--output {} is not a regular file", path.display());
        ensure!(arguments.force, "--output {} exists: pass --force to replace it", path.display());
    }
    arguments.common.run_with_client(async |client| {
        let reader = RangeReader::start(client, &arguments.range).await?;
        let Some(path) = output_file else {
            return write_records(reader, &mut open_buffered_stdout(), convert_stdout_error).await.map(drop);
        };
        let record_count = write_file(reader, path).await?;
        let group = arguments.range.group;
        if arguments.common.output.json {
            print_json(&json!({ "group": group, "record_count": record_count, "output": path.to_string_lossy() }))
        } else {
            print_line(format_args!("exported {record_count} records of group {group} to {}", path.display()))
        }
    })
}

/// Writes `PATH.partial`, flushes it and renames it, so that a truncated archive never has the final name.
async fn write_file(reader: RangeReader, path: &Path) -> anyhow::Result<u64> {
    let partial_path = path.with_added_extension("partial");
    let convert_error = |error| anyhow::Error::new(error).context(format!("cannot write {}", partial_path.display()));
    let mut writer = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, File::create(&partial_path).map_err(convert_error)?);
    let result = async {
        let record_count = write_records(reader, &mut writer, convert_error).await?;
        writer.get_ref().sync_all().map_err(convert_error)?;
        fs::rename(&partial_path, path).with_context(|| format!("cannot create {}", path.display()))?;
        // A trim may follow, so the new name must survive a power loss.
        File::open(std::path::absolute(path)?.with_file_name("."))
            .and_then(|directory| directory.sync_all())
            .with_context(|| format!("cannot flush the directory of {}", path.display()))?;
        Ok(record_count)
    };
    result.await.inspect_err(|_| drop(fs::remove_file(&partial_path)))
}

/// Returns the number of records. The progress bar is drawn only if standard error is a terminal.
async fn write_records(
    mut reader: RangeReader,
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
