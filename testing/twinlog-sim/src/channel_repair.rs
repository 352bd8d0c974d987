//! Runs the operator's repair of channels against the simulated cluster.

use std::cell::RefCell;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use twinlog_cluster::{RepairMode, RepairPlan, RepairScope, execute_repair, plan_repair};
use twinlog_proto::limits::REMAINDER_CURSOR_NAME;
use twinlog_proto::v1::{self as api, ErrorCode, call::Request, call_reply::Result as CallResult};

use crate::{Simulation, Violation, violation::require};

/// Executes the calls of a repair one by one.
struct RepairClient<'a> {
    simulation: &'a mut Simulation,
    /// The further calls fail, as if the command had been killed.
    remaining_call_count: usize,
    violation: Option<Violation>,
}

impl<'a> RepairClient<'a> {
    fn new(simulation: &'a mut Simulation, max_call_count: usize) -> RefCell<Self> {
        RefCell::new(Self { simulation, remaining_call_count: max_call_count, violation: None })
    }

    /// Like the client library, and unlike the simulator's own clients, does not repeat a read of lost data.
    fn execute_request(&mut self, group: u32, request: Request) -> Result<Option<CallResult>, Violation> {
        if let Some([leader, _]) = self.simulation.find_pair(group).filter(|_| !request.is_write()) {
            match self.simulation.call_node(leader, group, request.clone())? {
                Some(CallResult::Error(error)) if error.code() != ErrorCode::DataDamaged || error.repair_pending => {}
                None => {}
                result => return Ok(result),
            }
        }
        self.simulation.execute_request(group, request)
    }

    fn call_group(&mut self, group: u32, mut request: Request) -> CallResult {
        let mut result = None;
        if self.violation.is_none() && self.remaining_call_count > 0 {
            self.remaining_call_count -= 1;
            request.set_no_forward(true);
            match self.execute_request(group, request) {
                Ok(call_result) => result = call_result,
                Err(violation) => self.violation = Some(violation),
            }
        }
        result.unwrap_or_else(|| CallResult::Error(api::Error::outcome_unknown(ErrorCode::Unavailable, "no reply")))
    }
}

/// Returns the output of `future`, which only waits for calls of `client`.
fn run_to_completion<T>(client: &RefCell<RepairClient<'_>>, future: impl Future<Output = T>) -> Result<T, Violation> {
    let mut future = pin!(future);
    loop {
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return client.borrow_mut().violation.take().map_or(Ok(output), Err);
        }
    }
}

impl Simulation {
    /// Returns the plan of `twinlog credits repair`. Only a loss justifies each of its channels.
    pub fn plan_channel_repair(&mut self, scope: RepairScope) -> Result<Result<RepairPlan, api::Error>, Violation> {
        self.plan_channel_repair_with(scope, |_, _, _| {})
    }

    /// The same, and runs `prepare_call` before each call of the repair.
    pub fn plan_channel_repair_with(
        &mut self,
        scope: RepairScope,
        prepare_call: impl Fn(&mut Self, u32, &Request),
    ) -> Result<Result<RepairPlan, api::Error>, Violation> {
        let group_count = self.config.group_count;
        let client = RepairClient::new(self, usize::MAX);
        let caller = async |group, request| {
            prepare_call(client.borrow_mut().simulation, group, &request);
            client.borrow_mut().call_group(group, request)
        };
        let plan = run_to_completion(&client, plan_repair(&caller, group_count, scope, RepairMode::Execution))?;
        for channel in plan.iter().flat_map(|plan| &plan.channels) {
            let id = (channel.source_group, channel.destination_group);
            require!(self.checker.may_have_stopped(id), Conservation, "{channel:?} has had no loss");
            if !channel.is_complete {
                self.checker.record_incomplete_repair(id)?;
            }
            self.statistics.add_count("incomplete_repairs", u64::from(!channel.is_complete));
            self.statistics.add_count("planned_reversals", channel.reversals.len() as u64);
            self.statistics.add_count("planned_replays", channel.replays.len() as u64);
        }
        Ok(plan)
    }

    /// Executes `plan` with `--accept-incomplete`, and stops after `max_call_count` calls.
    pub fn execute_channel_repair(
        &mut self,
        plan: &RepairPlan,
        max_call_count: usize,
    ) -> Result<Result<(), api::Error>, Violation> {
        let client = RepairClient::new(self, max_call_count);
        let caller = async |group, request| client.borrow_mut().call_group(group, request);
        run_to_completion(&client, execute_repair(&caller, plan, true, |_, _| {}))
    }

    /// Tries a repair if a node reports a stopped channel or an unchecked group, and returns whether one does.
    pub(crate) fn repair_reported_channels(&mut self) -> Result<bool, Violation> {
        let statuses = self.list_transfer_statuses()?;
        for channel in statuses.iter().flat_map(|status| &status.stopped_channels) {
            let has_cause = self.checker.may_have_stopped((channel.source_group, channel.destination_group));
            require!(has_cause, Liveness, "{channel:?} has had no loss");
        }
        let is_due = statuses.iter().any(|status| status.stopped_channel_count + status.unchecked_group_count > 0);
        if is_due && let Ok(plan) = self.plan_channel_repair(RepairScope::UncheckedGroups)? {
            self.execute_channel_repair(&plan, usize::MAX)?.ok();
            self.delete_remainder_cursors()?;
        }
        Ok(is_due)
    }

    /// Ends the alert of each incomplete repair, like an operator who has corrected the trial balance.
    pub fn delete_remainder_cursors(&mut self) -> Result<(), Violation> {
        for group in self.checker.list_incomplete_destinations() {
            let request = api::DeleteCursorRequest {
                group,
                name: REMAINDER_CURSOR_NAME.into(),
                no_forward: true,
                ..Default::default()
            };
            self.execute_request(group, request.into())?;
        }
        Ok(())
    }
}
