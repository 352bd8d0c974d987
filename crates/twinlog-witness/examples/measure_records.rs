//! Measures a store without nodes: calls on node records, at fixed rates from many connections. It leaves its keys below
//! a random prefix, and finalizes the format of a CAS service, so use a scratch store.
//!
//! `cargo run --release -p twinlog-witness --example measure_records -- --witness-endpoints A,B,C write=100000`

use std::{error::Error, sync::Arc, time::Duration};

use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tokio::time::{Instant, sleep_until};
use twinlog_net::{Network, raise_open_file_limit};
use twinlog_witness::{Key, Operation, Outcome, Store, ValueVersion, WitnessArgs, WitnessConfig};

/// The size of an encoded node record.
const VALUE_BYTES: usize = 64;

#[derive(Parser)]
struct Arguments {
    /// The number of clients, each with its own connection and record
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    nodes: u32,
    /// The duration of each step
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// The calls per second over all clients, where KIND is read, write or deferrable-write
    #[arg(value_name = "KIND=RATE", required = true, value_parser = parse_step)]
    steps: Vec<(CallKind, u32)>,
    #[command(flatten)]
    witness: WitnessArgs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum CallKind {
    Read,
    Write,
    DeferrableWrite,
}

fn parse_step(text: &str) -> Result<(CallKind, u32), String> {
    let (kind, rate) = text.split_once('=').ok_or("expected KIND=RATE")?;
    let rate = rate.parse::<std::num::NonZeroU32>().map_err(|error| error.to_string())?;
    Ok((CallKind::from_str(kind, false)?, rate.get()))
}

struct Client {
    store: Arc<dyn Store>,
    key: Key,
    version: Option<ValueVersion>,
}

impl Client {
    /// Makes one call, and checks its outcome.
    async fn call_record(&mut self, kind: CallKind) -> Result<(), String> {
        let operation = match kind {
            CallKind::Read => Operation::Read,
            _ => Operation::new_conditional_write(self.version.clone(), create_value()),
        };
        let operations = vec![(self.key.clone(), operation), (get_identity_key(), Operation::Read)];
        let result = match kind {
            CallKind::DeferrableWrite => self.store.execute_deferrable(operations).await,
            _ => self.store.execute(operations).await,
        };
        match result.map_err(|error| error.to_string())?.swap_remove(0) {
            Outcome::Written(version) => self.version = Some(version),
            Outcome::Found(stored) if kind == CallKind::Read && Some(&stored.version) == self.version.as_ref() => {}
            outcome => return Err(format!("{kind:?} of {} has the outcome {outcome:?}", self.key)),
        }
        Ok(())
    }

    /// Makes one call per `interval` until `end_time`. Each latency includes the wait for the previous call.
    async fn run_step(
        mut self,
        kind: CallKind,
        interval: Duration,
        end_time: Instant,
    ) -> Result<(Self, Vec<Duration>), String> {
        let (mut send_time, mut latencies) = (Instant::now() + interval.mul_f64(rand::random()), Vec::new());
        while send_time.max(Instant::now()) < end_time {
            let is_overdue = send_time <= Instant::now();
            sleep_until(send_time).await;
            // A timer fires up to 2 ms late, which is no latency of the store.
            let start_time = if is_overdue { send_time } else { Instant::now() };
            self.call_record(kind).await?;
            latencies.push(start_time.elapsed());
            send_time += interval;
        }
        Ok((self, latencies))
    }
}

fn get_identity_key() -> Key {
    Key::Named(format!("identity/{:016x}", 1))
}

/// Returns random bytes with the format version and the checksum that the etcd backend verifies.
fn create_value() -> Bytes {
    let mut bytes = [&[1], &rand::random::<[u8; VALUE_BYTES - 9]>()[..]].concat();
    bytes.extend(xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes());
    bytes.into()
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    raise_open_file_limit();
    let mut config = arguments.witness.apply_to(WitnessConfig::default());
    config.prefix = format!("{}/{:08x}", config.prefix, rand::random::<u32>());
    let create_client = async |key| {
        let mut client = Client { store: config.connect(&Network::default())?.get_store().clone(), key, version: None };
        client.call_record(CallKind::DeferrableWrite).await?;
        Ok::<_, Box<dyn Error>>(client)
    };
    create_client(get_identity_key()).await?;
    let keys = (0..arguments.nodes).map(|node_id| Key::Named(format!("records/{:016x}/{node_id}-{node_id:016x}", 1)));
    let mut clients: Vec<_> = stream::iter(keys).map(create_client).buffered(64).try_collect().await?;
    for (kind, rate) in arguments.steps {
        let interval = Duration::from_secs(arguments.nodes.into()) / rate;
        let end_time = Instant::now() + Duration::from_secs(arguments.seconds);
        let tasks = clients.drain(..).map(|client| tokio::spawn(client.run_step(kind, interval, end_time)));
        let mut latencies = Vec::new();
        for result in try_join_all(tasks).await? {
            let (client, client_latencies) = result?;
            clients.push(client);
            latencies.extend(client_latencies);
        }
        latencies.sort();
        let [p50, p99] =
            [50, 99].map(|percent| latencies.get(latencies.len() * percent / 100).copied().unwrap_or_default());
        let answered_rate = latencies.len() as u64 / arguments.seconds;
        println!("{kind:?}: {rate}/s offered, {answered_rate}/s answered, p50 {p50:.2?}, p99 {p99:.2?}");
    }
    Ok(())
}
