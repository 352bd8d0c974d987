//! Measures the CPU time that the client's thread spends per append, against a node that answers at once.
//!
//! Run `cargo bench -p twinlog-client`. Linux only.

#[path = "../tests/mock_cluster/server.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod server;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::sync::Semaphore;
use twinlog_client::*;
use twinlog_proto::v1::HashRangeMap;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CALL_COUNT: u32 = 1_000_000;

fn get_thread_cpu_ns() -> u64 {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    statistics.split(' ').next().unwrap().parse().unwrap()
}

async fn measure_call_ns(client: Client, in_flight_count: u32) -> u64 {
    let (permits, value) = (Arc::new(Semaphore::new(in_flight_count as usize)), Bytes::from(vec![0; 256]));
    let mut random = SmallRng::seed_from_u64(1);
    let start_ns = get_thread_cpu_ns();
    for _ in 0..CALL_COUNT {
        let permit = permits.clone().acquire_owned().await.unwrap();
        let record = NewRecord::put(random.random::<[u8; 16]>().to_vec(), value.clone());
        client.submit(AppendRequest::new([record]), Duration::from_secs(60), move |result| {
            assert!(matches!(result, CallResult::Append(_)), "{result:?}");
            drop(permit);
        });
    }
    let _all_permits = permits.acquire_many(in_flight_count).await.unwrap();
    (get_thread_cpu_ns() - start_ns) / u64::from(CALL_COUNT)
}

fn main() {
    let server_runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let cluster = server_runtime.block_on(server::MockCluster::start());
    cluster.lock_state().discards_records = true;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for (group_count, in_flight_count) in [(1, 500), (4000, 500), (4000, 50_000), (40_000, 500)] {
        let mut metadata = cluster.lock_state().metadata.clone();
        metadata.groups = vec![metadata.groups[0]; group_count as usize];
        metadata.hash_ranges = Some(HashRangeMap::create_even(group_count));
        let call_ns = runtime.block_on(async {
            measure_call_ns(Client::with_metadata(Arc::new(metadata), ClientConfig::default()), in_flight_count).await
        });
        println!("{group_count} groups, {in_flight_count} calls in flight: {call_ns} ns per append");
    }
}
