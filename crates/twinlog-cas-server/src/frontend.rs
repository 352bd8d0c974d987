//! Serves connections: checks, counts and dispatches their requests.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use prost::Message;
use tokio::{
    sync::{Semaphore, SetOnce, mpsc},
    time::timeout,
};
use tokio_util::sync::CancellationToken;
use twinlog_net::{Connection, ConnectionInfo, Permission};
use twinlog_proto::v1::{
    WitnessEmpty, WitnessOperations, WitnessReply, WitnessRequest, WitnessStatus, witness_operation,
    witness_reply::Kind as Reply, witness_request::Kind as Request,
};
use twinlog_witness::cas::{MAX_FRAME_BYTES, PROTOCOL_VERSION, receive_messages, send_messages};

use crate::{
    executor::{Executor, MAJORITY_TIMEOUT},
    faults::{ReplyClass, ReplyQueue, ReplySender},
    key_value::{MAX_REQUEST_BYTES, validate_request},
    raft::{self, LogStore, MessageBody, PeerMessage},
};

const REPLY_QUEUE_MESSAGES: usize = 4096;
/// Enough for a health check, whose refusal tells the caller that its role is wrong.
const MAX_UNAUTHORIZED_FRAME_BYTES: usize = 256;
/// The memory of the requests in progress. A request beyond it is answered as unavailable.
const REQUEST_BUDGET_BYTES: usize = 128 << 20;
/// What a request costs beyond its encoded size.
const REQUEST_OVERHEAD_BYTES: usize = 2048;
/// A process reports that it is ready while it has had contact with a majority this recently.
const READINESS_TIMEOUT: Duration = Duration::from_millis(300);
/// How long a request waits for this process's Raft member to start.
const START_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Frontend {
    index: u64,
    log_store: LogStore,
    /// Set once the Raft member runs. Until then the process must already report its log position.
    pub executor: SetOnce<Executor>,
    /// Ends the requests in progress.
    pub stopped: CancellationToken,
    reply_sender: ReplySender,
    request_budget: Arc<Semaphore>,
    read_count: AtomicU64,
    cas_count: AtomicU64,
    probe_count: AtomicU64,
}

impl Frontend {
    pub fn new(index: u64, log_store: LogStore, reply_sender: ReplySender) -> Self {
        Self {
            index,
            log_store,
            executor: SetOnce::new(),
            stopped: CancellationToken::new(),
            reply_sender,
            request_budget: Arc::new(Semaphore::new(REQUEST_BUDGET_BYTES)),
            read_count: AtomicU64::new(0),
            cas_count: AtomicU64::new(0),
            probe_count: AtomicU64::new(0),
        }
    }

    /// Serves `connection` until it ends or carries a malformed message.
    pub async fn serve_connection(self: Arc<Self>, connection: Connection) {
        let info = connection.get_info().clone();
        let (reader, writer) = tokio::io::split(connection);
        let (replies, queued_replies) = mpsc::channel(REPLY_QUEUE_MESSAGES);
        let result = tokio::select! {
            biased;
            result = receive_messages(reader, get_max_frame_bytes(&info), |request| self.handle_request(&info, &replies, request)) => result,
            result = send_messages(writer, queued_replies) => result,
        };
        if let Some(error) = result.err().filter(|error| error.kind() == std::io::ErrorKind::InvalidData) {
            tracing::warn!(%error, remote_address = %info.remote_address, "closed a connection with a malformed message");
        }
    }

    fn handle_request(self: &Arc<Self>, info: &ConnectionInfo, replies: &ReplyQueue, request: WitnessRequest) {
        let id = request.id;
        let send_reply =
            |class, kind| self.reply_sender.send_reply(class, replies, WitnessReply { id, kind: Some(kind) });
        let (class, permit, request) = match check_request(info, request) {
            Err(reason) => return send_reply(ReplyClass::Client, Reply::Refused(reason)),
            Ok(Request::Probe(_)) => return send_reply(ReplyClass::Client, self.answer_probe()),
            Ok(Request::GetStatus(_)) => return send_reply(ReplyClass::Client, Reply::Status(self.get_status())),
            Ok(Request::Ping(_)) => return send_reply(ReplyClass::Internal, Reply::Acknowledgement(WitnessEmpty {})),
            // Raft limits its own messages, and clients must not be able to crowd them out.
            Ok(request @ Request::Replicate(_)) => (ReplyClass::Internal, None, request),
            Ok(request) => {
                let (Request::Execute(operations) | Request::ExecuteAsLeader(operations)) = &request else { return };
                let class = if matches!(request, Request::Execute(_)) {
                    self.count_operations(operations)
                } else {
                    ReplyClass::Internal
                };
                let cost = (operations.encoded_len() + REQUEST_OVERHEAD_BYTES) as u32;
                let Ok(permit) = self.request_budget.clone().try_acquire_many_owned(cost) else {
                    let reason = format!("the requests in progress exceed {REQUEST_BUDGET_BYTES} bytes");
                    return send_reply(class, Reply::Unavailable(reason));
                };
                (class, Some(permit), request)
            }
        };
        let (frontend, replies) = (self.clone(), replies.clone());
        tokio::spawn(async move {
            let kind = frontend.stopped.run_until_cancelled(frontend.execute_request(request)).await;
            frontend.reply_sender.send_reply(class, &replies, WitnessReply { id, kind });
            drop(permit);
        });
    }

    async fn execute_request(&self, request: Request) -> Reply {
        let result = async {
            Ok(match request {
                Request::Execute(operations) => self.wait_for_executor().await?.execute_request(operations).await,
                Request::ExecuteAsLeader(operations) => {
                    self.wait_for_executor().await?.execute_as_leader(operations).await
                }
                Request::Replicate(message) => self.handle_peer_message(raft::decode(&message)?).await?,
                Request::Probe(_) | Request::GetStatus(_) | Request::Ping(_) => unreachable!("answered without a task"),
            })
        };
        result.await.unwrap_or_else(|error: std::io::Error| Reply::Unavailable(error.to_string()))
    }

    async fn handle_peer_message(&self, message: PeerMessage) -> std::io::Result<Reply> {
        if message.target_index != self.index {
            return Ok(Reply::Refused(format!(
                "the message is for index {}, but this process has index {}: all processes need the same addresses",
                message.target_index, self.index
            )));
        }
        let reply = match message.body {
            MessageBody::GetPosition => raft::encode(&self.log_store.get_position()),
            body => self.wait_for_executor().await?.member.handle_message(body).await,
        };
        reply.map(Reply::Replication)
    }

    async fn wait_for_executor(&self) -> std::io::Result<&Executor> {
        let executor = timeout(START_TIMEOUT, self.executor.wait()).await;
        executor.map_err(|_| std::io::Error::other("this process waits for the other processes before it starts"))
    }

    fn get_leader(&self, max_age: Duration) -> Option<u64> {
        self.executor.get()?.member.get_leader(max_age)
    }

    fn answer_probe(&self) -> Reply {
        self.probe_count.fetch_add(1, Ordering::Relaxed);
        match self.get_leader(MAJORITY_TIMEOUT) {
            Some(_) => Reply::Acknowledgement(WitnessEmpty {}),
            None => {
                Reply::Unavailable(format!("this process has had no contact with a majority for {MAJORITY_TIMEOUT:?}"))
            }
        }
    }

    fn get_status(&self) -> WitnessStatus {
        let leader = self.get_leader(READINESS_TIMEOUT);
        WitnessStatus {
            is_ready: leader.is_some(),
            is_leader: leader == Some(self.index),
            read_count: self.read_count.load(Ordering::Relaxed),
            cas_count: self.cas_count.load(Ordering::Relaxed),
            probe_count: self.probe_count.load(Ordering::Relaxed),
        }
    }

    /// Counts the register operations of a client's request, and returns the class of its reply.
    fn count_operations(&self, request: &WitnessOperations) -> ReplyClass {
        let mut class = ReplyClass::Client;
        for operation in request.operations.iter().filter(|operation| operation.is_register) {
            let is_read = operation.kind() == witness_operation::Kind::Read;
            if is_read { &self.read_count } else { &self.cas_count }.fetch_add(1, Ordering::Relaxed);
            class = ReplyClass::Register;
        }
        class
    }
}

/// A message is buffered before it is checked, so its size limit depends on the caller's role.
fn get_max_frame_bytes(info: &ConnectionInfo) -> usize {
    if info.check_permission(Permission::ReplicateWitness).is_ok() {
        MAX_FRAME_BYTES
    } else if info.check_permission(Permission::UseWitness).is_ok() {
        // The margin lets a slightly oversized request get a refusal that names the limit.
        2 * MAX_REQUEST_BYTES
    } else {
        MAX_UNAUTHORIZED_FRAME_BYTES
    }
}

/// Checks the version, the caller's permission and the limits of a request.
fn check_request(info: &ConnectionInfo, request: WitnessRequest) -> Result<Request, String> {
    if request.protocol_version != PROTOCOL_VERSION {
        return Err(format!("protocol_version is {}, expected {PROTOCOL_VERSION}", request.protocol_version));
    }
    let request = request.kind.ok_or("the request has no kind")?;
    let permission = match request {
        Request::Probe(_) | Request::GetStatus(_) | Request::Execute(_) => Permission::UseWitness,
        Request::Ping(_) | Request::ExecuteAsLeader(_) | Request::Replicate(_) => Permission::ReplicateWitness,
    };
    info.check_permission(permission).map_err(|error| error.to_string())?;
    if let Request::Execute(operations) | Request::ExecuteAsLeader(operations) = &request {
        validate_request(operations)?;
    }
    Ok(request)
}
