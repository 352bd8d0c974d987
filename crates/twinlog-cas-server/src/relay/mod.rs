//! `twinlog witness-relay`: answers the probes of many nodes with few probes of the store. It keeps no state.

mod upstream;

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use prometheus_client::{
    metrics::{counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;
use twinlog_net::{ConnectionInfo, FaultInjector, Listener, Network};
use twinlog_proto::v1::{
    WitnessReply, WitnessRequest, WitnessStatus, witness_reply::Kind as Reply, witness_request::Kind as Request,
};
use twinlog_witness::{WitnessConfig, cas::RELAY_REFUSAL};

use self::upstream::Upstream;
use crate::{
    ServerError,
    connection::{Service, accept_connections},
    faults::{ReplyClass, ReplyQueue, ReplySender},
    frontend::check_request,
    monitoring::{log_problems, register_probe_metrics, serve_monitoring},
    probes::ProbeConfirmer,
};

/// The probes per second above which a relay asks for a spacing. They nearly fill its one core.
pub const DEFAULT_RELAY_CAPACITY: u32 = 50_000;
/// The time between the probes that keep the connections to the store open, and decide on readiness.
const STORE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than two waits for a connection, whose error names the cause.
const STORE_CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// One relay process.
pub struct Relay {
    upstream: Upstream,
    confirmer: ProbeConfirmer,
    reply_sender: ReplySender,
    /// Why the latest check of the store failed. Empty if it succeeded.
    problem: watch::Sender<String>,
    probe_count: AtomicU64,
}

impl Relay {
    /// Creates a relay for the store of `config`, whose budget it shares with the other `config.relays`. Above
    /// `probe_capacity` probes per second it asks the nodes for a spacing. Needs a Tokio runtime.
    pub fn new(config: &WitnessConfig, network: &Network, probe_capacity: u32) -> Result<Self, ServerError> {
        Ok(Self {
            upstream: Upstream::new(config, network)?,
            confirmer: ProbeConfirmer::new(config.get_probe_config(), config.relays.len().max(1), probe_capacity),
            // The injected distance to the witness's site is already in the store's replies.
            reply_sender: ReplySender::new(&FaultInjector::default())?,
            problem: watch::Sender::new("the relay has not reached the store yet".into()),
            probe_count: AtomicU64::new(0),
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
        let probe_task = AbortOnDropHandle::new(tokio::spawn(relay.clone().answer_probes()));
        tokio::select! {
            Err(error) = serve_monitoring(monitoring_listener, relay.clone()) => Err(error),
            () = accept_connections(listener, &relay) => Err(ServerError::Stopped("the listener has closed".into())),
            Err(error) = probe_task => Err(ServerError::Stopped(error.to_string())),
            never = relay.check_store() => match never {},
            never = log_problems(&*relay) => match never {},
            () = shutdown => Ok(()),
        }
    }

    async fn answer_probes(self: Arc<Self>) -> Infallible {
        self.confirmer.answer_probes(&self.reply_sender, None, || self.upstream.send_probe()).await
    }

    async fn check_store(&self) -> Infallible {
        loop {
            self.problem.send_replace(match timeout(STORE_CHECK_TIMEOUT, self.upstream.send_probe()).await {
                Ok(Ok(_)) => String::new(),
                Ok(Err(error)) => error.to_string(),
                Err(_) => format!("the witness store has not answered within {STORE_CHECK_TIMEOUT:?}"),
            });
            sleep(STORE_CHECK_INTERVAL).await;
        }
    }
}

impl Service for Relay {
    fn handle_request(self: &Arc<Self>, info: &ConnectionInfo, replies: &ReplyQueue, request: WitnessRequest) {
        let id = request.id;
        let reply = match check_request(info, request) {
            Ok(Request::Probe(_)) => {
                self.probe_count.fetch_add(1, Ordering::Relaxed);
                let Err(reason) = self.confirmer.add_probe(id, replies) else { return };
                Reply::Unavailable(reason)
            }
            Ok(_) => Reply::Refused(RELAY_REFUSAL.into()),
            Err(reason) => Reply::Refused(reason),
        };
        self.reply_sender.send_reply(ReplyClass::Client, replies, WitnessReply { id, kind: Some(reply) });
    }

    fn get_max_frame_bytes(_info: &ConnectionInfo) -> usize {
        crate::connection::MAX_CONTROL_FRAME_BYTES
    }

    fn get_status(&self) -> WitnessStatus {
        let (problem, probe_count) = (self.problem.borrow().clone(), self.probe_count.load(Ordering::Relaxed));
        WitnessStatus { is_ready: problem.is_empty(), problem, probe_count, ..WitnessStatus::default() }
    }

    fn get_certificate_expiry_s(&self, network: &Network) -> u64 {
        self.upstream.witness.get_first_certificate_expiry_s(network)
    }

    fn collect_metrics(&self) -> Registry {
        let (status, mut registry) = (self.get_status(), Registry::with_prefix("twinlog_relay"));
        registry.register("ready", "1 while the store answers the relay", ConstGauge::new(i64::from(status.is_ready)));
        let store_probe_count = ConstCounter::new(self.confirmer.get_upstream_probe_count());
        registry.register("store_probes", "Probes that the relay has sent to the store for nodes", store_probe_count);
        register_probe_metrics(&mut registry, status.probe_count, &self.confirmer);
        registry
    }
}
