//! Executes the commands of one Java client.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError, RwLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::sync::{CancellationToken, DropGuard};
use twinlog_client::{
    BalancesRequest, CallResult, Client, ClientConfig, ClusterMetadata, Consumer, Error, ErrorCode, Network, Outcome,
    StatementReply, StatementRequest, Subscription, TlsOptions,
};

use crate::completions::{CompletionReceiver, CompletionSender, create_channel};
use crate::messages::{
    Command, Completion, CompletionBatch, ConnectOptions, Ledger, NextRecords, Snapshot, command::Kind,
};

/// Runs the connections of all clients of this class loader. Its threads never enter the Java VM, and end with the last one.
static RUNTIME: Mutex<Weak<Runtime>> = Mutex::new(Weak::new());

fn get_or_start_runtime() -> Result<Arc<Runtime>, Error> {
    let mut current = RUNTIME.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(runtime) = current.upgrade() {
        return Ok(runtime);
    }
    let runtime = Builder::new_multi_thread().worker_threads(2).thread_name("twinlog").enable_all().build();
    let runtime = Arc::new(runtime.map_err(|error| {
        Error::not_applied(ErrorCode::Unavailable, format!("cannot start the client's runtime: {error}"))
    })?);
    *current = Arc::downgrade(&runtime);
    Ok(runtime)
}

pub struct Connection {
    /// `None` after `close`.
    executor: RwLock<Option<CommandExecutor>>,
    receiver: CompletionReceiver,
    /// The groups and their hash ranges never change, and the current metadata is behind a busy lock.
    initial_metadata: Arc<ClusterMetadata>,
    /// Only threads of Java own a connection, so none of the runtime's waits for its shutdown.
    _runtime: Arc<Runtime>,
}

impl Connection {
    pub fn open(options: ConnectOptions) -> Result<Self, Error> {
        let [ca, cert, key] = [options.tls_ca, options.tls_cert, options.tls_key].map(|path| path.map(Into::into));
        let network = Network::new(&TlsOptions { ca, cert, key });
        let defaults = ClientConfig::default();
        let config = ClientConfig {
            network: network.map_err(|error| Error::invalid_argument(error.to_string()))?,
            timeout: options.timeout_ms.map_or(defaults.timeout, Duration::from_millis),
            max_pending_bytes: options.max_pending_bytes.unwrap_or(defaults.max_pending_bytes),
            ..defaults
        };
        let runtime = get_or_start_runtime()?;
        let client = match runtime.block_on(Client::connect(&options.endpoints, config)) {
            Ok(client) => client,
            Err(error) => {
                // An orderly shutdown would wait for a name lookup beyond the timeout.
                if let Some(runtime) = Arc::into_inner(runtime) {
                    runtime.shutdown_background();
                }
                return Err(error);
            }
        };
        let initial_metadata = client.get_metadata();
        let (sender, receiver) = create_channel();
        let executor = CommandExecutor {
            client,
            runtime: runtime.handle().clone(),
            sender,
            cancellation: CancellationToken::new(),
            subscriptions: Mutex::default(),
        };
        Ok(Self { executor: RwLock::new(Some(executor)), receiver, initial_metadata, _runtime: runtime })
    }

    /// Returns false if the connection is closed. Otherwise `command` gets exactly one final completion.
    pub fn submit_command(&self, command: Command) -> bool {
        let executor = self.executor.read().unwrap_or_else(PoisonError::into_inner);
        executor.as_ref().map(|executor| executor.execute_command(command)).is_some()
    }

    /// Returns `None` once the connection is closed and every command has had its completion.
    pub fn receive_completions(&self) -> Option<CompletionBatch> {
        self.receiver.receive_batch()
    }

    pub fn get_initial_metadata(&self) -> Option<Arc<ClusterMetadata>> {
        let is_open = self.executor.read().unwrap_or_else(PoisonError::into_inner).is_some();
        is_open.then(|| self.initial_metadata.clone())
    }

    /// Ends all tasks. The drop of their last clone of the client then fails the pending calls.
    pub fn close(&self) {
        if let Some(executor) = self.executor.write().unwrap_or_else(PoisonError::into_inner).take() {
            executor.cancellation.cancel();
        }
    }
}

struct CommandExecutor {
    client: Client,
    runtime: Handle,
    sender: CompletionSender,
    cancellation: CancellationToken,
    subscriptions: Mutex<HashMap<u64, OpenSubscription>>,
}

struct OpenSubscription {
    replies: Arc<tokio::sync::Mutex<ReplySource>>,
    cancellation: CancellationToken,
    _cancellation_guard: DropGuard,
}

struct ReplySource {
    stream: RecordStream,
    /// With the number of replies before it.
    last_reply: Option<(u64, Completion)>,
}

enum RecordStream {
    Subscription(Subscription),
    Consumer(Result<Box<Consumer>, Error>),
}

impl ReplySource {
    async fn read_reply(&mut self, index: u64) -> Result<Completion, Error> {
        self.last_reply.take_if(|(last_index, _)| *last_index != index);
        if let Some((_, reply)) = &self.last_reply {
            return Ok(reply.clone());
        }
        let reply = match &mut self.stream {
            RecordStream::Subscription(subscription) => {
                subscription.clear_error();
                let page = subscription.receive_records().await.expect("a subscription ends only after an error")?;
                CallResult::Read(page).into()
            }
            RecordStream::Consumer(Ok(consumer)) => {
                Completion { pages: consumer.receive_pages().await?, ..Completion::default() }
            }
            RecordStream::Consumer(Err(error)) => return Err(error.clone()),
        };
        self.last_reply = Some((index, reply.clone()));
        Ok(reply)
    }
}

impl CommandExecutor {
    fn execute_command(&self, Command { id, timeout_ms, kind }: Command) {
        let sender = self.sender.clone();
        let timeout = timeout_ms.map_or(self.client.get_config().timeout, Duration::from_millis);
        match kind.expect("every command has a kind") {
            Kind::Call(call) => {
                let request = call.request.expect("every call has a request");
                let timeout = timeout.saturating_add(request.get_wait_time());
                self.client.submit(request, timeout, move |result| sender.send_completion(id, result.into()));
            }
            Kind::NextRecords(command) => self.request_records(id, command),
            Kind::CloseSubscription(subscription_id) => {
                self.subscriptions.lock().unwrap_or_else(PoisonError::into_inner).remove(&subscription_id);
                sender.send_completion(id, Completion::default());
            }
            Kind::ReadSnapshot(key_prefix) => {
                self.spawn_read(
                    id,
                    &self.cancellation,
                    read_snapshot(self.client.with_timeout(timeout), key_prefix, id, sender),
                );
            }
            Kind::ReadBalances(request) => {
                self.spawn_read(
                    id,
                    &self.cancellation,
                    read_balances(self.client.with_timeout(timeout), request, id, sender),
                );
            }
            Kind::ReadStatement(request) => {
                self.spawn_read(
                    id,
                    &self.cancellation,
                    read_statement(self.client.with_timeout(timeout), request, id, sender),
                );
            }
            Kind::CommitPositions(request) => {
                let commit = self.client.with_timeout(timeout).commit_positions(&request.cursor, request.positions);
                let commit = async { commit.await.map(|()| Completion::default()) };
                self.spawn_task(id, &self.cancellation, Outcome::Unknown, commit);
            }
            Kind::DeclareLedger(prefix) => {
                let client = self.client.with_timeout(timeout);
                let declaration = async move { client.declare_ledger(prefix).await.map(|()| Completion::default()) };
                self.spawn_task(id, &self.cancellation, Outcome::Unknown, declaration);
            }
            Kind::RemoveLedger(prefix) => {
                let client = self.client.with_timeout(timeout);
                let removal = async move { client.remove_ledger(prefix).await.map(|()| Completion::default()) };
                self.spawn_task(id, &self.cancellation, Outcome::Unknown, removal);
            }
            Kind::ListLedgers(_) => {
                let client = self.client.with_timeout(timeout);
                self.spawn_read(id, &self.cancellation, async move {
                    let convert = |twinlog_client::Ledger { prefix, missing_groups }| Ledger { prefix, missing_groups };
                    let ledgers = client.list_ledgers().await?.into_iter().map(convert).collect();
                    Ok(Completion { ledgers, ..Completion::default() })
                });
            }
            Kind::ListHolds(command) => {
                let client = self.client.with_timeout(timeout);
                self.spawn_read(id, &self.cancellation, async move {
                    let holds = client.list_holds(command.group, command.id_prefix).await?;
                    Ok(Completion { holds, ..Completion::default() })
                });
            }
            Kind::ListPendingCredits(group) => {
                let client = self.client.with_timeout(timeout);
                self.spawn_read(id, &self.cancellation, async move {
                    Ok(CallResult::ListCredits(client.list_pending_credits(group).await?.into()).into())
                });
            }
        }
    }

    fn request_records(&self, id: u64, command: NextRecords) {
        let mut subscriptions = self.subscriptions.lock().unwrap_or_else(PoisonError::into_inner);
        let subscription = subscriptions.entry(command.subscription_id).or_insert_with(|| {
            let stream = match command.consume_request {
                Some(request) => RecordStream::Consumer(self.client.consume(request).map(Box::new)),
                None => RecordStream::Subscription(self.client.subscribe(command.request.unwrap_or_default())),
            };
            let replies = Arc::new(ReplySource { stream, last_reply: None }.into());
            let cancellation = self.cancellation.child_token();
            OpenSubscription { replies, _cancellation_guard: cancellation.clone().drop_guard(), cancellation }
        });
        let replies = subscription.replies.clone();
        self.spawn_read(id, &subscription.cancellation, async move {
            replies.lock().await.read_reply(command.reply_count).await
        });
    }

    fn spawn_read(
        &self,
        id: u64,
        cancellation: &CancellationToken,
        read: impl Future<Output = Result<Completion, Error>> + Send + 'static,
    ) {
        self.spawn_task(id, cancellation, Outcome::NotApplied, read);
    }

    /// Completes the command `id` with the result of `task`, or after `cancellation` with an error of `cancelled_outcome`.
    fn spawn_task(
        &self,
        id: u64,
        cancellation: &CancellationToken,
        cancelled_outcome: Outcome,
        task: impl Future<Output = Result<Completion, Error>> + Send + 'static,
    ) {
        let (sender, task) = (self.sender.clone(), cancellation.clone().run_until_cancelled_owned(task));
        self.runtime.spawn(async move {
            let create_error = || Error {
                outcome: cancelled_outcome.into(),
                ..Error::not_applied(ErrorCode::Unavailable, "the client or subscription was closed")
            };
            let result = task.await.unwrap_or_else(|| Err(create_error()));
            sender.send_completion(id, result.unwrap_or_else(Completion::from));
        });
    }
}

/// Sends each page as a partial completion.
async fn read_balances(
    client: Client,
    request: BalancesRequest,
    id: u64,
    sender: CompletionSender,
) -> Result<Completion, Error> {
    let mut pages = client.open_balances(request).await?;
    while let Some(page) = pages.try_next().await? {
        sender.send_completion(id, Completion { is_partial: true, balances: Some(page), ..Completion::default() });
    }
    Ok(Completion::default())
}

/// Sends only the lines as partial completions, because a merge would not replace a closing balance by 0.
async fn read_statement(
    client: Client,
    request: StatementRequest,
    id: u64,
    sender: CompletionSender,
) -> Result<Completion, Error> {
    let (mut pages, mut statement) = (client.open_statement(request).await?, None);
    while let Some(mut page) = pages.try_next().await? {
        let part = StatementReply { lines: std::mem::take(&mut page.lines), ..StatementReply::default() };
        sender.send_completion(id, Completion { is_partial: true, statement: Some(part), ..Completion::default() });
        statement = Some(page);
    }
    Ok(Completion { statement, ..Completion::default() })
}

/// Sends each group as a partial completion, because a whole snapshot can exceed the size of a Java array.
async fn read_snapshot(
    client: Client,
    key_prefix: Bytes,
    id: u64,
    sender: CompletionSender,
) -> Result<Completion, Error> {
    let snapshot = client.read_snapshot(key_prefix).await?;
    // The sums and sizes of millions of records would delay the calls that share this thread.
    Ok(tokio::task::block_in_place(|| {
        let trial_balance = Some(snapshot.compute_trial_balance().into());
        for group in snapshot.groups {
            let part = Snapshot { groups: vec![group.into()], ..Snapshot::default() };
            sender.send_completion(id, Completion { is_partial: true, ..part.into() });
        }
        Snapshot { logical_time: snapshot.logical_time, groups: Vec::new(), trial_balance }.into()
    }))
}
