//! Writes received chunks as segments and key runs, which extend the staged data of their replicas.

use std::{io, sync::Arc, time::Duration};

use twinlog_consensus::GroupId;

use super::chunk::Chunk;
use super::downloads::Goal;
use super::message::Prefix;
use crate::disk::key_cache::CacheId;
use crate::disk::layout::{LayoutExtension, LayoutWriter};
use crate::disk::pacing::PacedDisk;
use crate::storage::scheduler::IoClass;
use crate::timer::{Timer, TimerId};
use crate::{OpenMode, Storage};

const MAX_STAGING_JOB_COUNT: usize = 2;
/// Small downloads wait this long after a job has started, so that many share its files. Each new file costs a commit of
/// the file system's journal, which delays WAL flushes.
const STAGING_INTERVAL: Duration = Duration::from_millis(100);
/// The last entries of a snapshot fill the key cache, so that the replica can lead at once. All of a long history would
/// evict the keys of the other groups.
const MAX_CACHED_ENTRY_COUNT: u64 = 1 << 21;

#[derive(Default)]
pub(in crate::storage) struct StagingJobs {
    /// The lowest file ID of each running job.
    first_file_ids: Vec<u64>,
}

impl StagingJobs {
    /// Returns the ID from which data files may belong to a running job.
    pub fn get_first_file_id(&self) -> Option<u64> {
        self.first_file_ids.iter().copied().min()
    }
}

impl Storage {
    pub(super) fn poll_staging(&mut self) {
        self.timers[TimerId::TransferStaging].poll_expiry(self.now);
        while self.transfers.staging.first_file_ids.len() < MAX_STAGING_JOB_COUNT && self.start_staging() {}
    }

    /// Starts a job for the downloads that are complete or have enough for a segment. Returns false if there are none.
    fn start_staging(&mut self) -> bool {
        let (downloads, staging) = (&mut self.transfers.downloads, &mut self.transfers.staging);
        let target_bytes = self.disk.config.segment_bytes / 2;
        let is_stalled = staging.first_file_ids.is_empty() && !downloads.has_buffer_space(&self.disk.config);
        if !is_stalled
            && !self.timers[TimerId::TransferStaging].is_stopped()
            && downloads.get_buffered_bytes() < target_bytes
        {
            return false;
        }
        let (batch, batch_bytes) = downloads.take_batch(if is_stalled { 0 } else { target_bytes }, target_bytes);
        if batch.is_empty() {
            return false;
        }
        let (mut download_ids, mut inputs) = (Vec::new(), Vec::new());
        for (group_id, chunks) in batch {
            let Some(download) = downloads.get_mut(group_id) else { continue };
            if download.cache_id.is_none()
                && matches!(download.goal, Goal::Snapshot { .. })
                && let Some(staged) = self.replicas.get_log(group_id).ok().and_then(|log| log.stored.staged.clone())
                && !staged.layout.has_losses()
                && download.request.last_index.0 - staged.layout.last_index.0 <= MAX_CACHED_ENTRY_COUNT
            {
                download.cache_id = Some(self.replicas.take_cache_id(group_id, &staged.layout));
            }
            download_ids.push((group_id, download.request.download_id));
            inputs.push((chunks, download.cache_id));
        }
        let first_file_id = self.disk.get_next_file_id();
        staging.first_file_ids.push(first_file_id);
        self.timers[TimerId::TransferStaging] = Timer::Running(self.now + STAGING_INTERVAL);
        let stage = |disk| stage_downloads(disk, inputs);
        self.start_paced_job(IoClass::Transfer, "stage chunks", stage, move |storage, result| {
            storage.transfers.downloads.release_buffer(batch_bytes);
            let file_ids = &mut storage.transfers.staging.first_file_ids;
            if let Some(position) = file_ids.iter().position(|file_id| *file_id == first_file_id) {
                file_ids.swap_remove(position);
            }
            storage.space.record_consumption(batch_bytes);
            storage.request_manifest();
            let mut outputs = result
                .inspect_err(|error| storage.report_write_error("staging a transfer", error))
                .unwrap_or_default()
                .into_iter();
            for (group_id, download_id) in download_ids {
                storage.finish_staging(group_id, download_id, outputs.next().flatten());
            }
        });
        true
    }

    fn finish_staging(&mut self, group_id: GroupId, download_id: u64, parts: Option<Vec<StagedPart>>) {
        let download = self.transfers.downloads.get_mut(group_id);
        let Some(download) = download.filter(|download| download.request.download_id == download_id) else { return };
        let staged = self.replicas.get_log_mut(group_id).ok().and_then(|log| log.stored.staged.as_mut());
        let (Some(staged), Some(parts)) = (staged.map(Arc::make_mut), parts) else {
            self.fail_download(group_id, "a chunk is invalid or could not be written");
            return;
        };
        download.finish_staging();
        for (extension, prefix) in parts {
            // The last part is installed at once, and lookups need its filters.
            let is_last = extension.last_index == download.request.last_index;
            staged.layout.apply_extension(if is_last { extension } else { extension.without_summaries() });
            if let Some(prefix) = prefix {
                (staged.layout.compacted_index, staged.layout.reference_index) =
                    (staged.layout.last_index, prefix.reference_index);
                staged.layout.dropped_tombstone_index = prefix.dropped_tombstone_index;
            }
        }
        if let Goal::Snapshot { offer, .. } = &download.goal {
            staged.last_epoch = offer.summary.get_epoch(staged.layout.last_index);
        }
        if staged.layout.last_index == download.request.last_index {
            self.finish_download(group_id);
        }
    }
}

/// Staged entries, and the sender's prefix if they are compacted.
type StagedPart = (LayoutExtension, Option<Prefix>);

/// Writes the chunks of each download. A download with an invalid chunk yields `None`.
async fn stage_downloads(
    disk: PacedDisk,
    downloads: Vec<(Vec<Chunk>, Option<CacheId>)>,
) -> io::Result<Vec<Option<Vec<StagedPart>>>> {
    let mut writer = LayoutWriter::new(&disk, OpenMode::Create);
    let mut outputs = Vec::new();
    for (chunks, cache_id) in downloads {
        outputs.push(stage_chunks(&mut writer, &chunks, cache_id).await?);
    }
    writer.finish().map(|()| outputs)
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
        if let Err(error) = part.iter().try_for_each(|chunk| chunk.decode_entries(&mut entries)) {
            tracing::warn!(%error, "a peer sent an invalid chunk");
            return Ok(None);
        }
        let byte_count = part.iter().map(|chunk| chunk.entries.len() as u64).sum();
        let extension = writer.write_extension(entries.iter(), byte_count, last.header.last_index, cache_id).await?;
        parts.push((extension, last.is_compacted().then_some(last.header.prefix)));
    }
    Ok(Some(parts))
}
