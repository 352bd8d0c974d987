//! The encoding of [`AppliedState`] in checkpoints and snapshots. `docs/internals/storage.md` has the format.

use bytes::{BufMut, Bytes};
use twinlog_consensus::LogIndex;
use twinlog_core::{DecodeError, Decoder, StoredVersion, put_prefixed_bytes, put_varint};

use super::{AppliedState, LedgerState, Restore, TrimPoint};
use crate::recovery_mark::{put_recovery_mark, read_recovery_mark};
use crate::{Cursors, Fingerprint, Ledgers, Producer, ProducerId, RequestResult, TimeMarks};

/// Precedes the version number. Version 1 has neither, and starts with a varint, which is never a padded zero.
const VERSION_MARKER: [u8; 2] = [0x80, 0];
/// Precedes the cursors, if there are any. The optional field after them is a varint too.
const CURSORS_MARKER: [u8; 2] = VERSION_MARKER;
/// Precedes the mark of a forced recovery, if there is one. It is a longer padded zero.
const RECOVERY_MARKER: [u8; 5] = [0x80, 0x80, 0x80, 0x80, 0];
/// Precedes `min_generation_sum`, unless that is 0.
const FENCE_MARKER: [u8; 6] = [0x80, 0x80, 0x80, 0x80, 0x80, 0];
/// Precedes each accepted loss.
const ACCEPTED_LOSS_MARKER: [u8; 7] = [0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0];
/// Precedes each earlier forced recovery.
const EARLIER_RECOVERY_MARKER: [u8; 8] = [0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0];
/// Precedes the state of a restore, if there is one.
const RESTORE_MARKER: [u8; 4] = [0x80, 0x80, 0x80, 0];

impl AppliedState {
    /// Returns the state in the newest version among its commands.
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::new();
        if self.format_version >= StoredVersion::V2 {
            output.put_slice(&VERSION_MARKER);
            put_varint(&mut output, self.format_version.get_number().into());
            put_varint(&mut output, self.trim_point.idempotency_start_index.0);
            put_varint(&mut output, self.last_timestamp_ms);
        }
        if self.format_version >= StoredVersion::V5 {
            put_varint(&mut output, self.forgotten_attempt_ms);
        }
        put_varint(&mut output, self.next_offset);
        put_varint(&mut output, self.trim_point.start_offset);
        put_varint(&mut output, self.expired_producer_count);
        put_varint(&mut output, self.producers.len() as u64);
        for (producer_id, producer) in &self.producers {
            put_producer(&mut output, self.format_version, *producer_id, producer);
        }
        if self.format_version >= StoredVersion::V2 {
            self.time_marks.encode(&mut output);
        }
        if self.format_version >= StoredVersion::V6 {
            self.time_marks.encode_steps(&mut output);
        }
        if self.format_version >= StoredVersion::V7 {
            self.ledgers.encode(&mut output);
        }
        if self.cursors.iterate_cursors().next().is_some() {
            output.put_slice(&CURSORS_MARKER);
            self.cursors.encode(&mut output);
        }
        if let Some(mark) = &self.recovery_mark {
            output.put_slice(&RECOVERY_MARKER);
            put_recovery_mark(&mut output, mark);
        }
        if self.min_generation_sum > 0 {
            output.put_slice(&FENCE_MARKER);
            put_varint(&mut output, self.min_generation_sum);
        }
        for offsets in &self.accepted_losses {
            output.put_slice(&ACCEPTED_LOSS_MARKER);
            put_varint(&mut output, offsets.start);
            put_varint(&mut output, offsets.end);
        }
        for (generation, first_lost_index) in &self.earlier_recoveries {
            output.put_slice(&EARLIER_RECOVERY_MARKER);
            put_varint(&mut output, *generation);
            put_varint(&mut output, *first_lost_index);
        }
        if let Some(restore) = &self.restore {
            output.put_slice(&RESTORE_MARKER);
            restore.encode(&mut output);
        }
        if self.logical_time > 0 || self.ledger.is_some() {
            put_varint(&mut output, self.logical_time);
        }
        if let Some(ledger) = &self.ledger {
            ledger.encode(self.format_version, &mut output);
        }
        output.into_boxed_slice().into()
    }

    /// Decodes a state of any version.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut decoder = Decoder::new(bytes);
        let mut state = read_scalar_fields(&mut decoder)?;
        for _ in 0..decoder.read_varint()? {
            let (producer_id, producer) = read_producer(&mut decoder, state.format_version)?;
            state.producer_bytes += producer.get_memory_bytes();
            state.producers.push((producer_id, producer));
        }
        if state.format_version >= StoredVersion::V2 {
            state.time_marks = TimeMarks::decode(&mut decoder)?;
        }
        if state.format_version >= StoredVersion::V6 {
            state.time_marks.decode_steps(&mut decoder)?;
        }
        if state.format_version >= StoredVersion::V7 {
            state.ledgers = Ledgers::decode(&mut decoder)?;
        }
        if state.format_version >= StoredVersion::V5
            && let Some(remaining) = decoder.remaining.strip_prefix(&CURSORS_MARKER)
        {
            decoder.remaining = remaining;
            state.cursors = Cursors::decode(&mut decoder)?;
        }
        if state.format_version >= StoredVersion::V5
            && let Some(remaining) = decoder.remaining.strip_prefix(&RECOVERY_MARKER)
        {
            decoder.remaining = remaining;
            state.recovery_mark = Some(read_recovery_mark(&mut decoder)?.into());
        }
        if state.format_version >= StoredVersion::V6
            && let Some(remaining) = decoder.remaining.strip_prefix(&FENCE_MARKER)
        {
            decoder.remaining = remaining;
            state.min_generation_sum = decoder.read_varint()?;
        }
        while state.format_version >= StoredVersion::V6
            && let Some(remaining) = decoder.remaining.strip_prefix(&ACCEPTED_LOSS_MARKER)
        {
            decoder.remaining = remaining;
            state.accepted_losses.push(decoder.read_varint()?..decoder.read_varint()?);
        }
        while state.format_version >= StoredVersion::V6
            && let Some(remaining) = decoder.remaining.strip_prefix(&EARLIER_RECOVERY_MARKER)
        {
            decoder.remaining = remaining;
            state.earlier_recoveries.push((decoder.read_varint()?, decoder.read_varint()?));
        }
        if state.format_version >= StoredVersion::V5
            && let Some(remaining) = decoder.remaining.strip_prefix(&RESTORE_MARKER)
        {
            decoder.remaining = remaining;
            state.restore = Some(Restore::decode(&mut decoder)?.into());
        }
        if state.format_version >= StoredVersion::V5 && !decoder.remaining.is_empty() {
            state.logical_time = decoder.read_varint()?;
            if !decoder.remaining.is_empty() {
                state.ledger = Some(LedgerState::decode(state.format_version, &mut decoder)?.into());
            }
        }
        Ok(state)
    }
}

impl TrimPoint {
    /// Returns the trim point of an encoded [`AppliedState`], without decoding its producers.
    pub fn from_encoded_state(bytes: &[u8]) -> Result<Self, DecodeError> {
        read_scalar_fields(&mut Decoder::new(bytes)).map(|state| state.trim_point)
    }
}

/// Reads the fields that precede the producers.
fn read_scalar_fields(decoder: &mut Decoder<'_>) -> Result<AppliedState, DecodeError> {
    let mut state = AppliedState::default();
    if let Some(remaining) = decoder.remaining.strip_prefix(&VERSION_MARKER) {
        decoder.remaining = remaining;
        state.format_version = match decoder.read_varint()? {
            2 => StoredVersion::V2,
            5 => StoredVersion::V5,
            6 => StoredVersion::V6,
            7 => StoredVersion::V7,
            _ => return Err(DecodeError("the format version of a group's state is not supported")),
        };
        state.trim_point.idempotency_start_index = LogIndex(decoder.read_varint()?);
        state.last_timestamp_ms = decoder.read_varint()?;
    }
    if state.format_version >= StoredVersion::V5 {
        state.forgotten_attempt_ms = decoder.read_varint()?;
    }
    state.next_offset = decoder.read_varint()?;
    state.trim_point.start_offset = decoder.read_varint()?;
    state.expired_producer_count = decoder.read_varint()?;
    Ok(state)
}

fn put_producer(output: &mut Vec<u8>, format_version: StoredVersion, producer_id: ProducerId, producer: &Producer) {
    postcard::to_io(&producer_id.0, &mut *output).expect("a Vec accepts every write");
    put_varint(output, producer.get_confirmed_sequence());
    put_varint(output, producer.get_last_activity_ms());
    if format_version >= StoredVersion::V5 {
        output.put_u8(producer.has_untimed_request.into());
    }
    put_varint(output, producer.get_result_count() as u64);
    for (sequence, result) in producer.get_results() {
        put_varint(output, *sequence);
        put_varint(output, result.index.0);
        output.put_u8(result.first_offset.is_some().into());
        if let Some(first_offset) = result.first_offset {
            put_varint(output, first_offset);
        }
        put_prefixed_bytes(output, &result.outcome);
        if format_version >= StoredVersion::V2 {
            output.put_u64_le(result.fingerprint.map_or(0, Fingerprint::get_bits));
        }
    }
}

fn read_producer(
    decoder: &mut Decoder<'_>,
    format_version: StoredVersion,
) -> Result<(ProducerId, Producer), DecodeError> {
    let (producer_id, remaining) =
        postcard::take_from_bytes(decoder.remaining).map_err(|_| DecodeError("a producer ID is malformed"))?;
    decoder.remaining = remaining;
    let confirmed_sequence = decoder.read_varint()?;
    let last_activity_ms = decoder.read_varint()?;
    let has_untimed_request = format_version < StoredVersion::V5 || decoder.read_u8()? != 0;
    let mut results = Vec::new();
    for _ in 0..decoder.read_varint()? {
        results.push((decoder.read_varint()?, read_result(decoder, format_version)?));
    }
    results.shrink_to_fit();
    let mut producer = Producer::new(confirmed_sequence, last_activity_ms, results);
    producer.has_untimed_request = has_untimed_request;
    Ok((ProducerId(producer_id), producer))
}

fn read_result(decoder: &mut Decoder<'_>, format_version: StoredVersion) -> Result<RequestResult, DecodeError> {
    let index = LogIndex(decoder.read_varint()?);
    let first_offset = if decoder.read_u8()? == 0 { None } else { Some(decoder.read_varint()?) };
    let outcome = decoder.read_prefixed_bytes()?.into();
    let fingerprint_bits = if format_version >= StoredVersion::V2 { decoder.read_u64()? } else { 0 };
    let fingerprint = (fingerprint_bits != 0).then(|| Fingerprint::from_bits(fingerprint_bits));
    Ok(RequestResult { index, first_offset, fingerprint, outcome })
}

#[cfg(test)]
mod cursor_tests {
    use twinlog_proto::v1::{RestorePhase, RestoreState};

    use super::*;
    use crate::{Command, Cursor};

    #[test]
    fn cursors_round_trip_with_and_without_the_fields_after_them() {
        let cursor = Some(Cursor { offset: 0, generation: 7, is_holding: true });
        let mut state = AppliedState::default();
        // The logical time 128 starts with the first byte of the marker.
        for command in [
            Command::SetCursor { name: "backup", cursor },
            Command::Seal { logical_time: 128 },
            Command::SetCursor { name: "backup", cursor: None },
        ] {
            state.apply(LogIndex(1), &command);
            assert_eq!(AppliedState::decode(&state.encode()).unwrap(), state, "after {command:?}");
        }
    }

    #[test]
    fn timers_with_falling_numbers_leave_a_ledger_that_equals_its_encoding() {
        let bytes = include_bytes!("../../../../fuzz/seeds/transfers/falling-timer-numbers");
        let mut state = AppliedState::default();
        state.apply(LogIndex(0), &Command::parse(bytes).unwrap());
        assert_eq!(AppliedState::decode(&state.encode()).unwrap().get_ledger(), state.get_ledger());
    }

    #[test]
    fn accepted_losses_are_encoded_and_restored() {
        let mut state = AppliedState::default();
        state.apply(LogIndex(1), &Command::AcceptLoss { start_offset: 0, end_offset: 3, is_accepted: true });
        state.apply(LogIndex(2), &Command::AcceptLoss { start_offset: 128, end_offset: 130, is_accepted: true });
        state.apply(LogIndex(3), &Command::Seal { logical_time: 1 << 49 });
        assert_eq!(AppliedState::decode(&state.encode()).unwrap(), state);
        let offset_ranges = [0..3, 129..130, 2..4, 127..130];
        assert_eq!(offset_ranges.map(|offsets| state.is_loss_accepted(&offsets)), [true, true, false, false]);

        let mut restored = AppliedState::default();
        let loading = RestoreState { phase: RestorePhase::Loading.into(), ..Default::default() };
        restored.apply(LogIndex(1), &Command::RestorePhase(loading));
        restored.apply(LogIndex(2), &Command::RestoreBase { part: &state.encode(), is_last: true });
        assert_eq!((restored.get_logical_time(), restored.is_loss_accepted(&(0..3))), (1 << 49, true));
    }

    #[test]
    fn generation_fence_only_rises_and_is_encoded_but_not_restored() {
        let mut state = AppliedState::default();
        for (min_generation_sum, expected) in [(4, 4), (2, 4), (128, 128)] {
            state.apply(LogIndex(1), &Command::GenerationFence { min_generation_sum });
            assert_eq!(AppliedState::decode(&state.encode()).unwrap().get_min_generation_sum(), expected);
            state.apply(LogIndex(1), &Command::Seal { logical_time: 1 << 42 });
        }
        let mut restored = AppliedState::default();
        let loading = RestoreState { phase: RestorePhase::Loading.into(), ..Default::default() };
        restored.apply(LogIndex(1), &Command::RestorePhase(loading));
        restored.apply(LogIndex(2), &Command::RestoreBase { part: &state.encode(), is_last: true });
        assert_eq!((restored.get_logical_time(), restored.get_min_generation_sum()), (1 << 42, 0));
    }
}
