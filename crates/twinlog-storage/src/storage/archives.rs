//! Writes the entries that belong to no log to segments: those that an archived replica had in memory, and from format
//! version 5 the detached ones.

use std::io;
use std::sync::Arc;

use twinlog_consensus::{Entry, GroupId, LogIndex};

use super::RETRY_DELAY;
use super::context::Context;
use super::manifest_writer::ManifestWriter;
use super::scheduler::IoClass;
use super::space::{Reservation, SpaceClass, finish_data_files};
use super::timers::Timer;
use super::wal::Wal;
use crate::codec::get_payload_bytes;
use crate::disk::detached_entries::DetachedEntries;
use crate::disk::layout::{Layout, LayoutWriter};
use crate::disk::manifest::ArchivedReplica;
use crate::disk::pacing::PacedDisk;
use crate::disk::segment::{Segment, write_segments};
use crate::file_system::is_disk_full_error;
use crate::memory::ReplicaTable;
use crate::{OpenMode, PAGE_BYTES};

pub(super) struct ArchiveCompletion {
    freed_bytes: u64,
    result: io::Result<Vec<WrittenEntries>>,
}

enum UnwrittenEntries {
    Archive(Arc<ArchivedReplica>),
    Detached(GroupId, Arc<DetachedEntries>),
}

enum WrittenEntries {
    /// The layout has all entries of the archive.
    Archive(Arc<ArchivedReplica>, Arc<Layout>),
    /// Each fragment has one list of segments.
    Detached(GroupId, Arc<DetachedEntries>, Vec<Vec<Segment>>),
}

#[derive(Default)]
pub(super) struct ArchiveWriter {
    running_reservation: Option<Reservation>,
}

impl ArchiveWriter {
    /// Returns whether a job is running. No manifest may start meanwhile, because it would delete the job's files.
    pub fn is_writing(&self) -> bool {
        self.running_reservation.is_some()
    }

    /// One job writes all such entries: they share its files, and the WAL is freed only after the last of them.
    pub fn start_due_jobs(&mut self, context: &mut Context, wal: &Wal, manifest_writer: &ManifestWriter) {
        let has_entries =
            !context.replicas.get_archives().is_empty() || !context.replicas.get_detached_entries().is_empty();
        if !has_entries || self.is_writing() || context.timers.is_running(Timer::ArchiveRetry) {
            return;
        }
        let batch = list_unwritten_entries(context);
        if batch.is_empty() {
            return;
        }
        // The last pages of the segments and of the key runs are padded.
        let (mut peak_bytes, mut freed_bytes) = (2 * PAGE_BYTES as u64, manifest_writer.count_pinned_wal_bytes(wal));
        for (byte_count, is_in_wal) in batch.iter().flat_map(UnwrittenEntries::list_sizes) {
            peak_bytes += byte_count;
            // Otherwise the manifest has two copies of them.
            freed_bytes += if is_in_wal { 0 } else { 2 * byte_count };
        }
        self.running_reservation = context.space.reserve(SpaceClass::Checkpoint { freed_bytes }, peak_bytes);
        if !self.is_writing() {
            return context.timers.ensure_started(Timer::ArchiveRetry, 4 * RETRY_DELAY);
        }
        let metadata_bytes = context.space.get_metadata_bytes();
        context.jobs.start_paced_job(IoClass::Checkpoint, "write quarantined entries", move |disk| async move {
            ArchiveCompletion { freed_bytes, result: write_batch(&disk, batch, metadata_bytes).await }
        });
    }

    pub fn complete_job(
        &mut self,
        context: &mut Context,
        ArchiveCompletion { freed_bytes, result }: ArchiveCompletion,
    ) {
        let peak_bytes = self.running_reservation.take().map_or(0, |reservation| reservation.get_bytes());
        match result {
            Ok(batch) => {
                batch.into_iter().for_each(|written| written.record_in_table(&mut context.replicas));
                context.requests.request_manifest();
            }
            Err(error) => {
                if is_disk_full_error(&error) {
                    context.space.release_reserve(peak_bytes, freed_bytes);
                }
                context.timers.ensure_started(Timer::ArchiveRetry, 4 * RETRY_DELAY);
                context.report_write_error("a write of quarantined entries", &error);
            }
        }
    }
}

fn list_unwritten_entries(context: &Context) -> Vec<UnwrittenEntries> {
    let archives = context.replicas.get_archives().iter().filter(|archive| !archive.entries.is_empty());
    let detached = context
        .replicas
        .get_detached_entries()
        .iter()
        .filter(|(_, detached)| detached.fragments.iter().any(|fragment| fragment.get_segments().is_empty()));
    let detached = detached.map(|(group_id, detached)| UnwrittenEntries::Detached(*group_id, detached.clone()));
    archives.cloned().map(UnwrittenEntries::Archive).chain(detached).collect()
}

impl UnwrittenEntries {
    /// Returns the size of each part, and whether the manifest leaves that part to the WAL.
    fn list_sizes(&self) -> Vec<(u64, bool)> {
        let count_bytes = |entries: &[Entry]| entries.iter().map(|entry| get_payload_bytes(entry) as u64).sum();
        match self {
            Self::Archive(archive) => vec![(count_bytes(&archive.entries), archive.wal_range.is_some())],
            Self::Detached(_, detached) => {
                let fragments = detached.fragments.iter().filter(|fragment| fragment.get_segments().is_empty());
                fragments.map(|fragment| (count_bytes(&fragment.entries), fragment.get_wal_range().is_some())).collect()
            }
        }
    }

    async fn write_segments(self, writer: &mut LayoutWriter<'_>) -> io::Result<WrittenEntries> {
        let byte_count = self.list_sizes().into_iter().map(|(byte_count, _)| byte_count).sum();
        match self {
            Self::Archive(archive) => {
                let mut layout = Layout::clone(&archive.layout);
                let last_index = archive.entries.last().map_or(layout.last_index, |entry| entry.index);
                let extension = writer.write_extension(archive.entries.iter(), byte_count, last_index, None).await?;
                layout.apply_extension(extension.without_summaries());
                Ok(WrittenEntries::Archive(archive, Arc::new(layout)))
            }
            Self::Detached(group_id, detached) => {
                let mut segment_lists = Vec::new();
                for fragment in &detached.fragments {
                    segment_lists.push(match fragment.get_segments() {
                        [] => {
                            write_segments(&mut writer.segments, fragment.get_complete_entries(), LogIndex(0)).await?
                        }
                        segments => segments.to_vec(),
                    });
                }
                Ok(WrittenEntries::Detached(group_id, detached, segment_lists))
            }
        }
    }
}

async fn write_batch(
    disk: &PacedDisk,
    batch: Vec<UnwrittenEntries>,
    metadata_bytes: u64,
) -> io::Result<Vec<WrittenEntries>> {
    let (mut writer, mut outputs) = (LayoutWriter::new(disk, OpenMode::Create), Vec::new());
    for entries in batch {
        outputs.push(entries.write_segments(&mut writer).await?);
    }
    finish_data_files(writer, metadata_bytes).map(|()| outputs)
}

impl WrittenEntries {
    fn record_in_table(self, replicas: &mut ReplicaTable) {
        match self {
            Self::Archive(archive, layout) => replicas.set_archive_layout(archive, layout),
            Self::Detached(group_id, detached, segment_lists) => {
                replicas.set_detached_segments(group_id, detached, segment_lists)
            }
        }
    }
}
