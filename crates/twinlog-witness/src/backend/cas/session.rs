//! Keeps one working connection to any process of the CAS service.
//!
//! A late reply does not show that a process has failed, because the store may be saturated. So the
//! session sends a health check, and leaves a connection only when a new one passes its health
//! check first. An idle session sends nothing.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;
use twinlog_net::Network;
use twinlog_proto::v1::{WitnessEmpty, witness_reply, witness_request};

use super::connection::CallConnection;
use crate::StoreError;

/// Calls without any answer for this long, plus one round trip, cause a health check. After as long
/// again the session opens new connections.
const SILENCE_INTERVAL: Duration = Duration::from_millis(40);
/// The delay between the first connection attempts to successive endpoints.
const ATTEMPT_STAGGER: Duration = Duration::from_millis(25);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Limits a connection attempt with its health check, and a call's wait for a connection.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// What a process must do to pass a health check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HealthCheck {
    /// It reports contact with a majority. For clients.
    Majority,
    /// It answers. For the processes of the service, which establish the majority.
    Reachable,
}

/// Sends calls to one of several processes, and fails over when that process stops working.
pub struct Session {
    state: Arc<SessionState>,
    _supervisor: AbortOnDropHandle<()>,
}

struct SessionState {
    network: Network,
    endpoints: Vec<String>,
    health_check: HealthCheck,
    /// The current connection, or why there is none. Each waiting call holds a receiver.
    connection: watch::Sender<Result<Arc<CallConnection>, StoreError>>,
    connection_needed: Notify,
}

struct SelectedConnection {
    connection: Arc<CallConnection>,
    endpoint_index: usize,
    round_trip: Duration,
}

impl Session {
    /// Creates a session that connects at its first call. `endpoints` must not be empty.
    pub fn new(network: Network, endpoints: Vec<String>, health_check: HealthCheck) -> Self {
        let connection = watch::Sender::new(Err(create_silence_error(&endpoints.join(", "))));
        let state =
            Arc::new(SessionState { network, endpoints, health_check, connection, connection_needed: Notify::new() });
        Self { _supervisor: AbortOnDropHandle::new(tokio::spawn(state.clone().supervise_connections())), state }
    }

    /// Sends a request at most once. The caller sets the timeout, because a reply can be lost.
    pub async fn call(&self, request: witness_request::Kind) -> Result<witness_reply::Kind, StoreError> {
        self.get_connection().await?.call(request).await
    }

    async fn get_connection(&self) -> Result<Arc<CallConnection>, StoreError> {
        if let Ok(connection) = &*self.state.connection.borrow()
            && !connection.is_closed()
        {
            return Ok(connection.clone());
        }
        let mut updates = self.state.connection.subscribe();
        self.state.connection_needed.notify_one();
        let wait_for_result = async {
            while updates.changed().await.is_ok() {
                match &*updates.borrow() {
                    Ok(connection) if !connection.is_closed() => return,
                    Err(StoreError::Refused(_)) => return,
                    _ => {}
                }
            }
        };
        // The connection may have been published before the subscription.
        if !self.state.connection.borrow().as_ref().is_ok_and(|connection| !connection.is_closed()) {
            let _elapsed = timeout(CONNECT_TIMEOUT, wait_for_result).await;
        }
        self.state.connection.borrow().clone()
    }
}

fn create_silence_error(address: &str) -> StoreError {
    StoreError::Unavailable(format!("no answer from {address} within {CONNECT_TIMEOUT:?}"))
}

impl SessionState {
    async fn supervise_connections(self: Arc<Self>) {
        let mut first_index = rand::random_range(0..self.endpoints.len());
        loop {
            self.connection_needed.notified().await;
            let mut selected = tokio::select! {
                selected = self.select_connection(first_index) => Some(selected),
                () = self.connection.closed() => None,
            };
            while let Some(current) = selected {
                self.connection.send_modify(|connection| *connection = Ok(current.connection.clone()));
                first_index = current.endpoint_index + 1;
                selected = tokio::select! {
                    replacement = self.wait_for_replacement(&current) => Some(replacement),
                    () = current.connection.wait_until_closed() => None,
                };
                if let Some(replacement) = &selected {
                    let address = &self.endpoints[current.endpoint_index];
                    tracing::info!(
                        from = address,
                        to = self.endpoints[replacement.endpoint_index],
                        "replaced a witness connection"
                    );
                    current.connection.close("it failed a health check");
                }
            }
        }
    }

    /// Returns once `current` has stopped working and another connection works.
    async fn wait_for_replacement(&self, current: &SelectedConnection) -> SelectedConnection {
        let connection = &current.connection;
        let silence_interval = SILENCE_INTERVAL + current.round_trip;
        loop {
            connection.wait_for_call().await;
            let answer_count = connection.get_answer_count();
            sleep(silence_interval).await;
            if connection.get_answer_count() != answer_count || !connection.has_pending_calls() {
                continue;
            }
            let wait_until_healthy = async {
                while self.check_health(connection).await.is_err() {
                    sleep(SILENCE_INTERVAL).await;
                }
            };
            let find_replacement = async {
                sleep(silence_interval).await;
                self.select_connection(current.endpoint_index + 1).await
            };
            tokio::select! {
                biased;
                () = wait_until_healthy => {}
                replacement = find_replacement => return replacement,
            }
        }
    }

    /// Tries all endpoints, from `first_index` on, until one passes the health check.
    async fn select_connection(&self, first_index: usize) -> SelectedConnection {
        let mut attempts: FuturesUnordered<_> = (0..self.endpoints.len())
            .map(|offset| {
                self.connect_after((first_index + offset) % self.endpoints.len(), ATTEMPT_STAGGER * offset as u32)
            })
            .collect();
        loop {
            match attempts.next().await.expect("endpoints is not empty, and each failed attempt is repeated") {
                Ok(selected) => return selected,
                Err((endpoint_index, error)) => {
                    attempts.push(self.connect_after(endpoint_index, RETRY_INTERVAL));
                    self.connection.send_if_modified(|current| {
                        let is_absent = !current.as_ref().is_ok_and(|connection| !connection.is_closed());
                        if is_absent {
                            *current = Err(error);
                        }
                        is_absent
                    });
                }
            }
        }
    }

    async fn connect_after(
        &self,
        endpoint_index: usize,
        delay: Duration,
    ) -> Result<SelectedConnection, (usize, StoreError)> {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let address = &self.endpoints[endpoint_index];
        let attempt = async {
            let connection = Arc::new(CallConnection::open(&self.network, address).await?);
            let start = Instant::now();
            self.check_health(&connection).await?;
            Ok(SelectedConnection { connection, endpoint_index, round_trip: start.elapsed() })
        };
        let result = timeout(CONNECT_TIMEOUT, attempt).await.unwrap_or_else(|_| Err(create_silence_error(address)));
        result.map_err(|error| (endpoint_index, error))
    }

    async fn check_health(&self, connection: &CallConnection) -> Result<(), StoreError> {
        let request = match self.health_check {
            HealthCheck::Majority => witness_request::Kind::GetStatus(WitnessEmpty {}),
            HealthCheck::Reachable => witness_request::Kind::Ping(WitnessEmpty {}),
        };
        match connection.call(request).await? {
            witness_reply::Kind::Status(status) if !status.is_ready => {
                Err(StoreError::Unavailable(format!("the processes at {} have no majority", self.endpoints.join(", "))))
            }
            _ => Ok(()),
        }
    }
}
