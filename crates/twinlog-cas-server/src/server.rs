//! The start and the stop of one process of the service.

use std::{convert::Infallible, io, sync::Arc};

use twinlog_net::{Listener, Network};

use crate::{
    ServerConfig, ServerError,
    admission::{DirectoryState, compute_state_id},
    batch_scheduler::run_in_task,
    connection::accept_connections,
    executor::Executor,
    faults::{RateLimiter, ReplySender},
    frontend::Frontend,
    monitoring::{log_problems, serve_monitoring},
    peer_monitor::PeerMonitor,
    raft::{LogStore, Member, Peers, StateMachine},
    watchdog::run_watchdog,
};

/// One process of the service, with its data directory locked.
pub struct CasServer {
    index: u64,
    network: Network,
    peers: Peers,
    log_store: LogStore,
    state_machine: StateMachine,
    directory: DirectoryState,
    is_attested: bool,
    monitoring_listener: Option<Listener>,
}

impl CasServer {
    /// Opens or creates the data directory. Needs a Tokio runtime.
    pub fn open(config: &ServerConfig, network: Network) -> Result<Self, ServerError> {
        config.get_own_address()?;
        let index = config.index as u64;
        let (log_store, state_machine, directory) = LogStore::open(config)
            .map_err(|cause| ServerError::DataDirectory { path: config.data_directory.clone(), cause })?;
        Ok(Self {
            index,
            peers: Peers::new(&network, &config.addresses),
            network,
            log_store,
            state_machine,
            directory,
            is_attested: false,
            monitoring_listener: None,
        })
    }

    /// Lets the operator's attestation replace the second report, or end the wait for a log, if the data directory has `state_id`.
    pub fn trust_directory(&mut self, state_id: &str) {
        let actual_state_id = compute_state_id(self.log_store.get_service_id(), self.log_store.get_position());
        let ends_wait = self.log_store.find_waiting_state_id().as_deref() == Some(state_id);
        if self.directory.is_lost()
            || !(ends_wait || state_id == self.log_store.attestation_nonce.append_to(&actual_state_id))
        {
            tracing::warn!(state_id, directory = ?self.directory, "--trust-directory does not apply to this start");
            return;
        }
        if ends_wait {
            self.log_store.clear_required_log_id();
        }
        (self.directory, self.is_attested) = (DirectoryState::Current, true);
        self.log_store.attestation_nonce.revoke_ids();
    }

    /// Makes [`Self::serve`] answer `/metrics`, `/healthz` and `/readyz` on `listener`.
    pub fn set_monitoring_listener(&mut self, listener: Option<Listener>) {
        self.monitoring_listener = listener;
    }

    /// Serves the connections of `listener` until `shutdown` completes or the disk fails.
    pub async fn serve(mut self, listener: Listener, shutdown: impl Future<Output = ()>) -> Result<(), ServerError> {
        let reply_sender = ReplySender::new(self.network.get_faults())?;
        let monitor = PeerMonitor::new(
            self.index as usize,
            self.directory,
            self.is_attested,
            self.log_store.clone(),
            self.peers.clone(),
        );
        let frontend = Arc::new(Frontend::new(self.index, monitor, reply_sender));
        let monitoring = serve_monitoring(self.monitoring_listener.take(), frontend.clone());
        let result = tokio::select! {
            Err(error) = monitoring => Err(error),
            () = accept_connections(listener, &frontend) => Err(ServerError::Stopped("the listener has closed".into())),
            Err(error) = self.run_member(&frontend) => Err(error),
            never = frontend.monitor.run() => match never {},
            error = run_in_task(frontend.clone().answer_probes(self.peers.clone())) => Err(error),
            error = run_in_task(frontend.clone().answer_record_reads()) => Err(error),
            never = log_problems(&*frontend) => match never {},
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
        let admission = frontend.monitor.wait_for_admission().await?;
        if admission.is_new_service {
            tracing::info!("no process has data: creating an empty store");
        }
        let (log_store, state_machine) = (self.log_store.clone(), self.state_machine.clone());
        let member =
            Member::start(self.index, log_store, state_machine, self.peers.clone(), admission.required_log_id).await?;
        let rate_limiter = RateLimiter::new(self.network.get_faults());
        let _set_only_here = frontend.executor.set(Arc::new(Executor {
            leader_wait: Default::default(),
            index: self.index,
            member,
            peers: self.peers.clone(),
            rate_limiter,
            forwarding_failure: Default::default(),
        }));
        tracing::info!(index = self.index, directory = ?self.directory, "the witness process has started");
        let executor = frontend.executor.wait().await;
        tokio::select! {
            Err(error) = executor.member.run_maintenance() => Err(error.into()),
            error = run_in_task(frontend.confirmations.clone().request_confirmations(executor.clone())) => Err(error),
            never = executor.ping_leader() => match never {},
            never = run_watchdog(&frontend.monitor, executor, &frontend.suspension_reason) => match never {},
            Err(error) = self.store_service_id(executor) => Err(error.into()),
        }
    }

    async fn store_service_id(&self, executor: &Executor) -> io::Result<()> {
        if self.log_store.get_service_id().is_some() {
            return Ok(());
        }
        self.log_store.save_service_id(executor.establish_service_id().await).await
    }
}
