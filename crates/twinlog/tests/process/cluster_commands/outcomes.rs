//! A command reports success only if the cluster is in the state that it was to reach.

use super::run_cluster_command;
use crate::support::{TestCluster, run_program};

#[tokio::test(flavor = "multi_thread")]
async fn drain_fails_once_another_command_has_ended_it() {
    let cluster = TestCluster::start(4, 4).await;
    // Node 2 is the only destination, so the drain waits.
    cluster.inject("kill --target node:2").await;
    let directory = cluster.get_directory().to_str().unwrap().to_owned();
    let drain = tokio::task::spawn_blocking(move || {
        run_program(&["cluster", "drain-node", "0", "--stall-timeout", "120s", "--dir", &directory])
    });
    cluster.wait_for_status("node 0 to drain", |status| status.nodes[0].is_draining).await;
    run_cluster_command(&cluster, &format!("add-node {} --no-rebalance", cluster.get_layout().endpoints[0])).unwrap();

    let output = drain.await.unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("has ended the drain of node 0"), "{output:?}");
}
