//! Proves that a second process was running after a probe arrived.
//!
//! A process that remembers a recent majority would answer probes for a while after it is cut off. A
//! ping to both other processes closes that window, and unlike a read it needs no leader, so an
//! election fails no probe. All probes that arrive during one ping share the next one.

use std::{
    collections::VecDeque,
    convert::Infallible,
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use futures::future::join_all;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use twinlog_proto::v1::{WitnessEmpty, WitnessReply, witness_reply::Kind as Reply};

use crate::{
    faults::{ReplyClass, ReplyQueue, ReplySender},
    raft::{Peer, Peers},
};

/// Limits a ping, and a probe's wait for one.
const PING_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Probes have their own limit, so that other requests cannot crowd them out.
const MAX_WAITING_PROBES: usize = 1 << 17;

/// Holds probes in one queue instead of a task each, because there can be 100,000 per second.
#[derive(Default)]
pub struct ProbeConfirmer {
    /// In the order of arrival.
    waiting_probes: Mutex<VecDeque<WaitingProbe>>,
    /// Changes when `waiting_probes` stops being empty.
    wake_signal: watch::Sender<()>,
}

struct WaitingProbe {
    arrival_time: Instant,
    id: u64,
    replies: ReplyQueue,
}

impl ProbeConfirmer {
    fn lock_waiting_probes(&self) -> MutexGuard<'_, VecDeque<WaitingProbe>> {
        self.waiting_probes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Answers the probe `id` once another process has answered a ping that is sent after this call.
    pub fn add_probe(&self, id: u64, replies: &ReplyQueue) -> Result<(), String> {
        let mut probes = self.lock_waiting_probes();
        if probes.len() >= MAX_WAITING_PROBES {
            return Err(format!("{MAX_WAITING_PROBES} probes already wait for another process"));
        }
        probes.push_back(WaitingProbe { arrival_time: Instant::now(), id, replies: replies.clone() });
        if probes.len() == 1 {
            self.wake_signal.send_replace(());
        }
        Ok(())
    }

    pub async fn run(&self, peers: &Peers, own_index: u64, sender: &ReplySender) -> Infallible {
        join_all(peers.list_other_peers(own_index).map(|peer| self.send_pings(peer, sender))).await.remove(0)
    }

    async fn send_pings(&self, peer: &Peer, sender: &ReplySender) -> Infallible {
        let mut wake_signal = self.wake_signal.subscribe();
        loop {
            while self.lock_waiting_probes().is_empty() {
                let _sender_is_alive = wake_signal.changed().await;
            }
            let send_time = Instant::now();
            if let Ok(Ok(())) = timeout(PING_TIMEOUT, peer.send_ping()).await {
                let reply = Reply::Acknowledgement(WitnessEmpty {});
                self.answer_probes(|arrival_time| arrival_time < send_time, &reply, sender);
            } else {
                let reply = Reply::Unavailable(format!("no other process has answered within {PING_TIMEOUT:?}"));
                self.answer_probes(|arrival_time| arrival_time.elapsed() >= PING_TIMEOUT, &reply, sender);
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Sends `reply` to the oldest probes, for as long as their arrival time meets `is_due`.
    fn answer_probes(&self, is_due: impl Fn(Instant) -> bool, reply: &Reply, sender: &ReplySender) {
        let due_probes: Vec<_> = {
            let mut probes = self.lock_waiting_probes();
            let due_count = probes.partition_point(|probe| is_due(probe.arrival_time));
            probes.drain(..due_count).collect()
        };
        for probe in due_probes {
            sender.send_reply(
                ReplyClass::Client,
                &probe.replies,
                WitnessReply { id: probe.id, kind: Some(reply.clone()) },
            );
        }
    }
}
