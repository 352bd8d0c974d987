//! Golden bytes of the WAL and of the restart marker.

use twinlog_consensus::StorageId;

use super::*;
use crate::FormatVersion;
use crate::disk::manifest::tests::{create_sample_entries, create_sample_replica};
use crate::golden::{assert_golden_bytes, read_golden_bytes};
use crate::wal::restart_marker::RestartMarker;

#[test]
fn records_have_their_golden_bytes() {
    let entries = create_sample_entries();
    let records: [WalRecord<&[Entry]>; _] = [
        WalRecord::Empty,
        WalRecord::Append { applied_index: LogIndex(300), previous_generation: None, entries: &entries },
        WalRecord::Truncate { last_kept_index: LogIndex(301) },
        WalRecord::HardState("hard state".into()),
        WalRecord::Replace(create_sample_replica()),
        WalRecord::Remove,
        WalRecord::Quarantine,
        WalRecord::Resume { position: entries[1].get_position(), disk_status: DiskStatus::Unverified },
    ];
    let mut bytes = Vec::new();
    records.iter().for_each(|record| record.encode(GroupId(302), &mut bytes));
    seal_records(&mut bytes);
    for version in FormatVersion::ALL {
        assert_golden_bytes(version, "wal-records", &bytes);
    }
    for bytes in [bytes, read_golden_bytes(FormatVersion::V1, "wal-records")] {
        let decoded: Vec<_> = decode_records(&bytes.into()).map(|(_, record)| record.unwrap()).collect();
        assert_eq!(format!("{decoded:?}"), format!("{records:?}"));
    }
}

#[test]
fn node_state_has_its_golden_bytes() {
    let mut bytes = Vec::new();
    WalRecord::NodeState("node state".into()).encode(NO_GROUP, &mut bytes);
    seal_records(&mut bytes);
    assert_golden_bytes(FormatVersion::V2, "wal-node-state", &bytes);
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
    assert_golden_bytes(FormatVersion::V1, "wal-frame-header", &header.encode(*b"walmagic"));
}

#[test]
fn restart_marker_has_its_golden_bytes() {
    let marker = RestartMarker {
        storage_id: StorageId(1),
        writer_boot_id: BootId(2),
        boot_id: BootId(3),
        sequence: WriteSequence(4),
    };
    assert_golden_bytes(FormatVersion::V1, "restart-marker", &marker.encode());
}

#[test]
fn sector_has_its_golden_bytes() {
    let mut sector = [7; 512];
    crate::wal::sectors::seal_sectors(&mut sector, 1024, *b"walmagic");
    assert_golden_bytes(FormatVersion::V4, "wal-sector-end", &sector[500..]);
}

#[test]
fn log_end_has_its_golden_bytes() {
    let mut bytes = Vec::new();
    WalRecord::LogEnd(create_sample_entries()[1].get_position()).encode(GroupId(302), &mut bytes);
    seal_records(&mut bytes);
    assert_golden_bytes(FormatVersion::V4, "wal-log-end", &bytes);
}

#[test]
fn append_with_generation_has_its_golden_bytes() {
    let (mut bytes, entries) = (Vec::new(), &create_sample_entries()[..]);
    let record = WalRecord::Append { applied_index: LogIndex(300), previous_generation: Some(Generation(2)), entries };
    record.encode(GroupId(302), &mut bytes);
    seal_records(&mut bytes);
    assert_golden_bytes(FormatVersion::V4, "wal-append-with-generation", &bytes);
    let decoded: Vec<_> = decode_records(&bytes.into()).map(|(_, record)| record.unwrap()).collect();
    assert_eq!(format!("{decoded:?}"), format!("{:?}", [record]));
}
