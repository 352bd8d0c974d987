//! Sends the steps of a restore to the groups of the new cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use twinlog_client::Client;
use twinlog_cluster::AdminClient;
use twinlog_proto::v1::{
    ClusterMetadata, ErrorCode, NodeStatus, RestorePhase, RestoreReply, RestoreRequest, RestoreSource,
};

use super::progress::RestoreProgress;

/// For the steps without commands.
const CONCURRENT_REQUEST_COUNT: usize = 256;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// Each attempt asks every node.
const STATUS_RETRY_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The cluster that is restored.
#[derive(Clone)]
pub(super) struct Target {
    pub client: Client,
    pub progress: Arc<RestoreProgress>,
    group_timeout: Duration,
}

impl Target {
    pub fn new(client: Client, group_timeout: Duration, progress: Arc<RestoreProgress>) -> Self {
        Self { client, progress, group_timeout }
    }

    /// Returns the replies by group.
    pub async fn send_to_all_groups(&self, request: RestoreRequest) -> Result<Vec<RestoreReply>> {
        let groups = 0..self.client.get_metadata().groups.len() as u32;
        self.send_requests(groups.map(|group| RestoreRequest { group, ..request.clone() }).collect()).await
    }

    pub async fn send_requests(&self, requests: Vec<RestoreRequest>) -> Result<Vec<RestoreReply>> {
        let replies = stream::iter(requests).map(|request| self.send_request(request));
        replies.buffered(CONCURRENT_REQUEST_COUNT).try_collect().await
    }

    /// Returns the statuses of at least `node_ids`. Waits for a failed node as for a group.
    pub async fn collect_statuses(
        &self,
        metadata: &ClusterMetadata,
        node_ids: Vec<u32>,
    ) -> Result<BTreeMap<u32, NodeStatus>> {
        let (admin, start_time) = (AdminClient::new(self.client.get_config().network.clone()), Instant::now());
        loop {
            let reports = admin.collect_reports(metadata).await;
            let Some((node_id, cause)) = node_ids.iter().find_map(|id| Some((id, reports[id].as_ref().err()?))) else {
                return Ok(reports.into_iter().filter_map(|(node_id, report)| Some((node_id, report.ok()?))).collect());
            };
            let problem = format!("node {node_id} does not answer: {cause}");
            ensure!(start_time.elapsed() < self.group_timeout, problem);
            self.progress.record_failure(problem);
            sleep(STATUS_RETRY_DELAY).await;
        }
    }

    /// Repeats `request` while its group is unavailable or has one copy.
    pub async fn send_request(&self, request: RestoreRequest) -> Result<RestoreReply> {
        use ErrorCode::{DeadlineExceeded, InsufficientCopies, NotLeader, Overloaded, Unavailable};
        let (group, start_time) = (request.group, Instant::now());
        loop {
            let result = self.client.execute(request.clone(), ATTEMPT_TIMEOUT.min(self.group_timeout)).await;
            let error = match RestoreReply::try_from(result) {
                Ok(reply) => return Ok(reply),
                Err(error) => error,
            };
            if !matches!(error.code(), DeadlineExceeded | InsufficientCopies | NotLeader | Overloaded | Unavailable)
                || start_time.elapsed() >= self.group_timeout
            {
                return Err(error).with_context(|| format!("cannot restore group {group}"));
            }
            self.progress.record_failure(error.message);
            sleep(RETRY_DELAY).await;
        }
    }
}

pub(super) fn get_source(reply: &RestoreReply) -> Option<RestoreSource> {
    reply.state?.source
}

pub(super) fn get_phase(reply: &RestoreReply) -> RestorePhase {
    reply.state.unwrap_or_default().phase()
}
