//! The sending end of a group's channels: selects the credits to deliver, and settles the acknowledged ones (X3, X6).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use foldhash::fast::FixedState;
use smallvec::SmallVec;
use twinlog_consensus::LogIndex;
use twinlog_proto::limits::MAX_APPEND_RECORDS;
use twinlog_proto::v1::CreditState;

use super::delivery::{
    Acknowledgement, Delivery, MAX_DELIVERY_BYTES, MAX_DELIVERY_CREDIT_COUNT, Predecessor, Rejection, get_credit_state,
};
use super::rows::Rows;
use super::transaction::Transaction;
use crate::{AppliedState, ChannelPosition, CreditOrigin, CreditRef, LedgerState, OutboxCredit, RowKey, SystemRecord};

/// The most settled positions in one lookup.
const MAX_LOOKUP_COUNT: usize = 64;
/// With more unlogged settlements, a search for those of one channel costs more than the lookup that it can save.
const MAX_SEARCHED_SETTLEMENT_COUNT: usize = 512;

/// A channel has at most one delivery of each kind in progress, besides one of [`DeliveryPriority::Low`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DeliveryKind {
    /// Has the credits that the destination is not known to have.
    Credits = 0,
    /// Repeats the credits that the destination has acknowledged with one copy, to learn of the second.
    Confirmation = 1,
    /// Has no credit, and asks whether the destination is paired and checked (X20). It belongs to no channel.
    Probe = 2,
}

/// How soon the source needs the outcome of a delivery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DeliveryPriority {
    /// Like `Normal`, and the acknowledgement may wait for another message. The channel's next credit does not wait for it.
    Low,
    /// The credits may wait for a flush of the destination's other entries.
    Normal,
    /// A call waits, an earlier attempt has failed, or the destination may not know priorities.
    High,
}

/// What the source has learned from an acknowledgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AcknowledgementEffect {
    /// The next delivery may follow at once.
    Continue,
    /// The destination cannot take the next credit now.
    Wait,
    /// The positions of the two ends disagree (X11).
    Stop { is_new: bool },
}

/// The positions of a channel whose ends disagree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoppedChannel {
    pub settled: ChannelPosition,
    pub received: ChannelPosition,
}

#[derive(Clone, Debug, Default)]
struct Channel {
    /// The credits without an acknowledgement of two copies, in ascending order.
    pending_sequences: SmallVec<[u64; 2]>,
    /// How many of them have an acknowledgement of one copy.
    single_copy_count: usize,
    /// The credit before the pending ones, once this leader knows it.
    acknowledged: Option<ChannelPosition>,
    /// Set once a delivery has not continued the destination's position. All further ones name their predecessor.
    names_predecessor: bool,
    /// For each [`DeliveryKind`] with credits, set while the caller has such a delivery queued or in flight.
    is_scheduled: [bool; 2],
    /// Only the first delivery may have a low priority, because the next one repeats its credits.
    has_had_delivery: bool,
    /// The credits below this sequence are in a delivery of low priority, for which `is_scheduled` is not set.
    low_priority_end: u64,
}

/// What one leader knows about the credits in its outbox. Every `ledger` is the state at the end of its log.
#[cfg_attr(test, derive(Clone, Debug))]
pub struct CreditSender {
    generation: u64,
    lossless_generation: u64,
    /// The channels with a pending credit, by destination. Nothing depends on their order.
    channels: HashMap<u32, Channel, FixedState>,
    /// The credits from this sequence on are in no channel yet.
    next_sequence: u64,
    /// The credits below this sequence have two copies.
    sendable_end: u64,
    protected_index: LogIndex,
    pending_count: usize,
    /// The destinations whose settled position must be looked up before their next delivery.
    unknown_positions: BTreeSet<u32>,
    stopped_channels: BTreeMap<u32, StoppedChannel>,
    /// The destination, the last credit and the first sequence of each acknowledgement that is not logged yet.
    settlements: Vec<(u32, ChannelPosition, u64)>,
    /// The destinations with a settlement whose outcome relies on a tail (X20), each with the last credit that is settled or
    /// copied. The settlements of a destination wait while that is unknown.
    copy_predecessors: BTreeMap<u32, Option<ChannelPosition>>,
    /// The rejections of the acknowledged credits by sequence, until their rows are logged.
    rejections: BTreeMap<u64, Rejection>,
    /// The highest sequence that has left `rejections`.
    last_logged_rejection: u64,
    /// The offset of this leader's first record.
    first_own_sequence: u64,
    acknowledged_logical_time: u64,
}

fn get_credit(ledger: &LedgerState, sequence: u64) -> &OutboxCredit {
    ledger.find_credit(sequence).expect("a pending credit is in the outbox")
}

fn is_full(transaction: &Transaction<'_>) -> bool {
    transaction.get_encoded_records().1 >= MAX_APPEND_RECORDS as u64 || transaction.has_reached_byte_limit()
}

impl CreditSender {
    /// `state` is that at the end of the leader's log.
    pub fn new(state: &AppliedState, generation: u64) -> Self {
        Self {
            generation,
            lossless_generation: state.get_lossless_generation(),
            channels: HashMap::default(),
            next_sequence: 0,
            sendable_end: 0,
            protected_index: LogIndex(0),
            pending_count: 0,
            unknown_positions: BTreeSet::new(),
            stopped_channels: BTreeMap::new(),
            settlements: Vec::new(),
            copy_predecessors: BTreeMap::new(),
            rejections: BTreeMap::new(),
            last_logged_rejection: 0,
            first_own_sequence: state.get_next_offset(),
            acknowledged_logical_time: 0,
        }
    }

    /// Loads a channel into the CPU's cache. The map exposes no address, but the misses of consecutive calls overlap.
    #[inline]
    pub fn prefetch_channel(&self, destination_group: u32) {
        self.channels.get(&destination_group).inspect(|channel| twinlog_core::prefetch_value(*channel));
    }

    /// Adds the new credits of the outbox to their channels. Call it after each debit.
    pub fn add_new_credits(&mut self, ledger: &LedgerState) {
        for credit in ledger.iterate_credits_from(self.next_sequence) {
            self.channels.entry(credit.destination_group).or_default().pending_sequences.push(credit.sequence);
            self.next_sequence = credit.sequence + 1;
            self.pending_count += 1;
        }
    }

    /// Sets the index up to which entries have two copies, and visits each delivery that this schedules.
    pub fn set_protected_index(
        &mut self,
        ledger: &LedgerState,
        index: LogIndex,
        mut visit: impl FnMut(u32, DeliveryKind),
    ) {
        let previous_index = std::mem::replace(&mut self.protected_index, index);
        if index < previous_index {
            self.sendable_end = 0;
        }
        // A new credit is in an entry after `previous_index`.
        if self.sendable_end == self.next_sequence || (index == previous_index && self.sendable_end > 0) {
            return;
        }
        for credit in ledger.iterate_credits_from(self.sendable_end).take_while(|credit| credit.index <= index) {
            self.sendable_end = credit.sequence + 1;
            self.schedule_deliveries(credit.destination_group, |kind| visit(credit.destination_group, kind));
        }
    }

    /// Visits each delivery that a channel needs and that was not scheduled. The caller then repeats
    /// [`Self::encode_delivery`] until that returns `None`, or until it calls [`Self::end_delivery`].
    pub fn schedule_deliveries(&mut self, destination_group: u32, mut visit: impl FnMut(DeliveryKind)) {
        let Some(channel) = self.channels.get_mut(&destination_group) else { return };
        for kind in [DeliveryKind::Credits, DeliveryKind::Confirmation] {
            let min_sequence = if kind == DeliveryKind::Credits { channel.low_priority_end } else { 0 };
            let sequences = &channel.pending_sequences[channel.select_credits(kind)];
            let first_sequence = sequences.iter().find(|sequence| **sequence >= min_sequence);
            if first_sequence.is_some_and(|sequence| *sequence < self.sendable_end)
                && !std::mem::replace(&mut channel.is_scheduled[kind as usize], true)
            {
                visit(kind);
            }
        }
    }

    pub fn end_delivery(&mut self, destination_group: u32, kind: DeliveryKind, priority: DeliveryPriority) {
        match self.channels.get_mut(&destination_group) {
            Some(channel) if priority == DeliveryPriority::Low => channel.low_priority_end = 0,
            Some(channel) => channel.is_scheduled[kind as usize] = false,
            None => {}
        }
    }

    /// Appends a scheduled [`Delivery`] to `output`, and returns the number of its credits and its priority, which is
    /// at least `min_priority`. Returns `None` if there is nothing to send.
    /// `max_term` bounds the terms of all acknowledgements of the channel, also those to earlier leaders.
    /// Without it, the delivery names its predecessor. The debits after `two_copy_index` rely on a tail,
    /// which is in the rack of its survivor if `is_tail_local`.
    pub fn encode_delivery(
        &mut self,
        ledger: &LedgerState,
        (destination_group, kind, min_priority): (u32, DeliveryKind, DeliveryPriority),
        max_term: Option<u64>,
        (two_copy_index, is_tail_local): (LogIndex, bool),
        output: &mut Vec<u8>,
    ) -> Option<(usize, DeliveryPriority)> {
        let channel = self.channels.get_mut(&destination_group)?;
        channel.low_priority_end = 0;
        let indexes = channel.select_credits(kind);
        let sequences = channel.pending_sequences[indexes.clone()].iter().take(MAX_DELIVERY_CREDIT_COUNT);
        let (mut credits, mut byte_count) = (SmallVec::<[_; 4]>::new(), 0);
        for &sequence in sequences {
            if sequence >= self.sendable_end || byte_count >= MAX_DELIVERY_BYTES {
                break;
            }
            let credit = get_credit(ledger, sequence);
            byte_count += credit.body.len();
            credits.push(credit);
        }
        let names_predecessor =
            channel.names_predecessor || self.generation != self.lossless_generation || max_term.is_none();
        let needs_lookup = names_predecessor && channel.acknowledged.is_none();
        if needs_lookup || credits.is_empty() {
            self.unknown_positions.extend(needs_lookup.then_some(destination_group));
            channel.is_scheduled[kind as usize] = false;
            return None;
        }
        let predecessor = match (indexes.start.checked_sub(1), channel.acknowledged) {
            (Some(index), _) => {
                Predecessor::Pending(get_credit(ledger, channel.pending_sequences[index]).get_position())
            }
            (None, Some(position)) if names_predecessor => Predecessor::Acknowledged(position),
            (None, _) => Predecessor::Unnamed { max_term: max_term.unwrap_or(u64::MAX) },
        };
        let relies_on_tail = credits.last().is_some_and(|credit| credit.index > two_copy_index);
        Delivery::encode(output, self.generation, (relies_on_tail, is_tail_local), predecessor, &credits);
        let has_had_delivery = std::mem::replace(&mut channel.has_had_delivery, true);
        let priority = if has_had_delivery { min_priority.max(DeliveryPriority::Normal) } else { min_priority };
        channel.is_scheduled[kind as usize] = true;
        // A delivery that has omitted sendable credits must not delay them.
        let next_sequence = channel.pending_sequences.get(indexes.start + credits.len());
        if priority > DeliveryPriority::Low || next_sequence.is_some_and(|sequence| *sequence < self.sendable_end) {
            return Some((credits.len(), priority.max(DeliveryPriority::Normal)));
        }
        channel.is_scheduled[kind as usize] = false;
        channel.low_priority_end = credits[credits.len() - 1].sequence + 1;
        Some((credits.len(), priority))
    }

    /// Returns the next destinations whose settled position is needed.
    pub fn list_unknown_positions(&self) -> Vec<u32> {
        self.unknown_positions.iter().copied().take(MAX_LOOKUP_COUNT).collect()
    }

    /// Requests the settled positions for which settlements wait, so that one lookup serves many acknowledgements.
    pub fn request_copy_predecessors(&mut self) {
        let unknown_predecessors = self.copy_predecessors.iter().filter(|(_, predecessor)| predecessor.is_none());
        self.unknown_positions.extend(unknown_predecessors.map(|(group, _)| *group));
    }

    pub fn has_unknown_positions(&self) -> bool {
        !self.unknown_positions.is_empty()
    }

    /// Takes the settled position of a channel from `rows`, unless a later one waits for its settlement.
    pub fn load_position(&mut self, destination_group: u32, rows: &Rows) {
        self.unknown_positions.remove(&destination_group);
        let row_position = rows.find_position(&RowKey::for_settled_position(destination_group));
        if let Some(predecessor) = self.copy_predecessors.get_mut(&destination_group) {
            predecessor.get_or_insert(row_position.unwrap_or(ChannelPosition::LOST));
        }
        if let Some(channel) = self.channels.get_mut(&destination_group) {
            let settlement = self.settlements.iter().rfind(|(group, ..)| *group == destination_group);
            channel.acknowledged =
                channel.acknowledged.or(settlement.map(|(_, position, _)| *position)).or(row_position);
        }
    }

    /// Applies an acknowledgement of any age, and visits each credit that it gives a final state.
    pub fn handle_acknowledgement(
        &mut self,
        ledger: &LedgerState,
        destination_group: u32,
        acknowledgement: &Acknowledgement,
        mut visit: impl FnMut(u64, CreditState),
    ) -> AcknowledgementEffect {
        let Acknowledgement { first_sequence, received, has_two_copies, .. } = *acknowledgement;
        let Some(channel) = self.channels.get_mut(&destination_group) else { return AcknowledgementEffect::Continue };
        let last_index = channel.pending_sequences.binary_search(&received.sequence).ok();
        let last_index = last_index.filter(|_| get_credit(ledger, received.sequence).get_position() == received);
        // The index of the first credit of the delivery that is still pending, and a bound on the number of those.
        let (first_index, credit_count) = match (channel.pending_sequences.binary_search(&first_sequence), last_index) {
            (Ok(first_index), _) => (first_index, acknowledgement.credit_count),
            // The delivery has repeated credits that are no longer pending, and had all others up to `received`.
            // The caller holds trims only if the first is in the outbox (X20).
            (Err(0), Some(last_index)) if acknowledgement.is_match && ledger.find_credit(first_sequence).is_some() => {
                (0, last_index + 1)
            }
            (Err(_), _) => return AcknowledgementEffect::Continue,
        };
        let Some(last_index) = last_index else {
            channel.single_copy_count = 0;
            channel.names_predecessor = true;
            let is_current = |settled: &_| acknowledgement.predecessor == Predecessor::Acknowledged(*settled);
            let Some(settled) = channel.acknowledged.filter(is_current) else { return AcknowledgementEffect::Continue };
            return self.compare_positions(destination_group, StoppedChannel { settled, received });
        };
        self.stopped_channels.remove(&destination_group);
        if !has_two_copies {
            channel.single_copy_count = last_index + 1;
            return AcknowledgementEffect::Continue;
        }
        // Only a delivery of a credit shows whether it was rejected, so the earlier and later ones are sent again.
        channel.single_copy_count = 0;
        let credit_count = if first_index == 0 { credit_count.min(last_index + 1) } else { 0 };
        let Some(&last_sequence) = channel.pending_sequences[..credit_count].last() else {
            return AcknowledgementEffect::Continue;
        };
        let position = match last_sequence == received.sequence {
            true => received,
            false => get_credit(ledger, last_sequence).get_position(),
        };
        channel.acknowledged = Some(position);
        if acknowledgement.relies_on_tail {
            // The copies start at the channel's first credit in the outbox, which an unlogged settlement may still cover.
            let starts_outbox = |_: &_| {
                self.settlements.len() <= MAX_SEARCHED_SETTLEMENT_COUNT
                    && self.settlements.iter().all(|(group, ..)| *group != destination_group)
            };
            let find_predecessor = || acknowledgement.previous_position.filter(starts_outbox);
            self.copy_predecessors.entry(destination_group).or_insert_with(find_predecessor);
        }
        self.settlements.push((destination_group, position, channel.pending_sequences[0]));
        for sequence in channel.pending_sequences.drain(..credit_count) {
            let index = acknowledgement.rejections.binary_search_by_key(&sequence, |(sequence, _)| *sequence);
            let rejection = index.ok().map(|index| acknowledgement.rejections[index].1);
            self.rejections.extend(rejection.map(|rejection| (sequence, rejection)));
            visit(sequence, get_credit_state(rejection));
        }
        self.pending_count -= credit_count;
        self.acknowledged_logical_time = self.acknowledged_logical_time.max(acknowledgement.logical_time);
        if channel.pending_sequences.is_empty() {
            self.channels.remove(&destination_group);
        }
        AcknowledgementEffect::Continue
    }

    fn compare_positions(&mut self, destination_group: u32, positions: StoppedChannel) -> AcknowledgementEffect {
        if positions.settled == positions.received && positions.received != ChannelPosition::LOST {
            self.stopped_channels.remove(&destination_group);
            return AcknowledgementEffect::Wait;
        }
        AcknowledgementEffect::Stop { is_new: self.stopped_channels.insert(destination_group, positions).is_none() }
    }

    pub fn has_unsettled_credits(&self) -> bool {
        self.settlements.iter().any(|(group, ..)| self.copy_predecessors.get(group).is_none_or(Option::is_some))
    }

    /// Copies each acknowledged debit that relies on a tail. The log from any entry on then has all those that it settles,
    /// and proves that none is missing. Returns false if `transaction` is full before the last copy.
    fn copy_debits(&mut self, transaction: &mut Transaction<'_>) -> bool {
        let state = transaction.state;
        if self.copy_predecessors.values().any(Option::is_some) {
            for credit in state.get_ledger().get_outbox() {
                let (destination_group, position) = (credit.destination_group, credit.get_position());
                let Some(predecessor) = self.copy_predecessors.get(&destination_group).copied().flatten() else {
                    continue;
                };
                if position.sequence <= predecessor.sequence || self.is_pending(credit) {
                    continue;
                }
                if is_full(transaction) {
                    return false;
                }
                transaction.add_system_record(SystemRecord::DebitCopy {
                    destination_group,
                    position,
                    predecessor,
                    timestamp_ms: credit.timestamp_ms,
                    logical_time: credit.logical_time,
                    credit: CreditRef::parse(&credit.body).expect("the body has been parsed"),
                });
                self.copy_predecessors.insert(destination_group, Some(position));
            }
        }
        self.copy_predecessors.retain(|_, predecessor| predecessor.is_none());
        true
    }

    /// Adds records that remove acknowledged credits from the outbox to `transaction`, which the caller must log.
    pub fn settle_credits(&mut self, transaction: &mut Transaction<'_>) {
        transaction.raise_logical_time(self.acknowledged_logical_time);
        if !self.copy_debits(transaction) {
            return;
        }
        self.settlements.sort_unstable_by_key(|(group, position, _)| (*group, Reverse(position.sequence)));
        self.settlements.dedup_by(|(group, _, first_sequence), (later_group, _, later_first_sequence)| {
            if group == later_group {
                *later_first_sequence = *first_sequence;
            }
            group == later_group
        });
        let predecessors = &self.copy_predecessors;
        let waiting: Vec<_> = self.settlements.extract_if(.., |(group, ..)| predecessors.contains_key(group)).collect();
        while !is_full(transaction) {
            let record = if let Some((sequence, Rejection { is_in_doubt })) = self.rejections.pop_first() {
                self.last_logged_rejection = self.last_logged_rejection.max(sequence);
                SystemRecord::Rejection {
                    origin: CreditOrigin { source_group: transaction.group, sequence },
                    checksum: 0,
                    is_in_doubt,
                }
            } else if let Some((destination_group, position, first_sequence)) = self.settlements.pop() {
                SystemRecord::Settled { destination_group, position, first_sequence }
            } else {
                break;
            };
            transaction.add_system_record(record);
        }
        self.settlements.extend(waiting);
        self.settlements.shrink_to(64);
        self.channels.shrink_to(4 * self.channels.len() + 3);
    }

    pub fn get_stopped_channels(&self) -> &BTreeMap<u32, StoppedChannel> {
        &self.stopped_channels
    }

    /// Returns whether a credit of the outbox lacks an acknowledgement of two copies.
    pub fn is_pending(&self, credit: &OutboxCredit) -> bool {
        let channel = self.channels.get(&credit.destination_group);
        channel.and_then(|channel| channel.pending_sequences.first()).is_some_and(|first| *first <= credit.sequence)
    }

    /// Returns the state of a credit for another group, or `None` if only its row can tell.
    pub fn find_credit_state(&self, ledger: &LedgerState, sequence: u64) -> Option<CreditState> {
        let credit = ledger.find_credit(sequence);
        if credit.is_some_and(|credit| self.is_pending(credit)) {
            Some(CreditState::Pending)
        } else if let Some(rejection) = self.rejections.get(&sequence) {
            Some(get_credit_state(Some(*rejection)))
        } else {
            let is_known = credit.is_some() || sequence >= self.first_own_sequence;
            (is_known && sequence > self.last_logged_rejection).then_some(CreditState::Applied)
        }
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending_count
    }

    pub fn count_pending_credits(&self, destination_group: u32) -> usize {
        self.channels.get(&destination_group).map_or(0, |channel| channel.pending_sequences.len())
    }

    pub fn find_first_pending_credit<'a>(
        &self,
        ledger: &'a LedgerState,
        destination_group: u32,
    ) -> Option<&'a OutboxCredit> {
        ledger.find_credit(*self.channels.get(&destination_group)?.pending_sequences.first()?)
    }

    /// Returns a logical time at which the destinations had every credit that is no longer pending.
    pub fn get_acknowledged_logical_time(&self) -> u64 {
        self.acknowledged_logical_time
    }
}

impl Channel {
    /// Returns the indexes in `pending_sequences` that a delivery of `kind` starts with.
    fn select_credits(&self, kind: DeliveryKind) -> std::ops::Range<usize> {
        match kind {
            DeliveryKind::Credits => self.single_copy_count..self.pending_sequences.len(),
            DeliveryKind::Confirmation => 0..self.single_copy_count,
            DeliveryKind::Probe => 0..0,
        }
    }
}
