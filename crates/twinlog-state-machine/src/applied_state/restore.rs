//! The part of a group's state that tracks its restore from a backup.

use prost::Message;
use twinlog_consensus::LogIndex;
use twinlog_core::{DecodeError, Decoder, StoredVersion, put_prefixed_bytes, put_varint};
use twinlog_proto::v1::{RestorePhase, RestorePosition, RestoreSource, RestoreState};
use xxhash_rust::xxh3::xxh3_64;

use super::AppliedState;
use crate::{Command, TimeMarks};

/// A restore that has begun, and was not cancelled.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Restore {
    state: RestoreState,
    /// The group's logical time at the start of the phase.
    phase_logical_time: u64,
    /// The logged parts of an encoded base state.
    pending_base: Vec<u8>,
}

impl Restore {
    pub fn encode(&self, output: &mut Vec<u8>) {
        put_prefixed_bytes(output, &self.state.encode_to_vec());
        put_varint(output, self.phase_logical_time);
        put_prefixed_bytes(output, &self.pending_base);
    }

    pub fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            state: crate::command::decode_restore_state(decoder.read_prefixed_bytes()?)?,
            phase_logical_time: decoder.read_varint()?,
            pending_base: decoder.read_prefixed_bytes()?.into(),
        })
    }

    /// Counts `command` if the group is loading, since it then logs nothing else.
    #[inline]
    pub fn count_command(&mut self, command: &Command<'_>) {
        if self.state.phase() == RestorePhase::Loading {
            advance_restore_position(self.state.position.get_or_insert_default(), command);
        }
    }
}

/// Adds `command` to the count and the checksum of `position`.
pub(crate) fn advance_restore_position(position: &mut RestorePosition, command: &Command<'_>) {
    let end_offset = if let Command::Append { records, .. } = command { records.get_offsets().end } else { 0 };
    let fields = [position.checksum, end_offset, command.get_header().map_or(0, |header| header.timestamp_ms)];
    position.checksum = xxh3_64(fields.map(u64::to_le_bytes).as_flattened());
    position.command_count = position.command_count.wrapping_add(1);
}

impl AppliedState {
    /// Returns the state of the group's restore. Its phase is `None` if there is none.
    pub fn get_restore_state(&self) -> RestoreState {
        self.restore.as_ref().map(|restore| restore.state).unwrap_or_default()
    }

    /// Returns whether a restore keeps clients out of the group.
    #[inline]
    pub fn is_locked_for_restore(&self) -> bool {
        self.restore.as_ref().is_some_and(|restore| restore.state.phase() != RestorePhase::Open)
    }

    /// Returns whether a restore has locked the group, or has opened it with channels that are still unchecked.
    pub fn has_unfinished_restore(&self) -> bool {
        let restored_mark = self.get_restored_source().zip(self.get_recovery_mark());
        self.is_locked_for_restore()
            || restored_mark.is_some_and(|(source, mark)| {
                source.had_recovery && !mark.checked && mark.loss_logical_time <= source.logical_time
            })
    }

    /// Returns the source of a restore that has opened the group.
    #[inline]
    pub fn get_restored_source(&self) -> Option<&RestoreSource> {
        self.find_finished_restore()?.state.source.as_ref()
    }

    /// Returns the generation in which no group has lost an entry with two copies, so that channels need no comparison.
    pub(crate) fn get_lossless_generation(&self) -> u64 {
        self.get_restored_source().filter(|source| !source.had_recovery).map_or(1, |source| source.generation)
    }

    /// Returns the logical time at which a restore has opened the group, or 0. The log has no earlier snapshot.
    pub fn get_min_snapshot_time(&self) -> u64 {
        self.find_finished_restore().map_or(0, |restore| restore.phase_logical_time)
    }

    #[inline]
    fn find_finished_restore(&self) -> Option<&Restore> {
        self.restore.as_deref().filter(|restore| restore.state.phase() == RestorePhase::Open)
    }

    pub(crate) fn get_pending_base(&self) -> &[u8] {
        self.restore.as_ref().map_or(&[], |restore| &restore.pending_base)
    }

    #[cold]
    pub(super) fn apply_restore_phase(&mut self, state: RestoreState) {
        self.raise_format_version(StoredVersion::V5);
        if state.phase() == RestorePhase::Loading {
            // The marks of the new cluster say nothing about the restored timestamps.
            self.time_marks = TimeMarks::default();
            // Nor do its times, by which a restored trim would seem later than a loss. Release 0.5.0 keeps them, and both
            // replicas must have the same state.
            if self.format_version >= StoredVersion::V6 && self.next_offset == 0 {
                (self.last_timestamp_ms, self.logical_time) = (0, 0);
            }
        }
        let restore = Restore { state, phase_logical_time: self.get_logical_time(), pending_base: Vec::new() };
        self.restore = (state.phase() != RestorePhase::None).then(|| restore.into());
    }

    #[cold]
    pub(super) fn apply_base_part(&mut self, index: LogIndex, part: &[u8], is_last: bool) {
        let Some(restore) = &mut self.restore else { return };
        restore.pending_base.extend_from_slice(part);
        if is_last && let Ok(base) = Self::decode(&std::mem::take(&mut restore.pending_base)) {
            self.install_base(index, base);
        }
    }

    /// Replaces the state by `base`, whose indexes are those of another log.
    fn install_base(&mut self, index: LogIndex, mut base: Self) {
        base.trim_point.idempotency_start_index = self.trim_point.idempotency_start_index;
        base.time_marks.clear_indexes();
        base.producers.iter_mut().for_each(|(_, producer)| producer.set_result_indexes(index));
        base.ledger.iter_mut().for_each(|ledger| ledger.set_outbox_indexes(index));
        *self = Self {
            format_version: self.format_version.max(base.format_version),
            next_offset: self.next_offset,
            last_timestamp_ms: self.last_timestamp_ms.max(base.last_timestamp_ms),
            logical_time: self.logical_time.max(base.logical_time),
            expired_producer_count: self.expired_producer_count.max(base.expired_producer_count),
            restore: self.restore.take(),
            // That of `base` counts the generations of another cluster.
            min_generation_sum: self.min_generation_sum,
            ..base
        };
    }
}
