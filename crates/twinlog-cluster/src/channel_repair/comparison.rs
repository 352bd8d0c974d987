//! Compares the `settled` and `received` rows of channels, and reads no log.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use twinlog_proto::limits::MAX_GET_KEYS;
use twinlog_proto::v1 as api;

use super::reader::{ChannelRow, GroupReader, GroupView, Position, RowKind};
use super::{ChannelId, GroupCaller, RepairScope};

/// The number of blocks of the matrix of channels that are read at a time.
const CONCURRENT_BLOCK_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct Comparison {
    pub channel_count: u64,
    /// The `received` row of each channel that the rows do not prove to agree.
    pub suspects: BTreeMap<ChannelId, ChannelRow>,
    /// The highest one of a `received` row.
    pub logical_time: u64,
}

pub(super) async fn compare_channels(
    reader: &GroupReader<'_, impl GroupCaller>,
    scope: RepairScope,
) -> Result<Comparison, api::Error> {
    let (views, mut total) = (reader.get_groups(), Comparison::default());
    if !views.values().any(|view| view.has_transfers) {
        return Ok(total);
    }
    let all_groups: Vec<u32> = views.keys().copied().collect();
    let (selected_groups, other_groups): (Vec<u32>, Vec<u32>) =
        all_groups.iter().partition(|group| scope == RepairScope::AllGroups || views[group].is_unchecked());
    let list_stopped_channels = |source: &u32| {
        let destinations = views[source].stopped_destinations.iter().copied();
        (vec![*source], destinations.filter(|group| other_groups.binary_search(group).is_ok()).collect())
    };
    let mut matrices: Vec<(Vec<u32>, Vec<u32>)> = other_groups.iter().map(list_stopped_channels).collect();
    matrices.extend([(selected_groups.clone(), all_groups), (other_groups, selected_groups)]);
    let blocks = matrices.iter().flat_map(|(sources, destinations)| {
        sources
            .chunks(MAX_GET_KEYS)
            .flat_map(|sources| destinations.chunks(MAX_GET_KEYS).map(move |destinations| (sources, destinations)))
    });
    let comparisons = stream::iter(blocks).map(|(sources, destinations)| compare_block(reader, sources, destinations));
    let mut comparisons = comparisons.buffer_unordered(CONCURRENT_BLOCK_COUNT);
    while let Some(comparison) = comparisons.next().await {
        let Comparison { channel_count, suspects, logical_time } = comparison?;
        total.channel_count += channel_count;
        total.suspects.extend(suspects);
        total.logical_time = total.logical_time.max(logical_time);
    }
    Ok(total)
}

async fn compare_block(
    reader: &GroupReader<'_, impl GroupCaller>,
    sources: &[u32],
    destinations: &[u32],
) -> Result<Comparison, api::Error> {
    // In this order, a channel that carries credits meanwhile has received at least what it has settled.
    let settled_rows =
        try_join_all(sources.iter().map(|group| reader.read_rows(*group, RowKind::Settled, destinations))).await?;
    let received_rows =
        try_join_all(destinations.iter().map(|group| reader.read_rows(*group, RowKind::Received, sources))).await?;
    let mut comparison = Comparison::default();
    for (source_index, source) in sources.iter().enumerate() {
        let view = &reader.get_groups()[source];
        for (destination_index, destination) in destinations.iter().enumerate().filter(|(_, group)| *group != source) {
            let received = received_rows[destination_index][source_index];
            let acknowledged =
                view.find_acknowledged_position(*destination, settled_rows[source_index][destination_index]);
            comparison.channel_count += 1;
            comparison.logical_time = comparison.logical_time.max(received.logical_time);
            if !acknowledged.zip(received.position).is_some_and(|positions| is_consistent(view, positions)) {
                comparison.suspects.insert((*source, *destination), received);
            }
        }
    }
    Ok(comparison)
}

/// Returns whether `received` is a credit in the log of `source`, and not before `acknowledged`.
fn is_consistent(source: &GroupView, (acknowledged, received): (Position, Position)) -> bool {
    // A forced recovery of release 0.5 could leave the generation of a restored group unchanged.
    let may_have_loss = source.recovery.is_some_and(|mark| (2..source.generation).contains(&mark.generation));
    let is_in_log = (received.generation == source.generation && !may_have_loss)
        || source.pending_debits.get(&received.sequence).is_some_and(|debit| debit.get_position() == received);
    received == acknowledged || (received.sequence > acknowledged.sequence && is_in_log)
}
