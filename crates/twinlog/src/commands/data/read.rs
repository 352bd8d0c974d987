//! `twinlog read`.

use std::io::{self, Write};

use serde_json::json;
use twinlog_client::{ReadReply, ReadRequest};

use super::range_reader::{RangeArguments, RangeReader};
use super::record_format::{start_json_records, write_json_record, write_text_line};
use super::{CommonArguments, parse_time_ms};
use crate::output::{convert_stdout_error, open_buffered_stdout};

/// Print the records of a group from an offset or a time
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    range: RangeArguments,
    /// Start at the first record at or after this time: 2027-01-31, 2027-01-31T08:00:00Z or Unix milliseconds
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms, conflicts_with = "from")]
    from_time: Option<u64>,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let is_json = arguments.common.output.json;
    arguments.common.run_with_client(async |client| {
        let mut range = arguments.range;
        if let Some(from_time) = arguments.from_time {
            let (group, generation) = (range.group, range.generation.unwrap_or(0));
            let page =
                client.read(ReadRequest { group, from_time, generation, max_records: 1, ..Default::default() }).await?;
            range.from = Some(page.records.first().map_or(page.end_offset, |record| record.offset));
            range.generation = page.header.map(|header| header.generation);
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
    for (index, record) in page.records.iter().enumerate() {
        if index > 0 || !is_first_page {
            writer.write_all(b",")?;
        }
        write_json_record(writer, &header, record)?;
    }
    Ok(())
}
