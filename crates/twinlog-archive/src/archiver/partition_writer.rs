//! Adds one file at a time to a partition.
//!
//! Each round starts from what the store has, so nothing depends on the outcome of an earlier write or on being the
//! only archiver. A cursor moves only after the file and the manifest are durable.

use std::sync::atomic::AtomicI64;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures::{StreamExt, stream};
use tokio::{task::spawn_blocking, time::sleep};
use twinlog_client::Client;

use super::ArchiverTotals;
use super::group_reader::{GroupPart, GroupReader, ReadEnd};
use crate::catalog::Partition;
use crate::manifest::{GroupManifest, Manifest};
use crate::record_file::{GroupCommands, encode_record_file};

const CONCURRENT_GROUP_COUNT: usize = 8;
const MAX_CONFLICT_DELAY: Duration = Duration::from_millis(200);

struct GroupState {
    reader: GroupReader,
    last_end: ReadEnd,
    /// The start of the last round that stored everything that the group had.
    current_at_ms: Option<u64>,
}

pub(super) struct PartitionWriter {
    partition: Partition,
    max_file_bytes: u64,
    /// In the order of their next reads.
    groups: Vec<GroupState>,
    totals: ArchiverTotals,
}

impl PartitionWriter {
    pub fn new(client: &Client, partition: Partition, cursor_name: &str, max_file_bytes: u64) -> Self {
        let groups = partition.groups.clone().map(|group| GroupState {
            reader: GroupReader::new(client.clone(), group, cursor_name),
            last_end: ReadEnd::NotStarted,
            current_at_ms: None,
        });
        Self { groups: groups.collect(), partition, max_file_bytes, totals: ArchiverTotals::default() }
    }

    pub fn get_totals(&self) -> ArchiverTotals {
        self.totals
    }

    /// Returns whether the next round has work that is not new.
    pub fn has_backlog(&self) -> bool {
        self.groups.iter().any(|state| matches!(state.last_end, ReadEnd::NotStarted | ReadEnd::Unfinished))
    }

    /// Iterates over the groups of which no round has stored everything.
    pub fn list_incomplete_groups(&self) -> impl Iterator<Item = (u32, &ReadEnd)> {
        let states = self.groups.iter().filter(|state| state.current_at_ms.is_none());
        states.map(|state| (state.reader.get_group(), &state.last_end))
    }

    /// Iterates over the groups that failed in the last round.
    pub fn list_failures(&self) -> impl Iterator<Item = (u32, &anyhow::Error)> {
        self.groups.iter().filter_map(|state| match &state.last_end {
            ReadEnd::Failed(error) => Some((state.reader.get_group(), error)),
            _ => None,
        })
    }

    /// Stores up to one file. Fails only if the store does.
    pub async fn run_round(&mut self) -> Result<()> {
        let start_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let mut manifest = self.partition.load_manifest().await?;
        self.partition.flush_last_file(&manifest).await?;
        let mut parts = self.read_parts(&manifest).await;
        if !self.store_parts(&mut manifest, &mut parts).await? {
            // Another archiver was faster, or the reply was lost. The next round continues after that file.
            self.groups.iter_mut().for_each(|state| state.last_end = ReadEnd::NotStarted);
            sleep(MAX_CONFLICT_DELAY.mul_f64(rand::random())).await;
            return Ok(());
        }
        let get_time = |(state, part): (&GroupState, &GroupPart)| match part.end {
            ReadEnd::Current => Some(start_ms),
            _ => state.current_at_ms,
        };
        let oldest_ms = self.groups.iter().zip(&parts).map(get_time).min().flatten();
        manifest.complete_until_ms = manifest.complete_until_ms.max(oldest_ms);
        self.partition.save_manifest(&manifest).await?;
        let commits = self.groups.iter_mut().zip(parts).map(|(state, part)| state.finish_round(part, start_ms));
        stream::iter(Vec::from_iter(commits)).buffer_unordered(CONCURRENT_GROUP_COUNT).count().await;
        // A group with a long backlog must not keep the others out of the next file.
        self.groups.sort_by_key(|state| match state.last_end {
            ReadEnd::NotStarted => 0,
            ReadEnd::Unfinished => 2,
            _ => 1,
        });
        Ok(())
    }

    /// Returns a part for each of `self.groups`.
    async fn read_parts(&mut self, manifest: &Manifest) -> Vec<GroupPart> {
        let free_bytes = &AtomicI64::new(self.max_file_bytes.cast_signed());
        let mut reads = Vec::new();
        for (position, state) in self.groups.iter_mut().enumerate() {
            let stored = manifest.groups.get(&state.reader.get_group()).copied().unwrap_or_default();
            reads.push(async move { (position, state.reader.read_part(stored, free_bytes).await) });
        }
        let mut parts: Vec<_> = stream::iter(reads).buffer_unordered(CONCURRENT_GROUP_COUNT).collect().await;
        parts.sort_by_key(|(position, _)| *position);
        parts.into_iter().map(|(_, part)| part).collect()
    }

    /// Adds `parts` to `manifest`, and writes their file if they need one. Returns false if its number is taken.
    async fn store_parts(&mut self, manifest: &mut Manifest, parts: &mut [GroupPart]) -> Result<bool> {
        let mut footer = Manifest {
            source: manifest.source.clone(),
            first_group: manifest.first_group,
            file_count: manifest.file_count + 1,
            ..Manifest::default()
        };
        let (mut commands, mut record_count) = (GroupCommands::new(), 0);
        for (state, part) in self.groups.iter().zip(parts) {
            let group = state.reader.get_group();
            let stored = manifest.groups.insert(group, part.manifest).unwrap_or_default();
            if needs_file(&stored, &part.manifest) {
                let stored_count = if stored.series == part.manifest.series { stored.record_count } else { 0 };
                record_count += part.manifest.record_count - stored_count;
                footer.groups.insert(group, part.manifest);
                commands.insert(group, std::mem::take(&mut part.commands));
            }
        }
        if footer.groups.is_empty() {
            return Ok(true);
        }
        let contents = spawn_blocking(move || encode_record_file(&footer, commands)).await??;
        let byte_count = contents.len() as u64;
        if !self.partition.create_file(manifest.file_count, contents).await? {
            return Ok(false);
        }
        tracing::debug!(
            url = self.partition.get_file_url(manifest.file_count),
            record_count,
            byte_count,
            "stored a file"
        );
        manifest.file_count += 1;
        self.totals.add_totals(ArchiverTotals { file_count: 1, record_count, byte_count });
        Ok(true)
    }
}

impl GroupState {
    /// Releases the history that the stored `part` covers.
    async fn finish_round(&mut self, part: GroupPart, start_ms: u64) {
        self.last_end = match part.end {
            ReadEnd::NotStarted | ReadEnd::Failed(_) => part.end,
            end => self.reader.commit_cursor(&part.manifest).await.map_or_else(ReadEnd::Failed, |()| end),
        };
        if let ReadEnd::Current = self.last_end {
            self.current_at_ms = Some(start_ms);
        }
    }
}

/// Returns false if `next` has only passed entries that the archive does not keep, so that an idle log adds no file.
fn needs_file(stored: &GroupManifest, next: &GroupManifest) -> bool {
    let normalize = |manifest: &GroupManifest| GroupManifest {
        generation: manifest.generation.max(1),
        last_index: 0,
        last_term: None,
        ..*manifest
    };
    normalize(stored) != normalize(next)
}
