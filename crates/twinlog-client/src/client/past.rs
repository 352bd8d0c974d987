//! Finds the state of one group at a past logical time. Balances and statements share it, so that they agree.

use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use twinlog_core::ClusterVersion;
use twinlog_proto::limits::MAX_HISTORY_CHANGES;

use crate::{
    Client, Error, ErrorCode, GetRequest, HistoryCursor, HistoryReply, HistoryRequest, ListCreditsReply,
    ListCreditsRequest, Outcome, ReadRequest, Record, SealRequest,
};

/// The end of the year 9999, which is the limit of RFC 3339.
const MAX_FORMATTED_TIME_MS: u64 = 253_402_300_799_999;

/// Returns `time_ms` for an error message, in both forms that the interfaces take.
pub(super) fn describe_time(time_ms: u64) -> String {
    if time_ms > MAX_FORMATTED_TIME_MS {
        return time_ms.to_string();
    }
    format!("{} ({time_ms})", humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms)))
}

/// Returns the balance that the `add` in `record` has changed, which is `None` for an absent key.
pub fn undo_change(record: &Record) -> Result<Option<i64>, Error> {
    let balance = record.parse_balance().zip(record.delta).and_then(|(balance, delta)| balance.checked_sub(delta));
    let balance = balance.ok_or_else(|| {
        let message = format!("the record at offset {} has a delta, but no balance before it", record.offset);
        Error::not_applied(ErrorCode::DataDamaged, message)
    })?;
    Ok(record.previous_offset.map(|_| balance))
}

/// Where a time divides the log of a group.
pub(super) enum TimeBoundary {
    /// That of the first record at or after the time, or else the end of the log.
    Offset(u64),
    /// A trimmed record is at or after the time.
    Trimmed { earliest_time: u64 },
}

/// Returns the error for a `time` that precedes the `earliest_time` of `group`.
pub(super) fn create_trimmed_error(group: u32, time: u64, earliest_time: u64) -> Error {
    let (time, earliest_time) = (describe_time(time), describe_time(earliest_time));
    let message = format!("group {group} has trimmed records from {time} on: the earliest time is {earliest_time}");
    Error::not_applied(ErrorCode::OffsetOutOfRange, message)
}

/// One generation of one group.
#[derive(Clone)]
pub(super) struct GroupLog {
    pub client: Client,
    pub group: u32,
    pub generation: u64,
}

impl GroupLog {
    /// Makes the records before `time` final, and waits until they have two copies. Any reader may do that.
    pub async fn seal_before(client: Client, group: u32, time: u64) -> Result<Self, Error> {
        let request = SealRequest { group, logical_time: time - 1, only_past: true, ..SealRequest::default() };
        let reply = client.seal(request).await.map_err(|mut error| {
            error.set_outcome(Outcome::NotApplied);
            Error {
                message: format!("cannot close group {group} at {}: {}", describe_time(time), error.message),
                ..error
            }
        })?;
        Ok(Self { client, group, generation: reply.header.unwrap_or_default().generation })
    }

    pub async fn find_boundary(&self, time: u64) -> Result<TimeBoundary, Error> {
        match self.read_first_record(time).await {
            Ok(Err(end_offset)) => Ok(TimeBoundary::Offset(end_offset)),
            Ok(Ok(record)) => Ok(TimeBoundary::Offset(record.offset)),
            Err(error) if error.code() == ErrorCode::OffsetOutOfRange => {
                Ok(TimeBoundary::Trimmed { earliest_time: self.find_earliest_time(time).await? })
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the lowest time that no trimmed record has reached. One of them has reached `trimmed_time`.
    async fn find_earliest_time(&self, trimmed_time: u64) -> Result<u64, Error> {
        let mut times = trimmed_time + 1..self.read_status().await?.logical_time + 1;
        while !times.is_empty() {
            let time = times.start.midpoint(times.end - 1);
            match self.read_first_record(time).await {
                Ok(_) => times.end = time,
                Err(error) if error.code() == ErrorCode::OffsetOutOfRange => times.start = time + 1,
                Err(error) => return Err(error),
            }
        }
        Ok(times.start)
    }

    /// Returns the first record at or after `from_time`, or else the end of the log.
    async fn read_first_record(&self, from_time: u64) -> Result<Result<Record, u64>, Error> {
        let request = ReadRequest { from_time, by_logical_time: true, max_records: 1, ..self.create_read(0) };
        let page = self.client.read(request).await?;
        Ok(page.records.into_iter().next().ok_or(page.next_offset))
    }

    pub fn create_read(&self, from_offset: u64) -> ReadRequest {
        ReadRequest { group: self.group, generation: self.generation, from_offset, ..ReadRequest::default() }
    }

    /// Returns the group's ledgers, its recovery and its logical time. Fails after a forced recovery.
    pub async fn read_status(&self) -> Result<ListCreditsReply, Error> {
        self.read_credit_page(u64::MAX).await
    }

    pub async fn read_credit_page(&self, from_sequence: u64) -> Result<ListCreditsReply, Error> {
        let Self { client, group, generation } = self;
        let request = ListCreditsRequest { group: *group, from_sequence, ..Default::default() };
        let page = ListCreditsReply::try_from(client.execute(request, client.timeout).await)?;
        if page.header.unwrap_or_default().generation != *generation {
            let message = format!("group {group} has had a forced recovery during this read: start again");
            return Err(Error::not_applied(ErrorCode::GenerationMismatch, message));
        }
        Ok(page)
    }

    /// Returns the newest changes of `key` within `offsets`, which is not empty.
    pub async fn read_history(
        &self,
        key: &Bytes,
        offsets: Range<u64>,
        max_changes: usize,
    ) -> Result<HistoryReply, Error> {
        let cursor =
            HistoryCursor { generation: self.generation, start_offset: offsets.start, end_offset: offsets.end };
        let (group, cursor, max_changes) = (Some(self.group), Some(cursor), max_changes as u32);
        self.client.get_history(HistoryRequest { group, cursor, max_changes, ..HistoryRequest::new(key.clone()) }).await
    }

    /// Returns the last record of `key` below `end_offset`. The inner error means that a trim may have removed it.
    pub async fn find_last_record(
        &self,
        key: &Bytes,
        mut end_offset: u64,
    ) -> Result<Result<Option<Record>, Error>, Error> {
        while end_offset > 0 {
            let page = self.read_history(key, 0..end_offset, 1).await?;
            if let Some(change) = page.changes.into_iter().next() {
                return Ok(Ok(change.record));
            } else if page.trimmed {
                let message = format!(
                    "group {}: a put or a deletion has replaced the value that the key \"{}\" had at this time, and \
                     that value may be trimmed. No key of a ledger has such writes",
                    self.group,
                    key.escape_ascii()
                );
                return Ok(Err(Error::not_applied(ErrorCode::OffsetOutOfRange, message)));
            }
            end_offset = page.next_cursor.map_or(0, |cursor| cursor.end_offset);
        }
        Ok(Ok(None))
    }

    /// Returns the balance of `key` before `offset`, which is not trimmed, or `None` if the key was absent.
    pub async fn read_balance_before(&self, key: &Bytes, offset: u64) -> Result<Option<i64>, Error> {
        let request = GetRequest { group: Some(self.group), ..GetRequest::new([key.clone()]) };
        let mut reply = self.client.get(request).await?;
        let latest_record = reply.results.pop().and_then(|result| result.record);
        if let Some(record) = latest_record.filter(|record| record.offset < offset) {
            return require_balance(&record);
        }
        let trim_error = match self.find_last_record(key, offset).await? {
            Ok(record) => return record.as_ref().map_or(Ok(None), require_balance),
            Err(error) => error,
        };
        let (mut offsets, mut first_record) = (offset..reply.end_offset, None);
        while !offsets.is_empty() {
            let mut page = self.read_history(key, offsets.clone(), MAX_HISTORY_CHANGES).await?;
            self.check_completeness(&page)?;
            first_record = page.changes.pop().and_then(|change| change.record).or(first_record);
            offsets.end = page.next_cursor.map_or(0, |cursor| cursor.end_offset);
        }
        match first_record {
            None => Ok(None),
            Some(record) if record.delta.is_some() => undo_change(&record),
            Some(_) => Err(trim_error),
        }
    }

    /// Fails if a trim has reached the offsets of `page` since their search.
    pub fn check_completeness(&self, page: &HistoryReply) -> Result<(), Error> {
        if page.trimmed {
            let message = format!("group {} has trimmed a part of the time range during this read", self.group);
            return Err(Error::not_applied(ErrorCode::OffsetOutOfRange, message));
        }
        Ok(())
    }
}

/// Returns the balance that `record` leaves, which is `None` after a deletion.
pub fn require_balance(record: &Record) -> Result<Option<i64>, Error> {
    if record.tombstone {
        return Ok(None);
    }
    record.parse_balance().map(Some).ok_or_else(|| {
        let message = format!("the value of the key at offset {} is not a balance", record.offset);
        Error::not_applied(ErrorCode::NotABalance, message)
    })
}

impl Client {
    /// A node of release 0.6 would reject the fields that `feature` needs as unknown.
    pub(super) async fn require_version_7(&self, feature: &str) -> Result<(), Error> {
        let is_allowed = || self.get_metadata().allows_format_version(ClusterVersion::V7);
        if !is_allowed() {
            // This call connects to a node, which the refresh needs.
            self.execute(crate::GetLeaderRequest::default(), self.timeout).await;
            self.refresh_metadata().await?;
        }
        if is_allowed() { Ok(()) } else { Err(Error::upgrade_not_finalized(feature, ClusterVersion::V7)) }
    }
}
