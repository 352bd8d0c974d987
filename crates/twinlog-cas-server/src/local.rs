//! The whole service inside one process, for tests.

use std::path::{Path, PathBuf};

use tokio::{net::TcpSocket, sync::oneshot, task::JoinHandle};
use twinlog_net::{ConnectionLimits, Listener, Network};

use crate::{CasServer, PROCESS_COUNT, ServerConfig, ServerError};

struct RunningServer {
    /// Dropping it stops the server.
    stop_signal: oneshot::Sender<()>,
    task: JoinHandle<Result<(), ServerError>>,
}

/// Three servers on free loopback ports, on the current Tokio runtime. Dropping it stops them.
pub struct LocalService {
    directory: PathBuf,
    addresses: Vec<String>,
    networks: [Network; PROCESS_COUNT],
    servers: [Option<RunningServer>; PROCESS_COUNT],
    /// Bound to the ports without listening, so that no other service takes the port of a stopped server.
    _reservations: Vec<TcpSocket>,
}

impl LocalService {
    /// Starts the servers without TLS and faults, with their data below `directory`. A client's
    /// first request waits for the election.
    pub async fn start(directory: impl AsRef<Path>) -> Result<Self, ServerError> {
        Self::start_with_networks(directory, Default::default()).await
    }

    /// Starts each server with its own credentials and faults.
    pub async fn start_with_networks(
        directory: impl AsRef<Path>,
        networks: [Network; PROCESS_COUNT],
    ) -> Result<Self, ServerError> {
        let (mut listeners, mut reservations) = (Vec::new(), Vec::new());
        for network in &networks {
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(([127, 0, 0, 1], 0).into())?;
            listeners.push(network.listen(&socket.local_addr()?.to_string(), ConnectionLimits::default()).await?);
            reservations.push(socket);
        }
        let addresses = listeners.iter().map(|listener| listener.get_local_address().to_string()).collect();
        let mut service = Self {
            directory: directory.as_ref().into(),
            addresses,
            networks,
            servers: Default::default(),
            _reservations: reservations,
        };
        for (index, listener) in listeners.into_iter().enumerate() {
            service.spawn_server(index, listener, None)?;
        }
        Ok(service)
    }

    /// Returns `HOST:PORT` of each server.
    pub fn get_addresses(&self) -> Vec<String> {
        self.addresses.clone()
    }

    /// Returns the data directory of the server `index`.
    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.directory.join(format!("witness-{index}"))
    }

    /// Returns the settings of the server `index`.
    pub fn get_config(&self, index: usize) -> ServerConfig {
        ServerConfig {
            index,
            addresses: self.get_addresses(),
            data_directory: self.get_data_directory(index),
            marker_directory: self.directory.join("markers"),
        }
    }

    /// Stops the server `index` if it runs, and waits until it has released its data directory.
    pub async fn stop_server(&mut self, index: usize) -> Result<(), ServerError> {
        let Some(server) = self.servers[index].take() else { return Ok(()) };
        drop(server.stop_signal);
        server.task.await.map_err(|error| ServerError::Stopped(error.to_string()))?
    }

    /// Starts the stopped server `index` again, on its address.
    pub async fn start_server(&mut self, index: usize) -> Result<(), ServerError> {
        self.start_attested_server(index, None).await
    }

    /// Does the same with `state_id` as the value of `--trust-directory`.
    pub async fn start_attested_server(&mut self, index: usize, state_id: Option<&str>) -> Result<(), ServerError> {
        let listener = self.networks[index].listen(&self.addresses[index], ConnectionLimits::default()).await?;
        self.spawn_server(index, listener, state_id)
    }

    fn spawn_server(&mut self, index: usize, listener: Listener, state_id: Option<&str>) -> Result<(), ServerError> {
        let mut server = CasServer::open(&self.get_config(index), self.networks[index].clone())?;
        if let Some(state_id) = state_id {
            server.trust_directory(state_id);
        }
        let (stop_signal, stopped) = oneshot::channel();
        let task = tokio::spawn(server.serve(listener, async { stopped.await.unwrap_or_default() }));
        self.servers[index] = Some(RunningServer { stop_signal, task });
        Ok(())
    }
}
