//! `twinlog demo`.

use twinlog_tools::bench::{BenchOptions, run_on_new_cluster};
use twinlog_tools::local::{ClusterOptions, ClusterSetup};
use twinlog_tools::workload::Workload;

use super::bench::run_until_interrupted;
use super::check::print_checked_result;
use crate::arguments::OutputArguments;

const WORKLOAD: &str = include_str!("../../../../../workloads/demo.toml");

/// Start a small local cluster, run transfers through a rack cut, verify the history and clean up
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let workload = Workload::parse_toml(WORKLOAD)?;
    let (shape, load) = (&workload.cluster, &workload.load);
    eprintln!(
        "Starting {} nodes in two racks and a witness, with {} groups. Clients send {} calls per second.\n\
         Most move money between accounts of any two groups, directly or through a hold. Another client repeats some.\n\
         The rack link will drop: one replica of each group then wins a CAS at the witness and commits alone.\n\
         After the heal the other replica catches up, and every acknowledged record is verified on both copies.\n\
         A trial balance before, during and after the cut must be exactly 0.\n",
        shape.nodes, shape.groups, load.rate
    );
    let cluster_options = ClusterOptions::for_current_binary(shape.clone(), ClusterSetup::default())?;
    let options = BenchOptions { shows_progress: true, ..BenchOptions::default() };
    let report = run_until_interrupted(run_on_new_cluster(&workload, None, &cluster_options, options))?.report;
    print_checked_result(&report, &report.verdict, arguments.output)
}
