//! Reads the outboxes, the rows of channels and the logs of the groups, each in one generation.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use futures::{StreamExt, stream};
use twinlog_proto::limits::{MAX_GET_KEYS, MAX_READ_RECORDS};
use twinlog_proto::v1::{self as api, ErrorCode, system_record::Row};

use super::GroupCaller;

/// The number of small calls at a time.
pub(super) const CONCURRENT_CALL_COUNT: usize = 256;
/// The size of the first page of a log. Further pages double it.
const FIRST_PAGE_RECORDS: u64 = 64;

/// A debited credit.
#[derive(Clone, Debug)]
pub struct Debit {
    pub outbox: api::OutboxCredit,
    pub timestamp_ms: u64,
    pub(super) logical_time: u64,
}

impl Debit {
    pub(super) fn from_record(record: &api::Record) -> Option<Self> {
        let Row::Outbox(outbox) = record.get_system_row()? else { return None };
        Some(Self::new(outbox, record.timestamp, record.logical_time))
    }

    pub(super) fn new(outbox: &api::OutboxCredit, timestamp_ms: u64, logical_time: u64) -> Self {
        let (credit, debit) = (outbox.credit.as_ref().map(copy_credit), outbox.debit.as_deref().map(copy_debit));
        let outbox = api::OutboxCredit { credit, debit, ..*outbox };
        Self { outbox, timestamp_ms, logical_time }
    }

    pub(super) fn get_destination_group(&self) -> u32 {
        self.outbox.credit.as_ref().map_or(0, api::Credit::group)
    }

    pub(super) fn get_position(&self) -> Position {
        Position { sequence: self.outbox.sequence, generation: self.outbox.generation, term: self.outbox.term }
    }
}

/// Returns a credit that does not keep the buffer of its reply in memory.
pub(super) fn copy_credit(credit: &api::Credit) -> api::Credit {
    let copy_header =
        |header: &api::Header| api::Header { key: header.key.clone(), value: header.value.to_vec().into() };
    api::Credit {
        key: credit.key.to_vec().into(),
        headers: credit.headers.iter().map(copy_header).collect(),
        ..*credit
    }
}

/// The same for a debit.
pub(super) fn copy_debit(debit: &api::Debit) -> Box<api::Debit> {
    Box::new(api::Debit { payer: debit.payer.to_vec().into(), reference: debit.reference.to_vec().into(), ..*debit })
}

/// Names one credit of a channel, and with it all earlier ones. The default precedes the first credit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub sequence: u64,
    pub generation: u64,
    pub term: u64,
}

impl From<api::ChannelPosition> for Position {
    fn from(api::ChannelPosition { sequence, generation, term, .. }: api::ChannelPosition) -> Self {
        Self { sequence, generation, term }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RowKind {
    Settled,
    Received,
}

/// The latest `settled` or `received` record of a channel.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ChannelRow {
    /// `None` if corruption has destroyed it.
    pub position: Option<Position>,
    pub offset: Option<u64>,
    pub logical_time: u64,
}

impl ChannelRow {
    fn from_record(record: Option<&api::Record>) -> Self {
        let position = match record.and_then(api::Record::get_system_row) {
            Some(Row::Received(position)) => *position,
            Some(Row::Settled(settlement)) => settlement.position.unwrap_or_default(),
            _ => api::ChannelPosition::default(),
        };
        Self {
            position: Some(position.into()),
            offset: record.map(|record| record.offset),
            logical_time: record.map_or(0, |record| record.logical_time),
        }
    }
}

/// What all pages of `ListCredits` show of a group.
#[derive(Default)]
pub(super) struct GroupView {
    pub generation: u64,
    pub recovery: Option<api::RecoveryMark>,
    pub has_transfers: bool,
    pub ledger_prefixes: Vec<bytes::Bytes>,
    pub logical_time: u64,
    /// By sequence.
    pub pending_debits: BTreeMap<u64, Debit>,
    /// The first sequence and the last position of the credits that are acknowledged and not settled, by destination.
    pub acknowledged_credits: BTreeMap<u32, (u64, Position)>,
    pub stopped_destinations: Vec<u32>,
    /// `None` before format version 6.
    pub min_generation_sum: Option<u64>,
    generation_sum: u64,
}

impl GroupView {
    pub fn is_unchecked(&self) -> bool {
        self.recovery.is_some_and(|mark| !mark.checked)
    }

    /// Returns the last credit for `destination_group` that is not pending. `settled` must be read after this view.
    pub fn find_acknowledged_position(&self, destination_group: u32, settled: ChannelRow) -> Option<Position> {
        settled.position.max(self.acknowledged_credits.get(&destination_group).map(|(_, position)| *position))
    }
}

pub(super) struct GroupReader<'a, C> {
    caller: &'a C,
    /// The available groups.
    groups: BTreeMap<u32, GroupView>,
}

impl<'a, C: GroupCaller> GroupReader<'a, C> {
    /// Reads the view of each group. Fails while a leader can still commit a credit of an earlier generation.
    pub async fn new(caller: &'a C, group_count: u32) -> Result<Self, api::Error> {
        let mut reader = Self { caller, groups: BTreeMap::new() };
        let views = stream::iter(0..group_count).map(async |group| (group, reader.read_view(group).await));
        for (group, view) in views.buffer_unordered(4 * CONCURRENT_CALL_COUNT).collect::<Vec<_>>().await {
            match view {
                Err(error) if is_unavailable(&error) => {}
                view => _ = reader.groups.insert(group, view?),
            }
        }
        let generation_sum = reader.compute_required_generation_sum();
        if let Some((group, _)) = reader.groups.iter().find(|(_, view)| view.generation_sum < generation_sum) {
            let message =
                format!("the leader of group {group} can still commit credits from before the latest forced recovery");
            return Err(api::Error::not_applied(ErrorCode::GenerationMismatch, message));
        }
        Ok(reader)
    }

    /// Returns the sum of the generations that every leader must know, which is 0 if no group has had a transfer.
    pub fn compute_required_generation_sum(&self) -> u64 {
        if !self.groups.values().any(|view| view.has_transfers) {
            return 0;
        }
        let generations = self.groups.values().filter_map(|view| Some(view.recovery?.generation));
        // Only a restore logs a mark in generation 1, which the metadata does not list.
        generations.filter(|generation| *generation > 1).fold(0, u64::saturating_add)
    }

    pub fn get_groups(&self) -> &BTreeMap<u32, GroupView> {
        &self.groups
    }

    async fn call_group<R>(&self, group: u32, request: impl Into<api::call::Request>) -> Result<R, api::Error>
    where
        R: TryFrom<api::call_reply::Result, Error = api::Error>,
    {
        let result = (self.caller)(group, request.into()).await;
        let generation = result.get_header().map_or(0, |header| header.generation);
        if is_redacted(&result) {
            let message = "a repair compares the credits of all keys, but the caller's access list hides some";
            return Err(api::Error::not_applied(ErrorCode::PermissionDenied, message));
        }
        let reply = R::try_from(result)?;
        match self.groups.get(&group).map(|view| view.generation) {
            Some(expected) if expected != generation => {
                let message = format!("group {group} is in generation {generation}, expected {expected}");
                Err(api::Error::not_applied(ErrorCode::GenerationMismatch, message))
            }
            _ => Ok(reply),
        }
    }

    pub async fn read_view(&self, group: u32) -> Result<GroupView, api::Error> {
        let (mut view, mut from_sequence) = (None, 0);
        loop {
            let request = api::ListCreditsRequest { group, from_sequence, ..Default::default() };
            let page: api::ListCreditsReply = self.call_group(group, request).await?;
            let GroupView { pending_debits, acknowledged_credits, logical_time, .. } =
                view.get_or_insert_with(|| GroupView {
                    generation: page.header.unwrap_or_default().generation,
                    recovery: page.recovery,
                    has_transfers: page.has_transfers,
                    ledger_prefixes: page.ledger_prefixes.iter().map(|prefix| prefix.to_vec().into()).collect(),
                    stopped_destinations: page
                        .stopped_channels
                        .iter()
                        .map(|channel| channel.destination_group)
                        .collect(),
                    min_generation_sum: page.min_generation_sum,
                    generation_sum: page.generation_sum,
                    ..GroupView::default()
                });
            *logical_time = page.logical_time.max(*logical_time);
            let debits = page.records.iter().filter_map(Debit::from_record);
            pending_debits.extend(debits.map(|debit| (debit.outbox.sequence, debit)));
            for api::Settlement { position, first_sequence } in page.settlements {
                let position = position.unwrap_or_default();
                acknowledged_credits.entry(position.group).or_insert((first_sequence, Position::default())).1 =
                    position.into();
            }
            if page.next_sequence == 0 {
                return Ok(view.unwrap_or_default());
            }
            from_sequence = page.next_sequence;
        }
    }

    /// Returns the row that `group` has for each of `other_groups`.
    pub async fn read_rows(
        &self,
        group: u32,
        kind: RowKind,
        other_groups: &[u32],
    ) -> Result<Vec<ChannelRow>, api::Error> {
        let (mut rows, mut batches) = (Vec::new(), other_groups.chunks(MAX_GET_KEYS).rev().collect::<Vec<_>>());
        while let Some(batch) = batches.pop() {
            let mut request = api::GetRequest { group: Some(group), ..Default::default() };
            match kind {
                RowKind::Settled => request.destination_groups = batch.into(),
                RowKind::Received => request.source_groups = batch.into(),
            }
            match self.call_group::<api::GetReply>(group, request).await {
                Err(error) if is_lost(&error) && batch.len() == 1 => rows.push(ChannelRow::default()),
                Err(error) if is_lost(&error) => batches.extend(batch.chunks(1).rev()),
                reply => {
                    rows.extend(reply?.results.iter().map(|result| ChannelRow::from_record(result.record.as_ref())))
                }
            }
        }
        Ok(rows)
    }

    /// Visits the records of `group` from the last one backward, until `visit` breaks. If it meets a trimmed or lost
    /// record before that, it returns a bound on the logical times of the remaining records of transfers.
    pub async fn visit_log_backward(
        &self,
        group: u32,
        mut visit: impl FnMut(&api::Record) -> ControlFlow<()>,
    ) -> Result<Option<u64>, api::Error> {
        let request = api::ListCreditsRequest { group, from_sequence: u64::MAX, ..Default::default() };
        let mut end_offset = self.call_group::<api::ListCreditsReply>(group, request).await?.end_offset;
        let (mut record_count, mut max_record_count) = (FIRST_PAGE_RECORDS, MAX_READ_RECORDS as u64);
        let mut start_offset = 0;
        let mut unread_logical_time = u64::MAX;
        while end_offset > 0 {
            record_count = record_count.min(end_offset.saturating_sub(start_offset)).min(max_record_count);
            if record_count == 0 {
                let trim_logical_time =
                    self.call_group::<api::ListCreditsReply>(group, request).await?.trim_logical_time;
                return Ok(Some(unread_logical_time.min(if end_offset <= start_offset {
                    trim_logical_time
                } else {
                    u64::MAX
                })));
            }
            match self.read_records(group, end_offset - record_count, record_count).await {
                Err(error) if error.code() == ErrorCode::OffsetOutOfRange => {
                    let request =
                        api::ReadRequest { group, from_offset: end_offset, max_records: 1, ..Default::default() };
                    start_offset = match self.call_group::<api::ReadReply>(group, request).await {
                        Err(error) if is_lost(&error) || error.code() == ErrorCode::OffsetOutOfRange => end_offset,
                        reply => reply?.start_offset.max(end_offset - record_count + 1),
                    };
                }
                Err(error) if is_lost(&error) => {
                    max_record_count = record_count / 2;
                }
                records => {
                    let records = records?;
                    unread_logical_time = records[0].logical_time;
                    if records.iter().rev().try_for_each(&mut visit).is_break() {
                        break;
                    }
                    end_offset -= record_count;
                    record_count *= 2;
                }
            }
        }
        Ok(None)
    }

    async fn read_records(
        &self,
        group: u32,
        start_offset: u64,
        record_count: u64,
    ) -> Result<Vec<api::Record>, api::Error> {
        let mut records = Vec::new();
        while let read_count = records.len() as u64
            && read_count < record_count
        {
            let (from_offset, max_records) = (start_offset + read_count, (record_count - read_count) as u32);
            let generation = self.groups[&group].generation;
            let request = api::ReadRequest { group, from_offset, max_records, generation, ..Default::default() };
            let page: api::ReadReply = self.call_group(group, request).await?;
            if page.records.is_empty() {
                let message = format!("group {group} has no record at offset {from_offset}, which is below its end");
                return Err(api::Error::not_applied(ErrorCode::OffsetOutOfRange, message));
            }
            records.extend(page.records);
        }
        Ok(records)
    }
}

fn is_redacted(result: &api::call_reply::Result) -> bool {
    match result {
        api::call_reply::Result::ListCredits(page) => page.redacted,
        api::call_reply::Result::Read(page) => page.records.iter().any(|record| record.redacted),
        _ => false,
    }
}

fn is_lost(error: &api::Error) -> bool {
    error.code() == ErrorCode::DataDamaged && !error.repair_pending
}

fn is_unavailable(error: &api::Error) -> bool {
    matches!(error.code(), ErrorCode::Unavailable | ErrorCode::NotLeader | ErrorCode::DeadlineExceeded)
}
