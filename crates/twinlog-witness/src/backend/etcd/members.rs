//! Checks all members of etcd, since one that this client never calls can lead, or send its data to the others.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use futures::future::join_all;
use tokio::{
    sync::OnceCell,
    time::{Instant, timeout},
};

use super::{
    client::{EtcdClient, EtcdConnection},
    messages::{Member, StatusResponse, parse_member_url},
    version::check_version,
};
use crate::StoreError;

/// The time between two checks while the store is in use, and the timeout of a repeated one.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A silent member delays the first call by this time.
const FIRST_STATUS_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct MemberCheck {
    client: Arc<EtcdClient>,
    endpoints: Vec<String>,
    first_check: OnceCell<()>,
    state: Mutex<State>,
}

struct State {
    /// The result of the latest completed check.
    result: Result<(), StoreError>,
    start_time: Instant,
    /// Set from a list with two voters until one with more. A list with one can come from the leader that has left.
    has_two_voters: bool,
    /// By address. A TLS handshake costs etcd more than a check.
    connections: BTreeMap<String, EtcdConnection>,
}

impl MemberCheck {
    pub fn new(client: Arc<EtcdClient>, endpoints: Vec<String>) -> Self {
        let state =
            State { result: Ok(()), start_time: Instant::now(), has_two_voters: false, connections: BTreeMap::new() };
        Self { client, endpoints, first_check: OnceCell::new(), state: Mutex::new(state) }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the result of the latest check, and starts the next one if it is due. Only the first one delays the caller.
    pub async fn get_result(self: &Arc<Self>, connection: &EtcdConnection) -> Result<(), StoreError> {
        self.first_check.get_or_try_init(|| Box::pin(self.update_result(connection, FIRST_STATUS_TIMEOUT))).await?;
        let mut state = self.lock_state();
        if state.start_time.elapsed() >= CHECK_INTERVAL {
            state.start_time = Instant::now();
            let (check, connection) = (self.clone(), connection.clone());
            tokio::spawn(timeout(
                CHECK_INTERVAL,
                async move { check.update_result(&connection, CHECK_INTERVAL / 2).await },
            ));
        }
        state.result.clone()
    }

    /// Returns whether a linearizable read can be stale. A leader that removes itself and leaves one voter answers reads
    /// without a majority, which only etcd 3.5.36 is known to have fixed.
    pub fn needs_logged_reads(&self) -> bool {
        self.lock_state().has_two_voters
    }

    /// Fails, and leaves the result unchanged, if etcd does not list its members.
    async fn update_result(&self, connection: &EtcdConnection, status_timeout: Duration) -> Result<(), StoreError> {
        let members = self.client.list_members(connection).await?;
        let voter_count = members.iter().filter(|member| !member.is_learner).count();
        if voter_count >= 2 {
            self.lock_state().has_two_voters = voter_count == 2;
        }
        let result = self.check_statuses(&members, status_timeout).await;
        self.lock_state().result = result;
        Ok(())
    }

    /// Returns a connection to each endpoint, and to each address that `members` advertise.
    fn update_connections(&self, members: &[Member]) -> BTreeMap<String, EtcdConnection> {
        let urls = members.iter().flat_map(|member| &member.client_urls).filter_map(|url| parse_member_url(url));
        let addresses: BTreeSet<_> = urls.map(|url| url.address).chain(self.endpoints.clone()).collect();
        let mut state = self.lock_state();
        let find_connection = |address: String| {
            let connection = state.connections.get(&address).cloned();
            connection.or_else(|| self.client.create_connection(&address).ok()).map(|connection| (address, connection))
        };
        state.connections = addresses.into_iter().filter_map(find_connection).collect();
        state.connections.clone()
    }

    /// A member that does not answer passes, because the store must tolerate its failure.
    async fn check_statuses(&self, members: &[Member], status_timeout: Duration) -> Result<(), StoreError> {
        let connections = self.update_connections(members);
        let requests =
            connections.values().map(|connection| timeout(status_timeout, self.client.find_status(connection, false)));
        let statuses = join_all(Vec::from_iter(requests)).await;
        let mut first_endpoint = None;
        for (address, status) in connections.keys().zip(statuses) {
            let Ok(Ok(Some(StatusResponse { header, version, .. }))) = status else { continue };
            // An advertised address such as `localhost` can lead to another etcd.
            if header.as_ref().is_none_or(|header| members.iter().any(|member| member.id == header.member_id)) {
                check_version(address, &version)?;
            }
            if let Some(header) = header.filter(|_| self.endpoints.contains(address)) {
                let (first_address, cluster_id) = *first_endpoint.get_or_insert((address, header.cluster_id));
                if header.cluster_id != cluster_id {
                    return Err(StoreError::Refused(format!(
                        "the endpoints {first_address} and {address} belong to different etcd clusters, so each lacks \
                         the writes of the other"
                    )));
                }
            }
        }
        Ok(())
    }
}
