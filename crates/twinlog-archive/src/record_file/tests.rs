use rand::{Rng, SeedableRng, rngs::StdRng};
use twinlog_proto::{format::FormatVersion, v1::Header};
use twinlog_state_machine::{
    CommandEncoder, CommandHeader, Fingerprint, LoggedChange, RecordRef, RequestId, ResultRef, put_headers,
};

use super::*;
use crate::manifest::GroupManifest;

/// Returns an append, which may lack some or all of its records, or a refusal.
fn draw_command(random: &mut StdRng, next_offset: &mut u64) -> Bytes {
    // The checksum's marker inside a value must not be taken for the one in the footer.
    let texts: [&[u8]; 4] = [b"", b"-17", br#""xxh3":"0000000000000000""#, &[0xff; 3000]];
    let format_version = if random.random_ratio(1, 5) { FormatVersion::V1 } else { FormatVersion::V2 };
    let mut header = CommandHeader::new(format_version, random.random_range(0..1 << 45));
    if format_version == FormatVersion::V2 && random.random() {
        let (fingerprint, outcome) = (Some(Fingerprint::from_bits(random.random())), texts[random.random_range(0..2)]);
        header.result = Some(ResultRef { request_id: RequestId::IdempotencyKey(b"order\xff"), fingerprint, outcome });
        if random.random() {
            return CommandEncoder::default().encode_refusal(header);
        }
        header.writer = texts[random.random_range(0..2)];
    }
    let encoded_headers = [0, 1, 3].map(|count| {
        let headers = texts.map(|text| Header { key: "trace".to_owned(), value: Bytes::copy_from_slice(text) });
        let mut output = Vec::new();
        put_headers(&mut output, &headers[..count]);
        output
    });
    let offsets = *next_offset..*next_offset + random.random_range(1..5);
    *next_offset = offsets.end;
    let records = offsets.clone().filter_map(|offset| {
        let previous_offset = offset.checked_sub(random.random_range(1..9000));
        let record = RecordRef {
            key: texts[random.random_range(0..3)],
            value: texts[random.random_range(0..4)],
            is_tombstone: random.random(),
            expires: random.random(),
            change: Some(LoggedChange { delta: random.random(), previous_offset }).filter(|_| random.random()),
            headers: &encoded_headers[random.random_range(0..3)],
        };
        random.random_ratio(3, 4).then_some((offset, record))
    });
    CommandEncoder::default().encode_sparse_append(header, offsets, records)
}

#[test]
fn commands_return_byte_for_byte() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut commands, mut manifest) = (GroupCommands::new(), Manifest::default());
    // Consecutive rows of different groups can have the same offsets.
    for (group, command_count) in (0..).zip([1; 50].into_iter().chain([4000, 1000])) {
        let mut next_offset = 0;
        commands.insert(group, (0..command_count).map(|_| draw_command(&mut random, &mut next_offset)).collect());
        manifest.groups.insert(group, GroupManifest { end_offset: next_offset, ..GroupManifest::default() });
    }
    let file = RecordFile::open(encode_record_file(&manifest, commands.clone()).unwrap()).unwrap();
    assert!(file.reader.num_row_groups() > 1);
    assert_eq!(file.manifest, manifest);
    assert!(file.decode_commands().unwrap() == commands);
}

#[test]
fn file_without_rows_keeps_its_manifest() {
    let manifest = Manifest { groups: [(3, GroupManifest::default())].into(), ..Manifest::default() };
    let file = RecordFile::open(encode_record_file(&manifest, GroupCommands::new()).unwrap()).unwrap();
    assert_eq!((file.decode_commands().unwrap().len(), file.manifest), (0, manifest));
}
