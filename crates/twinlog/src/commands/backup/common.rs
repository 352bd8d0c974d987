//! What the subcommands of `twinlog backup` share.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use twinlog_backup::{Backup, BackupStore, StoreOptions};

/// The settings of the store besides its URL and the AWS_ variables.
#[derive(clap::Args)]
pub struct StoreArguments {
    /// Allow S3 credentials from the instance metadata service
    #[arg(long)]
    use_instance_credentials: bool,
}

impl StoreArguments {
    pub fn get_options(&self) -> StoreOptions {
        StoreOptions { creates_directory: false, uses_instance_credentials: self.use_instance_credentials }
    }

    /// Opens the existing backup at `url`.
    pub async fn open_backup(&self, url: &str) -> anyhow::Result<Backup> {
        Backup::open(BackupStore::open(url, self.get_options())?).await
    }
}

/// Returns a callback that shows the progress of a check on a terminal.
pub fn create_check_progress() -> impl Fn(u64, u64) + Sync {
    let style =
        ProgressStyle::with_template("checked {pos} of {len} files, {eta} left").expect("the template is valid");
    let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    move |checked_count, file_count| {
        bar.set_length(file_count);
        bar.set_position(checked_count);
    }
}
