//! Saves the end of this node's WAL on its keepers while its record stays the same.

use std::sync::{Arc, Mutex, PoisonError};

use futures::future::join_all;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use twinlog_cluster::AdminClient;
use twinlog_consensus::RecordStamp;
use twinlog_net::Network;
use twinlog_proto::v1::{ClusterMetadata, SaveWalPositionRequest, WalPosition};
use twinlog_storage::WriteSequence;
use twinlog_witness::RecordSchedule;

use super::list_keepers;

/// The last confirmed stamp of a process that may commit, and the durable end of its WAL. The event loop keeps them current.
#[derive(Default)]
pub(crate) struct CurrentWalPosition(Mutex<Option<(RecordStamp, WriteSequence)>>);

impl CurrentWalPosition {
    pub fn set_position(&self, committing_stamp: Option<RecordStamp>, durable_sequence: WriteSequence) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) =
            committing_stamp.map(|stamp| (stamp, durable_sequence));
    }

    fn get_position(&self) -> Option<(RecordStamp, WriteSequence)> {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Runs for ever. It sends nothing while the store confirms a record in each period, and otherwise once per period.
pub(crate) async fn send_wal_positions(
    current: Arc<CurrentWalPosition>,
    node_id: u32,
    network: Network,
    metadata: watch::Receiver<Arc<ClusterMetadata>>,
    schedule: RecordSchedule,
) {
    let (mut admin, mut last_stamp, mut saved_position) = (None, None, None);
    let mut next_send_time = Instant::now();
    loop {
        let period = schedule.get_period(metadata.borrow().nodes.len());
        sleep(period / 4).await;
        let Some((stamp, sequence)) = current.get_position() else { continue };
        if last_stamp.replace(stamp) != Some(stamp) {
            (admin, next_send_time) = (None, Instant::now() + period * 3 / 2);
        }
        if Instant::now() < next_send_time || saved_position == Some((stamp, sequence)) {
            continue;
        }
        next_send_time = Instant::now() + period;
        let (metadata, admin) =
            (metadata.borrow().clone(), &*admin.get_or_insert_with(|| AdminClient::new(network.clone())));
        let position = WalPosition { stamp_counter: stamp.counter, stamp_nonce: stamp.nonce, sequence: sequence.0 };
        let request = SaveWalPositionRequest { cluster_id: metadata.cluster_id, node_id, position: Some(position) };
        let calls = list_keepers(&metadata, node_id)
            .into_iter()
            .map(|keeper| timeout(period, admin.save_wal_position(&keeper.client_address, request)));
        let results = join_all(Vec::from_iter(calls)).await;
        saved_position = results.iter().all(|result| matches!(result, Ok(Ok(())))).then_some((stamp, sequence));
    }
}
