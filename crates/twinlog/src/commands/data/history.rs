//! `twinlog history`.

use std::ffi::OsString;
use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail};
use futures::TryStreamExt;
use serde_json::json;
use twinlog_client::limits::MAX_HISTORY_CHANGES;
use twinlog_client::{Change, HistoryRequest, Hold, Record, ReplyHeader};

use super::payment_format::describe_account;
use super::record_format::{print_warning, write_json_record};
use super::transfer_format::{
    convert_hold_to_json, convert_unsequenced_credit_to_json, describe_credit, describe_debit,
};
use super::{CommonArguments, convert_to_bytes, parse_time_ms};
use crate::arguments::UsageError;
use crate::output::{add_bytes_field, convert_stdout_error, escape_text, open_buffered_stdout};
use crate::store_arguments::ArchiveArguments;

/// Print the changes of a key, newest first: offset, time, amount, resulting balance and details
#[derive(clap::Args)]
pub struct Arguments {
    /// The key
    key: OsString,
    /// The group [default: the one that the key maps to]
    #[arg(long, value_name = "G")]
    group: Option<u32>,
    /// Only changes at or after this time: 2027-01-31, 2027-01-31T08:00:00Z or Unix milliseconds
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    from_time: Option<u64>,
    /// Only changes before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    to_time: Option<u64>,
    /// Stop after this many changes
    #[arg(long, visible_alias = "limit", value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    #[command(flatten)]
    archive: ArchiveArguments,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (is_json, from_time) = (arguments.common.output.json, arguments.from_time.unwrap_or(0));
    if arguments.to_time.is_some_and(|to_time| to_time <= from_time) {
        bail!(UsageError::new(format!("--to-time must be after {}", format_time(from_time))));
    }
    let max_count = arguments.count.unwrap_or(u64::MAX);
    let request = HistoryRequest {
        group: arguments.group,
        from_time,
        to_time: arguments.to_time.unwrap_or(0),
        max_changes: max_count.min(MAX_HISTORY_CHANGES as u64) as u32,
        ..HistoryRequest::new(convert_to_bytes(&arguments.key))
    };
    arguments.common.run_with_client(async |client| {
        let mut pages = arguments.archive.open_log(client).await?.read_history(request);
        let (mut stdout, mut change_count) = (open_buffered_stdout(), 0);
        let mut last_page = pages.try_next().await?.context("the history has no page")?;
        if is_json {
            write!(stdout, r#"{{"changes":["#).map_err(convert_stdout_error)?;
        }
        loop {
            for change in last_page.changes.iter().take((max_count - change_count) as usize) {
                let record = change.record.as_ref().context("the node returned a change without a record")?;
                let result = if is_json {
                    write_json_change(&mut stdout, &last_page.header.unwrap_or_default(), change, record, change_count)
                } else {
                    write_text_change(&mut stdout, change, record)
                };
                result.map_err(convert_stdout_error)?;
                change_count += 1;
            }
            if change_count == max_count {
                break;
            }
            let Some(page) = pages.try_next().await.context("the output is incomplete")? else { break };
            last_page = page;
        }
        if is_json {
            writeln!(stdout, r#"],"trimmed":{}}}"#, last_page.trimmed).map_err(convert_stdout_error)?;
        }
        stdout.flush().map_err(convert_stdout_error)?;
        let group = last_page.header.unwrap_or_default().group;
        if last_page.trimmed {
            print_warning(format_args!("earlier changes may be missing: that part of group {group} is trimmed"));
        } else if change_count == 0 && !is_json {
            print_warning(format_args!("the key has no change in this time range of group {group}"));
        }
        Ok(())
    })
}

fn format_time(timestamp_ms: u64) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(timestamp_ms))
}

/// Iterates over the holds of `change`, each with the name of its field.
fn iterate_holds(change: &Change) -> impl Iterator<Item = (&'static str, &Hold)> {
    [("closed_hold", &change.closed_hold), ("expired_hold", &change.expired_hold), ("new_hold", &change.new_hold)]
        .into_iter()
        .filter_map(|(name, hold)| Some((name, hold.as_ref()?)))
}

fn write_text_change(writer: &mut impl Write, change: &Change, record: &Record) -> io::Result<()> {
    let amount = match record.delta {
        Some(delta) => format!("{delta:+}"),
        None => if record.tombstone { "(delete)" } else { "(put)" }.to_owned(),
    };
    let mut details = Vec::new();
    let credit_kind = if record.delta() < 0 { "reversal of credit" } else { "credit" };
    details.extend(record.source_group.map(|group| {
        format!("{credit_kind} {} from group {group}{}", record.sequence, describe_debit(record.debit.as_deref()))
    }));
    let held = record.account.as_ref().map(|account| account.held).filter(|_| iterate_holds(change).next().is_some());
    let changes_rules = record.delta == Some(0) && iterate_holds(change).next().is_none();
    details.extend(record.account.as_deref().filter(|_| changes_rules).map(describe_account));
    details.extend(
        iterate_holds(change)
            .map(|(name, hold)| format!("{} {} of {}", name.replace('_', " "), escape_text(&hold.id), hold.amount)),
    );
    details.extend(change.credits.iter().map(describe_credit));
    details.extend(held.map(|held| format!("held {held}")));
    if !change.idempotency_key.is_empty() && record.debit.is_none() {
        details.push(format!("idempotency key {}", escape_text(&change.idempotency_key)));
    }
    for header in &record.headers {
        details.push(format!("{}={}", escape_text(header.key.as_bytes()), escape_text(&header.value)));
    }
    let (time, value) = (format_time(record.timestamp), escape_text(&record.value));
    writeln!(writer, "{}\t{time}\t{amount}\t{value}\t{}", record.offset, details.join(", "))
}

/// Writes the element at `index` of the array `changes`.
fn write_json_change(
    writer: &mut impl Write,
    header: &ReplyHeader,
    change: &Change,
    record: &Record,
    index: u64,
) -> io::Result<()> {
    let mut details = json!({});
    if !change.idempotency_key.is_empty() {
        details = add_bytes_field(details, "idempotency_key", &change.idempotency_key);
    }
    if !change.credits.is_empty() {
        details["credits"] = change.credits.iter().map(convert_unsequenced_credit_to_json).collect();
    }
    iterate_holds(change).for_each(|(name, hold)| details[name] = convert_hold_to_json(hold));
    write!(writer, r#"{}{{"record":"#, if index == 0 { "" } else { "," })?;
    write_json_record(writer, header, record)?;
    details.as_object().into_iter().flatten().try_for_each(|(name, value)| write!(writer, r#","{name}":{value}"#))?;
    writer.write_all(b"}")
}
