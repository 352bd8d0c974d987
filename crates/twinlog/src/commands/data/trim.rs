//! `twinlog trim`.

use serde_json::json;
use twinlog_client::{Error, ErrorCode, TrimRequest};

use super::CommonArguments;
use super::record_format::create_json_reply;
use crate::output::{print_json, print_line};

/// Permanently drop a group's history before an offset. The latest record of each key stays readable
#[derive(clap::Args)]
pub struct Arguments {
    /// The group
    #[arg(long, value_name = "G")]
    group: u32,
    /// The first offset to keep
    #[arg(long, value_name = "OFFSET")]
    before: u64,
    /// The generation in which the offset was read
    #[arg(long, value_name = "N", default_value_t = 1)]
    generation: u64,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { group, before, generation, common } = arguments;
    common.run_with_client(async |client| {
        let request = TrimRequest { group, before_offset: before, generation, no_forward: false };
        let reply = client.trim(request).await.map_err(explain_error)?;
        if common.output.json {
            let fields = json!({ "start_offset": reply.start_offset });
            print_json(&create_json_reply(&reply.header.unwrap_or_default(), fields))
        } else {
            print_line(format_args!("group {group} starts at offset {}", reply.start_offset))
        }
    })
}

fn explain_error(error: Error) -> anyhow::Error {
    match error.code() {
        ErrorCode::GenerationMismatch => anyhow::anyhow!(
            "{error}\na forced recovery reuses offsets: if this range was exported in another generation, export it \
             again, and pass the generation that the export prints"
        ),
        ErrorCode::HeldByCursor => anyhow::anyhow!(
            "{error}\nwait until its consumer has passed these records, or change it with `twinlog cursor`"
        ),
        _ => error.into(),
    }
}
