//! Reports the pending and rejected credits, the holds and the stopped channels of a leader.

use std::collections::BTreeMap;

use twinlog_consensus::ReadStatus;
use twinlog_proto::limits::{DEFAULT_READ_BYTES, DEFAULT_READ_RECORDS};
use twinlog_proto::v1 as api;
use twinlog_state_machine::OutboxCredit;

use crate::context::ShardContext;
use crate::group::Group;
use crate::read_reply::UnbuiltReadReply;

const MAX_REPORTED_CHANNEL_COUNT: usize = 100;
/// Bounds the time for a page of credits, most of which may have their outcome.
const MAX_VISITS_PER_RECORD: usize = 64;

impl Group {
    /// The destination of an outdated leader is ahead of its log, so only a confirmed leader reports a stop.
    pub(super) fn iterate_stopped_channels(&self) -> impl Iterator<Item = api::StoppedChannel> {
        let is_confirmed = |round| self.replica.get_read_status(round) == ReadStatus::Confirmed;
        let ledger = self.ledger.iter().filter(move |ledger| ledger.get_stop_round().is_some_and(is_confirmed));
        ledger.flat_map(|ledger| ledger.get_sender().get_stopped_channels()).map(|(group, channel)| {
            api::StoppedChannel {
                source_group: self.id.0,
                destination_group: *group,
                settled_sequence: channel.settled.sequence,
                received_sequence: channel.received.sequence,
            }
        })
    }

    fn is_credit_pending(&self, credit: &OutboxCredit) -> bool {
        self.ledger.as_ref().is_none_or(|ledger| ledger.get_sender().is_pending(credit))
    }

    /// Adds the group to `status` if this replica leads it.
    pub fn add_transfer_status(&self, context: &ShardContext, status: &mut api::TransferStatus) {
        let is_unchecked = self.find_recovery_mark(context).is_some_and(|mark| !mark.checked);
        let has_remainder = self.leader_state.as_ref().is_some_and(|leader| leader.state.get_cursors().has_remainder());
        status.unchecked_group_count += u64::from(is_unchecked || has_remainder);
        let is_unfinished = self.leader_state.as_ref().is_some_and(|leader| leader.state.has_unfinished_restore());
        status.unrestored_group_count += u64::from(is_unfinished || self.awaits_restore(context));
        status.stopped_time_group_count += u64::from(self.leader_state.is_some() && self.is_time_stopped(context));
        let (Some(ledger), Some(leader)) = (&self.ledger, &self.leader_state) else { return };
        let (state, unix_ms) = (leader.state.get_ledger(), context.clock.estimate_unix_ms(context.now));
        let raise_age = |age_ms: &mut u64, timestamp_ms: Option<u64>| {
            *age_ms = unix_ms.saturating_sub(timestamp_ms.unwrap_or(unix_ms)).max(*age_ms);
        };
        if ledger.get_sender().get_pending_count() > 0 {
            let oldest_credit = state.get_outbox().iter().find(|credit| self.is_credit_pending(credit));
            raise_age(&mut status.oldest_pending_credit_age_ms, oldest_credit.map(|credit| credit.timestamp_ms));
        }
        raise_age(&mut status.oldest_rejected_credit_age_ms, state.get_oldest_rejection_ms());
        status.ledger_group_count += u64::from(leader.state.has_ledger());
        status.pending_credit_count += ledger.get_sender().get_pending_count() as u64;
        status.rejected_credit_count += state.count_rejected_credits();
        status.open_hold_count += state.get_open_hold_count();
        status.stopped_channel_count += self.iterate_stopped_channels().count() as u64;
        let free_count = MAX_REPORTED_CHANNEL_COUNT - status.stopped_channels.len();
        status.stopped_channels.extend(self.iterate_stopped_channels().take(free_count));
    }

    /// Returns the sum of the generations in the metadata, or 0 while a credit of an earlier one can still commit (X11).
    fn sum_enforced_generations(&self, context: &ShardContext) -> u64 {
        let (metadata, commit_index) = (&context.metadata, self.replica.get_commit_index());
        if self.ledger.as_ref().is_some_and(|ledger| ledger.has_outdated_uncommitted_credit(metadata, commit_index)) {
            return 0;
        }
        context.channels.get_generation_sum()
    }

    /// Returns the page of committed, pending credits that `request` selects.
    pub(in crate::group) fn list_credits(
        &self,
        context: &ShardContext,
        request: api::ListCreditsRequest,
    ) -> UnbuiltReadReply {
        let state = context.get_log(self.id).get_state();
        // A snapshot at this time has the outcome of every credit that the page omits (X15).
        let logical_time = self.leader_state.as_ref().map_or(state, |leader| &leader.state).get_logical_time();
        let acknowledged_time =
            self.ledger.as_ref().map_or(0, |ledger| ledger.get_sender().get_acknowledged_logical_time());
        let mut reply = api::ListCreditsReply {
            header: Some(self.create_header(context)),
            end_offset: state.get_next_offset(),
            logical_time: logical_time.max(acknowledged_time),
            stopped_channels: self.iterate_stopped_channels().collect(),
            recovery: self.find_recovery_mark(context),
            generation_sum: self.sum_enforced_generations(context),
            min_generation_sum: Some(state.get_min_generation_sum()),
            has_transfers: state.has_ledger(),
            ledger_prefixes: state.get_ledgers().iterate_prefixes().map(bytes::Bytes::copy_from_slice).collect(),
            trim_logical_time: state.get_ledger().get_trim_logical_time(),
            ..Default::default()
        };
        let max_records = if request.max_records == 0 { DEFAULT_READ_RECORDS } else { request.max_records as usize };
        let (mut credits, mut byte_count, mut settlements) = (Vec::new(), 0, BTreeMap::new());
        for (index, credit) in state.get_ledger().iterate_credits_from(request.from_sequence).enumerate() {
            let is_pending = self.is_credit_pending(credit);
            let is_full = credits.len() == max_records || byte_count > DEFAULT_READ_BYTES;
            if (is_pending && is_full) || index == max_records * MAX_VISITS_PER_RECORD {
                reply.next_sequence = credit.sequence;
                break;
            }
            if !is_pending {
                let new_settlement = api::Settlement { position: None, first_sequence: credit.sequence };
                settlements.entry(credit.destination_group).or_insert(new_settlement).position =
                    Some(credit.get_position().to_api_position(credit.destination_group));
                continue;
            }
            byte_count += credit.get_body_bytes();
            credits.push(credit.clone());
        }
        reply.settlements = settlements.into_values().collect();
        UnbuiltReadReply::from_credits(reply, credits)
    }
}
