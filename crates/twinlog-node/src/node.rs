//! Starts and stops a node.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use tokio::{runtime::Handle, task::JoinSet, time::timeout};
use tokio_util::task::AbortOnDropHandle;
use twinlog_consensus::{BootId, NodeId, ProcessId, ReplicaId};
use twinlog_net::{ConnectionLimits, FaultInjector, Listener, Network, Role, parse_address};
use twinlog_proto::v1::NodeInfo;
use twinlog_storage::{DiskFaults, OpenOptions};

use crate::{
    NodeConfig, NodeError,
    catch_up::CatchUpCheck,
    client_threads::ClientThreads,
    disk::{DiskActivity, compute_file_system_id, follow_disk_faults, report_disk_stalls, watch_data_directory},
    error::convert_task_result,
    grpc::{AdminService, LogBackend, serve_clients},
    launcher::ShardLauncher,
    metadata::{MetadataCache, MetadataSync, fetch_peer_access_lists, revoke_former_identities},
    metrics::NodeMetrics,
    monitoring::{MonitoringSources, serve_health_port, serve_monitoring},
    mount_table::find_path_in_file_system,
    shard_handle::ShardHandle,
    startup::{MountCheck, open_storage},
    status::StatusReporter,
    wal_positions::WalPositionKeeper,
};

/// How long a stopping node waits for the calls in progress, after it has handed over its groups.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
const MONITORING_LIMITS: ConnectionLimits = ConnectionLimits { max_connections: 256, max_connections_per_address: 32 };

/// A running node. Its tasks belong on a current-thread Tokio runtime. Dropping it stops it without a hand-over.
pub struct Node {
    status: Arc<StatusReporter>,
    metadata: Arc<MetadataCache>,
    shard: Arc<ShardHandle>,
    metrics: Arc<NodeMetrics>,
    metrics_address: Option<SocketAddr>,
    health_address: Option<SocketAddr>,
    shard_task: AbortOnDropHandle<Result<(), NodeError>>,
    server_task: AbortOnDropHandle<Result<(), NodeError>>,
    _auxiliary_tasks: JoinSet<()>,
    _client_threads: ClientThreads,
}

impl Node {
    /// Recovers or formats the data directory, and starts to listen.
    pub async fn start(config: NodeConfig) -> Result<Self, NodeError> {
        let node_id = NodeId(config.validate()?);
        let faults = FaultInjector::from_file(config.fault_file.as_deref())?;
        let network = Network::new(&config.tls)?.with_faults(faults.clone()).with_insecure(config.insecure);
        network.check_own_role(Role::Node)?;
        let witness = config.witness.connect(&network)?;
        let client_listen_address = config.client_listen_address.as_ref().unwrap_or(&config.client_address);
        let peer_listen_address = config.peer_listen_address.as_ref().unwrap_or(&config.peer_address);
        for address in [client_listen_address, peer_listen_address].into_iter().chain(&config.metrics_address) {
            network.check_listen_address(address).await?;
        }

        let mut auxiliary_tasks = JoinSet::new();
        let disk_faults = faults.is_enabled().then(Arc::<DiskFaults>::default);
        if let Some(disk_faults) = &disk_faults {
            auxiliary_tasks.spawn(follow_disk_faults(faults.subscribe(), disk_faults.clone()));
        }
        let boot_id = BootId(rand::random());
        let options = OpenOptions { node_id, boot_id, random_seed: rand::random() };
        let storage_config = config.clone();
        let disk_activity = Arc::<DiskActivity>::default();
        let activity = disk_activity.clone();
        let find_directory_path = || {
            find_path_in_file_system(&config.data_dir)
                .map_err(|error| NodeError::Fatal(format!("data_dir {}: {error}", config.data_dir.display())))
        };
        let directory_path = find_directory_path()?;
        let recovery_task =
            tokio::task::spawn_blocking(move || open_storage(&storage_config, options, disk_faults, activity));
        let (storage, recovery) = convert_task_result(recovery_task.await)?;
        if find_directory_path()? != directory_path {
            return Err(NodeError::Fatal("a mount of data_dir changed during the start".into()));
        }
        let mount_check = MountCheck::new(&config, node_id.0, recovery.storage_id, directory_path, witness.clone());
        auxiliary_tasks.spawn(watch_data_directory(config.data_dir.clone()));

        // Listening starts after recovery, so that peers and clients are refused until the node can answer.
        let client_threads = ClientThreads::start(config.client_threads.into(), config.client_poll_interval)
            .map_err(NodeError::SpawnThread)?;
        let client_listener = listen_on_runtime(
            client_threads.get_handle(),
            &network,
            client_listen_address,
            config.limits.get_connection_limits(),
        )
        .await?;
        let peer_listener = network.listen(peer_listen_address, ConnectionLimits::default()).await?;
        let info = NodeInfo {
            node_id: node_id.0,
            rack: config.rack.clone(),
            client_address: resolve_port(&config.client_address, &client_listener)?,
            peer_address: resolve_port(&config.peer_address, &peer_listener)?,
            storage_id: recovery.storage_id.0,
            boot_id: boot_id.0,
            mount: Some(mount_check.compute_digest()),
            preferred_rack: config.shard.preferred_rack.clone().unwrap_or_default(),
            ..NodeInfo::default()
        };
        let wal_positions = WalPositionKeeper::load(recovery.node_file.clone());
        let sync = Arc::new(MetadataSync::load(recovery.node_file, &info, witness.clone(), network.clone())?);
        let (metadata, metrics, spawner) =
            (sync.get_cache().clone(), Arc::<NodeMetrics>::default(), client_threads.get_spawner());
        let (shard, channels, event_receiver) = ShardHandle::create(&spawner);
        let shard = Arc::new(shard);
        auxiliary_tasks.spawn(report_disk_stalls(disk_activity, channels.events.clone()));
        let backend = LogBackend::new(
            &config,
            metadata.clone(),
            shard.clone(),
            metrics.clone(),
            network.clone(),
            witness.clone(),
            spawner,
        );
        let status = Arc::new(StatusReporter::new(
            info.clone(),
            sync.clone(),
            shard.clone(),
            backend.get_budgets(),
            witness.clone(),
            compute_file_system_id(&config.data_dir),
        ));
        let admin = AdminService {
            status: status.clone(),
            metadata: sync.clone(),
            shard: shard.clone(),
            metrics: metrics.clone(),
            witness: witness.clone(),
            wal_positions,
            client_status_lock: Default::default(),
        };
        let sources = Arc::new(MonitoringSources {
            catch_up: CatchUpCheck::new(metadata.clone(), status.clone(), network.clone()),
            status: status.clone(),
            metrics: metrics.clone(),
            witness: witness.clone(),
        });
        let (mut metrics_address, mut health_address) = (None, None);
        if let Some(address) = &config.metrics_address {
            let listener = network.listen(address, MONITORING_LIMITS).await?;
            metrics_address = Some(listener.get_local_address());
            auxiliary_tasks.spawn(serve_monitoring(sources.clone(), listener));
        }
        if let Some(address) = &config.health_address {
            let listener = Network::default().with_insecure(true).listen(address, MONITORING_LIMITS).await?;
            health_address = Some(listener.get_local_address());
            auxiliary_tasks.spawn(serve_health_port(sources, listener));
        }
        tracing::info!(
            node_id = node_id.0,
            client_address = info.client_address,
            peer_address = info.peer_address,
            memory_budget_mb = config.plan_memory().budget_bytes >> 20,
            replica_count = recovery.replicas.len(),
            disk_status = ?recovery.disk_status,
            is_initialized = metadata.get_current().is_some(),
            "the node has started"
        );
        auxiliary_tasks.spawn(witness.clone().maintain_relay_connection());
        auxiliary_tasks.spawn(witness.clone().compact_history_periodically());
        let cache = metadata.clone();
        let count_nodes = move || cache.get_current().map_or(0, |metadata| metadata.nodes.len());
        auxiliary_tasks.spawn(witness.clone().check_durability_periodically(count_nodes));
        let replica_id = ReplicaId { node_id, storage_id: recovery.storage_id };
        let schedule = config.witness.get_record_schedule();
        auxiliary_tasks.spawn(revoke_former_identities(sync.clone(), witness.clone(), replica_id, schedule));
        auxiliary_tasks.spawn(sync.clone().poll_store(config.metadata_poll_interval));
        auxiliary_tasks.spawn(fetch_peer_access_lists(sync.clone(), network.clone()));
        // The other node opens one connection per kind of link.
        let (forwarding_connections, forwarding_receiver) = tokio::sync::mpsc::channel(8);
        let launcher = ShardLauncher {
            config,
            process_id: ProcessId { replica_id, boot_id },
            sync,
            channels,
            channel_transport: backend.channel_transport.clone(),
            metrics: metrics.clone(),
            status: status.clone(),
            witness,
            network,
            mount_check,
            storage,
            replicas: recovery.replicas,
            disk_status: recovery.disk_status,
            peer_listener,
            forwarding_connections,
        };
        Ok(Self {
            shard_task: AbortOnDropHandle::new(tokio::spawn(launcher.run_shard(event_receiver))),
            server_task: AbortOnDropHandle::new(client_threads.get_handle().spawn(serve_clients(
                Arc::new(backend),
                admin,
                client_listener,
                forwarding_receiver,
            ))),
            status,
            metadata,
            shard,
            metrics,
            metrics_address,
            health_address,
            _auxiliary_tasks: auxiliary_tasks,
            _client_threads: client_threads,
        })
    }

    /// Returns the node's identity and addresses.
    pub fn get_info(&self) -> NodeInfo {
        self.status.get_node_info()
    }

    /// Returns the bound address of the monitoring endpoints, if they are on.
    pub fn get_metrics_address(&self) -> Option<SocketAddr> {
        self.metrics_address
    }

    /// Returns a function with which any thread can read how many entries the node has appended since its start.
    pub fn create_entry_counter(&self) -> impl Fn() -> u64 + Send + use<> {
        let metrics = self.metrics.clone();
        move || metrics.get_appended_entry_count()
    }

    /// Returns the bound address of the health port, if it is on.
    pub fn get_health_address(&self) -> Option<SocketAddr> {
        self.health_address
    }

    /// Runs until the node fails, or until `stop` completes and the node has stopped gracefully (R15).
    pub async fn run_until(mut self, stop: impl Future<Output = ()>) -> Result<(), NodeError> {
        let hand_over_leaderships = async {
            stop.await;
            tracing::info!("stopping gracefully");
            self.shard.begin_shutdown(self.metadata.get_usable().is_ok());
            self.shard.get_draining_token().cancelled().await;
        };
        tokio::select! {
            biased;
            () = hand_over_leaderships => {}
            result = &mut self.shard_task => return convert_task_result(result),
            result = &mut self.server_task => return convert_task_result(result),
        }
        match timeout(DRAIN_TIMEOUT, &mut self.server_task).await {
            Ok(result) => convert_task_result(result)?,
            Err(_) => tracing::warn!("closing client connections that are still open after {DRAIN_TIMEOUT:?}"),
        }
        tracing::info!("the node has stopped");
        Ok(())
    }
}

/// Returns a listener whose sockets `runtime` polls.
async fn listen_on_runtime(
    runtime: &Handle,
    network: &Network,
    address: &str,
    limits: ConnectionLimits,
) -> Result<Listener, NodeError> {
    let (network, address) = (network.clone(), address.to_owned());
    convert_task_result(runtime.spawn(async move { Ok(network.listen(&address, limits).await?) }).await)
}

/// Returns `address`, with the port of `listener` in place of port 0.
fn resolve_port(address: &str, listener: &Listener) -> Result<String, NodeError> {
    match (parse_address(address)?, address.rsplit_once(':')) {
        ((_, 0), Some((host, _))) => Ok(format!("{host}:{}", listener.get_local_address().port())),
        _ => Ok(address.into()),
    }
}
