//! Writes the tail file of a checkpoint.

use std::io;

use bytes::Bytes;
use twinlog_consensus::LogIndex;
use twinlog_state_machine::EntrySummary;

use crate::WriteSequence;
use crate::codec::decode_entries;
use crate::disk::data_file::DataWriter;
use crate::disk::segment::SegmentBuilder;
use crate::disk::tail_chain::Chain;
use crate::disk::tail_format::{CheckpointedTail, TailFile};

/// Consecutive encoded entries.
#[derive(Clone, Default)]
pub(super) struct Chunk<B = Bytes> {
    pub first_index: LogIndex,
    pub last_index: LogIndex,
    /// The write of the last entry.
    pub sequence: WriteSequence,
    pub bytes: B,
}

/// All tails after the write `sequence`, each with the entries that it has in memory.
pub(crate) struct TailCapture {
    pub(super) sequence: WriteSequence,
    pub(super) tails: Vec<(CheckpointedTail, Vec<Chunk>)>,
}

/// A capture whose entries are in `file`.
pub(crate) struct WrittenTails {
    pub(super) sequence: WriteSequence,
    pub(super) tails: Vec<CheckpointedTail>,
    pub(super) file: Option<TailFile>,
}

impl TailCapture {
    /// Writes and flushes the tail file, unless there is no entry. The caller must finish `writer`.
    pub async fn write_file(self, writer: &mut DataWriter<'_>) -> io::Result<WrittenTails> {
        let mut written =
            WrittenTails { sequence: self.sequence, tails: Vec::with_capacity(self.tails.len()), file: None };
        writer.start_parity();
        for (tail, mut chunks) in self.tails {
            chunks.sort_unstable_by_key(|chunk| chunk.first_index);
            let (mut builder, mut last_index) = (SegmentBuilder::new(writer, 0), LogIndex(0));
            for chunk in chunks {
                // The entries of a backfill and those of the appends enclose the earlier segments.
                if chunk.first_index != last_index.get_next() {
                    builder.finish_segment()?;
                }
                last_index = chunk.last_index;
                for entry in decode_entries(&chunk.bytes) {
                    let entry = entry.map_err(io::Error::other)?;
                    if entry.index > tail.stored.base.index {
                        builder.push_summarized_entry(&entry, EntrySummary::default())?;
                    }
                }
                builder.yield_if_due().await;
            }
            let segments = builder.finish()?;
            let chain = Chain::write_link(writer, tail.chain, &segments, tail.stored.commit.index)?;
            written.tails.push(CheckpointedTail { chain, ..tail });
        }
        written.file = writer.append_parity().await?.map(|(file_id, length)| TailFile { file_id, length });
        writer.close_file().map(|()| written)
    }
}
