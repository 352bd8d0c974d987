//! `twinlog read`.

use std::io::{self, Write};

use serde_json::json;
use twinlog_client::ReadReply;

use super::CommonArguments;
use super::range_reader::{RangeArguments, RangeReader};
use super::record_format::{start_json_records, write_json_record, write_text_line};
use crate::output::{convert_stdout_error, open_buffered_stdout};

/// Print the records of a group from an offset
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    range: RangeArguments,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let is_json = arguments.common.output.json;
    arguments.common.run_with_client(async |client| {
        let mut reader = RangeReader::start(client, &arguments.range).await?;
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
