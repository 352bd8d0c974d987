//! The calls to the other processes of the service.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use openraft::{
    EmptyNode, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse},
};
use tokio::time::timeout;
use twinlog_net::{Connection, Network};
use twinlog_proto::v1::{WitnessEmpty, WitnessOperations, WitnessQuorumRead, witness_reply, witness_request};
use twinlog_witness::cas::{HealthCheck, Session, get_transfer_timeout};

use crate::{
    admission::ProcessReport,
    format::{Versioned, decode, decode_extended, encode_extended},
    raft_types::{LeaderId, MessageBody, PeerMessage, Snapshot, TypeConfig, Vote},
};

/// Sessions replace silent connections, so this ends only the calls to a process that is stuck.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// The link to one process. It connects at its first call.
#[derive(Clone)]
pub struct Peer {
    index: u64,
    network: Network,
    address: String,
    own_boot_id: u64,
    is_suspended: Arc<AtomicBool>,
    replication_session: Arc<Session>,
    /// Forwarded requests have their own connection, so that they do not delay heartbeats.
    pub forwarding_session: Arc<Session>,
    /// Carries pings, reports and reads of node records, which must not queue behind a snapshot.
    control_session: Arc<Session>,
}

impl Peer {
    pub async fn request_report(&self) -> io::Result<ProcessReport> {
        let reply = self.send_message(&self.control_session, MessageBody::GetPosition).await?;
        let ((position, details), (unobserved_mask, failed_forwarding_term)) = decode_extended(&reply)?;
        Ok(ProcessReport { position, details, unobserved_mask, failed_forwarding_term })
    }

    /// Opens a TCP connection to the process, on which it sends nothing.
    pub async fn connect_to_port(&self) -> io::Result<Connection> {
        self.network.connect_without_tls(&self.address).await
    }

    /// See [`Session::wait_for_disconnection`].
    pub async fn wait_for_disconnection(&self) {
        self.control_session.wait_for_disconnection().await;
    }

    pub async fn send_ping(&self) -> io::Result<()> {
        let reply = self.control_session.send_request(witness_request::Kind::Ping(WitnessEmpty {})).await;
        reply.map(drop).map_err(io::Error::other)
    }

    /// Succeeds with the process's outcomes if it accepts `leader_id` too.
    pub async fn request_quorum_read(
        &self,
        sender_index: u64,
        leader_id: LeaderId,
        operations: WitnessOperations,
    ) -> io::Result<witness_reply::Kind> {
        let request = witness_request::Kind::QuorumRead(WitnessQuorumRead {
            sender_index,
            sender_boot_id: self.own_boot_id,
            term: leader_id.term,
            leader_index: leader_id.node_id,
            operations: Some(operations),
        });
        match self.control_session.send_request(request).await.map_err(io::Error::other)? {
            reply @ witness_reply::Kind::Outcomes(_) => Ok(reply),
            _ => Err(io::Error::other("the process has another leader")),
        }
    }

    async fn send_message(&self, session: &Session, body: MessageBody) -> io::Result<Bytes> {
        let message = encode_extended(&PeerMessage { target_index: self.index, body }, &self.own_boot_id)?;
        let call_timeout = CALL_TIMEOUT + get_transfer_timeout(message.len());
        let reply = timeout(call_timeout, session.send_request(witness_request::Kind::Replicate(message))).await?;
        match reply.map_err(|error| io::Error::other(error.get_reason()))? {
            witness_reply::Kind::Replication(reply) => Ok(reply),
            _ => Err(io::Error::other("the reply is not a Raft message")),
        }
    }

    async fn send_raft_message<R: Versioned>(&self, body: MessageBody) -> Result<R, Unreachable<TypeConfig>> {
        if self.is_suspended.load(Ordering::Relaxed) {
            return Err(Unreachable::new(&io::Error::other("this process has suspended its Raft requests")));
        }
        let reply = self.send_message(&self.replication_session, body).await;
        reply.and_then(|reply| decode(&reply)).map_err(|error| Unreachable::new(&error))
    }
}

/// The links to all processes, by index.
#[derive(Clone)]
pub struct Peers {
    peers: Arc<[Peer]>,
    boot_id: u64,
}

impl Peers {
    pub fn new(network: &Network, addresses: &[String]) -> Self {
        let boot_id = rand::random();
        let create_peer = |(index, address): (u64, &String)| {
            let create_session =
                || Arc::new(Session::new(network.clone(), vec![address.clone()], HealthCheck::Reachable));
            Peer {
                index,
                network: network.clone(),
                address: address.clone(),
                own_boot_id: boot_id,
                is_suspended: Arc::default(),
                replication_session: create_session(),
                forwarding_session: create_session(),
                control_session: create_session(),
            }
        };
        Self { peers: (0..).zip(addresses).map(create_peer).collect(), boot_id }
    }

    /// Returns the random number that identifies this process in its messages, until it ends.
    pub fn get_boot_id(&self) -> u64 {
        self.boot_id
    }

    /// While `is_suspended`, every Raft request of this process is dropped, so it can neither lead nor campaign. It still
    /// votes and stores entries.
    pub fn set_suspended(&self, is_suspended: bool) {
        self.peers.iter().for_each(|peer| peer.is_suspended.store(is_suspended, Ordering::Relaxed));
    }

    pub fn list_other_peers(&self, own_index: u64) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(move |peer| peer.index != own_index)
    }

    /// Returns the link to the process `index`, which is a member of the Raft cluster.
    pub fn get_peer(&self, index: u64) -> &Peer {
        &self.peers[index as usize]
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
        Ok(self.send_raft_message(MessageBody::Append(request)).await?)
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
        let body = MessageBody::InstallSnapshot(vote, snapshot);
        tokio::select! {
            response = self.send_raft_message(body) => Ok(response?),
            closed = cancel => Err(closed.into()),
        }
    }
}
