//! `twinlog outcome`.

use std::ffi::OsString;

use serde_json::json;
use twinlog_client::ErrorCode;

use super::transfer::GroupArguments;
use super::{CommonArguments, convert_to_bytes};
use crate::output::{print_json, print_line};

/// Print whether the request with an idempotency key was applied or declined, without sending it again
///
/// A key is absent if it is unused or has expired. An attempt that is still in transit can then be applied later.
#[derive(clap::Args)]
pub struct Arguments {
    /// The idempotency key
    idempotency_key: OsString,
    #[command(flatten)]
    group: GroupArguments,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(Arguments { idempotency_key, group, common }: Arguments) -> anyhow::Result<()> {
    common.run_with_client(async |client| {
        let group = group.resolve_group(&client)?;
        let outcome = client.get_outcome(group, convert_to_bytes(&idempotency_key)).await?.unwrap_or_default();
        let (first_offset, decline) = (outcome.first_offset, outcome.get_decline().map(ErrorCode::get_short_name));
        let (state, details) = match (first_offset, decline) {
            (Some(offset), _) => ("applied", format!(" at offset {offset}")),
            (None, Some(code)) => ("declined", format!(" with {code}")),
            (None, None) => ("absent", String::new()),
        };
        if common.output.json {
            print_json(&json!({ "group": group, "state": state, "first_offset": first_offset, "decline": decline }))
        } else {
            print_line(format_args!("{state}{details} in group {group}"))
        }
    })
}
