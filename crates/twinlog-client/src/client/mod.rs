//! The public handle.

mod balances;
mod consumer;
mod group_changes;
mod ledgers;
mod past;
mod snapshot;
mod statement;
mod subscription;
mod transfers;

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use twinlog_proto::limits::MAX_MESSAGE_BYTES;

pub use self::balances::BalanceLimits;
pub use self::consumer::{Consumer, CursorCommitter};
pub use self::ledgers::Ledger;
pub use self::past::{require_balance, undo_change};
pub use self::snapshot::{GroupSnapshot, RecordFilter, Snapshot, TrialBalance};
pub use self::statement::{AccountChanges, ChangeSource, open_statement};
pub use self::subscription::Subscription;
use crate::dispatcher::Submission;
use crate::driver::{Driver, fetch_metadata, request_from_connected_nodes};
use crate::{
    AppendReply, AppendRequest, CallResult, ClientConfig, ClusterMetadata, CommitCursorReply, CommitCursorRequest,
    ConsumeRequest, DeleteCursorReply, DeleteCursorRequest, Error, ErrorCode, GetReply, GetRequest, GroupPosition,
    HistoryReply, HistoryRequest, ListCursorsReply, ListCursorsRequest, ReadReply, ReadRequest, Request, ScanReply,
    ScanRequest, SubscribeRequest, TrimReply, TrimRequest,
};

/// The memory that a pending call needs in addition to its encoded size.
const CALL_OVERHEAD_BYTES: usize = 512;

/// A client of one cluster. Clones share connections, the producer ID and the memory limit.
///
/// Its tasks run on the Tokio runtime in which it was created, and that runtime must outlive it.
/// Dropping the last clone closes the connections and fails the pending calls. Dropping the future
/// of a submitted call does not cancel that call.
#[derive(Clone)]
pub struct Client {
    owner: Arc<DriverOwner>,
    /// Has connections of its own, so that no other reply waits behind the pages of subscriptions and snapshots.
    page_client: Arc<OnceLock<Client>>,
    /// That of the settings, unless this is a view from [`Self::with_timeout`].
    timeout: Duration,
}

/// Stops the driver, whose tasks hold references to it, when the last clone is dropped.
struct DriverOwner(Arc<Driver>);

impl Drop for DriverOwner {
    fn drop(&mut self) {
        self.0.shut_down();
    }
}

impl Client {
    /// Fetches the cluster metadata from the first of `endpoints` (`HOST:PORT`) that answers.
    /// Connections to the nodes are opened at their first use. Fails if it finds that `endpoints` belong to two
    /// clusters, and neither lists most of them.
    pub async fn connect(endpoints: &[impl AsRef<str>], config: ClientConfig) -> Result<Self, Error> {
        let mut endpoints: Vec<String> = endpoints.iter().map(|endpoint| endpoint.as_ref().trim().to_owned()).collect();
        endpoints.retain(|endpoint| !endpoint.is_empty());
        if let Some(error) = endpoints.iter().find_map(|endpoint| twinlog_net::parse_address(endpoint).err()) {
            return Err(Error::invalid_argument(format!("endpoints: {error}")));
        }
        let metadata = fetch_metadata(&config.network, &endpoints, config.timeout).await?;
        Ok(Self::from_driver(Driver::start(Arc::new(metadata), endpoints, config)))
    }

    fn from_driver(driver: Arc<Driver>) -> Self {
        Self { timeout: driver.config.timeout, owner: Arc::new(DriverOwner(driver)), page_client: Arc::default() }
    }

    /// Creates a client from known metadata, without I/O.
    ///
    /// # Panics
    ///
    /// Panics outside a Tokio runtime.
    pub fn with_metadata(metadata: Arc<ClusterMetadata>, config: ClientConfig) -> Self {
        Self::from_driver(Driver::start(metadata, Vec::new(), config))
    }

    /// Like [`Self::with_metadata`], for the consumers that a node runs.
    #[doc(hidden)]
    pub fn for_node(metadata: Arc<ClusterMetadata>, config: ClientConfig) -> Self {
        let client = Self::with_metadata(metadata, config);
        client.owner.0.update_dispatcher(|dispatcher| dispatcher.is_in_node = true);
        client
    }

    /// Returns a clone whose calls have `timeout` instead of that of the settings.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns the client's settings.
    pub fn get_config(&self) -> &ClientConfig {
        &self.owner.0.config
    }

    /// Returns the newest metadata that the client has. [`ClusterMetadata::find_group`] maps a key to its group.
    pub fn get_metadata(&self) -> Arc<ClusterMetadata> {
        self.owner.0.update_dispatcher(|dispatcher| dispatcher.get_metadata())
    }

    /// Adopts `metadata` if it is newer and of the same cluster. The client also fetches newer
    /// metadata by itself, when a node reports that it has some.
    pub fn update_metadata(&self, metadata: Arc<ClusterMetadata>) {
        self.owner.0.update_dispatcher(|dispatcher| dispatcher.update_metadata(metadata));
    }

    /// Returns whether another node than `node_id` has given the last answer at `address`.
    #[doc(hidden)]
    pub fn is_address_reassigned(&self, node_id: u32, address: &str) -> bool {
        self.owner.0.lock_reassigned_addresses().get(&node_id).is_some_and(|reassigned| reassigned == address)
    }

    /// Atomically appends records to one group, and waits until they are durable. `credit_wait_ms` extends the timeout.
    pub async fn append(&self, request: AppendRequest) -> Result<AppendReply, Error> {
        self.execute_waiting_request(request.into()).await.try_into()
    }

    /// Returns the latest record of each key of one group, at one point in time. Linearizable.
    pub async fn get(&self, request: GetRequest) -> Result<GetReply, Error> {
        self.execute(request, self.timeout).await.try_into()
    }

    /// Returns records from an offset. Linearizable. `wait_ms` extends the timeout.
    pub async fn read(&self, request: ReadRequest) -> Result<ReadReply, Error> {
        self.execute_waiting_request(request.into()).await.try_into()
    }

    /// Returns one page of the latest record of every key of a group, also below the trim point.
    ///
    /// The records of all pages, applied in order, give the exact state at the last page's `end_offset`. A key comes
    /// again only if it was written during the scan. After `OFFSET_OUT_OF_RANGE` or `GENERATION_MISMATCH`, start again.
    ///
    /// ```no_run
    /// # use twinlog_client::*;
    /// # async fn run_example(client: Client) -> Result<(), Error> {
    /// let mut values = std::collections::HashMap::new();
    /// let mut request = ScanRequest { group: 7, prefix: "account/".into(), ..ScanRequest::default() };
    /// let subscription = loop {
    ///     let page = client.scan(request.clone()).await?;
    ///     for record in page.records {
    ///         if record.tombstone {
    ///             values.remove(&record.key);
    ///         } else {
    ///             values.insert(record.key, record.value);
    ///         }
    ///     }
    ///     request.cursor = page.next_cursor;
    ///     if request.cursor.is_none() {
    ///         let (from_offset, generation) = (page.end_offset, page.header.unwrap_or_default().generation);
    ///         break client.subscribe(SubscribeRequest { group: 7, from_offset, generation, ..Default::default() });
    ///     }
    /// };
    /// # Ok(()) }
    /// ```
    pub async fn scan(&self, request: ScanRequest) -> Result<ScanReply, Error> {
        self.execute(request, self.timeout).await.try_into()
    }

    /// Returns one page of the changes of a key, newest first. Its `next_cursor` selects the next page.
    pub async fn get_history(&self, request: HistoryRequest) -> Result<HistoryReply, Error> {
        self.execute(request, self.timeout).await.try_into()
    }

    /// Drops the history of a group before an offset. With TLS, this needs the role `operator`.
    pub async fn trim(&self, request: TrimRequest) -> Result<TrimReply, Error> {
        self.execute(request, self.timeout).await.try_into()
    }

    /// Creates or moves a named cursor of one group. With TLS, a holding cursor needs the role `operator`.
    pub async fn commit_cursor(&self, request: CommitCursorRequest) -> Result<CommitCursorReply, Error> {
        self.execute(request, self.timeout).await.try_into()
    }

    /// Moves the plain cursor `name` forward to `positions`. Of several positions of one group, the last one counts.
    pub fn commit_positions(
        &self,
        name: &str,
        positions: Vec<GroupPosition>,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let committer = CursorCommitter::new(self.clone(), name);
        committer.record_positions(positions);
        committer.commit_positions()
    }

    /// Returns one named cursor of a group, or all, with the group's offsets. Linearizable.
    pub async fn list_cursors(&self, request: ListCursorsRequest) -> Result<ListCursorsReply, Error> {
        self.execute(request, self.timeout).await.try_into()
    }

    /// Deletes a named cursor of one group.
    pub async fn delete_cursor(&self, request: DeleteCursorRequest) -> Result<DeleteCursorReply, Error> {
        self.execute(request, self.timeout).await.try_into()
    }

    /// Starts to fetch the metadata, which a client otherwise does only after a routing error.
    pub fn request_metadata_refresh(&self) {
        self.owner.0.request_metadata_refresh();
    }

    /// Returns the metadata after asking a node to which the client is connected for a newer version.
    pub async fn refresh_metadata(&self) -> Result<Arc<ClusterMetadata>, Error> {
        self.update_metadata(request_from_connected_nodes(&self.owner.0, &self.get_metadata()).await?.into());
        Ok(self.get_metadata())
    }

    /// Returns the offsets that a group holds: from the lowest one that is not trimmed to its next offset.
    pub async fn get_offset_range(&self, group: u32) -> Result<Range<u64>, Error> {
        // Any get reveals the end of the log, and a read there reveals its start.
        let read_at_end = async || {
            let get = self.get(GetRequest { group: Some(group), ..GetRequest::new(["\0"]) }).await?;
            let (from_offset, generation) = (get.end_offset, get.header.unwrap_or_default().generation);
            self.read(ReadRequest { group, from_offset, max_records: 1, generation, ..Default::default() }).await
        };
        match read_at_end().await {
            // Every absent key may count as lost, or a trim may overtake the read. A scan costs more, and has neither fault.
            Err(error) if matches!(error.code(), ErrorCode::DataDamaged | ErrorCode::OffsetOutOfRange) => {
                let request = ScanRequest { group, max_records: 1, allow_lost_keys: true, ..Default::default() };
                self.scan(request).await.map(|page| page.start_offset..page.end_offset)
            }
            // An access list allows only some keys. It implies format version 5, which has cursors.
            Err(error) if error.code() == ErrorCode::PermissionDenied => {
                let list = self.list_cursors(crate::ListCursorsRequest { group, ..Default::default() }).await?;
                Ok(list.start_offset..list.end_offset)
            }
            result => result.map(|read| read.start_offset..read.end_offset),
        }
    }

    /// Follows the committed records of a group from an offset, across failovers.
    pub fn subscribe(&self, request: SubscribeRequest) -> Subscription {
        let driver = &self.owner.0;
        let two_copy_offset = driver
            .update_dispatcher(|dispatcher| dispatcher.get_scanned_two_copy_offset(request.group, request.from_offset));
        Subscription::new(self.get_page_client(), request, two_copy_offset)
    }

    /// Follows the committed records of many groups, across failovers. Needs format version 5.
    pub fn consume(&self, request: ConsumeRequest) -> Result<Consumer, Error> {
        let cursor = CursorCommitter::new(self.clone(), &request.cursor);
        Consumer::new(self.get_page_client(), cursor, self.owner.0.runtime.clone(), request, None)
    }

    /// Like [`Self::consume`] for a client of [`Self::for_node`]. Fails unless the consumer can work with `max_memory_bytes`.
    #[doc(hidden)]
    pub fn consume_in_node(&self, request: ConsumeRequest, max_memory_bytes: usize) -> Result<Consumer, Error> {
        let cursor = CursorCommitter::new(self.clone(), &request.cursor);
        Consumer::new(self.clone(), cursor, self.owner.0.runtime.clone(), request, Some(max_memory_bytes))
    }

    fn get_page_client(&self) -> Self {
        let client = self.page_client.get_or_init(|| Self::from_driver(self.owner.0.start_copy()));
        client.update_metadata(self.get_metadata());
        client.with_timeout(self.timeout)
    }

    /// Executes any request with its own `timeout`. At `max_pending_bytes` it waits for capacity.
    /// The request's `no_forward` field is ignored.
    pub async fn execute(&self, request: impl Into<Request>, timeout: Duration) -> CallResult {
        self.execute_request(None, request.into(), timeout).await
    }

    /// Sends `request` once to `node_id` with `no_forward` set, and otherwise unchanged: without
    /// validation, an assigned producer ID or retries. This is how a test reaches a deposed leader.
    pub async fn execute_on_node(&self, node_id: u32, request: impl Into<Request>, timeout: Duration) -> CallResult {
        self.execute_request(Some(node_id), request.into(), timeout).await
    }

    /// Like [`Client::execute`], without a future, task or timer per call.
    ///
    /// `callback` is called exactly once. It runs on the client's runtime, or on a thread that is
    /// inside a method of the client, so it must not block. It may
    /// submit calls. At `max_pending_bytes` the call fails at once with `OVERLOADED`.
    ///
    /// ```no_run
    /// # use twinlog_client::*;
    /// # fn run_example(client: Client) {
    /// let (sender, receiver) = std::sync::mpsc::channel();
    /// for index in 0..1000 {
    ///     let request = AppendRequest::new([NewRecord::put(format!("key-{index}"), "value")]);
    ///     let sender = sender.clone();
    ///     client.submit(request, client.get_config().timeout, move |result| drop(sender.send((index, result))));
    /// }
    /// # }
    /// ```
    pub fn submit(
        &self,
        request: impl Into<Request>,
        timeout: Duration,
        callback: impl FnOnce(CallResult) + Send + 'static,
    ) {
        self.submit_or_refuse(self.create_submission(None, request.into(), timeout, callback));
    }

    /// Like [`Client::execute_on_node`], with a callback as in [`Client::submit`].
    pub fn submit_to_node(
        &self,
        node_id: u32,
        request: impl Into<Request>,
        timeout: Duration,
        callback: impl FnOnce(CallResult) + Send + 'static,
    ) {
        self.submit_or_refuse(self.create_submission(Some(node_id), request.into(), timeout, callback));
    }

    fn create_submission(
        &self,
        node_id: Option<u32>,
        request: Request,
        timeout: Duration,
        callback: impl FnOnce(CallResult) + Send + 'static,
    ) -> Submission {
        let size = (request.encoded_len() + CALL_OVERHEAD_BYTES).min(MAX_MESSAGE_BYTES) as u32;
        let reserved_bytes = size.min(self.get_config().max_pending_bytes);
        Submission { node_id, request, timeout, is_idle_timeout: false, reserved_bytes, callback: Box::new(callback) }
    }

    fn submit_or_refuse(&self, submission: Submission) {
        let driver = &self.owner.0;
        match driver.capacity.try_acquire_many(submission.reserved_bytes) {
            Ok(permit) => driver.queue_submission(submission, permit),
            Err(_) => (submission.callback)(self.create_overload_result()),
        }
    }

    async fn execute_waiting_request(&self, request: Request) -> CallResult {
        let timeout = self.timeout.saturating_add(request.get_wait_time());
        self.execute_request(None, request, timeout).await
    }

    async fn execute_request(&self, node_id: Option<u32>, request: Request, timeout: Duration) -> CallResult {
        let (sender, receiver) = oneshot::channel();
        let submission = self.create_submission(node_id, request, timeout, |result| drop(sender.send(result)));
        self.execute_submission(submission, receiver).await
    }

    /// For a call that would be repeated after its timeout. See [`Submission::is_idle_timeout`].
    async fn execute_with_idle_timeout(&self, node_id: Option<u32>, request: Request, timeout: Duration) -> CallResult {
        let (sender, receiver) = oneshot::channel();
        let submission = self.create_submission(node_id, request, timeout, |result| drop(sender.send(result)));
        self.execute_submission(Submission { is_idle_timeout: true, ..submission }, receiver).await
    }

    async fn execute_submission(
        &self,
        mut submission: Submission,
        receiver: oneshot::Receiver<CallResult>,
    ) -> CallResult {
        let (driver, timeout) = (&self.owner.0, submission.timeout);
        let permit = match driver.capacity.try_acquire_many(submission.reserved_bytes) {
            Ok(permit) => permit,
            Err(_) => {
                let start = Instant::now();
                let acquisition = driver.capacity.acquire_many(submission.reserved_bytes);
                let Ok(Ok(permit)) = tokio::time::timeout(timeout, acquisition).await else {
                    return self.create_overload_result();
                };
                submission.timeout = timeout.saturating_sub(start.elapsed());
                permit
            }
        };
        driver.submit(submission, permit);
        receiver.await.expect("every callback is called")
    }

    fn create_overload_result(&self) -> CallResult {
        let limit = self.get_config().max_pending_bytes;
        let message = format!("the client's pending calls have reached max_pending_bytes ({limit})");
        CallResult::Error(Error::not_applied(ErrorCode::Overloaded, message))
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Client").field("config", self.get_config()).finish_non_exhaustive()
    }
}
