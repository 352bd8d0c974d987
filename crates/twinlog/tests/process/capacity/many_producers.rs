//! Thousands of library clients that pay into one group, with the default limits on producers.

use std::time::Duration;

use futures::stream::{self, StreamExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use twinlog_client::{AppendRequest, NewRecord};
use twinlog_tools::local::ClusterSetup;

use crate::support::{TestCluster, create_options};

const CLIENT_COUNT: u32 = 10_000;
const PAYMENTS_PER_CLIENT: u32 = 4;
/// Between two payments of all clients.
const PAYMENT_INTERVAL: Duration = Duration::from_micros(500);

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs 20,000 file descriptors, and prints latencies that only a release build on a quiet machine reaches"]
async fn ten_thousand_clients_pay_into_one_group_without_an_expired_producer() {
    twinlog_net::raise_open_file_limit();
    let node_settings = vec!["limits.max_connections_per_address=16384".to_owned()];
    let options = create_options(2, 1, ClusterSetup { node_settings, ..ClusterSetup::default() });
    let cluster = TestCluster::start_with_options(&options).await;
    let connections = stream::iter(0..CLIENT_COUNT).map(|_| cluster.connect_client());
    let clients: Vec<_> = connections.buffer_unordered(64).collect().await;

    let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
    for (index, client) in (0..).zip(clients.iter().cloned()) {
        tasks.spawn(async move {
            let mut latencies = Vec::new();
            for round in 0..PAYMENTS_PER_CLIENT {
                sleep_until(start_time + PAYMENT_INTERVAL * (round * CLIENT_COUNT + index)).await;
                let send_time = Instant::now();
                client.append(AppendRequest::new([NewRecord::add_to_balance("shop", 1, None)])).await.unwrap();
                latencies.push(send_time.elapsed());
            }
            // The first payment opens the connection.
            latencies.split_off(1)
        });
    }
    let mut latencies = tasks.join_all().await.concat();
    latencies.sort_unstable();
    println!("p50 {:?}, p99 {:?}", latencies[latencies.len() / 2], latencies[latencies.len() * 99 / 100]);

    let status = cluster.wait_for_status("a leader", |status| !status.available_groups.is_empty()).await;
    assert_eq!(status.available_groups[0].end_offset, u64::from(CLIENT_COUNT * PAYMENTS_PER_CLIENT));
    for node_id in 0..2 {
        let metrics = cluster.fetch_monitoring_page(node_id, "/metrics").await;
        assert_eq!(metrics.lines().find(|line| line.contains("PRODUCER_EXPIRED")), None);
    }
}
