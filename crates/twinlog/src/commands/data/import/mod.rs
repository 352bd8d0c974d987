//! `twinlog append --records-file`: appends JSON Lines in batches, and continues an interrupted run.

mod appender;
mod boundaries;
mod destination;
mod division;
mod input;
mod lines;
mod open_amounts;
mod progress;

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use signal_hook::consts::{SIGINT, SIGTERM};
use tokio::sync::mpsc;
use twinlog_client::{AppendRequest, Client};
use twinlog_net::listen_for_termination;

use self::appender::{AppendedRecords, BatchAppender, LogEnd, get_log_end};
pub use self::destination::Destination;
pub use self::division::divide_input;
use self::input::Batch;
pub use self::input::list_scan_ends;
pub use self::input::{InputOptions, InputReader};
use self::lines::InputPosition;
use self::open_amounts::OpenAmountsError;
pub use self::open_amounts::check_open_amounts;
use self::progress::{InputIdentity, Progress, ProgressDirectory, ProgressFile};
use crate::output::{print_json, print_line};

/// The groups of a divided input that append at a time.
const CONCURRENT_GROUP_COUNT: usize = 16;

/// What a run does about an interrupted run that had the same group, and the same path or first record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Resumption {
    /// Continues it.
    Automatic,
    /// Continues it, and fails if there is none.
    Required,
    /// Only mentions it. A pipe can deliver new records that equal earlier ones, and skipping those would lose them.
    Offered,
    /// Ignores it, as later runs of the same path then do.
    Discarded,
}

/// The result of a complete run.
#[derive(Default, serde::Serialize)]
struct ImportSummary {
    group: u32,
    #[serde(flatten)]
    appended: AppendedRecords,
    /// The lines that earlier runs are known to have appended.
    skipped_line_count: u64,
}

impl ImportSummary {
    fn print(&self, is_json: bool) -> anyhow::Result<()> {
        if is_json {
            return print_json(self);
        }
        let AppendedRecords { record_count, first_offset, copies } = self.appended;
        let location =
            first_offset.zip(copies).map(|(offset, copies)| format!(" from offset {offset}, copies {copies}"));
        print_line(format_args!("group {}, {record_count} records{}", self.group, location.unwrap_or_default()))
    }
}

/// Appends the records of `reader` with the other fields of `template`, and prints a summary. An error says how many
/// lines are appended.
pub async fn append_records(
    client: Client,
    reader: InputReader,
    template: AppendRequest,
    resumption: Resumption,
    is_json: bool,
) -> anyhow::Result<()> {
    let run = append_lines(client, reader, template, resumption, &create_progress_bar()?).await?;
    finish_runs(vec![run], is_json)
}

/// Like [`append_records`] for each group of a divided input. No group forgets its progress before all have ended, so
/// that a repeated command appends no line twice.
pub async fn append_to_groups(
    client: &Client,
    inputs: Vec<(u32, File)>,
    create_reader: impl Fn(u32, File) -> anyhow::Result<InputReader>,
    template: AppendRequest,
    resumption: Resumption,
    is_json: bool,
) -> anyhow::Result<()> {
    let progress_bar = create_progress_bar()?;
    let append_group = async |(group, input)| {
        let template = AppendRequest { group: Some(group), ..template.clone() };
        let result =
            append_lines(client.clone(), create_reader(group, input)?, template, resumption, &progress_bar).await;
        result.map_err(|error| {
            anyhow::anyhow!(
                "among the lines for group {group}: {error:#}\nother groups may have some of their lines, and the same \
                 command without --restart skips those"
            )
        })
    };
    let runs = stream::iter(inputs).map(append_group).buffered(CONCURRENT_GROUP_COUNT).try_collect().await?;
    finish_runs(runs, is_json)
}

/// A run that has appended every line, and still has its progress file.
struct CompleteRun {
    summary: ImportSummary,
    delete_progress: Box<dyn FnOnce() -> anyhow::Result<()>>,
}

/// If a summary cannot be printed, the progress files stay, so that a repeated command appends nothing.
fn finish_runs(runs: Vec<CompleteRun>, is_json: bool) -> anyhow::Result<()> {
    let result = runs.iter().try_for_each(|run| run.summary.print(is_json));
    result.and_then(|()| runs.into_iter().try_for_each(|run| (run.delete_progress)())).context("every line is appended")
}

fn create_progress_bar() -> anyhow::Result<ProgressBar> {
    Ok(ProgressBar::new_spinner().with_style(ProgressStyle::with_template("{spinner} {human_pos} records, {per_sec}")?))
}

async fn append_lines(
    client: Client,
    mut reader: InputReader,
    template: AppendRequest,
    resumption: Resumption,
    progress_bar: &ProgressBar,
) -> anyhow::Result<CompleteRun> {
    let group = template.group.unwrap_or_default();
    let Some(first_line) = reader.hash_next_line()? else {
        ensure!(resumption != Resumption::Required, "--resume: the input is empty");
        let summary = ImportSummary { group, ..ImportSummary::default() };
        return Ok(CompleteRun { summary, delete_progress: Box::new(|| Ok(())) });
    };
    let &InputOptions { is_regular_file, path_hash, .. } = reader.get_options();
    let identity = InputIdentity {
        cluster_id: client.get_metadata().cluster_id,
        group,
        first_line_hash: first_line.text_hash,
        first_record_hash: first_line.record_hash,
        path_hash,
    };
    let log_end = get_log_end(&client, group).await.context("this run has appended no line")?;
    let generation = if template.generation == 0 { log_end.generation } else { template.generation };
    let directory = ProgressDirectory::open()?;
    let (mut file, progress) = open_run(&directory, identity, LogEnd { generation, ..log_end }, resumption)?;
    let other_prefixes = directory.list_interrupted(identity)?.into_iter().map(|progress| progress.get_sent_end());
    let mut other_prefixes: Vec<_> = other_prefixes.map(|prefix| (prefix, reader.watch_prefix(prefix))).collect();
    let directory_path = directory.get_path().to_owned();
    drop(directory);
    let pending_batch = skip_appended_lines(&mut reader, &file, &progress)?;
    if file.is_ended() {
        ensure!(
            reader.hash_next_line()?.is_some(),
            "--resume: no run of this input is interrupted, and an earlier one has appended all its lines"
        );
        file.move_file(&directory_path)?;
    }
    let skipped_line_count = progress.appended.line_count;

    let mut appender = BatchAppender::new(client, template, file, progress);
    if let Err(error) = append_batches(&mut appender, pending_batch, reader, progress_bar).await {
        return Err(suspend_run(appender, resumption, error));
    }
    let summary = ImportSummary { group, appended: appender.get_appended_records(), skipped_line_count };
    other_prefixes.retain(|(_, is_matched)| is_matched.load(Ordering::Relaxed));
    let repeated_prefixes: Vec<_> = other_prefixes.iter().map(|(prefix, _)| *prefix).collect();
    let delete_progress = move || {
        let directory = ProgressDirectory::open()?;
        directory.delete_superseded(identity, &repeated_prefixes)?;
        // Other pipes repeat their lines on purpose, and `--resume` must not take this run for a later one.
        appender.finish_run(!is_regular_file && first_line.is_exported)
    };
    Ok(CompleteRun { summary, delete_progress: Box::new(delete_progress) })
}

/// Returns the progress of the run to continue, or that of a new run which starts at `log_end`.
fn open_run(
    directory: &ProgressDirectory,
    identity: InputIdentity,
    log_end: LogEnd,
    resumption: Resumption,
) -> anyhow::Result<(ProgressFile, Progress)> {
    match resumption {
        Resumption::Automatic => {
            if let Some(run) = directory.find_interrupted(identity)? {
                return Ok(run);
            }
        }
        Resumption::Required => {
            let run = match directory.find_interrupted(identity)? {
                None => directory.find_ended(identity)?,
                run => run,
            };
            return run.with_context(|| {
                let path = directory.get_path().display();
                format!("--resume: {path} has no interrupted run with this first line in group {}", identity.group)
            });
        }
        Resumption::Offered => {
            if let Some(progress) = directory.list_interrupted(identity)?.pop() {
                eprintln!(
                    "warning: an interrupted run with the same first line has appended {} lines; without --resume, \
                     this run starts at line 1",
                    progress.appended.line_count
                );
            }
        }
        Resumption::Discarded => directory.discard_interrupted(identity)?,
    }
    let progress = Progress {
        generation: log_end.generation,
        appended: InputPosition::default(),
        min_next_offset: log_end.offset,
        pending: None,
        ignored_by: Vec::new(),
    };
    Ok((directory.create_file(identity)?, progress))
}

/// Moves `reader` past the lines that earlier runs have sent, and returns the batch whose outcome is unknown.
fn skip_appended_lines(
    reader: &mut InputReader,
    file: &ProgressFile,
    progress: &Progress,
) -> anyhow::Result<Option<Batch>> {
    let describe_mismatch = || {
        format!(
            "an interrupted run {}, but this input differs in those lines: restore them, or pass --restart to append \
             every line of this input; the progress file of that run is {}",
            describe_progress(progress),
            file.get_path().display()
        )
    };
    ensure!(reader.skip_lines(progress.appended)?, describe_mismatch());
    let pending_batch = match &progress.pending {
        Some(pending) => Some(reader.reread_batch(pending.end)?.with_context(describe_mismatch)?),
        None => None,
    };
    if progress.appended.line_count > 0 || pending_batch.is_some() {
        eprintln!("continuing an interrupted run after line {}", progress.appended.line_count);
    }
    Ok(pending_batch)
}

/// Appends `pending_batch` and the rest of `reader`. SIGINT and SIGTERM stop it between two batches.
async fn append_batches(
    appender: &mut BatchAppender,
    pending_batch: Option<Batch>,
    mut reader: InputReader,
    progress_bar: &ProgressBar,
) -> anyhow::Result<()> {
    let mut termination = std::pin::pin!(listen_for_termination()?);
    // A signal to a pipeline also ends the input, which the reader can see before `termination` completes.
    let is_signalled = Arc::<AtomicBool>::default();
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, is_signalled.clone())?;
    }
    // A thread parses the next batch meanwhile. It may block on a pipe, so nothing waits for its end.
    let (sender, mut receiver) = mpsc::channel(1);
    std::thread::spawn(move || {
        let mut result = pending_batch.map_or_else(|| reader.read_batch(), |batch| Ok(Some(batch)));
        while matches!(result, Ok(Some(_))) && !sender.is_closed() {
            let _closed = sender.blocking_send(result);
            result = reader.read_batch();
        }
        let _closed = sender.blocking_send(result);
    });
    loop {
        let result = tokio::select! {
            biased;
            () = &mut termination => bail!("interrupted by a signal"),
            result = receiver.recv() => result.context("the thread that reads the records has failed")?,
        };
        let Some(batch) = result? else {
            appender.check_generation().await?;
            appender.check_earlier_copies().await?;
            ensure!(!is_signalled.load(Ordering::SeqCst), "interrupted by a signal");
            return Ok(());
        };
        let first_line_number = appender.get_progress().appended.line_count + 1;
        let describe_lines = || format!("lines {first_line_number} to {}", batch.end.line_count);
        appender.append_batch(&batch).await.with_context(describe_lines)?;
        progress_bar.inc(batch.records.len() as u64);
    }
}

/// Saves the progress, and returns `error` with the position at which the run has stopped.
fn suspend_run(appender: BatchAppender, resumption: Resumption, error: anyhow::Error) -> anyhow::Error {
    let position = describe_progress(appender.get_progress());
    let advice = match (appender.suspend_run(), resumption) {
        (Ok(false), _) => String::new(),
        (Ok(true), _) if error.is::<OpenAmountsError>() => String::new(),
        (Ok(true), Resumption::Automatic | Resumption::Required) => "\nto continue, run the same command again".into(),
        (Ok(true), _) => "\nto continue, run the command again with the same input and --resume".into(),
        (Err(save_error), _) => format!("\n{save_error:#}"),
    };
    anyhow::anyhow!("{position}: {error:#}{advice}")
}

fn describe_progress(progress: &Progress) -> String {
    let pending = progress.pending.as_ref().map(|pending| format!(", and maybe up to line {}", pending.end.line_count));
    format!("stopped after appending the first {} lines{}", progress.appended.line_count, pending.unwrap_or_default())
}
