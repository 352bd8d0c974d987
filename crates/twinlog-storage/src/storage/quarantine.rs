//! Moves the entries that a quarantined replica had in memory to segments. Until then each manifest holds them.
//! Also moves its segments out of the files that erasure deletes.

use std::{collections::BTreeSet, io, sync::Arc};

use twinlog_consensus::GroupId;

use super::scheduler::IoClass;
use super::space::{SpaceClass, finish_data_files};
use super::{RETRY_DELAY, Storage};
use crate::OpenMode;
use crate::codec::get_payload_bytes;
use crate::disk::data_file::{DataWriter, ExtentReader};
use crate::disk::layout::{Layout, LayoutWriter};
use crate::disk::{manifest::QuarantinedReplica, pacing::PacedDisk};
use crate::timer::TimerId;

#[derive(Default)]
pub(super) struct QuarantineWriter {
    is_writing: bool,
}

impl QuarantineWriter {
    /// Returns whether a job is running. No manifest starts meanwhile, so none deletes its files.
    pub fn is_writing(&self) -> bool {
        self.is_writing
    }
}

impl Storage {
    /// Returns the group of each quarantined replica.
    pub fn list_quarantined_groups(&self) -> impl Iterator<Item = GroupId> {
        self.replicas.quarantined.iter().map(|replica| replica.group_id)
    }

    /// Deletes the quarantined replicas of a group. While one is being written it does nothing, so repeat the call.
    pub fn delete_quarantined_replicas(&mut self, group_id: GroupId) {
        let quarantined = &mut self.replicas.quarantined;
        if self.quarantine.is_writing || quarantined.iter().all(|replica| replica.group_id != group_id) {
            return;
        }
        tracing::warn!(group = group_id.0, "deleting quarantined replicas at an operator's request");
        quarantined.retain(|replica| replica.group_id != group_id);
        let sequence = self.write_empty_record();
        self.erasure.record_removal(group_id, sequence);
        self.request_manifest();
    }

    pub(super) fn poll_quarantine(&mut self) {
        if self.quarantine.is_writing || !self.timers[TimerId::QuarantineRetry].poll_ready(self.now) {
            return;
        }
        let obsolete_file_ids = self.erasure.get_obsolete_file_ids();
        let needs_rewrite = |replica: &Arc<QuarantinedReplica>| {
            !replica.entries.is_empty() || replica.layout.uses_any_file(obsolete_file_ids)
        };
        let Some(position) = self.replicas.quarantined.iter().position(needs_rewrite) else { return };
        let obsolete_file_ids = obsolete_file_ids.clone();
        let replica = self.replicas.quarantined[position].clone();
        let byte_count = replica.entries.iter().map(|entry| get_payload_bytes(entry) as u64).sum();
        // The manifest has two copies of them.
        if !self.space.reserve_space(SpaceClass::Checkpoint, byte_count, 2 * byte_count) {
            self.timers[TimerId::QuarantineRetry].ensure_started(4 * RETRY_DELAY);
            return;
        }
        self.quarantine.is_writing = true;
        let metadata_bytes = self.space.get_metadata_bytes(&self.disk.config);
        let write = move |disk: PacedDisk| async move {
            let mut writer = LayoutWriter::new(&disk, OpenMode::Create);
            let mut layout = Layout::clone(&replica.layout);
            move_out_of_files(&mut layout, &obsolete_file_ids, &mut writer.segments).await?;
            let last_index = replica.entries.last().map_or(layout.last_index, |entry| entry.index);
            let extension = writer.write_extension(replica.entries.iter(), byte_count, last_index, None).await?;
            finish_data_files(writer, metadata_bytes)?;
            layout.apply_extension(extension.without_summaries());
            io::Result::Ok(QuarantinedReplica { layout: Arc::new(layout), entries: Vec::new(), ..*replica })
        };
        self.start_paced_job(IoClass::Checkpoint, "write quarantined entries", write, move |storage, result| {
            storage.quarantine.is_writing = false;
            match result {
                Ok(replica) => {
                    let previous = std::mem::replace(&mut storage.replicas.quarantined[position], Arc::new(replica));
                    storage.replicas.garbage.push(Box::new(previous));
                    storage.request_manifest();
                }
                Err(error) => {
                    storage.timers[TimerId::QuarantineRetry].ensure_started(4 * RETRY_DELAY);
                    storage.report_write_error("a write of quarantined entries", &error);
                }
            }
        });
    }
}

/// Copies the segments of `layout` that are in `file_ids` byte for byte, and drops such key runs, which no export reads.
async fn move_out_of_files(
    layout: &mut Layout,
    file_ids: &BTreeSet<u64>,
    writer: &mut DataWriter<'_>,
) -> io::Result<()> {
    layout.runs.retain(|run| !file_ids.contains(&run.extent.file_id));
    for segment in layout.segments.iter_mut().filter(|segment| file_ids.contains(&segment.extent.file_id)) {
        let reader = ExtentReader::open(writer.disk, segment.extent).map_err(io::Error::other)?;
        let (length, step_bytes) = (segment.extent.length, writer.disk.config.step_bytes);
        writer.start_extent();
        for position in (0..length).step_by(step_bytes as usize) {
            let bytes = reader.read_range(position, step_bytes.min(length - position)).map_err(io::Error::other)?;
            writer.append_bytes(&bytes)?;
            writer.disk.pace_bytes(bytes.len() as u64).await;
        }
        segment.extent = writer.finish_extent().expect("a segment is not empty");
    }
    Ok(())
}
