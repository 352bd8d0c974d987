//! Decides what the destination of one channel must reverse and replay.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use twinlog_proto::v1 as api;

use super::ChannelId;
use super::log_windows::{ChannelWindow, Outcome};
use super::reader::{Debit, Position};

/// The position that a node uses for a row which corruption has destroyed.
const LOST_POSITION: Position = Position { sequence: u64::MAX, generation: 0, term: 0 };

/// The corrections of one channel.
#[derive(Debug)]
pub struct ChannelRepair {
    pub source_group: u32,
    pub destination_group: u32,
    /// The credits whose debits the source has lost, the latest first.
    pub reversals: Vec<Outcome>,
    /// The credits that the destination has lost and that the source does not send again, in their order.
    pub replays: Vec<Debit>,
    /// False if further credits may differ, because a trim or corruption has removed records.
    pub is_complete: bool,
    /// Set if one of those may be the outcome of a pending credit. The pending credits then become holds.
    pub is_in_doubt: bool,
    /// That of the destination.
    pub(super) generation: u64,
    pub(super) source_generation: u64,
    pub(super) received_offset: Option<u64>,
    pub(super) logical_time: u64,
    /// Keeps the channel stopped between two corrections: no credit has it, and no outcome has a higher sequence.
    pub(super) interim_position: api::ChannelPosition,
    pub(super) position: api::ChannelPosition,
}

impl ChannelRepair {
    /// Returns `None` if the channel needs no correction.
    pub(super) fn from_window(
        (source_group, destination_group): ChannelId,
        [source_generation, generation]: [u64; 2],
        window: ChannelWindow,
    ) -> Option<Self> {
        let ChannelWindow { ref debits, start_sequence, .. } = window;
        let received = window.received.position.unwrap_or(LOST_POSITION);
        // The sequences of the outcomes that are not reversed ascend.
        let unread_end =
            window.outcomes.last().map_or(received.sequence.saturating_add(1), |outcome| outcome.reversal.sequence);
        let is_before_outcomes = |debit: &Debit| {
            !window.has_all_outcomes
                && debit.outbox.sequence < unread_end
                && debit.logical_time <= window.unread_logical_time
        };
        // One leader's debits are in one log, and follow those of all earlier leaders in it.
        let compare_leader = |debit: &Debit| {
            let received = Some(received).filter(|position| *position != LOST_POSITION)?;
            Some((debit.outbox.generation, debit.outbox.term).cmp(&(received.generation, received.term)))
        };
        let has_unread_outcome =
            |debit: &Debit| is_before_outcomes(debit) && compare_leader(debit).is_some_and(Ordering::is_eq);
        let may_have_unread_outcome =
            |debit: &Debit| is_before_outcomes(debit) && compare_leader(debit).is_none_or(Ordering::is_lt);
        let outcomes = window.outcomes.into_iter().filter(|outcome| outcome.reversal.sequence >= start_sequence);
        let (kept_outcomes, reversals): (Vec<_>, Vec<_>) = outcomes.partition(|outcome| {
            debits.get(&outcome.reversal.sequence).is_some_and(|debit| is_outcome_of(outcome, debit))
        });
        let kept_sequences: BTreeSet<_> = kept_outcomes.iter().map(|outcome| outcome.reversal.sequence).collect();
        let has_outcome = |debit: &Debit| {
            debit.outbox.sequence < start_sequence
                || kept_sequences.contains(&debit.outbox.sequence)
                || has_unread_outcome(debit)
        };

        // A source that has lost its `settled` row continues only after a pending credit.
        let first_pending =
            window.first_pending_sequence.filter(|_| window.is_stopped).map(|sequence| &debits[&sequence]);
        let resumption = window
            .acknowledged
            .or(first_pending.filter(|debit| !may_have_unread_outcome(debit)).map(Debit::get_position));
        let is_delivered = |debit: &&Debit| {
            has_outcome(debit)
                || (window.acknowledged.is_none() && Some(debit.outbox.sequence) < window.first_pending_sequence)
        };
        let last_position = resumption.max(debits.values().rfind(is_delivered).map(Debit::get_position));
        let last_sequence = last_position.map(|position| position.sequence);
        let (replays, pending_debits): (Vec<_>, Vec<_>) = debits
            .values()
            .filter(|debit| !has_outcome(debit))
            .partition(|debit| Some(debit.outbox.sequence) <= last_sequence);
        let replays: Vec<_> = replays.into_iter().filter(|debit| !may_have_unread_outcome(debit)).cloned().collect();
        let has_changes = !(reversals.is_empty() && replays.is_empty());
        let position = last_position.unwrap_or(if has_changes || window.is_stopped { LOST_POSITION } else { received });
        let convert_position = |Position { sequence, generation, term }| api::ChannelPosition {
            group: source_group,
            sequence,
            generation,
            term,
        };
        // No delivery continues a row that is unreadable, even if the source has lost its own too.
        let needs_row = window.is_stopped && window.received.position.is_none();
        (has_changes || position != received || needs_row).then(|| Self {
            source_group,
            destination_group,
            reversals,
            replays,
            is_complete: window.has_all_debits && window.has_all_outcomes,
            is_in_doubt: pending_debits.into_iter().any(may_have_unread_outcome),
            generation,
            source_generation,
            received_offset: window.received.offset,
            logical_time: window.logical_time,
            interim_position: convert_position(Position { generation: u64::MAX, ..position.max(received) }),
            position: convert_position(position),
        })
    }
}

/// Two debits of one generation can share a sequence and a credit. The outcome of one then serves for the other.
fn is_outcome_of(outcome: &Outcome, debit: &Debit) -> bool {
    let credits = outcome.reversal.credit.as_ref().zip(debit.outbox.credit.as_ref());
    debit.outbox.generation <= outcome.max_generation
        && credits.is_some_and(|(left, right)| {
            (&left.key, left.amount, &left.headers) == (&right.key, right.amount, &right.headers)
        })
}
