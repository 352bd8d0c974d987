//! Runs a [`ConsumerState`] on a client, and commits its cursor.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use prost::Message;
use tokio::runtime::Handle;
use tokio::task::{JoinError, JoinSet};
use twinlog_proto::limits::MAX_REPLY_BYTES;

use crate::consumer::{CallId, ConsumerCall, ConsumerState};
use crate::{CallResult, Client, CommitCursorRequest, ConsumeRequest, Error, ErrorCode, GroupPosition, ReadReply};

const MAX_CONCURRENT_READS: usize = 16;
/// A node charges the memory of these reads to the budget of one stream.
const MAX_CONCURRENT_READS_IN_NODE: usize = 4;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The committed records of a set of groups. Those of one group come in offset order, without gaps or repeats.
///
/// It requests records only as far as it is polled. It waits through any outage, and an unavailable group does not stop
/// the others. It ends with a permanent error, such as `OFFSET_OUT_OF_RANGE` or `GENERATION_MISMATCH`.
///
/// ```no_run
/// # use twinlog_client::*;
/// # async fn run_example(client: Client) -> Result<(), Error> {
/// let mut consumer = client.consume(ConsumeRequest { cursor: "billing".into(), ..ConsumeRequest::default() })?;
/// let committer = CursorCommitter::new(client, "billing");
/// // A separate task also commits while no page arrives, and an unavailable group does not delay the pages.
/// let periodic_committer = committer.clone();
/// tokio::spawn(async move {
///     loop {
///         tokio::time::sleep(std::time::Duration::from_secs(1)).await;
///         if let Err(error) = periodic_committer.commit_positions().await {
///             eprintln!("cannot commit the cursor yet: {error}");
///         }
///     }
/// });
/// loop {
///     for page in consumer.receive_pages().await? {
///         println!("group {}: {} records", page.get_next_position().group, page.records.len());
///         committer.record_positions([page.get_next_position()]);
///     }
/// }
/// # }
/// ```
pub struct Consumer {
    client: Client,
    runtime: Handle,
    state: ConsumerState,
    start_time: Instant,
    /// With the time at which each result has arrived.
    calls: JoinSet<(CallId, CallResult, Instant)>,
    error: Option<Error>,
    has_returned_error: bool,
    cursor: CursorCommitter,
    next_warning_time: Instant,
}

impl Consumer {
    pub(super) fn new(
        client: Client,
        cursor: CursorCommitter,
        runtime: Handle,
        request: ConsumeRequest,
        node_memory_bytes: Option<usize>,
    ) -> Result<Self, Error> {
        let read_count = if node_memory_bytes.is_some() { MAX_CONCURRENT_READS_IN_NODE } else { MAX_CONCURRENT_READS };
        let mut state = ConsumerState::new(request, &client.get_metadata(), read_count, rand::random())?;
        node_memory_bytes.map_or(Ok(()), |max_bytes| state.limit_memory(max_bytes))?;
        let mut consumer = Self {
            client,
            runtime,
            state,
            start_time: Instant::now(),
            calls: JoinSet::new(),
            error: None,
            has_returned_error: false,
            cursor,
            next_warning_time: Instant::now(),
        };
        consumer.start_calls();
        Ok(consumer)
    }

    /// Waits for the next pages, each of which ends with a whole append. Every group gets a first page, even without
    /// records. If this future is dropped, the next call continues without a gap.
    pub async fn receive_pages(&mut self) -> Result<Vec<ReadReply>, Error> {
        while self.state.get_pages_mut().is_empty() {
            self.has_returned_error = self.error.is_some();
            self.error.clone().map_or(Ok(()), Err)?;
            self.start_calls();
            let result = self.calls.join_next().await.expect("every group has a call or a feed");
            self.handle_result(result);
            while let Some(result) = self.calls.try_join_next() {
                self.handle_result(result);
            }
            self.warn_of_stall();
        }
        self.start_calls();
        // The pages must fit into one gRPC message.
        let (queue, mut byte_count) = (self.state.get_pages_mut(), 0);
        let fits_reply = |page: &&ReadReply| {
            byte_count += page.encoded_len();
            byte_count <= MAX_REPLY_BYTES
        };
        let page_count = queue.iter().take_while(fits_reply).count().max(1);
        let pages: Vec<_> = queue.drain(..page_count).collect();
        self.cursor.record_positions(pages.iter().map(ReadReply::get_next_position));
        Ok(pages)
    }

    /// Moves the request's `cursor` past every page that was returned before this call. See [`CursorCommitter::commit_positions`].
    pub fn commit_cursor(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        self.cursor.commit_positions()
    }

    /// Makes a consumer that has ended with an error continue after the pages that it has returned. A group without a
    /// page yet starts at its current cursor.
    pub fn clear_error(&mut self) {
        // An error follows the pages that were queued before it.
        if std::mem::take(&mut self.has_returned_error) {
            self.error = None;
            self.state.restart_calls();
        }
    }

    /// Returns the number of groups that the consumer follows.
    pub fn get_group_count(&self) -> usize {
        self.state.get_group_count()
    }

    /// Returns the groups whose leader has not answered for a second, with the cause.
    pub fn get_stalled_groups(&self) -> &BTreeMap<u32, Error> {
        self.state.get_failures()
    }

    /// Returns about how much memory the consumer takes while it is behind.
    pub fn estimate_memory_bytes(&self) -> usize {
        self.state.estimate_memory_bytes()
    }

    fn start_calls(&mut self) {
        if self.error.is_some() {
            return;
        }
        for ConsumerCall { id, node_id, request, delay, timeout } in self.state.take_calls() {
            let client = self.client.clone();
            let call = async move {
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                (id, Box::pin(client.execute_with_idle_timeout(node_id, request, timeout)).await, Instant::now())
            };
            self.calls.spawn_on(call, &self.runtime);
        }
    }

    fn handle_result(&mut self, result: Result<(CallId, CallResult, Instant), JoinError>) {
        let result = result.map_err(|error| Error::not_applied(ErrorCode::Unavailable, error.to_string()));
        let result = result.and_then(|(id, result, arrival_time)| {
            self.state.set_result_age(arrival_time - self.start_time);
            self.state.handle_result(id, result)
        });
        if let Err(error) = result {
            (self.error, self.calls) = (Some(error), JoinSet::new());
        }
    }

    fn warn_of_stall(&mut self) {
        let failures = self.state.get_failures();
        if let Some((group, error)) = failures.first_key_value()
            && Instant::now() >= self.next_warning_time
        {
            self.next_warning_time = Instant::now() + WARNING_INTERVAL;
            tracing::warn!(group_count = failures.len(), group, %error, "a consumer is waiting for groups");
        }
    }
}

/// Collects the positions that a program has processed, and commits them to a plain cursor. Clones share them.
///
/// A program that processes pages later than it receives them uses its own, instead of [`Consumer::commit_cursor`].
#[derive(Clone)]
pub struct CursorCommitter {
    client: Client,
    name: Arc<str>,
    uncommitted_positions: Arc<Mutex<HashMap<u32, GroupPosition>>>,
}

impl CursorCommitter {
    /// Creates a committer for the cursor `name`.
    pub fn new(client: Client, name: &str) -> Self {
        Self { client, name: name.into(), uncommitted_positions: Arc::default() }
    }

    /// Records that the records before `positions` are processed.
    pub fn record_positions(&self, positions: impl IntoIterator<Item = GroupPosition>) {
        if !self.name.is_empty() {
            self.lock_positions().extend(positions.into_iter().map(|position| (position.group, position)));
        }
    }

    /// Commits the positions that were recorded before this call: one write in each group that has advanced. The future
    /// can run while the program receives further pages. After an error, the next call repeats the writes that have failed.
    /// See [`Client::change_groups`] for the timeout and the outcome of an error.
    pub fn commit_positions(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        let (committer, positions) = (self.clone(), Vec::from_iter(self.lock_positions().values().copied()));
        async move {
            if committer.name.is_empty() {
                return Err(Error::invalid_argument("the cursor's name is empty"));
            }
            let commit = |client, position| committer.commit_position(client, position);
            committer.client.change_groups(positions, commit).await.map(drop)
        }
    }

    async fn commit_position(&self, client: Client, position: GroupPosition) -> Result<(), Error> {
        let (GroupPosition { group, offset, generation }, name) = (position, self.name.to_string());
        client.commit_cursor(CommitCursorRequest { group, name, offset, generation, ..Default::default() }).await?;
        let mut positions = self.lock_positions();
        if positions.get(&group) == Some(&position) {
            positions.remove(&group);
        }
        Ok(())
    }

    fn lock_positions(&self) -> MutexGuard<'_, HashMap<u32, GroupPosition>> {
        self.uncommitted_positions.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
