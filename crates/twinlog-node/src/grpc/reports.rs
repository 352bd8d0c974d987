//! `ReadBalances` and `ReadStatement`: run the Rust client's readers for a gRPC caller.
//!
//! They read with the node's certificate, so each reply is checked against the caller's current grants.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{BoxStream, StreamExt};
use prost::Message;
use twinlog_client::{AccountChanges, BalanceLimits, ChangeSource, Client, open_statement};
use twinlog_net::ConnectionInfo;
use twinlog_proto::v1::{
    BalancesRequest, Error, HistoryReply, HistoryRequest, ScanRequest, StatementRequest, call::Request, call_reply,
};

use super::{
    Caller,
    call::authorize_request,
    caller::CallStream,
    decoding::decode_request,
    framing::encode_message,
    origin::check_membership,
    schema::HasSchema,
    writer::{MessageWriter, StreamClosed, StreamEnd, refuse_request},
};
use crate::{access::ReplyFilter, budget::Priority, metadata::MetadataCache, shard_handle::create_stopping_error};

/// A statement keeps 4 MiB of encoded changes, which take about three times as much in memory.
const STATEMENT_MEMORY_BYTES: usize = 12 << 20;
/// A decoded page of a scan or of the log.
const PAGE_MEMORY_BYTES: usize = 2 << 20;
/// The groups that one call seals at a time.
const CONCURRENT_CALL_COUNT: usize = 16;

/// The replies of a call that has been admitted.
struct Report<R> {
    pages: BoxStream<'static, Result<R, Error>>,
    /// The caller must be allowed to make these calls.
    required_calls: Vec<Request>,
}

trait ReportRequest: HasSchema + 'static {
    type Reply: Message;

    /// Returns the memory that the call reserves, of the `free_bytes` in the caller's budget.
    fn select_memory_bytes(free_bytes: usize) -> usize;

    fn open_report(
        self,
        caller: &Caller,
        client: &Client,
        memory_bytes: usize,
    ) -> impl Future<Output = Result<Report<Self::Reply>, Error>> + Send;
}

impl ReportRequest for BalancesRequest {
    type Reply = twinlog_proto::v1::BalancesReply;

    /// The size of a group is unknown beforehand.
    fn select_memory_bytes(free_bytes: usize) -> usize {
        free_bytes.max(2 * PAGE_MEMORY_BYTES)
    }

    async fn open_report(
        self,
        caller: &Caller,
        client: &Client,
        memory_bytes: usize,
    ) -> Result<Report<Self::Reply>, Error> {
        authorize_calls(caller, &[twinlog_proto::v1::LedgersRequest::default().into()])?;
        let prefixes = client.resolve_prefixes(&self).await?;
        let create_scan = |prefix: &Bytes| ScanRequest { prefix: prefix.clone(), ..Default::default() }.into();
        let required_calls = Vec::from_iter(prefixes.iter().map(create_scan));
        authorize_calls(caller, &required_calls)?;
        let max_group_bytes = memory_bytes - PAGE_MEMORY_BYTES;
        let limits = BalanceLimits { group_count: 1, call_count: CONCURRENT_CALL_COUNT, max_group_bytes };
        Ok(Report { pages: client.open_limited_balances(Self { prefixes, ..self }, limits).await?, required_calls })
    }
}

impl ReportRequest for StatementRequest {
    type Reply = twinlog_proto::v1::StatementReply;

    fn select_memory_bytes(_free_bytes: usize) -> usize {
        STATEMENT_MEMORY_BYTES
    }

    async fn open_report(
        self,
        caller: &Caller,
        client: &Client,
        _memory_bytes: usize,
    ) -> Result<Report<Self::Reply>, Error> {
        let required_calls = vec![HistoryRequest::new(self.key.clone()).into()];
        authorize_calls(caller, &required_calls)?;
        let (connection, metadata) = (caller.get_connection_info().clone(), caller.get_backend().metadata.clone());
        let source = FilteredSource { client: client.clone(), connection, metadata };
        Ok(Report { pages: open_statement(&source, &client.get_metadata(), self).await?, required_calls })
    }
}

/// Hides the counterparties that the client of `connection` may not read, as `History` does.
struct FilteredSource {
    client: Client,
    connection: ConnectionInfo,
    metadata: Arc<MetadataCache>,
}

impl ChangeSource for FilteredSource {
    fn read_changes<'a>(
        &'a self,
        group: u32,
        key: &'a Bytes,
        times: Range<u64>,
    ) -> BoxFuture<'a, Result<AccountChanges, Error>> {
        let (connection, metadata) = (self.connection.clone(), self.metadata.clone());
        let filter_page = move |changes: Result<_, Error>| {
            let mut result =
                call_reply::Result::History(HistoryReply { changes: changes?, ..Default::default() }.into());
            ReplyFilter::default().filter_result(&connection, || metadata.get_access_metadata(), &mut result);
            Ok(HistoryReply::try_from(result)?.changes)
        };
        async move {
            let AccountChanges { opening_balance, pages } = self.client.read_changes(group, key, times).await?;
            Ok(AccountChanges { opening_balance, pages: pages.map(filter_page).boxed() })
        }
        .boxed()
    }
}

fn authorize_calls(caller: &Caller, calls: &[Request]) -> Result<(), Error> {
    let cache = &caller.get_backend().metadata;
    let metadata = cache.get_usable()?;
    check_membership(cache.get_node_id(), &metadata)?;
    calls.iter().try_for_each(|call| authorize_request(caller, &metadata, &mut call.clone()).map(drop))
}

pub(super) fn spawn_balances(stream: CallStream) {
    spawn_report::<BalancesRequest>(stream);
}

pub(super) fn spawn_statement(stream: CallStream) {
    spawn_report::<StatementRequest>(stream);
}

fn spawn_report<T: ReportRequest>(mut stream: CallStream) {
    let backend = stream.caller.get_backend();
    match backend.consumer_host.get_client(&backend.metadata) {
        Ok((client, runtime)) => drop(runtime.spawn(serve_report::<T>(stream, client))),
        Err(error) => refuse_request(&mut stream.response, error),
    }
}

async fn serve_report<T: ReportRequest>(stream: CallStream, client: Client) -> Result<(), StreamClosed> {
    let CallStream { caller, mut reader, mut response } = stream;
    let admission = async {
        let (permit, budget) = (caller.admit_long_call()?, caller.get_budget());
        let request: T = decode_request(reader.read_only_message().await?)?;
        let free_bytes = budget.get_limit_bytes(Priority::NewSubscription).saturating_sub(budget.get_used_bytes());
        let memory_bytes = T::select_memory_bytes(free_bytes);
        Ok::<_, Error>((
            request,
            memory_bytes,
            (permit, budget.reserve_bytes(Priority::NewSubscription, memory_bytes)?),
        ))
    };
    let admission = admission.await.map_err(|error| refuse_request(&mut response, error));
    let Ok((request, memory_bytes, _reservation)) = admission else { return Ok(()) };
    let mut writer = MessageWriter::start_response(&mut response, caller.get_budget().clone())?;
    let draining = caller.get_backend().shard.get_draining_token();
    let result = async {
        let report = draining.run_until_cancelled(request.open_report(&caller, &client, memory_bytes));
        let mut report = writer.run_until_closed(report).await?.ok_or_else(create_stopping_error)??;
        loop {
            let page = draining.run_until_cancelled(report.pages.next());
            let Some(page) = writer.run_until_closed(page).await?.ok_or_else(create_stopping_error)? else { break };
            authorize_calls(&caller, &report.required_calls)?;
            writer.queue_bytes(encode_message(&page?, caller.get_budget()));
            while writer.has_unsent_bytes() {
                caller.send_chunk_or_reset(&mut writer).await?;
            }
        }
        Ok::<_, StreamEnd>(())
    };
    match result.await {
        Ok(()) => writer.send_status(Ok(())),
        Err(end) => writer.end_stream(end),
    }
}
