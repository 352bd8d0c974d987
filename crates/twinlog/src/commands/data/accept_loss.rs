//! `twinlog accept-loss`.

use std::ops::Range;

use anyhow::{Context, ensure};
use serde_json::json;
use twinlog_client::{ReconcileReply, ReconcileRequest, ScanRequest};
use twinlog_proto::v1::OffsetRange;

use super::CommonArguments;
use super::record_format::create_json_reply;
use crate::output::{print_json, print_line};

/// Make scans and snapshots permanently omit the keys and holds that damage has destroyed at some offsets
///
/// First put or delete each lost key that you know. A get of a lost key still fails, and the amount of a lost hold is never returned.
#[derive(clap::Args)]
pub struct Arguments {
    /// The group
    #[arg(long, value_name = "G")]
    group: u32,
    /// The lost offsets, as `cluster status` or the error of a scan names them
    #[arg(long, value_name = "START..END", value_parser = parse_offsets)]
    offsets: Range<u64>,
    #[command(flatten)]
    common: CommonArguments,
}

fn parse_offsets(text: &str) -> anyhow::Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("expected START..END")?;
    let offsets = start.parse()?..end.parse()?;
    ensure!(!offsets.is_empty(), "END must be above START");
    Ok(offsets)
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { group, offsets, common } = arguments;
    common.run_with_client(async |client| {
        let page = client.scan(ScanRequest { group, max_records: 1, allow_lost_keys: true, ..Default::default() });
        let generation = page.await?.header.unwrap_or_default().generation;
        let accepted_loss = Some(OffsetRange { start_offset: offsets.start, end_offset: offsets.end });
        let request = ReconcileRequest { group, generation, accepted_loss, ..Default::default() };
        let reply = ReconcileReply::try_from(client.execute(request, common.timeout).await)?;
        if common.output.json {
            let fields = json!({ "start_offset": offsets.start, "end_offset": offsets.end });
            print_json(&create_json_reply(&reply.header.unwrap_or_default(), fields))
        } else {
            print_line(format_args!("scans of group {group} omit the keys that are lost at offsets {offsets:?}"))
        }
    })
}
