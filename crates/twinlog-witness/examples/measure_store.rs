//! Measures a store without nodes: the time for a storm of compare-and-swap calls. It writes registers below a random
//! prefix and leaves them there, so use a scratch store.
//!
//! `cargo run --release -p twinlog-witness --example measure_store -- --witness-endpoints A,B,C`

use std::{error::Error, time::Duration};

use clap::Parser;
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};
use twinlog_consensus::{
    GroupId, MonotonicTime, NodeId, Pair, Register, RegisterReply, RegisterRequest, ReplicaId, StorageId, StoreId,
};
use twinlog_net::{Network, raise_open_file_limit};
use twinlog_witness::{Priority, RegisterScheduler, Witness, WitnessArgs, WitnessConfig};

#[derive(Parser)]
struct Arguments {
    /// The number of clients, each with its own connections and scheduler
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    nodes: u32,
    #[arg(long, default_value_t = 4000)]
    groups: u32,
    #[command(flatten)]
    witness: WitnessArgs,
}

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
