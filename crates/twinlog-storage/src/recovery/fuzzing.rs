//! An entry point for fuzzers and property tests of WAL recovery.

use bytes::Bytes;
use twinlog_consensus::BootId;

use super::replay::Replay;
use crate::WriteSequence;
use crate::codec::compute_checksum;
use crate::disk::key_run::KeyHasher;
use crate::wal::format::{FRAME_ALIGNMENT, FrameHeader, compute_frame_seed, write_record_checksums};
use crate::wal::reader::{WalItem, WalReader};
use crate::wal::sectors::FileEncoding;

const MAGIC: [u8; 8] = *b"fuzz-wal";
const LAST_SEQUENCE: WriteSequence = WriteSequence(1000);

/// Decodes and replays arbitrary bytes, and returns the number of intact records. It must not panic.
///
/// `bytes` are read once as a WAL file. A fuzzer cannot guess checksums, so they are then read as the
/// records of a frame whose checksums have been filled in.
#[doc(hidden)]
pub fn replay_wal_bytes(bytes: &[u8]) -> usize {
    let mut records = bytes.to_vec();
    write_record_checksums(&mut records, Some(compute_frame_seed(MAGIC, 0, LAST_SEQUENCE)));
    let header = FrameHeader {
        file_number: 0,
        boot_id: BootId(1),
        first_sequence: WriteSequence(1),
        last_sequence: LAST_SEQUENCE,
        records_length: records.len() as u64,
        records_checksum: compute_checksum(&records),
    };
    let mut checksummed_file = [&header.encode(MAGIC), records.as_slice()].concat();
    checksummed_file.resize(checksummed_file.len().next_multiple_of(FRAME_ALIGNMENT), 0);

    let mut record_count = 0;
    for file in [Bytes::copy_from_slice(bytes), checksummed_file.into()] {
        let mut replay = Replay::new(KeyHasher::new([0; 16]));
        let mut reader = WalReader::new(MAGIC, WriteSequence(0), |item| {
            record_count += usize::from(matches!(item, WalItem::Record(_, (_, Ok(_)))));
            replay.apply_item(item);
        });
        reader.read_file(0, &file, FileEncoding::Plain);
        reader.finish(WriteSequence(0), None);
    }
    record_count
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use twinlog_consensus::{Entry, EntryPayload, Epoch, EpochStart, GroupId, LogIndex, NodeId, Pair, ReplicaId, Term};

    use super::*;
    use crate::disk::manifest::StoredReplica;
    use crate::disk::tail_format::tests::create_sample_writes;
    use crate::wal::format::{WalRecord, encode_tail_group};
    use crate::{DiskStatus, StoredVersion};
    use twinlog_state_machine::{CommandEncoder, RecordRef};

    const SAMPLE_RECORD_COUNT: usize = 9;

    /// Returns one unsealed record of each kind.
    fn encode_sample_records() -> Vec<u8> {
        let (group_id, epoch) = (GroupId(1), Epoch { term: Term(1), ..Epoch::default() });
        let replica_id = ReplicaId { node_id: NodeId(0), storage_id: Default::default() };
        let start = EpochStart {
            pair: Pair::new(replica_id, replica_id),
            is_solo: false,
            is_move: false,
            tail: Default::default(),
            generation: Default::default(),
            store_id: Default::default(),
            two_copy_index: LogIndex(0),
        };
        let record = RecordRef { key: b"key", value: b"value", ..RecordRef::default() };
        let command = CommandEncoder::default().encode_append(
            twinlog_state_machine::CommandHeader::new(StoredVersion::V1, 1),
            0,
            [record].into_iter(),
        );
        let entries = [
            Entry { index: LogIndex(1), epoch, payload: EntryPayload::EpochStart(Box::new(start)) },
            Entry { index: LogIndex(2), epoch, payload: EntryPayload::Command(command) },
        ];
        let records: [WalRecord<&[Entry]>; SAMPLE_RECORD_COUNT] = [
            WalRecord::Replace(StoredReplica::new_empty(group_id, WriteSequence(1), Bytes::new())),
            WalRecord::Append {
                applied_index: LogIndex(1),
                previous_generation: None,
                previous_position: None,
                entries: &entries,
            },
            WalRecord::Truncate { last_kept_index: LogIndex(1) },
            WalRecord::HardState(Bytes::from_static(b"state")),
            WalRecord::Resume { position: entries[0].get_position(), disk_status: DiskStatus::Unverified },
            WalRecord::Append {
                applied_index: LogIndex(2),
                previous_generation: None,
                previous_position: None,
                entries: &entries[1..],
            },
            WalRecord::Empty,
            WalRecord::Archive,
            WalRecord::Remove,
        ];
        let mut bytes = Vec::new();
        records.iter().for_each(|record| record.encode(group_id, &mut bytes));
        for write in create_sample_writes() {
            WalRecord::Tail(write).encode(encode_tail_group(group_id), &mut bytes);
        }
        bytes
    }

    #[test]
    fn sample_records_decode() {
        assert_eq!(replay_wal_bytes(&encode_sample_records()), SAMPLE_RECORD_COUNT + create_sample_writes().len());
    }

    #[test]
    fn segment_with_more_records_than_offsets_causes_no_panic() {
        let bytes = include_bytes!("../../../../fuzz/seeds/wal/segment-with-more-records-than-offsets");
        assert!(replay_wal_bytes(bytes) > 0);
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, failure_persistence: None, ..ProptestConfig::default() })]

        #[test]
        fn mutated_records_never_panic(changes in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>(), any::<bool>()), 1..6)) {
            let mut bytes = encode_sample_records();
            for (position, byte, is_insertion) in changes {
                let position = position.index(bytes.len());
                if is_insertion { bytes.insert(position, byte) } else { bytes[position] = byte }
            }
            prop_assert!(replay_wal_bytes(&bytes) <= bytes.len() / 17);
        }
    }
}
