//! `twinlog bench`.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use twinlog_net::{listen_for_termination, raise_open_file_limit};
use twinlog_tools::bench::{BenchOptions, BenchOutcome, ConsumerKind, Target, run_benchmark, run_on_new_cluster};
use twinlog_tools::fleet::{LoadPlacement, join_fleet, join_parent};
use twinlog_tools::floor::measure_local_floor;
use twinlog_tools::floor_relay::DEFAULT_FLUSH_THREADS;
use twinlog_tools::load_processes::LoadProgram;
use twinlog_tools::local::{ClusterOptions, ClusterSetup};
use twinlog_tools::workload::{Workload, WorkloadArguments};

use super::check::print_checked_result;
use crate::arguments::{ClusterArguments, OutputArguments};

/// From this share of missed calls on, a p99 is the timeout and not a latency.
const WARNING_MISS_PERCENT: f64 = 1.0;
const FAILURE_MISS_PERCENT: f64 = 90.0;

/// Run the load and the faults of a workload file, verify the history and report the figures
///
/// Without --endpoints, the workload's cluster is started in --dir or in a temporary directory, and stopped at
/// the end. A cluster that already runs in --dir is used and left running.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write the report as an HTML page with charts
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Write the history, for `twinlog check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Send calls straight to both replicas at all times, not only during the workload's faults
    #[arg(long)]
    always_direct: bool,
    /// Also follow all groups with one consumer, verify its records and report their latency
    #[arg(long, value_name = "KIND")]
    consumer: Option<ConsumerKind>,
    /// Afterwards, measure the bare relay at the same rate on this machine
    #[arg(long, conflicts_with = "endpoints")]
    floor: bool,
    /// Run `twinlog backup run --to URL` beside the load, and report its lag. A cluster that stays keeps its holding cursor
    #[arg(long, value_name = "URL")]
    backup_to: Option<String>,
    /// Show no progress
    #[arg(long)]
    quiet: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    setup: ClusterSetup,
    #[command(flatten)]
    placement: LoadPlacement,
    /// Offer a share of the load of the `bench` or `floor run` that listens at this address
    #[arg(long, value_name = "HOST:PORT", conflicts_with_all = ["workload", "report", "html", "history", "listen"])]
    join: Option<String>,
    /// Offer a share of the load of the `bench` that has started this process
    #[arg(long, hide = true, conflicts_with_all = ["workload", "join"])]
    join_parent: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.join_parent {
        return run_until_interrupted(join_parent(arguments.cluster.create_network()?)).map(drop);
    }
    if let Some(address) = &arguments.join {
        let call_count = run_until_interrupted(join_fleet(address, arguments.cluster.create_network()?))?;
        eprintln!("Sent the history of {call_count} calls to {address}, which checks it and reports.");
        return Ok(());
    }
    let workload = arguments.workload.load_workload()?;
    // A path that cannot be written must fail before the run, not after it.
    for path in [&arguments.report, &arguments.html, &arguments.history].into_iter().flatten() {
        File::options().create(true).append(true).open(path).with_context(|| describe_write_error(path))?;
    }
    let BenchOutcome { mut report, history } = run_until_interrupted(run_workload(&arguments, &workload))?;
    if arguments.floor {
        let (program, directory) = (std::env::current_exe()?, arguments.cluster.dir.as_deref());
        report.floor =
            Some(run_until_interrupted(measure_local_floor(&workload, &program, directory, DEFAULT_FLUSH_THREADS))?);
    }
    if let Some(path) = &arguments.html {
        std::fs::write(path, report.render_html()?).with_context(|| describe_write_error(path))?;
    }
    if let Some(path) = &arguments.report {
        std::fs::write(path, serde_json::to_vec_pretty(&report)?).with_context(|| describe_write_error(path))?;
    }
    arguments.history.iter().try_for_each(|path| history.write_file(path))?;
    let result = print_checked_result(&report, &report.verdict, arguments.output);
    let miss_percent = report.get_miss_percent();
    if miss_percent >= WARNING_MISS_PERCENT {
        eprintln!("warning: {miss_percent:.1}% of the calls failed or timed out: {:?}", report.errors);
    }
    if miss_percent >= FAILURE_MISS_PERCENT && report.verdict.violation_count == 0 {
        bail!("nearly every call has failed, so the run has verified almost nothing");
    }
    result
}

fn describe_write_error(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

async fn run_workload(arguments: &Arguments, workload: &Workload) -> anyhow::Result<BenchOutcome> {
    let mut options = BenchOptions {
        shows_progress: !arguments.quiet,
        backup_url: arguments.backup_to.clone(),
        is_always_direct: arguments.always_direct,
        consumer: arguments.consumer,
        placement: arguments.placement.clone(),
    };
    let cluster = &arguments.cluster;
    if cluster.dir.is_some() || cluster.endpoints.is_empty() {
        let cluster_options = ClusterOptions::for_current_binary(workload.cluster.clone(), arguments.setup.clone())?;
        return run_on_new_cluster(workload, cluster.dir.as_deref(), &cluster_options, options).await;
    }
    if !workload.faults.is_empty() {
        eprintln!("note: with --endpoints no fault is injected; the report assumes that you inject them on time");
    }
    let witness_config = arguments.setup.build_witness_config()?;
    let target = Target::for_endpoints(cluster.resolve_endpoints()?, cluster.create_network()?, witness_config);
    options.placement.program = Some(LoadProgram { path: std::env::current_exe()?, tls: cluster.tls.clone() });
    run_benchmark(workload, &target, options).await
}

/// Runs `future` on a multi-threaded runtime. SIGINT or SIGTERM drops it, which stops the cluster that it owns.
pub fn run_until_interrupted<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    raise_open_file_limit();
    tokio::runtime::Runtime::new()?.block_on(async {
        let termination = listen_for_termination()?;
        tokio::select! {
            biased;
            result = future => result,
            () = termination => bail!("interrupted by a signal"),
        }
    })
}
