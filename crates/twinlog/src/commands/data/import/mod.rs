//! `twinlog import`, and `twinlog append --records-file`.
//!
//! Both parse lines and join them into appends in the same way. `import` checks its whole input before it sends any,
//! and `append` sends the lines of one group as they arrive (`journal/resumable-import.md`).

mod appender;
mod assembly;
mod balances;
mod boundaries;
mod csv_columns;
mod csv_input;
mod csv_rows;
mod fields;
mod input;
mod lines;
mod parsing;
mod plan;
mod progress;
mod records_file;
mod routing;
mod sender;

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, anyhow};
use indicatif::{ProgressBar, ProgressStyle};
use twinlog_client::Client;

use self::assembly::AppendAssembler;
pub use self::assembly::InputOptions;
use self::csv_columns::ColumnArguments;
pub use self::input::InputReader;
use self::plan::{InputTotals, Plan, Planner};
pub use self::records_file::{Resumption, append_records};
use self::routing::{Router, Routing};
use self::sender::{ImportOutcome, send_plan};
use super::record_format::FileFormat;
use super::{CommonArguments, open_input};
use crate::output::{print_json, print_line};

const LINES_PER_PROGRESS_UPDATE: u64 = 4096;

/// Append the records and opening balances of a JSON Lines or CSV file, each to the group of its key
///
/// It checks the whole file before it appends anything. The same records are imported only once, so after an
/// interruption, run the command again.
#[derive(clap::Args)]
pub struct Arguments {
    /// A file from `export`, or one with the fields `key` and `value` or `balance`. `-` is standard input
    file: PathBuf,
    /// The format of the file [default: by its extension, or else by its first line]
    #[arg(long)]
    format: Option<FileFormat>,
    /// Check the file and print what it holds, without appending
    #[arg(long)]
    dry_run: bool,
    /// What selects the group of a record that has both a key and a group [default: what did in the exported log]
    #[arg(long)]
    routing: Option<Routing>,
    /// Any name. With a new one, records that were imported before are appended again
    #[arg(long, value_name = "NAME")]
    run_id: Option<String>,
    /// Ignore `last_in_append`, and so accept an input that has only a part of an append
    #[arg(long)]
    allow_partial_appends: bool,
    /// 2 refuses an acknowledgement with one copy
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=2))]
    min_copies: u32,
    #[command(flatten)]
    common: CommonArguments,
    #[command(flatten)]
    columns: ColumnArguments,
}

#[derive(serde::Serialize)]
struct Summary {
    dry_run: bool,
    group_count: usize,
    #[serde(flatten)]
    totals: InputTotals,
    #[serde(flatten)]
    outcome: ImportOutcome,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let input = open_input(&arguments.file)?;
    arguments.common.run_with_client(async |client| {
        let plan = plan_import(&client, input, &arguments).context("nothing is imported")?;
        let mut outcome = ImportOutcome::default();
        if !arguments.dry_run {
            let result = send_plan(&client, &plan, arguments.min_copies).await;
            outcome = result.map_err(|error| anyhow!("{error:#}\nto continue, run the same command again"))?;
        }
        let group_count = plan.list_groups().count();
        let summary = Summary { dry_run: arguments.dry_run, group_count, totals: plan.totals, outcome };
        summary.print_warnings();
        if arguments.common.output.json { print_json(&summary) } else { print_line(summary.format_text()) }
    })
}

fn plan_import(client: &Client, input: File, arguments: &Arguments) -> anyhow::Result<Plan> {
    let options = InputOptions { required_group: None, allow_partial_appends: arguments.allow_partial_appends };
    let mut assembler = AppendAssembler::new(options);
    let mut router = Router::new(client.get_metadata(), arguments.routing);
    let mut planner = Planner::new(client.get_metadata(), arguments.run_id.as_deref().unwrap_or_default())?;
    let progress =
        ProgressBar::new_spinner().with_style(ProgressStyle::with_template("{spinner} checked {human_pos} lines")?);
    let format = arguments.format.or_else(|| FileFormat::find_by_extension(&arguments.file));
    parsing::parse_input(input, format, arguments.columns.clone(), |line| {
        assembler.push_line(line, |append| {
            let line_number = append[0].end.line_count;
            if line_number.is_multiple_of(LINES_PER_PROGRESS_UPDATE) {
                progress.set_position(line_number);
            }
            router.route_append(append, |group, lines| planner.add_append(group, lines))
        })
    })?;
    assembler.check_end()?;
    progress.finish_and_clear();
    planner.finish_plan()
}

impl Summary {
    fn print_warnings(&self) {
        if self.totals.record_count == 0 {
            eprintln!("warning: the input has no records");
        }
        if let Some(line_number) = self.outcome.first_existing_key_line {
            eprintln!(
                "warning: {} opening balances are not set, because their keys exist; the first is in line {line_number}",
                self.outcome.existing_key_count
            );
        }
    }

    fn format_text(&self) -> String {
        let InputTotals { record_count, opening_balance_count, opening_balance_sum } = self.totals;
        let ImportOutcome { appended_count, already_imported_count, copies, .. } = self.outcome;
        let mut text = format!("{record_count} records for {} groups", self.group_count);
        if opening_balance_count > 0 {
            text += &format!(", with {opening_balance_count} opening balances that sum to {opening_balance_sum}");
        }
        if self.dry_run {
            return text + ": valid, and none appended in a dry run";
        }
        text += &format!(": {appended_count} appended, {already_imported_count} already imported");
        text + &copies.map(|copies| format!(", copies {copies}")).unwrap_or_default()
    }
}
