//! Golden bytes of the WAL and of the restart marker.

use twinlog_consensus::StorageId;

use super::*;
use crate::StoredVersion;
use crate::disk::manifest::tests::{create_sample_entries, create_sample_replica};
use crate::golden::{assert_golden_bytes, read_golden_bytes};
use crate::wal::restart_marker::RestartMarker;

fn decode_records(bytes: Vec<u8>, frame_seed: u64) -> Vec<WalRecord<Vec<Entry>>> {
    let records_length = bytes.len() as u64;
    RecordDecoder::new(bytes.into(), records_length, frame_seed).map(|(_, record)| record.unwrap()).collect()
}

#[test]
fn records_have_their_golden_bytes() {
    let entries = create_sample_entries();
    let records: [WalRecord<&[Entry]>; _] = [
        WalRecord::Empty,
        WalRecord::Append {
            applied_index: LogIndex(300),
            previous_generation: None,
            previous_position: None,
            entries: &entries,
        },
        WalRecord::Truncate { last_kept_index: LogIndex(301) },
        WalRecord::HardState("hard state".into()),
        WalRecord::Replace(create_sample_replica()),
        WalRecord::Remove,
        WalRecord::Archive,
        WalRecord::Resume { position: entries[1].get_position(), disk_status: DiskStatus::Unverified },
    ];
    let mut bytes = Vec::new();
    records.iter().for_each(|record| record.encode(GroupId(302), &mut bytes));
    write_record_checksums(&mut bytes, None);
    for version in StoredVersion::ALL.into_iter().skip(1) {
        assert_golden_bytes(version, "wal-records", &bytes);
    }
    for bytes in [bytes, read_golden_bytes(StoredVersion::V1, "wal-records")] {
        let decoded = decode_records(bytes, 0);
        assert_eq!(format!("{decoded:?}"), format!("{records:?}"));
    }
}

#[test]
fn node_state_has_its_golden_bytes() {
    let mut bytes = Vec::new();
    WalRecord::NodeState("node state".into()).encode(NO_GROUP, &mut bytes);
    write_record_checksums(&mut bytes, None);
    assert_golden_bytes(StoredVersion::V2, "wal-node-state", &bytes);
}

#[test]
fn frame_header_has_its_golden_bytes() {
    let header = FrameHeader {
        file_number: 1,
        boot_id: BootId(2),
        first_sequence: WriteSequence(3),
        last_sequence: WriteSequence(4),
        records_length: 5,
        records_checksum: 6,
    };
    assert_golden_bytes(StoredVersion::V1, "wal-frame-header", &header.encode(*b"walmagic"));
}

#[test]
fn restart_marker_has_its_golden_bytes() {
    let marker = RestartMarker {
        storage_id: StorageId(1),
        writer_boot_id: BootId(2),
        boot_id: BootId(3),
        sequence: WriteSequence(4),
    };
    assert_golden_bytes(StoredVersion::V1, "restart-marker", &marker.encode());
}

#[test]
fn sector_has_its_golden_bytes() {
    let mut sector = [7; 512];
    crate::wal::sectors::write_sector_checksums(&mut sector, 1024, *b"walmagic");
    assert_golden_bytes(StoredVersion::V4, "wal-sector-end", &sector[500..]);
}

#[test]
fn log_end_has_its_golden_bytes() {
    let mut bytes = Vec::new();
    WalRecord::LogEnd(create_sample_entries()[1].get_position()).encode(GroupId(302), &mut bytes);
    write_record_checksums(&mut bytes, None);
    assert_golden_bytes(StoredVersion::V4, "wal-log-end", &bytes);
}

#[test]
fn append_with_generation_has_its_golden_bytes() {
    let (mut bytes, entries) = (Vec::new(), &create_sample_entries()[..]);
    let record = WalRecord::Append {
        applied_index: LogIndex(300),
        previous_generation: Some(Generation(2)),
        previous_position: None,
        entries,
    };
    record.encode(GroupId(302), &mut bytes);
    write_record_checksums(&mut bytes, None);
    assert_golden_bytes(StoredVersion::V4, "wal-append-with-generation", &bytes);
    let decoded = decode_records(bytes, 0);
    assert_eq!(format!("{decoded:?}"), format!("{:?}", [record]));
}

#[test]
fn append_with_position_and_bound_checksum_has_its_golden_bytes() {
    let (mut bytes, entries) = (Vec::new(), &create_sample_entries()[..]);
    let (previous_generation, previous_position) = (Some(Generation(2)), Some(entries[1].get_position()));
    let record = WalRecord::Append { applied_index: LogIndex(300), previous_generation, previous_position, entries };
    record.encode(GroupId(302), &mut bytes);
    let frame_seed = compute_frame_seed(*b"walmagic", 1, WriteSequence(4));
    write_record_checksums(&mut bytes, Some(frame_seed));
    assert_golden_bytes(StoredVersion::V5, "wal-append-with-position", &bytes);
    assert!(decode_records(bytes.clone(), frame_seed + 1).is_empty());
    assert_eq!(format!("{:?}", decode_records(bytes, frame_seed)), format!("{:?}", [record]));
}

#[test]
fn search_behind_a_corrupt_header_ignores_a_record_inside_a_value() {
    let (mut imitation, mut bytes) = (Vec::new(), Vec::new());
    WalRecord::Remove.encode(GroupId(1), &mut imitation);
    write_record_checksums(&mut imitation, None);
    WalRecord::HardState(imitation.into()).encode(GroupId(2), &mut bytes);
    WalRecord::Empty.encode(GroupId(3), &mut bytes);
    write_record_checksums(&mut bytes, Some(7));
    bytes[0] ^= 1;
    let records = RecordDecoder::new(bytes.clone().into(), bytes.len() as u64, 7).find_last_records();
    assert!(matches!(records[..], [(GroupId(3), Ok(WalRecord::Empty))]), "{records:?}");
}
