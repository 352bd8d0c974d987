//! Measures a store without nodes: calls on node records from many connections. It leaves its keys below a random store
//! identity, and finalizes the format of a CAS service, so use a scratch store.
//!
//! `cargo run --release -p twinlog-witness --example measure_records -- --witness-endpoints A,B,C commit=150000`

use std::{
    collections::VecDeque,
    error::Error,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use clap::{Parser, ValueEnum};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream, stream::FuturesUnordered};
use tokio::{
    runtime::{Builder, Handle},
    time::{Instant, sleep, sleep_until, timeout_at},
};
use twinlog_consensus::{
    BootId, MonotonicTime, NodeId, ProcessId, RecordContext, RecordOutput, RecordRequest, RecordState, ReplicaId,
    RollbackGuard, StorageId, StoreId,
};
use twinlog_net::{Network, TlsOptions, raise_open_file_limit};
use twinlog_witness::{Witness, WitnessArgs, WitnessConfig};

/// The guard names no deadline for its periodic writes, which a node's tick starts.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
const SETUP_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Arguments {
    /// The number of clients, each with its own connections and record
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    nodes: u32,
    /// The node count that sets their periods and spacings [default: twice --nodes, as in a rack cut]
    #[arg(long, value_name = "N")]
    cluster_nodes: Option<usize>,
    /// Send the reads to these relays
    #[arg(long, env = "RELAY_ADDRESSES", value_name = "HOST:PORT,...", value_delimiter = ',')]
    relays: Vec<String>,
    /// The duration of each step
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// Start the first step at this Unix time, so that several machines offer their load together
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// The threads of the clients. One makes about 30,000 calls per second
    #[arg(long, default_value = "8")]
    threads: std::num::NonZeroUsize,
    /// Also print the CPU time per call of these processes of this machine, and the machine's TCP segments per call
    #[arg(long, env = "STORE_PROCESS_IDS", value_name = "PID,...", value_delimiter = ',')]
    observe: Vec<u32>,
    /// The rate per second over all clients, where KIND is commit, read or write
    #[arg(value_name = "KIND=RATE", required = true, value_parser = parse_step)]
    steps: Vec<(StepKind, u32)>,
    #[command(flatten)]
    witness: WitnessArgs,
    #[command(flatten)]
    tls: TlsOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum StepKind {
    /// Writes on one copy with a holder: each waits for a later read, which the node batches and paces.
    Commit,
    /// One read at a time, without pacing.
    Read,
    /// Writes on one copy without a holder: each waits for a later write of the record.
    Write,
}

fn parse_step(text: &str) -> Result<(StepKind, u32), String> {
    let (kind, rate) = text.split_once('=').ok_or("expected KIND=RATE")?;
    let rate = rate.parse::<std::num::NonZeroU32>().map_err(|error| error.to_string())?;
    Ok((StepKind::from_str(kind, false)?, rate.get()))
}

/// The part of a node that calls its record. Its disk flushes at once.
struct Client {
    witness: Witness,
    guard: RollbackGuard,
    origin: Instant,
    runtime: Handle,
}

#[derive(Default)]
struct StepResult {
    latencies: Vec<Duration>,
    service_times: Vec<Duration>,
    unanswered_count: usize,
}

impl Client {
    /// Writes the record of `guard`, and waits until a relay is in use if `config` has any.
    async fn start(config: WitnessConfig, network: Network, guard: RollbackGuard) -> Result<Self, String> {
        let witness = config.connect(&network).map_err(|error| error.to_string())?;
        tokio::spawn(witness.clone().maintain_relay_connection());
        let mut client = Self { witness, guard, origin: Instant::now(), runtime: Handle::current() };
        let is_ready = |client: &Self, _| {
            client.guard.get_confirmed_counter() > 0 && (config.relays.is_empty() || client.witness.is_relay_in_use())
        };
        let setup = timeout_at(Instant::now() + SETUP_TIMEOUT, client.run_guard(None, is_ready)).await;
        setup.map_err(|_| format!("the store or its relays have not answered within {SETUP_TIMEOUT:?}"))??;
        Ok(client)
    }

    /// Runs the guard with Poisson arrivals of `kind` until `is_done`, so that the guard verifies every reading.
    async fn run_guard(
        &mut self,
        load: Option<(StepKind, Duration)>,
        is_done: impl Fn(&Self, Instant) -> bool,
    ) -> Result<StepResult, String> {
        let (witness, mut reply, mut outputs) = (self.witness.clone(), None, Vec::new());
        let draw_interval = |mean: Duration| mean.mul_f64(-(1.0 - rand::random::<f64>()).ln());
        let mut next_arrival = load.map(|(kind, mean)| (kind, mean, Instant::now() + draw_interval(mean)));
        let (mut result, mut waits, mut calls) = (StepResult::default(), VecDeque::new(), FuturesUnordered::new());
        loop {
            let time = Instant::now();
            let now = MonotonicTime(0) + time.duration_since(self.origin);
            let mut context = RecordContext { now, unix_ms: 0, nonce: rand::random(), outputs: &mut outputs };
            if let Some((call_id, reading)) = reply.take() {
                self.guard.handle_reply(&mut context, call_id, reading);
            }
            let is_confirmed = |(_, round, write_id): &mut (_, _, Option<_>)| match *write_id {
                Some(write_id) => self.guard.is_write_confirmed(write_id),
                None => *round <= self.guard.get_confirmed_round(),
            };
            while let Some((arrival_time, ..)) = waits.pop_front_if(is_confirmed) {
                result.latencies.push(time.duration_since(arrival_time));
            }
            if is_done(self, time) {
                return Ok(StepResult { unanswered_count: waits.len(), ..result });
            }
            // A timer fires up to 2 ms late, which is no latency of the store. So a wait starts now.
            while let Some((kind, mean, arrival_time)) = next_arrival.filter(|arrival| arrival.2 <= time) {
                next_arrival = Some((kind, mean, arrival_time + draw_interval(mean)));
                let write_id = (kind == StepKind::Write).then(|| self.guard.request_write_for_commit(now));
                let round = if write_id.is_none() {
                    self.guard.request_round_for_entries()
                } else {
                    self.guard.get_next_round()
                };
                waits.push_back((time, round, write_id));
            }
            self.guard.handle_timeout(now);
            self.guard.start_due_probe(&mut context);
            self.guard.start_due_work(&mut context);
            self.guard.handle_saves_durable();
            self.guard.start_due_work(&mut context);
            for output in outputs.drain(..) {
                match output {
                    RecordOutput::Save(_) => {}
                    RecordOutput::Call { call_id, request } => {
                        let witness = &witness;
                        calls.push(async move { (call_id, witness.execute_guard_call(call_id, request).await) });
                    }
                    output => return Err(format!("the store has returned a wrong record: {output:?}")),
                }
            }
            let guard_deadline = self.guard.get_next_deadline().map(|time| self.origin + Duration::from_nanos(time.0));
            let deadlines = guard_deadline.into_iter().chain(next_arrival.map(|arrival| arrival.2));
            tokio::select! {
                Some((call_id, reading)) = calls.next() => {
                    result.service_times.extend(reading.as_ref().map(|reading| reading.service_time));
                    reply = Some((call_id, reading));
                }
                () = sleep_until(deadlines.fold(time + TICK_INTERVAL, Ord::min)) => {}
            }
        }
    }

    /// Makes one read per `interval` until `end_time`. Each latency includes the wait for the previous read.
    async fn read_record(&self, interval: Duration, end_time: Instant) -> Result<StepResult, String> {
        let (key, mut result) = (self.guard.get_key(), StepResult::default());
        // The last write of the previous step may have been in flight.
        self.witness.execute_record_call(key, RecordRequest::Read).await;
        let mut send_time = Instant::now() + interval.mul_f64(rand::random());
        while send_time.max(Instant::now()) < end_time {
            let is_overdue = send_time <= Instant::now();
            sleep_until(send_time).await;
            let start_time = if is_overdue { send_time } else { Instant::now() };
            let Ok(Some(reading)) = timeout_at(end_time, self.witness.probe_record(key)).await else {
                result.unanswered_count += 1;
                continue;
            };
            if reading.stored.is_none_or(|stored| self.guard.check_disk(&stored.record).is_some()) {
                return Err(format!("the store has returned a wrong record for {key:?}"));
            }
            result.latencies.push(start_time.elapsed());
            result.service_times.push(reading.service_time);
            send_time += interval;
        }
        Ok(result)
    }

    async fn run_step(
        mut self,
        kind: StepKind,
        interval: Duration,
        end_time: Instant,
    ) -> Result<(Self, StepResult), String> {
        let result = match kind {
            StepKind::Read => self.read_record(interval, end_time).await?,
            _ => self.run_guard(Some((kind, interval)), |_, time| time >= end_time).await?,
        };
        Ok((self, result))
    }
}

/// Returns the user and the kernel time of each of `process_ids` in µs, and then the TCP segments that this machine has sent.
fn read_counters(process_ids: &[u32]) -> Result<Vec<f64>, Box<dyn Error>> {
    const MICROSECONDS_PER_TICK: f64 = 10_000.0;
    let mut counters = Vec::new();
    for process_id in process_ids {
        let text = std::fs::read_to_string(format!("/proc/{process_id}/stat"))?;
        for field in text.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(2) {
            counters.push(field.parse::<f64>()? * MICROSECONDS_PER_TICK);
        }
    }
    let text = std::fs::read_to_string("/proc/net/snmp")?;
    let [names, values] = [0, 1].map(|index| text.lines().filter(|line| line.starts_with("Tcp:")).nth(index));
    let mut fields = names.unwrap_or_default().split(' ').zip(values.unwrap_or_default().split(' '));
    counters.push(fields.find(|(name, _)| *name == "OutSegs").ok_or("/proc/net/snmp lacks OutSegs")?.1.parse()?);
    Ok(counters)
}

fn format_percentiles(mut durations: Vec<Duration>) -> String {
    durations.sort();
    let [p50, p99] =
        [50, 99].map(|percent| durations.get(durations.len() * percent / 100).copied().unwrap_or_default());
    format!("p50 {p50:.2?}, p99 {p99:.2?}")
}

async fn create_clients(arguments: &Arguments) -> Result<Vec<Client>, Box<dyn Error>> {
    let (config, network) = (
        arguments
            .witness
            .clone()
            .apply_to(WitnessConfig { relays: arguments.relays.clone(), ..WitnessConfig::default() }),
        Network::new(&arguments.tls)?,
    );
    let (schedule, store_id) = (config.get_record_schedule(), StoreId(rand::random()));
    let node_count = arguments.cluster_nodes.unwrap_or(2 * arguments.nodes as usize);
    config.connect(&network)?.create_identities([store_id].into_iter()).await?;
    let runtimes = (0..arguments.threads.get()).map(|_| start_runtime()).collect::<Result<Vec<_>, _>>()?;
    let create_client = |node_id: u32| {
        let replica_id = ReplicaId { node_id: NodeId(node_id), storage_id: StorageId(rand::random()) };
        let process_id = ProcessId { replica_id, boot_id: BootId(rand::random()) };
        let guard =
            RollbackGuard::new(schedule.create_config(process_id, store_id, node_count), RecordState::default(), true);
        runtimes[node_id as usize % runtimes.len()].spawn(Client::start(config.clone(), network.clone(), guard))
    };
    let results: Vec<_> = stream::iter(0..arguments.nodes).map(create_client).buffered(64).try_collect().await?;
    Ok(results.into_iter().collect::<Result<_, _>>()?)
}

/// Each thread has its own runtime, because shared timers and a shared poll of the sockets would limit the load.
fn start_runtime() -> std::io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}

async fn run_steps(arguments: Arguments) -> Result<(), Box<dyn Error>> {
    let mut clients = create_clients(&arguments).await?;
    if let Some(start_at) = arguments.start_at {
        let wait = (UNIX_EPOCH + Duration::from_secs(start_at)).duration_since(SystemTime::now());
        sleep(wait.map_err(|error| format!("--start-at has passed {:.1?} ago", error.duration()))?).await;
    }
    for (kind, rate) in arguments.steps {
        let interval = Duration::from_secs(arguments.nodes.into()) / rate;
        let (end_time, start_counters) =
            (Instant::now() + Duration::from_secs(arguments.seconds), read_counters(&arguments.observe)?);
        let tasks =
            clients.drain(..).map(|client| client.runtime.clone().spawn(client.run_step(kind, interval, end_time)));
        let mut total = StepResult::default();
        for result in try_join_all(tasks).await? {
            let (client, result) = result?;
            clients.push(client);
            total.latencies.extend(result.latencies);
            total.service_times.extend(result.service_times);
            total.unanswered_count += result.unanswered_count;
        }
        let (answered_count, call_count) = (total.latencies.len() as u64, total.service_times.len() as u64);
        println!(
            "{kind:?}: {rate}/s offered, {}/s answered, {}; {} calls/s, in service for {}; {} waiting at the end",
            answered_count / arguments.seconds,
            format_percentiles(total.latencies),
            call_count / arguments.seconds,
            format_percentiles(total.service_times),
            total.unanswered_count,
        );
        if !arguments.observe.is_empty() {
            let counters = read_counters(&arguments.observe)?.into_iter().zip(start_counters);
            let costs = Vec::from_iter(counters.map(|(end, start)| (end - start) / call_count as f64));
            let (segment_count, cpu_times) = costs.split_last().expect("the segments are always counted");
            let cpu_times = Vec::from_iter(cpu_times.chunks(2).map(|times| format!("{:.1}+{:.1}", times[0], times[1])));
            println!("  per call: {} µs (user+kernel), {segment_count:.2} segments", cpu_times.join(", "));
        }
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    raise_open_file_limit();
    Builder::new_current_thread().enable_all().build()?.block_on(run_steps(arguments))
}
