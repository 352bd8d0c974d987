//! One iteration of the event loop: feeds the shard events, and performs its outputs.

use std::{
    cell::LazyCell,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use slab::Slab;
use tokio::{
    sync::{oneshot, watch},
    time::Instant,
};
use twinlog_consensus::{GroupId, NodeId};
use twinlog_proto::v1::{Error, call::Request};
use twinlog_shard::{AdminReply, Input, Now, Output, Shard};
use twinlog_witness::Witness;

use super::{
    call_queue::{CallQueue, RejectedCall},
    storage_workers::StorageWorkers,
    time_file::TimeFile,
};
use crate::{
    NodeError,
    clock::Clock,
    grpc::ChannelTransport,
    metadata::{Generations, MetadataSync, record_generations},
    metrics::NodeMetrics,
    peer::PeerTransport,
    shard_handle::{Event, ShardChannels},
    wal_positions::CurrentWalPosition,
};

/// Everything besides storage through which the shard's outputs take effect.
pub(crate) struct ShardIo {
    pub clock: Clock,
    pub time_file: TimeFile,
    pub channels: ShardChannels,
    pub channel_transport: Arc<ChannelTransport>,
    pub metadata: Arc<MetadataSync>,
    pub metrics: Arc<NodeMetrics>,
    pub peers: PeerTransport,
    pub witness: Witness,
    /// The counter of the node's last confirmed record, or 0 while the process is inactive or has found the store lost.
    pub confirmed_counter: Arc<AtomicU64>,
    pub wal_position: Arc<CurrentWalPosition>,
}

pub(super) struct EventLoop {
    shard: Shard,
    io: ShardIo,
    call_queue: CallQueue,
    /// Empty between iterations.
    outputs: Vec<Output>,
    /// The nodes of the shard's last `SetPeers`.
    peer_node_ids: Vec<NodeId>,
    storage_workers: StorageWorkers,
    generation_requests: watch::Sender<Generations>,
    /// By request ID.
    admin_requests: Slab<oneshot::Sender<Result<AdminReply, Error>>>,
}

impl EventLoop {
    pub fn new(shard: Shard, io: ShardIo, storage_workers: StorageWorkers) -> Self {
        // The task ends when the sender is dropped.
        let (generation_requests, receiver) = watch::channel(Generations::new());
        tokio::spawn(record_generations(io.witness.clone(), io.metadata.clone(), receiver));
        Self {
            generation_requests,
            shard,
            io,
            call_queue: CallQueue::default(),
            storage_workers,
            outputs: Vec::new(),
            peer_node_ids: Vec::new(),
            admin_requests: Slab::new(),
        }
    }

    /// Returns when the next iteration is due if no event arrives.
    pub fn run_iteration(&mut self, events: impl Iterator<Item = Event>) -> Result<Instant, NodeError> {
        let mut outputs = std::mem::take(&mut self.outputs);
        let now = self.io.clock.read_time();
        let start_time = self.io.clock.convert_to_instant(now.monotonic);
        for event in events {
            if let Some(input) = self.convert_event(start_time, event) {
                let is_record_reply = matches!(input, Input::RecordCallCompleted { reading: Some(_), .. });
                self.shard.handle_input(now, input);
                if is_record_reply {
                    let unix_ms = self.io.witness.get_store_unix_ms();
                    let input = unix_ms.map_or(Input::WitnessTimeMissing, |unix_ms| Input::WitnessTime { unix_ms });
                    self.shard.handle_input(now, input);
                }
            }
        }
        self.serve_calls(now, start_time);
        self.shard.poll_outputs(now, &mut outputs);
        let guard = self.shard.get_rollback_guard();
        let is_trusted = guard.get_store_loss().is_none() && guard.get_inactive_reason().is_none();
        self.io.confirmed_counter.store(if is_trusted { guard.get_confirmed_counter() } else { 0 }, Ordering::Release);
        self.io
            .wal_position
            .set_position(self.shard.find_committing_stamp(), self.shard.get_storage().get_durable_sequence());
        outputs.drain(..).try_for_each(|output| self.perform_output(output))?;
        self.io.channels.set_taking_over(self.shard.is_taking_over());

        self.io.metrics.record_iteration(start_time.elapsed(), self.shard.get_storage().get_appended_entry_count());
        self.outputs = outputs;
        if self.shard.has_transfers() {
            self.io.metadata.set_has_transfers();
        }
        let deadline = self.io.clock.convert_to_instant(self.shard.get_next_deadline());
        Ok(if self.call_queue.has_backlog() { start_time } else { deadline })
    }

    fn serve_calls(&mut self, now: Now, start_time: Instant) {
        let dequeued = self.call_queue.dequeue_calls(start_time.into_std());
        for (client_id, calls) in dequeued.batches {
            self.shard.handle_input(now, Input::Calls { client_id, calls });
        }
        for RejectedCall { client_id, call_id, error, saturated_group } in dequeued.rejected_calls {
            self.shard.reject_call(client_id, call_id, error, saturated_group.map(GroupId));
        }
    }

    /// Applies the driver's part of `event`, and returns the shard's part.
    fn convert_event(&mut self, now: Instant, event: Event) -> Option<Input> {
        match event {
            Event::Poll => None,
            Event::Input(input) => {
                if matches!(input, Input::Metadata(_)) {
                    self.update_peer_addresses();
                }
                Some(input)
            }
            Event::Peer(event) => self.io.peers.handle_event(event),
            Event::Calls { client_id, calls, .. } => {
                let metadata = LazyCell::new(|| self.io.metadata.get_cache().get_current().unwrap_or_default());
                let find_group = |request: &Request| match request {
                    // The shard validates the call. Here that would load its records into the cache too early.
                    Request::Append(append) if append.group.is_some() => append.group,
                    _ => request.validate_and_resolve_group(&metadata).ok(),
                };
                self.call_queue.admit_calls(now.into_std(), client_id, calls, find_group);
                None
            }
            Event::Admin { request, reply } => {
                Some(Input::Admin { request_id: self.admin_requests.insert(reply) as u64, request })
            }
        }
    }

    fn perform_output(&mut self, output: Output) -> Result<(), NodeError> {
        match output {
            Output::ReadReply { client_id, call_id, reply } => {
                self.io.channels.replies.send_read_reply(client_id, call_id, reply)
            }
            Output::Replies { client_id, replies } => self.io.channels.replies.send_replies(client_id, replies),
            Output::SendFrame { link_id, frame } => self.io.peers.send_frame(link_id, frame),
            Output::SendChannelMessage { node_id, message } => {
                self.io.channel_transport.send_message(node_id.0, message.bytes, message.max_delay)
            }
            Output::StorageJob(job) => self.storage_workers.submit_job(job).map_err(NodeError::SpawnThread)?,
            Output::RegisterBatch { batch, call_id } => {
                let witness = self.io.witness.clone();
                self.spawn_for_input(async move {
                    let (result, reading) = witness.execute_checked_batch(batch, call_id.key).await;
                    Input::RegisterBatchCompleted { result, call_id, reading }
                });
            }
            Output::RecordCall { call_id, request } => {
                let (witness, metadata) = (self.io.witness.clone(), self.io.metadata.clone());
                self.spawn_for_input(async move {
                    let is_write = request.find_written_record().is_some();
                    let reading = witness.execute_guard_call(call_id, request).await;
                    // The status must not contradict this write until the next poll.
                    let has_store_error = metadata.get_store_error().is_some();
                    let contradicts_status = is_write && reading.is_some() == has_store_error;
                    // Only a failed poll starts the search for a former identity that a backup has brought back.
                    let lacks_identity = reading.as_ref().is_some_and(|reading| reading.identity_version.is_none());
                    if contradicts_status || (lacks_identity && !has_store_error) {
                        metadata.request_refresh();
                    }
                    Input::RecordCallCompleted { call_id, reading }
                });
            }
            Output::TakeoverCall { sent_at, request } => {
                let witness = self.io.witness.clone();
                self.spawn_for_input(async move {
                    Input::TakeoverCallCompleted { sent_at, reading: witness.execute_takeover_call(request).await }
                });
            }
            Output::PingClients => self.io.channels.client_pings.send_replace(()),
            Output::Probe(probe_id) => {
                let witness = self.io.witness.clone();
                self.spawn_for_input(async move {
                    match witness.probe().await {
                        Ok(()) => Input::ProbeAnswered { probe_id },
                        Err(_) => Input::ProbeFailed { probe_id },
                    }
                });
            }
            Output::SetPeers(node_ids) => {
                self.peer_node_ids = node_ids;
                self.update_peer_addresses();
            }
            Output::CloseLink { link_id } => drop(self.io.peers.close_link(link_id, "this node closed it")),
            Output::OpenLinks => self.io.peers.open_links(),
            Output::RefuseLinks => self.io.peers.refuse_links(),
            Output::SetUnreadyReason(reason) => _ = self.io.channels.unready_reason.send_replace(reason),
            Output::SaveTime(time) => self.io.time_file.start_save(time),
            Output::RefreshMetadata => {
                if self.shard.has_unrecorded_restore() {
                    self.io.metadata.set_restore_finished();
                }
                self.io.metadata.request_refresh();
            }
            Output::RecordGenerations(generations) => drop(self.generation_requests.send_replace(generations)),
            Output::AdminReply { request_id, reply } => {
                if let Some(sender) = self.admin_requests.try_remove(request_id as usize) {
                    let _cancelled = sender.send(reply);
                }
            }
            Output::ShutdownCompleted => self.io.channels.draining.cancel(),
            Output::Fatal(message) => return Err(NodeError::Fatal(message)),
        }
        Ok(())
    }

    /// Runs `operation` as a task, and passes its result to the shard.
    fn spawn_for_input(&self, operation: impl Future<Output = Input> + Send + 'static) {
        let events = self.io.channels.events.clone();
        tokio::spawn(async move { events.send_event(Event::Input(operation.await)) });
    }

    fn update_peer_addresses(&mut self) {
        let metadata = self.io.metadata.get_cache().get_current().unwrap_or_default();
        let find_address = |node_id: &NodeId| Some((*node_id, metadata.find_node(node_id.0)?.peer_address.clone()));
        self.io.peers.set_peers(self.peer_node_ids.iter().filter_map(find_address).collect());
    }
}
