//! Creates the shard once the node has metadata, and runs it with the tasks that can end it.

use std::sync::Arc;

use futures::FutureExt;
use tokio::{
    sync::{SetOnce, mpsc, watch},
    task::JoinSet,
};
use twinlog_consensus::{ProcessId, ReplicaId};
use twinlog_net::{Connection, Listener, Network};
use twinlog_proto::v1::ClusterMetadata;
use twinlog_shard::{Input, Shard, ShardSetup};
use twinlog_storage::{DiskStatus, RecoveredReplica, Storage};
use twinlog_witness::Witness;

use crate::{
    NodeConfig, NodeError,
    clock::Clock,
    controller::host_controller,
    disk::resolve_marker_path,
    error::convert_task_result,
    event_loop::{ShardIo, TimeFile, run_event_loop},
    grpc::ChannelTransport,
    metadata::{MetadataCache, MetadataSync},
    metrics::NodeMetrics,
    peer::{PeerEvent, PeerIdentity, PeerTransport},
    shard_handle::{Event, EventSender, ShardChannels},
    startup::{MountCheck, StoreCheck, check_own_address},
    status::StatusReporter,
    wal_positions::{CurrentWalPosition, is_disk_behind_saved_position, send_wal_positions},
};

/// What the shard needs apart from the cluster metadata.
pub(crate) struct ShardLauncher {
    pub config: NodeConfig,
    pub process_id: ProcessId,
    pub sync: Arc<MetadataSync>,
    pub channels: ShardChannels,
    pub channel_transport: Arc<ChannelTransport>,
    pub metrics: Arc<NodeMetrics>,
    pub status: Arc<StatusReporter>,
    pub witness: Witness,
    pub network: Network,
    pub mount_check: MountCheck,
    pub storage: Storage,
    pub replicas: Vec<RecoveredReplica>,
    pub disk_status: DiskStatus,
    pub peer_listener: Listener,
    pub forwarding_connections: mpsc::Sender<Connection>,
}

impl ShardLauncher {
    /// Waits for cluster metadata that does not list the node at another address, then creates the shard and runs it.
    pub async fn run_shard(self, event_receiver: mpsc::UnboundedReceiver<Event>) -> Result<(), NodeError> {
        let Self { config, process_id, sync, channels, channel_transport, metrics, network, mount_check, .. } = self;
        let metadata = wait_for_own_address(sync.get_cache()).await;
        // Unlike the cache, this has only versions that the shard may use.
        let (metadata_sender, shard_metadata) = watch::channel(metadata.clone());
        let ProcessId { replica_id: ReplicaId { node_id, storage_id }, boot_id } = process_id;
        let mut disk_status = self.disk_status;
        if disk_status == DiskStatus::Unverified
            && let Some(state) = Shard::find_record_state(&self.storage)
            && let sequence = self.storage.get_durable_sequence()
            && is_disk_behind_saved_position(network.clone(), &metadata, node_id.0, &state, sequence).await
        {
            disk_status = DiskStatus::RolledBack;
        }
        let controller = host_controller(
            config.clone(),
            node_id.0,
            network.clone(),
            shard_metadata.clone(),
            metrics.clone(),
            self.status.clone(),
        );

        let identity = PeerIdentity { cluster_id: metadata.cluster_id, node_id, storage_id, boot_id };
        let (cache, events) = (sync.get_cache().clone(), channels.events.clone());
        let get_format_version = Arc::new(move || cache.get_format_version());
        let send_peer_event = Arc::new(move |event| events.send_event(Event::Peer(event)));
        let peers = PeerTransport::new(
            network.clone(),
            identity,
            get_format_version,
            self.peer_listener,
            send_peer_event.clone(),
            self.forwarding_connections,
        );

        let (clock, time_file) = (Clock::new(), TimeFile::new(&resolve_marker_path(&config)?));
        let is_empty = self.replicas.iter().all(|replica| replica.summary.get_last_index().0 == 0);
        let trusts_restart_marker = config.shard.trust_restart_marker;
        let setup = ShardSetup {
            scheduler_config: config.witness.get_scheduler_config(),
            probe_config: config.witness.get_probe_config(),
            record_schedule: config.witness.get_record_schedule(),
            config: config.shard,
            process_id,
            random_seed: rand::random(),
            metadata,
            storage: self.storage,
            replicas: self.replicas,
            disk_status,
            saved_time: time_file.read_time(),
        };
        let shard = Shard::new(setup, clock.read_time());

        let mut checks = JoinSet::new();
        checks.spawn(controller);
        let (admission, guard) = (
            Arc::new(SetOnce::new_with(config.witness.trust_restarted_store.then_some(()))),
            shard.get_rollback_guard(),
        );
        let store_check = StoreCheck::new(
            self.witness.clone(),
            process_id,
            admission.clone(),
            self.status.awaits_attestation.clone(),
            guard.get_key().store_id,
            guard.get_confirmed_counter(),
        );
        let confirmed_counter = store_check.share_confirmed_counter();
        let run_store_check = store_check.run_check(shard_metadata.clone(), config.witness.get_record_schedule());
        checks.spawn(async move {
            run_store_check.await;
            Ok(())
        });
        let wal_position = Arc::<CurrentWalPosition>::default();
        let schedule = config.witness.get_record_schedule();
        let send_positions =
            send_wal_positions(wal_position.clone(), node_id.0, network.clone(), shard_metadata.clone(), schedule);
        checks.spawn(send_positions.map(Ok));
        let allow_links = move || send_peer_event(PeerEvent::OwnAddressChecked);
        checks.spawn(check_own_address(
            sync.clone(),
            self.witness,
            network,
            shard_metadata.clone(),
            trusts_restart_marker,
            allow_links,
        ));
        checks.spawn(pass_metadata_to_shard(
            sync.clone(),
            mount_check.clone(),
            metadata_sender,
            channels.events.clone(),
            clock,
        ));
        let witness = mount_check.create_checked_witness(admission);
        let io = ShardIo {
            clock,
            time_file,
            channels,
            channel_transport,
            metadata: sync.clone(),
            metrics,
            peers,
            witness,
            confirmed_counter,
            wal_position,
        };
        let (writer, report_mount) = (shard.get_rollback_guard().clone(), move |mount| sync.set_checked_mount(mount));
        checks.spawn(mount_check.run_check(shard_metadata, writer, is_empty, report_mount));
        let wait_for_failed_check = async {
            while let Some(result) = checks.join_next().await {
                convert_task_result(result)?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            result = run_event_loop(shard, io, event_receiver) => result,
            result = wait_for_failed_check => result,
        }
    }
}

async fn wait_for_own_address(cache: &MetadataCache) -> Arc<ClusterMetadata> {
    let mut updates = cache.subscribe();
    loop {
        if let Some(metadata) = cache.get_current() {
            match cache.check_address(&metadata) {
                Ok(()) => return metadata,
                Err(cause) => tracing::error!(cause, "the node is inactive"),
            }
        }
        updates.changed().await.expect("the cache owns the sender");
    }
}

/// Passes on each new version and each poll result. Fails at a version that names another address or mount.
async fn pass_metadata_to_shard(
    sync: Arc<MetadataSync>,
    mount_check: MountCheck,
    shard_metadata: watch::Sender<Arc<ClusterMetadata>>,
    events: EventSender,
    clock: Clock,
) -> Result<(), NodeError> {
    let (mut metadata_updates, mut poll_updates) = (sync.get_cache().subscribe(), sync.subscribe_to_polls());
    loop {
        let poll_status = poll_updates.borrow_and_update().convert_to_status(clock);
        let metadata = metadata_updates.borrow_and_update().clone().unwrap_or_default();
        if metadata.version > shard_metadata.borrow().version {
            sync.get_cache().check_address(&metadata).map_err(NodeError::Fatal)?;
            mount_check.check_rebuilt_metadata(&shard_metadata.borrow(), &metadata)?;
            shard_metadata.send_replace(metadata.clone());
            events.send_event(Event::Input(Input::Metadata(metadata)));
        }
        events.send_event(Event::Input(Input::MetadataPolled(poll_status)));
        // `sync` owns both senders.
        tokio::select! {
            _ = metadata_updates.changed() => {}
            _ = poll_updates.changed() => {}
        }
    }
}
