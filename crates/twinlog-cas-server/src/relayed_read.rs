//! A process's part in the read that a relay sends to all processes at once, which saves it a round trip.
//!
//! The leader's values and a follower's vote are linearizable as in `quorum_read`, because the relay asks both after the
//! nodes' reads have reached it. But a relay can reach processes that are cut from each other, and can then store nothing. So
//! the leader also waits for the next confirmation of a follower. That may have been requested earlier, and under load one is
//! always about to arrive. After a cut, the answers end with the confirmations that were on their way.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use tokio::{sync::watch, time::timeout};
use twinlog_proto::v1::{WitnessOperations, witness_reply::Kind as Reply};

use crate::{
    batch_scheduler::BatchScheduler,
    executor::{Executor, MAJORITY_TIMEOUT},
    quorum_read::QUORUM_READ_TIMEOUT,
    raft_types::LeaderId,
};

/// The followers' confirmations of this process as their leader.
pub struct LeaderConfirmations {
    requests: BatchScheduler<LeaderId>,
    latest: watch::Sender<Option<LeaderId>>,
}

impl Default for LeaderConfirmations {
    fn default() -> Self {
        Self { requests: BatchScheduler::new(Duration::ZERO), latest: watch::Sender::default() }
    }
}

impl LeaderConfirmations {
    /// Answers `request` as the leader `leader_id`. The reply counts only together with the vote of a follower.
    pub async fn read_for_relay(
        &self,
        executor: &Executor,
        leader_id: LeaderId,
        request: WitnessOperations,
    ) -> Option<Reply> {
        let mut confirmations = self.latest.subscribe();
        self.requests.add_item(leader_id);
        timeout(QUORUM_READ_TIMEOUT, confirmations.changed()).await.ok()?.ok()?;
        let is_confirmed = *confirmations.borrow() == Some(leader_id);
        executor.member.read_as_leader(leader_id, MAJORITY_TIMEOUT, request).filter(|_| is_confirmed)
    }

    /// Requests confirmations for as long as reads of relays arrive.
    pub async fn request_confirmations(self: Arc<Self>, executor: Arc<Executor>) -> io::Result<Infallible> {
        let request_confirmation = |leader_ids: Vec<LeaderId>| {
            let (latest, executor) = (self.latest.clone(), executor.clone());
            let leader_id = *leader_ids.last().expect("a batch has an item");
            async move {
                if let Ok(true) = timeout(QUORUM_READ_TIMEOUT, executor.confirm_leadership(leader_id)).await {
                    latest.send_replace(Some(leader_id));
                }
            }
        };
        self.requests.run_batches(request_confirmation).await
    }
}
