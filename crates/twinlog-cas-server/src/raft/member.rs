//! Starts this process's Raft member, so that an empty or old disk cannot undo a commit.
//!
//! Raft assumes that a member remembers its votes and its log. Every vote that this process cast,
//! and every entry that it helped to commit, is also known to one of the other two. So a starting
//! process asks both, adopts the highest vote, and treats the highest log as its own in elections:
//! it supports no candidate with a lower log, itself included.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use openraft::{
    Config, Instant, Raft, SnapshotPolicy, async_runtime::WatchReceiver, raft::VoteRequest, storage::RaftLogStorage,
};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{
    LogId, LogStore, Peers, Snapshot, TypeConfig, Vote, encode,
    network::{AppendReply, MessageBody},
    state_machine::StateMachine,
};
use crate::PROCESS_COUNT;

/// A process that has data starts without the answers that it lacks after this time. Otherwise the
/// service could not restart while one process is down.
const POSITION_TIMEOUT: Duration = Duration::from_millis(500);
const POSITION_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// What a process remembers of elections and of the log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LogPosition {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
}

/// The running Raft member of this process.
pub struct Member {
    pub raft: Raft<TypeConfig, StateMachine>,
    pub state_machine: StateMachine,
    log_store: LogStore,
    /// The lowest log that this process supports in an election.
    required_log_id: Option<LogId>,
}

impl Member {
    /// Starts the member. With an empty disk it first waits for both other processes.
    pub async fn start(
        index: u64,
        mut log_store: LogStore,
        state_machine: StateMachine,
        peers: Peers,
    ) -> io::Result<Self> {
        let own = log_store.get_position();
        let has_data = own.vote.is_some();
        let other_indexes = (0..PROCESS_COUNT as u64).filter(|other_index| *other_index != index);
        let others = join_all(other_indexes.map(|other_index| request_position(&peers, other_index, has_data))).await;

        let required_log_id =
            others.iter().map(|other| other.last_log_id).fold(log_store.get_required_log_id(), Ord::max);
        // Saved before the vote: with a vote, the next start would not wait for the other processes.
        if let Some(log_id) = required_log_id.filter(|_| !has_data) {
            log_store.save_required_log_id(log_id).await?;
        }
        let highest_leader_id = others.iter().filter_map(|other| other.vote).map(|vote| vote.leader_id).max();
        if let Some(leader_id) = highest_leader_id.filter(|id| own.vote.is_none_or(|vote| vote.leader_id < *id)) {
            log_store.save_vote(&Vote { leader_id, committed: false }).await?;
        }

        let config = create_config(own.last_log_id >= required_log_id)?;
        let raft = Raft::new(index, config, peers, log_store.clone(), state_machine.clone())
            .await
            .map_err(io::Error::other)?;
        if index == 0 && own.last_log_id.max(required_log_id).is_none() {
            tracing::info!("no process has data: creating an empty store");
            raft.initialize((0..PROCESS_COUNT as u64).collect::<BTreeSet<_>>()).await.map_err(io::Error::other)?;
        }
        Ok(Self { raft, state_machine, log_store, required_log_id })
    }

    /// Enables campaigns once the log has caught up. Returns the cause when Raft has stopped.
    pub async fn run(&self) -> String {
        let mut metrics = self.raft.metrics();
        let mut has_caught_up = false;
        loop {
            if let Err(error) = &metrics.borrow_watched().running_state {
                return error.to_string();
            }
            if !has_caught_up && self.log_store.get_position().last_log_id >= self.required_log_id {
                has_caught_up = true;
                self.raft.runtime_config().elect(true);
            }
            if metrics.changed().await.is_err() {
                return "the Raft task has ended".into();
            }
        }
    }

    /// Returns the leader if this process has had contact with a majority within `max_age`: as the
    /// leader with a follower, or as a follower with the leader.
    pub fn get_leader(&self, max_age: Duration) -> Option<u64> {
        let receiver = self.raft.metrics();
        let metrics = receiver.borrow_watched();
        let last_contact = metrics.last_leader_contact.or(metrics.last_quorum_acked)?;
        metrics.current_leader.filter(|_| Instant::elapsed(&*last_contact) <= max_age)
    }

    /// Handles a message of another process, and returns the encoded reply.
    pub async fn handle_message(&self, body: MessageBody) -> io::Result<Bytes> {
        match body {
            MessageBody::GetPosition => encode(&self.log_store.get_position()),
            MessageBody::Append(request) => {
                encode(&AppendReply::from(self.raft.append_entries(request).await.map_err(io::Error::other)?))
            }
            MessageBody::PreVote(request) => {
                encode(&self.raft.pre_vote(self.check_candidate(request)?).await.map_err(io::Error::other)?)
            }
            MessageBody::Vote(request) => {
                encode(&self.raft.vote(self.check_candidate(request)?).await.map_err(io::Error::other)?)
            }
            MessageBody::InstallSnapshot { vote, meta, data } => {
                let response = self.raft.install_full_snapshot(vote, Snapshot { meta, snapshot: data }).await;
                encode(&response.map_err(io::Error::other)?)
            }
        }
    }

    fn check_candidate(&self, request: VoteRequest<TypeConfig>) -> io::Result<VoteRequest<TypeConfig>> {
        if request.last_log_id < self.required_log_id {
            return Err(io::Error::other("the candidate lacks entries that may have been committed"));
        }
        Ok(request)
    }
}

/// Returns the position of the process `index`, or an empty one if `is_optional` and it is silent.
async fn request_position(peers: &Peers, index: u64, is_optional: bool) -> LogPosition {
    let peer = peers.get_peer(index);
    if is_optional {
        let position = timeout(POSITION_TIMEOUT, peer.send_message(MessageBody::GetPosition)).await;
        return position.ok().and_then(Result::ok).unwrap_or_default();
    }
    loop {
        match peer.send_message(MessageBody::GetPosition).await {
            Ok(position) => return position,
            Err(error) => {
                tracing::warn!(%error, "the data directory is empty, so this process waits for process {index}")
            }
        }
        sleep(POSITION_RETRY_INTERVAL).await;
    }
}

fn create_config(enable_elect: bool) -> io::Result<Arc<Config>> {
    let config = Config {
        cluster_name: "twinlog-witness".into(),
        heartbeat_interval: 50,
        election_timeout_min: 150,
        election_timeout_max: 250,
        enable_elect,
        // A former leader would campaign at its start, whatever `enable_elect` says.
        enable_leader_restore: Some(false),
        enable_pre_vote: Some(true),
        // Safe because of the rule in this module's documentation.
        allow_log_reversion: Some(true),
        // The leader and the followers flush in parallel.
        broadcast_submitted_on_append: Some(true),
        backoff: Some("50ms".into()),
        max_payload_entries: 1024,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(2000),
        max_in_snapshot_log_to_keep: 500,
        ..Config::default()
    };
    config.validate().map(Arc::new).map_err(io::Error::other)
}
