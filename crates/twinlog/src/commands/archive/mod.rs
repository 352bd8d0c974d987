//! `twinlog archive`.

mod restore;
mod run;
mod verify;

use std::io::Write;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use twinlog_archive::{ArchiveStore, ArchiveSummary, StoreOptions};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// These threads copy and check pages. Files are encoded and decoded on further ones.
const WORKER_THREAD_COUNT: usize = 4;

/// Copy a log continuously to Parquet files, check them, and restore from them
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Run(run::Arguments),
    Verify(verify::Arguments),
    Restore(restore::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all().build()?;
    match arguments.command {
        Command::Run(arguments) => runtime.block_on(run::run(arguments)),
        Command::Verify(arguments) => runtime.block_on(verify::run(arguments)),
        Command::Restore(arguments) => runtime.block_on(restore::run(arguments)),
    }
}

#[derive(clap::Args)]
struct StoreArguments {
    /// Ask the instance metadata service for S3 credentials if the AWS_ environment variables have none
    #[arg(long)]
    use_instance_credentials: bool,
}

impl StoreArguments {
    fn get_options(&self) -> StoreOptions {
        StoreOptions { uses_instance_credentials: self.use_instance_credentials, creates_directory: false }
    }

    fn open_store(&self, url: &str) -> anyhow::Result<ArchiveStore> {
        ArchiveStore::open(url, self.get_options())
    }
}

/// Returns a callback that prints a line on standard error for each phase, and then at intervals.
fn create_progress_printer() -> impl Fn(&'static str, u64, u64) + Sync {
    let last_line: Mutex<Option<(&str, Instant)>> = Mutex::default();
    let start_time = Instant::now();
    move |phase, finished_count, file_count| {
        let mut last_line = last_line.lock().expect("printing does not panic");
        if last_line.is_none_or(|(last_phase, time)| last_phase != phase || time.elapsed() >= PROGRESS_INTERVAL) {
            *last_line = Some((phase, Instant::now()));
            print_notice(&format!(
                "{phase}: {finished_count} of {file_count} files after {:.1} s",
                start_time.elapsed().as_secs_f64()
            ));
        }
    }
}

fn print_warnings(summary: &ArchiveSummary) {
    summary.warnings.iter().for_each(|warning| print_notice(&format!("warning: {warning}")));
}

fn print_notice(text: &str) {
    let _closed_stderr_stops_nothing = writeln!(std::io::stderr(), "{text}");
}

fn describe_coverage(summary: &ArchiveSummary) -> String {
    summary.complete_until.as_ref().map_or("incomplete".to_owned(), |time| format!("complete until {time}"))
}
