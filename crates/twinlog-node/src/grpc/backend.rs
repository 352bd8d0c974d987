//! What the calls of the `Log` service share, and their way to this node's shard.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::sync::Semaphore;
use twinlog_net::Network;
use twinlog_proto::v1::{Call, Error, ErrorCode, call::Request, call_reply::Result as CallResult};
use twinlog_witness::Witness;

use super::{
    consumer_host::ConsumerHost, delivery::ChannelTransport, forwarding::Forwarder, metadata_replies::MetadataReplies,
    pause_monitor::PauseMonitor,
};
use crate::{
    NodeConfig,
    budget::ClientBudgets,
    client_threads::ClientSpawner,
    metadata::MetadataCache,
    metrics::NodeMetrics,
    shard_handle::{ShardHandle, estimate_work_units},
};

/// One page can be read from the disk while another is encoded.
const MAX_CONCURRENT_PAGES: usize = 2;

/// The permits for large pages.
pub(super) struct PagePermits {
    /// Readers get them in FIFO order.
    pub concurrent_pages: Semaphore,
    /// Held until its end by a page that no small one precedes, since it may wait for a leader with its reservation.
    pub immediate_pages: Semaphore,
}

impl Default for PagePermits {
    fn default() -> Self {
        Self {
            concurrent_pages: Semaphore::new(MAX_CONCURRENT_PAGES),
            immediate_pages: Semaphore::new(MAX_CONCURRENT_PAGES),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct CallTimes {
    pub arrival_time: Instant,
    pub deadline: Instant,
}

impl CallTimes {
    /// Returns the `timeout_ms` that is left at `now`, or the refusal of a call that has expired in a queue.
    pub fn get_remaining_ms(self, now: Instant) -> Result<u32, Error> {
        match self.deadline.saturating_duration_since(now).as_micros().div_ceil(1000) {
            0 => {
                let message = format!("the timeout of {:?} ended in a queue", self.deadline - self.arrival_time);
                Err(Error::not_applied(ErrorCode::DeadlineExceeded, message))
            }
            remaining_ms => Ok(remaining_ms as u32),
        }
    }
}

pub(crate) struct LogBackend {
    pub(super) metadata: Arc<MetadataCache>,
    pub(super) metadata_replies: MetadataReplies,
    pub(super) shard: Arc<ShardHandle>,
    pub(super) forwarder: Arc<Forwarder>,
    pub channel_transport: Arc<ChannelTransport>,
    pub(super) budgets: Arc<ClientBudgets>,
    /// For the bytes that HTTP/2 holds for streams that wait for `budgets`.
    pub(super) unread_budgets: ClientBudgets,
    pub(super) page_permits: PagePermits,
    pub(super) pause_monitor: Arc<PauseMonitor>,
    pub(super) consumer_host: ConsumerHost,
    pub(super) spawner: ClientSpawner,
    pub(super) metrics: Arc<NodeMetrics>,
    witness: Witness,
}

impl LogBackend {
    pub fn new(
        config: &NodeConfig,
        metadata: Arc<MetadataCache>,
        shard: Arc<ShardHandle>,
        metrics: Arc<NodeMetrics>,
        network: Network,
        witness: Witness,
        spawner: ClientSpawner,
    ) -> Self {
        let create_budgets = || ClientBudgets::new(&config.limits, config.plan_memory());
        let consumer_host = ConsumerHost::new(network.clone());
        let takeovers = shard.subscribe_to_takeovers();
        let forwarder = Arc::new(Forwarder::new(metadata.get_node_id(), network, config, spawner.clone(), takeovers));
        let pause_monitor = PauseMonitor::new(Instant::now());
        tokio::spawn(PauseMonitor::run_ticks(Arc::downgrade(&pause_monitor)));
        Self {
            pause_monitor,
            channel_transport: Arc::new(ChannelTransport::new(metadata.clone(), forwarder.clone())),
            forwarder,
            budgets: Arc::new(create_budgets()),
            unread_budgets: create_budgets(),
            metadata_replies: MetadataReplies::default(),
            page_permits: PagePermits::default(),
            consumer_host,
            metadata,
            shard,
            spawner,
            metrics,
            witness,
        }
    }

    pub fn get_budgets(&self) -> Arc<ClientBudgets> {
        self.budgets.clone()
    }

    pub(super) async fn execute_on_shard(&self, request: Request, times: CallTimes) -> CallResult {
        let queue = self.shard.get_queue();
        let permit = queue.acquire_single_permit(estimate_work_units(request.estimate_memory_bytes())).await;
        let submission = permit.and_then(|permit| {
            let timeout_ms = times.get_remaining_ms(Instant::now())?;
            Ok(queue.submit_call(Call { id: 0, timeout_ms, request: Some(request) }, permit))
        });
        let mut result = match submission {
            Ok(result) => result.await,
            Err(error) => return CallResult::Error(error),
        };
        self.complete_result(&mut result, times.arrival_time.elapsed());
        result
    }

    /// Adds to a result of the shard what the shard does not know: the call's `duration`, the address of the leader,
    /// and why the witness store fails.
    pub(super) fn complete_result(&self, result: &mut CallResult, duration: Duration) {
        if let Some(header) = result.get_header_mut() {
            header.leader_time_us = u32::try_from(duration.as_micros()).unwrap_or(u32::MAX).max(1);
        }
        let CallResult::Error(error) = result else { return };
        if let Some((node_id, metadata)) = error.leader_node_id.zip(self.metadata.get_current())
            && let Some(node) = metadata.find_node(node_id)
        {
            error.leader_address.clone_from(&node.client_address);
        }
        if matches!(error.code(), ErrorCode::Unavailable | ErrorCode::DeadlineExceeded)
            && let Some(store_error) = self.witness.get_latest_error()
        {
            error.message = format!("{}; {store_error}", error.message);
        }
    }
}
