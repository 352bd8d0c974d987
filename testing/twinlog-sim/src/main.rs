//! Runs the random fault schedules of a range of seeds, or a benchmark.

use std::{
    fmt::Display,
    num::NonZeroUsize,
    process::ExitCode,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use clap::{Parser, Subcommand};
use tracing::Level;
use twinlog_sim::{
    BenchmarkOptions, SlowNodeOptions, Statistics, Violation, run_backup_seed, run_benchmark, run_consumer_seed,
    run_history_seed, run_ledger_seed, run_rejoin_seed, run_seed, run_slow_node_benchmark, run_slow_node_seed,
    run_striped_wal_seed, run_transfer_seed,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_SEED_COUNT: u64 = 5000;

/// Simulate twinlog clusters under random faults, and check every promise
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Add transfers, holds and seals to the load
    #[arg(long)]
    transfers: bool,
    /// Add transfers, ledgers and the rules of accounts to the load, and for every fifth seed a backup
    #[arg(long, conflicts_with = "transfers")]
    ledgers: bool,
    /// Add histories and reads from a time to the load, and for odd seeds transfers
    #[arg(long, conflicts_with = "transfers")]
    histories: bool,
    /// Back up the cluster, and check the snapshots of the backup
    #[arg(long, conflicts_with = "transfers")]
    backup: bool,
    /// Add consumers and their cursors to the load
    #[arg(long, conflicts_with = "transfers")]
    consumers: bool,
    /// Inject only faults of the network and the witness, and require that each group serves in a witness outage
    #[arg(long, conflicts_with = "transfers")]
    rejoin: bool,
    /// Make nodes slow, so that the other faults strike while commits bypass them
    #[arg(long, conflicts_with = "transfers")]
    slow_nodes: bool,
    /// Protect even small WAL flushes with parity, and for odd seeds add transfers
    #[arg(long, conflicts_with = "transfers")]
    striped_wal: bool,
    /// The number of seeds that run in parallel [default: the number of cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop after this many failing seeds
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
    /// Print the events of one seed: info for faults, debug for replicas and registers, trace for calls
    #[arg(long, value_name = "LEVEL", conflicts_with = "count")]
    log: Option<Level>,
}

#[derive(Subcommand)]
enum Command {
    Benchmark(BenchmarkOptions),
    SlowNodeBenchmark(SlowNodeOptions),
}

#[derive(Default)]
struct Totals {
    seed_count: u64,
    failure_count: u64,
    simulated_time: Duration,
    statistics: Statistics,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(level) = arguments.log {
        tracing_subscriber::fmt().with_max_level(level).without_time().with_target(false).with_ansi(false).init();
    }
    match &arguments.command {
        Some(Command::Benchmark(options)) => return print_report(run_benchmark(options)),
        Some(Command::SlowNodeBenchmark(options)) => return print_report(run_slow_node_benchmark(options)),
        None => {}
    }
    let thread_count = arguments.threads.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let (start_time, started_count, totals) = (Instant::now(), AtomicU64::new(0), Mutex::new(Totals::default()));
    thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| run_seeds(&arguments, &started_count, &totals));
        }
    });
    let Totals { seed_count, failure_count, simulated_time, statistics } =
        totals.into_inner().expect("no thread panics while it holds the totals");
    statistics.counts.iter().for_each(|(name, count)| println!("{name:<36} {count}"));
    println!(
        "{failure_count} of {seed_count} seeds failed; simulated {:.1} hours in {:.1} s",
        simulated_time.as_secs_f64() / 3600.0,
        start_time.elapsed().as_secs_f64()
    );
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn print_report(result: Result<impl Display, Violation>) -> ExitCode {
    match result {
        Ok(report) => {
            print!("{report}");
            ExitCode::SUCCESS
        }
        Err(violation) => {
            println!("{violation}");
            ExitCode::FAILURE
        }
    }
}

fn run_seeds(arguments: &Arguments, started_count: &AtomicU64, totals: &Mutex<Totals>) {
    while let index = started_count.fetch_add(1, Ordering::Relaxed)
        && index < arguments.count
    {
        let seed = arguments.seed.wrapping_add(index);
        let result = if arguments.histories {
            run_history_seed(seed)
        } else if arguments.striped_wal {
            run_striped_wal_seed(seed)
        } else if arguments.ledgers {
            run_ledger_seed(seed)
        } else if arguments.rejoin {
            run_rejoin_seed(seed)
        } else if arguments.slow_nodes {
            run_slow_node_seed(seed)
        } else if arguments.backup {
            run_backup_seed(seed)
        } else if arguments.transfers {
            run_transfer_seed(seed)
        } else if arguments.consumers {
            run_consumer_seed(seed)
        } else {
            run_seed(seed)
        };
        let mut totals = totals.lock().expect("no thread panics while it holds the totals");
        totals.seed_count += 1;
        match result {
            Ok(summary) => {
                totals.simulated_time += summary.simulated_time;
                summary.statistics.counts.iter().for_each(|(name, count)| totals.statistics.add_count(name, *count));
            }
            Err(violation) => {
                totals.failure_count += 1;
                println!("seed {seed}: {violation}");
            }
        }
        if totals.seed_count.is_multiple_of(PROGRESS_SEED_COUNT) {
            eprintln!("{} of {} seeds done, {} failed", totals.seed_count, arguments.count, totals.failure_count);
        }
        if totals.failure_count >= arguments.max_failures {
            return;
        }
    }
}
