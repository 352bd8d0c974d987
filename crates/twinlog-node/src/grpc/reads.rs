//! Limits the CPU time and the memory that reads of the log, histories and lists of credits take from other calls.
//!
//! A read costs what its reply holds, which is unknown at its arrival. Few large pages are built at once, each with a
//! permit and a reservation in its caller's budget. Any other read first asks for a small page. That answers a reader
//! at the end of the log, and makes sure that no permit is held while a read waits for records or for a leader.

use std::{
    pin::pin,
    time::{Duration, Instant},
};

use prost::Message;
use tokio::{sync::SemaphorePermit, time::timeout};
use twinlog_proto::{
    limits::{DEFAULT_HISTORY_CHANGES, DEFAULT_READ_BYTES, DEFAULT_READ_RECORDS, MAX_APPEND_RECORDS, MAX_REPLY_BYTES},
    v1::{Error, ErrorCode, ReadReply, ReadRequest, call::Request, call_reply::Result as CallResult},
};

use super::{
    Caller,
    backend::{CallTimes, PagePermits},
};
use crate::budget::Priority;

/// A page that takes longer waits for a disk or a peer, and gives up its permit.
const MAX_PERMIT_DURATION: Duration = Duration::from_millis(20);
const SMALL_PAGE: PageLimits = PageLimits { max_records: 32, max_bytes: 16 << 10 };
/// The size of a page while readers compete. It takes well under a millisecond on each thread.
const CONTENDED_PAGE: PageLimits = PageLimits { max_records: MAX_APPEND_RECORDS as u32, max_bytes: 256 << 10 };
/// Cuts no append that the request itself does not cut.
const WHOLE_APPEND_PAGE: PageLimits = PageLimits { max_bytes: u32::MAX, ..CONTENDED_PAGE };

/// The most changes or credits in a small page.
const SMALL_LIST_LENGTH: usize = 8;
/// The reservation for one change or credit. A larger one ends its page sooner, at [`DEFAULT_READ_BYTES`].
const LIST_ITEM_BYTES: usize = 2 << 10;

#[derive(Clone, Copy)]
struct PageLimits {
    max_records: u32,
    max_bytes: u32,
}

/// Returns whether `request` may reach the shard only through [`execute_locally`].
pub(super) fn needs_page_permit(request: &Request) -> bool {
    matches!(request, Request::Read(_) | Request::History(_) | Request::ListCredits(_))
}

/// Executes `request` on this node.
pub(super) async fn execute_locally(caller: &Caller, request: Request, times: CallTimes) -> CallResult {
    match request {
        Request::Read(read) => {
            Box::pin(execute_read(caller, read, times)).await.map_or_else(CallResult::Error, CallResult::Read)
        }
        Request::History(_) | Request::ListCredits(_) => {
            Box::pin(execute_list(caller, request, times)).await.unwrap_or_else(CallResult::Error)
        }
        request => caller.get_backend().execute_on_shard(request, times).await,
    }
}

impl PageLimits {
    fn reduce_request(self, read: ReadRequest) -> ReadRequest {
        let reduce_limit = |requested: u32, default: usize, limit: u32| {
            if resolve_limit(requested, default) > limit as usize { limit } else { requested }
        };
        ReadRequest {
            max_records: reduce_limit(read.max_records, DEFAULT_READ_RECORDS, self.max_records),
            max_bytes: reduce_limit(read.max_bytes, DEFAULT_READ_BYTES, self.max_bytes),
            ..read
        }
    }
}

fn resolve_limit(requested: u32, default: usize) -> usize {
    if requested == 0 { default } else { requested as usize }
}

/// Executes `read` on this node's shard. While readers compete, the reply can be shorter than its limits allow.
async fn execute_read(caller: &Caller, read: ReadRequest, times: CallTimes) -> Result<ReadReply, Error> {
    let PagePermits { concurrent_pages: permits, immediate_pages } = &caller.get_backend().page_permits;
    if read.wait_ms == 0
        && let Ok(_immediate_permit) = immediate_pages.try_acquire()
        && let Ok(permit) = permits.try_acquire()
    {
        return hold_permit(permit, read_large_page(caller, read, times)).await;
    }

    // A reduced limit would hide an invalid one.
    Request::Read(read).validate_and_resolve_group(&*caller.get_backend().metadata.get_usable()?)?;
    let small_read = SMALL_PAGE.reduce_request(read);
    let reply = read_page(caller, small_read, times).await?;
    let is_at_end = reply.get_next_offset() == reply.end_offset;
    if (is_at_end || small_read == read) && reply.encoded_len() <= 2 * SMALL_PAGE.max_bytes as usize {
        return Ok(reply);
    }
    drop(reply);

    let read = ReadRequest { wait_ms: 0, ..read };
    if let Ok(permit) = permits.try_acquire() {
        return hold_permit(permit, read_large_page(caller, read, times)).await;
    }
    let permit = wait_for_permit(caller, times).await?;
    let read_contended_page = async {
        let reply = read_large_page(caller, CONTENDED_PAGE.reduce_request(read), times).await?;
        if !reply.incomplete {
            return Ok(reply);
        }
        drop(reply);
        read_large_page(caller, WHOLE_APPEND_PAGE.reduce_request(read), times).await
    };
    hold_permit(permit, read_contended_page).await
}

/// Executes a `History` or a `ListCredits` on this node's shard.
async fn execute_list(caller: &Caller, request: Request, times: CallTimes) -> Result<CallResult, Error> {
    let (backend, mut small_request) = (caller.get_backend(), request.clone());
    // A reduced limit would hide an invalid one.
    request.validate_and_resolve_group(&*backend.metadata.get_usable()?)?;
    let (limit, default_length) = match &mut small_request {
        Request::History(history) => (&mut history.max_changes, DEFAULT_HISTORY_CHANGES),
        Request::ListCredits(list) => (&mut list.max_records, DEFAULT_READ_RECORDS),
        _ => unreachable!("the request is no list"),
    };
    let max_length = resolve_limit(*limit, default_length);
    *limit = max_length.min(SMALL_LIST_LENGTH) as u32;
    let reserve_page = |length| caller.get_budget().reserve_bytes(Priority::ReadReply, length * LIST_ITEM_BYTES);
    if max_length > SMALL_LIST_LENGTH
        && let Ok(_immediate_permit) = backend.page_permits.immediate_pages.try_acquire()
        && let Ok(permit) = backend.page_permits.concurrent_pages.try_acquire()
        && let Ok(_reservation) = reserve_page(max_length)
    {
        return Ok(hold_permit(permit, Box::pin(backend.execute_on_shard(request, times))).await);
    }

    let reservation = reserve_page(SMALL_LIST_LENGTH)?;
    let result = Box::pin(backend.execute_on_shard(small_request, times)).await;
    let is_cut = match &result {
        CallResult::History(reply) => reply.next_cursor.is_some() && reply.changes.len() == SMALL_LIST_LENGTH,
        CallResult::ListCredits(reply) => reply.next_sequence != 0,
        _ => false,
    };
    if !is_cut || max_length <= SMALL_LIST_LENGTH {
        return Ok(result);
    }
    drop((result, reservation));

    let permit = wait_for_permit(caller, times).await?;
    let _reservation = reserve_page(max_length)?;
    Ok(hold_permit(permit, Box::pin(backend.execute_on_shard(request, times))).await)
}

async fn wait_for_permit(caller: &Caller, times: CallTimes) -> Result<SemaphorePermit<'_>, Error> {
    let max_wait = times.deadline.saturating_duration_since(Instant::now()).mul_f32(0.9);
    let permit = timeout(max_wait, caller.get_backend().page_permits.concurrent_pages.acquire()).await;
    permit.ok().and_then(Result::ok).ok_or_else(|| {
        Error::not_applied(ErrorCode::Overloaded, format!("the read waited for {max_wait:?} behind other reads"))
    })
}

async fn hold_permit<T>(permit: SemaphorePermit<'_>, page: impl Future<Output = T>) -> T {
    let mut page = pin!(page);
    let result = timeout(MAX_PERMIT_DURATION, &mut page).await;
    drop(permit);
    match result {
        Ok(reply) => reply,
        Err(_) => page.await,
    }
}

async fn read_large_page(caller: &Caller, read: ReadRequest, times: CallTimes) -> Result<ReadReply, Error> {
    let reserved_bytes = resolve_limit(read.max_bytes, DEFAULT_READ_BYTES).min(MAX_REPLY_BYTES);
    let _reservation = caller.get_budget().reserve_bytes(Priority::ReadReply, reserved_bytes)?;
    read_page(caller, read, times).await
}

async fn read_page(caller: &Caller, read: ReadRequest, times: CallTimes) -> Result<ReadReply, Error> {
    Box::pin(caller.get_backend().execute_on_shard(read.into(), times)).await.try_into()
}
