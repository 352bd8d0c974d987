//! The arguments that select a backup.

use futures::future::try_join_all;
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
