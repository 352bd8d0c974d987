//! `twinlog get`.

use std::ffi::OsString;
use std::io::{self, Write};

use anyhow::{Context, ensure};
use serde_json::json;
use twinlog_client::{GetReply, GetRequest, Record};

use super::record_format::{JSON_RECORDS_END, start_json_records, write_json_record};
use super::{CommonArguments, convert_to_bytes};
use crate::arguments::UsageError;
use crate::output::{convert_stdout_error, escape_text, open_buffered_stdout, print_line};

/// Print the latest value of one or more keys of one group
///
/// An absent key is an error. With --json it is null instead, and each record has its version (`offset`).
#[derive(clap::Args)]
pub struct Arguments {
    /// The keys
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<OsString>,
    /// The group [default: the one that the keys map to]
    #[arg(long, value_name = "G")]
    group: Option<u32>,
    /// Print the exact bytes of one value, without escapes or a line feed
    #[arg(long, conflicts_with = "json")]
    raw: bool,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let key_count = arguments.keys.len();
    ensure!(!arguments.raw || key_count == 1, UsageError::new(format!("--raw takes 1 key, not {key_count}")));
    let request = GetRequest { group: arguments.group, ..GetRequest::new(arguments.keys.iter().map(convert_to_bytes)) };
    arguments.common.run_with_client(async |client| {
        let reply = client.get(request.clone()).await?;
        if arguments.common.output.json {
            return write_json_reply(&mut open_buffered_stdout(), &reply).map_err(convert_stdout_error);
        }
        let group = reply.header.unwrap_or_default().group;
        let records = request.keys.iter().zip(&reply.results).map(|(key, result)| {
            result.record.as_ref().with_context(|| format!("key {} is not in group {group}", escape_text(key)))
        });
        for record in records.collect::<anyhow::Result<Vec<&Record>>>()? {
            if arguments.raw {
                let mut stdout = io::stdout();
                stdout.write_all(&record.value).and_then(|()| stdout.flush()).map_err(convert_stdout_error)?;
            } else {
                print_line(escape_text(&record.value))?;
            }
        }
        Ok(())
    })
}

fn write_json_reply(writer: &mut impl Write, reply: &GetReply) -> io::Result<()> {
    let header = reply.header.unwrap_or_default();
    start_json_records(writer, &header, json!({ "end_offset": reply.end_offset }))?;
    for (index, result) in reply.results.iter().enumerate() {
        writer.write_all(if index == 0 { b"" } else { b"," })?;
        match &result.record {
            Some(record) => write_json_record(writer, &header, record)?,
            None => writer.write_all(b"null")?,
        }
    }
    writer.write_all(JSON_RECORDS_END)?;
    writer.flush()
}
