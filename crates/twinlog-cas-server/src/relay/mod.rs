//! `twinlog witness-relay`: answers the record reads of many nodes with few reads of the store. It keeps no state.

mod all_member_read;
mod parallel_read;
mod timeouts;
mod upstream;

use std::{
    convert::Infallible,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use prometheus_client::{metrics::gauge::ConstGauge, registry::Registry};
use twinlog_net::{ConnectionInfo, FaultInjector, Listener, Network};
use twinlog_proto::v1::{
    WitnessOperations, WitnessReply, WitnessRequest, WitnessStatus, witness_reply::Kind as Reply,
    witness_request::Kind as Request,
};
use twinlog_witness::{WitnessConfig, cas::RELAY_REFUSAL};

use self::{parallel_read::ParallelReader, upstream::Upstream};
use crate::{
    ServerError,
    batch_scheduler::run_in_task,
    connection::{Service, accept_connections},
    faults::{ReplyClass, ReplyQueue, ReplySender},
    frontend::check_request,
    monitoring::{log_problems, register_read_metrics, serve_monitoring},
    record_reads::{answer_reads, is_record_read},
    request_batcher::RequestBatcher,
};

/// Enough for the read of one node with the longest prefix.
const MAX_REQUEST_FRAME_BYTES: usize = 1024;

/// One relay process.
pub struct Relay {
    upstream: Upstream,
    parallel_reader: ParallelReader,
    reads: RequestBatcher<WitnessOperations>,
    reply_sender: ReplySender,
    read_count: AtomicU64,
}

impl Relay {
    /// Creates a relay for the store of `config`, whose budget it shares with the other `config.relays`. Needs a Tokio
    /// runtime.
    pub fn new(config: &WitnessConfig, network: &Network) -> Result<Self, ServerError> {
        Ok(Self {
            upstream: Upstream::new(config, network)?,
            parallel_reader: ParallelReader::new(config, network),
            reads: RequestBatcher::new(config.get_relay_spacing()),
            // The injected distance to the witness's site is already in the store's replies.
            reply_sender: ReplySender::new(&FaultInjector::default())?,
            read_count: AtomicU64::new(0),
        })
    }

    /// Serves the connections of `listener` until `shutdown` completes.
    pub async fn serve(
        self,
        listener: Listener,
        monitoring_listener: Option<Listener>,
        shutdown: impl Future<Output = ()>,
    ) -> Result<(), ServerError> {
        tracing::info!(address = %listener.get_local_address(), "the relay has started");
        let relay = Arc::new(self);
        tokio::select! {
            Err(error) = serve_monitoring(monitoring_listener, relay.clone()) => Err(error),
            () = accept_connections(listener, &relay) => Err(ServerError::Stopped("the listener has closed".into())),
            error = run_in_task(relay.clone().answer_record_reads()) => Err(error),
            never = relay.parallel_reader.poll_statuses() => match never {},
            never = relay.upstream.check_members() => match never {},
            never = log_problems(&*relay) => match never {},
            () = shutdown => Ok(()),
        }
    }

    async fn answer_record_reads(self: Arc<Self>) -> io::Result<Infallible> {
        let answer_batch = |reads| {
            let relay = self.clone();
            async move {
                let read_keys = async |request| match relay.parallel_reader.read_keys(&request).await {
                    Some(outcomes) => Reply::Outcomes(outcomes),
                    None => relay.upstream.read_keys(request).await,
                };
                answer_reads(reads, &relay.reply_sender, read_keys).await;
            }
        };
        self.reads.answer_batches(answer_batch).await
    }

    fn queue_read(&self, id: u64, replies: &ReplyQueue, request: WitnessOperations) -> Result<(), Reply> {
        self.upstream.check_prefix(&request).map_err(Reply::Refused)?;
        self.read_count.fetch_add(1, Ordering::Relaxed);
        self.reads
            .add_request((id, ReplyClass::Client, replies), request.operations.len(), request)
            .map_err(Reply::Unavailable)
    }
}

impl Service for Relay {
    fn handle_request(self: &Arc<Self>, info: &ConnectionInfo, replies: &ReplyQueue, request: WitnessRequest) {
        let id = request.id;
        let reply = match check_request(info, request) {
            Ok(Request::Execute(request)) if is_record_read(&request) => match self.queue_read(id, replies, request) {
                Ok(()) => return,
                Err(reply) => reply,
            },
            Ok(Request::GetRelayStatus(_)) => Reply::Status(self.get_status()),
            Ok(_) => Reply::Refused(RELAY_REFUSAL.into()),
            Err(reason) => Reply::Refused(reason),
        };
        self.reply_sender.send_reply(ReplyClass::Client, replies, WitnessReply { id, kind: Some(reply) });
    }

    fn get_max_frame_bytes(_info: &ConnectionInfo) -> usize {
        MAX_REQUEST_FRAME_BYTES
    }

    fn get_status(&self) -> WitnessStatus {
        let problem = self.upstream.find_problem().unwrap_or_default();
        WitnessStatus { is_ready: problem.is_empty(), problem, ..WitnessStatus::default() }
    }

    fn get_certificate_expiry_s(&self, network: &Network) -> u64 {
        self.upstream.get_first_certificate_expiry_s(network)
    }

    fn collect_metrics(&self) -> Registry {
        let (status, mut registry) = (self.get_status(), Registry::with_prefix("twinlog_relay"));
        registry.register("ready", "1 while the store answers the relay", ConstGauge::new(i64::from(status.is_ready)));
        let reads_in_parallel = self.parallel_reader.is_in_use() || self.upstream.is_reading_all_members();
        registry.register(
            "parallel_reads",
            "1 while a read of the store takes one round trip",
            ConstGauge::new(i64::from(reads_in_parallel)),
        );
        register_read_metrics(&mut registry, self.read_count.load(Ordering::Relaxed), self.reads.get_batch_count());
        registry
    }
}
