//! Checks that the group returned to two complete and identical copies.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::{Check, GroupHistory, Report, SentAppend};
use crate::history::{Attempt, Body, Event, ReadSource, Request};

pub fn check_final_state(group: &GroupHistory, events: &[Event], report: &mut Report) {
    let start_us =
        events.iter().find_map(|event| if let Event::FinalReads { at_us } = event { Some(*at_us) } else { None });
    if let Err(description) = check_final_reads(group, start_us.unwrap_or(u64::MAX)) {
        report.add_violation(Check::Availability, description);
    }
    for event in events {
        if let Event::Dumps { group: group_id, copies: [first_copy, second_copy] } = event
            && *group_id == group.start.group
        {
            compare_dumps(first_copy, second_copy, report);
        }
    }
}

fn check_final_reads(group: &GroupHistory, start_us: u64) -> Result<(), String> {
    let attempts = || group.attempts.iter().filter(|attempt| attempt.start_us >= start_us);
    let last_error = attempts().rev().find_map(|attempt| attempt.reply.as_ref().err().map(|failure| &failure.message));
    let is_new_with_two_copies = |attempt: &&Attempt| {
        let Request::Append { id, .. } = attempt.request else { return false };
        let is_new = group.appends.get(&id).and_then(SentAppend::get_first_start_us) >= Some(start_us);
        is_new && attempt.get_acknowledgement().is_some_and(|reply| reply.copies == 2)
    };
    if !attempts().any(is_new_with_two_copies) {
        return Err(format!("no append got two copies after the faults; last error: {last_error:?}"));
    }
    let end_offsets = attempts().filter_map(|attempt| match attempt.get_body() {
        Some(Body::Get { end_offset, .. }) => Some(*end_offset),
        _ => None,
    });
    let end_offset =
        end_offsets.max().ok_or(format!("no get succeeded after the faults; last error: {last_error:?}"))?;
    if !attempts().any(|attempt| matches!(attempt.get_body(), Some(Body::Scan(_)))) {
        return Err(format!("no scan ended after the faults; last error: {last_error:?}"));
    }

    // The key is the node of a replica read, or `None` for linearizable reads.
    let mut read_offsets: HashMap<Option<u32>, BTreeSet<u64>> = HashMap::new();
    let mut start_offset = group.start.end_offset;
    for attempt in attempts() {
        if let (Request::Read { source, .. }, Some(page)) = (&attempt.request, attempt.get_page()) {
            let node_id = (*source == ReadSource::Replica).then_some(attempt.route.node_id);
            read_offsets.entry(node_id).or_default().extend(page.records.iter().map(|record| record.offset));
            start_offset = start_offset.max(page.start_offset);
        }
    }
    read_offsets.retain(|_, offsets| (start_offset..end_offset).all(|offset| offsets.contains(&offset)));
    if read_offsets.len() < 3 || !read_offsets.contains_key(&None) {
        let sources: Vec<_> = read_offsets.keys().collect();
        return Err(format!(
            "expected the offsets {start_offset}..{end_offset} from the leader (None) and two replicas, \
             got them from {sources:?}; last error: {last_error:?}"
        ));
    }
    Ok(())
}

/// Compares the copies up to their last record. Stopping the cluster can add different entries after it.
fn compare_dumps(first_copy: &[(u64, String)], second_copy: &[(u64, String)], report: &mut Report) {
    let has_records = |(_, line): &&(u64, String)| line.contains("\"first_offset\"");
    let last_index = first_copy.iter().chain(second_copy).filter(has_records).map(|(index, _)| *index).max();
    let first_index = [first_copy, second_copy].iter().filter_map(|copy| copy.first()).map(|(index, _)| *index).max();
    let (Some(first_index), Some(last_index)) = (first_index, last_index) else {
        return report.add_violation(Check::SingleOrder, "neither dump has a record".to_owned());
    };
    let [first_lines, second_lines] = [first_copy, second_copy]
        .map(|copy| copy.iter().map(|(index, line)| (*index, line)).collect::<BTreeMap<_, _>>());
    if let Some(index) = (first_index..=last_index).find(|index| first_lines.get(index) != second_lines.get(index)) {
        let description = format!("the dumps differ: {:?} and {:?}", first_lines.get(&index), second_lines.get(&index));
        report.add_violation(Check::SingleOrder, description);
    }
}
