//! Checks what replicas append and commit: promises 1, 2 and 5, and the log's side of R16.

use std::{
    collections::{BTreeMap, btree_map},
    slice,
    time::Duration,
};

use smallvec::SmallVec;
use twinlog_consensus::{Entry, EntryPayload, GroupId, LogIndex, NodeId, TailId, TailKey};
use twinlog_proto::v1::Record;
use twinlog_proto::v1::{AppendRequest, call::Request};
use twinlog_state_machine::{Command, CommandHeader, ProducerId, ResultKind, iterate_records};
use twinlog_storage::{GroupLog, Storage, WriteSequence};

use super::accounts::read_payment;
use super::transfer_model::{get_debit, get_open_hold, is_credit};
use super::{Checker, EntryId, GroupModel, History, Operation, Proposal, read_operation_id};
use crate::clock::convert_to_unix_ms;
use crate::{
    Violation,
    violation::{require, violation},
};

/// Before format version 6, the hold time steps back by over three times the lowest `max_clock_offset` of a seed, of
/// which the leader's clock may be behind by one.
const MIN_STEP_BACK_MS: u64 = 40;

/// What the checker has seen of the logs of one process.
#[derive(Default)]
pub(crate) struct NodeView {
    /// The last entry and the last applied entry of each group.
    positions: BTreeMap<GroupId, (Option<EntryId>, Option<EntryId>)>,
    /// Entries that are not durable while the durable sequence is at most the given one.
    unflushed_entries: Vec<(GroupId, EntryId, WriteSequence)>,
    /// The same for the ends of the tails, each with whether its tail is retained.
    unflushed_tail_ends: BTreeMap<(TailKey, LogIndex, bool), WriteSequence>,
    /// The last sequence at the previous observation. What the first observation finds was recovered.
    previous_sequence: Option<WriteSequence>,
}

impl Checker {
    /// Checks the logs of a node. Call it after the process starts and after each of its steps: an
    /// entry then stays unapplied for at least one call, because its commit needs a flush.
    pub fn observe_storage(
        &mut self,
        now: Duration,
        node_id: NodeId,
        view: &mut NodeView,
        storage: &Storage,
        group_ids: impl Iterator<Item = GroupId>,
    ) -> Result<(), Violation> {
        let durable_sequence = storage.get_durable_sequence();
        for (group_id, entry_id, _) in view.unflushed_entries.extract_if(.., |(.., bound)| *bound < durable_sequence) {
            self.groups[group_id.0 as usize].mark_durable(entry_id, node_id);
        }
        self.observe_tails(node_id, view, storage);
        for group_id in group_ids {
            if let Some(log) = storage.get_log(group_id) {
                self.observe_log(now, node_id, view, group_id, log).map_err(|Violation { property, message }| {
                    Violation { property, message: format!("group {group_id} on node {node_id}: {message}") }
                })?;
            }
        }
        view.previous_sequence = Some(storage.get_last_sequence());
        Ok(())
    }

    fn observe_tails(&mut self, node_id: NodeId, view: &mut NodeView, storage: &Storage) {
        for (key, tail) in storage.iterate_tails() {
            view.unflushed_tail_ends
                .entry((key, tail.get_last_position().index, tail.state.is_retained))
                .or_insert(view.previous_sequence.unwrap_or_default());
        }
        for ((key, index, is_retained), _) in
            view.unflushed_tail_ends.extract_if(.., |_, bound| *bound < storage.get_durable_sequence())
        {
            let group = &mut self.groups[key.group_id.0 as usize];
            for ends in
                [&mut group.durable_tail_ends].into_iter().chain(is_retained.then_some(&mut group.retained_tail_ends))
            {
                let end_index = ends.entry((node_id, key.tail_id)).or_default();
                *end_index = index.max(*end_index);
            }
        }
    }

    fn observe_log(
        &mut self,
        append_time: Duration,
        node_id: NodeId,
        view: &mut NodeView,
        group_id: GroupId,
        log: &GroupLog,
    ) -> Result<(), Violation> {
        let group = &mut self.groups[group_id.0 as usize];
        let find_id = |index| EntryId::find(log.get_summary(), index);
        let (last_id, applied_id) = (find_id(log.get_last_index()), find_id(log.get_applied_index()));
        let (seen_last_id, seen_applied_id) =
            view.positions.insert(group_id, (last_id, applied_id)).unwrap_or_default();
        if last_id != seen_last_id {
            // If the log still holds the entry that was its last one, only later entries are new.
            let seen_index =
                seen_last_id.filter(|id| find_id(id.index) == Some(*id)).map_or(LogIndex(0), |id| id.index);
            for entry in log.get_unapplied_entries().filter(|entry| entry.index > seen_index) {
                let entry_id = find_id(entry.index).ok_or_else(|| violation!(Stability, "{entry:?} has no run"))?;
                group.add_proposal(entry_id, find_id(entry.index.get_previous()), entry, append_time)?;
                match view.previous_sequence {
                    Some(bound) => view.unflushed_entries.push((group_id, entry_id, bound)),
                    None => group.mark_durable(entry_id, node_id),
                }
            }
        }
        match applied_id {
            Some(entry_id) if applied_id != seen_applied_id => {
                group.check_tail_durability(entry_id, log)?;
                group.check_commit(entry_id, node_id, &mut self.operations)?;
                // A snapshot makes entries durable that this node never appended.
                group.mark_durable(entry_id, node_id);
                group.check_applied_state(entry_id, log)
            }
            _ => Ok(()),
        }
    }
}

impl GroupModel {
    fn add_proposal(
        &mut self,
        entry_id: EntryId,
        previous_id: Option<EntryId>,
        entry: &Entry,
        append_time: Duration,
    ) -> Result<(), Violation> {
        match self.proposals.entry(entry_id) {
            btree_map::Entry::Vacant(slot) => {
                slot.insert(Proposal {
                    entry: entry.clone(),
                    append_time,
                    previous_id,
                    durable_node_ids: SmallVec::new(),
                });
            }
            btree_map::Entry::Occupied(slot) => {
                let known = slot.get();
                let is_equal = known.entry == *entry && known.previous_id == previous_id;
                require!(is_equal, CommitOrder, "two different entries or predecessors exist for {entry_id:?}");
            }
        }
        Ok(())
    }

    /// Records that the entry and its predecessors are durable on `node_id`.
    fn mark_durable(&mut self, entry_id: EntryId, node_id: NodeId) {
        let mut next_id = Some(entry_id);
        while let Some(proposal) = next_id.and_then(|entry_id| self.proposals.get_mut(&entry_id))
            && !proposal.durable_node_ids.contains(&node_id)
        {
            proposal.durable_node_ids.push(node_id);
            next_id = proposal.previous_id;
        }
    }

    /// Checks that `node_id` may apply the log up to `entry_id`, and extends the history if it is the first.
    fn check_commit(
        &mut self,
        entry_id: EntryId,
        node_id: NodeId,
        operations: &mut [Operation],
    ) -> Result<(), Violation> {
        let generation = entry_id.generation;
        if self.histories.range(generation..).any(|(_, history)| history.contains(entry_id)) {
            return Ok(());
        }
        let newest_generation = self.get_newest_history().0;
        require!(
            (newest_generation..=self.max_allowed_generation).contains(&generation),
            CommitOrder,
            "{entry_id:?} commits while generation {newest_generation} is current"
        );
        let proposal =
            self.proposals.get(&entry_id).ok_or_else(|| violation!(Durability, "{entry_id:?} commits unflushed"))?;
        let copies = &proposal.durable_node_ids;
        let is_fenced = self.fences.contains(&(node_id, generation, entry_id.epoch));
        require!(
            copies.contains(&node_id) && (copies.len() > 1 || is_fenced),
            Durability,
            "{entry_id:?} commits while it is durable on the nodes {copies:?}, with is_fenced {is_fenced}"
        );

        // A forced recovery starts an empty history, which the kept replica's whole log then fills.
        let history = self.histories.entry(generation).or_default();
        let mut new_entries = Vec::new();
        let mut next_id = Some(entry_id);
        while let Some(id) = next_id.filter(|id| id.index.0 as usize > history.entry_ids.len()) {
            let proposal =
                self.proposals.get(&id).ok_or_else(|| violation!(CommitOrder, "no replica appended {id:?}"))?;
            new_entries.push((id, &proposal.entry));
            next_id = proposal.previous_id;
        }
        let last_id = history.entry_ids.last().copied();
        require!(
            next_id == last_id,
            CommitOrder,
            "{entry_id:?} commits with {next_id:?}, but {last_id:?} is committed"
        );
        for (id, entry) in new_entries.into_iter().rev() {
            history.entry_ids.push(id);
            if let EntryPayload::Command(bytes) = &entry.payload
                && self.checks_commands
            {
                let command = Command::verify(bytes).map_err(|error| violation!(CommitOrder, "{id:?}: {error}"))?;
                // From format version 6 on, the time marks name these timestamps.
                let max_timestamp_ms = convert_to_unix_ms(self.proposals[&id].append_time) + MIN_STEP_BACK_MS;
                let has_clock_readings = !history.ledger.clock_steps.is_empty();
                let is_in_future = |timestamp_ms: &u64| !has_clock_readings && *timestamp_ms > max_timestamp_ms;
                history
                    .ledger
                    .future_timestamps_ms
                    .extend(command.get_header().map(|header| header.timestamp_ms).filter(is_in_future));
                if id.generation == generation {
                    check_append(history, entry, &command, operations)?;
                } else if let Some(operation) = find_operation(&command, operations) {
                    // The kept log can have entries that their own generation never committed.
                    operation.commits.push((id, history.get_end_offset()));
                }
                history.apply_command(entry, command)?;
            }
        }
        Ok(())
    }

    /// Checks that the first commit of an entry of a tail epoch follows its flush on the holder (T2).
    fn check_tail_durability(&self, entry_id: EntryId, log: &GroupLog) -> Result<(), Violation> {
        let run = log.get_summary().get_runs().iter().rfind(|run| run.first_index <= entry_id.index);
        let Some(holder) = run.and_then(|run| run.start.tail.get_holder()) else { return Ok(()) };
        let tail_id = TailId { generation: entry_id.generation, epoch: entry_id.epoch };
        let durable_end = self.durable_tail_ends.get(&(holder.node_id, tail_id));
        require!(
            durable_end >= Some(&entry_id.index) || self.histories.values().any(|history| history.contains(entry_id)),
            Durability,
            "{entry_id:?} commits while the tail on {holder} is durable up to {durable_end:?}"
        );
        Ok(())
    }

    fn check_applied_state(&self, entry_id: EntryId, log: &GroupLog) -> Result<(), Violation> {
        let next_offset = log.get_state().get_next_offset();
        for history in self.histories.values().filter(|history| self.checks_commands && history.contains(entry_id)) {
            let is_next_applied = history.append_indexes.get(&next_offset).map(|index| *index <= entry_id.index);
            let last_index = history.append_indexes.range(..next_offset).next_back().map(|(_, index)| *index);
            require!(
                !is_next_applied.unwrap_or(next_offset != history.get_end_offset())
                    && last_index <= Some(entry_id.index),
                CommitOrder,
                "the state after {entry_id:?} has the wrong next_offset {next_offset}"
            );
        }
        Ok(())
    }
}

/// Returns whether an append applies credits, settles them or expires holds.
fn is_leaders_own_append(header: &CommandHeader) -> bool {
    header.has_system_records && header.result.is_none()
}

/// Returns the request that `command` belongs to, if it is an append.
fn find_operation<'a>(command: &Command, operations: &'a mut [Operation]) -> Option<&'a mut Operation> {
    let Command::Append { header, mut records } = *command else { return None };
    let (_, first_record) =
        records.next().filter(|(_, record)| !is_leaders_own_append(&header) && !record.is_system)?;
    operations.get_mut(read_operation_id(first_record.value)?)
}

/// Checks that `command`, if it is an append, is the one valid effect of a client's request.
fn check_append(
    history: &History,
    entry: &Entry,
    command: &Command,
    operations: &mut [Operation],
) -> Result<(), Violation> {
    let Command::Append { header, .. } = *command else { return Ok(()) };
    if is_leaders_own_append(&header) {
        return Ok(());
    }
    if header.result_kind == ResultKind::Decline {
        // The reply to its request checks its cause and its event.
        let (payment, record_count) = (read_payment(entry), iterate_records(entry, 0).count());
        let is_decline = payment.is_some_and(|(_, payment)| payment.get_decline().is_some());
        require!(is_decline && record_count == 1, RequestOutcome, "entry {} is not only a decline", entry.index);
        return Ok(());
    }
    let offset = history.get_end_offset();
    let operation = find_operation(command, operations);
    let Some(operation @ Operation { request: Request::Append(_), .. }) = operation else {
        return Err(violation!(RequestOutcome, "no client sent the append at offset {offset}"));
    };
    let Request::Append(request) = &operation.request else { unreachable!("the pattern above matched an append") };
    let entry_id = *history.entry_ids.last().expect("the history ends with the entry of the command");
    let generation = entry_id.generation.0;
    let earlier_offset = operation.find_committed_offset(history);
    operation.commits.push((entry_id, offset));
    // The history checks that the earlier outcome has expired.
    let is_key_reused = history.idempotency_keys.count_bindings(&request.idempotency_key) > 0;
    require!(
        earlier_offset.is_none() || is_key_reused,
        RequestOutcome,
        "the append at offset {offset} repeats {earlier_offset:?}"
    );
    require!(
        operation.possible_attempt_count > 0 && (generation > operation.max_refused_generation || is_key_reused),
        RequestOutcome,
        "the append at offset {offset} was reported as not applied"
    );
    let sent_requests =
        if operation.transmissions.is_empty() { slice::from_ref(request) } else { &operation.transmissions };
    let is_allowed = |sent: &AppendRequest| {
        sent.get_required_generation().is_none_or(|required| required == generation)
            && (sent.after_sequence <= sent.confirmed_sequence
                || history.has_outcome(ProducerId::from_name(&sent.producer_id), sent.after_sequence))
    };
    require!(
        sent_requests.iter().any(is_allowed),
        RequestOutcome,
        "the append at offset {offset} is not for generation {generation}, or precedes its after_sequence: {sent_requests:?}"
    );
    let mut hold_time_ms = header.timestamp_ms;
    if history.ledger.future_timestamps_ms.contains(&hold_time_ms) {
        let timeout_ms =
            request.transfer.as_ref().and_then(|transfer| transfer.new_hold.as_ref()).map_or(0, |hold| hold.timeout_ms);
        let records = iterate_records(entry, offset).filter(|record| record.attributes.change.is_none());
        let deadlines_ms = records.filter_map(|record| Some(get_open_hold(&record.into())?.deadline_ms));
        hold_time_ms = hold_time_ms.min(deadlines_ms.max().unwrap_or(0).saturating_sub(timeout_ms));
    }
    let records: Vec<_> = iterate_records(entry, offset).map(Record::from).collect();
    // `check_new_transfers` requires the debits.
    let has_debits = records.iter().any(|record| is_credit(record) && get_debit(record).is_some());
    let state = history.get_state_before(offset);
    let payment = history.create_payment(request, state, Default::default());
    let payment = History::find_payment_offset(request, &records).zip(payment);
    require!(
        read_payment(entry) == payment,
        RequestOutcome,
        "the append at offset {offset} must have the event {payment:?}"
    );
    let mut expected = history.evaluate_with_transfer(request, state, header.timestamp_ms, hold_time_ms, has_debits);
    for record in expected.iter_mut().flatten() {
        (record.timestamp, record.logical_time) = (header.timestamp_ms, header.get_logical_time());
    }
    let is_equal =
        expected == Ok(records) && header.get_idempotency_key().unwrap_or_default() == request.idempotency_key;
    require!(is_equal, RequestOutcome, "the append at offset {offset} differs from the expected {expected:?}");
    Ok(())
}
