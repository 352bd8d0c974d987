//! Answers a batch of empty probes after a ping to another process.
//!
//! A process that only remembered a recent majority would answer for a while after it is cut off, and a read would fail
//! in every election.

use std::time::Duration;

use futures::future::select_ok;
use tokio::time::{sleep, timeout};
use twinlog_proto::v1::{WitnessAcknowledgement, witness_reply::Kind as Reply};

use crate::raft::Peers;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const PING_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the reply to the probes that have reached the process `own_index` so far.
pub async fn confirm_probes(peers: &Peers, own_index: u64) -> Reply {
    let ping_peers = async {
        while select_ok(peers.list_other_peers(own_index).map(|peer| Box::pin(peer.send_ping()))).await.is_err() {
            sleep(PING_RETRY_INTERVAL).await;
        }
    };
    match timeout(PROBE_TIMEOUT, ping_peers).await {
        Ok(()) => Reply::Acknowledgement(WitnessAcknowledgement {}),
        Err(_) => {
            Reply::Unavailable(format!("no majority of the store's processes has answered within {PROBE_TIMEOUT:?}"))
        }
    }
}
