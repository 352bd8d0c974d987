//! The messages among the processes of the service.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use openraft::{
    EmptyNode, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, VoteRequest, VoteResponse},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::timeout;
use twinlog_net::Network;
use twinlog_proto::v1::{witness_reply, witness_request};
use twinlog_witness::cas::{HealthCheck, Session};

use super::{LogId, Snapshot, SnapshotMeta, TypeConfig, Vote, decode, encode};

/// Sessions replace silent connections, so this ends only the calls to a process that is stuck.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// The payload of `WitnessRequest.replicate`.
#[derive(Serialize, Deserialize)]
pub struct PeerMessage {
    /// The receiver refuses a message for another index, which reveals differing address lists.
    pub target_index: u64,
    pub body: MessageBody,
}

#[derive(Serialize, Deserialize)]
pub enum MessageBody {
    GetPosition,
    Append(AppendEntriesRequest<TypeConfig>),
    PreVote(VoteRequest<TypeConfig>),
    Vote(VoteRequest<TypeConfig>),
    InstallSnapshot { vote: Vote, meta: SnapshotMeta, data: Bytes },
}

/// The serializable form of an [`AppendResult`].
#[derive(Serialize, Deserialize)]
pub enum AppendReply {
    Matched(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
}

impl From<AppendResult<TypeConfig>> for AppendReply {
    fn from(result: AppendResult<TypeConfig>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(log_id),
            Err(AppendError::Conflict { log_id, .. }) => Self::Conflict(log_id),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendReply> for AppendResult<TypeConfig> {
    fn from(reply: AppendReply) -> Self {
        match reply {
            AppendReply::Matched(log_id) => Ok(log_id),
            AppendReply::Conflict(log_id) => Err(AppendError::Conflict { log_id, hint: None }),
            AppendReply::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// The link to one process. It connects at its first call.
#[derive(Clone)]
pub struct Peer {
    index: u64,
    replication_session: Arc<Session>,
    /// Forwarded requests have their own connection, so that they do not delay heartbeats.
    pub forwarding_session: Arc<Session>,
}

impl Peer {
    pub(super) async fn send_message<R: DeserializeOwned>(&self, body: MessageBody) -> io::Result<R> {
        let request = witness_request::Kind::Replicate(encode(&PeerMessage { target_index: self.index, body })?);
        match timeout(CALL_TIMEOUT, self.replication_session.send_request(request)).await?.map_err(io::Error::other)? {
            witness_reply::Kind::Replication(reply) => decode(&reply),
            _ => Err(io::Error::other("the reply is not a Raft message")),
        }
    }

    async fn send_raft_message<R: DeserializeOwned>(&self, body: MessageBody) -> Result<R, Unreachable<TypeConfig>> {
        self.send_message(body).await.map_err(|error| Unreachable::new(&error))
    }
}

/// The links to all processes, by index.
#[derive(Clone)]
pub struct Peers(Arc<[Peer]>);

impl Peers {
    pub fn new(network: &Network, addresses: &[String]) -> Self {
        let create_peer = |(index, address): (u64, &String)| {
            let create_session =
                || Arc::new(Session::new(network.clone(), vec![address.clone()], HealthCheck::Reachable));
            Peer { index, replication_session: create_session(), forwarding_session: create_session() }
        };
        Self((0..).zip(addresses).map(create_peer).collect())
    }

    /// Returns the link to the process `index`, which is a member of the Raft cluster.
    pub fn get_peer(&self, index: u64) -> &Peer {
        &self.0[index as usize]
    }
}

impl RaftNetworkFactory<TypeConfig> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, target: u64, _node: &EmptyNode) -> Peer {
        self.get_peer(target).clone()
    }
}

impl RaftNetworkV2<TypeConfig> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _option: RPCOption,
    ) -> Result<AppendResult<TypeConfig>, RPCError<TypeConfig>> {
        let reply: AppendReply = self.send_raft_message(MessageBody::Append(request)).await?;
        Ok(reply.into())
    }

    async fn vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _option: RPCOption,
    ) -> Result<VoteResponse<TypeConfig>, RPCError<TypeConfig>> {
        Ok(self.send_raft_message(MessageBody::Vote(request)).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _option: RPCOption,
    ) -> Result<VoteResponse<TypeConfig>, RPCError<TypeConfig>> {
        Ok(self.send_raft_message(MessageBody::PreVote(request)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        let body = MessageBody::InstallSnapshot { vote, meta: snapshot.meta, data: snapshot.snapshot };
        tokio::select! {
            response = self.send_raft_message(body) => Ok(response?),
            closed = cancel => Err(closed.into()),
        }
    }
}
