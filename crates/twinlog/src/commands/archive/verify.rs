//! `twinlog archive verify`.

use anyhow::ensure;
use bytesize::ByteSize;
use twinlog_archive::{Archive, ArchiveSummary, verify_archive};

use super::{StoreArguments, create_progress_printer, describe_coverage, print_warnings};
use crate::arguments::OutputArguments;
use crate::output::{print_json, print_line};

/// Check the checksum of every file of an archive, and that no offset is missing. Needs no cluster
#[derive(clap::Args)]
pub struct Arguments {
    /// The archive: s3://BUCKET/PREFIX or file:///DIRECTORY
    #[arg(long, value_name = "URL")]
    from: String,
    /// Check only this log
    #[arg(long, value_name = "NAME")]
    log: Option<String>,
    #[command(flatten)]
    store: StoreArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let store = arguments.store.open_store(&arguments.from)?;
    let logs = match arguments.log {
        Some(log) => vec![log],
        None => store.list_logs().await?,
    };
    ensure!(!logs.is_empty(), "there is no archive at {}", arguments.from);
    for log in logs {
        let archive = Archive::open(store.clone(), &log).await?;
        let summary = verify_archive(&archive, &create_progress_printer()).await?;
        print_warnings(&summary);
        if arguments.output.json {
            print_json(&summary)?;
            continue;
        }
        let ArchiveSummary { group_count, file_count, byte_count, record_count, .. } = summary;
        let (size, coverage) = (ByteSize(byte_count), describe_coverage(&summary));
        print_line(format_args!(
            "log {log} is intact: {record_count} records of {group_count} groups in {file_count} files, {size}, {coverage}"
        ))?;
    }
    Ok(())
}
