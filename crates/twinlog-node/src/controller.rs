//! Hosts the placement controller on a thread of its own, because it processes the status of the whole cluster.

use std::{io, sync::Arc, thread};

use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};
use twinlog_cluster::{AdminClient, ClusterEditor, run_controller};
use twinlog_net::Network;
use twinlog_proto::v1::ClusterMetadata;

use crate::{NodeConfig, metrics::NodeMetrics};

/// Starts the controller of node `node_id`, if it is enabled. It runs until the returned guard is dropped.
pub(crate) fn start_controller(
    config: &NodeConfig,
    node_id: u32,
    network: Network,
    metadata: watch::Receiver<Arc<ClusterMetadata>>,
    metrics: Arc<NodeMetrics>,
) -> io::Result<Option<DropGuard>> {
    if !config.controller.enabled {
        return Ok(None);
    }
    let (controller_config, witness_config) = (config.controller, config.witness.clone());
    let cancellation = CancellationToken::new();
    let controller = cancellation.clone().run_until_cancelled_owned(async move {
        // A client of its own, so that its connections run on this thread too.
        match witness_config.connect(&network) {
            Ok(witness) => {
                let editor = ClusterEditor::new(AdminClient::new(network), witness);
                let report_slow_nodes = |node_count| metrics.set_slow_node_count(node_count);
                let take_remote_poll = || metrics.take_remote_poll();
                run_controller(controller_config, node_id, editor, metadata, report_slow_nodes, take_remote_poll).await;
            }
            Err(error) => tracing::error!(%error, "the controller cannot start"),
        }
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    thread::Builder::new().name("controller".into()).spawn(move || runtime.block_on(controller))?;
    Ok(Some(cancellation.drop_guard()))
}
