//! `twinlog statement`.

use std::ffi::OsString;

use anyhow::{Context, bail};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use twinlog_client::{Error, StatementLine, StatementReply, StatementRequest, open_statement};

use super::record_format::print_warning;
use super::table::{Cell, TableArguments, TableWriter, create_number_cell};
use super::{CommonArguments, convert_to_bytes};
use crate::arguments::UsageError;
use crate::store_arguments::ArchiveArguments;
use crate::time_arguments::TimeZoneArguments;

const COLUMNS: [&str; 10] =
    ["time", "kind", "amount", "held_change", "balance", "reference", "counterparty", "hold", "headers", "offset"];

/// Print the changes of an account, oldest first, between its opening and closing balances
///
/// `amount` is what the account has received or paid, and `held_change` what has moved into its holds. The balances are
/// those of `twinlog balances` at the same times.
#[derive(clap::Args)]
pub struct Arguments {
    /// The account
    key: OsString,
    /// The group [default: the one that the key maps to]
    #[arg(long, value_name = "G")]
    group: Option<u32>,
    /// Start at this time: 2027-01-01, 2027-01-01T08:00, or Unix milliseconds [default: the account's start]
    #[arg(long, value_name = "TIME")]
    from_time: Option<String>,
    /// End before this past time [default: the present]
    #[arg(long, value_name = "TIME")]
    to_time: Option<String>,
    #[command(flatten)]
    time_zone: TimeZoneArguments,
    #[command(flatten)]
    table: TableArguments,
    #[command(flatten)]
    archive: ArchiveArguments,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let parse_time = |flag, text: &Option<String>| {
        text.as_ref().map(|text| arguments.time_zone.parse_time_ms(flag, text)).transpose()
    };
    let from_time = parse_time("--from-time", &arguments.from_time)?.unwrap_or(0);
    let to_time = parse_time("--to-time", &arguments.to_time)?;
    if to_time.is_some_and(|to_time| to_time <= from_time) {
        bail!(UsageError::new(format!("--to-time must be after {}", arguments.time_zone.format_time(from_time))));
    }
    let (group, key) = (arguments.group, convert_to_bytes(&arguments.key));
    let request = StatementRequest { group, key, from_time, to_time: to_time.unwrap_or(0) };
    arguments.common.run_with_client(async |client| {
        let (metadata, log) = (client.get_metadata(), arguments.archive.open_log(client).await?);
        arguments.print_statement(&request, open_statement(&log, &metadata, request.clone()).await?).await
    })
}

impl Arguments {
    /// The closing row is the last, so an output without it is incomplete.
    async fn print_statement(
        &self,
        request: &StatementRequest,
        mut pages: BoxStream<'_, Result<StatementReply, Error>>,
    ) -> anyhow::Result<()> {
        let mut page = pages.try_next().await?.context("the statement has no page")?;
        let (mut table, mut is_absent) = (self.table.open_table(self.common.output.json, COLUMNS), page.was_absent);
        self.write_balance(&mut table, "opening", request.from_time, page.opening_balance)?;
        loop {
            is_absent &= page.lines.is_empty();
            page.lines.iter().try_for_each(|line| self.write_line(&mut table, line))?;
            let Some(next_page) = pages.try_next().await.context("the output is incomplete")? else { break };
            page = next_page;
        }
        self.write_balance(&mut table, "closing", request.to_time, page.closing_balance)?;
        table.finish_table()?;
        if is_absent {
            print_warning(format_args!("group {} had no such account in this time range", page.group));
        }
        Ok(())
    }

    fn write_balance(&self, table: &mut TableWriter<10>, kind: &str, time_ms: u64, balance: i64) -> anyhow::Result<()> {
        let time = if time_ms == 0 { String::new() } else { self.time_zone.format_time(time_ms) };
        let mut cells = [Cell::Empty; COLUMNS.len()];
        (cells[0], cells[1], cells[4]) = (time.as_str().into(), kind.into(), create_number_cell(balance));
        table.write_row(cells)
    }

    fn write_line(&self, table: &mut TableWriter<10>, line: &StatementLine) -> anyhow::Result<()> {
        let headers = line.headers.iter().map(|header| [header.key.as_bytes(), b"=", &header.value].concat());
        table.write_row([
            self.time_zone.format_time(line.time).as_str().into(),
            line.kind().get_short_name().to_lowercase().as_str().into(),
            create_number_cell(line.amount),
            create_number_cell(line.held_change),
            create_number_cell(line.balance),
            Cell::Text(&line.reference),
            Cell::Text(&line.counterparties.join(&b", "[..])),
            Cell::Text(&line.hold_id),
            Cell::Text(&Vec::from_iter(headers).join(&b", "[..])),
            create_number_cell(line.offset),
        ])
    }
}
