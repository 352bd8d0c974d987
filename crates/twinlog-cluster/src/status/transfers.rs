//! Sums what the nodes report about the transfers of the groups that they lead.

use serde::Serialize;

use crate::reports::NodeReports;

/// Covers the groups that have a reachable leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct TransferSummary {
    /// The debited credits that are not known to have an outcome on two copies.
    pub pending_credit_count: u64,
    pub oldest_pending_credit_age_ms: u64,
    /// The rejected credits that have not been refunded.
    pub rejected_credit_count: u64,
    pub oldest_rejected_credit_age_ms: u64,
    pub open_hold_count: u64,
    /// The groups whose channels have not been compared since a forced recovery. 0 if no group has had a transfer.
    pub unchecked_group_count: u64,
    /// The groups that await a restore, or the rest of one.
    pub unrestored_group_count: u64,
    /// The groups that expire no hold until their leader learns of the end of a restore.
    pub stopped_time_group_count: u64,
    pub stopped_channel_count: u64,
    /// At most 100 for each node.
    pub stopped_channels: Vec<ChannelSummary>,
}

/// A channel whose ends disagree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ChannelSummary {
    pub source_group: u32,
    pub destination_group: u32,
    /// The last credit whose outcome the source knows.
    pub settled_sequence: u64,
    /// The last credit that the destination has applied or rejected.
    pub received_sequence: u64,
}

pub(super) fn summarize_transfers(reports: &NodeReports) -> TransferSummary {
    let (mut sum, mut has_transfers) = (TransferSummary::default(), false);
    for node in reports.values().flatten().filter_map(|status| status.transfers.as_ref()) {
        sum.pending_credit_count += node.pending_credit_count;
        sum.oldest_pending_credit_age_ms = sum.oldest_pending_credit_age_ms.max(node.oldest_pending_credit_age_ms);
        sum.rejected_credit_count += node.rejected_credit_count;
        sum.oldest_rejected_credit_age_ms = sum.oldest_rejected_credit_age_ms.max(node.oldest_rejected_credit_age_ms);
        sum.open_hold_count += node.open_hold_count;
        has_transfers |= node.ledger_group_count > 0;
        sum.unchecked_group_count += node.unchecked_group_count;
        sum.unrestored_group_count += node.unrestored_group_count;
        sum.stopped_time_group_count += node.stopped_time_group_count;
        sum.stopped_channel_count += node.stopped_channel_count;
        sum.stopped_channels.extend(node.stopped_channels.iter().map(|channel| ChannelSummary {
            source_group: channel.source_group,
            destination_group: channel.destination_group,
            settled_sequence: channel.settled_sequence,
            received_sequence: channel.received_sequence,
        }));
    }
    sum.unchecked_group_count *= u64::from(has_transfers);
    sum
}
