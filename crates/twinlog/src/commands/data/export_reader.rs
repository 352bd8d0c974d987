//! Reads what an export holds of one group: its live keys below the trim point, and then its log.

use anyhow::ensure;
use tokio::{sync::mpsc, task::JoinHandle};
use twinlog_client::{Client, Record, ReplyHeader, ScanRequest};

use super::range_reader::{RangeArguments, RangeReader};
use super::scan_reader::ScanReader;

/// Whole appends, unless the range starts or ends inside one.
pub struct ExportPage {
    pub header: ReplyHeader,
    pub records: Vec<Record>,
    /// An estimate of the group's records after this page.
    pub remaining_count: u64,
}

/// Reads a few pages ahead.
pub struct ExportReader {
    pub group: u32,
    pages: mpsc::Receiver<ExportPage>,
    task: JoinHandle<anyhow::Result<()>>,
}

impl ExportReader {
    pub fn start(client: Client, range: RangeArguments) -> Self {
        let (sender, pages) = mpsc::channel(1);
        Self { group: range.group, pages, task: tokio::spawn(send_pages(client, range, sender)) }
    }

    /// Returns the next page. There is always a first one, and the caller stops at `None` or an error.
    pub async fn read_page(&mut self) -> anyhow::Result<Option<ExportPage>> {
        let page = self.pages.recv().await;
        if page.is_none() {
            (&mut self.task).await??;
        }
        Ok(page)
    }
}

async fn send_pages(client: Client, mut range: RangeArguments, pages: mpsc::Sender<ExportPage>) -> anyhow::Result<()> {
    if range.from.is_none() {
        range = send_trimmed_keys(&client, range, &pages).await?;
    }
    let mut reader = RangeReader::start(client, &range).await?;
    while let Some(page) = reader.read_page().await? {
        let (header, remaining_count) = (page.header.unwrap_or_default(), reader.get_remaining_count());
        pages.send(ExportPage { header, records: page.records, remaining_count }).await?;
    }
    Ok(())
}

/// Sends the latest records of keys that are below the trim point, and returns the rest of `range`.
///
/// The end of that rest is fixed afterwards, so it has each record that has superseded a key meanwhile.
async fn send_trimmed_keys(
    client: &Client,
    mut range: RangeArguments,
    pages: &mpsc::Sender<ExportPage>,
) -> anyhow::Result<RangeArguments> {
    let offsets = client.get_offset_range(range.group).await?;
    range.from = Some(offsets.start);
    range.check_bounds(offsets.clone())?;
    if offsets.start == 0 {
        return Ok(range);
    }
    let mut reader = ScanReader::start(client.clone(), ScanRequest { group: range.group, ..ScanRequest::default() });
    while let Some(mut page) = reader.read_page().await? {
        let generation = page.header.unwrap_or_default().generation;
        let expected_generation = range.generation.filter(|generation| *generation != 0).unwrap_or(generation);
        ensure!(
            generation == expected_generation,
            "group {} is in generation {generation}, expected {expected_generation}",
            range.group
        );
        page.records.retain(|record| record.offset < page.start_offset);
        for record in &mut page.records {
            // The rest of its append may be trimmed, so an import must not wait for it.
            record.last_in_append = true;
        }
        if let Some(count) = &mut range.count {
            page.records.truncate(usize::try_from(*count).unwrap_or(usize::MAX));
            *count -= page.records.len() as u64;
        }
        let (header, remaining_count) = (page.header.unwrap_or_default(), offsets.end - offsets.start);
        pages.send(ExportPage { header, records: page.records, remaining_count }).await?;
        (range.from, range.generation) = (Some(page.start_offset), Some(generation));
        if range.count == Some(0) || page.next_cursor.is_none_or(|cursor| cursor.next_offset >= page.start_offset) {
            break;
        }
    }
    Ok(range)
}
