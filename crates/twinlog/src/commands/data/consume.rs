//! `twinlog tail` for several groups, with a cursor, or for records with two copies.

use std::io::Write;
use std::time::Duration;

use anyhow::Context;
use tokio::time::MissedTickBehavior;
use twinlog_client::{Client, ConsumeRequest, CursorCommitter, ErrorCode, GroupPosition, ReadReply};

use super::record_format::{
    RecordSource, warn_of_partial_end, warn_of_partial_start, write_json_line, write_text_line,
};
use crate::output::{convert_stdout_error, open_buffered_stdout, sync_stdout};

const COMMIT_INTERVAL: Duration = Duration::from_secs(1);

/// Prints the records of pages, up to a limit.
pub struct PagePrinter {
    pub is_json: bool,
    /// Starts each line of text with the group.
    pub shows_group: bool,
    pub remaining_count: usize,
}

impl PagePrinter {
    /// Returns the position after the last record that it has written.
    pub fn write_page(
        &mut self,
        stdout: &mut impl Write,
        client: &Client,
        page: &ReadReply,
    ) -> anyhow::Result<GroupPosition> {
        let (source, mut position) =
            (RecordSource::new(client, page.header.unwrap_or_default()), page.get_next_position());
        let records = &page.records[..page.records.len().min(self.remaining_count)];
        self.remaining_count -= records.len();
        if let Some(first) = records.first().filter(|_| page.starts_inside_append) {
            warn_of_partial_start(first.offset);
        }
        let result = records.iter().try_for_each(|record| {
            if self.is_json {
                return write_json_line(stdout, &source, record);
            } else if self.shows_group {
                write!(stdout, "{}\t", position.group)?;
            }
            write_text_line(stdout, record)
        });
        result.map_err(convert_stdout_error)?;
        if let Some(first_omitted) = page.records.get(records.len()) {
            position.offset = first_omitted.offset;
            records.last().filter(|last| !last.last_in_append).inspect(|last| warn_of_partial_end(last.offset));
        }
        Ok(position)
    }
}

/// Prints the records of `request`. Commits its cursor periodically and at the end, never beyond the flushed output.
pub async fn print_consumed_records(
    client: &Client,
    request: ConsumeRequest,
    printer: PagePrinter,
) -> anyhow::Result<()> {
    let committer = CursorCommitter::new(client.clone(), &request.cursor);
    if request.cursor.is_empty() {
        return print_pages(client, request, printer, &committer).await;
    }
    tokio::select! {
        result = print_pages(client, request, printer, &committer) => result?,
        result = commit_periodically(&committer) => result?,
    }
    commit_output(&committer).await?.context("cannot commit the cursor")
}

async fn print_pages(
    client: &Client,
    request: ConsumeRequest,
    mut printer: PagePrinter,
    committer: &CursorCommitter,
) -> anyhow::Result<()> {
    let (mut consumer, mut stdout) = (client.consume(request)?, open_buffered_stdout());
    while printer.remaining_count > 0 {
        let mut positions = Vec::new();
        for page in consumer.receive_pages().await? {
            positions.push(printer.write_page(&mut stdout, client, &page)?);
            if printer.remaining_count == 0 {
                break;
            }
        }
        stdout.flush().map_err(convert_stdout_error)?;
        committer.record_positions(positions);
    }
    Ok(())
}

/// Makes the output durable if it is a file, and then commits its positions.
async fn commit_output(committer: &CursorCommitter) -> anyhow::Result<Result<(), twinlog_client::Error>> {
    sync_stdout().map_err(convert_stdout_error)?;
    Ok(committer.commit_positions().await)
}

async fn commit_periodically(committer: &CursorCommitter) -> anyhow::Result<()> {
    let mut interval = tokio::time::interval(COMMIT_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        match commit_output(committer).await? {
            Err(error)
                if matches!(
                    error.code(),
                    ErrorCode::DeadlineExceeded | ErrorCode::Overloaded | ErrorCode::DiskFull
                ) =>
            {
                tracing::warn!(%error, "cannot commit the cursor yet");
            }
            result => result.context("cannot commit the cursor")?,
        }
    }
}
