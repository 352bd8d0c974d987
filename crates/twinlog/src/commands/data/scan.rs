//! `twinlog scan`.

use std::ffi::OsString;
use std::io::{self, Write};

use anyhow::Context;
use bytes::Bytes;
use futures::{StreamExt, stream};
use serde_json::json;
use twinlog_client::{Client, Record, RecordFilter, ReplyHeader, ScanReply, ScanRequest, SystemRow, TrialBalance};

use super::page_spool::PageSpool;
use super::record_format::{RecordSource, ScanSummary, print_warning, write_json_line, write_text_line};
use super::scan_reader::ScanReader;
use super::transfer_format::{convert_row_to_json, describe_row};
use super::{CONCURRENT_GROUP_COUNT, CommonArguments, convert_to_bytes, is_out_of_range, select_groups};
use crate::output::{convert_incomplete_output_error, open_buffered_stdout, sync_stdout};

/// A scan starts again if a trim drops records that were appended while it ran.
const MAX_ATTEMPT_COUNT: usize = 5;

/// Print the latest record of every key that is not deleted, also below the trim point
///
/// The records of a group are its exact state at one offset, and are followed by a line with that offset.
#[derive(clap::Args)]
pub struct Arguments {
    /// The group [default: every group]
    #[arg(long, value_name = "G")]
    group: Option<u32>,
    /// Print all groups at one logical time, with their holds and credits in transit, and then the trial balance
    #[arg(long, conflicts_with_all = ["group", "allow_lost_keys"])]
    all: bool,
    /// With --all, print only the trial balance
    #[arg(long, requires = "all", conflicts_with = "group")]
    summary: bool,
    /// Print only the keys that start with these bytes
    #[arg(long, value_name = "P")]
    prefix: Option<OsString>,
    /// Leave out the keys whose latest record damage has destroyed, instead of failing
    #[arg(long)]
    allow_lost_keys: bool,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let prefix = arguments.prefix.as_ref().map(convert_to_bytes).unwrap_or_default();
    arguments.common.run_with_client(async |client| {
        let group_count = client.get_metadata().groups.len();
        let mut printer = Printer {
            client: &client,
            group_count,
            writer: open_buffered_stdout(),
            is_json: arguments.common.output.json,
        };
        if arguments.all {
            printer.print_snapshot(prefix, arguments.summary).await?;
        } else {
            let selection =
                ScanRequest { prefix, allow_lost_keys: arguments.allow_lost_keys, ..ScanRequest::default() };
            printer.print_groups(select_groups(&client, arguments.group), selection).await?;
        }
        printer.writer.flush().and_then(|()| sync_stdout()).map_err(convert_incomplete_output_error)
    })
}

async fn scan_with_retries<T>(attempt: impl AsyncFn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let mut attempt_count = 1;
    loop {
        match attempt().await {
            Err(error) if is_out_of_range(&error) && attempt_count < MAX_ATTEMPT_COUNT => attempt_count += 1,
            result => return result,
        }
    }
}

/// Returns the records of a scan, the filter for them, and the rest of its last page.
async fn collect_pages(
    client: &Client,
    selection: ScanRequest,
) -> anyhow::Result<(PageSpool, RecordFilter, ScanReply)> {
    let (mut pages, mut filter, mut last_page) = (PageSpool::new(), RecordFilter::default(), ScanReply::default());
    let (group, mut reader) = (selection.group, ScanReader::start(client.clone(), selection));
    while let Some(mut page) = reader.read_page().await? {
        filter.observe_page(&page);
        pages.write_page(group, std::mem::take(&mut page.records))?;
        last_page = page;
    }
    Ok((pages, filter, last_page))
}

struct Printer<'a, W> {
    client: &'a Client,
    group_count: usize,
    writer: W,
    is_json: bool,
}

impl<W: Write> Printer<'_, W> {
    /// Prints each of `groups` at a point in time of its own.
    async fn print_groups(&mut self, groups: Vec<u32>, selection: ScanRequest) -> anyhow::Result<()> {
        let client = self.client;
        let scan_group = async |group: u32| {
            let result =
                scan_with_retries(async || collect_pages(client, ScanRequest { group, ..selection.clone() }).await)
                    .await;
            result.with_context(|| format!("the output is incomplete: cannot scan group {group}"))
        };
        let mut scans = stream::iter(groups).map(scan_group).buffered(CONCURRENT_GROUP_COUNT);
        while let Some(scan) = scans.next().await {
            let (mut pages, filter, ScanReply { header, end_offset, two_copy_offset, .. }) = scan?;
            let ReplyHeader { group, generation, .. } = header.unwrap_or_default();
            let mut summary = ScanSummary { group, generation, end_offset, two_copy_offset, key_count: 0 };
            for page in pages.take_pages(group) {
                page?
                    .iter()
                    .filter(|record| filter.is_live(record))
                    .try_for_each(|record| self.print_record(&mut summary, record))?;
            }
            self.print_summary(&summary)?;
        }
        Ok(())
    }

    /// Prints all groups at one logical time.
    async fn print_snapshot(&mut self, prefix: Bytes, is_summary: bool) -> anyhow::Result<()> {
        let read_snapshot = async || {
            let mut pages = PageSpool::new();
            let write_page = |group, records| pages.write_page(group, records);
            let snapshot = if is_summary {
                self.client.visit_balance_snapshot(prefix.clone(), write_page).await?
            } else {
                self.client.visit_snapshot(prefix.clone(), write_page).await?
            };
            Ok((snapshot, pages))
        };
        let (snapshot, mut pages) = scan_with_retries(read_snapshot).await.context("cannot read the snapshot")?;
        let mut trial_balance = TrialBalance::default();
        for (group, state) in (0..).zip(snapshot.groups) {
            let (generation, end_offset, two_copy_offset) = (state.generation, state.end_offset, state.two_copy_offset);
            let mut summary = ScanSummary { group, generation, end_offset, two_copy_offset, key_count: 0 };
            trial_balance.add_holds_and_credits(&state);
            for page in pages.take_pages(group) {
                for record in page?.iter().filter(|record| state.records.is_live(record)) {
                    trial_balance.add_record(record);
                    if !is_summary {
                        self.print_record(&mut summary, record)?;
                    }
                }
            }
            if !is_summary {
                let credits = state.credits_in_transit.into_iter().map(SystemRow::Outbox);
                state
                    .holds
                    .into_iter()
                    .map(SystemRow::Hold)
                    .chain(credits)
                    .try_for_each(|row| self.print_row(group, &row))?;
                self.print_summary(&summary)?;
            }
        }
        if trial_balance.compute_total() != 0 {
            print_warning(format_args!(
                "the total is not 0. It counts every key whose value is an integer, and only transfers keep it: select their accounts with --prefix. After a forced recovery, run `twinlog credits repair`"
            ));
        }
        self.print_trial_balance(snapshot.logical_time, trial_balance).map_err(convert_incomplete_output_error)
    }

    fn print_record(&mut self, summary: &mut ScanSummary, record: &Record) -> anyhow::Result<()> {
        let ScanSummary { group, generation, .. } = *summary;
        summary.key_count += 1;
        let result = if self.is_json {
            let header = ReplyHeader { group, generation, ..ReplyHeader::default() };
            write_json_line(&mut self.writer, &RecordSource { header, group_count: self.group_count }, record)
        } else {
            write!(self.writer, "{group}\t").and_then(|()| write_text_line(&mut self.writer, record))
        };
        result.map_err(convert_incomplete_output_error)
    }

    fn print_row(&mut self, group: u32, row: &SystemRow) -> anyhow::Result<()> {
        let result = if self.is_json {
            writeln!(self.writer, "{}", json!({ "group": group, "system": convert_row_to_json(Some(row)) }))
        } else {
            writeln!(self.writer, "{group}\t\t\t({})", describe_row(Some(row)))
        };
        result.map_err(convert_incomplete_output_error)
    }

    fn print_summary(&mut self, summary: &ScanSummary) -> anyhow::Result<()> {
        let ScanSummary { group, generation, end_offset, key_count, .. } = summary;
        let line = if self.is_json {
            serde_json::to_string(summary)?
        } else {
            format!("group {group}: {key_count} keys, generation {generation}, end offset {end_offset}")
        };
        writeln!(self.writer, "{line}").map_err(convert_incomplete_output_error)
    }

    fn print_trial_balance(&mut self, logical_time: u64, trial_balance: TrialBalance) -> io::Result<()> {
        if !self.is_json {
            return writeln!(self.writer, "trial balance at logical time {logical_time}: {trial_balance}");
        }
        let TrialBalance { account_count, balance_sum, held_sum, rejected_sum, in_transit_sum } = trial_balance;
        let total = trial_balance.compute_total();
        write!(self.writer, r#"{{"logical_time":{logical_time},"account_count":{account_count},"#)?;
        write!(self.writer, r#""balance_sum":{balance_sum},"held_sum":{held_sum},"rejected_sum":{rejected_sum},"#)?;
        writeln!(self.writer, r#""in_transit_sum":{in_transit_sum},"total":{total}}}"#)
    }
}
