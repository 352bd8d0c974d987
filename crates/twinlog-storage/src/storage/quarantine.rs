//! Moves the entries that a quarantined replica had in memory to segments. Until then each manifest holds them.

use std::{io, sync::Arc};

use super::scheduler::IoClass;
use super::space::{SpaceClass, finish_data_files};
use super::{RETRY_DELAY, Storage};
use crate::OpenMode;
use crate::codec::get_payload_bytes;
use crate::disk::layout::{Layout, LayoutWriter};
use crate::disk::{manifest::QuarantinedReplica, pacing::PacedDisk};
use crate::timer::Timer;

#[derive(Default)]
pub(super) struct QuarantineWriter {
    is_writing: bool,
    pub retry_timer: Timer,
}

impl QuarantineWriter {
    /// Returns whether a job is running. No manifest starts meanwhile, so none deletes its files.
    pub fn is_writing(&self) -> bool {
        self.is_writing
    }
}

impl Storage {
    pub(super) fn poll_quarantine(&mut self) {
        if self.quarantine.is_writing || !self.quarantine.retry_timer.poll_ready(self.now) {
            return;
        }
        let Some(position) = self.replicas.quarantined.iter().position(|replica| !replica.entries.is_empty()) else {
            return;
        };
        let replica = self.replicas.quarantined[position].clone();
        let byte_count = replica.entries.iter().map(|entry| get_payload_bytes(entry) as u64).sum();
        // The manifest has two copies of them.
        if !self.space.reserve_space(SpaceClass::Checkpoint, byte_count, 2 * byte_count) {
            self.quarantine.retry_timer.ensure_started(4 * RETRY_DELAY);
            return;
        }
        self.quarantine.is_writing = true;
        let metadata_bytes = self.space.get_metadata_bytes(&self.disk.config);
        let write = move |disk: PacedDisk| async move {
            let mut writer = LayoutWriter::new(&disk, OpenMode::Create);
            let mut layout = Layout::clone(&replica.layout);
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
                    storage.publisher.is_dirty = true;
                }
                Err(error) => {
                    storage.quarantine.retry_timer.ensure_started(4 * RETRY_DELAY);
                    storage.report_write_error("a write of quarantined entries", &error);
                }
            }
        });
    }
}
