//! A linearizable read in one round trip between two processes, from whichever process a client has chosen.
//!
//! The leader supplies the values from its applied state, and a second process confirms that it has voted for no later
//! leader. Both do so after the read has arrived, and they are a majority, so no later leader had been elected by then. The
//! leader replies to a write only after it has applied it, so its state has every write that any client has seen. Neither
//! process waits for Raft's task, for a flush or for a clock.

use std::time::Duration;

use futures::future::select_ok;
use tokio::time::{sleep, timeout};
use twinlog_proto::v1::{WitnessEmpty, WitnessOperations, WitnessQuorumRead, witness_reply::Kind as Reply};

use crate::{
    executor::{Executor, MAJORITY_TIMEOUT},
    raft_types::LeaderId,
};

/// After this time the read also takes the path of other requests, which waits for an election and finds the new leader.
pub const QUORUM_READ_TIMEOUT: Duration = Duration::from_millis(150);
/// Longer than the wait for an election. A forwarded request has no timeout of its own, and a batch holds many requests.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

impl Executor {
    /// Executes `request`, which only reads. The reply `NotLeader` means that no process leads.
    pub async fn execute_shared_read(&self, request: WitnessOperations) -> Reply {
        let result = timeout(READ_TIMEOUT, self.read_on_either_path(request)).await;
        result.unwrap_or(Reply::NotLeader(WitnessEmpty {}))
    }

    async fn read_on_either_path(&self, request: WitnessOperations) -> Reply {
        let mut quorum_read = std::pin::pin!(self.read_from_quorum(&request));
        tokio::select! {
            biased;
            reply = &mut quorum_read => match reply {
                Some(reply) => return reply,
                // An election runs, or the other process has release 0.6.0.
                None => return self.execute_request(request.clone()).await,
            },
            () = sleep(QUORUM_READ_TIMEOUT) => {}
        }
        tokio::select! {
            Some(reply) = quorum_read => reply,
            reply = self.execute_request(request.clone()) => reply,
        }
    }

    async fn read_from_quorum(&self, request: &WitnessOperations) -> Option<Reply> {
        let leader_id = self.member.get_voted_leader()?;
        if leader_id.node_id != self.index {
            return self
                .peers
                .get_peer(leader_id.node_id)
                .request_quorum_read(self.index, leader_id, request.clone())
                .await
                .ok();
        }
        if !self.confirm_leadership(leader_id).await {
            return None;
        }
        self.member.read_as_leader(leader_id, MAJORITY_TIMEOUT, request.clone())
    }

    /// Returns whether a second process accepts `leader_id`, which is this process.
    pub async fn confirm_leadership(&self, leader_id: LeaderId) -> bool {
        let request_confirmations = self
            .peers
            .list_other_peers(self.index)
            .map(|peer| Box::pin(peer.request_quorum_read(self.index, leader_id, WitnessOperations::default())));
        select_ok(request_confirmations).await.is_ok()
    }

    /// Performs this process's part of the read of another process.
    pub fn answer_quorum_read(&self, read: WitnessQuorumRead) -> Reply {
        let leader_id = LeaderId { term: read.term, node_id: read.leader_index };
        let reply = if leader_id.node_id == self.index {
            self.member.read_as_leader(leader_id, MAJORITY_TIMEOUT, read.operations.unwrap_or_default())
        } else {
            (self.member.get_voted_leader() == Some(leader_id)).then(|| Reply::Outcomes(Default::default()))
        };
        reply.unwrap_or(Reply::NotLeader(WitnessEmpty {}))
    }
}
