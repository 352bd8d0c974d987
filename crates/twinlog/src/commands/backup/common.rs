//! What the subcommands of `twinlog backup` share.

use futures::future::try_join_all;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use twinlog_backup::{ArchivedLog, Backup, BackupStore, StoreOptions};
use twinlog_client::Client;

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

/// The archives that a command reads for trimmed records.
#[derive(clap::Args)]
pub struct ArchiveArguments {
    /// Read trimmed records from the archive of this backup. After a restore, repeat it for each older backup
    #[arg(long, value_name = "URL")]
    backup: Vec<String>,
    #[command(flatten)]
    store: StoreArguments,
}

impl ArchiveArguments {
    pub async fn open_log(&self, client: Client) -> anyhow::Result<ArchivedLog> {
        Ok(ArchivedLog::new(client, try_join_all(self.backup.iter().map(|url| self.store.open_backup(url))).await?))
    }
}

/// Returns a callback that shows on a terminal how many files are done, as in "checked 3 of 5 files".
pub fn create_file_progress(verb: &str) -> impl Fn(u64, u64) + Sync + use<> {
    let style = ProgressStyle::with_template(&format!("{verb} {{pos}} of {{len}} files, {{eta}} left"));
    let style = style.expect("the template is valid");
    let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    move |checked_count, file_count| {
        bar.set_length(file_count);
        bar.set_position(checked_count);
    }
}
