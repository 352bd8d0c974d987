//! `twinlog tail` for several groups, with a cursor, or for records with two copies.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io::Write;
use std::time::Duration;

use anyhow::Context;
use tokio::time::MissedTickBehavior;
use twinlog_client::{Client, ConsumeRequest, CursorCommitter, ErrorCode, GroupPosition, ReadReply};

use super::record_format::{
    RecordSource, warn_of_partial_end, warn_of_partial_start, write_export_line, write_text_line,
};
use crate::output::{
    PipeState, StdoutClosed, convert_stdout_error, get_stdout_pipe_state, open_buffered_stdout, sync_stdout,
};

const COMMIT_INTERVAL: Duration = Duration::from_secs(1);
const PIPE_POLL_INTERVAL: Duration = Duration::from_millis(10);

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
        let mut starts_append = !page.starts_inside_append;
        let result = records.iter().try_for_each(|record| {
            if self.is_json {
                let is_first_in_append = std::mem::replace(&mut starts_append, record.last_in_append);
                return write_export_line(stdout, &source, record, is_first_in_append, None);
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

/// Commits a cursor up to the output that has reached a file, or that the reader of a pipe has taken.
struct OutputCommitter {
    committer: CursorCommitter,
    /// The size and the next position of each flushed page that may still be in the pipe.
    unread_pages: RefCell<VecDeque<(u64, GroupPosition)>>,
    /// All records of `--count` are flushed.
    is_output_complete: Cell<bool>,
}

impl OutputCommitter {
    /// Records the positions of the pages that are no longer in the pipe. Returns whether others remain.
    fn record_read_pages(&self) -> anyhow::Result<bool> {
        let PipeState { mut unread_bytes, is_closed } = get_stdout_pipe_state().map_err(convert_stdout_error)?;
        // A reader that closes the pipe before the end of the output may have dropped what it has read.
        if is_closed && (unread_bytes > 0 || !self.is_output_complete.get()) {
            return Err(StdoutClosed.into());
        }
        let mut pages = self.unread_pages.borrow_mut();
        let is_read = |(page_bytes, _): &(u64, GroupPosition)| {
            let is_read = unread_bytes == 0;
            unread_bytes = unread_bytes.saturating_sub(*page_bytes);
            is_read
        };
        let read_count = pages.iter().rposition(is_read).map_or(0, |index| index + 1);
        self.committer.record_positions(pages.drain(..read_count).map(|(_, position)| position));
        Ok(!pages.is_empty())
    }

    /// Makes the output durable if it is a file, and then commits its positions.
    async fn commit_output(&self) -> anyhow::Result<Result<(), twinlog_client::Error>> {
        self.record_read_pages()?;
        sync_stdout().map_err(convert_stdout_error)?;
        Ok(self.committer.commit_positions().await)
    }
}

/// Prints the records of `request`. Commits its cursor periodically and at the end.
pub async fn print_consumed_records(
    client: &Client,
    request: ConsumeRequest,
    printer: PagePrinter,
) -> anyhow::Result<()> {
    if request.cursor.is_empty() {
        return print_pages(client, request, printer, None).await;
    }
    let committer = CursorCommitter::new(client.clone(), &request.cursor);
    let committer =
        OutputCommitter { committer, unread_pages: RefCell::default(), is_output_complete: Cell::new(false) };
    let deliver_pages = async {
        print_pages(client, request, printer, Some(&committer)).await?;
        committer.is_output_complete.set(true);
        while committer.record_read_pages()? {
            tokio::time::sleep(PIPE_POLL_INTERVAL).await;
        }
        anyhow::Ok(())
    };
    let result = tokio::select! {
        result = deliver_pages => result,
        result = commit_periodically(&committer) => result,
    };
    anyhow::ensure!(
        !result.as_ref().is_err_and(|error| error.is::<StdoutClosed>()),
        "the reader has closed standard output before its end, so the next run repeats the records since the cursor's last commit"
    );
    result?;
    sync_stdout().map_err(convert_stdout_error)?;
    committer.committer.commit_positions().await.context("cannot commit the cursor")
}

async fn print_pages(
    client: &Client,
    request: ConsumeRequest,
    mut printer: PagePrinter,
    committer: Option<&OutputCommitter>,
) -> anyhow::Result<()> {
    let (mut consumer, mut stdout, mut text) = (client.consume(request)?, open_buffered_stdout(), Vec::new());
    while printer.remaining_count > 0 {
        let mut written_pages = Vec::new();
        for page in consumer.receive_pages().await? {
            text.clear();
            let position = printer.write_page(&mut text, client, &page)?;
            stdout.write_all(&text).map_err(convert_stdout_error)?;
            written_pages.push((text.len() as u64, position));
            if printer.remaining_count == 0 {
                break;
            }
        }
        stdout.flush().map_err(convert_stdout_error)?;
        if let Some(committer) = committer {
            committer.unread_pages.borrow_mut().extend(written_pages);
        }
    }
    Ok(())
}

async fn commit_periodically(committer: &OutputCommitter) -> anyhow::Result<()> {
    let mut interval = tokio::time::interval(COMMIT_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        match committer.commit_output().await? {
            Err(error)
                if matches!(
                    error.code(),
                    ErrorCode::DeadlineExceeded
                        | ErrorCode::Overloaded
                        | ErrorCode::DiskFull
                        | ErrorCode::ConditionFailed
                ) =>
            {
                tracing::warn!(%error, "cannot commit the cursor yet");
            }
            result => result.context("cannot commit the cursor")?,
        }
    }
}
