//! A restored cluster has only the idempotency keys of its snapshot.

use tempfile::TempDir;
use tokio::process::Command;
use twinlog_client::{AppendRequest, Client, NewRecord};
use twinlog_proto::v1::{ReadEntriesReply, ReadEntriesRequest, TrimReply, TrimRequest};
use twinlog_state_machine::Command as LogCommand;
use twinlog_tools::wait::wait_until;

use super::fixture::{TestBackup, start_locked_cluster, wait_for_report};
use crate::support::{CONDITION_TIMEOUT, PROGRAM, TestCluster};

/// Returns whether the append is deduplicated.
async fn append_with_key(client: &Client, idempotency_key: &'static str) -> bool {
    let request = AppendRequest::new([NewRecord::put("key", "value")]).with_idempotency_key(idempotency_key);
    client.append(request).await.unwrap().deduplicated
}

#[tokio::test]
async fn restore_omits_the_idempotency_keys_that_have_expired() {
    let directory = TempDir::new().unwrap();
    let (backup, original) = (TestBackup::new_in_directory(&directory), TestCluster::start(2, 1).await);
    let mut command = Command::new(PROGRAM);
    command.args("cluster retention --idempotency-window 1s --yes --dir".split(' ')).arg(original.get_directory());
    assert!(command.output().await.unwrap().status.success());
    let client = original.connect_client().await;
    for idempotency_key in ["rent", "reused"] {
        append_with_key(&client, idempotency_key).await;
    }
    backup.copy_once(&original).await;
    let trim = TrimRequest { before_offset: 2, ..Default::default() };
    TrimReply::try_from(client.execute(trim, CONDITION_TIMEOUT).await).unwrap();
    // A repeat would renew its key, so only the log shows the expiry.
    let has_expired = async || {
        let request = ReadEntriesRequest {
            max_bytes: 1 << 20,
            max_format_version: twinlog_proto::format::ClusterVersion::NEWEST.get_number(),
            ..Default::default()
        };
        let page = ReadEntriesReply::try_from(client.execute(request, CONDITION_TIMEOUT).await).unwrap();
        page.commands
            .iter()
            .any(|bytes| matches!(LogCommand::parse(bytes), Ok(LogCommand::ExpireIdempotencyKeys { .. })))
    };
    wait_until("the keys expire", CONDITION_TIMEOUT, has_expired).await.unwrap();
    assert!(!append_with_key(&client, "reused").await);
    backup.copy_once(&original).await;
    drop(original);

    let cluster = start_locked_cluster(1).await;
    wait_for_report(backup.start_restore(&cluster, &[])).await;
    let client = cluster.connect_client().await;
    assert!(!append_with_key(&client, "rent").await, "the expired key is back");
    assert!(append_with_key(&client, "reused").await, "the second use of the key is lost");
}
