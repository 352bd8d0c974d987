//! The events of a simulation, in order of time.

use std::{collections::BTreeMap, time::Duration};

use twinlog_proto::v1::call_reply::Result as CallResult;
use twinlog_shard::{ConnectionKind, Input};
use twinlog_storage::Job;

use crate::{FaultId, checker::OperationId, link::ConnectionId, relay::RelayEvent, store::StoreRequest};

/// Identifies one run of a node's process. Events for an earlier run are dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProcessKey {
    pub node_id: u32,
    pub start_count: u32,
}

/// An index into the streams of the library clients.
pub(crate) type StreamId = usize;

/// An event of the driver around a dispatcher.
pub(crate) enum LibraryEvent {
    FireTimers { client: usize },
    RefreshMetadata { client: usize },
    Connect(StreamId),
    CheckKeepalive(StreamId),
    DeliverPong(StreamId),
    DeliverBatch(StreamId),
    DeliverReply(StreamId),
    CheckCompletion(OperationId),
}

pub(crate) enum Event {
    StartProcess {
        node_id: u32,
    },
    KillProcess(ProcessKey),
    /// Runs one iteration of the shard's loop, unless a later `StepProcess` has replaced this one.
    StepProcess(ProcessKey),
    DeliverInput(ProcessKey, Input),
    RunJob(ProcessKey, Job),
    /// Runs the process of this [`Fault::Copy`](crate::Fault::Copy), unless that fault has ended.
    StepCopy(FaultId),
    PollMetadata(ProcessKey),
    /// The reply to a poll that `process` has started at `start_time`.
    CompleteMetadataPoll {
        process: ProcessKey,
        start_time: twinlog_consensus::MonotonicTime,
        version: u64,
    },
    DeliverMetadata {
        node_id: u32,
        version: u64,
    },
    Dial {
        process: ProcessKey,
        peer_id: u32,
        kind: ConnectionKind,
    },
    DeliverPacket {
        connection_id: ConnectionId,
        receiver_side: usize,
    },
    /// A request reaches the store's queue.
    QueueStoreRequest(StoreRequest),
    ExecuteStoreRequest(StoreRequest),
    /// The store's answer to a request that was sent at `request_time` reaches its process.
    DeliverStoreReply {
        process: ProcessKey,
        request_time: Duration,
        input: Input,
    },
    Relay(u32, RelayEvent),
    CheckCut(FaultId),
    CreateOperation,
    CreateBenchmarkCall,
    /// Sends another attempt, unless the operation has ended or has made more than `attempt_count`.
    RetryOperation {
        operation_id: OperationId,
        attempt_count: u32,
    },
    DeliverCall {
        operation_id: OperationId,
        node_id: u32,
    },
    DeliverReply {
        operation_id: OperationId,
        node_id: u32,
        result: Box<CallResult>,
    },
    DeliverChannelMessage {
        node_id: u32,
        message: bytes::Bytes,
    },
    Library(LibraryEvent),
    EndFault(FaultId),
    RunController,
    StepBackup,
    StepConsumers,
}

/// Events of the same time keep the order in which they were added.
#[derive(Default)]
pub(crate) struct EventQueue {
    events: BTreeMap<(Duration, u64), Box<Event>>,
    added_count: u64,
}

impl EventQueue {
    pub fn push(&mut self, time: Duration, event: Event) {
        self.added_count += 1;
        self.events.insert((time, self.added_count), Box::new(event));
    }

    /// Removes the first event, unless it is later than `end_time`.
    pub fn pop_until(&mut self, end_time: Duration) -> Option<(Duration, Event)> {
        let ((time, _), event) = self.events.first_entry().filter(|entry| entry.key().0 <= end_time)?.remove_entry();
        Some((time, *event))
    }
}
