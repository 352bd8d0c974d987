//! Derives a backup from the histories of one cluster, and makes it the expected start of another's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use twinlog_consensus::{Entry, Generation, LogIndex};
use twinlog_proto::v1::{ErrorCode, RestorePhase, RestoreReply, call::Request, call_reply::Result as CallResult};
use twinlog_state_machine::{
    AppliedState, Command, CommandEncoder, compact_entry, get_command, get_entry_offsets, iterate_records,
};

use super::commit::find_operation;
use super::{Checker, EntryId, History, Operation, Proposal};
use crate::{Violation, violation::require};

/// The committed entries of a group up to a snapshot, each with the time of its append.
#[derive(Clone, Default)]
pub(crate) struct GroupSnapshot {
    entries: Vec<(Entry, Duration)>,
}

/// What a backup has of a group.
pub(crate) struct GroupBackup {
    pub entries: Vec<Entry>,
    /// The index of the base's state, and that state.
    pub base: Option<(LogIndex, AppliedState)>,
}

impl GroupSnapshot {
    /// Returns the whole log, or a base at a random index and the entries after it.
    pub fn draw_backup(&self, random: &mut impl Rng) -> GroupBackup {
        let entries: Vec<_> = self.entries.iter().map(|(entry, _)| entry.clone()).collect();
        if entries.is_empty() || random.random_ratio(1, 3) {
            return GroupBackup { entries, base: None };
        }
        let (base_length, mut state) = (random.random_range(1..=entries.len()), AppliedState::default());
        entries[..base_length].iter().for_each(|entry| state.apply_entry(entry));
        // Compaction also knows later records than the state.
        let known_entries = &entries[..random.random_range(base_length..=entries.len())];
        let records = known_entries.iter().flat_map(|entry| iterate_records(entry, 0));
        let rows = records.filter(|record| !record.key.is_empty());
        let rows: BTreeMap<_, _> = rows.map(|record| ((record.attributes.is_system, record.key), record.offset)).collect();
        let latest_offsets: BTreeSet<_> = rows.into_values().collect();
        let is_trimmed = |entry| get_entry_offsets(entry).is_some_and(|offsets| offsets.end <= state.get_start_offset());
        let (trimmed, whole) = entries.split_at(entries.iter().rposition(is_trimmed).map_or(0, |index| index + 1));
        let (trim_point, encoder) = (state.get_trim_point(), &mut CommandEncoder::default());
        let compact = |entry| compact_entry(entry, trim_point, |offset| latest_offsets.contains(&offset), encoder);
        let base = Some((entries[base_length - 1].index, state));
        GroupBackup { entries: trimmed.iter().filter_map(compact).chain(whole.iter().cloned()).collect(), base }
    }
}

impl Checker {
    /// Returns the logical time of a random record, or one after all.
    pub fn draw_snapshot_time(&self, random: &mut impl Rng) -> u64 {
        let histories = || (0..self.groups.len()).map(|group| self.get_history(group).1);
        let mut times: Vec<_> = histories().flat_map(|history| &history.records).map(|record| record.logical_time).collect();
        times.push(0);
        times.sort_unstable();
        let index = random.random_range(times.len() / 2..=times.len() * 9 / 8).min(times.len() - 1);
        times[index]
    }

    fn iterate_committed_entries(&self, group: usize) -> impl Iterator<Item = &Proposal> {
        self.get_history(group).1.entry_ids.iter().map(move |entry_id| &self.groups[group].proposals[entry_id])
    }

    /// Returns the checker of a cluster that is restored to the snapshot at `logical_time`. It knows the same requests.
    pub fn into_restored_checker(self, logical_time: u64) -> Self {
        let mut checker = Self::new(self.groups.len());
        let is_in_snapshot = |proposal: &&Proposal| match get_command(&proposal.entry) {
            Some(Command::Seal { logical_time: time }) => time <= logical_time,
            Some(command) => command.get_header().is_none_or(|header| header.get_logical_time() <= logical_time),
            None => true,
        };
        for (group, model) in checker.groups.iter_mut().enumerate() {
            let proposals = self.iterate_committed_entries(group).take_while(is_in_snapshot);
            model.snapshot.entries = proposals.map(|proposal| (proposal.entry.clone(), proposal.append_time)).collect();
        }
        let reset_operation = |operation| Operation {
            first_attempt: Some((Generation(1), 0)),
            commits: Vec::new(),
            max_refused_generation: 0,
            ..operation
        };
        Self { operations: self.operations.into_iter().map(reset_operation).collect(), ..checker }
    }

    pub fn get_restored_snapshot(&self, group: usize) -> &GroupSnapshot {
        &self.groups[group].snapshot
    }

    /// Requires that the log up to the start of the reported phase is committed on two nodes.
    pub fn check_restore_reply(&self, reply: &RestoreReply) -> Result<(), Violation> {
        let (group, state) = (reply.header.unwrap_or_default().group, reply.state.unwrap_or_default());
        let has_phase = |proposal: &&Proposal| {
            matches!(get_command(&proposal.entry), Some(Command::RestorePhase(logged)) if logged.phase == state.phase)
        };
        let proposal = self.iterate_committed_entries(group as usize).find(has_phase);
        let copy_count = proposal.map_or(0, |proposal| proposal.durable_node_ids.len());
        require!(copy_count > 1, Durability, "group {group} reports {state:?} with {copy_count} copies");
        Ok(())
    }

    /// Requires that no client gets a result from a group while any group is partly restored.
    pub(super) fn check_restore_isolation(&self, request: &Request, result: &CallResult) -> Result<(), Violation> {
        let has_result = match result {
            CallResult::Error(error) => error.logged || error.code() == ErrorCode::OffsetOutOfRange,
            _ => true,
        };
        let is_loading = |group| self.get_history(group).1.restore_phase == RestorePhase::Loading;
        let is_partial = self.groups[0].get_newest_history().1.restore_phase != RestorePhase::None
            && (0..self.groups.len()).any(is_loading);
        require!(!(has_result && is_partial) || request.is_leader_query(), Snapshot, "a group is still loading");
        Ok(())
    }
}

/// What identifies a request's command in the original log and in the restored one.
fn get_command_id(command: &Command<'_>) -> Option<(Option<u64>, u64, Vec<u8>, bool)> {
    let header = command.get_header()?;
    let offset = if let Command::Append { records, .. } = command { Some(records.get_offsets().start) } else { None };
    let key = header.get_idempotency_key().unwrap_or_default().to_vec();
    Some((offset, header.timestamp_ms, key, matches!(command, Command::Renewal { .. })))
}

impl History {
    pub(super) fn is_locked_for_restore(&self) -> bool {
        matches!(self.restore_phase, RestorePhase::Loading | RestorePhase::Loaded)
    }

    /// Applies the original entries of `snapshot` to a history that a restore has just opened. The restored entries
    /// contribute only their indexes, so every later check compares the new cluster with the original one.
    pub(super) fn apply_snapshot(
        &mut self,
        snapshot: &GroupSnapshot,
        proposals: &mut BTreeMap<EntryId, Proposal>,
        operations: &mut [Operation],
    ) -> Result<(), Violation> {
        let mut restored_ids = BTreeMap::new();
        for entry_id in &self.entry_ids {
            let proposal = proposals.get_mut(entry_id).expect("a committed entry has a proposal");
            proposal.append_time = Duration::ZERO;
            restored_ids.extend(get_command(&proposal.entry).as_ref().and_then(get_command_id).zip(Some(*entry_id)));
        }
        let mut original_state = AppliedState::default();
        snapshot.entries.iter().for_each(|(entry, _)| original_state.apply_entry(entry));
        let mut entry_id = self.entry_ids[0];
        for (entry, append_time) in &snapshot.entries {
            let Some(command) = get_command(entry) else { continue };
            let restored_id = get_command_id(&command).and_then(|id| restored_ids.get(&id).copied());
            if let Some(restored_id) = restored_id {
                entry_id = restored_id;
                proposals.entry(entry_id).and_modify(|proposal| proposal.append_time = *append_time);
            }
            if let Some(operation) = find_operation(&command, operations) {
                operation.commits.push((entry_id, self.get_end_offset()));
            }
            let key = command.get_header().and_then(|header| header.get_idempotency_key());
            if !matches!(command, Command::ExpireIdempotencyKeys { .. } | Command::Renewal { .. }) {
                key.into_iter().for_each(|key| self.idempotency_keys.set_expiry_index(key, None));
                self.apply_command(&Entry { index: entry_id.index, ..entry.clone() }, command)?;
            }
            if let Some(key) = key {
                let has_expired = entry.index < original_state.get_trim_point().idempotency_start_index;
                require!(restored_id.is_some() || has_expired, RequestOutcome, "the key of entry {} is lost", entry.index);
                self.idempotency_keys.set_expiry_index(key, restored_id.map(|id| id.index));
            }
        }
        Ok(())
    }
}
