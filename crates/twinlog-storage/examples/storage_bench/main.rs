//! Benchmarks of storage alone, without network and consensus.

mod background;
mod driver;
mod flush;
mod payments;
mod scale;

use std::path::PathBuf;

use clap::Parser;
use hdrhistogram::Histogram;
use twinlog_storage::StorageConfig;

/// The allocator of the `twinlog` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// A directory on the disk to measure. The data is deleted afterwards
    #[arg(long)]
    dir: PathBuf,
    /// Overrides the setting of the same name
    #[arg(long)]
    checkpoint_bytes: Option<u64>,
    /// Overrides the setting of the same name. Small segments give little data the metadata of much data
    #[arg(long)]
    segment_bytes: Option<u64>,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// The CPU time and the bytes of checkpoints and merges, per payment
    Background(background::Arguments),
    /// Append latency under an open-loop load
    Flush(flush::Arguments),
    /// The memory and the reads of payments among very many keys
    Payments(payments::Arguments),
    /// Memory, disk use, restart, reads and catch-up
    Scale(scale::Arguments),
}

fn main() {
    let arguments = Arguments::parse();
    let mut config = StorageConfig::default();
    config.checkpoint_bytes = arguments.checkpoint_bytes.unwrap_or(config.checkpoint_bytes);
    config.segment_bytes = arguments.segment_bytes.unwrap_or(config.segment_bytes);
    match &arguments.benchmark {
        Benchmark::Background(background) => background::run(&arguments.dir, &config, background),
        Benchmark::Flush(flush) => flush::run(&arguments.dir, &config, flush),
        Benchmark::Payments(payments) => payments::run(&arguments.dir, &config, payments),
        Benchmark::Scale(scale) => scale::run(&arguments.dir, &config, scale),
    }
}

/// Returns a histogram of nanoseconds.
fn create_histogram() -> Histogram<u64> {
    Histogram::new(2).expect("2 is a valid precision")
}

fn format_percentiles(histogram: &Histogram<u64>) -> String {
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1e6);
    format!("p50 {p50:.3} p99 {p99:.3} p99.9 {p999:.1} max {max:.1} ms")
}
