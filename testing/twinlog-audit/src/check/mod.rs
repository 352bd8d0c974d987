//! Checks a history against the promises.
//!
//! Every reply names its position in the group's log, so no search is needed. The checker rebuilds the log of each
//! generation from the records that any call returned, replays it, and compares each reply with the state at its
//! position. The history is linearizable if, in addition, the positions respect real time.

mod appends;
mod final_state;
mod identities;
mod ledger;
mod log;
mod reads;
mod replies;
mod scans;
#[cfg(test)]
mod tests;
mod timeline;
mod windows;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crate::history::{Append, Attempt, Event, GroupStart, History, Request, Setup};
use log::Log;
use timeline::Timeline;

/// A check. `docs/internals/audit.md` lists the promises that each one covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// An acknowledged append is in the log at its offset.
    Durability,
    /// All calls and both disks agree on each offset and index.
    SingleOrder,
    /// The log consists of whole appends that were sent, with their bytes.
    Atomicity,
    /// Positions in the log respect real time.
    RealTimeOrder,
    /// A `Get` returns the state at its position.
    GetResult,
    /// The pages of a `Scan` give the state at its position.
    ScanResult,
    /// Timestamps are Unix times that never decrease.
    Timestamps,
    /// A range of records is dense, within its bounds, and ends with an append unless it says otherwise.
    ReadRange,
    /// The start offset follows the trims.
    Trim,
    /// An append is applied or refused as its conditions and balances require.
    Conditions,
    /// A request has one outcome, and is in the log at most once.
    Deduplication,
    /// An idempotency key or a sequence is bound by one request, and other contents get a mismatch.
    Identity,
    /// A request that was reported as not applied is not in the log.
    NotApplied,
    /// `copies` and `two_copy_offset` are true.
    Copies,
    /// No append of a transfer creates or destroys money.
    Conservation,
    /// Each debited credit has exactly one outcome, which the replies report.
    Credits,
    /// A hold resolves once, and expires from its deadline on.
    Holds,
    /// A snapshot is balanced, and is the state of every log at its logical time.
    Snapshots,
    /// An isolated group acknowledges nothing.
    Isolation,
    /// A copy of a node serves nothing.
    InactiveCopy,
    /// An acknowledgement waits for the flush.
    Flush,
    /// Only a forced recovery changes the generation.
    Generation,
    /// Headers and errors have their documented form.
    ReplyForm,
    /// Groups serve through the faults that they must survive, and return to two copies. No process crashes.
    Availability,
}

/// A reply or a state that breaks a promise.
#[derive(Clone, Debug)]
pub struct Violation {
    pub check: Check,
    pub group: Option<u32>,
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let group = self.group.map_or(String::new(), |group| format!("group {group}: "));
        write!(formatter, "{:?}: {group}{}", self.check, self.description)
    }
}

/// Collects the violations of one group.
struct Report {
    group: Option<u32>,
    violations: Vec<Violation>,
}

impl Report {
    fn add_violation(&mut self, check: Check, description: String) {
        self.violations.push(Violation { check, group: self.group, description });
    }

    fn reject_attempt(&mut self, check: Check, attempt: &Attempt, reason: &str) {
        let details: String = format!("{attempt:?}").chars().take(900).collect();
        self.add_violation(check, format!("{reason}: {details}"));
    }
}

/// An append and every attempt to send it.
struct SentAppend<'a> {
    append: &'a Append,
    attempts: Vec<&'a Attempt>,
}

impl SentAppend<'_> {
    /// Returns the start of the first attempt that may have been applied.
    fn get_effective_start_us(&self) -> Option<u64> {
        self.attempts.iter().filter(|attempt| !attempt.is_not_applied()).map(|attempt| attempt.start_us).min()
    }

    /// Returns the attempts that were answered in generation `number`, or failed and named it.
    fn iterate_attempts(&self, number: u64) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().copied().filter(move |attempt| attempt.get_generation() == number)
    }

    fn get_first_start_us(&self) -> Option<u64> {
        self.attempts.iter().map(|attempt| attempt.start_us).min()
    }
}

/// The events of one group.
struct GroupHistory<'a> {
    setup: &'a Setup,
    start: GroupStart,
    appends: BTreeMap<u64, SentAppend<'a>>,
    attempts: Vec<&'a Attempt>,
}

/// One generation of a group.
struct Generation<'a> {
    number: u64,
    attempts: Vec<&'a Attempt>,
    log: Log<'a>,
    timeline: Timeline,
}

fn split_by_group(history: &History) -> BTreeMap<u32, GroupHistory<'_>> {
    let setup = &history.setup;
    let create_group = |start| GroupHistory { setup, start, appends: BTreeMap::new(), attempts: Vec::new() };
    let mut groups: BTreeMap<_, _> = setup.groups.iter().map(|start| (start.group, create_group(*start))).collect();
    for event in &history.events {
        match event {
            Event::Append(append) => {
                if let Some(group) = groups.get_mut(&append.group) {
                    group.appends.insert(append.id, SentAppend { append, attempts: Vec::new() });
                }
            }
            Event::Attempt(attempt) => {
                let Some(group) = groups.get_mut(&attempt.group) else { continue };
                group.attempts.push(attempt);
                if let Request::Append { id, .. } = attempt.request {
                    group.appends.entry(id).and_modify(|sent| sent.attempts.push(attempt));
                }
            }
            _ => {}
        }
    }
    groups
}

/// Returns every violation in `history`.
pub fn check_history(history: &History) -> Vec<Violation> {
    let mut report = Report { group: None, violations: Vec::new() };
    for event in &history.events {
        if let Event::Incident { at_us, message } = event {
            report.add_violation(Check::Availability, format!("at {at_us} us: {message}"));
        }
    }
    for (group_id, group) in split_by_group(history) {
        report.group = Some(group_id);
        check_group(&group, &history.events, &mut report);
    }
    ledger::check_ledger(&history.events, &mut report);
    report.violations
}

fn check_group(group: &GroupHistory, events: &[Event], report: &mut Report) {
    replies::check_replies(group, events, report);
    windows::check_windows(group, events, report);
    final_state::check_final_state(group, events, report);

    let successes = group.attempts.iter().filter(|attempt| attempt.reply.is_ok());
    let numbers: BTreeSet<_> = successes.map(|attempt| attempt.get_generation()).collect();
    let is_recovery = |event: &&Event| matches!(event, Event::ForcedRecovery { group: id } if *id == group.start.group);
    let recovery_count = events.iter().filter(is_recovery).count();
    if numbers.len() > recovery_count + 1 || numbers.first().is_some_and(|&first| first < group.start.generation) {
        report.add_violation(
            Check::Generation,
            format!("generations {numbers:?} after {recovery_count} forced recoveries"),
        );
    }

    let mut previous: Option<Generation> = None;
    for &number in &numbers {
        let attempts: Vec<_> =
            group.attempts.iter().copied().filter(|attempt| attempt.get_generation() == number).collect();
        let log = Log::build(group, &attempts, previous.as_ref().map(|generation| &generation.log), report);
        let timeline = Timeline::build(group, &attempts, &log);
        let generation = Generation { number, attempts, log, timeline };
        appends::check_appends(group, &generation, numbers.last() == Some(&number), report);
        identities::check_identities(group, &generation, report);
        scans::check_scans(&generation, report);
        reads::check_reads(group, &generation, report);
        previous = Some(generation);
    }
}
