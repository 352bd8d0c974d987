//! The Raft member of an admitted process.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use bytes::Bytes;
use openraft::{Config, Instant, Raft, SnapshotPolicy, async_runtime::WatchReceiver, raft::VoteRequest};
use tokio::time::sleep;
use twinlog_proto::v1::{WitnessOperations, WitnessOutcomes, witness_reply::Kind as Reply};

use super::{
    LogStore, Peers,
    operations::{BatchExecutor, create_reply},
    state_machine::StateMachine,
};
use crate::{
    batcher::Batcher,
    format::encode,
    key_value::is_read_only,
    raft_types::{LeaderId, LogId, MessageBody, TypeConfig},
};

/// How often the member checks its state. A wake-up at each change of it would cost more than most requests.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(20);

/// The running Raft member of this process.
pub struct Member {
    pub raft: Raft<TypeConfig, StateMachine>,
    index: u64,
    state_machine: StateMachine,
    reads: Batcher,
    writes: Batcher,
    log_store: LogStore,
    /// The lowest log that this process supports in an election.
    required_log_id: Option<LogId>,
}

impl Member {
    /// Starts the member. It supports no candidate whose log is below `required_log_id`, itself included.
    pub async fn start(
        index: u64,
        log_store: LogStore,
        state_machine: StateMachine,
        peers: Peers,
        required_log_id: Option<LogId>,
    ) -> io::Result<Self> {
        let config = create_config(log_store.get_position().last_log_id >= required_log_id)?;
        let raft = Raft::new(index, config, peers, log_store.clone(), state_machine.clone())
            .await
            .map_err(io::Error::other)?;
        let reader = BatchExecutor { raft: raft.clone(), state_machine: state_machine.clone() };
        let writer = reader.clone();
        let reads = Batcher::start(move |batch| reader.clone().execute_reads(batch));
        let writes = Batcher::start(move |batch| writer.clone().execute_writes(batch));
        Ok(Self { raft, index, state_machine, reads, writes, log_store, required_log_id })
    }

    /// Executes `request` if this process leads. The reply `NotLeader` means that it was not applied.
    pub async fn execute_request(&self, request: WitnessOperations) -> Reply {
        if is_read_only(&request) { &self.reads } else { &self.writes }.execute_request(request).await
    }

    /// Returns the latest leader or candidate that this process has accepted. The log store has it before any reply grants
    /// a vote, whereas Raft's metrics can follow that reply.
    pub fn get_voted_leader(&self) -> Option<LeaderId> {
        Some(self.log_store.get_position().vote?.leader_id)
    }

    /// Answers reads from the applied state, if this process is `leader_id` and has applied an entry of its own, which
    /// follows all entries of earlier leaders. The caller must have the confirmation of a second process.
    ///
    /// After a restart, the vote and the snapshot can both name this process although that state is old. It then leads
    /// only in a new term, so it must have had contact with a majority as the leader, within `max_age`.
    pub fn read_as_leader(&self, leader_id: LeaderId, max_age: Duration, request: WitnessOperations) -> Option<Reply> {
        if self.get_leader(max_age) != Some(self.index) || self.get_voted_leader() != Some(leader_id) {
            return None;
        }
        let outcomes = self.state_machine.read_values_of_leader(leader_id, request)?;
        Some(create_reply(WitnessOutcomes { term: Some(leader_id.term), ..outcomes }))
    }

    /// Returns the log that this process must still receive before it is a full copy of the store.
    pub fn find_missing_log_id(&self) -> Option<LogId> {
        self.required_log_id.filter(|log_id| self.log_store.get_position().last_log_id < Some(*log_id))
    }

    /// Enables campaigns once the log has caught up, starts snapshots and switches the storage format. Fails when Raft has
    /// stopped.
    pub async fn run_maintenance(&self) -> io::Result<Infallible> {
        let (mut has_caught_up, mut is_finalized) = (false, false);
        let mut metrics = self.raft.metrics();
        loop {
            metrics.borrow_watched().running_state.clone().map_err(io::Error::other)?;
            if !has_caught_up && self.find_missing_log_id().is_none() {
                has_caught_up = true;
                self.raft.runtime_config().elect(true);
            }
            if !is_finalized && self.state_machine.find_finalizing_operation().is_none() {
                is_finalized = true;
                self.log_store.enable_wal().await?;
            }
            if self.state_machine.is_snapshot_due(self.index) {
                self.raft.trigger().snapshot().await.map_err(io::Error::other)?;
            }
            sleep(MAINTENANCE_INTERVAL).await;
            metrics.changed().await.map_err(|_| io::Error::other("the Raft task has ended"))?;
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

    /// Returns the term and the index of the first uncommitted entry, if this process leads and has such an entry.
    pub fn find_uncommitted_entry(&self) -> Option<(u64, u64)> {
        let receiver = self.raft.metrics();
        let metrics = receiver.borrow_watched();
        let index = metrics.local_committed.map_or(0, |log_id| log_id.index + 1);
        (metrics.state.is_leader() && metrics.last_log_index >= Some(index)).then_some((metrics.current_term, index))
    }

    pub fn get_term(&self) -> u64 {
        self.raft.metrics().borrow_watched().current_term
    }

    /// Handles a message of another process, and returns the encoded reply.
    pub async fn handle_message(&self, body: MessageBody) -> io::Result<Bytes> {
        match body {
            MessageBody::GetPosition => Err(io::Error::other("GetPosition is not a Raft message")),
            MessageBody::Append(request) => encode(&self.raft.append_entries(request).await.map_err(io::Error::other)?),
            MessageBody::PreVote(request) => {
                encode(&self.raft.pre_vote(self.check_candidate(request)?).await.map_err(io::Error::other)?)
            }
            MessageBody::Vote(request) => {
                encode(&self.raft.vote(self.check_candidate(request)?).await.map_err(io::Error::other)?)
            }
            MessageBody::InstallSnapshot(vote, snapshot) => {
                encode(&self.raft.install_full_snapshot(vote, snapshot).await.map_err(io::Error::other)?)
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
        // Safe because of the admission rule.
        allow_log_reversion: Some(true),
        // The leader and the followers flush in parallel.
        broadcast_submitted_on_append: Some(true),
        backoff: Some("50ms".into()),
        max_payload_entries: 1024,
        // `StateMachine::is_snapshot_due` decides.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 200,
        ..Config::default()
    };
    config.validate().map(Arc::new).map_err(io::Error::other)
}
