//! Encodes commands. Version 1 is written only where storage rewrites a stored command, which keeps its version.

use std::ops::Range;

use bytes::{BufMut, Bytes};
use twinlog_consensus::LogIndex;
use twinlog_core::{ByteArena, StoredVersion, compute_checksum, put_prefixed_bytes, put_varint};

use super::*;

const CHECKSUM_BYTES: usize = 4;

/// Encodes commands into shared chunks, so that most commands need no allocation.
#[derive(Debug, Default)]
pub struct CommandEncoder {
    /// Empty between commands.
    scratch: Vec<u8>,
    arena: ByteArena,
    /// The empty buffers that the last transaction has left for the next.
    pub(crate) transaction_buffers: [Vec<u8>; 2],
}

impl CommandEncoder {
    /// Encodes an append whose records take consecutive offsets from `first_offset`.
    pub fn encode_append<'a>(
        &mut self,
        header: CommandHeader<'_>,
        first_offset: u64,
        records: impl ExactSizeIterator<Item = RecordRef<'a>>,
    ) -> Bytes {
        let offsets = first_offset..first_offset + records.len() as u64;
        self.encode_sparse_append(header, offsets.clone(), offsets.zip(records))
    }

    /// Encodes an append that takes `offsets` but stores only `records`, in ascending order.
    pub fn encode_sparse_append<'a>(
        &mut self,
        header: CommandHeader<'_>,
        offsets: Range<u64>,
        records: impl Iterator<Item = (u64, RecordRef<'a>)>,
    ) -> Bytes {
        put_append(&mut self.scratch, header, offsets, records);
        self.finish_command()
    }

    /// Like [`Self::encode_append`], with `encoded_count` further records in `encoded_records`. Those must have been
    /// encoded for the debit of `header`.
    pub(crate) fn encode_extended_append<'a>(
        &mut self,
        header: CommandHeader<'_>,
        first_offset: u64,
        records: impl ExactSizeIterator<Item = RecordRef<'a>>,
        (encoded_records, encoded_count): (&[u8], u64),
    ) -> Bytes {
        let offsets = first_offset..first_offset + records.len() as u64 + encoded_count;
        put_append(&mut self.scratch, header, offsets.clone(), offsets.zip(records));
        self.scratch.extend_from_slice(encoded_records);
        self.finish_command()
    }

    /// Encodes a [`Command::RecoveryMark`]. Needs version 5.
    pub fn encode_recovery_mark(&mut self, mark: &twinlog_proto::v1::RecoveryMark) -> Bytes {
        start_command(&mut self.scratch, KIND_RECOVERY_MARK);
        crate::recovery_mark::put_recovery_mark(&mut self.scratch, mark);
        self.finish_command()
    }

    /// Encodes a [`Command::GenerationFence`]. Needs version 6.
    pub fn encode_generation_fence(&mut self, min_generation_sum: u64) -> Bytes {
        start_command(&mut self.scratch, KIND_GENERATION_FENCE);
        put_varint(&mut self.scratch, min_generation_sum);
        self.finish_command()
    }

    /// Encodes a [`Command::AcceptLoss`]. Needs version 6.
    pub fn encode_loss_acceptance(&mut self, offsets: &Range<u64>, is_accepted: bool) -> Bytes {
        start_command(&mut self.scratch, KIND_ACCEPT_LOSS);
        put_varint(&mut self.scratch, offsets.start);
        put_varint(&mut self.scratch, offsets.end);
        self.scratch.push(is_accepted.into());
        self.finish_command()
    }

    /// Encodes a [`Command::SetLedgers`]. Needs version 7.
    pub fn encode_ledgers(&mut self, ledgers: &Ledgers) -> Bytes {
        start_command(&mut self.scratch, KIND_SET_LEDGERS);
        ledgers.encode(&mut self.scratch);
        self.finish_command()
    }

    /// Encodes a [`Command::Seal`]. Needs version 5.
    pub fn encode_seal(&mut self, logical_time: u64) -> Bytes {
        start_command(&mut self.scratch, KIND_SEAL);
        put_varint(&mut self.scratch, logical_time);
        self.finish_command()
    }

    /// Encodes a [`Command::RestorePhase`]. Needs version 5.
    pub fn encode_restore_phase(&mut self, state: RestoreState) -> Bytes {
        start_command(&mut self.scratch, KIND_RESTORE_PHASE);
        self.scratch.extend(state.encode_to_vec());
        self.finish_command()
    }

    /// Encodes a [`Command::RestoreBase`]. Needs version 5.
    pub(crate) fn encode_restore_base(&mut self, part: &[u8], is_last: bool) -> Bytes {
        start_command(&mut self.scratch, KIND_RESTORE_BASE);
        self.scratch.put_u8(is_last.into());
        self.scratch.put_slice(part);
        self.finish_command()
    }

    /// Encodes a refusal, whose cause is the outcome of the header's result.
    pub fn encode_refusal(&mut self, header: CommandHeader<'_>) -> Bytes {
        assert!(header.result.is_some(), "a logged refusal has a result");
        start_request(&mut self.scratch, header, REQUEST_IS_REFUSAL, None);
        self.finish_command()
    }

    /// Encodes a [`Command::Renewal`]. `header` has a result with an idempotency key, and no writer. Needs version 5.
    pub fn encode_renewal(
        &mut self,
        header: CommandHeader<'_>,
        outcome_index: LogIndex,
        first_offset: Option<u64>,
    ) -> Bytes {
        assert!(
            header.get_idempotency_key().is_some() && header.writer.is_empty(),
            "a renewal has a key and no writer"
        );
        start_command(&mut self.scratch, KIND_RENEWAL);
        put_request_id(&mut self.scratch, header);
        put_result_and_writer(&mut self.scratch, header);
        put_varint(&mut self.scratch, outcome_index.0);
        put_varint(&mut self.scratch, first_offset.map_or(0, |offset| offset + 1));
        self.finish_command()
    }

    /// Encodes a trim of the history below `before_offset`.
    pub fn encode_trim(&mut self, before_offset: u64) -> Bytes {
        start_command(&mut self.scratch, KIND_TRIM);
        put_varint(&mut self.scratch, before_offset);
        self.finish_command()
    }

    /// Encodes a [`Command::SetCursor`]. Needs version 5.
    pub fn encode_cursor_change(&mut self, name: &str, cursor: Option<Cursor>) -> Bytes {
        start_command(&mut self.scratch, KIND_SET_CURSOR);
        put_prefixed_bytes(&mut self.scratch, name.as_bytes());
        if let Some(cursor) = cursor {
            cursor.encode(&mut self.scratch);
        }
        self.finish_command()
    }

    /// Encodes the permanent expiry of `producer_ids`.
    pub fn encode_producer_expiry(&mut self, producer_ids: &[ProducerId]) -> Bytes {
        self.encode_producer_ids(KIND_EXPIRE_PRODUCERS, producer_ids)
    }

    /// Encodes a [`Command::ForgetProducers`]. Needs version 5.
    pub fn encode_forgotten_producers(&mut self, producer_ids: &[ProducerId]) -> Bytes {
        self.encode_producer_ids(KIND_FORGET_PRODUCERS, producer_ids)
    }

    fn encode_producer_ids(&mut self, kind: u8, producer_ids: &[ProducerId]) -> Bytes {
        start_command(&mut self.scratch, kind);
        for producer_id in producer_ids {
            self.scratch.put_u128_le(producer_id.0);
        }
        self.finish_command()
    }

    /// Encodes the expiry of the idempotency keys of the entries below `before_index`. Needs version 2.
    pub fn encode_idempotency_key_expiry(&mut self, before_index: LogIndex) -> Bytes {
        start_command(&mut self.scratch, KIND_EXPIRE_IDEMPOTENCY_KEYS);
        put_varint(&mut self.scratch, before_index.0);
        self.finish_command()
    }

    /// Encodes a time mark. Needs version 2, or 6 with a clock reading.
    pub fn encode_time_mark(&mut self, mark: TimeMarkCommand) -> Bytes {
        start_command(&mut self.scratch, KIND_TIME_MARK);
        put_varint(&mut self.scratch, mark.timestamp_ms);
        put_varint(&mut self.scratch, mark.elapsed_ms);
        put_varint(&mut self.scratch, mark.confirmed_unix_ms.map_or(0, |unix_ms| unix_ms + 1));
        mark.clock_reading.inspect(|reading| reading.encode(&mut self.scratch));
        self.finish_command()
    }

    fn finish_command(&mut self) -> Bytes {
        set_checksum(&mut self.scratch);
        let command = self.arena.copy_bytes(&self.scratch);
        self.scratch.clear();
        command
    }
}

/// Like [`CommandEncoder::encode_sparse_append`], but the result has an allocation of its own.
pub(crate) fn encode_standalone_append<'a>(
    header: CommandHeader<'_>,
    offsets: Range<u64>,
    records: impl Iterator<Item = (u64, RecordRef<'a>)>,
) -> Bytes {
    let mut output = Vec::new();
    put_standalone_append(&mut output, header, offsets, records);
    output.into_boxed_slice().into()
}

/// Like [`encode_standalone_append`], but appends the command to `output`.
pub(crate) fn put_standalone_append<'a>(
    output: &mut Vec<u8>,
    header: CommandHeader<'_>,
    offsets: Range<u64>,
    records: impl Iterator<Item = (u64, RecordRef<'a>)>,
) {
    let start = output.len();
    put_append(output, header, offsets, records);
    set_checksum(&mut output[start..]);
}

fn start_command(output: &mut Vec<u8>, kind: u8) {
    output.put_slice(&[0; CHECKSUM_BYTES]);
    output.put_u8(kind);
}

fn set_checksum(command: &mut [u8]) {
    let (checksum, body) = command.split_at_mut(CHECKSUM_BYTES);
    checksum.copy_from_slice(&compute_checksum(body).to_le_bytes());
}

/// Returns the kind of an append or a refusal. `refusal_flag` is 0 or `REQUEST_IS_REFUSAL`.
fn get_request_kind(header: &CommandHeader<'_>, refusal_flag: u8) -> u8 {
    let producer_flags = if header.is_producer_timed { REQUEST_HAS_TIMED_PRODUCER } else { REQUEST_HAS_PRODUCER };
    let flags = refusal_flag
        + u8::from(header.get_producer().is_some()) * producer_flags
        + u8::from(header.get_reference().is_some()) * REQUEST_HAS_IDEMPOTENCY_KEY
        + u8::from(!header.writer.is_empty()) * REQUEST_HAS_WRITER
        + u8::from(header.logical_lead_ms > 0) * REQUEST_HAS_LOGICAL_LEAD
        + u8::from(header.has_system_records) * REQUEST_HAS_SYSTEM_RECORDS
        + u8::from(has_result_kind(header)) * REQUEST_HAS_RESULT_KIND;
    match (header.format_version, flags) {
        (StoredVersion::V1, 0) => KIND_APPEND,
        (StoredVersion::V1, REQUEST_HAS_PRODUCER) => KIND_TAGGED_APPEND,
        (StoredVersion::V1, _) if flags == REQUEST_HAS_PRODUCER | REQUEST_IS_REFUSAL => KIND_REFUSAL,
        (StoredVersion::V1, _) => panic!("format version 1 has no command with the flags {flags:#x}"),
        _ => KIND_REQUEST | flags,
    }
}

fn start_request(output: &mut Vec<u8>, header: CommandHeader<'_>, refusal_flag: u8, debit: Option<DebitRef<'_>>) {
    let kind = get_request_kind(&header, refusal_flag);
    if let Some(debit) = debit {
        start_command(output, KIND_SHARING_APPEND);
        output.put_u8(kind);
        put_varint(output, debit.count_encoded_bytes() as u64);
        debit.encode(output);
    } else {
        start_command(output, kind);
        put_request_id(output, header);
    }
    put_result_and_writer(output, header);
    if header.logical_lead_ms > 0 {
        put_varint(output, header.logical_lead_ms);
    }
    if has_result_kind(&header) {
        output.put_u8(header.result_kind as u8);
    }
}

fn has_result_kind(header: &CommandHeader<'_>) -> bool {
    header.result_kind != ResultKind::Outcome && header.result.is_some()
}

/// Appends the timestamp too.
#[inline]
fn put_request_id(output: &mut Vec<u8>, header: CommandHeader<'_>) {
    put_varint(output, header.timestamp_ms);
    match header.result.map(|result| result.request_id) {
        None => {}
        Some(RequestId::Producer(tag)) => {
            output.put_u128_le(tag.producer_id.0);
            put_varint(output, tag.sequence);
            put_varint(output, tag.confirmed_sequence);
        }
        Some(RequestId::IdempotencyKey(key)) => put_prefixed_bytes(output, key),
    }
}

#[inline]
fn put_result_and_writer(output: &mut Vec<u8>, header: CommandHeader<'_>) {
    if let Some(result) = header.result {
        if header.format_version >= StoredVersion::V2 {
            output.put_u64_le(result.fingerprint.expect("a result of version 2 has a fingerprint").get_bits());
        }
        put_prefixed_bytes(output, result.outcome);
    }
    if !header.writer.is_empty() {
        put_prefixed_bytes(output, header.writer);
    }
}

fn put_append<'a>(
    output: &mut Vec<u8>,
    header: CommandHeader<'_>,
    offsets: Range<u64>,
    records: impl Iterator<Item = (u64, RecordRef<'a>)>,
) {
    let debit = header.get_shared_debit();
    start_request(output, header, 0, debit);
    put_varint(output, offsets.start);
    put_varint(output, offsets.end - offsets.start);
    let mut next_offset = offsets.start;
    for (offset, record) in records {
        record.encode(output, header.format_version, debit, offset, offset - next_offset);
        next_offset = offset + 1;
    }
}
