//! `twinlog read`.

use std::io::{self, Write};

use serde_json::json;
use twinlog_client::{Client, ReadReply, ReadRequest};

use super::CommonArguments;
use super::range_reader::{RangeArguments, RangeReader};
use super::record_format::{start_json_records, write_json_elements, write_text_line};
use crate::arguments::parse_time_ms;
use crate::output::{convert_stdout_error, open_buffered_stdout};

/// Print the records of a group from an offset or a time
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    range: RangeArguments,
    /// Start at the first record at or after this RFC 3339 time, such as 2027-01-08T09:30:00Z
    #[arg(long, value_name = "TIME", conflicts_with = "from", value_parser = parse_time_ms)]
    from_time: Option<u64>,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let is_json = arguments.common.output.json;
    arguments.common.run_with_client(async |client| {
        let mut range = arguments.range;
        if let Some(from_time) = arguments.from_time {
            range = seek_to_time(&client, range, from_time).await?;
        }
        let mut reader = RangeReader::start(client, &range).await?;
        let mut stdout = open_buffered_stdout();
        let mut is_first_page = true;
        while let Some(page) = reader.read_page().await? {
            let result = if is_json {
                write_json_page(&mut stdout, &page, is_first_page)
            } else {
                page.records.iter().try_for_each(|record| write_text_line(&mut stdout, record))
            };
            result.map_err(convert_stdout_error)?;
            is_first_page = false;
        }
        if is_json {
            writeln!(stdout, r#"],"incomplete":{}}}"#, reader.is_incomplete()).map_err(convert_stdout_error)?;
        }
        stdout.flush().map_err(convert_stdout_error)
    })
}

/// Returns `range` from its first record at or after `from_time`.
async fn seek_to_time(client: &Client, range: RangeArguments, from_time: u64) -> anyhow::Result<RangeArguments> {
    let (group, generation) = (range.group, range.generation.unwrap_or(0));
    // In the request, 0 means no time.
    let request = ReadRequest { group, from_time: from_time.max(1), max_records: 1, generation, ..Default::default() };
    let reply = client.read(request).await?;
    let from_offset = reply.records.first().map_or(reply.end_offset, |record| record.offset);
    if from_offset == reply.start_offset && from_offset > 0 {
        eprintln!("warning: the records before offset {from_offset} are trimmed, and some may be after --from-time");
    }
    let from = Some(from_offset.min(range.to.unwrap_or(u64::MAX)));
    Ok(RangeArguments { from, generation: reply.header.map(|header| header.generation), ..range })
}

/// Continues one JSON object, whose `records` array may be larger than memory.
fn write_json_page(writer: &mut impl Write, page: &ReadReply, is_first_page: bool) -> io::Result<()> {
    let header = page.header.unwrap_or_default();
    if is_first_page {
        let offsets = json!({
            "start_offset": page.start_offset,
            "end_offset": page.end_offset,
            "two_copy_offset": page.two_copy_offset,
        });
        start_json_records(writer, &header, offsets)?;
    }
    write_json_elements(writer, &header, &page.records, is_first_page)
}
