//! The HTTP endpoints `/metrics`, `/healthz` and `/readyz`. With TLS on, they accept a certificate of any role.

use std::sync::Arc;

use axum::{
    Router,
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
    routing::get,
};
use prometheus_client::{
    encoding::text::encode,
    metrics::{counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use twinlog_net::{Listener, create_grpc_server};

use crate::{ServerError, frontend::Frontend};

const CONTENT_TYPE_VALUE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves the endpoints on `listener`, if there is one, until it fails.
pub async fn serve_monitoring(listener: Option<Listener>, frontend: Arc<Frontend>) -> Result<(), ServerError> {
    let Some(listener) = listener else { return Ok(()) };
    let router = Router::new()
        .route("/healthz", get(async || "healthy\n"))
        .route("/readyz", get(serve_readiness))
        .route("/metrics", get(serve_metrics))
        .with_state(frontend);
    let result = create_grpc_server().accept_http1(true).serve_with_incoming(router, listener).await;
    result.map_err(|error| ServerError::Stopped(format!("the server at metrics_address failed: {error}")))
}

async fn serve_readiness(State(frontend): State<Arc<Frontend>>) -> (StatusCode, String) {
    let status = frontend.get_status();
    if status.is_ready {
        return (StatusCode::OK, "ready\n".into());
    }
    (StatusCode::SERVICE_UNAVAILABLE, format!("{}\n", status.problem))
}

async fn serve_metrics(State(frontend): State<Arc<Frontend>>) -> Result<impl IntoResponse, StatusCode> {
    let status = frontend.get_status();
    let absent_count = frontend.monitor.list_absent_peers().len() as i64;
    let mut registry = Registry::with_prefix("twinlog_cas");
    for (name, help, value) in [
        ("ready", "1 while the process has caught up and is in contact with a majority", status.is_ready.into()),
        ("leader", "1 while the process leads", status.is_leader.into()),
        ("absent_peers", "Other processes that do not answer or are not admitted", absent_count),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in [
        ("reads", "Register reads that clients have sent to this process", status.read_count),
        ("writes", "Register writes that clients have sent to this process", status.cas_count),
        ("probes", "Probes that clients have sent to this process", status.probe_count),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let mut text = String::new();
    encode(&mut text, &registry).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(([(CONTENT_TYPE, CONTENT_TYPE_VALUE)], text))
}
