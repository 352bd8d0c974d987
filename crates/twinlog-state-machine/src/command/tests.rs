//! The golden bytes of commands and of the state that they produce. Those of version 1 come from release 0.1.0.

use bytes::Bytes;

use super::*;
use crate::{AppliedState, KeyBinding};

const TAG: ProducerTag = ProducerTag { producer_id: ProducerId(0x0102), sequence: 7, confirmed_sequence: 5 };

fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn create_header(format_version: StoredVersion, request_id: RequestId<'static>) -> CommandHeader<'static> {
    let fingerprint = (format_version >= StoredVersion::V2).then(|| Fingerprint::from_bits(0xf1));
    let result = ResultRef { request_id, fingerprint, outcome: b"out" };
    CommandHeader { result: Some(result), ..CommandHeader::new(format_version, 300) }
}

fn list_plain_records() -> [RecordRef<'static>; 2] {
    let tombstone = RecordRef { key: b"t", is_tombstone: true, ..RecordRef::default() };
    [RecordRef { key: b"k", value: b"vv", ..RecordRef::default() }, tombstone]
}

fn encode_common_commands(format_version: StoredVersion) -> Vec<Bytes> {
    let mut encoder = CommandEncoder::default();
    let records = list_plain_records();
    let plain_header = CommandHeader::new(format_version, 300);
    let refused_tag = ProducerTag { sequence: 8, ..TAG };
    vec![
        encoder.encode_sparse_append(plain_header, 0..3, [(2, records[0])].into_iter()),
        encoder.encode_append(create_header(format_version, RequestId::Producer(TAG)), 3, records.into_iter()),
        encoder.encode_refusal(create_header(format_version, RequestId::Producer(refused_tag))),
        encoder.encode_trim(2),
        encoder.encode_producer_expiry(&[ProducerId(9)]),
    ]
}

/// Asserts the bytes of `commands` and of the state after them, and that both decode.
fn assert_golden_bytes(commands: &[Bytes], expected_commands: &[&str], expected_state: &str) {
    assert_eq!(commands.iter().map(|command| format_hex(command)).collect::<Vec<_>>(), expected_commands);
    let mut state = AppliedState::default();
    for (index, command) in (1..).zip(commands) {
        state.apply(LogIndex(index), &Command::verify(command).unwrap());
    }
    assert_eq!(format_hex(&state.encode()), expected_state);
    assert_eq!(AppliedState::decode(&state.encode()), Ok(state));
}

#[test]
fn version_1_is_frozen() {
    let expected_commands = [
        "2219d6ba01ac0200030602026b7676",
        "0e39fe4202ac02020100000000000000000000000000000705036f7574030204026b7676050074",
        "33f47ec303ac02020100000000000000000000000000000805036f7574",
        "f966d05e0402",
        "e25a9f840509000000000000000000000000000000",
    ];
    assert_golden_bytes(
        &encode_common_commands(StoredVersion::V1),
        &expected_commands,
        "05020101820205ac020207020103036f7574080300036f7574",
    );
}

#[test]
fn version_2_has_its_golden_bytes() {
    let mut encoder = CommandEncoder::default();
    let keyed_header = create_header(StoredVersion::V2, RequestId::IdempotencyKey(b"id"));
    let header = CommandHeader { writer: b"w", ..keyed_header };
    let change = Some(LoggedChange { delta: -2, previous_offset: Some(3) });
    let record = RecordRef { expires: true, change, headers: b"\x01h\x01v", ..list_plain_records()[0] };
    let payment = encoder.encode_append(header, 5, [record].into_iter());
    let Ok(Command::Append { header: parsed_header, records }) = Command::verify(&payment) else {
        panic!("the command is not an append")
    };
    assert_eq!((parsed_header, records.collect()), (header, vec![(5, record)]));

    let mut commands = encode_common_commands(StoredVersion::V2);
    commands.extend([
        payment,
        encoder.encode_refusal(keyed_header),
        encoder.encode_idempotency_key_expiry(LogIndex(4)),
        encoder.encode_time_mark(TimeMarkCommand { timestamp_ms: 301, elapsed_ms: 1, ..Default::default() }),
        encoder.encode_time_mark(TimeMarkCommand {
            timestamp_ms: 302,
            elapsed_ms: 2,
            confirmed_unix_ms: Some(100),
            clock_reading: None,
        }),
    ]);
    let expected_commands = [
        "3bfabf0e80ac0200030602046b7676",
        "9cf7e7d682ac02020100000000000000000000000000000705f100000000000000036f7574030204046b7676050074",
        "205c237a83ac02020100000000000000000000000000000805f100000000000000036f7574",
        "f966d05e0402",
        "e25a9f840509000000000000000000000000000000",
        "92a30d8a8cac02026964f100000000000000036f757401770501040507030204016801766b7676",
        "da2bbc6685ac02026964f100000000000000036f7574",
        "ffb1345f0604",
        "12976f6407ad020100",
        "cc319d6607ae020265",
    ];
    assert_golden_bytes(
        &commands,
        &expected_commands,
        "80000204ae0206020101820205ac020207020103036f7574f100000000000000080300036f7574f100000000000000\
         0209ad0262000aae020201",
    );
}

#[test]
fn time_marks_with_clock_readings_have_their_golden_bytes() {
    let encode_mark = |(time_ms, step_ms, confirmed_unix_ms)| {
        let clock_reading =
            Some(ClockReading { time_ms, step_ms, age_error_ms: 6, has_confirmed_origin: true, ..Default::default() });
        let mark = TimeMarkCommand { timestamp_ms: time_ms, elapsed_ms: 1, confirmed_unix_ms, clock_reading };
        CommandEncoder::default().encode_time_mark(mark)
    };
    let commands = [(16, 0, Some(16)), (33, 16, Some(33)), (32, -2, None)].map(encode_mark);
    assert_golden_bytes(
        &commands,
        &["424be9c00710011110000601", "fb8e13d70721012221200601", "e359b5020720010020030601"],
        "800006002100000000000301102001022101010320010010000003060520030601021121210022202000",
    );
}

#[test]
fn append_without_a_request_id_is_no_larger_in_version_2() {
    let record = RecordRef { key: &[1; 24], value: &[2; 256], ..RecordRef::default() };
    let [old_length, new_length] = [StoredVersion::V1, StoredVersion::V2].map(|format_version| {
        CommandEncoder::default().encode_append(CommandHeader::new(format_version, 1), 0, [record].into_iter()).len()
    });
    assert_eq!(new_length, old_length);
}

#[test]
fn renewal_has_its_golden_bytes_and_the_original_outcome() {
    let header = create_header(StoredVersion::V2, RequestId::IdempotencyKey(b"id"));
    let command = CommandEncoder::default().encode_renewal(header, LogIndex(4), Some(5));
    assert_eq!(format_hex(&command[4..]), "08ac02026964f100000000000000036f75740406");
    let binding = KeyBinding::from_command(LogIndex(9), &Command::verify(&command).unwrap()).unwrap();
    assert_eq!((binding.index, binding.timestamp_ms), (LogIndex(9), 300));
    assert_eq!((binding.result.index, binding.result.first_offset), (LogIndex(4), Some(5)));
}

#[test]
fn timed_producers_have_their_golden_bytes() {
    let mut encoder = CommandEncoder::default();
    let mut commands = Vec::new();
    for (number, is_producer_timed) in [(1, true), (2, true), (3, false)] {
        let header = create_header(
            StoredVersion::V2,
            RequestId::Producer(ProducerTag { producer_id: ProducerId(number), ..TAG }),
        );
        commands.push(encoder.encode_refusal(CommandHeader { is_producer_timed, ..header }));
    }
    commands.push(encoder.encode_forgotten_producers(&[ProducerId(1)]));
    let expected_commands = [
        "a21527dc87ac02010000000000000000000000000000000705f100000000000000036f7574",
        "b9d6eae287ac02020000000000000000000000000000000705f100000000000000036f7574",
        "fd4d599a83ac02030000000000000000000000000000000705f100000000000000036f7574",
        "527dfb830901000000000000000000000000000000",
    ];
    assert_golden_bytes(
        &commands,
        &expected_commands,
        "80000500ac02940a00000002\
         0205ac020001070200036f7574f1000000000000000305ac020101070300036f7574f10000000000000000",
    );
}

/// Returns the header and the records of a transfer with a receipt, a remote credit and a local one with another `debit`.
fn create_sharing_append(debit: &[u8]) -> (CommandHeader<'static>, Vec<(u64, RecordRef<'_>)>) {
    let header = create_header(StoredVersion::V2, RequestId::IdempotencyKey(b"id"));
    let records = [
        RecordRef { key: b"id", value: b"r", ..RecordRef::default() },
        RecordRef { key: b"al", value: b"5", ..RecordRef::default() },
        RecordRef { value: b"o", is_system: true, debit, ..RecordRef::default() },
        RecordRef { key: b"bo", value: b"7", debit: b"\x09\x00x", ..RecordRef::default() },
        RecordRef { key: b"id", is_system: true, ..RecordRef::default() },
    ];
    (CommandHeader { payer: Some(b"al"), ..header }, (5..).zip(records).collect())
}

#[test]
fn append_of_version_7_has_its_reference_payer_and_debit_once_and_keeps_them_without_its_result() {
    let (header, records) = create_sharing_append(b"\xac\x02\x02alid");
    let [shared, _] = [header, CommandHeader { result: None, ..header }].map(|header| {
        let command = CommandEncoder::default().encode_sparse_append(header, 5..10, records.iter().copied());
        let Ok(Command::Append { header: parsed_header, records: parsed_records }) = Command::verify(&command) else {
            panic!("the command is not an append")
        };
        assert_eq!(parsed_header, CommandHeader { payer: header.result.and(header.payer), ..header });
        assert_eq!(Vec::from_iter(parsed_records), records);
        command
    });
    let expected_records = b"\x00\x03\x80r\x04\x03\x805\x00\x03\x48\x00o\x08\x03\x40\x03\x09\x00xbo7\x08\x01\x08id";
    let expected_header = b"\x0e\x84\x07\xac\x02\x02alid\xf1\0\0\0\0\0\0\0\x03out\x05\x05";
    assert_eq!(shared[4..], [&expected_header[..], expected_records].concat());
}

#[test]
fn record_that_refers_to_a_field_which_its_command_lacks_is_rejected() {
    let header = CommandHeader::new(StoredVersion::V2, 1);
    for record in [&b"\x00\x01\x80"[..], b"\x00\x01\x40\x00"] {
        let command = CommandEncoder::default().encode_extended_append(header, 0, std::iter::empty(), (record, 1));
        assert!(Command::verify(&command).is_err_and(|error| error.0.ends_with("that its command lacks")));
    }
}
