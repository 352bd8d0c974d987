//! The starts of a disk since the machine booted. They follow the restart marker in its file.
//!
//! A disk that is behind the marker is an earlier state of the disk that wrote the marker, unless an old copy has run
//! in its stead and has overtaken it. The starts tell the two apart, because each WAL sequence has one writer.

use bytes::BufMut;
use twinlog_consensus::BootId;

use super::format::strip_checksum;
use crate::WriteSequence;
use crate::codec::{Decoder, compute_checksum};
use crate::file_system::{MARKER_BYTES, MARKER_WITH_HISTORY_BYTES};

/// The history has the starts, padded with zeros, and a checksum.
const MAX_START_COUNT: usize = (MARKER_WITH_HISTORY_BYTES - MARKER_BYTES - 4) / 16;

#[derive(Clone, Copy)]
struct Start {
    boot_id: BootId,
    /// The end of the WAL at the start. The process wrote the following sequences.
    sequence: WriteSequence,
}

/// Consecutive starts of one disk, oldest first.
#[derive(Default)]
pub(crate) struct StartHistory {
    starts: Vec<Start>,
}

impl StartHistory {
    /// Returns the history in the marker's file, or an empty one if it has none or a corrupt one.
    pub fn decode(file_bytes: &[u8]) -> Self {
        let mut decoder = Decoder::new(file_bytes.get(MARKER_BYTES..).and_then(strip_checksum).unwrap_or_default());
        let mut starts = Vec::new();
        while let (Ok(boot_id @ 1..), Ok(sequence)) = (decoder.read_u64(), decoder.read_u64()) {
            starts.push(Start { boot_id: BootId(boot_id), sequence: WriteSequence(sequence) });
        }
        Self { starts }
    }

    /// Returns the contents of the marker's file: the marker in `marker_bytes`, if there is one, and this history.
    pub fn encode(&self, marker_bytes: &[u8]) -> Vec<u8> {
        let mut bytes = marker_bytes.to_vec();
        bytes.resize(MARKER_BYTES, 0);
        for start in &self.starts {
            bytes.put_u64_le(start.boot_id.0);
            bytes.put_u64_le(start.sequence.0);
        }
        bytes.resize(MARKER_WITH_HISTORY_BYTES - 4, 0);
        bytes.put_u32_le(compute_checksum(&bytes[MARKER_BYTES..]));
        bytes
    }

    /// Returns whether the process `boot_id` ran on the disk of this history.
    pub fn contains_process(&self, boot_id: BootId) -> bool {
        self.starts.iter().any(|start| start.boot_id == boot_id)
    }

    /// Returns whether another process than `writer_boot_id` wrote `sequence` on the disk of this history.
    /// `writer_boot_id` is 0 if the WAL has no frame, which is no evidence of another disk.
    pub fn has_diverged_from(&self, writer_boot_id: BootId, sequence: WriteSequence) -> bool {
        let writer = self.starts.iter().rfind(|start| start.sequence < sequence);
        writer_boot_id != BootId(0) && writer.is_some_and(|start| start.boot_id != writer_boot_id)
    }

    /// Makes every WAL that ends before the first start count as diverged. The copy that has superseded this disk can
    /// have a shorter WAL, if a state sync has refilled it.
    pub fn mark_superseded(&mut self) {
        if self.starts.first().is_some_and(|start| start.sequence > WriteSequence(0)) {
            let replaced_count = usize::from(self.starts.len() == MAX_START_COUNT);
            self.starts.splice(..replaced_count, [Start { boot_id: BootId(u64::MAX), sequence: WriteSequence(0) }]);
        }
    }

    /// Adds the start of the process `boot_id`, on a WAL that ends at `sequence` in a frame of `writer_boot_id`.
    pub fn record_start(&mut self, boot_id: BootId, writer_boot_id: BootId, sequence: WriteSequence) {
        if self.has_diverged_from(writer_boot_id, sequence) {
            self.starts.clear();
        }
        self.starts.retain(|start| start.sequence < sequence);
        self.starts.push(Start { boot_id, sequence });
        self.starts.drain(..self.starts.len().saturating_sub(MAX_START_COUNT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each start is a boot ID, the boot ID of the last frame, and the last sequence.
    fn create_history(starts: impl IntoIterator<Item = (u64, u64, u64)>) -> StartHistory {
        let mut file_bytes = Vec::new();
        for (boot_id, writer_boot_id, sequence) in starts {
            let mut history = StartHistory::decode(&file_bytes);
            history.record_start(BootId(boot_id), BootId(writer_boot_id), WriteSequence(sequence));
            file_bytes = history.encode(&file_bytes);
            assert_eq!(file_bytes.len(), MARKER_WITH_HISTORY_BYTES);
        }
        StartHistory::decode(&file_bytes)
    }

    #[test]
    fn no_earlier_state_of_the_disk_has_diverged_after_any_number_of_starts() {
        let history = create_history((1..100).map(|boot_id| (boot_id + 1, boot_id, 10 * boot_id)));
        for sequence in 1..1000_u64 {
            assert!(!history.has_diverged_from(BootId(sequence.div_ceil(10)), WriteSequence(sequence)), "{sequence}");
        }
    }

    #[test]
    fn disk_has_diverged_from_an_old_copy_that_was_restarted() {
        let history = create_history([(1, 0, 0), (2, 1, 50), (3, 1, 20), (4, 3, 40)]);
        assert!(history.has_diverged_from(BootId(2), WriteSequence(60)));
        assert!(history.has_diverged_from(BootId(1), WriteSequence(21)));
        assert!(!history.has_diverged_from(BootId(1), WriteSequence(20)));
        assert!(!history.has_diverged_from(BootId(3), WriteSequence(30)));
        assert!(!history.contains_process(BootId(2)));
    }
}
