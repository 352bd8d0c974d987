//! Reads a range of offsets in pages, for `read` and `export`.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use tokio::task::JoinHandle;
use twinlog_client::limits::MAX_READ_RECORDS;
use twinlog_client::{Client, Error, ReadReply, ReadRequest};

use super::page_size::{MIN_PAGE_BYTES, adapt_page_bytes};
use super::record_format::{warn_of_partial_end, warn_of_partial_start};
use super::retry_after_trims;
use crate::arguments::UsageError;

/// Selects a range of one group's records.
#[derive(Clone, Copy, clap::Args)]
pub struct RangeArguments {
    /// The group
    #[arg(long, value_name = "G")]
    pub group: u32,
    /// The first offset [default: the lowest one that is not trimmed]
    #[arg(long, value_name = "OFFSET")]
    pub from: Option<u64>,
    /// Stop before this offset. Fails if the log ends earlier [default: the end of the log when the command starts]
    #[arg(long, value_name = "OFFSET")]
    pub to: Option<u64>,
    /// Stop after this many records
    #[arg(long, visible_alias = "limit", value_name = "N")]
    pub count: Option<u64>,
    /// Fail unless the group has this generation
    #[arg(long, value_name = "N")]
    pub generation: Option<u64>,
}

impl RangeArguments {
    /// Fails if `to` is outside `offsets`, which go from the first offset to the end of the log.
    pub fn check_bounds(&self, Range { start, end }: Range<u64>) -> anyhow::Result<()> {
        let Some(to) = self.to else { return Ok(()) };
        if let Some(from) = self.from.filter(|&from| from > to) {
            bail!(UsageError::new(format!("--to is {to}, which is below --from {from}")));
        }
        ensure!(start <= to, "--to is {to}, which is below the first offset {start}");
        ensure!(to <= end, "--to is {to}, but the log of group {} ends at offset {end}", self.group);
        Ok(())
    }
}

/// Returns the pages of a range, all of one generation. It fetches one page ahead.
pub struct RangeReader {
    client: Client,
    arguments: RangeArguments,
    generation: u64,
    /// The offsets that have not been returned. The first page limits the end to that of the log.
    remaining: Range<u64>,
    is_first_page: bool,
    first_page: Option<ReadReply>,
    is_incomplete: bool,
    max_bytes: u32,
    min_page_duration: Duration,
    next_page: Option<JoinHandle<(Result<ReadReply, Error>, Duration)>>,
}

impl RangeReader {
    /// Fetches the first page.
    pub async fn start(client: Client, arguments: &RangeArguments) -> anyhow::Result<Self> {
        let fetch_first_page = async || {
            let mut reader = Self::request_first_page(client.clone(), arguments).await?;
            reader.first_page = reader.read_page().await?;
            Ok(reader)
        };
        retry_after_trims(&client, || arguments.from.is_none(), fetch_first_page).await
    }

    async fn request_first_page(client: Client, arguments: &RangeArguments) -> anyhow::Result<Self> {
        let start = match arguments.from {
            Some(offset) => offset,
            None => client.get_offset_range(arguments.group).await?.start,
        };
        let to = arguments.to.unwrap_or(u64::MAX);
        arguments.check_bounds(start..u64::MAX)?;
        let remaining = start..to.min(start.saturating_add(arguments.count.unwrap_or(u64::MAX)));
        let generation = arguments.generation.unwrap_or(0);
        let mut reader = Self {
            client,
            arguments: *arguments,
            generation,
            remaining,
            is_first_page: true,
            first_page: None,
            is_incomplete: false,
            max_bytes: MIN_PAGE_BYTES,
            min_page_duration: Duration::MAX,
            next_page: None,
        };
        reader.request_page();
        Ok(reader)
    }

    /// Returns the generation of the returned pages.
    pub fn get_generation(&self) -> u64 {
        self.generation
    }

    /// Returns whether the last returned page ends inside an append.
    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// Returns the number of records after the last returned page.
    pub fn get_remaining_count(&self) -> u64 {
        self.remaining.end.saturating_sub(self.remaining.start)
    }

    /// Returns the next page. There is always a first one, which may have no records.
    pub async fn read_page(&mut self) -> anyhow::Result<Option<ReadReply>> {
        if self.first_page.is_some() {
            return Ok(self.first_page.take());
        }
        let Some(request) = self.next_page.take() else { return Ok(None) };
        let (result, duration) = request.await?;
        let mut page = result?;
        self.max_bytes =
            adapt_page_bytes(&page.records, duration, &mut self.min_page_duration, self.client.get_config().timeout);
        self.arguments.check_bounds(self.remaining.start..page.end_offset)?;
        self.generation = page.header.unwrap_or_default().generation;
        self.remaining.end = self.remaining.end.min(page.end_offset);
        page.records.retain(|record| record.offset < self.remaining.end);
        if page.starts_inside_append && !page.records.is_empty() && self.is_first_page {
            warn_of_partial_start(self.remaining.start);
        }
        self.is_first_page = false;
        self.remaining.start += page.records.len() as u64;
        self.is_incomplete = page.incomplete && !page.records.is_empty();
        if self.is_incomplete && self.remaining.is_empty() {
            warn_of_partial_end(self.remaining.start - 1);
        }
        if !self.remaining.is_empty() {
            let Range { start, end } = self.remaining;
            ensure!(!page.records.is_empty(), "the node returned no record at offset {start}, below the end {end}");
            self.request_page();
        }
        Ok(Some(page))
    }

    fn request_page(&mut self) {
        let request = ReadRequest {
            group: self.arguments.group,
            from_offset: self.remaining.start,
            max_records: self.get_remaining_count().clamp(1, MAX_READ_RECORDS as u64) as u32,
            max_bytes: self.max_bytes,
            generation: self.generation,
            ..ReadRequest::default()
        };
        let client = self.client.clone();
        self.next_page = Some(tokio::spawn(async move {
            let start_time = Instant::now();
            (client.read(request).await, start_time.elapsed())
        }));
    }
}
