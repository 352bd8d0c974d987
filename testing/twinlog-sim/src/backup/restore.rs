//! Restores a snapshot into a new simulated cluster whose nodes fail, with two concurrent processes that restart at random.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use twinlog_proto::v1::{
    Call, CallReply, ErrorCode, GetRequest, ReadRequest, Record, RestorePhase, RestoreReply, RestoreRequest,
    RestoreSource, RestoreStep, call::Request, call_reply::Result as CallResult,
};
use twinlog_shard::{ClientId, Input};
use twinlog_state_machine::{Command, get_command};

use super::convert_error;
use super::replay::{GroupBackup, ReplayedGroup};
use crate::violation::{require, violation};
use crate::{Fault, Simulation, SimulationConfig, Target, Violation, config::choose};

pub(crate) const RESTORE_CLIENT_ID: ClientId = ClientId(u64::MAX - 1);
const STEP_INTERVAL: Duration = Duration::from_millis(5);
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);
/// The faults and the restarts of the processes end after this time, and the restore must end within the next.
const FAULT_DURATION: Duration = Duration::from_secs(3);
const RESTORE_TIMEOUT: Duration = Duration::from_secs(60);
const PROCESS_COUNT: usize = 2;

/// The calls of a restore and of its check. The checker does not know their requests.
#[derive(Default)]
pub(crate) struct RestoreCalls {
    call_count: u64,
    results: BTreeMap<u64, CallResult>,
}

impl RestoreCalls {
    pub fn record_reply(&mut self, CallReply { id, result }: CallReply) {
        self.results.extend(Some(id).zip(result));
    }
}

/// A restore of one snapshot.
pub(super) struct Restore {
    pub logical_time: u64,
    /// Each with the group that the committed log has at `logical_time`.
    pub groups: Vec<(GroupBackup, ReplayedGroup)>,
}

/// What `twinlog backup restore` has in memory.
#[derive(Default)]
struct RestoreProcess {
    /// Every group finishes it before any starts the next.
    step: RestoreStep,
    groups: Vec<GroupProgress>,
}

#[derive(Default)]
struct GroupProgress {
    requests: VecDeque<RestoreRequest>,
    /// The ID and the deadline of the call with the first request.
    attempt: Option<(u64, Duration)>,
    last_reply: RestoreReply,
}

impl Restore {
    /// Runs the restore in a cluster that starts at the time of `original`, and compares its groups.
    pub fn run_in_new_cluster(&self, original: &mut Simulation) -> Result<(), Violation> {
        let (node_count, group_count) = (choose(&mut original.random, &[2, 4]), original.config.group_count);
        let config = SimulationConfig {
            request_rate: 0.0,
            ..SimulationConfig::new(original.config.seed, node_count, group_count)
        };
        let mut target = Simulation::start_at(config, original.now)?;
        target.checker.ignore_commands();
        let restart_count = self.run_processes(&mut target)?;
        original.statistics.add_count("restore_restarts", restart_count);
        original.statistics.add_count("restore_faults", target.fault_count);
        for (group, (backup, expected)) in (0..).zip(&self.groups) {
            target.check_restored_log(group, expected, &backup.lost_offsets)?;
            target.check_restored_records(group, expected)?;
            target.check_restored_keys(group, expected, &backup.lost_offsets)?;
            original.statistics.add_count("restored_groups", 1);
        }
        Ok(())
    }

    /// Returns the number of restarts once both processes have opened every group.
    fn run_processes(&self, target: &mut Simulation) -> Result<u64, Violation> {
        let (fault_end_time, mut restart_count) = (target.now + FAULT_DURATION, 0);
        let batch_bytes = choose(&mut target.random, &[300, 2000, 20_000]);
        let mut processes = Vec::from_iter((0..PROCESS_COUNT).map(|_| RestoreProcess::default()));
        while !processes.is_empty() {
            require!(target.now < fault_end_time + RESTORE_TIMEOUT, Liveness, "the restore has not ended");
            let has_faults = target.now < fault_end_time;
            if has_faults && target.faults.is_empty() && target.random.random_ratio(1, 40) {
                target.inject_restore_fault();
            }
            for process in &mut processes {
                if has_faults && target.random.random_ratio(1, 200) {
                    (*process, restart_count) = (RestoreProcess::default(), restart_count + 1);
                }
                if process.is_waiting() {
                    self.start_next_step(process, batch_bytes)?;
                }
                for (group, progress) in (0..).zip(&mut process.groups) {
                    target.advance_restored_group(group, self.logical_time, progress)?;
                }
            }
            processes.retain(|process| process.step != RestoreStep::Open || !process.is_waiting());
            target.run_for(STEP_INTERVAL)?;
        }
        target.end_all_faults();
        Ok(restart_count)
    }

    fn start_next_step(&self, process: &mut RestoreProcess, batch_bytes: usize) -> Result<(), Violation> {
        process.groups.resize_with(self.groups.len(), GroupProgress::default);
        process.step = match process.step {
            RestoreStep::Begin => RestoreStep::Load,
            RestoreStep::Load => RestoreStep::Open,
            _ => RestoreStep::Begin,
        };
        let times = process.groups.iter().map(|group| group.last_reply.logical_time);
        let min_logical_time = times.fold(self.logical_time, u64::max) + 1;
        for (group, (backup, _)) in process.groups.iter_mut().zip(&self.groups) {
            let position = group.last_reply.state.and_then(|state| state.position).unwrap_or_default();
            group.requests = match process.step {
                RestoreStep::Load => {
                    backup.list_requests(batch_bytes, position.command_count).map_err(convert_error)?
                }
                step => {
                    let backed_up_generation = backup.plan.max_generation;
                    [RestoreRequest { step: step.into(), min_logical_time, backed_up_generation, ..Default::default() }]
                        .into()
                }
            };
        }
        Ok(())
    }
}

impl RestoreProcess {
    fn is_waiting(&self) -> bool {
        self.groups.iter().all(|group| group.requests.is_empty())
    }
}

impl Simulation {
    fn inject_restore_fault(&mut self) {
        let node_id = self.random.random_range(0..self.config.node_count);
        let faults = [
            Fault::Kill { node_id },
            Fault::PowerLoss { node_id },
            Fault::Pause { node_id },
            Fault::Cut { from: Target::Rack(0), to: Target::Rack(1) },
        ];
        let (fault, duration) = (choose(&mut self.random, &faults), self.draw_duration(Duration::from_millis(500)));
        self.inject_fault(fault, duration);
    }

    /// Sends `request` to the group's leader, or else to a random replica. Returns the ID of the call.
    fn send_restore_call(&mut self, group: u32, request: Request) -> u64 {
        let node_ids = Vec::from_iter(self.get_metadata().groups[group as usize].list_node_ids());
        let is_leader = |node_id: &u32| self.get_replica(*node_id, group).is_some_and(|replica| replica.is_leader());
        let node_id = node_ids.iter().copied().find(is_leader).unwrap_or_else(|| choose(&mut self.random, &node_ids));
        self.restore_calls.call_count += 1;
        let id = self.restore_calls.call_count;
        if let Some(process) = self.get_process(node_id) {
            let calls = vec![Call { id, timeout_ms: 0, request: Some(request) }];
            self.deliver_input(process.key, Input::Calls { client_id: RESTORE_CLIENT_ID, calls });
        }
        id
    }

    fn advance_restored_group(
        &mut self,
        group: u32,
        logical_time: u64,
        progress: &mut GroupProgress,
    ) -> Result<(), Violation> {
        if let Some((call_id, deadline)) = progress.attempt {
            match self.restore_calls.results.remove(&call_id).map(RestoreReply::try_from) {
                None if self.now < deadline => return Ok(()),
                None => {}
                Some(Ok(reply)) => {
                    progress.requests.pop_front();
                    progress.last_reply = reply;
                }
                Some(Err(error)) => {
                    require!(error.code() != ErrorCode::InvalidArgument, Backup, "group {group}: {}", error.message);
                }
            }
        }
        let source = RestoreSource { backup_hash: 1, logical_time, generation: logical_time, had_recovery: true };
        progress.attempt = progress.requests.front().map(|request| {
            let request = RestoreRequest { group, source: Some(source), ..request.clone() };
            (self.send_restore_call(group, request.into()), self.now + ATTEMPT_TIMEOUT)
        });
        Ok(())
    }

    /// Requires that the committed log up to the end of the load gives `expected`.
    fn check_restored_log(
        &self,
        group: u32,
        expected: &ReplayedGroup,
        lost_offsets: &[Range<u64>],
    ) -> Result<(), Violation> {
        let mut log = self.checker.list_committed_logs(group as usize).pop().expect("a group has a history");
        let end_index = log.iter().position(|entry| {
            matches!(get_command(entry), Some(Command::RestorePhase(state)) if state.phase() == RestorePhase::Loaded)
        });
        log.truncate(end_index.ok_or_else(|| violation!(Backup, "group {group} is open, but was never loaded"))?);
        let difference = ReplayedGroup::from_entries(&log).find_difference(expected, lost_offsets);
        require!(difference.is_none(), Backup, "the restored group {group} differs in its {difference:?}");
        Ok(())
    }

    /// Requires that the open group returns the records of `expected`.
    fn check_restored_records(&mut self, group: u32, expected: &ReplayedGroup) -> Result<(), Violation> {
        let add_payment = |record: Record| Record { payment: expected.payments.get(&record.offset).cloned(), ..record };
        let expected_records =
            Vec::from_iter(expected.iterate_retained_records().cloned().map(Record::from).map(add_payment));
        let mut records: Vec<Record> = Vec::new();
        while let Some(next_record) = expected_records.get(records.len()) {
            let request =
                ReadRequest { group, from_offset: next_record.offset, no_forward: true, ..Default::default() };
            match self.execute_restored_read(group, request.into())? {
                CallResult::Read(reply) if !reply.records.is_empty() => records.extend(reply.records),
                result => return Err(violation!(Backup, "a read of the restored group {group} gives {result:?}")),
            }
        }
        require!(records.starts_with(&expected_records), Backup, "the restored group {group} returns other records");
        Ok(())
    }

    /// Requires that the open group returns the keys of `expected`, unless a credit has changed them since.
    fn check_restored_keys(
        &mut self,
        group: u32,
        expected: &ReplayedGroup,
        lost_offsets: &[Range<u64>],
    ) -> Result<(), Violation> {
        let end_offset = expected.get_state().get_next_offset();
        for (key, expected_record) in expected.list_client_keys(lost_offsets) {
            let request = GetRequest { group: Some(group), no_forward: true, ..GetRequest::new([key.clone()]) };
            let result = self.execute_restored_read(group, request.into())?;
            let describe_record = |record: &Record| (record.offset, record.value.clone());
            let expected_record = expected_record.map(|record| (record.offset, record.value.clone()));
            let is_correct = matches!(&result, CallResult::Get(reply) if {
                let record = reply.results[0].record.as_ref();
                record.is_some_and(|record| record.offset >= end_offset) || record.map(describe_record) == expected_record
            });
            require!(
                is_correct,
                Backup,
                "key {key:?} of the restored group {group} is {result:?}, not {expected_record:?}"
            );
        }
        Ok(())
    }

    /// Repeats `request` while the group has no leader that answers.
    fn execute_restored_read(&mut self, group: u32, request: Request) -> Result<CallResult, Violation> {
        let deadline = self.now + RESTORE_TIMEOUT;
        while self.now < deadline {
            let (call_id, end_time) = (self.send_restore_call(group, request.clone()), self.now + ATTEMPT_TIMEOUT);
            while !self.restore_calls.results.contains_key(&call_id) && self.run_next_event(end_time)? {}
            match self.restore_calls.results.remove(&call_id) {
                Some(CallResult::Error(error))
                    if matches!(error.code(), ErrorCode::NotLeader | ErrorCode::Unavailable) => {}
                Some(result) => return Ok(result),
                None => {}
            }
            self.run_for(STEP_INTERVAL)?;
        }
        Err(violation!(Liveness, "the restored group {group} does not answer {request:?}"))
    }
}
