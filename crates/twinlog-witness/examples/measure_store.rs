//! Measures a store without nodes: the time for a storm of compare-and-swap calls. It writes registers below a random
//! prefix and leaves them there, so use a scratch store.
//!
//! `cargo run --release -p twinlog-witness --example measure_store -- --witness-endpoints A,B,C`

use std::{error::Error, time::Duration};

use clap::Parser;
use futures::{FutureExt, StreamExt, future::try_join_all, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, timeout_at};
use twinlog_consensus::{
    GroupId, MonotonicTime, NodeId, Pair, Register, RegisterReply, RegisterRequest, ReplicaId, StorageId, StoreId,
};
use twinlog_net::{Network, raise_open_file_limit};
use twinlog_witness::{Priority, ProbeScheduler, RegisterScheduler, Witness, WitnessArgs, WitnessConfig};

#[derive(Parser)]
struct Arguments {
    /// The number of clients, each with its own connections and scheduler
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    nodes: u32,
    #[arg(long, default_value_t = 4000)]
    groups: u32,
    /// Start each storm like a rack cut: as many further clients only probe, and each writer first waits for its own probe
    #[arg(long)]
    probes: bool,
    /// The node count by which the clients time their retries [default: the number of clients]
    #[arg(long, value_name = "N")]
    cluster_nodes: Option<usize>,
    #[command(flatten)]
    witness: WitnessArgs,
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    raise_open_file_limit();
    let mut config = arguments.witness.apply_to(WitnessConfig::default());
    config.prefix = format!("{}/measurement-{:08x}", config.prefix, rand::random::<u32>());
    let client_count = arguments.nodes as usize * if arguments.probes { 2 } else { 1 };
    let node_count = arguments.cluster_nodes.unwrap_or(client_count);
    let mut witnesses = Vec::new();
    for _ in 0..client_count {
        let witness = config.connect(&Network::default())?;
        witness.get_store().set_node_count(node_count);
        witness.read_registers(&[GroupId(0)]).await?;
        witnesses.push(witness);
    }
    let (witnesses, other_witnesses) = witnesses.split_at(arguments.nodes as usize);
    let probe_store = |witness: &Witness| {
        let scheduler = arguments.probes.then(|| ProbeScheduler::new(config.get_probe_config(), node_count));
        wait_for_probe(witness.clone(), scheduler)
    };
    let replica_id = ReplicaId { node_id: NodeId(0), storage_id: StorageId(0) };
    let register = Register::new_initial(StoreId(1), Pair::new(replica_id, replica_id));
    let registers: Vec<_> = (0..arguments.groups).map(|id| (GroupId(id), register.clone())).collect();
    witnesses[0].create_registers(&registers).await?;

    for _ in 0..3 {
        let mut storms = Vec::new();
        for (node_index, witness) in (0..).zip(witnesses) {
            let group_ids: Vec<_> = (node_index..arguments.groups).step_by(witnesses.len()).map(GroupId).collect();
            let mut scheduler = RegisterScheduler::new(config.get_scheduler_config(), u64::from(node_index));
            scheduler.set_node_count(node_count);
            for (group_id, stored) in group_ids.iter().zip(witness.read_registers(&group_ids).await?) {
                let expected_version = stored.ok_or("a register is missing")?.version;
                let request = RegisterRequest::CompareAndSwap { expected_version, register: register.clone() };
                scheduler.submit(*group_id, request, Priority::ClientsWaiting);
            }
            let (probe, writes) = (probe_store(witness), drain_scheduler(witness.clone(), scheduler));
            storms.push(probe.then(|()| writes));
        }
        // The connections must be idle, as before a cut.
        sleep(Duration::from_secs(1)).await;
        let start = Instant::now();
        other_witnesses.iter().for_each(|witness| drop(tokio::spawn(probe_store(witness))));
        let written_count: usize = try_join_all(storms.into_iter().map(tokio::spawn)).await?.into_iter().sum();
        println!("storm: {written_count} of {} writes applied in {:.1?}", arguments.groups, start.elapsed());
    }
    Ok(())
}

async fn wait_for_probe(witness: Witness, scheduler: Option<ProbeScheduler>) {
    let (Some(mut scheduler), start, witness) = (scheduler, Instant::now(), &witness) else { return };
    let (get_time, mut probes) = (|| MonotonicTime::default() + start.elapsed(), FuturesUnordered::new());
    scheduler.request_contact(scheduler.take_sequence());
    while let Some(deadline) = scheduler.get_next_deadline() {
        tokio::select! {
            Some((id, is_answered)) = probes.next() => scheduler.complete_probe(get_time(), id, is_answered),
            () = tokio::time::sleep_until(start + Duration::from_nanos(deadline.0)) => {
                probes.extend(scheduler.poll_probe(get_time()).map(|id| async move { (id, witness.probe().await.is_ok()) }));
            }
        }
    }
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
