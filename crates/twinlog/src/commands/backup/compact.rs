//! `twinlog backup compact`.

use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::Context;
use bytesize::ByteSize;
use twinlog_backup::{CompactionOptions, Part};
use twinlog_net::{LogOptions, initialize_logging};

use super::common::create_file_progress;
use crate::arguments::OutputArguments;
use crate::output::{print_json, print_line};
use crate::store_arguments::StoreArguments;
use crate::time_arguments::parse_time_or_age;

/// Add the records of a backup to its archive, which `history` and `statement` read with --backup. Needs no cluster
#[derive(clap::Args)]
pub struct Arguments {
    /// s3://BUCKET/PREFIX, file:///DIRECTORY or the path of a directory
    #[arg(long, value_name = "URL")]
    from: String,
    /// Only records before this: a time such as 2027-01-31T12:00:00Z, or an age such as 2d [default: the last midnight in UTC]
    #[arg(long, value_name = "TIME", value_parser = parse_time_or_age)]
    before: Option<u64>,
    /// Compact only this share of the groups
    #[arg(long, value_name = "NUMBER/COUNT", default_value_t = Part::WHOLE)]
    part: Part,
    /// For temporary files, with up to 200 MB for each of 500 groups [default: that of the system]
    #[arg(long, value_name = "DIRECTORY")]
    scratch_dir: Option<PathBuf>,
    /// Skip a log file that is missing or corrupt. A statement that needs its records then fails
    #[arg(long)]
    allow_gaps: bool,
    #[command(flatten)]
    store: StoreArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    log: LogOptions,
}

pub async fn run(
    Arguments { from, before, part, scratch_dir, allow_gaps, store, output, log }: Arguments,
) -> anyhow::Result<()> {
    initialize_logging(&log)?;
    let mut options = CompactionOptions::new(UNIX_EPOCH.elapsed()?.as_millis() as u64);
    (options.part, options.allows_gaps, options.before_ms) = (part, allow_gaps, before.unwrap_or(options.before_ms));
    options.scratch_directory = scratch_dir.unwrap_or(options.scratch_directory);
    let directory = options.scratch_directory.display();
    tempfile::tempfile_in(&options.scratch_directory)
        .with_context(|| format!("cannot write to --scratch-dir {directory}"))?;
    let summary = store.open_backup(&from).await?.compact_files(options, &create_file_progress("read")).await?;
    if output.json {
        return print_json(&summary);
    }
    for (group, offsets) in &summary.gaps {
        print_line(format_args!(
            "the backup lacks the offsets {} to {} of group {group}",
            offsets.start,
            offsets.end - 1
        ))?;
    }
    print_line(format_args!(
        "archived {} records in {} files with {}",
        summary.record_count,
        summary.file_count,
        ByteSize(summary.byte_count)
    ))
}
