//! Starts a new generation in every group of a log that accepts no writes, by forced recoveries (R12).

use std::{collections::BTreeMap, time::Duration};

use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use tonic::{Response, Status, transport::Channel};
use twinlog_proto::v1::{
    ClusterMetadata, NodeDescriptor, RecoverReplicaRequest, ReplicaRole, ReplicaStatus, RetireReplicaRequest,
    admin_client::AdminClient as AdminStub,
};

use crate::status::{GroupReplicas, find_leader, index_replicas};
use crate::{AdminClient, ClusterError};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const BATCH_SIZE: usize = 64;

/// The requests for each node.
#[derive(Default)]
struct Requests {
    retirements: BTreeMap<u32, Vec<RetireReplicaRequest>>,
    recoveries: BTreeMap<u32, Vec<RecoverReplicaRequest>>,
}

/// Waits up to `timeout` until each group of the log `log_id` has a leader of `minimum_generation` or later. It can be repeated
/// after an interruption.
///
/// Either replica of a group may be kept, so both must hold every entry that matters.
pub async fn raise_generations(
    admin: &AdminClient,
    endpoints: &[String],
    log_id: u32,
    minimum_generation: u64,
    timeout: Duration,
) -> Result<(), ClusterError> {
    let deadline = Instant::now() + timeout;
    loop {
        let (metadata, reports) = admin.inspect_cluster(endpoints).await?;
        let replicas_by_group = index_replicas(&metadata, &reports);
        let (mut requests, mut pending_group) = (Requests::default(), None);
        for group in metadata.list_logs().filter(|log| log.log_id == log_id).flat_map(|log| log.get_group_ids()) {
            let replicas = &replicas_by_group[&group];
            if find_leader(replicas).is_none_or(|(_, leader)| leader.generation < minimum_generation) {
                pending_group = Some(group);
                requests.add_group(replicas, RecoverReplicaRequest { group, minimum_generation, requires_log: true });
            }
        }
        let Some(group) = pending_group else { return Ok(()) };
        if Instant::now() >= deadline {
            return Err(ClusterError::RecoveryTimeout { group, timeout });
        }
        let Requests { retirements, recoveries } = &requests;
        send_requests(admin, &metadata, retirements, async |mut stub, request| stub.retire_replica(request).await)
            .await?;
        send_requests(admin, &metadata, recoveries, async |mut stub, request| stub.recover_replica(request).await)
            .await?;
        sleep(POLL_INTERVAL).await;
    }
}

impl Requests {
    /// Keeps the leader, or the replica that an interrupted attempt has left running. Otherwise the group must wait.
    fn add_group(&mut self, replicas: &GroupReplicas, recovery: RecoverReplicaRequest) {
        let mut running = replicas.clone();
        running.retain(|_, replica| replica.role() != ReplicaRole::Stopped);
        let only_running =
            running.first_key_value().filter(|_| running.len() == 1).map(|(id, replica)| (*id, *replica));
        let Some((kept_node_id, kept)) = find_leader(replicas).or(only_running) else { return };
        let has_silent_peer = kept.pair_node_ids.iter().any(|node_id| !replicas.contains_key(node_id));
        if has_silent_peer || replicas.values().any(|replica| replica.generation >= recovery.minimum_generation) {
            return;
        }
        for (node_id, replica) in running.into_iter().filter(|(node_id, _)| *node_id != kept_node_id) {
            let retirement = RetireReplicaRequest { group: recovery.group, generation: replica.generation };
            self.retirements.entry(node_id).or_default().push(retirement);
        }
        self.recoveries.entry(kept_node_id).or_default().push(recovery);
    }
}

/// Makes `call` with each of the `requests` of each node. The calls of a batch share the node's flushes.
async fn send_requests<R: Copy>(
    admin: &AdminClient,
    metadata: &ClusterMetadata,
    requests: &BTreeMap<u32, Vec<R>>,
    call: impl AsyncFn(AdminStub<Channel>, R) -> Result<Response<ReplicaStatus>, Status>,
) -> Result<(), ClusterError> {
    let send_batches = async |node: &NodeDescriptor| {
        for batch in requests.get(&node.node_id).into_iter().flat_map(|requests| requests.chunks(BATCH_SIZE)) {
            let send_batch = async |stub: AdminStub<Channel>| {
                try_join_all(batch.iter().map(|request| call(stub.clone(), *request))).await.map(Response::new)
            };
            admin.change_node(&node.client_address, send_batch).await?;
        }
        Ok(())
    };
    try_join_all(metadata.nodes.iter().map(send_batches)).await.map(drop)
}
