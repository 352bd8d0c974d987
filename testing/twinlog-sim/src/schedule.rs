//! Random fault schedules.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use twinlog_cluster::{MetadataChange, MoveGoal};
use twinlog_consensus::BlockedReason;
use twinlog_proto::format::ClusterVersion;
use twinlog_proto::v1::{NodeInfo, NodeState};
use twinlog_witness::RecordSchedule;

use crate::{
    Fault, Simulation, SimulationConfig, Statistics, Target, Violation, clock::CLOCK_ERRORS_MS, config::choose,
    violation::violation,
};

/// The longest wait for the bypass of a slow node. Other faults can prevent it.
const SLOW_NODE_TIMEOUT: Duration = Duration::from_secs(3);

/// The result of a seed without a violation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunSummary {
    pub simulated_time: Duration,
    pub statistics: Statistics,
    /// A hash of every frame and its time, which differs between any two different runs.
    pub digest: u64,
}

/// The kinds of steps in a schedule. Each seed uses a random subset, so that rare combinations of a
/// few kinds occur often.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Cut,
    Flap,
    Delay,
    ResetConnections,
    Kill,
    PowerLoss,
    CrashDuringIo,
    Stop,
    Pause,
    SlowDisk,
    SlowJobs,
    FullDisk,
    FlushError,
    WrongClock,
    WitnessDelay,
    WitnessLimit,
    WitnessStall,
    FaultyProxy,
    Move,
    Wipe,
    Rollback,
    Copy,
    FlipBit,
    /// Damages a data file on any node at any time, so records can be lost.
    DamageAnyCopy,
    LoseStore,
    Recover,
}

/// Each action with the percentage of the seeds that use it.
const ACTION_PERCENTAGES: [(Action, u32); 23] = [
    (Action::Cut, 80),
    (Action::Flap, 20),
    (Action::Delay, 30),
    (Action::ResetConnections, 20),
    (Action::Kill, 40),
    (Action::PowerLoss, 40),
    (Action::CrashDuringIo, 40),
    (Action::Stop, 25),
    (Action::Pause, 30),
    (Action::SlowDisk, 25),
    (Action::SlowJobs, 40),
    (Action::FullDisk, 15),
    (Action::FlushError, 15),
    (Action::WrongClock, 50),
    (Action::WitnessDelay, 40),
    (Action::WitnessLimit, 15),
    (Action::Move, 35),
    (Action::Wipe, 20),
    (Action::Rollback, 25),
    (Action::FlipBit, 15),
    (Action::DamageAnyCopy, 15),
    (Action::LoseStore, 10),
    (Action::Recover, 10),
];

/// Runs the cluster and the fault schedule that `seed` determines. A panic is a violation too.
pub fn run_seed(seed: u64) -> Result<RunSummary, Violation> {
    catch_panic(|| run_schedule(seed, |_| {}, false))
}

/// Like [`run_seed`], with transfers, holds and seals among at least two groups.
pub fn run_transfer_seed(seed: u64) -> Result<RunSummary, Violation> {
    catch_panic(|| run_schedule(seed, SimulationConfig::draw_transfer_load, false))
}

/// Like [`run_transfer_seed`], with ledgers and the rules of accounts. One seed in five has a backup.
pub fn run_ledger_seed(seed: u64) -> Result<RunSummary, Violation> {
    catch_panic(|| run_schedule(seed, SimulationConfig::draw_account_load, seed.is_multiple_of(5)))
}

/// Like [`run_seed`], or in two of three seeds like [`run_transfer_seed`], with a backup that starts under load.
pub fn run_backup_seed(seed: u64) -> Result<RunSummary, Violation> {
    catch_panic(|| {
        run_schedule(
            seed,
            if (seed / 12).is_multiple_of(3) { |_| {} } else { SimulationConfig::draw_transfer_load },
            true,
        )
    })
}

/// Like [`run_seed`], with consumers and their cursors.
pub fn run_consumer_seed(seed: u64) -> Result<RunSummary, Violation> {
    catch_panic(|| run_schedule(seed, SimulationConfig::add_consumers, false))
}

/// Like [`run_seed`], with histories and reads from a time. Odd seeds have transfers too.
pub fn run_history_seed(seed: u64) -> Result<RunSummary, Violation> {
    catch_panic(|| {
        run_schedule(
            seed,
            |config| {
                config.history_share = 0.3;
                if config.seed % 2 == 1 {
                    config.draw_transfer_load();
                }
            },
            false,
        )
    })
}

/// Like [`run_transfer_seed`], with faults that strike while commits bypass a slow node. Every fourth seed has a backup.
pub fn run_slow_node_seed(seed: u64) -> Result<RunSummary, Violation> {
    catch_panic(|| run_schedule(seed, SimulationConfig::add_slow_nodes, (seed / 12).is_multiple_of(4)))
}

/// Like [`run_seed`], with WAL files that change between copies and parity at the simulation's small flushes. Odd seeds
/// have transfers too.
pub fn run_striped_wal_seed(seed: u64) -> Result<RunSummary, Violation> {
    let edit_config = |config: &mut SimulationConfig| {
        config.storage.min_striped_flush_bytes = Some(200);
        config.storage.max_wal_file_bytes = config.storage.max_wal_file_bytes.max(16 << 10);
        if config.seed % 2 == 1 {
            config.draw_transfer_load();
        }
    };
    catch_panic(|| run_schedule(seed, edit_config, false))
}

pub(crate) fn catch_panic(run: impl FnOnce() -> Result<RunSummary, Violation>) -> Result<RunSummary, Violation> {
    catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Err(violation!(Stability, "panic: {}", message.unwrap_or("no message")))
    })
}

fn run_schedule(seed: u64, edit_config: fn(&mut SimulationConfig), has_backup: bool) -> Result<RunSummary, Violation> {
    // The schedule has its own generator, so that a change to the product leaves a seed's faults as they are.
    let mut random = SmallRng::seed_from_u64(!seed);
    let mut config = SimulationConfig::draw(seed, &mut random);
    config.draw_disk_capacity();
    edit_config(&mut config);
    let mut actions = draw_actions(seed, &mut random);
    if config.has_slow_nodes && !actions.contains(&Action::FlipBit) {
        actions.push(Action::Wipe);
    }
    tracing::info!(?config, ?actions, "the simulation starts");
    let time_scale = Duration::from_millis(choose(&mut random, &[150, 600, 1500]));
    let mut schedule = Schedule { simulation: Simulation::start(config)?, random, time_scale };
    if has_backup {
        schedule.simulation.start_backup(time_scale * (seed % 5) as u32);
    }
    let max_action_count = choose(&mut schedule.random, &[8, 20, 20, 50]);
    let action_count = schedule.random.random_range(3..max_action_count);
    // A third of the clusters that start at the oldest version stay there.
    let finalization_index = SmallRng::seed_from_u64(seed).random_range(0..action_count * 3 / 2);
    // A third of the seeds try to overload their nodes once.
    let mut overload_random = SmallRng::seed_from_u64(seed.rotate_left(16));
    let overload_index = overload_random.random_range(0..action_count * 3);
    // A quarter of the seeds have one outage of a disk's reads.
    let mut read_error_random = SmallRng::seed_from_u64(seed.rotate_left(40));
    let read_error_index = read_error_random.random_range(0..action_count * 4);
    let mut stall_end_time = Duration::ZERO;
    for action_index in 0..action_count {
        if schedule.simulation.config.has_slow_nodes {
            schedule.slow_down_node()?;
        }
        schedule.wait()?;
        if action_index == finalization_index && schedule.simulation.config.format_version < ClusterVersion::NEWEST {
            schedule.simulation.finalize_upgrade()?;
        }
        if action_index == overload_index && !actions.contains(&Action::FullDisk) {
            stall_end_time = schedule.simulation.overload_nodes(&mut overload_random);
        }
        if action_index == read_error_index {
            let node_id = read_error_random.random_range(0..schedule.simulation.config.node_count);
            let duration = Duration::from_millis(choose(&mut read_error_random, &[100, 2000, 15_000]));
            schedule.simulation.inject_fault(Fault::ReadErrors { node_id }, duration);
        }
        let action = choose(&mut schedule.random, &actions);
        schedule.perform_action(action)?;
    }
    schedule.wait()?;
    let Schedule { mut simulation, mut random, .. } = schedule;
    // The end of a fault does not end a flush that it has delayed, and the operator forces each recovery only once.
    simulation.run_for(stall_end_time.saturating_sub(simulation.now))?;
    if random.random() {
        simulation.set_request_rate(0.0);
    }
    if has_backup { simulation.finish_with_backup() } else { simulation.finish() }?;
    simulation.check_formats()?;
    simulation.count_account_outcomes();
    let (simulated_time, digest) = (simulation.now, simulation.digest.digest());
    Ok(RunSummary { simulated_time, statistics: simulation.take_statistics(), digest })
}

fn draw_actions(seed: u64, random: &mut SmallRng) -> Vec<Action> {
    let mut actions: Vec<Action> = ACTION_PERCENTAGES
        .iter()
        .filter(|(_, percentage)| random.random_ratio(*percentage, 100))
        .map(|(action, _)| *action)
        .collect();
    // This takes no random number, so that the other seeds keep their schedules.
    if seed % 7 == 5 {
        actions.push(Action::Copy);
    }
    if seed % 11 == 8 {
        actions.extend([Action::WitnessStall, Action::FaultyProxy]);
    }
    // Damaged data can be repaired only while the peer's copy survives.
    if actions.contains(&Action::FlipBit) {
        actions.retain(|action| {
            !matches!(
                action,
                Action::Wipe
                    | Action::Rollback
                    | Action::Copy
                    | Action::Recover
                    | Action::LoseStore
                    | Action::DamageAnyCopy
            )
        });
    }
    // A disk from before the loss of the store has no register to be checked against (R10.1).
    if actions.contains(&Action::LoseStore) {
        actions.retain(|action| !matches!(action, Action::Rollback | Action::Copy));
    }
    actions.push(Action::Cut);
    actions
}

struct Schedule {
    simulation: Simulation,
    random: SmallRng,
    /// The typical pause between two actions, and the typical duration of a fault.
    time_scale: Duration,
}

impl Schedule {
    fn draw_duration(&mut self) -> Duration {
        let limit = choose(&mut self.random, &[0.02, 1.0, 1.0, 3.0]);
        self.time_scale.mul_f64(self.random.random_range(0.0..limit))
    }

    /// Waits for a random time, or until shortly after the next register write, where most races are.
    fn wait(&mut self) -> Result<(), Violation> {
        let deadline = self.simulation.now + self.draw_duration();
        let (stops_at_write, latency_count) = (self.random.random_ratio(1, 3), self.random.random_range(0.0..4.0));
        let write_count = self.simulation.store.write_count;
        while self.simulation.run_next_event(deadline)? {
            if stops_at_write && self.simulation.store.write_count > write_count {
                return self.simulation.run_for(self.simulation.config.network_latency.mul_f64(latency_count));
            }
        }
        Ok(())
    }

    /// Before every second action, makes the disk or the links of a node slow, and waits until a bypass starts or ends.
    fn slow_down_node(&mut self) -> Result<(), Violation> {
        if self.random.random() {
            return Ok(());
        }
        let node_id = self.random.random_range(0..self.simulation.config.node_count);
        let delay = Duration::from_millis(choose(&mut self.random, &[20, 40, 150]));
        let link_delay = Fault::Delay { from: Target::Node(node_id), to: Target::AllNodes, delay };
        let fault = choose(&mut self.random, &[Fault::SlowDisk { node_id, delay }, link_delay]);
        self.simulation.inject_fault(fault, Duration::from_millis(choose(&mut self.random, &[1000, 3000, 8000])));
        let (group_count, deadline) =
            (self.simulation.count_bypassing_groups(), self.simulation.now + SLOW_NODE_TIMEOUT);
        while self.simulation.count_bypassing_groups() == group_count && self.simulation.run_next_event(deadline)? {}
        let is_bypassing = self.simulation.count_bypassing_groups() > 0;
        self.simulation.statistics.add_count("actions_during_a_bypass", is_bypassing.into());
        Ok(())
    }

    fn is_fully_paired(&self) -> bool {
        (0..self.simulation.config.group_count).all(|group| self.simulation.find_pair(group).is_some())
    }

    fn draw_link(&mut self, node_id: u32) -> (Target, Target) {
        let (node, rack, other_rack) =
            (Target::Node(node_id), Target::Rack(node_id % 2), Target::Rack(1 - node_id % 2));
        let links = [
            (rack, other_rack),
            (rack, other_rack),
            (node, other_rack),
            (node, other_rack),
            (node, Target::Witness),
            (rack, Target::Witness),
            (Target::AllNodes, Target::Witness),
            (rack, Target::Clients),
        ];
        let (first, second) = choose(&mut self.random, &links);
        if self.random.random() { (first, second) } else { (second, first) }
    }

    /// Makes a relay fail during every third action.
    fn inject_relay_fault(&mut self) {
        let relay_count = self.simulation.config.relay_count;
        if relay_count == 0 || !self.random.random_ratio(1, 3) {
            return;
        }
        let index = self.random.random_range(0..relay_count);
        let (from, to) = (Target::Relay(index), choose(&mut self.random, &[Target::Store, Target::AllNodes]));
        let delay = Duration::from_millis(choose(&mut self.random, &[10, 300, 1500]));
        let faults = [
            Fault::KillRelay { index },
            Fault::Cut { from, to },
            Fault::Delay { from, to, delay },
            Fault::Delay { from: to, to: from, delay },
        ];
        let (fault, duration) = (choose(&mut self.random, &faults), self.draw_duration() * 2);
        self.simulation.inject_fault(fault, duration);
    }

    fn perform_action(&mut self, action: Action) -> Result<(), Violation> {
        self.inject_relay_fault();
        let node_count = self.simulation.config.node_count;
        let node_id = self.random.random_range(0..node_count);
        let (from, to) = self.draw_link(node_id);
        let duration = self.draw_duration() * 2;
        let delay = Duration::from_millis(choose(&mut self.random, &[10, 100, 300, 1500]));
        let fault = match action {
            Action::Cut if self.random.random_ratio(1, 4) => Fault::OneWayCut { from, to },
            Action::Cut => Fault::Cut { from, to },
            Action::Flap => {
                let period = Duration::from_millis(self.random.random_range(50..700));
                for _ in 0..3 {
                    self.simulation.inject_fault(Fault::Cut { from, to }, period);
                    self.simulation.run_for(period * 2)?;
                }
                return Ok(());
            }
            Action::Delay => Fault::Delay { from, to, delay },
            Action::ResetConnections => Fault::ResetConnections { node_id },
            Action::Kill | Action::PowerLoss | Action::Stop => {
                let target =
                    choose(&mut self.random, &[from, Target::AllNodes, Target::Node(node_id), Target::Node(node_id)]);
                for node_id in (0..node_count).filter(|id| *id == node_id || target.contains(Target::Node(*id))) {
                    let fault = match action {
                        Action::Kill => Fault::Kill { node_id },
                        Action::PowerLoss => Fault::PowerLoss { node_id },
                        _ => Fault::Stop { node_id },
                    };
                    let duration = self.draw_duration();
                    self.simulation.inject_fault(fault, duration);
                }
                return Ok(());
            }
            Action::CrashDuringIo => {
                let (operation_count, loses_power) = (self.random.random_range(0..30), self.random.random());
                Fault::CrashDuringIo { node_id, operation_count, loses_power }
            }
            Action::Pause => Fault::Pause { node_id },
            Action::SlowDisk => Fault::SlowDisk { node_id, delay },
            Action::SlowJobs => {
                // It lasts long, so that other faults strike while jobs are in flight.
                self.simulation.inject_fault(Fault::SlowJobs { node_id, delay }, duration * 4);
                return Ok(());
            }
            Action::FullDisk => {
                Fault::FullDisk { node_id, free_bytes: choose(&mut self.random, &[0, 4 << 10, 24 << 10]) }
            }
            Action::FlushError => Fault::FlushError { node_id },
            Action::WrongClock => {
                // Wrong clocks in both racks can confirm each other, so it is always the same node's.
                let (node_id, _) = self.simulation.config.wrong_clock.expect("a drawn configuration names the node");
                let error_ms = choose(&mut self.random, &CLOCK_ERRORS_MS);
                // It lasts long, so that restarts and failovers happen meanwhile.
                self.simulation.inject_fault(Fault::WrongClock { node_id, error_ms }, duration * 4);
                return Ok(());
            }
            Action::WitnessDelay => {
                Fault::WitnessDelay { delay, reply_loss: choose(&mut self.random, &[0.0, 0.3, 1.0]) }
            }
            Action::WitnessLimit => Fault::WitnessLimit { operations_per_second: choose(&mut self.random, &[3, 20]) },
            Action::WitnessStall => Fault::WitnessStall,
            Action::FaultyProxy => Fault::FaultyProxy { probability: choose(&mut self.random, &[0.1, 0.5, 1.0]) },
            Action::Wipe => Fault::Wipe { node_id },
            Action::Rollback => {
                let (keeps_backup, reboots) = (self.random.random_ratio(1, 3), self.random.random());
                if !keeps_backup || self.simulation.nodes[node_id as usize].backup.is_none() {
                    self.simulation.back_up_disk(node_id);
                    self.perform_action(Action::Cut)?;
                    self.wait()?;
                }
                Fault::Rollback { node_id, reboots }
            }
            Action::Copy => return self.start_old_copy(node_id),
            Action::FlipBit => {
                // One node at most is ever corrupted, and only while its peers hold all its data.
                let simulation = &self.simulation;
                let node_id = (0..node_count).find(|id| simulation.nodes[*id as usize].is_corrupted).unwrap_or(node_id);
                if !self.is_fully_paired() {
                    return Ok(());
                }
                if self.random.random_ratio(1, 4) {
                    Fault::DeleteFile { node_id, file_name_part: ".data" }
                } else {
                    Fault::FlipBit { node_id, file_name_part: "" }
                }
            }
            Action::DamageAnyCopy => {
                self.simulation.allow_lost_records();
                if self.random.random_ratio(1, 4) {
                    Fault::DeleteFile { node_id, file_name_part: ".data" }
                } else {
                    Fault::FlipBit { node_id, file_name_part: ".data" }
                }
            }
            Action::LoseStore if self.simulation.operator.is_store_lost => {
                self.simulation.rebuild_store();
                return Ok(());
            }
            Action::LoseStore if self.random.random() => Fault::EmptyStore,
            Action::LoseStore => {
                self.simulation.back_up_store();
                self.perform_action(Action::Cut)?;
                self.simulation.run_for(self.time_scale * 4)?;
                Fault::RestoreStore
            }
            Action::Move => {
                self.move_replicas(node_id);
                return Ok(());
            }
            Action::Recover => return self.recover_group(),
        };
        if !self.simulation.exceeds_limits(fault) {
            self.simulation.inject_fault(fault, duration);
        }
        Ok(())
    }

    /// Starts a copy of the node's disk that is several record periods old, beside the node or in its place.
    fn start_old_copy(&mut self, node_id: u32) -> Result<(), Violation> {
        self.perform_action(Action::Cut)?;
        self.wait()?;
        self.simulation.back_up_disk(node_id);
        self.simulation.run_for(RecordSchedule::default().min_period * 2)?;
        let faults = [Fault::Copy { node_id }, Fault::SwapDisk { node_id }, Fault::Rollback { node_id, reboots: true }];
        let fault = choose(&mut self.random, &faults);
        let duration = self.draw_duration() * choose(&mut self.random, &[1, 10]);
        if !self.simulation.exceeds_limits(fault) {
            self.simulation.inject_fault(fault, duration);
        }
        Ok(())
    }

    /// Forces a recovery that the group may not need, from either replica.
    fn recover_group(&mut self) -> Result<(), Violation> {
        let simulation = &mut self.simulation;
        let group = self.random.random_range(0..simulation.config.group_count);
        let mut node_ids: Vec<u32> = simulation.get_metadata().groups[group as usize].list_node_ids().take(2).collect();
        node_ids.shuffle(&mut self.random);
        let (keep_node_id, other_node_id) = (node_ids[0], node_ids[1]);
        // An attested node counts as lost.
        if self.random.random() || simulation.exceeds_limits(Fault::Wipe { node_id: other_node_id }) {
            return simulation.recover_group(group, keep_node_id, None).map(drop);
        }
        // The attested node returns on its old disk once the register excludes it, and otherwise on an empty one.
        let kill = simulation.start_fault(Fault::Kill { node_id: other_node_id });
        let get_generation =
            |simulation: &Simulation| simulation.get_register(group).map(|register| register.generation);
        let old_generation = get_generation(simulation);
        let is_accepted = simulation.recover_group(group, keep_node_id, Some(other_node_id))?;
        // A recovery whose request has timed out can still complete.
        let is_in_progress = (simulation.get_replica(keep_node_id, group))
            .is_some_and(|replica| replica.get_status().blocked_reason == Some(BlockedReason::RecoveryInProgress));
        if (is_accepted || is_in_progress)
            && !simulation
                .try_run_until(self.time_scale, |simulation| Ok(get_generation(simulation) > old_generation))?
        {
            simulation.wipe_disk(other_node_id);
        }
        simulation.end_fault(kill);
        Ok(())
    }

    fn move_replicas(&mut self, node_id: u32) {
        let newest_format_version = ClusterVersion::NEWEST.get_number();
        let info =
            NodeInfo { node_id, rack: format!("rack-{}", node_id % 2), newest_format_version, ..NodeInfo::default() };
        let (change, goal) = match self.random.random_range(0..5) {
            4 => {
                let nodes = &self.simulation.get_metadata().nodes;
                let node_id =
                    nodes.iter().find(|node| node.state() == NodeState::Draining).map_or(node_id, |node| node.node_id);
                (Some(MetadataChange::RemoveNode { node_id }), MoveGoal::default())
            }
            0 | 1 => (Some(MetadataChange::DrainNode { node_id }), MoveGoal::default()),
            2 => (Some(MetadataChange::AddNode(info)), MoveGoal { rebalance: true, ..MoveGoal::default() }),
            _ => {
                let is_down = |id: &u32| self.simulation.get_process(*id).is_none();
                let dead_node_ids = (0..self.simulation.config.node_count).filter(is_down).collect();
                (None, MoveGoal { dead_node_ids, ..MoveGoal::default() })
            }
        };
        self.simulation.change_cluster(change, goal);
    }
}
