//! Checks what replies say about credits and snapshots.

use std::collections::BTreeMap;

use twinlog_consensus::Generation;
use twinlog_proto::v1::{
    AppendReply, AppendRequest, CreditState, ListCreditsReply, ListCreditsRequest, Record, call::Request,
    call_reply::Result as CallResult, system_record::Row,
};
use twinlog_state_machine::{Command, get_command};

use super::channels::get_credit_id;
use crate::checker::transfer_model::{SystemKey, get_debited_credit};
use crate::checker::{Checker, History};
use crate::{Violation, violation::require};

/// The prefix of every key that transfers change.
const ACCOUNT_PREFIX: &[u8] = b"account-";

/// A successful call of `Seal`.
pub(crate) struct Seal {
    group: u32,
    logical_time: u64,
    /// The last record of the snapshot.
    last_record: Option<Record>,
}

impl History {
    /// Returns the records of the snapshot at `logical_time`.
    fn get_snapshot(&self, logical_time: u64) -> &[Record] {
        &self.records[..self.records.partition_point(|record| record.logical_time <= logical_time)]
    }
}

impl Checker {
    /// Checks a successful reply of `group`, after the checks that apply to every reply.
    pub(in crate::checker) fn check_ledger_reply(
        &self,
        group: u32,
        request: &Request,
        result: &CallResult,
    ) -> Result<Option<Seal>, Violation> {
        let (model, generation) =
            (&self.groups[group as usize], result.get_header().map_or(0, |header| header.generation));
        let Some(history) = model.histories.get(&Generation(generation)) else { return Ok(None) };
        let require_later_time = |end_offset: u64, logical_time: u64| {
            let is_later = history.get_snapshot(logical_time).len() as u64 >= end_offset;
            require!(is_later, Snapshot, "a record below end_offset is after logical_time");
            Ok(())
        };
        match (request, result) {
            (Request::Append(request), CallResult::Append(reply)) => {
                self.check_credit_states(group, history, request, reply)?
            }
            (_, CallResult::Scan(reply)) => require_later_time(reply.end_offset, reply.logical_time)?,
            (Request::ListCredits(request), CallResult::ListCredits(reply)) => {
                require_later_time(reply.end_offset, reply.logical_time)?;
                self.check_credit_list(history, request, reply)?;
            }
            (Request::Seal(request), CallResult::Seal(reply)) => {
                let is_later = |entry_id| match get_command(&model.proposals[entry_id].entry) {
                    Some(Command::Seal { logical_time }) => logical_time > request.logical_time,
                    Some(Command::TimeMark(mark)) => mark.timestamp_ms > request.logical_time,
                    command => command.is_some_and(|command| {
                        command.get_header().is_some_and(|header| header.get_logical_time() > request.logical_time)
                    }),
                };
                let later_index = history.entry_ids.iter().position(is_later);
                let is_final = later_index.is_some_and(|index| model.has_two_copies(history, index + 1));
                require!(is_final, Snapshot, "no entry after logical_time has two copies");
                let snapshot = history.get_snapshot(request.logical_time);
                let valid_range = snapshot.len() as u64..=history.get_end_offset();
                require!(valid_range.contains(&reply.end_offset), Snapshot, "end_offset is outside {valid_range:?}");
                return Ok(Some(Seal {
                    group,
                    logical_time: request.logical_time,
                    last_record: snapshot.last().cloned(),
                }));
            }
            _ => {}
        }
        Ok(None)
    }

    pub(in crate::checker) fn record_seal(&mut self, seal: Option<Seal>) {
        self.ledger.seals.extend(seal);
    }

    fn check_credit_states(
        &self,
        group: u32,
        history: &History,
        request: &AppendRequest,
        reply: &AppendReply,
    ) -> Result<(), Violation> {
        let Some(transfer) = &request.transfer else { return Ok(()) };
        let debit = &history.records[reply.first_offset as usize + request.records.len()];
        let expected_balance = transfer.get_payer().and_then(|_| debit.parse_balance());
        require!(
            reply.payer_balance == expected_balance,
            RequestOutcome,
            "expected payer_balance {expected_balance:?}"
        );
        let counts = [reply.credit_states.len(), reply.credit_sequences.len()];
        require!(counts == [transfer.credits.len(); 2], RequestOutcome, "the reply does not describe each credit");
        for ((credit, state), sequence) in
            transfer.credits.iter().zip(reply.credit_states()).zip(&reply.credit_sequences)
        {
            let record = &history.records[*sequence as usize];
            require!(
                get_credit_id(record) == credit.headers,
                RequestOutcome,
                "sequence {sequence} is of another credit"
            );
            let outcomes = match state {
                _ if credit.group == Some(group) => vec![record],
                CreditState::Pending => continue,
                _ => self.find_final_outcome(group, record, u64::MAX)?,
            };
            let get_state =
                |outcome: &&Record| if outcome.system.is_some() { CreditState::Rejected } else { CreditState::Applied };
            require!(
                outcomes.iter().any(|outcome| get_state(outcome) == state),
                RequestOutcome,
                "the outcome is {outcomes:?}"
            );
        }
        Ok(())
    }

    /// Requires that the page has every credit that can be in transit in a snapshot at or after its logical time.
    fn check_credit_list(
        &self,
        history: &History,
        request: &ListCreditsRequest,
        reply: &ListCreditsReply,
    ) -> Result<(), Violation> {
        let end_offset = if reply.next_sequence == 0 { reply.end_offset } else { reply.next_sequence };
        let mut listed_records = reply.records.iter().peekable();
        for debit in history.records.get(request.from_sequence as usize..end_offset as usize).unwrap_or_default() {
            if get_debited_credit(debit).is_none() {
                continue;
            }
            let is_listed = listed_records.next_if_eq(&&Record { last_in_append: false, ..debit.clone() }).is_some();
            if !is_listed {
                self.find_final_outcome(request.group, debit, reply.logical_time)?;
            }
        }
        require!(listed_records.next().is_none(), Linearizability, "a listed credit is not committed");
        for channel in &reply.stopped_channels {
            let has_cause = self.may_have_stopped((channel.source_group, channel.destination_group));
            require!(has_cause, Liveness, "a channel has stopped without a loss");
        }
        Ok(())
    }

    /// Requires that no sealed snapshot has changed, and that each is balanced. Returns the number of balanced ones.
    pub fn check_snapshots(&self) -> Result<usize, Violation> {
        for Seal { group, logical_time, last_record } in &self.ledger.seals {
            let is_unchanged =
                self.get_history(*group as usize).1.get_snapshot(*logical_time).last() == last_record.as_ref();
            let is_excused = self.ledger.groups_with_loss.contains(group);
            require!(is_unchanged || is_excused, Snapshot, "group {group} has changed at or below {logical_time}");
        }
        if !self.ledger.incomplete_channels.is_empty() {
            let (total, remainder) = (self.compute_trial_balance(u64::MAX), self.compute_repair_remainder());
            require!(
                total == remainder,
                Snapshot,
                "the trial balance is {total}, and the repairs have left {remainder}"
            );
            return Ok(0);
        }
        // A repair changes no earlier snapshot.
        let seals = if self.ledger.groups_with_loss.is_empty() { &self.ledger.seals[..] } else { &[] };
        for logical_time in seals.iter().map(|seal| seal.logical_time).chain([u64::MAX]) {
            let total = self.compute_trial_balance(logical_time);
            require!(total == 0, Snapshot, "the trial balance at the logical time {logical_time} is {total}");
        }
        Ok(seals.len() + 1)
    }

    /// Returns the sum of the balances, the holds and the credits in transit (X15).
    fn compute_trial_balance(&self, logical_time: u64) -> i64 {
        let mut total = 0;
        for source in 0..self.groups.len() {
            let history = self.get_history(source).1;
            let records = history.get_snapshot(logical_time);
            let accounts = records.iter().filter(|record| record.key.starts_with(ACCOUNT_PREFIX));
            let balances: BTreeMap<_, _> = accounts.map(|record| (&record.key, record.parse_balance())).collect();
            total += balances.into_values().flatten().sum::<i64>();
            total += history
                .ledger
                .list_open_holds(records, records.len() as u64)
                .iter()
                .map(|hold| hold.amount as i64)
                .sum::<i64>();
            for (debit, credit) in records.iter().filter_map(|record| Some((record, get_debited_credit(record)?))) {
                let destination = self.get_history(credit.group() as usize).1;
                let (key, end_offset) =
                    (SystemKey::Received(source as u32), destination.get_snapshot(logical_time).len());
                let row = destination
                    .ledger
                    .find_record(&destination.records, &key, end_offset as u64)
                    .and_then(Record::get_system_row);
                let is_received = matches!(row, Some(Row::Received(position)) if position.sequence >= debit.offset);
                total += if is_received { 0 } else { credit.amount as i64 };
            }
        }
        total
    }
}
