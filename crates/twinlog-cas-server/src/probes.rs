//! Proves that a second process was running after a probe arrived.
//!
//! A process that remembers a recent majority would answer probes for a while after it is cut off. A
//! ping to both other processes closes that window, and unlike a read it needs no leader, so an
//! election fails no probe. All probes that arrive during one ping share the next one.

use std::{convert::Infallible, time::Duration};

use futures::future::join_all;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::raft::{Peer, Peers};

/// Limits a ping, and a probe's wait for one.
pub const PING_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct ProbeConfirmer {
    /// The number of probes that have arrived.
    requested_count: watch::Sender<u64>,
    /// The highest `requested_count` at the start of a ping that was answered.
    confirmed_count: watch::Sender<u64>,
}

impl ProbeConfirmer {
    /// Returns whether another process answers a ping that is sent after this call.
    pub async fn confirm_probe(&self) -> bool {
        let mut sequence = 0;
        self.requested_count.send_modify(|count| {
            *count += 1;
            sequence = *count;
        });
        let mut confirmed_count = self.confirmed_count.subscribe();
        matches!(timeout(PING_TIMEOUT, confirmed_count.wait_for(|count| *count >= sequence)).await, Ok(Ok(_)))
    }

    pub async fn run(&self, peers: &Peers, own_index: u64) -> Infallible {
        join_all(peers.list_other_peers(own_index).map(|peer| self.send_pings(peer))).await.remove(0)
    }

    async fn send_pings(&self, peer: &Peer) -> Infallible {
        let mut requested_count = self.requested_count.subscribe();
        loop {
            let count = *requested_count.borrow_and_update();
            if count <= *self.confirmed_count.borrow() {
                let _sender_is_alive = requested_count.changed().await;
            } else if let Ok(Ok(())) = timeout(PING_TIMEOUT, peer.send_ping()).await {
                self.confirmed_count.send_if_modified(|confirmed_count| {
                    let is_higher = count > *confirmed_count;
                    *confirmed_count = count.max(*confirmed_count);
                    is_higher
                });
            } else {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}
