//! The CAS service on real processes.

mod history;
mod random_faults;
mod service;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use twinlog_cas_server::PROCESS_COUNT;
use twinlog_harness::wait::wait_until;

use crate::service::{CONDITION_TIMEOUT, PROGRAM, Service};

async fn start_service() -> Service {
    let mut service = Service::new();
    (0..PROCESS_COUNT).for_each(|index| service.start_process(index, PROGRAM));
    service.wait_until_ready().await;
    service
}

/// Sends `request` to `address`, and returns what arrives until the connection ends.
async fn exchange_bytes(address: &str, request: &str) -> String {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    let _connection_was_reset = socket.read_to_string(&mut response).await;
    response
}

async fn wait_for_response(service: &Service, path: &str, expected_texts: &[&str]) {
    let has_texts = async || {
        let response = exchange_bytes(&service.get_metrics_address(0), &format!("GET {path} HTTP/1.0\r\n\r\n")).await;
        expected_texts.iter().all(|text| response.contains(text))
    };
    wait_until(&format!("{expected_texts:?} at {path}"), CONDITION_TIMEOUT, has_texts).await.unwrap();
}

#[tokio::test]
async fn dead_processes_show_in_the_metrics_the_readiness_and_the_log() {
    let mut service = start_service().await;
    wait_for_response(&service, "/metrics", &["twinlog_cas_ready 1", "twinlog_cas_absent_peers 0"]).await;
    service.kill_process(1);
    wait_for_response(&service, "/metrics", &["twinlog_cas_ready 1", "twinlog_cas_absent_peers 1"]).await;
    wait_for_response(&service, "/readyz", &["200 OK"]).await;
    assert!(service.read_log(0).contains("a witness process does not answer"));
    service.kill_process(2);
    wait_for_response(&service, "/readyz", &["503", "process 2 does not answer", "Connection refused"]).await;
    wait_for_response(&service, "/healthz", &["200 OK"]).await;
}

#[tokio::test]
async fn malformed_connections_are_logged_at_a_limited_rate() {
    let service = start_service().await;
    let start = std::time::Instant::now();
    for _ in 0..200 {
        exchange_bytes(&service.get_addresses()[0], "GET / HTTP/1.0\r\n\r\n").await;
    }
    let line_count = service.read_log(0).matches("malformed").count() as u64;
    assert!((1..=1 + start.elapsed().as_secs() / 10).contains(&line_count), "{line_count} lines");
}
