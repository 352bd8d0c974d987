//! `twinlog migrate`.

use std::path::PathBuf;

use anyhow::Context;
use twinlog_node::migrate_data_directory;

use crate::output::print_line;

/// Prepare the data directory of a stopped cluster of format version 1 to 5 for this release
///
/// Stop every node, run this for each of them, start them, and run `twinlog cluster finalize-upgrade`.
/// No record is rewritten, and releases 0.1 to 0.5 cannot open the directory afterwards. The command is safe to interrupt and to repeat.
#[derive(clap::Args)]
pub struct Arguments {
    /// The data directory of the node
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Migrate although restricted names lack a grant of `id`. They can use no idempotency key and open no hold until you grant it
    #[arg(long)]
    deny_ids: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let directory = arguments.data_dir.display();
    let version = migrate_data_directory(&arguments.data_dir, arguments.deny_ids)
        .with_context(|| format!("cannot migrate {directory}"))?;
    print_line(format_args!("{directory} has format version {version}"))
}
