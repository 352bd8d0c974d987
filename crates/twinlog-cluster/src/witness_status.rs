//! The state of the witness store and its relays, as the nodes see it. An operator's host may have no route there.

use serde::Serialize;
use twinlog_proto::v1::{WitnessEndpoint, WitnessReport};

use crate::{AdminClient, ClusterStatus, NodeSummary};

/// The state of the witness store.
#[derive(Clone, Debug, Serialize)]
pub struct WitnessSummary {
    /// The nodes that answer, and whose latest request to the store has succeeded.
    pub connected_node_count: usize,
    /// The node that has supplied the other fields. They are empty if it did not answer, or runs release 0.2.
    pub reporting_node_id: Option<u32>,
    pub backend: String,
    pub endpoints: Vec<EndpointSummary>,
    pub relays: Vec<EndpointSummary>,
}

/// One endpoint of the store, or one relay.
#[derive(Clone, Debug, Serialize)]
pub struct EndpointSummary {
    pub address: String,
    pub is_ready: bool,
    /// Why it is not ready.
    pub problem: String,
}

/// Asks one node of `status` to test each endpoint and relay, if possible a node that reaches the store.
pub async fn inspect_witness(admin: &AdminClient, status: &ClusterStatus) -> WitnessSummary {
    let is_connected =
        |node: &NodeSummary| node.is_reachable && !node.is_store_unreachable && node.store_loss_reason.is_empty();
    let (mut reporting_node_id, mut report) = (None, WitnessReport::default());
    if let Some(node) = status.nodes.iter().max_by_key(|node| (is_connected(node), &node.release))
        && let Ok(node_report) = admin.get_witness_report(&node.address).await
    {
        (reporting_node_id, report) = (Some(node.node_id), node_report);
    }
    let summarize_endpoint =
        |WitnessEndpoint { address, problem }| EndpointSummary { address, is_ready: problem.is_empty(), problem };
    WitnessSummary {
        connected_node_count: status.nodes.iter().filter(|node| is_connected(node)).count(),
        reporting_node_id,
        backend: report.backend,
        endpoints: report.endpoints.into_iter().map(summarize_endpoint).collect(),
        relays: report.relays.into_iter().map(summarize_endpoint).collect(),
    }
}
