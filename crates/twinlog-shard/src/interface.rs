//! The inputs and outputs of a [`Shard`](crate::Shard).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use twinlog_consensus::{
    BootId, CounterCallId, InactiveReason, MonotonicTime, NodeId, RecordReading, RecordRequest, StorageId,
};
use twinlog_proto::v1 as api;
use twinlog_storage::{Job, JobResult};
use twinlog_witness_scheduler::{BatchResult, ProbeId, RegisterBatch, TakeoverReading, TakeoverRequest};

/// The largest peer frame. A driver closes a connection that announces a larger one.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub monotonic: MonotonicTime,
    /// Used for retention, producer expiry and status only. No safety rule depends on it.
    pub unix_ms: u64,
}

/// Identifies the receiver of replies, such as one `Batch` stream. Chosen by the driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// Identifies one established peer connection. Chosen by the driver, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Each node pair has one connection per kind, so that bulk data never delays a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ConnectionKind {
    Replication,
    Bulk,
}

/// An event that the driver reports to the shard.
pub enum Input {
    /// Each call gets exactly one reply, at most one heartbeat interval after its timeout.
    Calls {
        client_id: ClientId,
        calls: Vec<api::Call>,
    },
    /// A connection completed its handshake. It replaces any earlier one of that node and kind.
    LinkEstablished {
        link_id: LinkId,
        node_id: NodeId,
        kind: ConnectionKind,
        storage_id: StorageId,
        boot_id: BootId,
    },
    /// A connection ended. Ignored if `link_id` was replaced or closed by the shard.
    LinkClosed {
        link_id: LinkId,
    },
    /// A connection attempt was refused, so the node's process is not running. The driver redials
    /// at once after a connection ends, which makes a crash visible without a timeout.
    ConnectionRefused {
        node_id: NodeId,
    },
    /// One frame, without its length prefix.
    Frame {
        link_id: LinkId,
        frame: Bytes,
    },
    /// More bytes have arrived of a frame that has been incomplete for long.
    PartialFrame {
        link_id: LinkId,
    },
    StorageJobCompleted(JobResult),
    /// The time that the oldest file operation of any job has taken so far. It holds until the next such input.
    DiskStall(Duration),
    /// `reading` is `None` if the record could not be read.
    RegisterBatchCompleted {
        result: BatchResult,
        call_id: CounterCallId,
        reading: Option<RecordReading>,
    },
    /// `reading` is `None` if the call has failed.
    RecordCallCompleted {
        call_id: CounterCallId,
        reading: Option<RecordReading>,
    },
    /// `reading` is `None` if the call has failed.
    TakeoverCallCompleted {
        sent_at: MonotonicTime,
        reading: Option<TakeoverReading>,
    },
    /// A client has answered a ping of [`Output::PingClients`].
    ClientAnswered {
        has_appended: bool,
    },
    ProbeAnswered {
        probe_id: ProbeId,
    },
    ProbeFailed {
        probe_id: ProbeId,
    },
    /// Newer metadata, which the driver has cached durably.
    Metadata(Arc<api::ClusterMetadata>),
    /// What the polls of the witness have shown so far.
    MetadataPolled(MetadataPollStatus),
    /// The wall clock of the witness shows at most `unix_ms` now.
    WitnessTime {
        unix_ms: u64,
    },
    /// The witness has answered, but has not told its time.
    WitnessTimeMissing,
    /// Answered by one [`Output::AdminReply`].
    Admin {
        request_id: u64,
        request: AdminRequest,
    },
    /// Begins a graceful stop (R15), which ends with [`Output::ShutdownCompleted`] within a bounded time.
    BeginShutdown,
}

/// An action that the driver performs for the shard.
pub enum Output {
    Replies {
        client_id: ClientId,
        replies: Vec<api::CallReply>,
    },
    ReadReply {
        client_id: ClientId,
        call_id: u64,
        reply: Box<crate::UnbuiltReadReply>,
    },
    /// The driver may start to dial and accept peers. An outdated directory can have a matching restart marker, and its
    /// replicas would vote until the node's record shows that.
    OpenLinks,
    /// The driver answers no peer until the next [`Self::OpenLinks`], so that another process of this node gets the links.
    RefuseLinks,
    /// Why the node can serve no call from now on, or `None` if it can again.
    SetUnreadyReason(Option<UnreadyReason>),
    /// The driver keeps connections of both kinds to these nodes, and accepts them from any node.
    SetPeers(Vec<NodeId>),
    /// The shard bounds the bytes in flight. The driver drops a frame whose link has ended.
    SendFrame {
        link_id: LinkId,
        frame: Bytes,
    },
    /// Closes a silent or misbehaving connection. The driver then dials a new one.
    CloseLink {
        link_id: LinkId,
    },
    /// The shard of `node_id` gets `message` as a `deliver` call, unless the driver drops it. It is never repeated.
    SendChannelMessage {
        node_id: NodeId,
        message: OutgoingMessage,
    },
    StorageJob(Job),
    /// The driver reads the record that `call_id` names in the same request (R17).
    RegisterBatch {
        batch: RegisterBatch,
        call_id: CounterCallId,
    },
    RecordCall {
        call_id: CounterCallId,
        request: RecordRequest,
    },
    /// A call on the key that names the rack which takes over in a cut. The reply repeats `sent_at`.
    TakeoverCall {
        sent_at: MonotonicTime,
        request: TakeoverRequest,
    },
    /// The driver pings each client that has just sent a call. One that waits for its reply sends nothing else.
    PingClients,
    Probe(ProbeId),
    /// The driver continues the time with a clock that runs until the next reboot, and passes the result as
    /// [`crate::ShardSetup::saved_time`] to the node's next process.
    SaveTime(SavedTime),
    /// There may be newer metadata, so the driver fetches it now.
    RefreshMetadata,
    /// The driver tries to raise the generations of these groups in the stored metadata (R12).
    RecordGenerations(BTreeMap<u32, u64>),
    AdminReply {
        request_id: u64,
        reply: Result<AdminReply, api::Error>,
    },
    ShutdownCompleted,
    /// The node cannot continue, for example after a failed flush. The driver exits with this message.
    Fatal(String),
}

/// A call of the `Admin` service that the shard answers.
#[derive(Clone, Debug)]
pub enum AdminRequest {
    /// The reply's `info` is left to the driver.
    GetNodeStatus(api::GetNodeStatusRequest),
    ReadReplica(api::ReadRequest),
    VerifyReplica(api::VerifyReplicaRequest),
    RetireReplica(api::RetireReplicaRequest),
    RecoverReplica(api::RecoverReplicaRequest),
    TakeOverFromTail(api::TakeOverFromTailRequest),
    DeleteArchives(api::DeleteArchivesRequest),
}

/// The result of an [`AdminRequest`].
#[derive(Clone, Debug)]
pub enum AdminReply {
    NodeStatus(Box<api::NodeStatus>),
    Read(api::ReadReply),
    ReplicaStatus(Box<api::ReplicaStatus>),
    ArchivesDeleted,
}

/// What the driver's polls of the store have shown, beyond the metadata that it has adopted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MetadataPollStatus {
    /// The start of the latest successful poll, and the retention policy that the store has held after that time.
    pub stored_policy: Option<(MonotonicTime, api::RetentionPolicy)>,
    /// The generations of newer metadata that the driver could not cache, as on a full disk.
    pub unsaved_generations: BTreeMap<u32, u64>,
}

/// Why no replica of a node can serve a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnreadyReason {
    #[error("{0}")]
    Inactive(InactiveReason),
    #[error("the node reaches neither a peer nor the witness store")]
    CutOff,
    #[error("the node reaches no peer, and the witness store is lost")]
    StoreLost,
    #[error("the node reaches no peer in the other rack, which leads all its groups")]
    TakenOver,
}

/// What a process knows about the time, for the next process of the same boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SavedTime {
    /// It is a confirmed time, or continues one.
    pub unix_ms: u64,
    /// By how much the slowest clock that may have logged a time mark is behind `unix_ms`.
    pub lag_ms: u64,
    /// At least this long before `unix_ms`, a process of this boot had a confirmed time.
    pub tracked_ms: u64,
}

/// The content of [`Output::SendChannelMessage`].
#[derive(Debug)]
pub struct OutgoingMessage {
    pub bytes: Bytes,
    /// If set, the driver does not check the route of the message, which may wait this long for another on that route.
    pub max_delay: Option<Duration>,
}
