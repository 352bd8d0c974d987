//! Checks, counts and dispatches requests.

use std::{
    convert::Infallible,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::FutureExt;
use prometheus_client::{
    metrics::{counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use tokio::{
    sync::{Semaphore, SetOnce, watch},
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;
use twinlog_net::{ConnectionInfo, Permission, Role};
use twinlog_proto::v1::{
    WitnessLeader, WitnessOperations, WitnessQuorumRead, WitnessRelayedRead, WitnessReply, WitnessRequest,
    WitnessStatus, witness_operation, witness_reply::Kind as Reply, witness_request::Kind as Request,
};
use twinlog_witness::cas::{MAX_FRAME_BYTES, PROTOCOL_VERSION};

use crate::{
    connection::{MAX_CONTROL_FRAME_BYTES, Service},
    executor::{Executor, MAJORITY_TIMEOUT},
    faults::{ReplyClass, ReplyQueue, ReplySender, count_affected_operations},
    format::{decode_extended, encode_extended},
    key_value::{MAX_REQUEST_BYTES, is_read_only, validate_request},
    monitoring::register_read_metrics,
    peer_monitor::PeerMonitor,
    probes::confirm_probes,
    raft::Peers,
    raft_types::{LeaderId, PeerMessage},
    record_reads::{answer_reads, is_record_read},
    relayed_read::LeaderConfirmations,
    request_batcher::{BatchedRequest, RequestBatcher},
    watchdog::SuspensionReason,
};

/// The memory of the requests in progress. A request beyond it is answered as unavailable.
const REQUEST_BUDGET_BYTES: usize = 128 << 20;
/// What a request costs beyond its encoded size.
const REQUEST_OVERHEAD_BYTES: usize = 2048;
/// Enough for the most reads of a request, with the longest prefix.
const MAX_RELAY_FRAME_BYTES: usize = 256 << 10;
/// A process reports that it is ready while it has had contact with a majority this recently.
const READINESS_TIMEOUT: Duration = Duration::from_millis(300);
/// How long a request waits for this process's Raft member to start.
const START_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Frontend {
    index: u64,
    pub monitor: PeerMonitor,
    probes: RequestBatcher<()>,
    record_reads: RequestBatcher<WitnessOperations>,
    pub confirmations: Arc<LeaderConfirmations>,
    /// Set once the Raft member runs. Until then the process must already report its log position.
    pub executor: SetOnce<Arc<Executor>>,
    pub suspension_reason: watch::Sender<Option<SuspensionReason>>,
    /// Ends the requests in progress.
    pub stopped: CancellationToken,
    reply_sender: ReplySender,
    request_budget: Arc<Semaphore>,
    read_count: AtomicU64,
    cas_count: AtomicU64,
    probe_count: AtomicU64,
    record_read_count: AtomicU64,
}

impl Frontend {
    pub fn new(index: u64, monitor: PeerMonitor, reply_sender: ReplySender) -> Self {
        Self {
            index,
            monitor,
            probes: RequestBatcher::new(Duration::ZERO),
            record_reads: RequestBatcher::new(Duration::ZERO),
            confirmations: Arc::default(),
            executor: SetOnce::new(),
            suspension_reason: watch::Sender::default(),
            stopped: CancellationToken::new(),
            reply_sender,
            request_budget: Arc::new(Semaphore::new(REQUEST_BUDGET_BYTES)),
            read_count: AtomicU64::new(0),
            cas_count: AtomicU64::new(0),
            probe_count: AtomicU64::new(0),
            record_read_count: AtomicU64::new(0),
        }
    }

    async fn execute_request(&self, request: Request) -> Reply {
        let result = async {
            Ok(match request {
                Request::Execute(operations) => {
                    self.explain_missing_leader(self.wait_for_executor().await?.execute_request(operations).await)
                }
                Request::ExecuteAsLeader(operations) => {
                    self.wait_for_executor().await?.execute_as_leader(operations).await
                }
                Request::Replicate(message) => self.handle_peer_message(&message).await?,
                Request::RelayedRead(read) => self.answer_relayed_read(read).await,
                Request::Probe(_)
                | Request::GetStatus(_)
                | Request::GetRelayStatus(_)
                | Request::Ping(_)
                | Request::QuorumRead(_) => unreachable!("answered without a task"),
            })
        };
        result.await.unwrap_or_else(|error: io::Error| Reply::Unavailable(error.to_string()))
    }

    fn explain_missing_leader(&self, reply: Reply) -> Reply {
        if matches!(reply, Reply::NotLeader(_)) { Reply::Unavailable(self.describe_unavailability()) } else { reply }
    }

    fn answer_quorum_read(&self, read: WitnessQuorumRead) -> Reply {
        let sender_check = self.monitor.check_sender(read.sender_index, read.sender_boot_id);
        match (self.executor.get(), sender_check) {
            (Some(executor), Ok(())) => executor.answer_quorum_read(read),
            _ => Reply::NotLeader(Default::default()),
        }
    }

    /// A request without operations asks for the vote of a follower, so that no process can count twice.
    async fn answer_relayed_read(&self, WitnessRelayedRead { leader, operations }: WitnessRelayedRead) -> Reply {
        let leader = leader.unwrap_or_default();
        let Some(operations) = operations else {
            return self.answer_quorum_read(WitnessQuorumRead {
                sender_index: leader.index,
                sender_boot_id: leader.boot_id,
                term: leader.term,
                leader_index: leader.index,
                operations: None,
            });
        };
        let reply = match self.executor.get().filter(|_| self.find_own_leadership() == Some(leader)) {
            Some(executor) => {
                self.record_read_count.fetch_add(1, Ordering::Relaxed);
                self.confirmations
                    .read_for_relay(executor, LeaderId { term: leader.term, node_id: self.index }, operations)
                    .await
            }
            None => None,
        };
        reply.unwrap_or(Reply::NotLeader(Default::default()))
    }

    fn find_own_leadership(&self) -> Option<WitnessLeader> {
        let executor = self.executor.get().filter(|_| self.can_batch_reads())?;
        let leader_id = executor.member.get_voted_leader().filter(|leader_id| leader_id.node_id == self.index)?;
        Some(WitnessLeader { term: leader_id.term, index: self.index, boot_id: executor.peers.get_boot_id() })
    }

    /// The injected rate limit is a queue of single requests at the leader, so it turns the batches off, and its
    /// delay is no service time.
    fn can_batch_reads(&self) -> bool {
        self.executor.get().is_some_and(|executor| !executor.rate_limiter.is_active())
    }

    /// Answers the reads of node records, for ever.
    pub async fn answer_record_reads(self: Arc<Self>) -> io::Result<Infallible> {
        let answer_batch = |reads| {
            let frontend = self.clone();
            async move {
                let read_keys = async |request| {
                    frontend.explain_missing_leader(frontend.executor.wait().await.execute_shared_read(request).await)
                };
                answer_reads(reads, &frontend.reply_sender, read_keys).await;
            }
        };
        self.record_reads.answer_batches(answer_batch).await
    }

    async fn handle_peer_message(&self, bytes: &[u8]) -> io::Result<Reply> {
        let (message, sender_boot_id): (PeerMessage, _) = decode_extended(bytes)?;
        if message.target_index != self.index {
            return Ok(Reply::Refused(format!(
                "the message is for index {}, but this process has index {}: all processes need the same addresses",
                message.target_index, self.index
            )));
        }
        let Some(sender_index) = message.body.get_sender_index() else {
            let (position, details) = self.monitor.create_report(sender_boot_id).await?;
            // In this order, the mask covers the start of each process that `details` names.
            return encode_extended(&(position, details), &self.monitor.get_report_extension()).map(Reply::Replication);
        };
        let executor = self.wait_for_executor().await?;
        self.monitor.check_sender(sender_index, sender_boot_id).map_err(io::Error::other)?;
        executor.member.handle_message(message.body).await.map(Reply::Replication)
    }

    async fn wait_for_executor(&self) -> io::Result<&Arc<Executor>> {
        let executor = timeout(START_TIMEOUT, self.executor.wait()).await;
        executor.map_err(|_| io::Error::other(self.describe_unavailability()))
    }

    fn get_leader(&self, max_age: Duration) -> Option<u64> {
        self.executor.get()?.member.get_leader(max_age)
    }

    fn admit_probe(&self) -> Result<(), String> {
        self.probe_count.fetch_add(1, Ordering::Relaxed);
        if self.get_leader(MAJORITY_TIMEOUT).is_none() {
            return Err(self.describe_unavailability());
        }
        Ok(())
    }

    /// Answers the accepted probes, for ever.
    pub async fn answer_probes(self: Arc<Self>, peers: Peers) -> io::Result<Infallible> {
        let answer_batch = |probes: Vec<BatchedRequest<()>>| {
            let (frontend, peers) = (self.clone(), peers.clone());
            async move {
                let reply = confirm_probes(&peers, frontend.index).await;
                probes.iter().for_each(|probe| probe.send_reply(&frontend.reply_sender, reply.clone()));
            }
        };
        self.probes.answer_batches(answer_batch).await
    }

    /// Returns why this process cannot serve, even if it is in contact with a majority.
    fn find_partial_failure(&self) -> Option<String> {
        let suspension_reason = self.suspension_reason.borrow().map(|reason| reason.to_string());
        let problem = suspension_reason.or_else(|| self.executor.get()?.find_forwarding_problem())?;
        Some(format!("process {} {problem}", self.index))
    }

    /// Says why this process is not ready, and what an operator can do about it.
    fn describe_unavailability(&self) -> String {
        if let Some(blocked_reason) = self.monitor.find_blocked_reason() {
            return blocked_reason.to_string();
        }
        let index = self.index;
        let mut causes = vec![match self.executor.get().map(|executor| executor.member.find_missing_log_id()) {
            None => format!("process {index} is starting"),
            Some(None) => {
                self.find_partial_failure().unwrap_or_else(|| format!("process {index} has no contact with a majority"))
            }
            Some(Some(log_id)) => format!(
                "process {index} waits for a leader that has the log up to entry {}. If no process has it, the store is lost{}",
                log_id.index,
                self.monitor.find_waiting_state_id().map_or_else(String::new, |state_id| format!(
                    ", unless two directories were neither emptied nor restored. If that of process {index} is one of \
                     them, restart it with --trust-directory {state_id} once all three processes answer"
                ))
            ),
        }];
        causes.extend(self.monitor.list_absent_peers());
        causes.extend(self.monitor.list_slow_peers());
        causes.join("; ")
    }

    /// Counts the register operations of a client's request, and returns the class of its reply.
    fn count_operations(&self, request: &WitnessOperations) -> ReplyClass {
        for operation in request.operations.iter().filter(|operation| operation.is_register) {
            let is_read = operation.kind() == witness_operation::Kind::Read;
            if is_read { &self.read_count } else { &self.cas_count }.fetch_add(1, Ordering::Relaxed);
        }
        if count_affected_operations(request) > 0 { ReplyClass::Register } else { ReplyClass::Client }
    }
}

impl Service for Frontend {
    fn handle_request(self: &Arc<Self>, info: &ConnectionInfo, replies: &ReplyQueue, request: WitnessRequest) {
        let id = request.id;
        let send_reply =
            |class, kind| self.reply_sender.send_reply(class, replies, WitnessReply { id, kind: Some(kind) });
        let (class, permit, request) = match check_request(info, request) {
            Err(reason) => return send_reply(ReplyClass::Client, Reply::Refused(reason)),
            Ok(Request::Probe(_)) => {
                let queue_probe = |()| self.probes.add_request((id, ReplyClass::Client, replies), 1, ());
                if let Err(reason) = self.admit_probe().and_then(queue_probe) {
                    send_reply(ReplyClass::Client, Reply::Unavailable(reason));
                }
                return;
            }
            Ok(Request::Execute(read)) if is_record_read(&read) && self.can_batch_reads() => {
                self.record_read_count.fetch_add(1, Ordering::Relaxed);
                let class = self.count_operations(&read);
                if let Err(reason) = self.record_reads.add_request((id, class, replies), read.operations.len(), read) {
                    send_reply(class, Reply::Unavailable(reason));
                }
                return;
            }
            Ok(Request::QuorumRead(read)) => return send_reply(ReplyClass::Internal, self.answer_quorum_read(read)),
            Ok(Request::GetRelayStatus(_)) => {
                let reason =
                    "this is a process of the CAS service: list it in witness.endpoints, not in witness.relays";
                return send_reply(ReplyClass::Client, Reply::Refused(reason.into()));
            }
            Ok(Request::GetStatus(_)) => return send_reply(ReplyClass::Client, Reply::Status(self.get_status())),
            Ok(Request::Ping(_)) => {
                return send_reply(ReplyClass::Internal, Reply::Acknowledgement(Default::default()));
            }
            // Raft limits its own messages, and clients must not be able to crowd them out.
            Ok(request @ Request::Replicate(_)) => (ReplyClass::Internal, None, request),
            Ok(request) => {
                let class = match &request {
                    Request::Execute(operations)
                    | Request::RelayedRead(WitnessRelayedRead { operations: Some(operations), .. }) => {
                        self.count_operations(operations)
                    }
                    Request::RelayedRead(_) => ReplyClass::Client,
                    _ => ReplyClass::Internal,
                };
                let cost = (request.encoded_len() + REQUEST_OVERHEAD_BYTES) as u32;
                let Ok(permit) = self.request_budget.clone().try_acquire_many_owned(cost) else {
                    let reason = format!("the requests in progress exceed {REQUEST_BUDGET_BYTES} bytes");
                    return send_reply(class, Reply::Unavailable(reason));
                };
                (class, Some(permit), request)
            }
        };
        let (frontend, replies, arrival_time) = (self.clone(), replies.clone(), Instant::now());
        let is_execution = permit.is_some();
        let mut task = Box::pin(async move {
            let mut kind = frontend.stopped.run_until_cancelled(frontend.execute_request(request)).await;
            if let (Some(Reply::Outcomes(reply)), true) = (&mut kind, frontend.can_batch_reads()) {
                reply.service_time_us = Some(arrival_time.elapsed().as_micros() as u32);
            }
            frontend.reply_sender.send_reply(class, &replies, WitnessReply { id, kind });
            drop(permit);
        });
        // The first poll queues the operations, so those of one connection keep their order, which tasks would not.
        if !is_execution || tokio::task::unconstrained(&mut task).now_or_never().is_none() {
            tokio::spawn(task);
        }
    }

    fn get_max_frame_bytes(info: &ConnectionInfo) -> usize {
        if info.check_permission(Permission::ReplicateWitness).is_ok() {
            MAX_FRAME_BYTES
        } else if info.check_permission(Permission::UseWitness).is_ok() {
            // The margin lets a slightly oversized request get a refusal that names the limit.
            2 * MAX_REQUEST_BYTES
        } else if info.role == Some(Role::Relay) {
            MAX_RELAY_FRAME_BYTES
        } else {
            MAX_CONTROL_FRAME_BYTES
        }
    }

    fn get_status(&self) -> WitnessStatus {
        let leader = self.get_leader(READINESS_TIMEOUT);
        let has_log = self.executor.get().is_some_and(|executor| executor.member.find_missing_log_id().is_none());
        let is_ready =
            leader.is_some() && has_log && self.monitor.has_service_id() && self.find_partial_failure().is_none();
        WitnessStatus {
            is_ready,
            problem: if is_ready { String::new() } else { self.describe_unavailability() },
            is_leader: leader == Some(self.index),
            read_count: self.read_count.load(Ordering::Relaxed),
            cas_count: self.cas_count.load(Ordering::Relaxed),
            probe_count: self.probe_count.load(Ordering::Relaxed),
            process_index: Some(self.index),
            leader: self.find_own_leadership().filter(|_| leader == Some(self.index)),
        }
    }

    fn collect_metrics(&self) -> Registry {
        let status = self.get_status();
        let absent_count = self.monitor.list_absent_peers().len() as i64;
        let mut registry = Registry::with_prefix("twinlog_cas");
        for (name, help, value) in [
            ("ready", "1 while the process has caught up and is in contact with a majority", status.is_ready.into()),
            ("leader", "1 while the process leads", status.is_leader.into()),
            ("absent_peers", "Other processes that do not answer or are not admitted", absent_count),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        for (name, help, value) in [
            ("reads", "Register reads that clients have sent to this process", status.read_count),
            ("writes", "Register writes that clients have sent to this process", status.cas_count),
            ("probes", "Probes that clients have sent to this process", status.probe_count),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        let read_count = self.record_read_count.load(Ordering::Relaxed);
        register_read_metrics(&mut registry, read_count, self.record_reads.get_batch_count());
        registry
    }
}

/// Checks the version, the caller's permission and the limits of a request.
pub fn check_request(info: &ConnectionInfo, request: WitnessRequest) -> Result<Request, String> {
    if request.protocol_version != PROTOCOL_VERSION {
        return Err(format!("protocol_version is {}, expected {PROTOCOL_VERSION}", request.protocol_version));
    }
    let request = request.kind.ok_or("the request has no kind")?;
    let is_relay = info.role == Some(Role::Relay);
    let permission = match &request {
        Request::Probe(_) | Request::GetStatus(_) | Request::RelayedRead(_) if is_relay => None,
        Request::Execute(operations) if is_relay && is_record_read(operations) => None,
        Request::Probe(_)
        | Request::GetStatus(_)
        | Request::GetRelayStatus(_)
        | Request::Execute(_)
        | Request::RelayedRead(_) => Some(Permission::UseWitness),
        Request::Ping(_) | Request::ExecuteAsLeader(_) | Request::Replicate(_) | Request::QuorumRead(_) => {
            Some(Permission::ReplicateWitness)
        }
    };
    permission.map_or(Ok(()), |permission| info.check_permission(permission)).map_err(|error| error.to_string())?;
    if let Request::QuorumRead(WitnessQuorumRead { operations: Some(operations), .. }) = &request {
        validate_request(operations)?;
        if !is_read_only(operations) {
            return Err("a quorum_read contains a write".into());
        }
    }
    if let Request::RelayedRead(WitnessRelayedRead { operations: Some(operations), .. }) = &request {
        validate_request(operations)?;
        if !is_record_read(operations) {
            return Err("a relayed_read may only read node records and identities".into());
        }
    }
    if let Request::Execute(operations) | Request::ExecuteAsLeader(operations) = &request {
        validate_request(operations)?;
        let count_writes = || {
            operations
                .operations
                .iter()
                .filter(|operation| !matches!(operation.kind(), twinlog_proto::v1::witness_operation::Kind::Read))
                .count()
        };
        if info.role == Some(Role::Operator) && count_writes() > 0 {
            info.log_admin_action(&format!("write {} keys of the witness", count_writes()));
        }
    }
    Ok(request)
}
