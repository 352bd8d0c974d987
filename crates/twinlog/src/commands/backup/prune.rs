//! `twinlog backup prune`.

use super::common::create_file_progress;
use crate::arguments::OutputArguments;
use crate::output::{print_json, print_line};
use crate::store_arguments::StoreArguments;
use crate::time_arguments::parse_time_or_age;

/// Delete the files that only snapshots before a time need, permanently unless the bucket has versioning. Needs no cluster
#[derive(clap::Args)]
pub struct Arguments {
    /// s3://BUCKET/PREFIX, file:///DIRECTORY or the path of a directory
    #[arg(long, value_name = "URL")]
    from: String,
    /// The earliest snapshot to keep: a time such as 2027-01-31T12:00:00Z, or an age such as 30d
    #[arg(long, value_name = "TIME", value_parser = parse_time_or_age)]
    before: u64,
    /// Also delete the files of the archive that have only records before this time or age
    #[arg(long, value_name = "TIME", value_parser = parse_time_or_age)]
    archive_before: Option<u64>,
    #[command(flatten)]
    store: StoreArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(Arguments { from, before, archive_before, store, output }: Arguments) -> anyhow::Result<()> {
    let backup = store.open_backup(&from).await?;
    let mut summary = backup.prune_files(before, &create_file_progress("checked")).await?;
    if let Some(time) = archive_before {
        summary.deleted_file_count += backup.prune_archive(time).await?;
    }
    if output.json {
        return print_json(&summary);
    }
    if summary.unarchived_file_count > 0 {
        print_line(format_args!("kept {} files for `twinlog backup compact`", summary.unarchived_file_count))?;
    }
    if summary.keeps_versions {
        print_line(format_args!(
            "marked {} files as deleted, but the bucket has versioning: they stay stored and readable until a lifecycle \
             rule expires its noncurrent versions",
            summary.deleted_file_count
        ))
    } else {
        print_line(format_args!("deleted {} files", summary.deleted_file_count))
    }
}
