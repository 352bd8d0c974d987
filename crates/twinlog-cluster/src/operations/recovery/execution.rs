//! Executes the plans of a forced recovery, if they still describe the cluster.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::{Instant, sleep};
use tonic::Code;
use twinlog_proto::v1::{
    ClusterMetadata, NodeStatus, OffsetRange, ProcessTime, ReplicaStatus, RetainedTail, VerifyReplicaRequest,
    admin_client::AdminClient as AdminStub,
};

use super::{
    RecoveryPlan, RecoveryRequest, ReplicaExtent, find_restored_generation, plan_group_recovery, plan_recovery,
};
use crate::{
    AdminClient, ClusterError, NodeFault, NodeReports,
    reports::{GroupReplicas, copies::CopyIndex, describe_wait, find_leader, index_replicas},
};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A group that is only between two leaders gets this long to become available.
const ELECTION_DELAY: Duration = Duration::from_secs(1);
/// A running node writes its record once per period, and that write can be late.
const OBSERVED_PERIOD_COUNT: u32 = 2;
/// The restarts of the kept node after which the checks, or the requests, are repeated.
const MAX_RESTART_COUNT: u32 = 3;

/// Executes the `plans` of `request`, and returns the plans that took effect. `timeout` bounds the wait for the kept
/// node's store, and then that for the leaders of the new generations. The node abandons each recovery after it.
pub async fn execute_recovery(
    admin: &AdminClient,
    metadata: &ClusterMetadata,
    request: &RecoveryRequest,
    plans: Vec<RecoveryPlan>,
    timeout: Duration,
) -> Result<Vec<RecoveryPlan>, ClusterError> {
    let mut execution = Execution { admin, metadata, request, timeout, clock_reading: None };
    let plans = execution.check_preconditions(plans).await?;
    let (mut started_plans, mut start_result) = (Vec::new(), Ok(()));
    for plan in plans {
        start_result = execution.start_recovery(&plan).await;
        if start_result.is_err() {
            break;
        }
        started_plans.push(plan);
    }
    // Also after a failure, so that no recovery is still in progress when the command ends.
    let wait_result = execution.wait_for_leaders(&mut started_plans).await;
    start_result.and(wait_result).map(|()| started_plans)
}

struct Execution<'a> {
    admin: &'a AdminClient,
    metadata: &'a ClusterMetadata,
    request: &'a RecoveryRequest,
    timeout: Duration,
    /// A time of the kept node, and when the command received it.
    clock_reading: Option<(ProcessTime, Instant)>,
}

impl Execution<'_> {
    fn get_address(&self, node_id: u32) -> Result<&String, ClusterError> {
        self.metadata.find_node(node_id).map(|node| &node.client_address).ok_or(ClusterError::UnknownNode { node_id })
    }

    async fn inspect_cluster(&self) -> Result<(ClusterMetadata, NodeReports), ClusterError> {
        self.admin.inspect_nodes(self.metadata.clone()).await
    }

    /// Makes every check that must precede a retirement, all against one process of the kept node. Returns the plans to execute.
    async fn check_preconditions(&mut self, plans: Vec<RecoveryPlan>) -> Result<Vec<RecoveryPlan>, ClusterError> {
        let node_id = self.request.keep_node_id;
        for _ in 0..=MAX_RESTART_COUNT {
            let kept_status = self.wait_for_kept_node().await?;
            let boot_id = kept_status.time.unwrap_or_default().boot_id;
            self.wait_for_holders(&plans).await?;
            self.repair_kept_replicas(&plans).await?;
            sleep(ELECTION_DELAY).await;
            self.check_attestations(Duration::from_millis(kept_status.record_period_ms)).await?;
            self.wait_for_restorations(&plans).await?;
            let confirmed_plans = self.confirm_plans(plans.clone()).await?;
            let kept_status = self.admin.get_node_status(self.get_address(node_id)?).await?;
            if let Some(time) = kept_status.time.filter(|time| time.boot_id == boot_id) {
                self.clock_reading = Some((time, Instant::now()));
                return Ok(confirmed_plans);
            }
        }
        Err(ClusterError::KeptNodeNotReady { node_id, reason: "it restarts repeatedly".to_owned() })
    }

    /// Waits until each node that may have a tail is active or attested. One that has just started is inactive at first.
    async fn wait_for_holders(&self, plans: &[RecoveryPlan]) -> Result<(), ClusterError> {
        let check_holders = |plans: &[RecoveryPlan]| plans.iter().try_for_each(|plan| plan.check_holders(self.request));
        let (start_time, mut result) = (Instant::now(), check_holders(plans));
        if let Err(error) = &result {
            tracing::warn!(timeout = ?self.timeout, "waiting, because {error}");
        }
        while result.is_err() && start_time.elapsed() < self.timeout {
            sleep(POLL_INTERVAL).await;
            let (metadata, reports) = self.inspect_cluster().await?;
            result = check_holders(&plan_recovery(&metadata, &reports, self.request)?);
        }
        result
    }

    /// Has the kept node read its data, and waits for the repair of any damage. A retired or attested replica is no
    /// source afterwards.
    async fn repair_kept_replicas(&self, plans: &[RecoveryPlan]) -> Result<(), ClusterError> {
        let groups: Vec<u32> = plans.iter().filter(|plan| needs_verification(plan)).map(|plan| plan.group).collect();
        if groups.is_empty() {
            return Ok(());
        }
        let keep_node_id = self.request.keep_node_id;
        tracing::info!(group_count = groups.len(), "checking the data of the kept replicas");
        let start_verification = async |group| {
            let verify = async |mut stub: AdminStub<_>| stub.verify_replica(VerifyReplicaRequest { group }).await;
            self.admin.change_node(self.get_address(keep_node_id)?, verify).await
        };
        for &group in &groups {
            start_verification(group).await?;
        }
        // A repeated verification does not extend the timeout.
        let mut repeated_groups = BTreeSet::new();
        let mut start_time = Instant::now();
        loop {
            let (metadata, reports) = self.inspect_cluster().await?;
            // A verification in progress extends the timeout, and a blocked read would never end it.
            check_disk_progress(&reports, keep_node_id, self.timeout)?;
            let replicas_by_group = index_replicas(&metadata, &reports);
            let mut problem = None;
            for &group in &groups {
                let replicas = &replicas_by_group[group as usize];
                match replicas.get(&keep_node_id) {
                    Some(kept) if kept.verification_failed || (kept.verifying && repeated_groups.contains(&group)) => {
                        if kept.verification_failed {
                            repeated_groups.insert(group);
                            start_verification(group).await?;
                        }
                        let reason = format!("a read of its replica of group {group} has failed; see its log");
                        problem = Some(ClusterError::KeptNodeNotReady { node_id: keep_node_id, reason });
                    }
                    Some(kept) if !kept.verifying => {
                        let source_node_id = find_repair_source(replicas, kept);
                        problem = problem
                            .or(source_node_id.map(|node_id| ClusterError::KeptReplicaDamaged { group, node_id }));
                    }
                    kept => {
                        start_time = kept.map_or(start_time, |_| Instant::now());
                        let reason = format!("it has not verified its replica of group {group}");
                        problem = Some(ClusterError::KeptNodeNotReady { node_id: keep_node_id, reason });
                    }
                }
            }
            match problem {
                Some(_) if start_time.elapsed() < self.timeout => sleep(POLL_INTERVAL).await,
                problem => return problem.map_or(Ok(()), Err),
            }
        }
    }

    /// Waits until no replica fetches the entries of a WAL gap. Only then is it known which log is the best.
    async fn wait_for_restorations(&self, plans: &[RecoveryPlan]) -> Result<(), ClusterError> {
        let start_time = Instant::now();
        loop {
            let (metadata, reports) = self.inspect_cluster().await?;
            let replicas_by_group = index_replicas(&metadata, &reports);
            let error = plans.iter().find_map(|&RecoveryPlan { group, .. }| {
                let (&node_id, _) = replicas_by_group[group as usize].iter().find(|(_, replica)| replica.restoring)?;
                Some(ClusterError::ReplicaRestoring { group, node_id })
            });
            match error {
                Some(_) if start_time.elapsed() < self.timeout => sleep(POLL_INTERVAL).await,
                error => return error.map_or(Ok(()), Err),
            }
        }
    }

    /// Waits until the kept node can write a register. A retirement cannot be undone, so none may precede that.
    /// Returns its status.
    async fn wait_for_kept_node(&self) -> Result<NodeStatus, ClusterError> {
        let (node_id, start_time) = (self.request.keep_node_id, Instant::now());
        let address = self.get_address(node_id)?;
        let check_node = async || {
            self.admin
                .observe_records(address, Vec::new(), self.timeout)
                .await
                .map_err(|error| format!("it cannot use the witness store: {error}"))?;
            let status = self.admin.get_node_status(address).await.map_err(|error| error.to_string())?;
            match (status.inactive_reason.as_str(), status.store_wait_reason.as_str()) {
                ("", "") => Ok(status),
                ("", reason) => Err(format!("it waits for a second node: {reason}")),
                (reason, _) => Err(format!("it is inactive: {reason}")),
            }
        };
        loop {
            match check_node().await {
                Err(_) if start_time.elapsed() < self.timeout => sleep(POLL_INTERVAL).await,
                result => return result.map_err(|reason| ClusterError::KeptNodeNotReady { node_id, reason }),
            }
        }
    }

    /// Fails if an attested node writes its record. It acknowledges writes alone only while it reaches the store (R9).
    async fn check_attestations(&self, record_period: Duration) -> Result<(), ClusterError> {
        let (node_id, stopped_node_ids) = (self.request.keep_node_id, &self.request.stopped_node_ids);
        let read_counters = async || {
            let counters = self.admin.observe_records(
                self.get_address(node_id)?,
                stopped_node_ids.iter().copied().collect(),
                self.timeout,
            );
            counters.await.map_err(|reason| ClusterError::KeptNodeNotReady { node_id, reason })
        };
        if stopped_node_ids.is_empty() {
            return Ok(());
        }
        let previous_counters = read_counters().await?;
        let duration = record_period * OBSERVED_PERIOD_COUNT;
        tracing::info!(?duration, "checking that no attested node writes to the witness store");
        sleep(duration).await;
        match read_counters()
            .await?
            .into_iter()
            .find(|(node_id, counter)| previous_counters.get(node_id) != Some(counter))
        {
            Some((node_id, _)) => Err(ClusterError::NodeWritesRecord { node_id }),
            None => Ok(()),
        }
    }

    /// Plans again, and returns `plans` as [`update_plan`] has updated them.
    async fn confirm_plans(&self, mut plans: Vec<RecoveryPlan>) -> Result<Vec<RecoveryPlan>, ClusterError> {
        let (metadata, reports) = self.inspect_cluster().await?;
        for (plan, current_plan) in plans.iter_mut().zip(plan_recovery(&metadata, &reports, self.request)?) {
            update_plan(plan, current_plan, self.request)?;
        }
        Ok(plans)
    }

    async fn start_recovery(&self, plan: &RecoveryPlan) -> Result<(), ClusterError> {
        for (node_id, request) in plan.list_retirements() {
            let address = self.get_address(node_id)?;
            self.admin.change_node(address, |mut stub| async move { stub.retire_replica(request).await }).await?;
        }
        let (mut request, send_time) = (plan.create_recovery_request(self.timeout), Instant::now());
        request.start_time = self.clock_reading.map(|(time, reading_time)| ProcessTime {
            monotonic_ns: time.monotonic_ns + (send_time - reading_time).as_nanos() as u64,
            ..time
        });
        let mut is_refused = false;
        let result = self.admin.change_node(self.get_address(self.request.keep_node_id)?, async |mut stub| {
            stub.recover_replica(request)
                .await
                .inspect_err(|status| is_refused = status.code() == Code::InvalidArgument)
        });
        let result = result.await.map(drop);
        if result.is_err() && !is_refused {
            // The request can still arrive and take effect until its timeout.
            sleep(self.timeout.saturating_sub(send_time.elapsed())).await;
        }
        result
    }

    /// Returns whether `reports` are the first from a new process of the kept node that can recover a group.
    fn record_restart(&mut self, reports: &NodeReports) -> bool {
        let Some(Ok(status)) = reports.get(&self.request.keep_node_id) else { return false };
        let is_new =
            |time: &ProcessTime| self.clock_reading.is_some_and(|(previous, _)| previous.boot_id != time.boot_id);
        let Some(time) = status.time.filter(|time| is_new(time) && status.inactive_reason.is_empty()) else {
            return false;
        };
        self.clock_reading = Some((time, Instant::now()));
        true
    }

    /// Waits until each group continues from the kept replica, has its generation in the metadata, and has a leader
    /// that calls can reach.
    async fn wait_for_leaders(&mut self, plans: &mut [RecoveryPlan]) -> Result<(), ClusterError> {
        let (mut start_time, mut restart_count) = (Instant::now(), 0);
        loop {
            let is_last_poll = start_time.elapsed() >= self.timeout;
            let (metadata, reports) =
                self.inspect_cluster().await.unwrap_or_else(|_| (self.metadata.clone(), NodeReports::new()));
            let has_restarted = restart_count < MAX_RESTART_COUNT && self.record_restart(&reports);
            restart_count += u32::from(has_restarted);
            let replicas_by_group = index_replicas(&metadata, &reports);
            let (mut pending_group, mut superseded_group) = (None, None);
            for plan in plans.iter_mut() {
                let replicas = &replicas_by_group[plan.group as usize];
                if let Some(next_plan) =
                    replan_recovery(&metadata, &reports, self.request, plan, replicas, has_restarted)
                        .filter(|_| !is_last_poll)
                {
                    *plan = next_plan;
                    self.start_recovery(plan).await?;
                    (pending_group, start_time) = (Some(plan.group), Instant::now());
                    continue;
                }
                match get_progress(&metadata, self.request.keep_node_id, plan, replicas) {
                    Progress::Pending => pending_group = pending_group.or(Some(plan.group)),
                    Progress::Superseded => superseded_group = superseded_group.or(Some(plan.group)),
                    Progress::Complete => {}
                }
            }
            if pending_group.is_some() && !is_last_poll {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            if metadata.version != self.metadata.version {
                // A node without witness contact must know the new generations too, or a later recovery could repeat one.
                self.admin.distribute_metadata(&metadata, |id| matches!(reports.get(&id), Some(Ok(_)))).await;
            }
            return match (superseded_group, pending_group) {
                (Some(group), _) => Err(ClusterError::RecoverySuperseded { group, node_id: self.request.keep_node_id }),
                (None, Some(group)) => {
                    let kept = replicas_by_group[group as usize].get(&self.request.keep_node_id);
                    let reason =
                        kept.map_or("the kept node does not answer".into(), |kept| describe_wait(&reports, kept));
                    Err(ClusterError::RecoveryTimeout { group, timeout: self.timeout, reason })
                }
                (None, None) => Ok(()),
            };
        }
    }
}

/// Gives `plan` the generation, the tails and the replicas to retire of `current_plan`. Fails if that would keep another
/// log or omit a holder: the operator has accepted only the loss that `plan` describes.
fn update_plan(
    plan: &mut RecoveryPlan,
    current_plan: RecoveryPlan,
    request: &RecoveryRequest,
) -> Result<(), ClusterError> {
    current_plan.check_holders(request)?;
    if get_loss(plan) != get_loss(&current_plan)
        || has_unaccepted_damage(plan, &current_plan)
        || !keeps_tails(plan, &current_plan)
    {
        return Err(ClusterError::RecoveryPlanChanged { group: plan.group });
    }
    plan.previous_generation = current_plan.previous_generation;
    plan.new_generation = current_plan.new_generation;
    plan.lost_offsets = current_plan.lost_offsets;
    plan.has_unrepaired_damage = current_plan.has_unrepaired_damage;
    plan.retained_tails = current_plan.retained_tails;
    plan.unavailable_holder_node_ids = current_plan.unavailable_holder_node_ids;
    if plan.retired_replicas.iter().map(get_identity).ne(current_plan.retired_replicas.iter().map(get_identity)) {
        plan.retired_replicas = current_plan.retired_replicas;
    }
    Ok(())
}

/// Returns whether `current` appends each tail of `accepted`, or a later one that has replaced it.
fn keeps_tails(accepted: &RecoveryPlan, current: &RecoveryPlan) -> bool {
    let get_rank = |tail: &RetainedTail| (tail.generation, tail.epoch.map(|epoch| (epoch.term, epoch.subterm)));
    let last_rank = accepted.retained_tails.iter().map(get_rank).max();
    current.retained_tails.iter().map(get_rank).max() > last_rank
        || accepted.retained_tails.iter().all(|tail| current.retained_tails.contains(tail))
}

/// Fails if a file operation of `node_id` has taken longer than `timeout`.
fn check_disk_progress(reports: &NodeReports, node_id: u32, timeout: Duration) -> Result<(), ClusterError> {
    match reports.get(&node_id) {
        Some(Ok(status)) if Duration::from_millis(status.disk_stall_ms) > timeout => {
            let reason = NodeFault::DiskStalled { duration_ms: status.disk_stall_ms }.to_string();
            Err(ClusterError::KeptNodeNotReady { node_id, reason })
        }
        _ => Ok(()),
    }
}

/// Returns whether `plan` gives up a replica that may have records which are damaged in the kept one.
fn needs_verification(plan: &RecoveryPlan) -> bool {
    plan.kept_replica.is_some()
        && (!plan.stopped_node_ids.is_empty() || plan.retired_replicas.iter().any(|retired| retired.last_index > 0))
}

fn get_identity(extent: &ReplicaExtent) -> (u32, u64) {
    (extent.node_id, extent.generation)
}

/// Returns what determines the loss that the operator has accepted with `plan`.
fn get_loss(plan: &RecoveryPlan) -> (Option<(u32, u64)>, Option<u32>) {
    (plan.kept_replica.as_ref().map(get_identity), plan.better_node_id)
}

/// Returns whether `current` has damage that `accepted` did not name, and that the disk of an attested node could repair.
fn has_unaccepted_damage(accepted: &RecoveryPlan, current: &RecoveryPlan) -> bool {
    let has_new_loss = current.lost_offsets.iter().any(|offsets| !accepted.lost_offsets.contains(offsets));
    !current.stopped_node_ids.is_empty()
        && !accepted.has_unrepaired_damage
        && (current.has_unrepaired_damage || has_new_loss)
}

/// Returns the node of another replica that may have records which `kept` cannot read.
fn find_repair_source(replicas: &GroupReplicas, kept: &ReplicaStatus) -> Option<u32> {
    let is_source = |node_id: u32, replica: &ReplicaStatus| {
        // A replica without a leader may not know that its last entries are committed. One that has trimmed the range
        // still has the latest records of its keys.
        let end_offset = if replica.last_index > replica.commit_index { u64::MAX } else { replica.end_offset };
        let has_records = |range: &OffsetRange| {
            let (start, end) = (range.start_offset, range.end_offset.min(end_offset));
            start < end && !replica.lost_ranges.iter().any(|lost| lost.start_offset <= start && end <= lost.end_offset)
        };
        replica.generation == kept.generation
            && replica.last_index > 0
            && !std::ptr::eq(replica, kept)
            && (kept.damaged
                || (!kept.exhausted_source_node_ids.contains(&node_id) && kept.lost_ranges.iter().any(has_records)))
    };
    replicas.iter().find(|(node_id, replica)| is_source(**node_id, replica)).map(|(node_id, _)| *node_id)
}

#[derive(Debug, PartialEq, Eq)]
enum Progress {
    Pending,
    Complete,
    /// Another recovery has continued the group without the kept replica.
    Superseded,
}

fn get_progress(
    metadata: &ClusterMetadata,
    keep_node_id: u32,
    plan: &RecoveryPlan,
    replicas: &GroupReplicas,
) -> Progress {
    let is_placed = |node_id| metadata.list_placed_nodes(plan.group).any(|id| id == node_id);
    let has_new_generation = |replica: &ReplicaStatus| replica.generation > plan.previous_generation;
    let has_started =
        |replica: &ReplicaStatus, expected| has_new_generation(replica) && replica.started_generation == Some(expected);
    match replicas.get(&keep_node_id) {
        Some(kept) if kept.superseding_generation > 0 || has_started(kept, false) => return Progress::Superseded,
        Some(kept) if !has_new_generation(kept) => return Progress::Pending,
        None if is_placed(keep_node_id) => return Progress::Pending,
        None if replicas.values().any(|replica| has_started(replica, true)) => return Progress::Superseded,
        // A kept node outside the placement can hand the group over, and delete its replica, between two polls.
        _ => {}
    }
    let is_complete = find_leader(replicas).is_some_and(|(node_id, leader)| {
        has_new_generation(leader) && metadata.get_generation(plan.group) >= leader.generation && is_placed(node_id)
    });
    if is_complete { Progress::Complete } else { Progress::Pending }
}

/// Returns the plan to send again, if the kept node has lost the request in a restart, or if the register shows the
/// generation of an empty restart to be taken. Nodes on empty disks know no earlier recovery until the kept one has read
/// the register. The operator has accepted only the loss of `plan`.
fn replan_recovery(
    metadata: &ClusterMetadata,
    reports: &NodeReports,
    request: &RecoveryRequest,
    plan: &RecoveryPlan,
    replicas: &GroupReplicas,
    has_restarted: bool,
) -> Option<RecoveryPlan> {
    let kept = replicas.get(&request.keep_node_id)?;
    let is_generation_taken = plan.kept_replica.is_none() && kept.superseding_generation > plan.previous_generation;
    let is_request_lost = has_restarted && kept.generation <= plan.previous_generation;
    if !is_generation_taken && !is_request_lost {
        return None;
    }
    let copy_index = CopyIndex::new(metadata, reports);
    let restored_generation = find_restored_generation(reports);
    let next_plan =
        plan_group_recovery(metadata, reports, &copy_index, request, restored_generation, plan.group, replicas).ok()?;
    let is_accepted = get_loss(&next_plan) == get_loss(plan)
        && keeps_tails(plan, &next_plan)
        && next_plan.check_holders(request).is_ok();
    is_accepted.then_some(RecoveryPlan { kept_replica: plan.kept_replica, ..next_plan })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::operations::recovery::tests::{create_leaderless_reports, plan_group};
    use crate::test_support::{create_healthy_reports, create_metadata, get_node};

    #[test]
    fn plan_gains_the_tail_of_a_holder_that_has_started_and_never_drops_one() {
        let (metadata, mut reports) = crate::test_support::create_lost_survivor();
        let request = RecoveryRequest { groups: vec![0], keep_node_id: 4, stopped_node_ids: [0].into(), unix_ms: 0 };
        let plan_with_tail = plan_group(&metadata, &reports, 4).unwrap();
        reports.insert(1, Err("timeout".to_owned()));
        let silent_plan = plan_group(&metadata, &reports, 4).unwrap();
        let mut plan = silent_plan.clone();
        update_plan(&mut plan, plan_with_tail, &request).unwrap();
        assert_eq!(plan.create_recovery_request(Duration::ZERO).retained_tails.len(), 1);

        let result = update_plan(&mut plan, silent_plan, &request);
        assert!(matches!(result, Err(ClusterError::HoldersUnavailable { .. })), "{result:?}");
        reports.insert(1, Ok(NodeStatus::default()));
        let result = update_plan(&mut plan, plan_group(&metadata, &reports, 4).unwrap(), &request);
        assert!(matches!(result, Err(ClusterError::RecoveryPlanChanged { .. })), "{result:?}");
    }

    #[test]
    fn only_the_recovery_that_started_the_generation_is_complete() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_healthy_reports(&metadata);
        for node_id in [0, 1] {
            let replica = &mut get_node(&mut reports, node_id).replicas[0];
            (replica.generation, replica.started_generation) = (2, Some(node_id == 1));
        }
        let progress = [0, 1].map(|node_id| {
            let plan = plan_group(&metadata, &create_leaderless_reports(&metadata), node_id).unwrap();
            let metadata = ClusterMetadata { generations: [(0, 2)].into(), ..metadata.clone() };
            get_progress(&metadata, node_id, &plan, &index_replicas(&metadata, &reports)[0])
        });
        assert_eq!(progress, [Progress::Superseded, Progress::Complete]);
    }

    #[test]
    fn recovery_is_complete_after_the_kept_node_has_handed_the_group_over() {
        let mut metadata = create_metadata(2, 1);
        let plan = plan_group(&metadata, &create_leaderless_reports(&metadata), 0).unwrap();
        metadata.generations.insert(0, 2);
        let mut reports = create_healthy_reports(&metadata);
        for (is_other_recovery, expected) in [(false, Progress::Complete), (true, Progress::Superseded)] {
            let leader = &mut get_node(&mut reports, 0).replicas[0];
            (leader.generation, leader.started_generation) = (2, Some(is_other_recovery));
            assert_eq!(get_progress(&metadata, 3, &plan, &index_replicas(&metadata, &reports)[0]), expected);
        }
    }

    #[test]
    fn request_is_repeated_after_a_restart_unless_it_would_lose_more() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_leaderless_reports(&metadata);
        let plan = plan_group(&metadata, &reports, 0).unwrap();
        let request = RecoveryRequest { groups: vec![0], keep_node_id: 0, stopped_node_ids: [].into(), unix_ms: 0 };
        for (has_restarted, generation, last_index, is_expected) in
            [(false, 1, 1, false), (true, 1, 1, true), (true, 2, 1, false), (true, 1, 0, false)]
        {
            let kept = &mut get_node(&mut reports, 0).replicas[0];
            (kept.generation, kept.last_index) = (generation, last_index);
            let replicas = &index_replicas(&metadata, &reports)[0];
            let next_plan = replan_recovery(&metadata, &reports, &request, &plan, replicas, has_restarted);
            assert_eq!(next_plan.as_ref(), is_expected.then_some(&plan));
        }
    }

    #[test]
    fn replica_that_was_not_asked_is_a_source_unless_its_log_ends_before_the_lost_range() {
        let lost_ranges = vec![OffsetRange { start_offset: 10, end_offset: 12 }];
        for (offsets, commit_index, is_asked, expected) in [
            (0..20, 5, false, Some(1)),
            (20..20, 5, false, Some(1)),
            (0..10, 4, false, Some(1)),
            (0..10, 4, true, None),
            (0..10, 5, false, None),
        ] {
            let exhausted_source_node_ids = if is_asked { vec![1, 2] } else { vec![2] };
            let kept =
                ReplicaStatus { lost_ranges: lost_ranges.clone(), exhausted_source_node_ids, ..Default::default() };
            let (start_offset, end_offset) = (offsets.start, offsets.end);
            let other = ReplicaStatus { start_offset, end_offset, commit_index, last_index: 5, ..Default::default() };
            assert_eq!(find_repair_source(&[(0, &kept), (1, &other)].into(), &kept), expected, "{other:?}");
        }
    }

    #[test]
    fn damaged_peer_is_a_source_of_a_repair() {
        let replicas = [0, 1].map(|_| ReplicaStatus { damaged: true, last_index: 1, ..Default::default() });
        assert_eq!(find_repair_source(&(0..).zip(&replicas).collect(), &replicas[0]), Some(1));
        assert_eq!(find_repair_source(&[(0, &replicas[0])].into(), &replicas[0]), None);
    }

    #[test]
    fn kept_replica_is_verified_unless_the_other_is_known_to_be_empty() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_leaderless_reports(&metadata);
        assert!(needs_verification(&plan_group(&metadata, &reports, 0).unwrap()));
        get_node(&mut reports, 1).replicas[0].last_index = 0;
        assert!(!needs_verification(&plan_group(&metadata, &reports, 0).unwrap()));
        reports.insert(1, Err("timeout".to_owned()));
        assert!(needs_verification(&plan_group(&metadata, &reports, 0).unwrap()));
    }

    #[test]
    fn damage_after_the_plan_needs_a_new_one_if_a_node_is_attested() {
        let metadata = create_metadata(1, 1);
        let mut reports = create_leaderless_reports(&metadata);
        reports.insert(1, Err("timeout".to_owned()));
        let accepted = plan_group(&metadata, &reports, 0).unwrap();
        get_node(&mut reports, 0).replicas[0].damaged = true;
        let current = plan_group(&metadata, &reports, 0).unwrap();
        assert!(has_unaccepted_damage(&accepted, &current));
        assert!(!has_unaccepted_damage(&current, &current) && !has_unaccepted_damage(&accepted, &accepted));
    }
}
