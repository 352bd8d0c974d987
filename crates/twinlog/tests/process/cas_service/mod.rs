//! The CAS service on real processes.

mod history;
mod random_faults;
mod service;

use futures::future::join_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use twinlog_cas_server::PROCESS_COUNT;
use twinlog_net::Network;
use twinlog_tools::{wait::wait_until, workload::Endpoint};
use twinlog_witness::{Key, Operation, Outcome, ValueVersion, WitnessConfig};

use crate::cas_service::service::{CONDITION_TIMEOUT, PROGRAM, Service};
use crate::support::TestCluster;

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
    wait_for_page(&service.get_metrics_address(0), path, expected_texts).await;
}

async fn wait_for_page(address: &str, path: &str, expected_texts: &[&str]) {
    let has_texts = async || {
        let response = exchange_bytes(address, &format!("GET {path} HTTP/1.0\r\n\r\n")).await;
        expected_texts.iter().all(|text| response.contains(text))
    };
    wait_until(&format!("{expected_texts:?} at {path}"), CONDITION_TIMEOUT, has_texts).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_of_a_new_cluster_switch_the_service_to_its_wal() {
    let cluster = TestCluster::start(2, 1).await;
    for index in 0..3 {
        let wal_path =
            cluster.get_layout().find_process(Endpoint::Witness(index)).unwrap().data_dir.join("witness-0.wal");
        let has_records = async || wal_path.metadata().is_ok_and(|file| file.len() > 0);
        wait_until(&format!("process {index} to use its WAL"), CONDITION_TIMEOUT, has_records).await.unwrap();
    }
}

#[tokio::test]
async fn dead_processes_show_in_the_metrics_the_readiness_and_the_log() {
    let mut service = start_service().await;
    wait_for_response(&service, "/metrics", &["twinlog_cas_ready 1", "twinlog_cas_absent_peers 0"]).await;
    let alert_words =
        include_str!("../../../../../deploy/alerts.yml").split(|c: char| !c.is_alphanumeric() && c != '_');
    let alerted_metrics: Vec<_> = alert_words.filter(|word| word.starts_with("twinlog_cas_")).collect();
    wait_for_response(&service, "/metrics", &alerted_metrics).await;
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

/// Each process in turn changes its release and copies a snapshot. All then restart on the other release's files.
#[tokio::test]
#[ignore = "run .ci/test-upgrade"]
async fn snapshots_pass_between_the_releases() {
    let previous_program = std::env::var("TWINLOG_0_6").expect("run .ci/test-upgrade");
    let mut service = Service::new();
    (0..PROCESS_COUNT).for_each(|index| service.start_process(index, &previous_program));
    let config = WitnessConfig { endpoints: service.get_addresses(), ..WitnessConfig::default() };
    let store = config.connect(&Network::default()).unwrap().get_store().clone();
    let execute_operation = async |name: &str, operation: Operation| {
        let mut outcomes = Vec::new();
        let is_executed = async || {
            outcomes = store.execute(vec![(Key::Named(name.into()), operation.clone())]).await.unwrap_or_default();
            !outcomes.is_empty()
        };
        wait_until("an operation to succeed", CONDITION_TIMEOUT, is_executed).await.unwrap();
        outcomes.remove(0)
    };
    let value = "a value that only a snapshot holds";
    execute_operation("key", Operation::Create { value: value.into() }).await;
    let expected = execute_operation("key", Operation::Read).await;
    assert!(matches!(expected, Outcome::Found(_)), "{expected:?}");
    for (program, other_program) in [(PROGRAM, &*previous_program), (&*previous_program, PROGRAM)] {
        // These entries leave the key only in a snapshot.
        for _ in 0..10 {
            join_all((0..300).map(|_| execute_operation("filler", Operation::Delete))).await;
        }
        // This release merges concurrent requests into one entry, and takes snapshots by the size of the log.
        for value_bytes in [0; 220].into_iter().chain([1 << 20; 16]) {
            let expected_version = ValueVersion(Default::default());
            execute_operation(
                "filler",
                Operation::CompareAndSwap { expected_version, value: vec![0; value_bytes].into() },
            )
            .await;
        }
        for index in 0..PROCESS_COUNT {
            service.kill_process(index);
            service.replace_directory(index, None);
            service.start_process(index, program);
            service.wait_until_ready().await;
            let has_value = |contents: &[u8]| contents.windows(value.len()).any(|bytes| bytes == value.as_bytes());
            let is_caught_up = async || service.read_database(index).iter().any(|(contents, _)| has_value(contents));
            wait_until("the snapshot to arrive", CONDITION_TIMEOUT, is_caught_up).await.unwrap();
        }
        for restart_program in [program, other_program, program] {
            (0..PROCESS_COUNT).for_each(|index| service.kill_process(index));
            (0..PROCESS_COUNT).for_each(|index| service.start_process(index, restart_program));
            service.wait_until_ready().await;
            assert_eq!(execute_operation("key", Operation::Read).await, expected);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_reports_its_reads_and_a_store_that_is_down() {
    let setup = twinlog_tools::local::ClusterSetup { witness_relays: 1, ..Default::default() };
    let cluster = crate::support::TestCluster::start_with_options(&crate::support::create_options(2, 1, setup)).await;
    let address = cluster.get_layout().processes.last().unwrap().metrics_address.clone().unwrap();
    let alert_words =
        include_str!("../../../../../deploy/alerts.yml").split(|c: char| !c.is_alphanumeric() && c != '_');
    let mut expected_texts: Vec<_> = alert_words.filter(|word| word.starts_with("twinlog_relay_")).collect();
    expected_texts.extend([
        "twinlog_relay_ready 1",
        "twinlog_relay_record_reads_total",
        "twinlog_relay_record_read_batches_total",
    ]);
    wait_for_page(&address, "/metrics", &expected_texts).await;
    cluster.inject("kill --target store").await;
    wait_for_page(&address, "/readyz", &["503", "Connection refused"]).await;
}
