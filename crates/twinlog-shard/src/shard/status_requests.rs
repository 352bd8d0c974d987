//! Collects the status of a node over several loop iterations. Visiting 1,000 replicas at once would delay every write
//! by milliseconds, and operators poll most often while a cluster recovers.

use std::time::Duration;

use twinlog_consensus::GroupId;
use twinlog_proto::v1 as api;
use twinlog_storage::LayoutTotals;

use super::Shard;
use crate::background::BackgroundTask;
use crate::interface::{AdminReply, Output};

const MIN_GROUPS_PER_ITERATION: usize = 32;
/// Bounds the latency of a request on an overloaded node, whose iterations are long.
const MAX_ITERATIONS_PER_REQUEST: usize = 32;
/// The CPU times for one group and for the rest of a reply, each with its encoding as metrics.
const GROUP_VISIT_TIME: Duration = Duration::from_micros(1);
const REPLY_TIME: Duration = Duration::from_micros(250);

/// A request for which some groups have not been visited.
pub(crate) struct StatusRequest {
    request_id: u64,
    request: api::GetNodeStatusRequest,
    next_group_id: GroupId,
    replicas: Vec<api::ReplicaStatus>,
    layout_totals: LayoutTotals,
    transfers: api::TransferStatus,
}

impl Shard {
    pub(crate) fn start_status_request(&mut self, request_id: u64, mut request: api::GetNodeStatusRequest) {
        request.groups.sort_unstable();
        let replica_count = if request.groups.is_empty() { self.groups.get_ids().len() } else { 0 };
        self.status_requests.push(StatusRequest {
            request_id,
            request,
            next_group_id: GroupId(0),
            replicas: Vec::with_capacity(replica_count),
            layout_totals: LayoutTotals::default(),
            transfers: api::TransferStatus::default(),
        });
    }

    /// Gives the oldest request a step in each iteration, so that the controller's view does not wait for other background work.
    pub(crate) fn advance_status_requests(&mut self) {
        if !self.status_requests.is_empty() {
            self.advance_status_request(0);
            self.advance_later_status_requests();
        }
    }

    pub(super) fn advance_later_status_requests(&mut self) {
        while self.status_requests.len() > 1
            && self.context.background.request_turn(self.context.now.monotonic, BackgroundTask::StatusRequests)
        {
            let cpu_time = self.advance_status_request(1);
            self.context.background.record_work(self.context.now.monotonic, cpu_time);
        }
    }

    /// Visits the next groups of a request, and answers it if it is complete. Returns the estimated CPU time.
    fn advance_status_request(&mut self, index: usize) -> Duration {
        let mut pending = self.status_requests.remove(index);
        let visit_time = GROUP_VISIT_TIME * self.get_status_batch_size().min(self.groups.get_ids().len()) as u32;
        if !self.visit_next_groups(&mut pending) {
            self.status_requests.insert(index, pending);
            return visit_time;
        }
        let mut status = self.get_node_status(pending.replicas, &pending.layout_totals);
        status.transfers = Some(pending.transfers);
        let reply = Ok(AdminReply::NodeStatus(Box::new(status)));
        self.context.outputs.push(Output::AdminReply { request_id: pending.request_id, reply });
        visit_time + REPLY_TIME
    }

    fn get_status_batch_size(&self) -> usize {
        self.groups.get_ids().len().div_ceil(MAX_ITERATIONS_PER_REQUEST).max(MIN_GROUPS_PER_ITERATION)
    }

    /// Returns true once every group is visited.
    fn visit_next_groups(&self, pending: &mut StatusRequest) -> bool {
        let (all_ids, batch_size) = (self.groups.get_ids(), self.get_status_batch_size());
        let mut remaining_ids = all_ids.range(pending.next_group_id..);
        let (selected_ids, previous_count) = (&pending.request.groups, pending.replicas.len());
        for group in remaining_ids.by_ref().take(batch_size).filter_map(|id| self.groups.get(*id)) {
            pending.layout_totals.add_log(self.context.get_log(group.id));
            group.add_transfer_status(&self.context, &mut pending.transfers);
            if selected_ids.is_empty() || selected_ids.binary_search(&group.id.0).is_ok() {
                pending.replicas.push(group.get_replica_status(&self.context));
            }
        }
        if let Some(policy) = pending.request.retention_preview {
            self.preview_retention(policy, &mut pending.replicas[previous_count..]);
        }
        let Some(next_group_id) = remaining_ids.next() else { return true };
        pending.next_group_id = *next_group_id;
        false
    }
}
