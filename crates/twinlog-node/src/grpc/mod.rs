//! The gRPC server: `Log`, `Admin`, health and reflection.

mod admin_service;
mod backend;
mod batch;
mod call;
mod call_batches;
mod call_scheduler;
mod caller;
mod connection;
mod consumer;
mod consumer_host;
mod decoding;
mod delivery;
mod forwarding;
mod framing;
mod log_service;
mod metadata_replies;
mod origin;
mod other_services;
mod pause_monitor;
mod read_limit;
mod reads;
mod reports;
mod routing;
mod schema;
mod subscription;
mod takeover_notices;
mod writer;

use std::sync::Arc;

use futures::{FutureExt, Stream, StreamExt, stream};
use tokio::sync::mpsc;
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use tonic::service::Routes;
use tonic_health::{
    ServingStatus,
    pb::health_server::HealthServer,
    server::{HealthReporter, HealthService},
};
use twinlog_net::{Connection, Listener};
use twinlog_proto::{
    FILE_DESCRIPTOR_SET,
    v1::{admin_server::AdminServer, log_server},
};

pub(crate) use self::{admin_service::AdminService, backend::LogBackend, delivery::ChannelTransport};
use self::{
    call_scheduler::CallScheduler, caller::Caller, connection::serve_connection, other_services::OtherServices,
};
use crate::{NodeError, status::StatusReporter};

const LOG_PATH_PREFIX: &str = "/twinlog.v1.Log/";
/// The largest request of the health and reflection services.
const MAX_AUXILIARY_MESSAGE_BYTES: usize = 1024;
/// The largest request of the `Admin` service from a role that may only see the status.
const MAX_STATUS_MESSAGE_BYTES: usize = 64 << 10;
/// The largest request of the `Admin` service. The metadata takes about 25 bytes per group.
const MAX_ADMIN_MESSAGE_BYTES: usize = 32 << 20;

/// Serves clients until the node drains and their calls are complete. `forwarding_connections` have arrived at the peer port.
pub(crate) async fn serve_clients(
    backend: Arc<LogBackend>,
    admin: AdminService,
    listener: Listener,
    mut forwarding_connections: mpsc::Receiver<Connection>,
) -> Result<(), NodeError> {
    let create_error = |error: &dyn std::error::Error| NodeError::Fatal(format!("the gRPC server failed: {error}"));
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let reflection = configure_reflection().build_v1().map_err(|error| create_error(&error))?;
    let alpha_reflection = configure_reflection().build_v1alpha().map_err(|error| create_error(&error))?;
    let (health_reporter, status) = (HealthReporter::new(), admin.status.clone());
    set_health_status(&health_reporter, &status).await;
    let health = HealthServer::new(HealthService::from_health_reporter(health_reporter.clone()));
    let admin = AdminServer::new(admin);
    let status_routes = Routes::new(admin.clone().max_decoding_message_size(MAX_STATUS_MESSAGE_BYTES)).prepare();
    let routes = Routes::new(admin.max_decoding_message_size(MAX_ADMIN_MESSAGE_BYTES))
        .add_service(health.max_decoding_message_size(MAX_AUXILIARY_MESSAGE_BYTES))
        .add_service(reflection.max_decoding_message_size(MAX_AUXILIARY_MESSAGE_BYTES))
        .add_service(alpha_reflection.max_decoding_message_size(MAX_AUXILIARY_MESSAGE_BYTES))
        .prepare();
    let forwarding_connections = stream::poll_fn(move |context| forwarding_connections.poll_recv(context));
    let listener = stream::select(listener, forwarding_connections.map(Ok));
    tokio::join!(
        serve_connections(&backend, OtherServices::new(routes, status_routes, backend.get_budgets()), listener),
        backend.shard.get_stopping_token().run_until_cancelled(backend.forwarder.close_idle_links_periodically()),
        report_health(&health_reporter, &status, &backend),
        backend.shard.get_stopping_token().run_until_cancelled(resolve_node_addresses(&backend))
    );
    Ok(())
}

async fn resolve_node_addresses(backend: &LogBackend) {
    let mut changes = backend.metadata.subscribe();
    loop {
        let metadata = backend.metadata.get_current().unwrap_or_default();
        tokio::select! {
            () = backend.forwarder.resolve_addresses(&metadata).then(|()| std::future::pending()) => {}
            result = changes.changed() => result.expect("the backend owns the sender"),
        }
    }
}

async fn serve_connections(
    backend: &Arc<LogBackend>,
    other_services: OtherServices,
    mut listener: impl Stream<Item = std::io::Result<Connection>> + Unpin,
) {
    let (connections, closing) = (TaskTracker::new(), CancellationToken::new());
    let schedulers = <[Arc<CallScheduler>; 2]>::default();
    let _rounds = backend.spawner.spawn_owned_task({
        let ([scheduler, read_scheduler], backend) = (schedulers.clone(), backend.clone());
        async move {
            // A busy shard must not keep a socket unread, or it could refuse no call and answer no ping.
            let call_rounds = scheduler.run_rounds(|| backend.shard.get_queue().wait_for_capacity());
            tokio::join!(call_rounds, read_scheduler.run_rounds(|| std::future::ready(())))
        }
    });
    let _close_on_drop = closing.drop_guard_ref();
    while let Some(Some(Ok(socket))) = backend.shard.get_draining_token().run_until_cancelled(listener.next()).await {
        let connection = serve_connection(backend.clone(), other_services.clone(), schedulers.clone(), socket);
        backend
            .spawner
            .spawn_task(connections.track_future(closing.child_token().run_until_cancelled_owned(connection)));
    }
    drop(listener);
    connections.close();
    connections.wait().await;
}

/// Keeps the health status current until the node stops.
async fn report_health(reporter: &HealthReporter, status: &StatusReporter, backend: &LogBackend) {
    let mut metadata = backend.metadata.subscribe();
    let mut unready_reason = backend.shard.subscribe_to_unready_reason();
    while !backend.shard.get_stopping_token().is_cancelled() {
        set_health_status(reporter, status).await;
        tokio::select! {
            _ = metadata.changed() => {}
            _ = unready_reason.changed() => {}
            () = backend.shard.get_stopping_token().cancelled() => {}
        }
    }
    set_health_status(reporter, status).await;
}

async fn set_health_status(reporter: &HealthReporter, status: &StatusReporter) {
    let status = if status.check_readiness().is_ok() { ServingStatus::Serving } else { ServingStatus::NotServing };
    for service_name in ["", log_server::SERVICE_NAME] {
        reporter.set_service_status(service_name, status).await;
    }
}
