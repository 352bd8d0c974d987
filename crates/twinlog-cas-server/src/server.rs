//! The start and the stop of one process of the service.

use std::{collections::BTreeSet, convert::Infallible, io, path::PathBuf, sync::Arc};

use futures::StreamExt;
use tokio::task::JoinSet;
use twinlog_net::{Listener, NetError, Network, parse_address};

use crate::{
    executor::Executor,
    faults::{RateLimiter, ReplySender},
    frontend::Frontend,
    raft::{LogStore, Member, Peers, StateMachine},
};

/// The number of processes of the service. It works while any two are in contact.
pub const PROCESS_COUNT: usize = 3;

/// The identity and the storage of one process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerConfig {
    /// The position of this process in `addresses`.
    pub index: usize,
    /// `HOST:PORT` of all processes, in the same order for each of them.
    pub addresses: Vec<String>,
    pub data_directory: PathBuf,
}

/// A failure that prevents the start of a process, or ends it.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("invalid witness configuration: {0}")]
    InvalidConfig(String),
    #[error(transparent)]
    Network(#[from] NetError),
    #[error("cannot use the data directory {path}: {cause}")]
    DataDirectory { path: PathBuf, cause: io::Error },
    #[error("the witness process has stopped: {0}")]
    Stopped(String),
}

impl From<io::Error> for ServerError {
    fn from(error: io::Error) -> Self {
        Self::Stopped(error.to_string())
    }
}

impl ServerConfig {
    /// Checks the settings, and returns the address of this process.
    pub fn get_own_address(&self) -> Result<&str, ServerError> {
        for address in &self.addresses {
            parse_address(address)?;
        }
        if self.addresses.len() != PROCESS_COUNT
            || self.addresses.iter().collect::<BTreeSet<_>>().len() != PROCESS_COUNT
        {
            let reason = format!("addresses must be {PROCESS_COUNT} distinct addresses, but is {:?}", self.addresses);
            return Err(ServerError::InvalidConfig(reason));
        }
        let create_error =
            || ServerError::InvalidConfig(format!("index must be below {PROCESS_COUNT}, but is {}", self.index));
        self.addresses.get(self.index).map(String::as_str).ok_or_else(create_error)
    }
}

/// One process of the service, with its data directory locked.
pub struct CasServer {
    index: u64,
    network: Network,
    peers: Peers,
    log_store: LogStore,
    state_machine: StateMachine,
}

impl CasServer {
    /// Opens or creates the data directory. Needs a Tokio runtime.
    pub fn open(config: &ServerConfig, network: Network) -> Result<Self, ServerError> {
        config.get_own_address()?;
        let index = config.index as u64;
        let (log_store, state_machine) = LogStore::open(&config.data_directory, index)
            .map_err(|cause| ServerError::DataDirectory { path: config.data_directory.clone(), cause })?;
        Ok(Self { index, peers: Peers::new(&network, &config.addresses), network, log_store, state_machine })
    }

    /// Serves the connections of `listener` until `shutdown` completes or the disk fails.
    pub async fn serve(self, listener: Listener, shutdown: impl Future<Output = ()>) -> Result<(), ServerError> {
        let reply_sender = ReplySender::new(self.network.get_faults())?;
        let frontend = Arc::new(Frontend::new(self.index, self.log_store.clone(), reply_sender));
        let result = tokio::select! {
            () = accept_connections(listener, &frontend) => Err(ServerError::Stopped("the listener has closed".into())),
            Err(error) = self.run_member(&frontend) => Err(error),
            () = shutdown => Ok(()),
        };
        frontend.stopped.cancel();
        if let Some(executor) = frontend.executor.get() {
            let _already_stopped = executor.member.raft.shutdown().await;
        }
        self.log_store.close().await;
        result
    }

    async fn run_member(&self, frontend: &Frontend) -> Result<Infallible, ServerError> {
        let member =
            Member::start(self.index, self.log_store.clone(), self.state_machine.clone(), self.peers.clone()).await?;
        let rate_limiter = RateLimiter::new(self.network.get_faults());
        let _set_only_here =
            frontend.executor.set(Executor { index: self.index, member, peers: self.peers.clone(), rate_limiter });
        tracing::info!(index = self.index, "the witness process has started");
        Err(ServerError::Stopped(frontend.executor.wait().await.member.run().await))
    }
}

/// Dropping the future closes the connections.
async fn accept_connections(mut listener: Listener, frontend: &Arc<Frontend>) {
    let mut connections = JoinSet::new();
    while let Some(Ok(connection)) = listener.next().await {
        while connections.try_join_next().is_some() {}
        connections.spawn(frontend.clone().serve_connection(connection));
    }
}
