//! `twinlog transfer-file`. It keeps no state on this machine: a second run repeats every row, and gets its first result.

mod batch;
mod checks;
mod fields;
mod input;
mod problems;
mod sender;

use std::io::Read;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use twinlog_client::{Client, CreditState, ErrorCode};

use self::batch::BatchRecord;
use self::input::{FormatArguments, Row, TransferFile};
use self::sender::{RowOptions, RowResult, RowSender};
use super::CommonArguments;
use super::append::open_input;
use super::record_format::print_warning;
use super::table::{Cell, TableArguments, create_number_cell};
use crate::arguments::UsageError;
use crate::output::print_line;

/// Leaves half of an idempotency key to the ID of a row.
const MAX_BATCH_ID_BYTES: usize = 63;
/// A client works on one thread at a time.
const CLIENT_COUNT: usize = 4;
/// Fewer rows take less time than the connections of a further client.
const MIN_ROWS_PER_CLIENT: usize = 10_000;
const COLUMNS: [&str; 6] = ["line", "id", "from", "to", "amount", "result"];

/// Pay each row of a CSV file exactly once, and print its result
///
/// The file has the columns id, from, to and amount, and may have value_date, description, from_group and to_group. If
/// any row is invalid or would fail, none is paid, and the exit status is 2. After an interruption, run the same command
/// again. The status is 1 unless every row is paid.
#[derive(clap::Args)]
pub struct Arguments {
    /// The file, or `-` for standard input
    file: PathBuf,
    /// Names these rows. The idempotency key of each is BATCH_ID:ID
    #[arg(long, value_parser = parse_batch_id)]
    batch_id: String,
    /// Only check the file and its accounts
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    options: RowOptions,
    /// 2 refuses an acknowledgement with one copy
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=2))]
    min_copies: u32,
    #[command(flatten)]
    table: TableArguments,
    #[command(flatten)]
    common: CommonArguments,
}

fn parse_batch_id(text: &str) -> anyhow::Result<String> {
    ensure!((1..=MAX_BATCH_ID_BYTES).contains(&text.len()), "expected 1 to {MAX_BATCH_ID_BYTES} bytes");
    // The row `b:1` of the batch `a` would share its idempotency key with the row `1` of the batch `a:b`.
    ensure!(!text.contains(':'), "expected no colon");
    Ok(text.into())
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut bytes = Vec::new();
    open_input(&arguments.file)?
        .read_to_end(&mut bytes)
        .with_context(|| format!("cannot read {}", arguments.file.display()))?;
    arguments.common.run_with_client_threads(CLIENT_COUNT, async |client| {
        let file = input::parse_file(&bytes, &arguments.format, &arguments.batch_id, &client.get_metadata());
        drop(bytes);
        let file = file.map_err(create_usage_error)?;
        let batch = BatchRecord::new(&arguments.batch_id, &file, arguments.options);
        // The rows of an earlier run have changed the balances.
        let mut has_started = batch.check_earlier_run(&client).await?;
        let rules = read_readable_rules(&client, &file).await?;
        let dependent_rows = match &rules {
            Some(rules) => checks::find_dependent_rows(&file, rules, arguments.options),
            None => vec![true; file.rows.len()],
        };
        if let Some(rules) = rules.filter(|_| !has_started)
            && let Err(error) = checks::check_rows(&file, rules, arguments.options)
        {
            // A concurrent run may have started meanwhile.
            has_started = batch.check_earlier_run(&client).await?;
            ensure!(has_started, create_usage_error(error));
        }
        if arguments.dry_run {
            return arguments.print_plan(&batch, has_started);
        }
        if !has_started {
            batch.start_batch(&client, arguments.min_copies).await?;
        }
        batch.wait_for_second_copy(&client).await?;
        arguments.pay_rows(&client, &file, dependent_rows).await
    })
}

/// Returns `None` without the grant to read the accounts, which a payer need not have for its payees.
async fn read_readable_rules(
    client: &Client,
    file: &TransferFile,
) -> anyhow::Result<Option<Vec<checks::AccountRules>>> {
    match checks::read_rules(client, &file.accounts).await {
        Err(error) if error.code() == ErrorCode::PermissionDenied => {
            print_warning(format_args!("the accounts are not checked beforehand: {}", error.message));
            Ok(None)
        }
        result => result.map(Some).context("this run has paid no row: cannot read the accounts"),
    }
}

fn create_usage_error(error: anyhow::Error) -> UsageError {
    UsageError::new(format!("this run has paid no row: {error:#}"))
}

#[derive(Default)]
struct ResultCounts {
    applied: usize,
    pending: usize,
    rejected: usize,
    declined: usize,
    repeated: usize,
}

impl ResultCounts {
    /// Returns the name of `result`.
    fn count_result(&mut self, result: RowResult) -> &'static str {
        self.repeated += usize::from(result.is_repeat);
        let (count, name) = match result.outcome {
            Ok(CreditState::Applied) => (&mut self.applied, "APPLIED"),
            Ok(CreditState::Pending) => (&mut self.pending, "PENDING"),
            Ok(CreditState::Rejected) => (&mut self.rejected, "REJECTED"),
            Err(code) => (&mut self.declined, code.get_short_name()),
        };
        *count += 1;
        name
    }
}

impl Arguments {
    fn print_plan(&self, batch: &BatchRecord, has_started: bool) -> anyhow::Result<()> {
        let rows = batch.describe_rows().to_string();
        if self.common.output.json {
            return print_line(serde_json::json!({ "rows": rows, "has_started": has_started }));
        }
        print_line(format_args!("{rows}: {}", if has_started { "an earlier run has started them" } else { "valid" }))
    }

    async fn pay_rows(&self, client: &Client, file: &TransferFile, dependent_rows: Vec<bool>) -> anyhow::Result<()> {
        let (mut table, mut counts) =
            (self.table.open_table(self.common.output.json, COLUMNS), ResultCounts::default());
        // Result lines on the same terminal would break the bar.
        let is_terminal = std::io::IsTerminal::is_terminal(&std::io::stdout());
        let progress_bar = if is_terminal { ProgressBar::hidden() } else { ProgressBar::new(file.rows.len() as u64) };
        let report_result = |row: &Row, result| {
            progress_bar.inc(1);
            let [payer, payee] = [row.payer, row.payee].map(|index| Cell::Text(&file.accounts[index].key));
            let (id, amount) =
                (Cell::Text(&row.idempotency_key[self.batch_id.len() + 1..]), create_number_cell(row.amount));
            table.write_row([
                create_number_cell(row.line_number),
                id,
                payer,
                payee,
                amount,
                counts.count_result(result).into(),
            ])
        };
        let mut clients = vec![client.clone()];
        for _ in 1..CLIENT_COUNT.min(file.rows.len() / MIN_ROWS_PER_CLIENT) {
            clients.push(self.common.cluster.connect_client(self.common.timeout).await?);
        }
        let sender =
            RowSender { clients: &clients, file, dependent_rows, options: self.options, min_copies: self.min_copies };
        let result = sender.send_rows(report_result).await.and(table.finish_table());
        progress_bar.finish_and_clear();
        result.context("some rows may be paid; to continue, run the same command again")?;
        let ResultCounts { applied, pending, rejected, declined, repeated } = counts;
        let summary = format!(
            "{applied} rows applied, {pending} pending, {rejected} rejected, {declined} declined; {repeated} of them by an earlier attempt"
        );
        ensure!(applied == file.rows.len(), "{summary}");
        eprintln!("{summary}");
        Ok(())
    }
}
