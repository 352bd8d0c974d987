//! The periodic bases of single runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::future::BoxFuture;
use tempfile::TempDir;
use twinlog_backup::{Backup, BackupStore, Cluster, Copier, CopierOptions};
use twinlog_client::{AppendRequest, Client, ErrorCode, NewRecord};
use twinlog_proto::v1::{
    ClusterMetadata, Error, TrimReply, TrimRequest, call::Request, call_reply::Result as CallResult,
};
use twinlog_tools::wait::wait_until;

use super::fixture::TestBackup;
use crate::support::{CONDITION_TIMEOUT, TestCluster};

/// Intercepts the reads of the first entries, with which a base starts.
struct BaseReadCluster {
    client: Client,
    /// Answers them as a group with a lost range does. Otherwise they are slow.
    has_lost_range: bool,
    has_started_base: AtomicBool,
}

impl Cluster for BaseReadCluster {
    fn execute_call(&self, request: Request, timeout: Duration) -> BoxFuture<'_, CallResult> {
        if matches!(&request, Request::ReadEntries(read) if read.after_index == 0 && read.max_bytes > 0) {
            self.has_started_base.store(true, SeqCst);
            if !self.has_lost_range {
                return Box::pin(async move {
                    tokio::time::sleep(Duration::from_secs(2)).await;
                    self.client.execute_call(request, timeout).await
                });
            }
            let error = Error::not_applied(ErrorCode::DataDamaged, "offset 1 is lost");
            return Box::pin(async { CallResult::Error(error) });
        }
        self.client.execute_call(request, timeout)
    }

    fn fetch_metadata(&self) -> BoxFuture<'_, Result<Arc<ClusterMetadata>, Error>> {
        self.client.fetch_metadata()
    }

    fn get_cached_metadata(&self) -> Arc<ClusterMetadata> {
        self.client.get_metadata()
    }

    fn read_unix_ms(&self) -> u64 {
        self.client.read_unix_ms()
    }
}

#[tokio::test]
async fn periodic_base_with_lost_records_does_not_block_a_single_run() {
    assert!(!run_until_base_is_due(true).await);
}

#[tokio::test]
async fn single_run_stores_a_periodic_base_that_takes_longer_than_its_log() {
    assert!(run_until_base_is_due(false).await);
}

/// Returns whether the backup has a base file afterwards.
async fn run_until_base_is_due(has_lost_range: bool) -> bool {
    let directory = TempDir::new().unwrap();
    let (backup, cluster) = (TestBackup::new_in_directory(&directory), TestCluster::start(2, 1).await);
    let client = cluster.connect_client().await;
    let request = AppendRequest::new([NewRecord::put("key", "value")]);
    client.append(request.clone()).await.unwrap();
    backup.copy_once(&cluster).await;
    // A trim starts the checkpoint that a base needs.
    let trim = TrimRequest { before_offset: 1, ..Default::default() };
    TrimReply::try_from(client.execute(trim, CONDITION_TIMEOUT).await).unwrap();

    let source = Arc::new(BaseReadCluster { client: client.clone(), has_lost_range, has_started_base: false.into() });
    let stored_backup = Backup::open(BackupStore::open(&backup.url, Default::default()).unwrap()).await.unwrap();
    let options = CopierOptions { base_interval: Duration::from_millis(1), ..Default::default() };
    let copy_once = async || {
        client.append(request.clone()).await.unwrap();
        Copier::new(source.clone(), stored_backup.clone(), options).run_once(CONDITION_TIMEOUT).await.unwrap();
        source.has_started_base.load(SeqCst)
    };
    wait_until("a base is due", CONDITION_TIMEOUT, copy_once).await.unwrap();
    for _ in 0..5 {
        copy_once().await;
    }
    stored_backup.verify_all_files(&|_, _| {}).await.unwrap();
    directory.path().join("base/0000/000000000001.parquet").exists()
}
