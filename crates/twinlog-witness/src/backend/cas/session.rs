//! Calls to the CAS service, with failover among its processes.

use std::{sync::Arc, time::Duration};

use tokio_util::sync::CancellationToken;
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::{WitnessEmpty, WitnessStatus, witness_reply, witness_request};

use super::connection::CallConnection;
use crate::{
    StoreError,
    backend::failover::{Connector, Failover},
};

/// What a process must do to pass a health check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HealthCheck {
    /// It reports contact with a majority. For clients.
    Majority,
    /// It answers. For the processes of the service, which establish the majority.
    Reachable,
    /// It is a relay, and reports contact with the store.
    Relay,
}

/// Sends calls to one of several processes, and fails over when that process stops working.
pub struct Session(Failover<CasConnector>);

impl Session {
    /// Creates a session that connects at its first call. `endpoints` must not be empty.
    pub fn new(network: Network, endpoints: Vec<String>, health_check: HealthCheck) -> Self {
        Self(Failover::new(CasConnector { network, health_check }, endpoints))
    }

    pub(super) fn set_node_count(&self, node_count: usize) {
        self.0.set_node_count(node_count);
    }

    /// Starts to connect unless a connection is open.
    pub(super) fn prepare_connection(&self) {
        self.0.prepare_connection();
    }

    /// Returns when the process, or a proxy in front of it, next closes a working connection.
    pub async fn wait_for_disconnection(&self) {
        self.0.wait_for_disconnection().await;
    }

    /// Sends a request at most once. The caller sets the timeout, because a reply can be lost.
    pub async fn send_request(&self, request: witness_request::Kind) -> Result<witness_reply::Kind, StoreError> {
        self.0.run_call(|connection| async move { connection.send_request(request).await }).await
    }
}

/// Fails for a process of a release before 0.4.0, which misses some rollbacks of the store.
pub(super) fn get_process_index(address: &str, status: &WitnessStatus) -> Result<u64, StoreError> {
    status.process_index.ok_or_else(|| {
        StoreError::Refused(format!(
            "the witness process at {address} runs release 0.3.0 or an earlier one; upgrade it first, to 0.4.0"
        ))
    })
}

struct CasConnector {
    network: Network,
    health_check: HealthCheck,
}

impl Connector for CasConnector {
    type Connection = Arc<CallConnection>;

    const SILENCE_INTERVAL: Duration = Duration::from_millis(40);
    const MAX_SEARCH_DELAY: Duration = Duration::from_secs(1);

    async fn resolve_endpoints(&self, endpoints: Vec<String>) {
        self.network.resolve_new_addresses(endpoints).await;
    }

    async fn open_connection(&self, address: &str, closed: CancellationToken) -> Result<Self::Connection, StoreError> {
        let identity =
            if self.health_check == HealthCheck::Relay { ServerIdentity::Relay } else { ServerIdentity::Witness };
        CallConnection::open(&self.network, address, identity, closed).await.map(Arc::new)
    }

    async fn wait_for_transfers(connection: &Self::Connection) {
        connection.wait_for_transfers().await;
    }

    async fn check_health(&self, connection: &Self::Connection) -> Result<(), StoreError> {
        let request = match self.health_check {
            HealthCheck::Majority => witness_request::Kind::GetStatus(WitnessEmpty {}),
            HealthCheck::Relay => witness_request::Kind::GetRelayStatus(WitnessEmpty {}),
            HealthCheck::Reachable => witness_request::Kind::Ping(WitnessEmpty {}),
        };
        match connection.send_request(request).await? {
            witness_reply::Kind::Status(status) if !status.is_ready => {
                let problem = if status.problem.is_empty() { "no contact with a majority" } else { &status.problem };
                Err(StoreError::Unavailable(format!("{}: {problem}", connection.get_address())))
            }
            witness_reply::Kind::Status(status) if self.health_check == HealthCheck::Majority => {
                get_process_index(connection.get_address(), &status).map(drop)
            }
            _ => Ok(()),
        }
    }
}
