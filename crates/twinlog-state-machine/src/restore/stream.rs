//! Turns the backed-up entries of one group into the requests that load them.

use std::collections::VecDeque;

use twinlog_consensus::LogIndex;
use twinlog_core::{DecodeError, StoredVersion, put_prefixed_bytes};
use twinlog_proto::v1::{RestorePosition, RestoreRequest, RestoreStep};

use crate::applied_state::advance_restore_position;
use crate::{AppliedState, Command, CommandEncoder, CommandHeader, ResultKind};

/// Why the entries of a backup are no log.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RestoreStreamError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the records continue at offset {offset}, expected {next_offset}")]
    OffsetMismatch { offset: u64, next_offset: u64 },
    #[error("the base has no state")]
    MissingBaseState,
}

/// The commands that rebuild one group. The same entries always give the same commands.
///
/// They get other indexes than they had, so none may contain an index.
pub struct RestoreStream {
    /// A request takes no further command once it has this size.
    batch_bytes: usize,
    /// The group already has this many commands, which no request repeats.
    logged_count: u64,
    /// Selects the holding cursors that are not restored, by name.
    is_backup_cursor: fn(&str) -> bool,
    /// Records below this offset can be missing.
    base_start_offset: u64,
    awaits_base_state: bool,
    /// The encoded state of the base, and the index of the last entry that it includes.
    pending_base: Option<(u64, Vec<u8>)>,
    /// The idempotency keys of the entries below this index have expired in the snapshot.
    idempotency_start_index: u64,
    /// Set if appends keep those keys as their references.
    keeps_references: bool,
    /// That of the restored group after the commands so far.
    start_offset: u64,
    next_offset: u64,
    position: RestorePosition,
    batch: Vec<u8>,
    batch_position: RestorePosition,
    requests: VecDeque<RestoreRequest>,
}

impl RestoreStream {
    /// `base_start_offset` is `None` if the entries are the whole log.
    pub fn new(
        batch_bytes: usize,
        logged_count: u64,
        is_backup_cursor: fn(&str) -> bool,
        base_start_offset: Option<u64>,
    ) -> Self {
        Self {
            batch_bytes,
            logged_count,
            is_backup_cursor,
            base_start_offset: base_start_offset.unwrap_or(0),
            awaits_base_state: base_start_offset.is_some(),
            pending_base: None,
            idempotency_start_index: 0,
            keeps_references: false,
            start_offset: 0,
            next_offset: 0,
            position: RestorePosition::default(),
            batch: Vec::new(),
            batch_position: RestorePosition::default(),
            requests: VecDeque::new(),
        }
    }

    /// Omits the idempotency keys of the entries below `index`, which the last expiry among the entries names. That
    /// command itself cannot be restored, because its index belongs to the backed-up log.
    pub fn with_idempotency_start_index(self, index: u64) -> Self {
        Self { idempotency_start_index: index, ..self }
    }

    /// Makes the commands suit a cluster at `format_version`.
    pub fn with_format_version(self, format_version: StoredVersion) -> Self {
        Self { keeps_references: format_version >= StoredVersion::V7, ..self }
    }

    /// Adds the encoded [`AppliedState`] after the entry at `index`. Entries up to that one can still follow.
    pub fn add_base_state(&mut self, index: u64, state: &[u8]) {
        (self.pending_base, self.awaits_base_state) = (Some((index, state.into())), false);
    }

    /// Adds the command of the next entry, which had `index`.
    pub fn add_entry(
        &mut self,
        encoder: &mut CommandEncoder,
        index: u64,
        bytes: &[u8],
    ) -> Result<(), RestoreStreamError> {
        self.install_base_before(encoder, index)?;
        let command = Command::parse(bytes)?;
        let has_expired_key = index < self.idempotency_start_index
            && command.get_header().and_then(CommandHeader::get_idempotency_key).is_some();
        match command {
            Command::Append { header, records } => {
                let offsets = records.get_offsets();
                self.fill_gap(encoder, CommandHeader::new(header.format_version, header.timestamp_ms), offsets.start)?;
                self.next_offset = offsets.end;
                if has_expired_key {
                    let result = header.result.filter(|_| self.keeps_references);
                    let header = CommandHeader { result, result_kind: ResultKind::ExpiredKey, ..header };
                    self.push_command(&encoder.encode_sparse_append(header, offsets, records));
                } else {
                    self.push_parsed_command(bytes, &command);
                }
            }
            Command::Refusal { .. } | Command::Renewal { .. } if has_expired_key => {}
            Command::Trim { before_offset } => {
                self.start_offset = self.start_offset.max(before_offset.min(self.next_offset));
                self.push_parsed_command(bytes, &command);
            }
            // The index only tells whether the outcome has two copies, as every restored entry has.
            Command::Renewal { header, first_offset, .. } => {
                self.push_command(&encoder.encode_renewal(header, LogIndex(1), first_offset));
            }
            Command::SetCursor { name, cursor: Some(cursor) } if cursor.is_holding && (self.is_backup_cursor)(name) => {
            }
            // The expired keys are omitted, and `Open` seals the group.
            Command::ExpireIdempotencyKeys { .. } | Command::Seal { .. } | Command::RestorePhase(_) => {}
            // It counts the generations of the original cluster.
            Command::GenerationFence { .. } => {}
            // Compaction can have dropped the first parts, and this base includes all of them.
            Command::RestoreBase { .. } if self.awaits_base_state || self.pending_base.is_some() => {}
            Command::Refusal { .. }
            | Command::ExpireProducers(_)
            | Command::ForgetProducers(_)
            | Command::TimeMark(_)
            | Command::RecoveryMark(_)
            | Command::SetLedgers(_)
            // The backup may have those records. The leader closes the holds among them, and withdraws the acceptance.
            | Command::AcceptLoss { .. }
            | Command::RestoreBase { .. }
            | Command::SetCursor { .. } => self.push_parsed_command(bytes, &command),
        }
        Ok(())
    }

    /// Follows the last entry. The last request is then the step `Complete`.
    pub fn finish_entries(&mut self, encoder: &mut CommandEncoder) -> Result<(), RestoreStreamError> {
        if self.awaits_base_state {
            return Err(RestoreStreamError::MissingBaseState);
        }
        self.install_base_before(encoder, u64::MAX)?;
        // A repeated trim would take the time of the snapshot, and a repair of credits would distrust the log up to it.
        if self.base_start_offset > self.start_offset {
            self.push_command(&encoder.encode_trim(self.base_start_offset));
        }
        self.finish_batch();
        let (step, position) = (RestoreStep::Complete.into(), Some(self.position));
        self.requests.push_back(RestoreRequest { step, position, ..RestoreRequest::default() });
        Ok(())
    }

    /// Returns the next request, without its group and its source. Each must succeed before the next is sent.
    pub fn pop_request(&mut self) -> Option<RestoreRequest> {
        self.requests.pop_front()
    }

    fn install_base_before(&mut self, encoder: &mut CommandEncoder, index: u64) -> Result<(), RestoreStreamError> {
        let Some((_, bytes)) = self.pending_base.take_if(|(state_index, _)| *state_index < index) else {
            return Ok(());
        };
        let state = AppliedState::decode(&bytes)?;
        let header = CommandHeader::new(StoredVersion::V2, state.get_last_timestamp_ms());
        self.fill_gap(encoder, header, state.get_next_offset())?;
        self.start_offset = state.get_start_offset();
        let mut parts = bytes.chunks(self.batch_bytes);
        while let Some(part) = parts.next() {
            self.push_command(&encoder.encode_restore_base(part, parts.len() == 0));
        }
        // The backed-up group was itself being restored at this state.
        for part in state.get_pending_base().chunks(self.batch_bytes) {
            self.push_command(&encoder.encode_restore_base(part, false));
        }
        for (name, cursor) in state.get_cursors().iterate_cursors() {
            if cursor.is_holding && (self.is_backup_cursor)(name) {
                self.push_command(&encoder.encode_cursor_change(name, None));
            }
        }
        Ok(())
    }

    /// Adds an append without records for the offsets before `offset` that compaction has dropped. Storage accepts no gap.
    fn fill_gap(
        &mut self,
        encoder: &mut CommandEncoder,
        header: CommandHeader<'_>,
        offset: u64,
    ) -> Result<(), RestoreStreamError> {
        let next_offset = std::mem::replace(&mut self.next_offset, offset);
        if offset == next_offset {
            return Ok(());
        }
        if !(next_offset..=self.base_start_offset).contains(&offset) {
            return Err(RestoreStreamError::OffsetMismatch { offset, next_offset });
        }
        self.push_command(&encoder.encode_sparse_append(header, next_offset..offset, std::iter::empty()));
        Ok(())
    }

    fn push_command(&mut self, bytes: &[u8]) {
        self.push_parsed_command(bytes, &Command::parse(bytes).expect("the stream has encoded the command"));
    }

    fn push_parsed_command(&mut self, bytes: &[u8], command: &Command<'_>) {
        if self.position.command_count >= self.logged_count {
            if self.batch.is_empty() {
                self.batch_position = self.position;
            }
            put_prefixed_bytes(&mut self.batch, bytes);
        }
        advance_restore_position(&mut self.position, command);
        if self.batch.len() >= self.batch_bytes {
            self.finish_batch();
        }
    }

    fn finish_batch(&mut self) {
        if !self.batch.is_empty() {
            let (step, position) = (RestoreStep::Load.into(), Some(self.batch_position));
            let commands = std::mem::take(&mut self.batch).into();
            self.requests.push_back(RestoreRequest { step, position, commands, ..RestoreRequest::default() });
        }
    }
}
