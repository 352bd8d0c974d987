//! The receiving end of a group's channels: applies each delivered credit exactly once (X4, X7).

use std::collections::HashMap;

use foldhash::fast::FixedState;
use smallvec::SmallVec;
use twinlog_core::StoredVersion;
use twinlog_proto::limits::{MAX_APPEND_BYTES, MAX_APPEND_RECORDS};
use twinlog_proto::v1 as api;

use super::correction::Correction;
use super::delivery::{Acknowledgement, Delivery, MAX_DELIVERY_CREDIT_COUNT, Predecessor, Rejection};
use super::rows::Rows;
use super::transaction::Transaction;
use crate::{AppliedState, ChannelPosition, CreditOrigin, RowKey, SystemRecord};

/// A credit takes up to four records: its hold, its rejection, and the old and the new position of its channel.
const MAX_BATCH_CREDIT_COUNT: usize = MAX_APPEND_RECORDS / 4;
const _: () = assert!(MAX_DELIVERY_CREDIT_COUNT <= MAX_BATCH_CREDIT_COUNT);

/// A channel for which this leader has recently logged a credit.
#[derive(Clone, Copy, Debug)]
struct RecentChannel {
    received: ChannelPosition,
    /// That of the [`SystemRecord::Received`].
    in_doubt_until: Option<u64>,
    /// The highest logical time among the debits of those credits.
    logical_time: u64,
    /// Set since the last eviction.
    is_used: bool,
}

/// What one leader remembers of its channels, so that a new credit needs no lookup of its channel's row.
#[cfg_attr(test, derive(Clone, Debug))]
pub struct CreditReceiver {
    generation: u64,
    term: u64,
    lossless_generation: u64,
    recent_channels: HashMap<u32, RecentChannel, FixedState>,
    /// Outside `recent_channels`, the log has no credit whose debit has a higher logical time.
    evicted_logical_time: u64,
}

impl CreditReceiver {
    /// `state` is that at the end of the leader's log.
    pub fn new(state: &AppliedState, generation: u64, term: u64) -> Self {
        Self {
            generation,
            term,
            lossless_generation: state.get_lossless_generation(),
            recent_channels: HashMap::default(),
            evicted_logical_time: state.get_logical_time(),
        }
    }

    /// Loads the channel of `delivery` into the CPU's cache, like [`crate::CreditSender::prefetch_channel`].
    #[inline]
    pub fn prefetch_channel(&self, delivery: &Delivery) {
        self.recent_channels.get(&delivery.source_group).inspect(|channel| twinlog_core::prefetch_value(*channel));
    }

    pub fn has_recent_channels(&self) -> bool {
        !self.recent_channels.is_empty()
    }

    /// Forgets the channels that have had no credit since the previous call.
    pub fn evict_idle_channels(&mut self) {
        self.recent_channels.retain(|_, channel| {
            if !channel.is_used {
                self.evicted_logical_time = self.evicted_logical_time.max(channel.logical_time);
            }
            std::mem::take(&mut channel.is_used)
        });
        self.recent_channels.shrink_to(4 * self.recent_channels.len());
    }

    /// Returns how many of `deliveries` fit into one append.
    pub fn count_batch<'a>(deliveries: impl Iterator<Item = &'a Delivery>) -> usize {
        let (mut credit_count, mut byte_count) = (0, 0);
        let fits = |delivery: &&Delivery| {
            let is_first = credit_count == 0;
            credit_count += delivery.credit_count;
            byte_count += delivery.get_byte_count();
            is_first || (credit_count <= MAX_BATCH_CREDIT_COUNT && byte_count <= MAX_APPEND_BYTES / 2)
        };
        deliveries.take_while(fits).count()
    }

    /// Returns whether every credit before `delivery` is known to be in the log. Only a forced recovery loses entries
    /// with two copies, so after one the positions of both ends must agree (X11). An outdated leader lacks the credits
    /// that a later term has acknowledged.
    fn trusts_predecessors(&self, delivery: &Delivery) -> bool {
        matches!(delivery.predecessor, Predecessor::Unnamed { max_term } if max_term <= self.term)
            && [self.generation, delivery.source_generation] == [self.lossless_generation; 2]
    }

    /// Returns the channel's position without a lookup, or one that has the same effect on `delivery`.
    fn infer_position(&self, delivery: &Delivery) -> Option<ChannelPosition> {
        if let Some(channel) = self.recent_channels.get(&delivery.source_group) {
            return Some(channel.received);
        }
        let is_new = delivery.first_logical_time > self.evicted_logical_time;
        (is_new && !delivery.relies_on_tail && self.trusts_predecessors(delivery)).then(ChannelPosition::default)
    }

    /// Returns a bound on the logical time of the credits that the log may have after the channel's position, if that
    /// was lost and the first credit of `delivery` is within the bound.
    fn find_doubt_bound(&self, delivery: &Delivery, rows: &Rows, received: ChannelPosition) -> Option<u64> {
        let bound = if received == ChannelPosition::LOST {
            Some(self.evicted_logical_time)
        } else if let Some(channel) = self.recent_channels.get(&delivery.source_group) {
            channel.in_doubt_until
        } else {
            match rows.find_record(&RowKey::for_received_position(delivery.source_group)) {
                Some((_, SystemRecord::Received { in_doubt_until, .. })) => in_doubt_until,
                _ => None,
            }
        };
        bound.filter(|logical_time| delivery.first_logical_time <= *logical_time)
    }

    /// Returns how many credits of `delivery` precede its new ones, or `None` if it does not continue `received`.
    fn count_duplicates(&self, delivery: &Delivery, received: ChannelPosition) -> Option<usize> {
        let first = delivery.get_first_position();
        let follows = self.trusts_predecessors(delivery)
            && received.generation <= first.generation
            && received.sequence < first.sequence;
        if follows || delivery.predecessor.get_position() == Some(received) {
            return Some(0);
        }
        delivery.iterate_credits().position(|(position, _)| position == received).map(|index| index + 1)
    }

    /// Visits the keys that `delivery` needs, as far as `rows` show them.
    pub fn visit_keys(&self, delivery: &Delivery, rows: &Rows, mut visit: impl FnMut(RowKey)) {
        let source_group = delivery.source_group;
        let received = self.infer_position(delivery).or_else(|| {
            visit(RowKey::for_received_position(source_group));
            rows.find_position(&RowKey::for_received_position(source_group))
        });
        for (position @ ChannelPosition { sequence, .. }, credit) in delivery.iterate_credits() {
            visit(RowKey::for_balance(credit.key));
            if !self.trusts_predecessors(delivery) || received.is_some_and(|received| sequence <= received.sequence) {
                visit(RowKey::for_rejection(CreditOrigin { source_group, sequence }, position.compute_checksum()));
            }
            if delivery.source_generation != self.lossless_generation {
                visit(RowKey::for_rejected_hold(CreditOrigin { source_group, sequence }));
            }
        }
    }

    /// Returns whether `delivery` needs a record that another replica may still restore.
    pub fn awaits_repair(&self, delivery: &Delivery, rows: &Rows) -> bool {
        let mut awaits_repair = false;
        self.visit_keys(delivery, rows, |key| awaits_repair |= rows.awaits_repair(&key));
        awaits_repair
    }

    /// Adds the new credits of `deliveries` to `transaction`, which the caller must log, and returns the
    /// acknowledgement of each delivery.
    pub fn apply_deliveries<'a>(
        &mut self,
        transaction: &mut Transaction<'_>,
        deliveries: impl Iterator<Item = &'a Delivery>,
    ) -> SmallVec<[Acknowledgement; 2]> {
        let mut new_rejections = Vec::new();
        let mut acknowledgements: SmallVec<[Acknowledgement; 2]> =
            deliveries.map(|delivery| self.apply_delivery(transaction, delivery, &mut new_rejections)).collect();
        for acknowledgement in &mut acknowledgements {
            acknowledgement.logical_time = transaction.header.get_logical_time();
        }
        acknowledgements
    }

    fn apply_delivery(
        &mut self,
        transaction: &mut Transaction<'_>,
        delivery: &Delivery,
        new_rejections: &mut Vec<(RowKey, Rejection)>,
    ) -> Acknowledgement {
        let (rows, source_group) = (transaction.rows, delivery.source_group);
        let old_position = self
            .infer_position(delivery)
            .or_else(|| rows.find_position(&RowKey::for_received_position(source_group)))
            .expect("the position of the channel has been looked up");
        // A source that has lost its row names the same position. Only a correction may continue from that (X11).
        let is_unreadable = old_position == ChannelPosition::LOST
            && !self.recent_channels.contains_key(&source_group)
            && rows.is_unreadable(&RowKey::for_received_position(source_group));
        let first_new_index =
            self.count_duplicates(delivery, old_position).filter(|_| !is_unreadable).unwrap_or(usize::MAX);
        let in_doubt_until = self.find_doubt_bound(delivery, rows, old_position);
        if delivery.relies_on_tail && first_new_index < delivery.credit_count {
            // A repair reads back to a position that the source has kept, and a trim may take all earlier records (X20).
            transaction.add_system_record(SystemRecord::Received {
                source_group,
                position: old_position,
                in_doubt_until,
            });
        }
        let (mut received, mut is_match, mut rejections) = (old_position, false, Vec::new());
        for (index, (position, credit)) in delivery.iterate_credits().enumerate() {
            let origin = CreditOrigin { source_group, sequence: position.sequence };
            let key = RowKey::for_rejection(origin, position.compute_checksum());
            let new_rejection = new_rejections.iter().find(|(other_key, _)| *other_key == key).map(|entry| entry.1);
            let mut rejection = new_rejection.or_else(|| rows.find_rejection(&key));
            if index >= first_new_index {
                received = position;
                // After the loss of a position, a rejected credit can seem new.
                if in_doubt_until.is_none() || (new_rejection.is_none() && rows.find_record(&key).is_none()) {
                    rejection = transaction.log_outcome(origin, (position, credit), in_doubt_until.is_some());
                    new_rejections.extend(rejection.map(|rejection| (key, rejection)));
                }
            }
            rejections.extend(rejection.map(|rejection| (position.sequence, rejection)));
            is_match |= position == received;
        }
        if received != old_position {
            let channel =
                RecentChannel { received, in_doubt_until, logical_time: delivery.last_logical_time, is_used: true };
            self.log_position(transaction, source_group, channel);
        }
        // After a forced recovery, a restore or the loss of a row, only the source's own row names its previous debit.
        let is_previous_debit = delivery.relies_on_tail
            && first_new_index == 0
            && in_doubt_until.is_none()
            && self.trusts_predecessors(delivery)
            && old_position != ChannelPosition::LOST
            && old_position.generation.max(1) == delivery.source_generation;
        let has_version_7 = transaction.header.format_version >= StoredVersion::V7;
        Acknowledgement {
            previous_position: Some(old_position).filter(|_| is_previous_debit && has_version_7),
            predecessor: delivery.predecessor,
            first_sequence: delivery.get_first_position().sequence,
            credit_count: delivery.credit_count,
            received,
            logical_time: 0,
            rejections,
            has_two_copies: false,
            relies_on_tail: false,
            is_match,
            is_leader_confirmed: false,
            generation: self.generation,
            term: self.term,
        }
    }

    fn log_position(&mut self, transaction: &mut Transaction<'_>, source_group: u32, mut channel: RecentChannel) {
        let RecentChannel { received: position, in_doubt_until, .. } = channel;
        transaction.add_system_record(SystemRecord::Received { source_group, position, in_doubt_until });
        transaction.raise_logical_time(channel.logical_time);
        let entry = self.recent_channels.entry(source_group).or_insert(channel);
        channel.logical_time = channel.logical_time.max(entry.logical_time);
        *entry = channel;
    }

    /// Adds the records of `correction` to `transaction`, which the caller must log (X11). An error leaves it empty.
    /// Returns how many replays have become holds because they are in doubt.
    pub fn apply_correction(
        &mut self,
        transaction: &mut Transaction<'_>,
        correction: &Correction<'_>,
    ) -> Result<u32, api::Error> {
        let (in_doubt_until, in_doubt_count) =
            correction.log_credits(transaction).inspect_err(|_| transaction.discard_records())?;
        let logical_time = transaction.header.get_logical_time();
        let channel = RecentChannel { received: correction.position, in_doubt_until, logical_time, is_used: true };
        self.log_position(transaction, correction.source_group, channel);
        Ok(in_doubt_count)
    }
}
