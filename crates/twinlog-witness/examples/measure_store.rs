//! Measures a store without nodes: the time for a storm of compare-and-swap calls, and the probe
//! rate. It writes registers below a random prefix and leaves them there, so use a scratch store.
//!
//! `cargo run --release -p twinlog-witness --example measure_store -- --witness-endpoints A,B,C`

use std::{error::Error, sync::Arc, time::Duration};

use clap::Parser;
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use tokio::{
    sync::Barrier,
    task::JoinSet,
    time::{Instant, timeout_at},
};
use twinlog_consensus::{
    GroupId, MonotonicTime, NodeId, Pair, Register, RegisterReply, RegisterRequest, ReplicaId, StorageId, StoreId,
};
use twinlog_net::{Network, raise_open_file_limit};
use twinlog_witness::{Priority, ProbeRoute, RegisterScheduler, Witness, WitnessArgs, WitnessConfig};

#[derive(Parser)]
struct Arguments {
    /// The number of clients, each with its own connections and scheduler
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    nodes: u32,
    #[arg(long, default_value_t = 4000)]
    groups: u32,
    /// The probe rates to offer for 3 s each, per second over all clients
    #[arg(long, value_delimiter = ',', default_value = "1000", value_parser = clap::value_parser!(u32).range(1..))]
    probe_rates: Vec<u32>,
    /// Send the probes to these relays instead of the store
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    relays: Vec<String>,
    /// The threads that send the probes. One sends about 40,000 per second
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    probe_threads: u32,
    #[command(flatten)]
    witness: WitnessArgs,
}

const POLL_INTERVAL: Duration = Duration::from_micros(50);
const PROBE_DURATION: Duration = Duration::from_secs(3);

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    raise_open_file_limit();
    let mut config = arguments.witness.apply_to(WitnessConfig::default());
    config.prefix = format!("{}/measurement-{:08x}", config.prefix, rand::random::<u32>());
    let witnesses = (0..arguments.nodes).map(|_| config.connect(&Network::default())).collect::<Result<Vec<_>, _>>()?;
    let replica_id = ReplicaId { node_id: NodeId(0), storage_id: StorageId(0) };
    let register = Register::new_initial(StoreId(1), Pair::new(replica_id, replica_id));
    let registers: Vec<_> = (0..arguments.groups).map(|id| (GroupId(id), register.clone())).collect();
    witnesses[0].create_registers(&registers).await?;

    for _ in 0..3 {
        let mut storms = Vec::new();
        for (node_index, witness) in (0..).zip(&witnesses) {
            let group_ids: Vec<_> = (node_index..arguments.groups).step_by(witnesses.len()).map(GroupId).collect();
            let mut scheduler = RegisterScheduler::new(config.get_scheduler_config(), u64::from(node_index));
            for (group_id, stored) in group_ids.iter().zip(witness.read_registers(&group_ids).await?) {
                let expected_version = stored.ok_or("a register is missing")?.version;
                let request = RegisterRequest::CompareAndSwap { expected_version, register: register.clone() };
                scheduler.submit(*group_id, request, Priority::ClientsWaiting);
            }
            storms.push(drain_scheduler(witness.clone(), scheduler));
        }
        let start = Instant::now();
        let written_count: usize = try_join_all(storms.into_iter().map(tokio::spawn)).await?.into_iter().sum();
        println!("storm: {written_count} of {} writes applied in {:.1?}", arguments.groups, start.elapsed());
    }

    drop(witnesses);
    config.relays = arguments.relays;
    for rate in arguments.probe_rates {
        let thread_count = arguments.probe_threads;
        let start_barrier = Arc::new(Barrier::new(thread_count as usize));
        let start_thread = |_| {
            let client_count = arguments.nodes.div_ceil(thread_count);
            let load = send_probes(
                config.clone(),
                client_count,
                f64::from(rate) / f64::from(thread_count),
                start_barrier.clone(),
            );
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            tokio::task::spawn_blocking(move || runtime.expect("a runtime needs few resources").block_on(load))
        };
        let mut latencies = try_join_all((0..thread_count).map(start_thread)).await?.concat();
        latencies.sort();
        let format_percentile = |percent: usize| match latencies.get(latencies.len() * percent / 100) {
            Some(&latency) if latency != Duration::MAX => format!("{latency:.2?}"),
            _ => "failed".into(),
        };
        let answered_rate =
            latencies.iter().filter(|latency| **latency != Duration::MAX).count() as u64 / PROBE_DURATION.as_secs();
        println!(
            "probes: {rate}/s offered, {answered_rate}/s answered, p50 {}, p99 {}",
            format_percentile(50),
            format_percentile(99)
        );
    }
    Ok(())
}

/// Returns how many calls were applied.
async fn drain_scheduler(witness: Witness, mut scheduler: RegisterScheduler) -> usize {
    let start = Instant::now();
    let get_time = || MonotonicTime::default() + start.elapsed();
    let mut batches = FuturesUnordered::new();
    let mut written_count = 0;
    loop {
        scheduler.handle_timeouts(get_time());
        while let Some((_, reply)) = scheduler.poll_reply() {
            written_count += usize::from(matches!(reply, RegisterReply::Written(_)));
        }
        while let Some(batch) = scheduler.poll_batch(get_time()) {
            batches.push(witness.execute_batch(batch));
        }
        let Some(deadline) = scheduler.get_next_deadline() else { return written_count };
        if let Ok(Some(result)) = timeout_at(start + Duration::from_nanos(deadline.0), batches.next()).await {
            scheduler.complete_batch(get_time(), result);
        }
    }
}

/// Sends probes open-loop with Poisson arrivals, each from a random client. Returns each latency from the scheduled
/// time, and `Duration::MAX` for a failure.
async fn send_probes(
    config: WitnessConfig,
    client_count: u32,
    rate: f64,
    start_barrier: Arc<Barrier>,
) -> Vec<Duration> {
    let connect = |_| config.connect(&Network::default()).expect("the storm has used the same settings");
    let witnesses: Vec<_> = (0..client_count).map(connect).collect();
    let _open_the_connections = join_all(witnesses.iter().map(|witness| witness.send_probe(ProbeRoute::Relay))).await;
    start_barrier.wait().await;
    let (mut send_time, mut probes) = (Instant::now(), JoinSet::new());
    let (end_time, mut latencies) = (send_time + PROBE_DURATION, Vec::new());
    while send_time < end_time {
        let now = Instant::now().min(end_time);
        while send_time <= now {
            let witness = witnesses[rand::random_range(0..witnesses.len())].clone();
            probes.spawn(async move {
                witness.send_probe(ProbeRoute::Relay).await.map_or(Duration::MAX, |_| send_time.elapsed())
            });
            send_time += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
        }
        // Tokio's timers would send in bursts of a millisecond. The first call sends, and the second receives.
        tokio::task::yield_now().await;
        tokio::task::yield_now().await;
        latencies.extend(std::iter::from_fn(|| probes.try_join_next()).map(|latency| latency.unwrap_or(Duration::MAX)));
        std::thread::sleep(POLL_INTERVAL.saturating_sub(now.elapsed()));
    }
    latencies.extend(probes.join_all().await);
    latencies
}
