//! `twinlog balances`.

use std::ffi::OsString;

use anyhow::{Context, ensure};
use futures::TryStreamExt;
use twinlog_client::{BalancesRequest, TrialBalance};

use super::table::{Cell, TableArguments, create_number_cell};
use super::{CommonArguments, convert_to_bytes};
use crate::output::escape_text;
use crate::time_arguments::TimeZoneArguments;

/// The log since the time is read by one task for each group.
const MAX_THREAD_COUNT: usize = 16;
const COLUMNS: [&str; 9] = ["row", "group", "key", "accounts", "balance", "held", "rejected", "in_transit", "total"];

/// Print every account at a past time, and the trial balance of each ledger
///
/// Later runs print the same, until retention passes that time. The command exits with 1 if the total of a ledger is not 0.
#[derive(clap::Args)]
pub struct Arguments {
    /// Count what precedes this time: 2027-02-01 for the close of January 31, 2027-01-31T18:00, or Unix milliseconds
    #[arg(long, value_name = "TIME")]
    at: String,
    #[command(flatten)]
    time_zone: TimeZoneArguments,
    /// Select the keys that start with these bytes. Can be repeated [default: every ledger]
    #[arg(long = "prefix", value_name = "P")]
    prefixes: Vec<OsString>,
    /// Also print totals for this many levels below each prefix. A level ends with `/`
    #[arg(long, value_name = "DEPTH", default_value_t = 0)]
    totals_by_prefix: u32,
    /// Print only the totals
    #[arg(long)]
    summary: bool,
    #[command(flatten)]
    table: TableArguments,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let request = BalancesRequest {
        time: arguments.time_zone.parse_time_ms("--at", &arguments.at)?,
        prefixes: arguments.prefixes.iter().map(convert_to_bytes).collect(),
        totals_depth: arguments.totals_by_prefix,
        only_totals: arguments.summary,
    };
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_THREAD_COUNT));
    arguments.common.run_with_client_threads(thread_count, async |client| {
        let mut pages = client.open_balances(request).await?;
        let (mut table, mut imbalances) =
            (arguments.table.open_table(arguments.common.output.json, COLUMNS), Vec::new());
        while let Some(page) = pages.try_next().await.context("the output is incomplete")? {
            for account in &page.accounts {
                let sums = [account.held, account.rejected, account.in_transit];
                let total = sums.into_iter().map(i128::from).sum::<i128>() + i128::from(account.balance());
                let [held, rejected, in_transit] = sums.map(create_number_cell);
                let (group, key) = (create_number_cell(account.group), Cell::Text(&account.key));
                let balance = account.balance.map_or(Cell::Empty, create_number_cell);
                table.write_row([
                    "account".into(),
                    group,
                    key,
                    Cell::Empty,
                    balance,
                    held,
                    rejected,
                    in_transit,
                    Cell::Number(total),
                ])?;
            }
            for total in &page.totals {
                let sums = TrialBalance::try_from(total)?;
                let [balance, held, rejected, in_transit, sum] =
                    [sums.balance_sum, sums.held_sum, sums.rejected_sum, sums.in_transit_sum, sums.compute_total()]
                        .map(Cell::Number);
                let (prefix, account_count) = (Cell::Text(&total.prefix), create_number_cell(sums.account_count));
                table.write_row([
                    "total".into(),
                    Cell::Empty,
                    prefix,
                    account_count,
                    balance,
                    held,
                    rejected,
                    in_transit,
                    sum,
                ])?;
                if total.is_ledger && sums.compute_total() != 0 {
                    imbalances.push(format!("the ledger {} has {sums}, expected 0", escape_text(&total.prefix)));
                }
            }
        }
        table.finish_table()?;
        ensure!(imbalances.is_empty(), "{}", imbalances.join("; "));
        Ok(())
    })
}
