//! `twinlog history`.

use std::ffi::OsString;
use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use serde_json::json;
use twinlog_client::limits::MAX_HISTORY_RECORDS;
use twinlog_client::{HistoryEnd, HistoryReply, HistoryRequest, Record};

use super::record_format::{escape_text, start_json_records, write_json_elements};
use super::{CommonArguments, convert_to_bytes};
use crate::output::{convert_stdout_error, open_buffered_stdout};

/// Print the changes of a balance, newest first: offset, time, amount and resulting balance
#[derive(clap::Args)]
pub struct Arguments {
    /// The key
    key: OsString,
    /// The group [default: the one that the key maps to]
    #[arg(long, value_name = "G")]
    group: Option<u32>,
    /// Stop after this many changes [default: all that are not trimmed]
    #[arg(long, visible_alias = "limit", value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let is_json = arguments.common.output.json;
    let mut request =
        HistoryRequest { group: arguments.group, ..HistoryRequest::new(convert_to_bytes(&arguments.key)) };
    arguments.common.run_with_client(async |client| {
        let mut stdout = open_buffered_stdout();
        let mut remaining_count = arguments.count.unwrap_or(u64::MAX);
        let end = loop {
            request.max_records = remaining_count.min(MAX_HISTORY_RECORDS as u64) as u32;
            let page = client.history(request.clone()).await?;
            let is_first_page = request.cursor.is_none();
            if is_json {
                write_json_page(&mut stdout, &page, is_first_page).map_err(convert_stdout_error)?;
            } else if is_first_page && page.records.is_empty() {
                anyhow::bail!(
                    "key {} is not in group {}",
                    escape_text(&request.key),
                    page.header.unwrap_or_default().group
                );
            } else {
                page.records
                    .iter()
                    .try_for_each(|record| write_change(&mut stdout, record))
                    .map_err(convert_stdout_error)?;
            }
            remaining_count -= page.records.len() as u64;
            request.cursor = page.next_cursor;
            if remaining_count == 0 || request.cursor.is_none() {
                break page.end();
            }
        };
        if is_json {
            writeln!(stdout, r#"],"end":"{}"}}"#, end.get_short_name()).map_err(convert_stdout_error)?;
        }
        stdout.flush().map_err(convert_stdout_error)?;
        match end {
            HistoryEnd::Trimmed => eprintln!("warning: earlier changes are trimmed"),
            HistoryEnd::Unlinked => {
                eprintln!("warning: the history ends at a record that is no add, and so names no earlier one")
            }
            HistoryEnd::More | HistoryEnd::Absent => {}
        }
        Ok(())
    })
}

fn write_change(writer: &mut impl Write, record: &Record) -> io::Result<()> {
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(record.timestamp));
    let amount = record.delta.map_or("(put)".to_owned(), |delta| format!("{delta:+}"));
    writeln!(writer, "{}\t{time}\t{amount}\t{}", record.offset, escape_text(&record.value))
}

fn write_json_page(writer: &mut impl Write, page: &HistoryReply, is_first_page: bool) -> io::Result<()> {
    let header = page.header.unwrap_or_default();
    if is_first_page {
        start_json_records(writer, &header, json!({}))?;
    }
    write_json_elements(writer, &header, &page.records, is_first_page)
}
