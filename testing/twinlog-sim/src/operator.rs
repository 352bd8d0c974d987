//! The operator and the controller. They use the real planners of `twinlog-cluster`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::Rng;
use twinlog_cluster::{
    ClusterStatus, MetadataChange, MoveGoal, MoveLimits, NodeReports, RecoveryPlan, RecoveryRequest,
    build_awaited_registers, build_rebuilt_metadata, plan_moves, plan_recovery, record_recoveries, summarize_reports,
};
use twinlog_consensus::{Generation, StoreId};
use twinlog_proto::v1::{ClusterMetadata, Error, GetNodeStatusRequest};
use twinlog_shard::{AdminReply, AdminRequest, Input};

use crate::{Simulation, Target, Violation, event::Event, violation::violation};

const ADMIN_TIMEOUT: Duration = Duration::from_secs(1);
/// The default of `twinlog cluster recover`.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// The loop iterations within which a shard answers a status request.
const MAX_STATUS_STEP_COUNT: usize = 32;
const CONTROLLER_INTERVAL: Duration = Duration::from_millis(250);
const MOVE_LIMITS: MoveLimits = MoveLimits { max_moves_per_node: 2, max_moves: 4 };

#[derive(Default)]
pub(crate) struct Operator {
    /// Set from the loss of the store until its rebuild.
    pub is_store_lost: bool,
    /// The groups whose forced recovery has begun. An interruption leaves them unavailable.
    pub recovering_groups: BTreeSet<u32>,
    /// The goal of the controller, which runs from the first goal on.
    move_goal: Option<MoveGoal>,
    replies: BTreeMap<u64, Result<AdminReply, Error>>,
    request_count: u64,
}

impl Operator {
    pub fn record_reply(&mut self, request_id: u64, reply: Result<AdminReply, Error>) {
        self.replies.insert(request_id, reply);
    }
}

impl Simulation {
    /// Returns what `twinlog cluster status` would show.
    pub fn get_cluster_status(&mut self) -> Result<ClusterStatus, Violation> {
        let reports = self.collect_reports()?;
        Ok(summarize_reports(self.get_metadata(), &reports))
    }

    /// Returns the status of each node that runs, without advancing the time.
    pub fn collect_reports(&mut self) -> Result<NodeReports, Violation> {
        let mut reports = NodeReports::new();
        for node_id in self.get_metadata().clone().nodes.iter().map(|node| node.node_id) {
            let request_id =
                self.send_admin_request(node_id, AdminRequest::GetNodeStatus(GetNodeStatusRequest::default()))?;
            for _ in 0..MAX_STATUS_STEP_COUNT {
                let is_pending = !self.operator.replies.contains_key(&request_id) && !self.is_paused(node_id);
                let Some(key) = self.get_process(node_id).map(|process| process.key).filter(|_| is_pending) else {
                    break;
                };
                self.step_process(key, usize::MAX)?;
            }
            let report = match self.operator.replies.remove(&request_id) {
                Some(Ok(AdminReply::NodeStatus(status))) => Ok(*status),
                _ => Err("no answer".to_owned()),
            };
            reports.insert(node_id, report);
        }
        Ok(reports)
    }

    /// Returns the sum of a counter or a gauge over the nodes that run.
    pub fn sum_metric(&mut self, name: &str) -> Result<u64, Violation> {
        Ok(self.list_metric_values(name)?.into_iter().sum())
    }

    /// Returns a counter or a gauge of each node that answers.
    pub fn list_metric_values(&mut self, name: &str) -> Result<Vec<u64>, Violation> {
        let statuses = self.collect_reports()?.into_values().flatten();
        let values = statuses.map(|status| status.counters.get(name).or(status.gauges.get(name)).copied());
        values.collect::<Option<_>>().ok_or_else(|| violation!(Stability, "the nodes have no metric {name}"))
    }

    fn send_admin_request(&mut self, node_id: u32, request: AdminRequest) -> Result<u64, Violation> {
        self.operator.request_count += 1;
        let request_id = self.operator.request_count;
        if let Some(key) = self.get_process(node_id).map(|process| process.key).filter(|_| !self.is_paused(node_id)) {
            self.deliver_input(key, Input::Admin { request_id, request });
            self.step_process(key, usize::MAX)?;
        }
        Ok(request_id)
    }

    /// Returns the reply to `request`, or `None` after a refusal or a timeout.
    pub(crate) fn call_admin(&mut self, node_id: u32, request: AdminRequest) -> Result<Option<AdminReply>, Violation> {
        let request_id = self.send_admin_request(node_id, request)?;
        let deadline = self.now + ADMIN_TIMEOUT;
        while !self.operator.replies.contains_key(&request_id) && self.run_next_event(deadline)? {}
        let reply = self.operator.replies.remove(&request_id);
        Ok(reply
            .and_then(|reply| reply.inspect_err(|error| tracing::debug!(node_id, ?error, "an admin call fails")).ok()))
    }

    /// Starts every takeover from a tail that `cluster recover` would (T5). Returns the groups.
    pub fn take_over_from_tails(&mut self) -> Result<Vec<u32>, Violation> {
        let (reports, mut groups) = (self.collect_reports()?, Vec::new());
        for node_id in 0..self.config.node_count {
            for plan in twinlog_cluster::plan_tail_failovers(self.get_metadata(), &reports, node_id, |_| true) {
                let request = twinlog_proto::v1::TakeOverFromTailRequest { group: plan.group, check_only: false };
                groups.extend(self.call_admin(node_id, AdminRequest::TakeOverFromTail(request))?.map(|_| plan.group));
            }
        }
        self.statistics.add_count("takeovers_by_the_operator", groups.len() as u64);
        Ok(groups)
    }

    /// Starts a forced recovery of `group` (R12). Returns false if the command or a node refuses it.
    pub fn recover_group(
        &mut self,
        group: u32,
        keep_node_id: u32,
        stopped_node_id: Option<u32>,
    ) -> Result<bool, Violation> {
        let removed_node_ids = (0..self.config.node_count).filter(|id| self.get_metadata().find_node(*id).is_none());
        let request = RecoveryRequest {
            groups: vec![group],
            keep_node_id,
            stopped_node_ids: stopped_node_id.into_iter().chain(removed_node_ids).collect(),
            unix_ms: crate::clock::convert_to_unix_ms(self.now),
        };
        let reports = self.collect_reports()?;
        let plans = plan_recovery(self.get_metadata(), &reports, &request);
        tracing::info!(time = ?self.now, ?plans, "the operator plans a forced recovery");
        match plans.ok().and_then(|mut plans| plans.pop()) {
            Some(plan) => self.execute_recovery(&plan, keep_node_id),
            None => Ok(false),
        }
    }

    /// Sends the requests of `plan`. Returns false if a node refuses one.
    pub fn execute_recovery(&mut self, plan: &RecoveryPlan, keep_node_id: u32) -> Result<bool, Violation> {
        self.statistics.add_count("forced_recoveries", 1);
        self.operator.recovering_groups.insert(plan.group);
        for (node_id, request) in plan.list_retirements() {
            if self.call_admin(node_id, AdminRequest::RetireReplica(request))?.is_none() {
                return Ok(false);
            }
        }
        // The kept replica goes beyond the register's generation, which an interrupted recovery may have raised.
        let register_generation = self.get_register(plan.group).map_or(0, |register| register.generation.0);
        self.checker
            .allow_generation(plan.group as usize, Generation(plan.new_generation.max(register_generation + 1)));
        Ok(self
            .call_admin(keep_node_id, AdminRequest::RecoverReplica(plan.create_recovery_request(RECOVERY_TIMEOUT)))?
            .is_some())
    }

    /// Rebuilds a lost store under a new identity (R13).
    pub fn rebuild_store(&mut self) {
        tracing::info!(time = ?self.now, "the operator rebuilds the store");
        self.statistics.add_count("store_rebuilds", 1);
        self.operator.is_store_lost = false;
        let store_id = self.random.random();
        self.store_metadata(build_rebuilt_metadata(self.get_metadata(), store_id));
    }

    /// Creates the registers of tail-bound groups in a rebuilt store, as `rebuild-store` does. Returns whether it has.
    pub(crate) fn create_awaited_registers(&mut self) -> Result<bool, Violation> {
        if (0..self.config.group_count).all(|group| self.has_valid_register(group)) {
            return Ok(false);
        }
        let reports = self.collect_reports()?;
        let mut registers = build_awaited_registers(self.get_metadata(), &reports);
        registers.retain(|awaited| {
            self.list_replicas(awaited.group_id.0).any(|(_, replica)| replica.is_tail_bound())
                && self.get_register(awaited.group_id.0).is_none_or(|previous| awaited.may_replace(previous))
        });
        self.statistics.add_count("rebuilt_tail_bound_registers", registers.len() as u64);
        for awaited in &registers {
            self.write_register(awaited.group_id.0 as usize, awaited.register.clone());
        }
        Ok(!registers.is_empty())
    }

    /// Applies `change` unless it is refused or the store is lost, and makes the controller pursue `goal`.
    pub fn change_cluster(&mut self, change: Option<MetadataChange>, goal: MoveGoal) {
        tracing::info!(time = ?self.now, ?change, ?goal, "the operator changes the cluster");
        let mut metadata = ClusterMetadata::clone(self.get_metadata());
        if change.is_some_and(|change| change.apply_to(&mut metadata).is_ok()) {
            self.statistics
                .add_count("node_removals", u64::from(metadata.nodes.len() < self.get_metadata().nodes.len()));
            self.commit_edit(metadata);
        }
        if self.operator.move_goal.replace(goal).is_none() {
            self.schedule(Duration::ZERO, Event::RunController);
        }
    }

    pub(crate) fn run_controller(&mut self) -> Result<(), Violation> {
        let reports = self.collect_reports()?;
        let goal = self.operator.move_goal.clone().unwrap_or_default();
        let metadata = self.get_metadata();
        let plan =
            plan_moves(metadata, &reports, &goal, MOVE_LIMITS).map_err(|error| violation!(Stability, "{error}"))?;
        if plan.groups != metadata.groups {
            tracing::info!(time = ?self.now, groups = ?plan.groups, "the controller changes the placement");
            self.commit_edit(ClusterMetadata { groups: plan.groups, ..ClusterMetadata::clone(metadata) });
            self.statistics.add_count("moves", plan.started_moves.len() as u64);
        }
        self.schedule(CONTROLLER_INTERVAL, Event::RunController);
        Ok(())
    }

    /// Makes the edit of the metadata that a node asks for after a forced recovery.
    pub(crate) fn record_generations(&mut self, node_id: u32, generations: &BTreeMap<u32, u64>) {
        let mut metadata = ClusterMetadata::clone(self.get_metadata());
        if self.is_connected(Target::Node(node_id), Target::Witness)
            && record_recoveries(&mut metadata, node_id, generations)
        {
            self.store.contents.records.announce_recovery();
            self.commit_edit(metadata);
        }
    }

    pub(crate) fn commit_edit(&mut self, metadata: ClusterMetadata) {
        if !self.operator.is_store_lost {
            self.store_metadata(ClusterMetadata { version: metadata.version + 1, ..metadata });
        }
    }

    /// Writes `metadata` to the store and sends it to most nodes. The others must find it by themselves.
    pub(crate) fn store_metadata(&mut self, metadata: ClusterMetadata) {
        let version = metadata.version;
        self.store.contents.metadata_version = Some(version);
        if self.metadata_versions.values().all(|earlier| earlier.store_id != metadata.store_id) {
            self.store.contents.records.create_identity(StoreId(metadata.store_id));
        }
        self.metadata_versions.insert(version, Arc::new(metadata));
        for node_id in 0..self.config.node_count {
            if self.random.random_ratio(4, 5) {
                self.send_message(Target::Clients, Target::Node(node_id), Event::DeliverMetadata { node_id, version });
            }
        }
    }
}
