//! The log of what happened to each replica and why. Many events of one kind and cause share a line.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime, NodeId};

/// The shortest time between two writes of the log. The first event after a quiet interval is written at once.
const WRITE_INTERVAL: Duration = Duration::from_millis(500);
/// Up to this many events of one topic get a line each.
const MAX_DETAILED_EVENTS: usize = 4;

/// What happened to a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum EventKind {
    CampaignStarted,
    TailAppended,
    Elected,
    SteppedDown,
    FenceStarted,
    Fenced,
    Bypassed,
    Rejoined,
    Paired,
    Blocked,
    RegisterInvalid,
    Stopped,
    Trimmed,
}

impl EventKind {
    /// Returns the value of the field `event`, and the message.
    fn get_texts(self) -> (&'static str, &'static str) {
        match self {
            Self::CampaignStarted => ("campaign_started", "started an election"),
            Self::TailAppended => ("tail_appended", "appended entries from the tail on another node"),
            Self::Elected => ("elected", "became the leader"),
            Self::SteppedDown => ("stepped_down", "stopped leading"),
            Self::FenceStarted => ("fence_started", "started to fence the peer"),
            Self::Fenced => ("fenced", "fenced the peer, and commits on one copy"),
            Self::Bypassed => ("bypassed", "commits with a holder in place of the peer, which keeps following"),
            Self::Rejoined => ("rejoined", "commits on two copies again"),
            Self::Paired => ("paired", "is paired, so either replica can take over"),
            Self::Blocked => ("blocked", "cannot lead"),
            Self::RegisterInvalid => ("register_invalid", "cannot use the register, and so cannot fail over"),
            Self::Stopped => ("stopped", "stopped the replica"),
            Self::Trimmed => ("trimmed", "logged a trim of the history"),
        }
    }
}

/// What the events of one line have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Topic {
    pub kind: EventKind,
    pub cause: &'static str,
    pub peer: Option<NodeId>,
}

/// The events of one topic since the last write.
struct PendingEvents {
    first_time: MonotonicTime,
    /// In the order of the events.
    group_ids: Vec<GroupId>,
    /// The times and values of the first [`MAX_DETAILED_EVENTS`].
    details: Vec<(MonotonicTime, String)>,
}

/// One line of the log.
#[derive(Debug, PartialEq, Eq)]
struct Line {
    topic: Topic,
    /// The time of the line's first event.
    time: MonotonicTime,
    /// Every group, as ranges such as `0-3,7`.
    groups: String,
    event_count: usize,
    /// The values of the line's first event.
    detail: String,
}

/// Collects events, and writes them at most once per [`WRITE_INTERVAL`].
#[derive(Default)]
pub(crate) struct EventLog {
    pending: BTreeMap<Topic, PendingEvents>,
    next_write_at: MonotonicTime,
}

impl EventLog {
    /// Records an event. `describe` returns its values, and runs only if they can appear in the log.
    pub fn record_event(
        &mut self,
        now: MonotonicTime,
        group_id: GroupId,
        topic: Topic,
        describe: impl FnOnce() -> String,
    ) {
        let create_events = || PendingEvents { first_time: now, group_ids: Vec::new(), details: Vec::new() };
        let events = self.pending.entry(topic).or_insert_with(create_events);
        events.group_ids.push(group_id);
        if events.details.len() < MAX_DETAILED_EVENTS {
            events.details.push((now, describe()));
        }
    }

    /// Writes the pending events, unless the last write was too recent.
    pub fn write_due_events(&mut self, now: MonotonicTime) {
        if now >= self.next_write_at && !self.pending.is_empty() {
            self.write_events(now);
        }
    }

    /// Writes the pending events now, as a node must before it exits.
    pub fn write_events(&mut self, now: MonotonicTime) {
        self.next_write_at = now + WRITE_INTERVAL;
        for line in self.take_lines() {
            write_line(&line, now);
        }
    }

    /// Removes the pending events, and returns their lines in the order of time.
    fn take_lines(&mut self) -> Vec<Line> {
        let mut lines = Vec::new();
        for (topic, mut events) in std::mem::take(&mut self.pending) {
            let event_count = events.group_ids.len();
            if event_count <= MAX_DETAILED_EVENTS {
                for (group_id, (time, detail)) in events.group_ids.iter().zip(events.details) {
                    lines.push(Line { topic, time, groups: group_id.to_string(), event_count: 1, detail });
                }
            } else {
                let detail = format!("group {}: {}", events.group_ids[0], events.details[0].1);
                let groups = format_group_ranges(&mut events.group_ids);
                lines.push(Line { topic, time: events.first_time, groups, event_count, detail });
            }
        }
        lines.sort_by_key(|line| line.time);
        lines
    }
}

fn write_line(line: &Line, now: MonotonicTime) {
    let (event, message) = line.topic.kind.get_texts();
    macro_rules! write_at_level {
        ($level:ident) => {
            tracing::$level!(
                event,
                cause = line.topic.cause,
                peer = line.topic.peer.map(|node_id| node_id.0),
                count = line.event_count,
                age_ms = now.duration_since(line.time).as_millis() as u64,
                detail = line.detail,
                groups = line.groups,
                "{message}"
            )
        };
    }
    match line.topic.kind {
        EventKind::Stopped | EventKind::RegisterInvalid => write_at_level!(error),
        EventKind::FenceStarted | EventKind::Fenced | EventKind::Blocked => write_at_level!(warn),
        _ => write_at_level!(info),
    }
}

fn format_group_ranges(group_ids: &mut Vec<GroupId>) -> String {
    group_ids.sort_unstable();
    group_ids.dedup();
    let mut text = String::new();
    for range in group_ids.chunk_by(|previous, next| previous.0 + 1 == next.0) {
        let separator = if text.is_empty() { "" } else { "," };
        let result = match range {
            [first, .., last] => write!(text, "{separator}{first}-{last}"),
            _ => write!(text, "{separator}{}", range[0]),
        };
        result.expect("a string accepts any text");
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    const FENCED: Topic = Topic { kind: EventKind::Fenced, cause: "the peer is silent", peer: Some(NodeId(1)) };
    const ELECTED: Topic = Topic { kind: EventKind::Elected, ..FENCED };

    fn record_events(log: &mut EventLog, time: u64, topic: Topic, groups: impl IntoIterator<Item = u32>) {
        for group in groups {
            log.record_event(MonotonicTime(time), GroupId(group), topic, || format!("epoch {group}.1"));
        }
    }

    #[test]
    fn few_events_get_a_line_each_in_the_order_of_time() {
        let mut log = EventLog::default();
        record_events(&mut log, 1, FENCED, [7, 3]);
        record_events(&mut log, 2, ELECTED, [5]);
        let lines = log.take_lines();
        let actual: Vec<_> = lines.iter().map(|line| (line.topic, &*line.groups, &*line.detail)).collect();
        assert_eq!(actual, [(FENCED, "7", "epoch 7.1"), (FENCED, "3", "epoch 3.1"), (ELECTED, "5", "epoch 5.1")]);
        assert_eq!(log.take_lines(), []);
    }

    #[test]
    fn thousands_of_events_share_a_line_that_names_every_group() {
        let mut log = EventLog::default();
        record_events(&mut log, 1, FENCED, (10..4000).rev().chain([0, 2, 3, 10]));
        let expected = Line {
            topic: FENCED,
            time: MonotonicTime(1),
            groups: "0,2-3,10-3999".into(),
            event_count: 3994,
            detail: "group 3999: epoch 3999.1".into(),
        };
        assert_eq!(log.take_lines(), [expected]);
    }

    #[test]
    fn first_event_is_written_at_once_and_later_ones_after_the_interval() {
        let mut log = EventLog::default();
        let mut is_written_at = |time: Duration| {
            record_events(&mut log, 0, FENCED, [1]);
            log.write_due_events(MonotonicTime(0) + time);
            log.pending.is_empty()
        };
        assert_eq!([Duration::ZERO, WRITE_INTERVAL / 2, WRITE_INTERVAL].map(&mut is_written_at), [true, false, true]);
    }
}
