//! The HTTP endpoints `/metrics`, `/healthz` and `/readyz`. With TLS on, they accept a certificate of any role.
//! The health port has the last two without TLS, for probes that cannot send a certificate.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    extract::State,
    middleware::map_response,
    response::{IntoResponse, Response},
    routing::get,
};
use http::{StatusCode, header::CONTENT_TYPE};
use tokio::time::timeout;
use twinlog_net::{Listener, Network, create_grpc_server};
use twinlog_proto::v1::{GetNodeStatusRequest, NodeStatus};
use twinlog_witness::Witness;

use crate::{catch_up::CatchUpCheck, metrics::NodeMetrics, status::StatusReporter};

const OPEN_METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// The time within which a healthy event loop answers.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

type Failure = (StatusCode, String);

/// What the endpoints report on.
pub(crate) struct MonitoringSources {
    pub status: Arc<StatusReporter>,
    pub catch_up: CatchUpCheck,
    pub metrics: Arc<NodeMetrics>,
    pub witness: Witness,
}

/// Serves the endpoints until it is dropped.
pub(crate) async fn serve_monitoring(sources: Arc<MonitoringSources>, listener: Listener) {
    let network = listener.get_network().clone();
    let router = Router::new()
        .route("/metrics", get(move |state| serve_metrics(state, network.clone())))
        .route("/healthz", get(serve_health))
        .route("/readyz", get(serve_readiness))
        .with_state(sources);
    serve_router(router, listener).await
}

/// Serves the health port until it is dropped. Its callers are anonymous, so a reply has only its status code.
pub(crate) async fn serve_health_port(sources: Arc<MonitoringSources>, listener: Listener) {
    let router = Router::new()
        .route("/healthz", get(serve_health))
        .route("/readyz", get(serve_readiness))
        .layer(map_response(async |response: Response| response.status()))
        .with_state(sources);
    serve_router(router, listener).await
}

async fn serve_router(router: Router, listener: Listener) {
    let server = create_grpc_server().accept_http1(true).concurrency_limit_per_connection(1);
    if let Err(error) = server.serve_with_incoming(router, listener.close_silent_connections()).await {
        tracing::error!(%error, "the monitoring server failed");
    }
}

async fn serve_metrics(State(sources): State<Arc<MonitoringSources>>, network: Network) -> Result<Response, Failure> {
    let mut status = get_status(&sources, GetNodeStatusRequest::default()).await?;
    let certificate_expiry_s = sources.witness.get_first_certificate_expiry_s(&network);
    status.gauges.insert("certificate_expiry_timestamp_seconds".into(), certificate_expiry_s);
    status.gauges.insert("revoked_certificates".into(), network.count_revoked_certificates());
    let text = sources.metrics.encode_with_status(&status).map_err(create_failure)?;
    Ok(([(CONTENT_TYPE, OPEN_METRICS_CONTENT_TYPE)], text).into_response())
}

async fn serve_health(State(sources): State<Arc<MonitoringSources>>) -> Result<&'static str, Failure> {
    get_status(&sources, GetNodeStatusRequest::new_without_replicas()).await.map(|_| "healthy\n")
}

async fn serve_readiness(State(sources): State<Arc<MonitoringSources>>) -> Result<&'static str, Failure> {
    sources.status.check_readiness().map_err(|error| create_failure(error.message))?;
    sources.catch_up.check_groups().await.map(|()| "ready\n").map_err(create_failure)
}

async fn get_status(sources: &MonitoringSources, request: GetNodeStatusRequest) -> Result<NodeStatus, Failure> {
    let status = timeout(STATUS_TIMEOUT, sources.status.get_node_status(request)).await;
    let status = status.map_err(|_| create_failure(format!("the shard did not answer within {STATUS_TIMEOUT:?}")))?;
    status.map_err(|error| create_failure(error.message))
}

fn create_failure(reason: impl std::fmt::Display) -> Failure {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n"))
}
