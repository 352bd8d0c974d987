//! Compares the two ends of each channel, and checks the entries that no client has requested.

use std::collections::BTreeSet;

use twinlog_proto::v1::{Credit, DebitCopy, Header, Hold, OutboxCredit, Record, system_record::Row};

use crate::checker::accounts::find_ledger;
use crate::checker::transfer_model::{
    ExpectedRecords, SystemKey, get_debit, get_debited_credit, get_open_hold, is_credit, is_reversal,
};
use crate::checker::{Checker, GroupModel, History};
use crate::{
    Violation,
    violation::{require, violation},
};

/// Returns what identifies the credit that `record` debits, applies or rejects.
pub(super) fn get_credit_id(record: &Record) -> &[Header] {
    let hold_headers = get_open_hold(record).map(|hold| &hold.headers);
    get_debited_credit(record).map(|credit| &credit.headers).or(hold_headers).unwrap_or(&record.headers)
}

fn get_credited_amount(outcome: &Record) -> i64 {
    get_open_hold(outcome).map_or(outcome.delta(), |hold| hold.amount as i64)
}

fn get_outbox(record: &Record) -> Option<&OutboxCredit> {
    if let Row::Outbox(outbox) = record.get_system_row()? { Some(outbox) } else { None }
}

impl History {
    pub(crate) fn list_debits(&self, destination: u32) -> Vec<&Record> {
        self.ledger
            .debits
            .get(&destination)
            .into_iter()
            .flatten()
            .map(|offset| &self.records[*offset as usize])
            .collect()
    }

    pub(crate) fn list_outcomes(&self, source: u32) -> Vec<&Record> {
        self.ledger.outcomes.get(&source).into_iter().flatten().map(|offset| &self.records[*offset as usize]).collect()
    }

    /// Returns the outcomes that are logged and not reversed below `end_offset`.
    pub(crate) fn list_effective_outcomes(&self, source: u32, end_offset: u64) -> Vec<&Record> {
        let is_reversed = |offset| self.ledger.reversals.get(&offset).is_some_and(|offset| *offset < end_offset);
        let mut outcomes = self.list_outcomes(source);
        outcomes.retain(|outcome| outcome.offset < end_offset && !is_reversed(outcome.offset));
        outcomes
    }

    /// Returns the generation in which `record` was logged.
    fn get_record_generation(&self, record: &Record) -> u64 {
        let (_, index) = self.append_indexes.range(..=record.offset).next_back().expect("a record has an append");
        self.entry_ids[index.0 as usize - 1].generation.0
    }

    /// Requires that `copy` repeats a debit and names the previous one of its channel.
    fn check_debit_copy(&self, copy: &DebitCopy) -> Result<(), Violation> {
        let predecessor = copy.predecessor.unwrap_or_default();
        let debits = self.list_debits(predecessor.group);
        let index = debits.iter().position(|debit| get_outbox(debit) == copy.outbox.as_ref());
        let index = index.ok_or_else(|| violation!(Conservation, "no debit equals the copy"))?;
        let times = (debits[index].timestamp, debits[index].logical_time);
        require!(times == (copy.timestamp, copy.logical_time), Conservation, "the debit has the times {times:?}");
        let previous = debits[..index].last().and_then(|debit| get_outbox(debit));
        let expected = previous.map_or((0, 0, 0), |outbox| (outbox.sequence, outbox.generation, outbox.term));
        let is_previous = (predecessor.sequence, predecessor.generation, predecessor.term) == expected;
        require!(is_previous, Conservation, "expected the predecessor {expected:?}");
        Ok(())
    }

    /// Requires that `record` takes back exactly the last outcome from `source`.
    fn check_reversal(&self, source: u32, record: &Record) -> Result<(), Violation> {
        let outcome = self.list_effective_outcomes(source, record.offset).pop();
        let outcome = outcome.filter(|outcome| outcome.sequence == record.sequence);
        let outcome =
            outcome.ok_or_else(|| violation!(Conservation, "the reversal is not that of the last outcome"))?;
        let hold = get_open_hold(outcome);
        let find_hold =
            |hold: &Hold| self.ledger.find_record(&self.records, &SystemKey::Hold(hold.id.clone()), record.offset);
        if hold.and_then(find_hold) == Some(outcome)
            && let Some(Row::ClosedHold(closed_hold)) = record.get_system_row()
        {
            require!(hold == Some(closed_hold), Conservation, "the reversal closes another hold than {hold:?}");
            return Ok(());
        }
        let (key, amount) = (hold.map_or(&outcome.key, |hold| &hold.key), get_credited_amount(outcome));
        let balance = self.find_latest_record(&record.key, record.offset).and_then(Record::parse_balance).unwrap_or(0);
        let is_exact = record.key.starts_with(key) && record.parse_balance() == Some(balance - amount);
        require!(is_exact, Conservation, "the reversal does not subtract {amount} from {balance} in {key:?}");
        Ok(())
    }
}

impl GroupModel {
    /// Returns the logical time of the last record that all generations have, if there are several.
    fn find_loss_time(&self) -> Option<u64> {
        let mut histories = self.histories.values();
        let first_records = &histories.next()?.records;
        let find_common_time = |history: &History| {
            let common_records = first_records.iter().zip(&history.records).take_while(|(first, other)| first == other);
            common_records.last().map_or(0, |(record, _)| record.logical_time)
        };
        histories.map(find_common_time).min()
    }

    /// Returns whether the entry at `index` of `history` is or was durable on two nodes, as a replica or in a tail.
    pub(in crate::checker) fn has_two_copies(&self, history: &History, index: usize) -> bool {
        let entry_id = history.entry_ids[index - 1];
        let is_in_tail =
            |((_, tail_id), end_index): (&(_, twinlog_consensus::TailId), &twinlog_consensus::LogIndex)| {
                (tail_id.generation, tail_id.epoch) >= (entry_id.generation, entry_id.epoch)
                    && *end_index >= entry_id.index
                    // The tail of a later generation lacks the entries that the recovery has lost.
                    && (tail_id.generation == entry_id.generation
                        || self.histories.get(&tail_id.generation).is_some_and(|later| later.contains(entry_id)))
            };
        self.proposals[&entry_id].durable_node_ids.len() > 1 || self.retained_tail_ends.iter().any(is_in_tail)
    }

    pub(super) fn has_two_record_copies(&self, history: &History, record: &Record) -> bool {
        let (_, index) = history.append_indexes.range(..=record.offset).next_back().expect("a record has an append");
        self.has_two_copies(history, index.0 as usize)
    }
}

impl Checker {
    /// Checks the records that have been committed since the last call.
    pub fn check_new_transfers(&mut self, may_have_lost_keys: bool) -> Result<(), Violation> {
        self.ledger.checked_ends.resize(self.groups.len(), (twinlog_consensus::Generation(1), 0));
        self.ledger.may_have_lost_keys |= may_have_lost_keys;
        for group in 0..self.groups.len() as u32 {
            let model = &self.groups[group as usize];
            let (generation, history) = model.get_newest_history();
            let new_end = (generation, history.get_end_offset());
            let (checked_generation, mut offset) =
                std::mem::replace(&mut self.ledger.checked_ends[group as usize], new_end);
            if generation != checked_generation {
                let earlier = &model.histories[&checked_generation];
                let lost_entry = earlier.entry_ids.iter().find(|entry_id| !history.contains(**entry_id));
                let is_loss =
                    lost_entry.is_some_and(|entry_id| model.has_two_copies(earlier, entry_id.index.0 as usize));
                self.ledger.groups_with_loss.extend(is_loss.then_some(group));
                offset = 0;
            }
            for record in &history.records[offset as usize..] {
                self.check_record(group, history, record).map_err(|Violation { property, message }| Violation {
                    property,
                    message: format!("group {group}, generation {generation}: {message}; the record is {record:?}"),
                })?;
            }
        }
        Ok(())
    }

    fn check_record(&self, group: u32, history: &History, record: &Record) -> Result<(), Violation> {
        let previous_time =
            record.offset.checked_sub(1).map_or(0, |offset| history.records[offset as usize].logical_time);
        require!(record.logical_time >= previous_time.max(record.timestamp), Snapshot, "the logical time is too low");
        let lacks_debit = is_credit(record) && get_debit(record).is_none();
        require!(!lacks_debit || !self.ledger.requires_debits, RequestOutcome, "the credit names no payment");
        if let Some(source) = record.source_group.filter(|source| *source != group) {
            if is_reversal(record) {
                require!(
                    self.groups[source as usize].histories.len() > 1,
                    Conservation,
                    "the source has lost no debit"
                );
                return history.check_reversal(source, record);
            }
            let credit = self.check_outcome((source, group), history, record)?;
            // After a loss, the repeat of a transfer can get the same sequence in a later generation.
            let debits = self.groups[source as usize].histories.values().flat_map(|other| {
                let debits = other
                    .list_debits(group)
                    .into_iter()
                    .filter(|debit| debit.offset == record.sequence && get_credit_id(debit) == credit.headers);
                let prefixes = other.get_prefixes(other.get_ledger_version(record.sequence));
                debits.filter_map(get_outbox).map(|outbox| (outbox, find_ledger(prefixes, &credit.key).is_some()))
            });
            // Only a repair replays a credit, and that bypasses the rules.
            let is_replay = record.system.is_none() && self.may_have_stopped((source, group));
            let results = debits.map(|(outbox, is_in_ledger)| {
                self.check_credit_record((group, outbox.generation), history, record, |expected, is_key_lost| {
                    let is_blocked = !is_replay && expected.is_credit_blocked(&credit.key, is_in_ledger);
                    // A destination omits the debit until it has learned of format version 7.
                    let debit = outbox.debit.clone().filter(|_| !lacks_debit);
                    expected.add_credit((credit, debit), Some((source, record.sequence)), is_key_lost || is_blocked);
                })
            });
            results.reduce(Result::or).expect("the outcome has a debit")?;
        }
        if let Some(Row::DebitCopy(copy)) = record.get_system_row() {
            history.check_debit_copy(copy)?;
        }
        if let Some(Row::Settled(settlement)) = record.get_system_row() {
            self.find_final_outcome(
                group,
                &history.records[settlement.position.unwrap_or_default().sequence as usize],
                record.logical_time,
            )?;
        }
        if let Some(Row::ExpiredHold(hold)) = record.get_system_row() {
            let is_open = history.ledger.list_open_holds(&history.records, record.offset).contains(&hold);
            require!(is_open, Conservation, "a hold expires that is not open");
            require!((1..=record.timestamp).contains(&hold.deadline_ms), Conservation, "a hold expires early");
            require!(!record.last_in_append, Conservation, "the amount of an expired hold does not return");
            self.check_credit_record(
                (group, history.get_record_generation(record)),
                history,
                &history.records[record.offset as usize + 1],
                |expected, is_key_lost| {
                    let opening =
                        history.ledger.find_record(&history.records, &SystemKey::Hold(hold.id.clone()), record.offset);
                    if opening.is_some_and(|opening| history.ledger.counted_holds.contains(&opening.offset)) {
                        expected.change_held(&hold.key, -(hold.amount as i64));
                    }
                    expected.add_remainder(hold, hold.amount, is_key_lost);
                },
            )?;
        }
        Ok(())
    }

    /// Requires that `record` is the one that `add_record` expects at its offset. `generation` is that of the debit.
    fn check_credit_record(
        &self,
        (group, generation): (u32, u64),
        history: &History,
        record: &Record,
        add_record: impl FnOnce(&mut ExpectedRecords<'_>, bool),
    ) -> Result<(), Violation> {
        let find_earlier_record = &|key: &[u8]| history.find_latest_record(key, record.offset).cloned();
        let mut expected = ExpectedRecords {
            group,
            first_offset: record.offset,
            leadership: (generation, 0),
            prefixes: history.get_prefixes(history.get_ledger_version(record.offset)),
            find_earlier_record,
            records: Vec::new(),
            held_change: None,
        };
        let is_in_doubt = get_open_hold(record)
            .is_some_and(|hold| hold.id.ends_with(format!("/in-doubt/{}", record.offset).as_bytes()))
            && self.ledger.incomplete_channels.contains(&(record.source_group(), group));
        let may_be_held = self.ledger.may_have_lost_keys || is_in_doubt;
        add_record(&mut expected, may_be_held && record.system.is_some());
        let Record { timestamp, logical_time, last_in_append, .. } = *record;
        let mut expected = Record { timestamp, logical_time, last_in_append, ..expected.records.remove(0) };
        if let (Some(hold), Some(Row::Hold(expected_hold))) =
            (get_open_hold(record), expected.system.as_mut().and_then(|system| system.row.as_mut()))
        {
            let open_holds = history.ledger.list_open_holds(&history.records, record.offset);
            let is_open = |id| open_holds.iter().any(|other| other.id == id);
            require!(!is_open(hold.id.clone()), Conservation, "a rejected credit replaces an open hold");
            // The source of a credit can have used its sequence before, and its hold must not repeat that ID.
            let is_repeated = |earlier: &&Record| {
                earlier.offset < record.offset && get_open_hold(earlier).is_some_and(|other| other.id == hold.id)
            };
            let outcomes = record.source_group.map_or_else(Vec::new, |source| history.list_outcomes(source));
            require!(!outcomes.iter().any(is_repeated), Conservation, "a rejected credit repeats an earlier ID");
            if is_in_doubt {
                let (source, Record { sequence, offset, .. }) = (record.source_group(), record);
                expected_hold.id = format!("rejected/{source}/{sequence}/in-doubt/{offset}").into();
            } else if self.ledger.may_have_lost_keys
                && generation == 1
                && hold.id == [&expected_hold.id, &b"/1"[..]].concat()
            {
                // The leader could not read whether the ID without a generation is in use.
                expected_hold.id = hold.id.clone();
            }
        }
        require!(*record == expected, Conservation, "expected {expected:?}");
        Ok(())
    }

    /// Checks that `record` is the outcome of the next credit of its channel, and returns that credit.
    fn check_outcome(&self, channel: (u32, u32), history: &History, record: &Record) -> Result<&Credit, Violation> {
        let (source, destination) = (&self.groups[channel.0 as usize], channel.1);
        let earlier_outcomes = history.list_effective_outcomes(channel.0, record.offset);
        let is_application = |other: &&Record| {
            other.system.is_none() && (other.sequence, get_credit_id(other)) == (record.sequence, get_credit_id(record))
        };
        require!(
            record.system.is_some() || !earlier_outcomes.iter().any(is_application),
            Conservation,
            "the credit is applied twice"
        );
        let previous_outcome = earlier_outcomes.last();
        let mut result = Err(violation!(Conservation, "no committed debit has the credit"));
        for source_history in source.histories.values() {
            let debits = source_history.list_debits(destination);
            let is_debit =
                |debit: &&Record| debit.offset == record.sequence && get_credit_id(debit) == get_credit_id(record);
            let Some(index) = debits.iter().position(is_debit) else { continue };
            let previous_debit = debits[..index].last().map(|debit| (debit.offset, get_credit_id(debit)));
            let is_next = previous_debit == previous_outcome.map(|outcome| (outcome.sequence, get_credit_id(outcome)));
            result = if !is_next && !self.ledger.incomplete_channels.contains(&channel) {
                Err(violation!(Conservation, "the credit follows {previous_outcome:?}, expected {previous_debit:?}"))
            } else if !source.has_two_record_copies(source_history, debits[index]) {
                Err(violation!(Conservation, "the debit has one copy"))
            } else if record.logical_time < debits[index].logical_time {
                Err(violation!(Snapshot, "the debit has the logical time {}", debits[index].logical_time))
            } else {
                return Ok(get_debited_credit(debits[index]).expect("a debit has a credit"));
            };
        }
        result
    }

    /// Returns the outcomes with two copies of the credit that `debit` logs in `source`. There must be one at or below
    /// `logical_time`.
    pub(super) fn find_final_outcome(
        &self,
        source: u32,
        debit: &Record,
        logical_time: u64,
    ) -> Result<Vec<&Record>, Violation> {
        let credit = get_debited_credit(debit).ok_or_else(|| violation!(Conservation, "{debit:?} is no debit"))?;
        let destination = &self.groups[credit.group() as usize];
        let is_final = |history, outcome: &Record| {
            (outcome.sequence, get_credit_id(outcome)) == (debit.offset, get_credit_id(debit))
                && destination.has_two_record_copies(history, outcome)
        };
        let histories = destination.histories.values();
        let outcomes: Vec<_> = histories
            .flat_map(|history| {
                history.list_outcomes(source).into_iter().filter(move |outcome| is_final(history, outcome))
            })
            .collect();
        require!(!outcomes.is_empty(), Conservation, "no outcome with two copies exists for {debit:?}");
        let is_in_snapshot = outcomes.iter().any(|outcome| outcome.logical_time <= logical_time);
        require!(is_in_snapshot, Snapshot, "the outcome {outcomes:?} is after the logical time {logical_time}");
        Ok(outcomes)
    }

    /// Returns whether a fault beyond the promises may have stopped a channel (X11).
    pub fn may_have_stopped(&self, (source, destination): (u32, u32)) -> bool {
        self.ledger.may_have_lost_keys
            || [source, destination].iter().any(|group| self.ledger.groups_with_loss.contains(group))
    }

    pub fn count_groups_with_loss(&self) -> usize {
        self.ledger.groups_with_loss.len()
    }

    /// Excuses a channel whose repair is incomplete. That takes corruption, or a trim of one of its debits or outcomes, or
    /// a trim since the loss, in which the repair cannot rule those out.
    pub fn record_incomplete_repair(&mut self, channel: (u32, u32)) -> Result<(), Violation> {
        let [source, destination] = [channel.0, channel.1].map(|group| self.get_history(group as usize).1);
        let loss_time = [channel.0, channel.1]
            .map(|group| self.groups[group as usize].find_loss_time())
            .into_iter()
            .flatten()
            .min();
        let is_trimmed = [(source, source.list_debits(channel.1)), (destination, destination.list_outcomes(channel.0))]
            .iter()
            .any(|(history, records)| {
                records.first().is_some_and(|record| record.offset < history.start_offset)
                    || loss_time.is_some_and(|time| history.may_have_trim_since(time))
            });
        require!(is_trimmed || self.ledger.may_have_lost_keys, Conservation, "the repair of {channel:?} is incomplete");
        self.ledger.incomplete_channels.insert(channel);
        Ok(())
    }

    /// Returns by how much the outcomes of the channels with an incomplete repair exceed their debits.
    pub(super) fn compute_repair_remainder(&self) -> i64 {
        let compute_remainder = |&(source, destination): &(u32, u32)| {
            let outcomes = self.get_history(destination as usize).1.list_effective_outcomes(source, u64::MAX);
            let debits = self.get_history(source as usize).1.list_debits(destination);
            let debited_amount: u64 =
                debits.into_iter().filter_map(get_debited_credit).map(|credit| credit.amount).sum();
            outcomes.into_iter().map(get_credited_amount).sum::<i64>() - debited_amount as i64
        };
        self.ledger.incomplete_channels.iter().map(compute_remainder).sum()
    }

    pub fn list_incomplete_destinations(&self) -> BTreeSet<u32> {
        self.ledger.incomplete_channels.iter().map(|(_, destination)| *destination).collect()
    }

    /// Requires that every debited credit has exactly one outcome, unless the repair of its channel was incomplete.
    pub fn check_drained_channels(&self) -> Result<(), Violation> {
        let groups = || 0..self.groups.len() as u32;
        if !self.ledger.may_have_lost_keys {
            groups().try_for_each(|group| self.get_history(group as usize).1.check_held_amounts())?;
        }
        for (source, destination) in groups().flat_map(|source| groups().map(move |other| (source, other))) {
            if source == destination || self.ledger.incomplete_channels.contains(&(source, destination)) {
                continue;
            }
            let debits = self.get_history(source as usize).1.list_debits(destination);
            let outcomes = self.get_history(destination as usize).1.list_effective_outcomes(source, u64::MAX);
            require!(
                debits.iter().copied().map(get_credit_id).eq(outcomes.iter().copied().map(get_credit_id)),
                Conservation,
                "group {source} has debited {} credits for group {destination}, which has {} other outcomes",
                debits.len(),
                outcomes.len()
            );
        }
        Ok(())
    }
}
