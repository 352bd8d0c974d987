//! Reads the CAS service in one round trip, by asking its leader and its followers at once. See `relayed_read`.

use std::convert::Infallible;

use futures::future::{join_all, pending, select_ok, try_join};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use twinlog_net::Network;
use twinlog_proto::v1::{
    WitnessEmpty, WitnessLeader, WitnessOperations, WitnessOutcomes, WitnessRelayedRead, witness_reply::Kind as Reply,
    witness_request::Kind as Request,
};
use twinlog_witness::{
    Backend, StoreError, WitnessConfig,
    cas::{HealthCheck, Session},
};

use super::timeouts::{CHECK_INTERVAL, CHECK_TIMEOUT};
use crate::quorum_read::QUORUM_READ_TIMEOUT;

pub struct ParallelReader {
    /// One for each endpoint. Empty for another store than the CAS service.
    sessions: Vec<Session>,
    /// The latest process that has reported its leadership, with the index of its session, until a read fails.
    leader: watch::Sender<Option<(usize, WitnessLeader)>>,
}

impl ParallelReader {
    pub fn new(config: &WitnessConfig, network: &Network) -> Self {
        let is_usable = config.backend == Backend::Cas && config.endpoints.len() > 1;
        let endpoints = config.endpoints.iter().filter(|_| is_usable);
        let create_session =
            |address: &String| Session::new(network.clone(), vec![address.clone()], HealthCheck::Majority);
        Self { sessions: endpoints.map(create_session).collect(), leader: watch::Sender::default() }
    }

    pub fn is_in_use(&self) -> bool {
        self.leader.borrow().is_some()
    }

    /// Finds the leader and keeps the connections open, for ever.
    pub async fn poll_statuses(&self) -> Infallible {
        let poll_status = async |(index, session): (usize, &Session)| -> Infallible {
            loop {
                let reply = timeout(CHECK_TIMEOUT, session.send_request(Request::GetStatus(WitnessEmpty {}))).await;
                if let Ok(Ok(Reply::Status(status))) = reply
                    && let Some(leader) = status.leader
                {
                    self.leader.send_replace(Some((index, leader)));
                }
                sleep(CHECK_INTERVAL).await;
            }
        };
        join_all(self.sessions.iter().enumerate().map(poll_status)).await;
        pending().await
    }

    /// Returns `None` if the caller must make an ordinary read: in an election, behind a proxy, or beside release 0.6.0.
    pub async fn read_keys(&self, request: &WitnessOperations) -> Option<WitnessOutcomes> {
        let (leader_index, leader) = (*self.leader.borrow())?;
        let result = timeout(QUORUM_READ_TIMEOUT, self.read_from_quorum(leader_index, leader, request.clone())).await;
        if !matches!(result, Ok(Ok(_))) {
            self.leader.send_if_modified(|current| current.take_if(|current| current.1 == leader).is_some());
        }
        result.ok()?.ok()
    }

    async fn read_from_quorum(
        &self,
        leader_index: usize,
        leader: WitnessLeader,
        request: WitnessOperations,
    ) -> Result<WitnessOutcomes, StoreError> {
        let follower_indexes = (0..self.sessions.len()).filter(|index| *index != leader_index);
        let votes = follower_indexes.map(|index| Box::pin(self.send_read(index, leader, None)));
        Ok(try_join(self.send_read(leader_index, leader, Some(request)), select_ok(votes)).await?.0)
    }

    async fn send_read(
        &self,
        index: usize,
        leader: WitnessLeader,
        operations: Option<WitnessOperations>,
    ) -> Result<WitnessOutcomes, StoreError> {
        let request = Request::RelayedRead(WitnessRelayedRead { leader: Some(leader), operations });
        match self.sessions[index].send_request(request).await? {
            Reply::Outcomes(reply) => Ok(WitnessOutcomes { outcomes: reply.outcomes, ..WitnessOutcomes::default() }),
            _ => Err(StoreError::Unavailable("the process has another leader".into())),
        }
    }
}
