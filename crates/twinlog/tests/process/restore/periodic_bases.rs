//! A periodic base of a group that has lost records which the log files have.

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

/// Answers a read of the first entries as a group with a lost range does.
struct LostRangeCluster {
    client: Client,
    has_refused_read: AtomicBool,
}

impl Cluster for LostRangeCluster {
    fn execute_call(&self, request: Request, timeout: Duration) -> BoxFuture<'_, CallResult> {
        if matches!(&request, Request::ReadEntries(read) if read.after_index == 0 && read.max_bytes > 0) {
            self.has_refused_read.store(true, SeqCst);
            let error = Error::not_applied(ErrorCode::DataDamaged, "offset 1 is lost");
            return Box::pin(async { CallResult::Error(error) });
        }
        self.client.execute_call(request, timeout)
    }

    fn fetch_metadata(&self) -> BoxFuture<'_, Result<Arc<ClusterMetadata>, Error>> {
        self.client.fetch_metadata()
    }

    fn read_unix_ms(&self) -> u64 {
        self.client.read_unix_ms()
    }
}

#[tokio::test]
async fn periodic_base_with_lost_records_does_not_block_a_single_run() {
    let directory = TempDir::new().unwrap();
    let (backup, cluster) = (TestBackup::new_in_directory(&directory), TestCluster::start(2, 1).await);
    let client = cluster.connect_client().await;
    let request = AppendRequest::new([NewRecord::put("key", "value")]);
    client.append(request.clone()).await.unwrap();
    backup.copy_once(&cluster).await;
    // A trim starts the checkpoint that a base needs.
    let trim = TrimRequest { before_offset: 1, ..Default::default() };
    TrimReply::try_from(client.execute(trim, CONDITION_TIMEOUT).await).unwrap();

    let source = Arc::new(LostRangeCluster { client: client.clone(), has_refused_read: false.into() });
    let stored_backup = Backup::open(BackupStore::open(&backup.url, Default::default()).unwrap()).await.unwrap();
    let options = CopierOptions { base_interval: Duration::from_millis(1), ..Default::default() };
    let copy_once = async || {
        client.append(request.clone()).await.unwrap();
        Copier::new(source.clone(), stored_backup.clone(), options).run_once(CONDITION_TIMEOUT).await.unwrap();
        source.has_refused_read.load(SeqCst)
    };
    wait_until("a base is due", CONDITION_TIMEOUT, copy_once).await.unwrap();
    // A run can end before it has stored the start of its base.
    for _ in 0..5 {
        copy_once().await;
    }
    stored_backup.verify_all_files(&|_, _| {}).await.unwrap();
}
