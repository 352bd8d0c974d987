//! Writes the received chunks as segments, which become the staged data of their replicas.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use twinlog_consensus::{Entry, GroupId};
use twinlog_state_machine::verify_entry;

use super::{Chunk, Download, FetchOutcome, Goal, RangeFetcher};
use crate::codec::{compute_checksum, decode_entries};
use crate::disk::key_cache::CacheId;
use crate::disk::layout::{LayoutExtension, LayoutWriter};
use crate::disk::pacing::PacedDisk;
use crate::file_system::is_disk_full_error;
use crate::storage::context::Context;
use crate::storage::scheduler::IoClass;
use crate::storage::space::{Reservation, finish_data_files};
use crate::storage::state_sync::message::Prefix;
use crate::storage::timers::Timer;
use crate::{DecodeError, OpenMode};

/// Small downloads wait this long after a job has started, so that many share its files, unless all are received. Each new file costs a commit of
/// the file system's journal, which delays WAL flushes.
const STAGING_INTERVAL: Duration = Duration::from_millis(100);
const MIN_EARLY_STAGING_SPACE_BYTES: i64 = 64 << 20;

pub(in crate::storage) struct StagingCompletion {
    first_file_id: u64,
    reservations: Vec<Reservation>,
    /// The group and the download ID of each output.
    downloads: Vec<(GroupId, u64)>,
    result: io::Result<Vec<Option<Vec<StagedPart>>>>,
}

impl RangeFetcher {
    /// Starts a job for the downloads that are complete or have enough for a segment. Returns false if there are none.
    pub(super) fn start_staging(&mut self, context: &mut Context) -> bool {
        let (is_buffer_full, segment_bytes) = (!self.has_buffer_space(context), context.disk.config.segment_bytes);
        let is_stalled = is_buffer_full && self.staging_file_ids.is_empty();
        if !is_stalled
            && context.timers.is_running(Timer::StagingInterval)
            && context.space.get_download_bytes() < segment_bytes / 2
            && !self.may_stage_early(context)
        {
            return false;
        }
        let (mut batch, mut reservations) = (Vec::new(), Vec::new());
        // Small and large downloads have a limit each, because a large one with a lower ID could fill every batch.
        let (mut small_bytes, mut large_bytes) = (0, 0);
        self.buffered_group_ids.retain(|group_id| {
            let Some(download) = self.downloads.get_mut(group_id) else { return false };
            let byte_count = download.get_buffered_bytes();
            let is_due = is_stalled || download.is_received() || byte_count >= segment_bytes / 2;
            let class_bytes = if download.is_large { &mut large_bytes } else { &mut small_bytes };
            if !is_due || download.is_staging || *class_bytes >= segment_bytes / 2 {
                return true;
            }
            download.is_staging = true;
            reservations.append(&mut download.reservations);
            download.staging_bytes = byte_count;
            *class_bytes += byte_count;
            let staged = context.replicas.get_log(*group_id).ok().and_then(|log| log.stored.staged.clone());
            if let Some(staged) = staged.filter(|staged| download.starts_caching(&staged.layout)) {
                download.cache_id = Some(context.replicas.take_cache_id(*group_id, &staged.layout));
            }
            batch.push((
                *group_id,
                download.request.download_id,
                (std::mem::take(&mut download.chunks), download.cache_id),
            ));
            false
        });
        if batch.is_empty() {
            return false;
        }
        let first_file_id = context.disk.get_next_file_id();
        self.staging_file_ids.push(first_file_id);
        context.timers.set_deadline(Timer::StagingInterval, context.timers.get_time() + STAGING_INTERVAL);
        let metadata_bytes = context.space.get_metadata_bytes();
        let stage = move |disk: PacedDisk| async move {
            let downloads: Vec<_> = batch.iter().map(|(group_id, download_id, _)| (*group_id, *download_id)).collect();
            let chunks = batch.into_iter().map(|(_, _, chunks)| chunks).collect();
            let result = stage_downloads(&disk, metadata_bytes, chunks).await;
            StagingCompletion { first_file_id, reservations, downloads, result }
        };
        context.jobs.start_paced_job(IoClass::StateSync, "stage chunks", stage);
        true
    }

    /// Returns whether no further chunk can join the next job. Each job pads its files, which a nearly full disk cannot afford.
    fn may_stage_early(&self, context: &Context) -> bool {
        self.staging_file_ids.is_empty()
            && context.space.get_usable_bytes() > MIN_EARLY_STAGING_SPACE_BYTES
            && self.downloads.values().all(Download::is_received)
    }

    /// Releases the space of a job. Returns its groups if it has found the disk full, while they still have their downloads.
    pub fn release_staging_space(&mut self, context: &mut Context, completion: &mut StagingCompletion) -> Vec<GroupId> {
        let position = self.staging_file_ids.iter().position(|file_id| *file_id == completion.first_file_id);
        position.map(|position| self.staging_file_ids.swap_remove(position));
        context
            .space
            .record_consumption(completion.reservations.drain(..).map(|reservation| reservation.get_bytes()).sum());
        // With key runs and padding, the files can take several times as much.
        context.space.request_check();
        let is_disk_full = completion.result.as_ref().is_err_and(is_disk_full_error);
        completion.downloads.iter().filter(|_| is_disk_full).map(|(group_id, _)| *group_id).collect()
    }

    /// Follows [`Self::release_staging_space`].
    pub fn complete_job(
        &mut self,
        context: &mut Context,
        completion: StagingCompletion,
    ) -> Vec<(GroupId, FetchOutcome)> {
        context.requests.request_manifest();
        let result = completion.result.inspect_err(|error| context.report_write_error("staging a transfer", error));
        let mut outputs = result.unwrap_or_default().into_iter();
        let finish_staging = |(group_id, download_id)| {
            Some((group_id, self.finish_staging(context, group_id, download_id, outputs.next().flatten())?))
        };
        completion.downloads.into_iter().filter_map(finish_staging).collect()
    }

    fn finish_staging(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        download_id: u64,
        parts: Option<Vec<StagedPart>>,
    ) -> Option<FetchOutcome> {
        let download = self.downloads.get_mut(&group_id);
        let download = download.filter(|download| download.request.download_id == download_id)?;
        let staged = context.replicas.get_log_mut(group_id).ok().and_then(|log| log.stored.staged.as_mut());
        let (Some(staged), Some(parts)) = (staged.map(Arc::make_mut), parts) else {
            self.fail_download(context, group_id, "a chunk is invalid or could not be written");
            return None;
        };
        download.is_staging = false;
        download.staging_bytes = 0;
        for (extension, prefix) in parts {
            // The last part is installed at once, and lookups need its filters.
            let is_last = extension.last_index == download.request.last_index;
            staged.layout.apply_extension(if is_last { extension } else { extension.without_summaries() });
            if let Some(prefix) = prefix {
                let layout = &mut staged.layout;
                layout.compacted_index = layout.last_index;
                layout.reference_index = layout.reference_index.max(prefix.reference_index);
                layout.dropped_tombstone_index = layout.dropped_tombstone_index.max(prefix.dropped_tombstone_index);
            }
        }
        if let Goal::Snapshot { offer, .. } = &download.goal {
            staged.last_epoch = offer.summary.get_epoch(staged.layout.last_index);
        }
        if staged.layout.last_index == download.request.last_index {
            self.finish_download(context, group_id)
        } else {
            None
        }
    }
}

/// Staged entries, and the sender's prefix if they are compacted.
type StagedPart = (LayoutExtension, Option<Prefix>);

/// Writes the chunks of each download. A download with an invalid chunk yields `None`.
async fn stage_downloads(
    disk: &PacedDisk,
    metadata_bytes: u64,
    downloads: Vec<(Vec<Chunk>, Option<CacheId>)>,
) -> io::Result<Vec<Option<Vec<StagedPart>>>> {
    let mut writer = LayoutWriter::new(disk, OpenMode::Create);
    let mut outputs = Vec::new();
    for (chunks, cache_id) in downloads {
        outputs.push(stage_chunks(&mut writer, &chunks, cache_id).await?);
    }
    finish_data_files(writer, metadata_bytes).map(|()| outputs)
}

async fn stage_chunks(
    writer: &mut LayoutWriter<'_>,
    chunks: &[Chunk],
    cache_id: Option<CacheId>,
) -> io::Result<Option<Vec<StagedPart>>> {
    let (compacted, uncompacted) = chunks.split_at(chunks.partition_point(Chunk::is_compacted));
    let mut parts = Vec::new();
    for part in [compacted, uncompacted] {
        let Some(last) = part.last() else { continue };
        let mut entries = Vec::new();
        if let Err(error) = part.iter().try_for_each(|chunk| decode_chunk(chunk, &mut entries)) {
            tracing::warn!(%error, "a peer sent an invalid chunk");
            return Ok(None);
        }
        let byte_count = part.iter().map(|chunk| chunk.entries.len() as u64).sum();
        let extension = writer.write_extension(entries.iter(), byte_count, last.header.last_index, cache_id).await?;
        parts.push((extension, last.is_compacted().then_some(last.header.prefix)));
    }
    Ok(Some(parts))
}

/// Verifies a chunk that must have no gap unless it is compacted or partial, and appends its entries.
pub(super) fn decode_chunk(chunk: &Chunk, entries: &mut Vec<Entry>) -> Result<(), DecodeError> {
    if compute_checksum(&chunk.entries) != chunk.header.checksum {
        return Err(DecodeError("the checksum of a chunk does not match"));
    }
    let may_have_gaps = chunk.is_compacted() || chunk.is_partial;
    let mut next_index = chunk.header.request.first_index;
    for entry in decode_entries(&chunk.entries) {
        let entry = entry?;
        let last_allowed_index = if may_have_gaps { chunk.header.last_index } else { next_index };
        if !(next_index..=last_allowed_index).contains(&entry.index) {
            return Err(DecodeError("the entries of a chunk are out of order"));
        }
        verify_entry(&entry)?;
        next_index = entry.index.get_next();
        entries.push(entry);
    }
    if may_have_gaps || next_index == chunk.header.last_index.get_next() {
        Ok(())
    } else {
        Err(DecodeError("the entries of a chunk do not end at its last index"))
    }
}
