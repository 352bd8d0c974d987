//! Compares the disk of a rebooted node with the positions on its keepers.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, timeout_at};
use twinlog_cluster::AdminClient;
use twinlog_consensus::{RecordStamp, RecordState};
use twinlog_net::Network;
use twinlog_proto::v1::{ClusterMetadata, WalPosition};
use twinlog_storage::WriteSequence;

use super::list_keepers;

/// How long a keeper that is down delays the start. The node cannot wait for it, since it may be lost for good.
const KEEPER_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns whether a keeper shows that the disk of `node_id`, which has `state` and ends at `sequence`, is an old copy.
pub(crate) async fn is_disk_behind_saved_position(
    network: Network,
    metadata: &ClusterMetadata,
    node_id: u32,
    state: &RecordState,
    sequence: WriteSequence,
) -> bool {
    let (admin, deadline) = (&AdminClient::new(network), Instant::now() + KEEPER_TIMEOUT);
    let mut fetches = FuturesUnordered::new();
    for keeper in list_keepers(metadata, node_id) {
        fetches.push(async move {
            loop {
                match admin.fetch_wal_position(&keeper.client_address, node_id).await {
                    Ok(position) => return (keeper.node_id, position),
                    Err(_) => sleep(RETRY_DELAY).await,
                }
            }
        });
    }
    while let Ok(Some((keeper_node_id, position))) = timeout_at(deadline, fetches.next()).await {
        if is_behind_position(state, sequence, position) {
            tracing::error!(
                keeper_node_id,
                sequence = sequence.0,
                expected_sequence = position.sequence,
                "another node has seen a later WAL of this disk, so its replicas are old"
            );
            return true;
        }
    }
    false
}

/// A stamp is durable before it is sent, but its confirmation may not be.
fn is_behind_position(state: &RecordState, sequence: WriteSequence, position: WalPosition) -> bool {
    let stamp = RecordStamp { counter: position.stamp_counter, nonce: position.stamp_nonce };
    sequence.0 < position.sequence && (state.confirmed_stamp == stamp || state.proposed_stamps.contains(&stamp))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_position_with_a_stamp_of_the_disk_makes_it_old() {
        let [confirmed_stamp, proposed_stamp] = [5, 6].map(|counter| RecordStamp { counter, nonce: 1 });
        let state = RecordState { confirmed_stamp, proposed_stamps: vec![proposed_stamp], ..Default::default() };
        for (stamp_counter, stamp_nonce, sequence, expected) in
            [(5, 1, 11, true), (6, 1, 11, true), (5, 1, 10, false), (4, 1, 11, false), (5, 2, 11, false)]
        {
            let position = WalPosition { stamp_counter, stamp_nonce, sequence };
            assert_eq!(is_behind_position(&state, WriteSequence(10), position), expected, "{position:?}");
        }
    }
}
