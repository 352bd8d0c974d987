//! The command line of the audit.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::{Parser, ValueEnum, value_parser};
use futures::{StreamExt, TryStreamExt};
use rand::prelude::*;
use twinlog_audit::check::check_history;
use twinlog_audit::history::History;
use twinlog_audit::run::{LoadOptions, LocalOptions, record_local_run, record_remote_run};
use twinlog_audit::schedule::Scenario;
use twinlog_audit::summary::count_outcomes;

const MAX_PRINTED_VIOLATIONS: usize = 10;

/// Each seed takes about half of these. They make rare paths of a node frequent.
const OPTIONAL_SETTINGS: [&str; 7] = [
    "storage.checkpoint_mb=1",
    "shard.bulk_transfer_threshold_bytes=4096",
    "shard.max_producers_per_group=2",
    "storage.memory_budget_mb=8",
    "shard.maintenance_interval=200ms",
    "shard.leader_return_delay=300ms",
    "shard.max_rejoin_delay=250ms",
];

/// The scenarios for promises that the previous release does not make.
const NEW_SCENARIOS: [Scenario; 4] =
    [Scenario::RelayOutage, Scenario::SlowNode, Scenario::RetryLoop, Scenario::IdleSubscription];

/// Checks twinlog's promises from outside. Exits with 1 on a violation, and with 2 if it could not run
#[derive(Parser)]
enum Command {
    /// For each seed: start a local cluster, run random fault scenarios under load, and check the history
    Local(LocalArguments),
    /// Run load against a cluster whose faults someone else injects, then read everything back and check the history
    Remote(RemoteArguments),
    /// Check a history file again
    Check { history: PathBuf },
}

#[derive(clap::Args)]
struct LoadArguments {
    /// The seed, or the first of --seed-count
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Operations per second, without retries
    #[arg(long, default_value_t = 1500, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// The number of groups that receive load
    #[arg(long, default_value_t = 12, value_parser = value_parser!(u32).range(1..))]
    groups: u32,
    /// How long the cluster may take to recover after the faults
    #[arg(long, default_value_t = 60)]
    recovery_timeout_s: u32,
}

#[derive(clap::Args)]
struct LocalArguments {
    /// The twinlog binary
    #[arg(long, value_name = "FILE")]
    program: PathBuf,
    /// Start with this binary of the previous release, and run the scenarios during a rolling upgrade
    #[arg(long, value_name = "FILE")]
    previous_program: Option<PathBuf>,
    /// Also run transfers, holds and snapshots, on as many groups again
    #[arg(long, conflicts_with = "previous_program")]
    transfers: bool,
    /// The number of consecutive seeds to run
    #[arg(long, default_value_t = 1)]
    seed_count: usize,
    /// The number of scenarios for each seed
    #[arg(long, default_value_t = 10)]
    scenario_count: usize,
    /// Instead of drawing scenarios, divide all of them among the seeds
    #[arg(long, conflicts_with = "scenario_count")]
    every_scenario: bool,
    /// The number of clusters that run at once
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    parallel: u16,
    /// The scenarios to draw from [default: all]
    #[arg(long, value_delimiter = ',')]
    scenarios: Vec<Scenario>,
    /// A node setting. Repeatable
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Holds the clusters. The history, logs and data of a seed with a violation stay in it
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    output_directory: PathBuf,
    #[command(flatten)]
    load: LoadArguments,
}

#[derive(clap::Args)]
struct RemoteArguments {
    /// The client addresses of one or more nodes, which must not use TLS
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    endpoints: Vec<String>,
    /// The duration of the load
    #[arg(long, default_value_t = 60)]
    duration_s: u32,
    /// Nothing else writes during the run. Also trims the groups, which PERMANENTLY DROPS their earlier records
    #[arg(long)]
    exclusive: bool,
    /// Write the history to this file
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    load: LoadArguments,
}

impl LoadArguments {
    fn create_options(&self, seed: u64) -> LoadOptions {
        let recovery_timeout = Duration::from_secs(self.recovery_timeout_s.into());
        LoadOptions { seed, rate: self.rate, group_count: self.groups, recovery_timeout }
    }
}

/// Prints the counts and the violations of `history`, and returns true if there is no violation.
fn report_history(label: &str, history: &History) -> bool {
    let violations = check_history(history);
    let counts: Vec<_> = count_outcomes(history).iter().map(|(name, count)| format!("{name}={count}")).collect();
    println!("{label}: {} violations; {}", violations.len(), counts.join(" "));
    for violation in violations.iter().take(MAX_PRINTED_VIOLATIONS) {
        println!("  {violation}");
    }
    violations.is_empty()
}

fn choose_scenarios(arguments: &LocalArguments, seed: u64, rng: &mut StdRng) -> Vec<Scenario> {
    let mut candidates = arguments.scenarios.clone();
    if candidates.is_empty() {
        let is_supported =
            |scenario: &&Scenario| arguments.previous_program.is_none() || !NEW_SCENARIOS.contains(scenario);
        candidates.extend(Scenario::value_variants().iter().filter(is_supported));
    }
    if !arguments.every_scenario {
        return (0..arguments.scenario_count).map(|_| candidates[rng.random_range(0..candidates.len())]).collect();
    }
    candidates.shuffle(&mut StdRng::seed_from_u64(arguments.load.seed));
    candidates.into_iter().skip((seed - arguments.load.seed) as usize).step_by(arguments.seed_count).collect()
}

async fn run_local_seed(arguments: &LocalArguments, seed: u64) -> anyhow::Result<bool> {
    let mut rng = StdRng::seed_from_u64(seed);
    let optional_settings = OPTIONAL_SETTINGS.into_iter().filter(|_| rng.random()).map(str::to_owned);
    let local = LocalOptions {
        program: arguments.program.clone(),
        settings: optional_settings.chain(arguments.set.iter().cloned()).collect(),
        node_count: 2 * rng.random_range(1..=3),
        scenarios: choose_scenarios(arguments, seed, &mut rng),
        max_hold: Duration::from_millis(1500),
        previous_program: arguments.previous_program.clone(),
        uses_tls: rng.random(),
        has_transfers: arguments.transfers,
    };
    let parent = &arguments.output_directory;
    let directory = tempfile::TempDir::with_prefix_in(format!("twinlog-audit-{seed}-"), parent)
        .with_context(|| format!("cannot create a directory in {parent:?}"))?;
    let history =
        record_local_run(&directory.path().join("cluster"), &local, &arguments.load.create_options(seed)).await?;
    // The check must not delay the faults of the other seeds.
    let check = tokio::task::spawn_blocking(move || {
        let has_passed = report_history(&format!("seed {seed}"), &history);
        if !has_passed {
            let directory = directory.keep();
            history.write_file(&directory.join("history.jsonl"))?;
            println!("  kept {directory:?}");
        }
        Ok(has_passed)
    });
    check.await?
}

async fn run_remote(arguments: &RemoteArguments) -> anyhow::Result<bool> {
    let (duration, options) =
        (Duration::from_secs(arguments.duration_s.into()), arguments.load.create_options(arguments.load.seed));
    let history = record_remote_run(&arguments.endpoints, duration, arguments.exclusive, &options).await?;
    let has_passed = report_history("remote run", &history);
    arguments.history.as_deref().map_or(Ok(()), |path: &Path| history.write_file(path))?;
    Ok(has_passed)
}

async fn run_command(command: Command) -> anyhow::Result<bool> {
    match command {
        Command::Local(arguments) => {
            let seeds = futures::stream::iter(arguments.load.seed..).take(arguments.seed_count);
            let results =
                seeds.map(|seed| run_local_seed(&arguments, seed)).buffer_unordered(arguments.parallel.into());
            Ok(!results.try_collect::<Vec<_>>().await?.contains(&false))
        }
        Command::Remote(arguments) => run_remote(&arguments).await,
        Command::Check { history } => {
            Ok(report_history(&history.display().to_string(), &History::read_file(&history)?))
        }
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> ExitCode {
    // On SIGINT the run is dropped, which stops its local cluster.
    let result = tokio::select! {
        result = run_command(Command::parse()) => result,
        _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
    };
    match result {
        Ok(has_passed) => ExitCode::from(u8::from(!has_passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
