//! The calls with which a consumer finds a group's start and its leader, and reads what no feed delivers.

use std::sync::Arc;
use std::time::Duration;

use twinlog_proto::limits::MAX_READ_RECORDS;

use crate::{Client, ConsumeRequest, Error, ErrorCode, GroupPosition, ListCursorsRequest, ReadReply, ReadRequest};

/// How long a group without a feed waits in one call for a record.
const WAIT_MS: u32 = 1000;
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadKind {
    /// Returns the leader and the offsets, without records.
    Status,
    /// The same, after a delay.
    DelayedStatus,
    /// The same, once a record exists.
    NextStatus,
    Page,
}

/// A reply, and the position from which it was read.
pub type ReadResult = Result<(GroupPosition, ReadReply), Error>;

pub async fn read_group(client: &Client, position: GroupPosition, kind: ReadKind) -> ReadResult {
    let GroupPosition { group, offset, generation } = position;
    let mut request = ReadRequest { group, from_offset: offset, generation, max_records: 1, ..ReadRequest::default() };
    match kind {
        ReadKind::Status => {}
        ReadKind::DelayedStatus => sleep_before_retry().await,
        ReadKind::NextStatus => request.wait_ms = WAIT_MS,
        // Neither this limit nor the default of `max_bytes` cuts an append.
        ReadKind::Page => request.max_records = MAX_READ_RECORDS as u32,
    }
    let mut reply = client.read(request).await?;
    if kind != ReadKind::Page {
        // Every group can have such a call, and a record can have 1 MiB.
        reply.records = Vec::new();
    }
    Ok((GroupPosition { generation: reply.header.unwrap_or_default().generation, ..position }, reply))
}

pub async fn sleep_before_retry() {
    tokio::time::sleep(RETRY_DELAY.mul_f64(rand::random_range(1.0..3.0))).await;
}

/// Finds where `request` starts in `group`, unless that has a `given_position`, and returns the status there.
pub async fn find_start(
    client: &Client,
    request: Arc<ConsumeRequest>,
    group: u32,
    given_position: Option<GroupPosition>,
) -> ReadResult {
    if let Some(position) = given_position {
        return read_group(client, position, ReadKind::Status).await;
    }
    if !request.cursor.is_empty() {
        let list_request = ListCursorsRequest { group, name: request.cursor.clone(), ..Default::default() };
        let reply = client.list_cursors(list_request).await?;
        if let Some(cursor) = reply.cursors.first() {
            let generation = reply.header.unwrap_or_default().generation;
            return read_group(client, GroupPosition { group, offset: cursor.offset, generation }, ReadKind::Status)
                .await;
        }
    }
    loop {
        let offset = find_default_offset(client, &request, group).await?;
        match read_group(client, GroupPosition { group, offset, generation: 0 }, ReadKind::Status).await {
            // A trim has come between the two calls.
            Err(error) if error.code() == ErrorCode::OffsetOutOfRange => {}
            result => return result,
        }
    }
}

async fn find_default_offset(client: &Client, request: &ConsumeRequest, group: u32) -> Result<u64, Error> {
    if request.from_time > 0 {
        let read = ReadRequest { group, from_time: request.from_time, max_records: 1, ..ReadRequest::default() };
        let reply = client.read(read).await?;
        return Ok(reply.records.first().map_or(reply.end_offset, |record| record.offset));
    }
    let range = client.get_offset_range(group).await?;
    Ok(range.end.saturating_sub(request.last_records.unwrap_or(u64::MAX)).max(range.start))
}
