//! Hosts the placement controller on a thread of its own, because it processes the status of the whole cluster.

use std::{future::pending, sync::Arc, thread};

use futures::FutureExt;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use twinlog_cluster::{AdminClient, ClusterEditor, is_controller, run_controller};
use twinlog_net::Network;
use twinlog_proto::v1::ClusterMetadata;

use crate::{NodeConfig, NodeError, metrics::NodeMetrics, status::StatusReporter};

/// Starts the thread once node `node_id` is a controller, and runs until it is dropped.
pub(crate) async fn host_controller(
    config: NodeConfig,
    node_id: u32,
    network: Network,
    mut metadata: watch::Receiver<Arc<ClusterMetadata>>,
    metrics: Arc<NodeMetrics>,
    status: Arc<StatusReporter>,
) -> Result<(), NodeError> {
    if !config.controller.enabled || metadata.wait_for(|metadata| is_controller(metadata, node_id)).await.is_err() {
        return pending().await;
    }
    let (controller_config, witness_config) = (config.controller, config.witness);
    let cancellation = CancellationToken::new();
    let controller = cancellation.clone().run_until_cancelled_owned(async move {
        // A client of its own, so that its connections run on this thread too.
        match witness_config.connect(&network) {
            Ok(witness) => {
                let read_status = move |request| {
                    let status = status.clone();
                    async move { status.get_node_status(request).await.map_err(|error| error.message) }.boxed()
                };
                let admin = AdminClient::new(network).with_local_node(node_id, Box::new(read_status));
                let editor = ClusterEditor::new(admin, witness);
                let report_slow_nodes = |node_count| metrics.set_slow_node_count(node_count);
                let take_remote_poll = || metrics.take_remote_poll();
                run_controller(controller_config, node_id, editor, metadata, report_slow_nodes, take_remote_poll).await;
            }
            Err(error) => tracing::error!(%error, "the controller cannot start"),
        }
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(NodeError::SpawnThread)?;
    thread::Builder::new()
        .name("controller".into())
        .spawn(move || runtime.block_on(controller))
        .map_err(NodeError::SpawnThread)?;
    let _guard = cancellation.drop_guard();
    pending().await
}
