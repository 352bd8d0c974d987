//! Turns the entries of one group into files of its archive.
//!
//! A log file has a few entries of each of up to 500 groups. So the entries wait in a scratch file until their day ends.

use std::io::{BufReader, Read, Seek, Write};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use tempfile::SpooledTempFile;
use tokio::task::JoinHandle;
use twinlog_state_machine::{Command, list_changes};

use super::context::{CompactionContext, DAY_MS};
use super::file::FileBuilder;
use super::index::{Bounds, Extent, ExtentSource, GroupArchive, GroupIndex, Position, Progress};
use crate::chain::run_computation;
use crate::item::{Item, Payload};
use crate::manifest::{Manifest, Series};
use crate::manifest_extension::RecoveryIndexes;

/// The entries of a group stay in memory up to this size.
const MAX_SPOOLED_BYTES: usize = 256 << 10;
const SCRATCH_BUFFER_BYTES: usize = 64 << 10;

/// The appends of the next file. Each has its log index and its size before it.
struct PendingAppends {
    scratch_file: SpooledTempFile,
    /// What follows the contents of `scratch_file`.
    buffer: Vec<u8>,
    append_count: usize,
    byte_count: usize,
    offsets: Range<u64>,
    /// Set if the append before them lacks records. Only a restore from a base logs such an append, for trimmed records.
    follows_sparse_append: bool,
}

impl PendingAppends {
    fn add_append(&mut self, log_index: u64, command: &[u8], offsets: Range<u64>) -> std::io::Result<()> {
        for part in [&log_index.to_le_bytes()[..], &(command.len() as u64).to_le_bytes(), command] {
            self.buffer.extend_from_slice(part);
        }
        self.append_count += 1;
        self.byte_count += command.len();
        self.offsets.end = offsets.end;
        if self.buffer.len() >= SCRATCH_BUFFER_BYTES {
            self.scratch_file.write_all(&self.buffer)?;
            self.buffer.clear();
        }
        Ok(())
    }

    fn encode_file(mut self, group: u32) -> Result<(Bytes, Extent)> {
        self.scratch_file.rewind()?;
        let mut reader = BufReader::with_capacity(SCRATCH_BUFFER_BYTES, self.scratch_file).chain(&self.buffer[..]);
        let mut builder = FileBuilder::default();
        for _ in 0..self.append_count {
            let mut numbers = [[0; 8]; 2];
            reader.read_exact(numbers.as_flattened_mut())?;
            let [log_index, byte_count] = numbers.map(u64::from_le_bytes);
            let mut command = Vec::with_capacity((byte_count as usize).min(self.byte_count));
            reader.by_ref().take(byte_count).read_to_end(&mut command)?;
            Command::verify(&command).context("a scratch file is corrupt")?;
            for change in list_changes(&command.into(), group) {
                builder.add_change(log_index, change)?;
            }
        }
        builder.encode_file()
    }
}

pub(super) struct GroupCompactor {
    context: Arc<CompactionContext>,
    archive: GroupArchive,
    /// Returns the index after the last commit, which runs beside the reads of further log files. Unset only after a failure.
    commit_task: Option<JoinHandle<Result<GroupIndex>>>,
    /// As it will be once `pending` is stored.
    progress: Progress,
    /// That of `commit_task`.
    committed_progress: Progress,
    pending: Option<PendingAppends>,
    /// The number of the latest entry's day.
    day: Option<u64>,
    has_sparse_append: bool,
    /// As the last log file has them, without placeholders.
    stored_series: Vec<Series>,
    /// As the last log file has them.
    recovery_indexes: RecoveryIndexes,
    /// Set at the first entry that is too recent, or at a series of which it is not known yet what it replaces.
    is_stopped: bool,
}

impl GroupCompactor {
    pub async fn load_state(
        context: Arc<CompactionContext>,
        archive: GroupArchive,
        last_manifest: &Manifest,
    ) -> Result<Self> {
        let series = last_manifest.get_group(archive.group).map_or(&[][..], |stored| &stored.series);
        let recovery_indexes =
            last_manifest.extension.recovery_indexes.get(&archive.group).cloned().unwrap_or_default();
        let mut index = archive.load_index().await?;
        index.create_page();
        let progress = index.progress;
        Ok(Self {
            context,
            archive,
            commit_task: Some(tokio::spawn(std::future::ready(Ok(index)))),
            progress,
            committed_progress: progress,
            pending: None,
            day: None,
            has_sparse_append: false,
            stored_series: series.iter().copied().filter(|series| !series.is_placeholder()).collect(),
            recovery_indexes,
            is_stopped: false,
        })
    }

    /// Returns the number of the next log file that the group needs.
    pub fn get_next_file(&self) -> Option<u64> {
        (!self.is_stopped).then_some(self.progress.next_file)
    }

    /// Adds the group's `items` of the log file with `manifest`.
    pub async fn add_log_file(&mut self, manifest: &Manifest, items: Vec<Item>) -> Result<()> {
        let (group, number) = (self.archive.group, manifest.file_id.number);
        if self.get_next_file().is_none_or(|next_file| number < next_file) {
            return Ok(());
        }
        let series = manifest.get_group(group).and_then(|stored| stored.series.last());
        if let Some(series) = series.filter(|series| !series.is_placeholder()) {
            if series.number > self.progress.series {
                let follows_gap = self.progress.series > 0 && number > self.progress.next_file;
                ensure!(
                    !follows_gap || series.generation == self.progress.generation,
                    "only the log files that are unreadable or pruned tell which records a forced recovery has lost"
                );
                let named_index = manifest.extension.first_lost_indexes.get(&group).copied();
                let Some(first_replaced_index) = self.find_first_replaced_index(series, named_index) else {
                    self.is_stopped = true;
                    return Ok(());
                };
                self.start_series(series, first_replaced_index).await?;
            }
            let latest_series = self.stored_series.last().filter(|latest| latest.number == series.number);
            let is_latest_series = latest_series.is_some();
            self.progress.generation = latest_series.unwrap_or(series).generation;
            self.progress.next_file = number;
            for item in items {
                // The archive must not end in a series that a forced recovery has replaced.
                self.is_stopped = is_latest_series && self.context.stop_times.contains(&item.logical_time);
                if self.is_stopped {
                    return Ok(());
                }
                if item.index > self.progress.last_index {
                    self.add_item(item).await?;
                }
            }
        }
        self.progress.next_file = number + 1;
        Ok(())
    }

    /// Returns the first index whose archived entry `series` replaces. None that it lacks may be removed unless it is lost.
    /// `series` and `named_index` are from its first file.
    ///
    /// Returns `None` while the last series is behind the archive: a trim can still end it before it has copied the kept
    /// entries, and a further recovery that it continues through can still lose them.
    fn find_first_replaced_index(&self, series: &Series, named_index: Option<u64>) -> Option<u64> {
        let Progress { generation: old_generation, last_index, .. } = self.progress;
        let stored = self.stored_series.iter().find(|stored| stored.number == series.number).unwrap_or(series);
        let find_index = |generation| self.recovery_indexes.find_first_lost_index(old_generation, generation);
        let start_index = named_index.or_else(|| find_index(series.generation));
        let is_before_end = |index: u64| stored.last_index + 1 < index;
        let has_passed_recovery = stored.last_epoch.is_some_and(|[generation, ..]| generation > old_generation);
        let is_behind = !has_passed_recovery && is_before_end(start_index.unwrap_or(u64::MAX).min(last_index + 1));
        if is_behind && self.stored_series.last() == Some(stored) {
            return None;
        }
        if stored.generation == old_generation {
            return Some(u64::MAX);
        }
        // The series can have continued through further recoveries, whose indexes must be known too.
        let is_start_known = start_index.is_some() || series.generation == old_generation;
        let first_lost_index =
            if stored.generation == series.generation { start_index } else { find_index(stored.generation) };
        Some(match first_lost_index {
            // A trim has ended the series before it has copied the entries that the recovery has kept.
            Some(index) if is_behind && is_start_known && is_before_end(index) => index,
            // The kept replica can have entries before that index that were never committed, so the series is the better source.
            _ => start_index.unwrap_or(u64::MAX).min(series.compacted_index + 1),
        })
    }

    /// Removes the records from `first_replaced_index` on, and continues with `series` after the others.
    async fn start_series(&mut self, series: &Series, first_replaced_index: u64) -> Result<()> {
        if self.pending.is_some() {
            self.commit_progress().await?;
        }
        let (archive, mut index) = (self.archive.clone(), self.wait_for_commit().await?);
        self.commit_task = Some(tokio::spawn(async move {
            remove_records(&archive, &mut index, |position| position.log_index >= first_replaced_index).await?;
            Ok(index)
        }));
        let last_index = self.progress.last_index.min(first_replaced_index.saturating_sub(1));
        (self.progress.series, self.progress.last_index, self.day) = (series.number, last_index, None);
        Ok(())
    }

    async fn add_item(&mut self, Item { index, logical_time, payload }: Item) -> Result<()> {
        let Payload::Command(bytes) = payload else { bail!("entry {index} is a state") };
        let command = Command::parse(&bytes)?;
        // An item of format version 1 has no logical time.
        let day = logical_time.max(command.get_header().map_or(0, |header| header.timestamp_ms)) / DAY_MS;
        if self.day.is_some_and(|previous_day| day > previous_day) {
            // This also keeps an idle group from holding back the next run.
            self.commit_progress().await?;
        }
        self.day = self.day.max(Some(day));
        if let Command::Append { records, .. } = command
            && let offsets = records.get_offsets()
            && !offsets.is_empty()
        {
            if records.count() as u64 == offsets.end - offsets.start {
                self.add_append(index, &bytes, offsets).await?;
            } else {
                // Otherwise the few appends between each two sparse ones would get a file.
                self.pending.take_if(|pending| pending.follows_sparse_append);
                self.has_sparse_append = true;
            }
        }
        self.progress.last_index = index;
        Ok(())
    }

    async fn add_append(&mut self, log_index: u64, command: &[u8], offsets: Range<u64>) -> Result<()> {
        let max_file_bytes = self.context.options.max_file_bytes;
        let is_finished =
            |pending: &PendingAppends| pending.offsets.end != offsets.start || pending.byte_count >= max_file_bytes;
        if self.pending.as_ref().is_some_and(is_finished) {
            self.commit_progress().await?;
        }
        let directory = &self.context.options.scratch_directory;
        let pending = self.pending.get_or_insert_with(|| PendingAppends {
            scratch_file: tempfile::spooled_tempfile_in(MAX_SPOOLED_BYTES, directory),
            buffer: Vec::new(),
            append_count: 0,
            byte_count: 0,
            offsets: offsets.clone(),
            follows_sparse_append: std::mem::take(&mut self.has_sparse_append),
        });
        let result = pending.add_append(log_index, command, offsets);
        result.with_context(|| format!("cannot write to the scratch directory {}", directory.display()))
    }

    /// Returns the index after the last commit.
    pub async fn wait_for_commit(&mut self) -> Result<GroupIndex> {
        self.commit_task.take().context("an earlier commit has failed")?.await?
    }

    /// Starts to store the pending appends and the progress.
    pub async fn commit_progress(&mut self) -> Result<()> {
        if self.progress == self.committed_progress {
            return Ok(());
        }
        let (context, archive, mut index) = (self.context.clone(), self.archive.clone(), self.wait_for_commit().await?);
        (index.progress, self.committed_progress) = (self.progress, self.progress);
        let pending = self.pending.take();
        // Waiting here bounds the scratch files, if the log files are read faster than their records are sorted.
        let permit = context.reserve_memory(pending.as_ref().map_or(0, |pending| pending.byte_count)).await?;
        self.commit_task = Some(tokio::spawn(async move {
            if let Some(pending) = pending {
                add_file(&context, &archive, &mut index, pending).await?;
            }
            archive.commit_index(&mut index).await?;
            drop(permit);
            index.create_page();
            Ok(index)
        }));
        Ok(())
    }
}

impl Drop for GroupCompactor {
    fn drop(&mut self) {
        self.commit_task.iter().for_each(JoinHandle::abort);
    }
}

async fn add_file(
    context: &CompactionContext,
    archive: &GroupArchive,
    index: &mut GroupIndex,
    pending: PendingAppends,
) -> Result<()> {
    let (group, offsets) = (archive.group, pending.offsets.clone());
    let (contents, mut extent) = run_computation(pending.byte_count, move || pending.encode_file(group)).await??;
    // Below format version 6, a series does not name the first index that a forced recovery has lost.
    remove_records(archive, index, |position| position.offset >= offsets.start).await?;
    match index.get_end_offset() {
        Some(end_offset) if end_offset == offsets.start => extent.first_record = None,
        Some(end_offset) => context.record_gap(group, end_offset..offsets.start),
        None => {}
    }
    if let ExtentSource::File(file) = &extent.source {
        context.record_file(offsets.end - offsets.start, contents.len() as u64);
        // The name has the checksum, so this replaces only an equal or a damaged file.
        archive.store.replace_object(&archive.get_object_name(&file.name), contents).await?;
    }
    index.start_offset = index.start_offset.min(offsets.start);
    index.extents.push(extent);
    Ok(())
}

/// Removes the last records from `index`, as far as `is_replaced` accepts them.
async fn remove_records(
    archive: &GroupArchive,
    index: &mut GroupIndex,
    is_replaced: impl Fn(Position) -> bool + Sync,
) -> Result<()> {
    while let Some(extent) = index.extents.pop_if(|extent| is_replaced(extent.bounds.max)) {
        match &extent.source {
            _ if is_replaced(extent.bounds.min) || extent.bounds.max.offset < index.start_offset => {}
            ExtentSource::Page(number) => index.extents.extend(archive.read_page(*number, extent.bounds).await?),
            ExtentSource::File(file) => {
                let mut positions = Vec::new();
                for run in archive.find_blocks(file, None).await? {
                    run.visit_rows(&mut |_, position, _| {
                        let is_kept = position.offset <= extent.bounds.max.offset && !is_replaced(position);
                        positions.extend(is_kept.then_some(position));
                        Ok(())
                    })
                    .await?;
                }
                index.extents.extend(Bounds::from_positions(positions).map(|bounds| Extent { bounds, ..extent }));
            }
        }
    }
    Ok(())
}
