//! `twinlog tail` for several groups, with a cursor, or for records with two copies.

use std::collections::VecDeque;
use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::Context;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::MissedTickBehavior;
use twinlog_client::{Client, ConsumeRequest, CursorCommitter, ErrorCode, GroupPosition, ReadReply, Record};

use super::payment_format::{convert_payment_to_json, describe_payment};
use super::record_format::{
    RecordSource, warn_of_partial_end, warn_of_partial_start, write_export_line, write_text_line,
};
use crate::output::{
    PipeState, StdoutClosed, convert_stdout_error, end_partial_line, get_stdout_pipe_state, open_buffered_stdout,
    sync_stdout,
};

const COMMIT_INTERVAL: Duration = Duration::from_secs(1);
const PIPE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// With a cursor, the output is flushed after this many bytes, so that the commits follow a slow reader within a page.
const FLUSH_BYTES: usize = 32 << 10;
/// A part of a page ends with the append that reaches this number of records.
const PART_RECORD_COUNT: usize = 64;

/// Prints the records of pages, up to a limit.
pub struct PagePrinter {
    pub is_json: bool,
    /// Starts each line of text with the group.
    pub shows_group: bool,
    /// Prints only the events of transfers.
    pub shows_payments: bool,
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
        if self.shows_payments {
            return self.write_payments(stdout, page).map_err(convert_stdout_error);
        }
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

    /// The same for the events in `page`.
    fn write_payments(&mut self, stdout: &mut impl Write, page: &ReadReply) -> std::io::Result<GroupPosition> {
        let position @ GroupPosition { group, generation, .. } = page.get_next_position();
        for record in &page.records {
            let &Record { offset, timestamp, payment: Some(ref payment), .. } = record else { continue };
            if self.remaining_count == 0 {
                return Ok(GroupPosition { offset, ..position });
            }
            self.remaining_count -= 1;
            if self.is_json {
                let mut object = convert_payment_to_json(payment);
                for (name, value) in
                    [("group", group.into()), ("generation", generation), ("offset", offset), ("timestamp", timestamp)]
                {
                    object[name] = value.into();
                }
                writeln!(stdout, "{object}")?;
            } else {
                writeln!(stdout, "{group}\t{offset}\t{}", describe_payment(payment))?;
            }
        }
        Ok(position)
    }
}

/// Commits a cursor up to the output that has reached a file, or that the reader of a pipe has taken.
struct OutputCommitter {
    committer: CursorCommitter,
    /// The size and the next position of each flushed page that may still be in the pipe.
    unread_pages: Mutex<VecDeque<(u64, GroupPosition)>>,
    /// The write of the last record of `--count` has started.
    has_started_last_write: AtomicBool,
    /// All records of `--count` are flushed.
    is_output_complete: AtomicBool,
}

impl OutputCommitter {
    fn lock_unread_pages(&self) -> MutexGuard<'_, VecDeque<(u64, GroupPosition)>> {
        self.unread_pages.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Records the positions of the pages that are no longer in the pipe. Returns whether others remain.
    fn record_read_pages(&self) -> anyhow::Result<bool> {
        // The lock comes first, because a page that is flushed after the measurement would count as read.
        let mut pages = self.lock_unread_pages();
        let PipeState { mut unread_bytes, is_closed } = get_stdout_pipe_state().map_err(convert_stdout_error)?;
        let is_output_complete = self.is_output_complete.load(Ordering::SeqCst);
        if is_closed && !is_output_complete && self.has_started_last_write.load(Ordering::SeqCst) {
            // The result of that write shows whether the reader has closed the pipe after the end of the output.
            return Ok(true);
        }
        // A reader that closes the pipe before the end of the output may have dropped what it has read.
        if is_closed && (unread_bytes > 0 || !is_output_complete) {
            return Err(StdoutClosed.into());
        }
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
        // This selects the positions, so the sync covers all of them.
        let commit = self.committer.commit_positions();
        spawn_blocking(sync_stdout).await?.map_err(convert_stdout_error)?;
        Ok(commit.await)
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
    end_partial_line().map_err(convert_stdout_error)?;
    let committer = CursorCommitter::new(client.clone(), &request.cursor);
    let committer = Arc::new(OutputCommitter {
        committer,
        unread_pages: Mutex::default(),
        has_started_last_write: false.into(),
        is_output_complete: false.into(),
    });
    // A write to a full pipe blocks this thread, so the commits run on the runtime's.
    let mut commit_task = JoinSet::new();
    commit_task.spawn(commit_periodically(committer.clone()));
    let deliver_pages = async {
        print_pages(client, request, printer, Some(&committer)).await?;
        committer.is_output_complete.store(true, Ordering::SeqCst);
        while committer.record_read_pages()? {
            tokio::time::sleep(PIPE_POLL_INTERVAL).await;
        }
        anyhow::Ok(())
    };
    let result = tokio::select! {
        result = deliver_pages => result,
        Some(result) = commit_task.join_next() => result?,
    };
    commit_task.shutdown().await;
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
    let (mut written_pages, mut unflushed_bytes) = (Vec::new(), 0);
    while printer.remaining_count > 0 {
        let part_record_count = if committer.is_some() { PART_RECORD_COUNT } else { usize::MAX };
        let pages = consumer.receive_pages().await?.into_iter();
        let mut pages = pages.flat_map(|page| split_page(page, part_record_count)).peekable();
        while printer.remaining_count > 0
            && let Some(page) = pages.next()
        {
            text.clear();
            let position = printer.write_page(&mut text, client, &page)?;
            let is_last_page = printer.remaining_count == 0;
            if let Some(committer) = committer.filter(|_| is_last_page) {
                committer.has_started_last_write.store(true, Ordering::SeqCst);
            }
            stdout.write_all(&text).map_err(convert_stdout_error)?;
            written_pages.push((text.len() as u64, position));
            unflushed_bytes += text.len();
            if is_last_page || pages.peek().is_none() || (committer.is_some() && unflushed_bytes >= FLUSH_BYTES) {
                stdout.flush().map_err(convert_stdout_error)?;
                let flushed_pages = std::mem::take(&mut written_pages);
                if let Some(committer) = committer {
                    committer.lock_unread_pages().extend(flushed_pages);
                }
                unflushed_bytes = 0;
            }
        }
        // During a backlog the next pages are always ready, and the caller must see an error of the commits.
        tokio::task::yield_now().await;
    }
    Ok(())
}

/// Splits `page` at the end of each append that gives a part at least `min_record_count` records.
fn split_page(mut page: ReadReply, min_record_count: usize) -> impl Iterator<Item = ReadReply> {
    let mut records = VecDeque::from(std::mem::take(&mut page.records));
    let mut remainder = Some(page);
    std::iter::from_fn(move || {
        let page = remainder.take()?;
        let last_index =
            (min_record_count - 1..records.len().saturating_sub(1)).find(|index| records[*index].last_in_append);
        let Some(last_index) = last_index else {
            return Some(ReadReply { records: std::mem::take(&mut records).into(), ..page });
        };
        remainder = Some(ReadReply { starts_inside_append: false, ..page.clone() });
        let next_offset = records[last_index + 1].offset;
        Some(ReadReply { records: records.drain(..=last_index).collect(), next_offset, ..page })
    })
}

async fn commit_periodically(committer: Arc<OutputCommitter>) -> anyhow::Result<()> {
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
