//! The HTTP endpoints `/metrics`, `/healthz` and `/readyz`. With TLS on, they accept a certificate of any role.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    Router,
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
    routing::get,
};
use prometheus_client::{
    encoding::text::{encode, encode_registry},
    metrics::{counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use tokio::time::sleep;
use twinlog_net::{Listener, Network, create_grpc_server};

use crate::{ServerError, connection::Service};

/// A problem is logged once it has lasted this long, so that an election logs none.
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
const CONTENT_TYPE_VALUE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves the endpoints on `listener`, if there is one, until it fails.
pub async fn serve_monitoring<S: Service>(listener: Option<Listener>, service: Arc<S>) -> Result<(), ServerError> {
    let Some(listener) = listener else { return Ok(()) };
    let network = listener.get_network().clone();
    let router = Router::new()
        .route("/healthz", get(async || "healthy\n"))
        .route("/readyz", get(serve_readiness::<S>))
        .route("/metrics", get(move |state| serve_metrics::<S>(state, network.clone())))
        .with_state(service);
    let result =
        create_grpc_server().accept_http1(true).serve_with_incoming(router, listener.close_silent_connections()).await;
    result.map_err(|error| ServerError::Stopped(format!("the server at metrics_address failed: {error}")))
}

async fn serve_readiness<S: Service>(State(service): State<Arc<S>>) -> (StatusCode, String) {
    let status = service.get_status();
    if status.is_ready {
        return (StatusCode::OK, "ready\n".into());
    }
    (StatusCode::SERVICE_UNAVAILABLE, format!("{}\n", status.problem))
}

async fn serve_metrics<S: Service>(
    State(service): State<Arc<S>>,
    network: Network,
) -> Result<impl IntoResponse, StatusCode> {
    let mut process_metrics = Registry::with_prefix("twinlog");
    let expiry_time = ConstGauge::new(service.get_certificate_expiry_s(&network) as f64);
    process_metrics.register("certificate_expiry_timestamp_seconds", "A Unix time, or 0 without TLS", expiry_time);
    let revoked_count = ConstGauge::new(network.count_revoked_certificates() as i64);
    process_metrics.register("revoked_certificates", "The certificates in the loaded revocation lists", revoked_count);
    let mut text = String::new();
    encode_registry(&mut text, &process_metrics).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    encode(&mut text, &service.collect_metrics()).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(([(CONTENT_TYPE, CONTENT_TYPE_VALUE)], text))
}

pub fn register_read_metrics(registry: &mut Registry, read_count: u64, batch_count: u64) {
    registry.register("record_reads", "Requests that only read node records", ConstCounter::new(read_count));
    registry.register("record_read_batches", "The batches that have answered them", ConstCounter::new(batch_count));
}

/// Logs why the process is not ready whenever that changes, and when it is ready again.
pub async fn log_problems(service: &impl Service) -> Infallible {
    let (mut previous_problem, mut logged_problem) = (String::new(), String::new());
    loop {
        sleep(STATUS_INTERVAL).await;
        let problem = service.get_status().problem;
        if problem == previous_problem && problem != logged_problem {
            if problem.is_empty() {
                tracing::info!("the witness process serves again");
            } else {
                tracing::error!(problem, "the witness process does not serve");
            }
            logged_problem.clone_from(&problem);
        }
        previous_problem = problem;
    }
}
