//! Reads what one group's log adds to its series, and moves the cursor that holds the rest.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use bytes::Bytes;
use twinlog_client::Client;
use twinlog_proto::v1::{CommitCursorRequest, EntryTerm, ReadEntriesReply, ReadEntriesRequest};
use twinlog_state_machine::Command;

use super::live_keys::{LiveKeyScan, has_lost_keys};
use crate::manifest::GroupManifest;

/// One step of a node's I/O scheduler.
const PAGE_BYTES: u32 = 256 << 10;

/// Where a read of a group has ended.
#[derive(Debug)]
pub(super) enum ReadEnd {
    /// The file was full before the group's turn.
    NotStarted,
    /// The group has more for the next file.
    Unfinished,
    /// Every record that was committed at the start is read.
    Current,
    /// The remaining records have only one copy.
    SingleCopy,
    Failed(anyhow::Error),
}

/// The part of one group in the next file.
pub(super) struct GroupPart {
    /// The state after `commands`.
    pub manifest: GroupManifest,
    pub commands: Vec<Bytes>,
    pub end: ReadEnd,
}

pub(super) struct GroupReader {
    client: Client,
    group: u32,
    cursor_name: String,
    /// The generation and the offset of this process's last commit of the cursor.
    committed_position: Option<(u64, u64)>,
}

impl GroupReader {
    pub fn new(client: Client, group: u32, cursor_name: &str) -> Self {
        Self { client, group, cursor_name: cursor_name.to_owned(), committed_position: None }
    }

    pub fn get_group(&self) -> u32 {
        self.group
    }

    /// Continues the `stored` series while the file has `free_bytes`. What precedes a failure is kept.
    pub async fn read_part(&mut self, stored: GroupManifest, free_bytes: &AtomicI64) -> GroupPart {
        let mut part = GroupPart { manifest: stored, commands: Vec::new(), end: ReadEnd::NotStarted };
        if free_bytes.load(Relaxed) > 0 || self.committed_position.is_none() {
            part.end = self.read_pages(&mut part, free_bytes).await.unwrap_or_else(ReadEnd::Failed);
        }
        part
    }

    async fn read_pages(&mut self, part: &mut GroupPart, free_bytes: &AtomicI64) -> Result<ReadEnd> {
        let mut page = self.read_first_page(&mut part.manifest).await?;
        let target_offset = page.end_offset;
        let mut scan = LiveKeyScan::new(self.group, &part.manifest);
        loop {
            let is_empty = page.last_index == part.manifest.last_index;
            let is_last = page.last_index >= page.two_copy_index;
            let commands = self.accept_page(&mut part.manifest, page, &mut scan).await?;
            free_bytes.fetch_sub(commands.iter().map(Bytes::len).sum::<usize>() as i64, Relaxed);
            part.commands.extend(commands);
            if is_last && part.manifest.end_offset >= target_offset && part.manifest.is_consistent() {
                return Ok(ReadEnd::Current);
            } else if is_empty {
                return Ok(ReadEnd::SingleCopy);
            } else if free_bytes.load(Relaxed) <= 0 {
                return Ok(ReadEnd::Unfinished);
            }
            page = self.read_entries(part.manifest.last_index, PAGE_BYTES).await?;
            if !is_unchanged(&part.manifest, &page) {
                return Ok(ReadEnd::Unfinished);
            }
        }
    }

    /// Returns the page that follows `manifest`, which starts a new series if the log does not continue it.
    async fn read_first_page(&mut self, manifest: &mut GroupManifest) -> Result<ReadEntriesReply> {
        let page = self.read_entries(manifest.last_index, PAGE_BYTES).await?;
        if continues_series(manifest, &page) {
            manifest.generation = get_generation(&page);
            self.commit_cursor(manifest).await?;
            return Ok(page);
        }
        let page = self.read_entries(0, PAGE_BYTES).await?;
        let next_series = GroupManifest {
            series: manifest.series + 1,
            generation: get_generation(&page),
            start_offset: page.start_offset,
            consistent_offset: page.start_offset,
            previous_timestamp_ms: manifest.previous_timestamp_ms.max(manifest.last_timestamp_ms),
            ..GroupManifest::default()
        };
        self.send_cursor(&next_series, true).await?;
        if manifest.request_count > 0 {
            tracing::warn!(
                group = self.group,
                archived_offset = manifest.end_offset,
                start_offset = page.start_offset,
                generation = next_series.generation,
                "after a forced trim or recovery the log does not continue the archive, so the group is copied again"
            );
        }
        *manifest = next_series;
        Ok(page)
    }

    /// Returns what the archive keeps of `page`, and advances `manifest` past it. A failure leaves that unchanged.
    async fn accept_page(
        &self,
        manifest: &mut GroupManifest,
        page: ReadEntriesReply,
        scan: &mut LiveKeyScan,
    ) -> Result<Vec<Bytes>> {
        let (mut next, mut commands) = (*manifest, Vec::with_capacity(page.commands.len()));
        for (position, command) in (0..).zip(page.commands) {
            if let Some(command) = scan.filter_command(&self.client, command, position < page.forgotten_count).await? {
                next.add_request(&Command::parse(&command)?)?;
                commands.push(command);
            }
        }
        (next.last_index, next.last_term) = (page.last_index, page.last_term.map(convert_term));
        if manifest.end_offset < manifest.start_offset {
            next.has_lost_keys = next.has_lost_keys || has_lost_keys(&self.client, self.group, &next).await?;
            // Each record that has made the scan or a compaction omit an older one is in the log by now.
            let state = self.read_entries(next.last_index, 0).await?;
            ensure!(is_unchanged(&next, &state), "a forced trim or recovery has interrupted the copy of the live keys");
            (next.consistent_offset, next.consistent_timestamp_ms) = (state.end_offset, state.last_timestamp);
            if page.last_index >= page.two_copy_index && page.two_copy_offset >= next.start_offset {
                next.end_offset = next.get_held_offset();
            }
        }
        *manifest = next;
        Ok(commands)
    }

    async fn read_entries(&self, after_index: u64, max_bytes: u32) -> Result<ReadEntriesReply> {
        let request = ReadEntriesRequest { group: self.group, after_index, max_bytes, ..Default::default() };
        Ok(self.client.execute(request, self.client.get_config().timeout).await.try_into()?)
    }

    /// Holds the history after `stored`, which must be durable in the archive, and releases what precedes it.
    pub async fn commit_cursor(&mut self, stored: &GroupManifest) -> Result<()> {
        if self.committed_position == Some((stored.generation, stored.get_held_offset())) {
            return Ok(());
        }
        self.send_cursor(stored, false).await
    }

    async fn send_cursor(&mut self, manifest: &GroupManifest, rewind: bool) -> Result<()> {
        let (generation, offset) = (manifest.generation, manifest.get_held_offset());
        let (group, name) = (self.group, self.cursor_name.clone());
        let request =
            CommitCursorRequest { group, name, offset, generation, holding: true, rewind, ..Default::default() };
        self.client.commit_cursor(request).await?;
        self.committed_position = Some((generation, offset));
        Ok(())
    }
}

fn get_generation(page: &ReadEntriesReply) -> u64 {
    page.header.unwrap_or_default().generation
}

fn convert_term(term: EntryTerm) -> (u64, u64) {
    (term.generation, term.term)
}

/// Returns whether the log that `page` comes from has the archived entries as its prefix, and every record after them.
fn continues_series(manifest: &GroupManifest, page: &ReadEntriesReply) -> bool {
    let has_prefix = match (manifest.last_term, page.previous_term) {
        _ if manifest.last_index == 0 => true,
        // An inconsistent series also depends on later records, because of which it omits keys.
        (Some(archived_term), Some(term)) if manifest.is_consistent() => convert_term(term) == archived_term,
        _ => get_generation(page) == manifest.generation,
    };
    has_prefix && manifest.last_index <= page.commit_index && page.start_offset <= manifest.get_held_offset()
}

fn is_unchanged(manifest: &GroupManifest, page: &ReadEntriesReply) -> bool {
    get_generation(page) == manifest.generation && continues_series(manifest, page)
}
