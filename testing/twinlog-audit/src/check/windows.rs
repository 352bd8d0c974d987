//! Checks the appends that were first sent, and acknowledged, while a fault was in force.

use super::{Check, GroupHistory, Report};
use crate::history::{Event, Expectation, Window};

pub fn check_windows(group: &GroupHistory, events: &[Event], report: &mut Report) {
    for event in events {
        if let Event::Window(window) = event
            && window.groups.contains(&group.start.group)
        {
            check_window(group, window, report);
        }
    }
}

fn check_window(group: &GroupHistory, window: &Window, report: &mut Report) {
    let mut first_new_offset = None;
    let reason = format!("{:?} from {} to {} us", window.expectation, window.start_us, window.end_us);
    for sent in group.appends.values() {
        let Some(sent_us) = sent.get_effective_start_us().filter(|start_us| *start_us >= window.start_us) else {
            continue;
        };
        for attempt in sent.attempts.iter().filter(|attempt| attempt.end_us <= window.end_us) {
            let (Ok(success), Some(acknowledgement)) = (&attempt.reply, attempt.get_acknowledgement()) else {
                continue;
            };
            first_new_offset = Some(acknowledgement.first_offset.min(first_new_offset.unwrap_or(u64::MAX)));
            let has_two_copies = acknowledgement.copies == 2;
            match &window.expectation {
                Expectation::NoAcknowledgement => report.reject_attempt(Check::Isolation, attempt, &reason),
                Expectation::SingleCopy if has_two_copies => report.reject_attempt(Check::Copies, attempt, &reason),
                Expectation::SlowFlush { node_ids, delay_us }
                    if (has_two_copies || node_ids.contains(&success.leader_node_id))
                        && attempt.end_us < sent_us + delay_us =>
                {
                    report.reject_attempt(Check::Flush, attempt, &reason);
                }
                _ => {}
            }
        }
    }
    match (&window.expectation, first_new_offset) {
        (Expectation::Progress, None) => report.add_violation(Check::Availability, format!("no new write: {reason}")),
        (Expectation::InactiveProcess { node_id }, _) => {
            for attempt in group.attempts.iter().filter(|attempt| attempt.route.node_id == *node_id) {
                if attempt.reply.is_ok() || attempt.is_logged_refusal() {
                    report.reject_attempt(Check::InactiveCopy, attempt, &reason);
                }
            }
        }
        (Expectation::SingleCopy, Some(first_new_offset)) => {
            for attempt in
                group.attempts.iter().filter(|attempt| (window.start_us..=window.end_us).contains(&attempt.end_us))
            {
                if attempt.get_page().is_some_and(|page| page.two_copy_offset > first_new_offset) {
                    report.reject_attempt(
                        Check::Copies,
                        attempt,
                        &format!("offset {first_new_offset} has one copy: {reason}"),
                    );
                }
            }
        }
        _ => {}
    }
}
