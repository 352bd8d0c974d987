//! How nodes spread over relays.

use tokio::task::JoinSet;
use twinlog_cas_server::{DEFAULT_RELAY_CAPACITY, Relay};
use twinlog_net::{ConnectionLimits, Listener};
use twinlog_witness::ProbeRoute;

use super::*;

const CLIENT_COUNT: u64 = 64;

async fn count_probes(metrics_address: std::net::SocketAddr) -> u64 {
    let (mut socket, mut response) = (TcpStream::connect(metrics_address).await.unwrap(), String::new());
    socket.write_all(b"GET /metrics HTTP/1.1\r\nHost: relay\r\nConnection: close\r\n\r\n").await.unwrap();
    socket.read_to_string(&mut response).await.unwrap();
    response.lines().find_map(|line| line.strip_prefix("twinlog_relay_probes_total ")).unwrap().parse().unwrap()
}

#[tokio::test]
async fn relay_that_starts_late_gets_its_share_of_the_nodes() {
    let (service, network) = (TestService::start().await, Network::default());
    let listen = async || network.listen("127.0.0.1:0", ConnectionLimits::default()).await.unwrap();
    let (first_listener, late_listener) = (listen().await, listen().await);
    let relays = [&first_listener, &late_listener].map(|listener| listener.get_local_address().to_string()).to_vec();
    let config = WitnessConfig { endpoints: service.service.get_addresses(), relays, ..WitnessConfig::default() };
    let serve_relay = |listener: Listener, monitoring_listener| {
        let relay = Relay::new(&config, &network, DEFAULT_RELAY_CAPACITY).unwrap();
        async move { relay.serve(listener, monitoring_listener, std::future::pending()).await.unwrap() }
    };
    let mut tasks = JoinSet::new();
    tasks.spawn(serve_relay(first_listener, None));
    let witnesses: Vec<_> = (0..CLIENT_COUNT).map(|_| config.connect(&network).unwrap()).collect();
    for witness in &witnesses {
        tasks.spawn(witness.clone().maintain_relay_connection());
    }
    let send_probes = || join_all(witnesses.iter().map(|witness| witness.send_probe(ProbeRoute::Relay)));
    wait_until("the first relay answers all nodes", async || send_probes().await.iter().all(Result::is_ok)).await;

    let monitoring_listener = listen().await;
    let metrics_address = monitoring_listener.get_local_address();
    tasks.spawn(serve_relay(late_listener, Some(monitoring_listener)));
    let wait_for_share = wait_until("the late relay gets a quarter of the probes", async || {
        // The attempts that were abandoned in the relay's backlog must not count.
        sleep(Duration::from_secs(1)).await;
        let previous_count = count_probes(metrics_address).await;
        send_probes().await;
        count_probes(metrics_address).await - previous_count >= CLIENT_COUNT / 4
    });
    timeout(TEST_TIMEOUT / 2, wait_for_share).await.expect("the nodes stay on the first relay");
}
