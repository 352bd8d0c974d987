//! `twinlog backup verify`.

use bytesize::ByteSize;
use twinlog_backup::{format_logical_time, format_time_ranges};

use super::common::create_file_progress;
use crate::arguments::OutputArguments;
use crate::output::{print_json, print_line};
use crate::store_arguments::StoreArguments;

/// Read a whole backup, and fail if a file is missing or altered, or no snapshot is complete. Needs no cluster
#[derive(clap::Args)]
pub struct Arguments {
    /// s3://BUCKET/PREFIX, file:///DIRECTORY or the path of a directory
    #[arg(long, value_name = "URL")]
    from: String,
    #[command(flatten)]
    store: StoreArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(Arguments { from, store, output }: Arguments) -> anyhow::Result<()> {
    let backup = store.open_backup(&from).await?;
    let summary = backup.verify_all_files(&create_file_progress("checked")).await?;
    if output.json {
        return print_json(&summary);
    }
    let descriptor = backup.get_descriptor();
    print_line(format_args!(
        "the backup of cluster {:016x} is intact: {} groups, {} records, {} files, {}\nit can restore {}",
        descriptor.cluster_id,
        descriptor.group_count,
        summary.record_count,
        summary.file_count,
        ByteSize(summary.byte_count),
        format_time_ranges(&summary.restorable_times)
    ))?;
    if summary.archive_file_count > 0 {
        let (file_count, size) = (summary.archive_file_count, ByteSize(summary.archive_byte_count));
        print_line(format_args!("its archive is intact: {file_count} files, {size}"))?;
    }
    if let Some(time) = summary.idle_until_ms.map(format_logical_time) {
        print_line(format_args!("the cluster was idle from then to {time}, so those times restore the last snapshot"))?;
    }
    match &summary.groups_with_lost_keys[..] {
        [] => Ok(()),
        groups => print_line(format_args!(
            "some of those snapshots lack keys of the groups {groups:?}, and need --allow-lost-keys"
        )),
    }
}
