//! `twinlog get`.

use std::ffi::OsString;
use std::io::{self, Write};

use anyhow::{Context, ensure};
use serde_json::json;
use twinlog_client::{GetReply, GetRequest, Record};

use super::record_format::{JsonRecord, create_json_reply, escape_text};
use super::{CommonArguments, convert_to_bytes};
use crate::output::{convert_stdout_error, print_json, print_line};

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
    ensure!(!arguments.raw || key_count == 1, "--raw takes 1 key, not {key_count}");
    let request = GetRequest { group: arguments.group, ..GetRequest::new(arguments.keys.iter().map(convert_to_bytes)) };
    arguments.common.run_with_client(async |client| {
        let reply = client.get(request.clone()).await?;
        if arguments.common.output.json {
            return print_json_reply(&reply);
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

fn print_json_reply(reply: &GetReply) -> anyhow::Result<()> {
    let header = reply.header.unwrap_or_default();
    let records = reply.results.iter().map(|result| Some(JsonRecord::new(&header, result.record.as_ref()?)));
    let fields = json!({ "end_offset": reply.end_offset, "records": records.collect::<Vec<_>>() });
    print_json(&create_json_reply(&header, fields))
}
