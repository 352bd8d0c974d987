//! Checks each append against the log and against the replies to its attempts.

use std::collections::HashMap;

use super::log::{Bounds, Refusal};
use super::{Check, Generation, GroupHistory, Report, SentAppend};
use crate::history::{Append, Attempt, Condition, ErrorCode, Failure, Mutation};

pub fn check_appends(group: &GroupHistory, generation: &Generation, is_last_generation: bool, report: &mut Report) {
    for sent in group.appends.values() {
        if let Some(&first_offset) = generation.log.first_offsets.get(&sent.append.id) {
            check_applied_append(sent, first_offset, generation, report);
        }
        for attempt in &sent.attempts {
            check_acknowledgement(sent, attempt, generation, is_last_generation, report);
        }
        check_single_outcome(sent, generation, report);
        for attempt in sent.iterate_attempts(generation.number) {
            check_refusal(group, sent, attempt, generation, report);
        }
    }
    check_sequence_order(group, generation, report);
}

/// Returns the keys whose state `append` depends on.
fn iterate_read_keys(append: &Append) -> impl Iterator<Item = &String> {
    let condition_keys = append.conditions.iter().filter_map(|condition| match condition {
        Condition::KeyVersion { key, .. } | Condition::KeyAbsent { key } => Some(key),
        Condition::NextOffset(_) => None,
    });
    let balance_keys = append.mutations.iter().filter_map(|mutation| match mutation {
        Mutation::Add { key, .. } => Some(key),
        Mutation::Put { .. } | Mutation::Delete { .. } => None,
    });
    condition_keys.chain(balance_keys)
}

fn check_applied_append(sent: &SentAppend, first_offset: u64, generation: &Generation, report: &mut Report) {
    let (append, log) = (sent.append, &generation.log);
    let mut reject = |check, reason: &str| {
        report.add_violation(check, format!("the append at offset {first_offset} {reason}: {append:?}"));
    };
    let has_logged_refusal =
        sent.iterate_attempts(generation.number).any(|attempt| super::identities::is_binding_refusal(sent, attempt));
    match sent.get_effective_start_us().filter(|_| !has_logged_refusal) {
        None => reject(Check::NotApplied, "was reported as not applied"),
        Some(start_us) if first_offset < generation.timeline.get_minimum_position(start_us) => {
            reject(Check::RealTimeOrder, &format!("was sent at {start_us} us, after that offset was committed"));
        }
        Some(_) => {}
    }
    let acknowledgements = sent.iterate_attempts(generation.number).filter(|attempt| attempt.reply.is_ok());
    let end_us = acknowledgements.map(|attempt| attempt.end_us).min().unwrap_or(u64::MAX);
    let start_offsets = generation.timeline.get_start_offset_range(sent.get_effective_start_us().unwrap_or(0), end_us);
    let find_defect = |bounds| match log.evaluate_append(append, bounds) {
        Err(refusal) => Some((Check::Conditions, format!("had to be refused with {refusal:?} at {bounds:?}"))),
        Ok(expected_records) => expected_records.iter().find_map(|expected| {
            let actual = log.get_record(expected.offset).filter(|actual| *actual != expected)?;
            Some((Check::Atomicity, format!("has {actual:?}, expected {expected:?} at {bounds:?}")))
        }),
    };
    // The append is correct if one of the possible states leaves no defect.
    let defects: Option<Vec<_>> =
        log.list_bounds(iterate_read_keys(append), start_offsets, first_offset).into_iter().map(find_defect).collect();
    for (check, reason) in defects.unwrap_or_default() {
        reject(check, &reason);
    }
}

/// An acknowledgement binds its own generation. With two copies it binds every later one too.
fn check_acknowledgement(
    sent: &SentAppend,
    attempt: &Attempt,
    generation: &Generation,
    is_last_generation: bool,
    report: &mut Report,
) {
    let Some(acknowledgement) = attempt.get_acknowledgement() else { return };
    let is_binding = attempt.get_generation() == generation.number
        || (attempt.get_generation() < generation.number && acknowledgement.copies == 2);
    let (log, first_offset) = (&generation.log, acknowledgement.first_offset);
    let is_known = first_offset + sent.append.mutations.len() as u64 <= log.get_end_offset();
    // The end of a generation that a forced recovery replaced may never have been read.
    if !is_binding || !(is_known || is_last_generation) {
        return;
    }
    let actual_offset = log.first_offsets.get(&sent.append.id);
    if !is_known || actual_offset != Some(&first_offset) {
        let (number, end_offset) = (generation.number, log.get_end_offset());
        let reason =
            format!("generation {number} is known up to offset {end_offset}, and has the append at {actual_offset:?}");
        report.reject_attempt(Check::Durability, attempt, &reason);
        return;
    }
    let mutations = sent.append.mutations.iter().zip(first_offset..);
    let add_offsets = mutations.filter(|(mutation, _)| matches!(mutation, Mutation::Add { .. }));
    let expected_balances: Vec<i64> =
        add_offsets.filter_map(|(_, offset)| log.get_record(offset)?.value.parse().ok()).collect();
    if expected_balances != acknowledgement.balances {
        report.reject_attempt(Check::Conditions, attempt, &format!("expected the balances {expected_balances:?}"));
    }
}

fn check_single_outcome(sent: &SentAppend, generation: &Generation, report: &mut Report) {
    let outcomes = sent.iterate_attempts(generation.number).filter_map(|attempt| match &attempt.reply {
        Ok(_) => Some((attempt, Ok(attempt.get_acknowledgement()?.first_offset))),
        Err(failure) => failure.logged.then_some((attempt, Err((failure.code, failure.failed_index)))),
    });
    let outcomes: Vec<_> = outcomes.collect();
    let Some((first_attempt, first_outcome)) = outcomes.iter().min_by_key(|(attempt, _)| attempt.end_us) else {
        return;
    };
    for (attempt, outcome) in &outcomes {
        let is_marked = match &attempt.reply {
            Ok(_) => attempt.get_acknowledgement().is_some_and(|acknowledgement| acknowledgement.deduplicated),
            Err(failure) => failure.deduplicated,
        };
        let is_unmarked_repeat = attempt.start_us > first_attempt.end_us && !is_marked;
        if outcome != first_outcome || is_unmarked_repeat {
            report.reject_attempt(
                Check::Deduplication,
                attempt,
                &format!("an earlier attempt returned {first_outcome:?}"),
            );
        }
    }
}

/// A refusal is a read: its reason must hold at some position within the interval of the call.
fn check_refusal(
    group: &GroupHistory,
    sent: &SentAppend,
    attempt: &Attempt,
    generation: &Generation,
    report: &mut Report,
) {
    use ErrorCode::{BalanceOverflow, ConditionFailed, NotABalance, Overdraft};
    let Err(Failure {
        code: code @ (ConditionFailed | Overdraft | BalanceOverflow | NotABalance),
        logged,
        failed_index,
        ..
    }) = attempt.reply
    else {
        return;
    };
    if logged != sent.append.get_identity().is_some() {
        report.reject_attempt(
            Check::Deduplication,
            attempt,
            "a refusal must be logged if and only if it has an idempotency key or a producer ID",
        );
    }
    let (log, timeline) = (&generation.log, &generation.timeline);
    let start_us = sent.get_first_start_us().filter(|_| logged).unwrap_or(attempt.start_us);
    let positions = timeline.get_minimum_position(start_us)..=timeline.get_maximum_position(attempt.end_us);
    let is_refused = |bounds: Bounds| match sent.append.conditions.get(failed_index as usize) {
        Some(condition) if code == ConditionFailed => !log.is_condition_met(condition, bounds),
        _ => log.evaluate_append(sent.append, bounds).err() == Some(Refusal { code, failed_index }),
    };
    let is_justified = |position| {
        let start_offsets = timeline.get_start_offset_range(start_us, attempt.end_us);
        log.list_bounds(iterate_read_keys(sent.append), start_offsets, position).into_iter().any(is_refused)
    };
    let is_fully_known = *positions.end() <= log.get_end_offset();
    if is_fully_known
        && !positions.clone().any(|position| is_justified(position) && !log.is_within_append(group, position))
    {
        report.reject_attempt(
            Check::Conditions,
            attempt,
            &format!("the refusal holds at none of the offsets {positions:?}"),
        );
    }
}

fn check_sequence_order(group: &GroupHistory, generation: &Generation, report: &mut Report) {
    let applied = generation.log.first_offsets.iter();
    let applied: Vec<_> =
        applied.filter_map(|(id, offset)| Some((group.appends[id].append.producer.as_ref()?, *offset))).collect();
    let offsets: HashMap<_, _> =
        applied.iter().map(|(tag, offset)| ((&tag.producer_id, tag.sequence), *offset)).collect();
    for (tag, offset) in applied {
        if let Some(later_offset) =
            offsets.get(&(&tag.producer_id, tag.after_sequence)).filter(|other| **other > offset)
        {
            let description = format!("{tag:?} is at offset {offset}, but its after_sequence is at {later_offset}");
            report.add_violation(Check::Deduplication, description);
        }
    }
}
