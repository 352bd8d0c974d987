//! Commands of the earlier releases cannot drop a field of the metadata.

use serde_json::Value;
use twinlog_harness::wait::wait_until;

use crate::cluster::MixedCluster;
use crate::cluster::Release::{Current, First, Previous};
use crate::support::CONDITION_TIMEOUT;
use crate::{FINALIZE_COMMAND, start_cluster};

const DAY_MS: u64 = 86_400_000;

async fn wait_for_policy(cluster: &MixedCluster, age_days: u64, window_days: u64) {
    let has_policy = async || {
        let output = cluster.require_success(Current, "cluster retention --json").await;
        let policy: Value = serde_json::from_str(&output).unwrap();
        policy["max_age_ms"] == age_days * DAY_MS && policy["idempotency_window_ms"] == window_days * DAY_MS
    };
    wait_until("the retention policy in the store", CONDITION_TIMEOUT, has_policy).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the binaries of the earlier releases"]
async fn command_of_an_earlier_release_does_not_shorten_the_idempotency_window() {
    let (mut cluster, _) = start_cluster(2, Previous, Previous, &[]).await;
    cluster.require_success(Previous, "cluster retention --idempotency-window 30d").await;
    cluster.restart_node(0, Current).await;
    cluster.require_success(First, "cluster retention --retention-age 90d").await;
    wait_for_policy(&cluster, 90, 30).await;
    assert!(cluster.nodes[0].read_log().contains("the new metadata lacks the idempotency window"));

    cluster.restart_node(1, Current).await;
    cluster.upgrade_witnesses().await;
    cluster.require_success(Current, FINALIZE_COMMAND).await;
    for release in [First, Previous] {
        for command in ["cluster retention --retention-age 99d", "cluster rebuild-store --restored-from-backup"] {
            let output = cluster.run_command(release, command).await;
            assert!(String::from_utf8_lossy(&output.stderr).contains("version 3 is not"), "{release:?}: {output:?}");
        }
    }
    wait_for_policy(&cluster, 90, 30).await;
}
