//! The metrics and the status lines of `twinlog backup run`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::{encoding::text::encode, registry::Registry};
use twinlog_backup::{Copier, CopierStatus};
use twinlog_net::{Listener, create_grpc_server};

use crate::output::print_json;

const STATUS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(serde::Serialize)]
struct Status {
    lag_s: f64,
    #[serde(flatten)]
    copier: CopierStatus,
}

#[derive(Clone)]
pub struct Monitor {
    copier: Copier,
    /// The lag counts from this Unix time until a snapshot is complete.
    start_ms: u64,
}

impl Monitor {
    pub fn new(copier: Copier) -> Self {
        Self { copier, start_ms: get_unix_ms() }
    }

    fn get_status(&self) -> Status {
        let copier = self.copier.get_status();
        let lag_ms = get_unix_ms().saturating_sub(copier.complete_until_ms.unwrap_or(self.start_ms));
        Status { lag_s: lag_ms as f64 / 1e3, copier }
    }

    /// Prints the status as JSON once a second.
    pub async fn print_status_lines(&self) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(STATUS_INTERVAL).await;
            print_json(&self.get_status())?;
        }
    }

    /// Serves `/metrics` on `listener`, if there is one, until it fails.
    pub async fn serve_metrics(&self, listener: Option<Listener>) -> anyhow::Result<()> {
        let Some(listener) = listener else { return Ok(()) };
        let (monitor, headers) =
            (self.clone(), [(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")]);
        let router =
            Router::new().route("/metrics", get(async move || (headers, encode_metrics(monitor.get_status()))));
        let server = create_grpc_server().accept_http1(true);
        server
            .serve_with_incoming(router, listener.close_silent_connections())
            .await
            .context("cannot serve --metrics-address")
    }
}

fn get_unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn encode_metrics(Status { lag_s, copier }: Status) -> String {
    let mut registry = Registry::with_prefix("twinlog_backup");
    registry.register("lag_seconds", "A restore now could lack the changes of this much time", ConstGauge::new(lag_s));
    let restorable_time = ConstGauge::new(copier.restorable_time.unwrap_or(0) as f64 / 1e3);
    registry.register("snapshot_timestamp_seconds", "The time of the latest complete snapshot, or 0", restorable_time);
    let problem_count = ConstGauge::new(copier.problems.len() as i64);
    registry.register(
        "failing_chains",
        "The chains of files in whose last round the store or a group failed",
        problem_count,
    );
    registry.register("files", "The files that this process has stored", ConstCounter::new(copier.file_count));
    registry.register("bytes", "The size of those files", ConstCounter::new(copier.byte_count));
    let mut text = String::new();
    encode(&mut text, &registry).expect("a write to a string cannot fail");
    text
}
