//! Restores a snapshot of one simulated cluster into another, with two concurrent processes that restart at random.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use twinlog_proto::v1::call_reply::Result as CallResult;
use twinlog_proto::v1::{Call, CallReply, ErrorCode, RestorePhase, RestoreReply, RestoreRequest, RestoreSource, RestoreStep};
use twinlog_shard::{ClientId, Input};
use twinlog_state_machine::{CommandEncoder, RestoreStream, RestoreStreamError, get_command_bytes};

use crate::checker::GroupBackup;
use crate::config::choose;
use crate::event::Event;
use crate::violation::{require, violation};
use crate::{Simulation, SimulationConfig, Violation};

pub(crate) const RESTORE_CLIENT_ID: ClientId = ClientId(u64::MAX - 1);
const STEP_INTERVAL: Duration = Duration::from_millis(5);
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);
const PROCESS_COUNT: usize = 2;

/// A restore into the simulated cluster.
pub(crate) struct Restore {
    source: RestoreSource,
    backups: Vec<GroupBackup>,
    batch_bytes: usize,
    processes: Vec<RestoreProcess>,
    call_count: u64,
    results: BTreeMap<u64, CallResult>,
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
    /// Gives each group of `process` the requests of the next step. After the last one the process starts again.
    fn start_next_step(&self, process: &mut RestoreProcess) -> Result<(), RestoreStreamError> {
        process.groups.resize_with(self.backups.len(), GroupProgress::default);
        process.step = match process.step {
            RestoreStep::Begin => RestoreStep::Load,
            RestoreStep::Load => RestoreStep::Open,
            _ => RestoreStep::Begin,
        };
        let times = process.groups.iter().map(|group| group.last_reply.logical_time);
        let min_logical_time = times.fold(self.source.logical_time, u64::max) + 1;
        for (group, backup) in process.groups.iter_mut().zip(&self.backups) {
            group.requests = match process.step {
                RestoreStep::Load => self.list_load_requests(backup, &group.last_reply)?,
                step => [RestoreRequest { step: step.into(), min_logical_time, ..Default::default() }].into(),
            };
        }
        Ok(())
    }

    fn list_load_requests(
        &self,
        backup: &GroupBackup,
        reply: &RestoreReply,
    ) -> Result<VecDeque<RestoreRequest>, RestoreStreamError> {
        let position = reply.state.and_then(|state| state.position).unwrap_or_default();
        let start_offset = backup.base.as_ref().map(|(_, state)| state.get_start_offset());
        let mut stream = RestoreStream::new(self.batch_bytes, position.command_count, |_| false, start_offset);
        if let Some((index, state)) = &backup.base {
            stream.add_base_state(index.0, &state.encode());
        }
        let encoder = &mut CommandEncoder::default();
        for entry in &backup.entries {
            get_command_bytes(entry).map(|command| stream.add_entry(encoder, entry.index.0, command)).transpose()?;
        }
        stream.finish_entries(encoder)?;
        Ok(std::iter::from_fn(|| stream.pop_request()).collect())
    }
}

impl Simulation {
    /// Loses this cluster, and starts to restore a random snapshot of it into a new one. The clients of the new cluster
    /// start with [`Self::set_request_rate`], and also repeat the old cluster's requests.
    pub fn start_restored_cluster(mut self, config: SimulationConfig) -> Result<Self, Violation> {
        let logical_time = self.checker.draw_snapshot_time(&mut self.random);
        let mut target = Self::start_at(config, self.now + choose(&mut self.random, &[0, 1, 30].map(Duration::from_secs)))?;
        target.checker = self.checker.into_restored_checker(logical_time);
        target.clients.adopt_old_requests(self.clients, &target.checker);
        target.set_request_rate(0.0);
        let groups = 0..target.config.group_count as usize;
        let backups: Vec<_> =
            groups.map(|group| target.checker.get_restored_snapshot(group).draw_backup(&mut self.random)).collect();
        let bases = backups.iter().filter_map(|backup| backup.base.as_ref());
        let trimmed_count = bases.filter(|(_, state)| state.get_start_offset() > 0).count();
        target.statistics.add_count("restored_trimmed_bases", trimmed_count as u64);
        target.restore = Some(Restore {
            // The checker finds histories by the replicas' generation, which a restore does not raise.
            source: RestoreSource { backup_hash: 1, logical_time, generation: 1, had_recovery: false },
            backups,
            batch_bytes: choose(&mut self.random, &[300, 2000, 20_000]),
            processes: (0..PROCESS_COUNT).map(|_| RestoreProcess::default()).collect(),
            call_count: 0,
            results: BTreeMap::new(),
        });
        target.schedule(Duration::ZERO, Event::StepRestore);
        Ok(target)
    }

    /// Returns whether every group has committed `phase` or a later one.
    pub fn has_reached_restore_phase(&self, phase: RestorePhase) -> bool {
        (0..self.config.group_count as usize).all(|group| self.checker.get_history(group).1.restore_phase >= phase)
    }

    /// Returns whether a process has reported success, or there is no restore.
    pub fn is_restore_finished(&self) -> bool {
        self.restore.as_ref().is_none_or(|restore| restore.processes.len() < PROCESS_COUNT)
    }

    pub(crate) fn step_restore(&mut self) -> Result<(), Violation> {
        let Some(mut restore) = self.restore.take() else { return Ok(()) };
        for mut process in std::mem::take(&mut restore.processes) {
            if self.random.random_ratio(1, 400) {
                self.statistics.add_count("restore_restarts", 1);
                process = RestoreProcess::default();
            }
            if process.groups.iter().all(|group| group.requests.is_empty()) {
                if process.step == RestoreStep::Open {
                    continue;
                }
                restore.start_next_step(&mut process).map_err(|error| violation!(Stability, "{error}"))?;
            }
            for (group, progress) in (0..).zip(&mut process.groups) {
                self.advance_restored_group(&mut restore, group, progress)?;
            }
            restore.processes.push(process);
        }
        restore.results.clear();
        if !restore.processes.is_empty() {
            self.restore = Some(restore);
            self.schedule(STEP_INTERVAL, Event::StepRestore);
        }
        Ok(())
    }

    fn advance_restored_group(
        &mut self,
        restore: &mut Restore,
        group: u32,
        progress: &mut GroupProgress,
    ) -> Result<(), Violation> {
        let node_ids: Vec<_> = self.get_metadata().groups[group as usize].list_node_ids().collect();
        let mut node_id = choose(&mut self.random, &node_ids);
        if let Some((call_id, deadline)) = progress.attempt {
            match restore.results.remove(&call_id).map(RestoreReply::try_from) {
                None if self.now < deadline => return Ok(()),
                None => {}
                Some(Ok(reply)) => {
                    progress.requests.pop_front();
                    (progress.last_reply, node_id) = (reply, reply.header.unwrap_or_default().leader_node_id);
                }
                Some(Err(error)) => {
                    require!(error.code() != ErrorCode::InvalidArgument, Durability, "group {group}: {}", error.message)
                }
            }
        }
        progress.attempt = None;
        if let Some((request, process)) = progress.requests.front().zip(self.get_process(node_id)) {
            restore.call_count += 1;
            progress.attempt = Some((restore.call_count, self.now + ATTEMPT_TIMEOUT));
            let request = Some(RestoreRequest { group, source: Some(restore.source), ..request.clone() }.into());
            let calls = vec![Call { id: restore.call_count, timeout_ms: 0, request }];
            self.deliver_input(process.key, Input::Calls { client_id: RESTORE_CLIENT_ID, calls });
        }
        Ok(())
    }

    pub(crate) fn record_restore_replies(&mut self, replies: Vec<CallReply>) -> Result<(), Violation> {
        for CallReply { id, result } in replies {
            if let Some(CallResult::Restore(reply)) = &result {
                self.statistics.add_count("restore_steps", 1);
                self.checker.check_restore_reply(reply)?;
            }
            self.restore.iter_mut().for_each(|restore| restore.results.extend(Some(id).zip(result.clone())));
        }
        Ok(())
    }
}
