//! Credits, seals, trims and the backup while the second replica of a group is rebuilt.

use std::time::Duration;

use twinlog_cluster::{MetadataChange, MoveGoal};
use twinlog_consensus::{LogIndex, Replica};
use twinlog_proto::v1::{
    CreditState, ErrorCode, ListCreditsRequest, SealRequest, TrimRequest, call_reply::Result as CallResult,
};
use twinlog_sim::{Fault, FaultId, Simulation, SimulationConfig, Target, Violation};
use twinlog_storage::StorageConfig;

use crate::support::*;
use crate::transfers::{append_large_records, execute_transfer};

const NODE_COUNT: u32 = 6;
const GROUP_COUNT: u32 = 18;
/// The follower of group 0.
const FAILED_NODE_ID: u32 = 1;
/// The destinations of a replacement lead other groups, so their jobs must not stall.
const SLOW_COPY_BYTES_PER_SECOND: u64 = 1 << 10;
const FAST_COPY_BYTES_PER_SECOND: u64 = 512 << 20;
const MAX_TRIM_DELAY_MS: u64 = 20_000;
const MAX_CREDIT_DELAY: Duration = Duration::from_secs(2);

/// A cluster in which group 0 has lost its follower, and whose copy lasts until [`Self::finish_rebuild`].
struct Rebuild {
    simulation: Simulation,
    /// A group without a replica on [`NODE_A`] or the failed node.
    paired_group: u32,
}

impl Rebuild {
    /// Returns a cluster under transfers whose logs are compacted, so that no tail can hold a whole log.
    fn prepare_cluster(seed: u64, state_sync_bytes_per_second: u64) -> Result<Self, Violation> {
        let defaults = SimulationConfig::new(seed, NODE_COUNT, GROUP_COUNT);
        let mut simulation = start_cluster(SimulationConfig {
            transfer_share: 1.0,
            channel_message_loss: 0.0,
            has_client_trims: false,
            has_two_copy_appends: false,
            storage: StorageConfig { state_sync_bytes_per_second, ..defaults.storage },
            ..defaults
        })?;
        simulation.run_for(8 * SECOND)?;
        simulation.trim_all_groups()?;
        simulation.run_for(10 * SECOND)?;
        assert_eq!(simulation.find_pair(0), Some([NODE_A, FAILED_NODE_ID]));
        let is_unaffected = |group: &u32| simulation.find_pair(*group).unwrap().iter().all(|id| *id > FAILED_NODE_ID);
        let paired_group = (0..GROUP_COUNT).find(is_unaffected).expect("a group is on two other nodes");
        Ok(Self { simulation, paired_group })
    }

    fn wipe_node(&mut self) -> TestResult {
        self.simulation.inject_fault(Fault::Wipe { node_id: FAILED_NODE_ID }, SECOND);
        self.simulation.start_fault(Fault::SlowJobs { node_id: FAILED_NODE_ID, delay: 36_000 * SECOND });
        self.wait_for_learner()
    }

    /// Returns the fault that keeps the replaced node down.
    fn replace_node(&mut self) -> Result<FaultId, Violation> {
        let kill = self.simulation.start_fault(Fault::Kill { node_id: FAILED_NODE_ID });
        self.simulation.run_for(3 * SECOND)?;
        let drain = MetadataChange::DrainNode { node_id: FAILED_NODE_ID };
        self.simulation.change_cluster(Some(drain), MoveGoal::default());
        self.wait_for_learner().map(|()| kill)
    }

    fn wait_for_learner(&mut self) -> TestResult {
        self.simulation.run_until("group 0 has a learner", SETTLE_TIMEOUT, |simulation| {
            Ok(simulation.get_replica(NODE_A, 0).and_then(Replica::get_learner).is_some())
        })
    }

    fn get_holder_node_id(&self) -> u32 {
        let holder = self.simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder);
        holder.expect("group 0 has a holder").replica_id.node_id.0
    }

    fn get_end_offset(&mut self, group: u32) -> Result<u64, Violation> {
        match self.simulation.execute_request(group, ListCreditsRequest { group, ..Default::default() }.into())? {
            Some(CallResult::ListCredits(reply)) => Ok(reply.end_offset),
            result => panic!("the credits of group {group} are {result:?}"),
        }
    }

    /// Requires that transfers from and to group 0 are paid within [`MAX_CREDIT_DELAY`].
    fn check_credits(&mut self) -> TestResult {
        for (source, destination) in [(0, self.paired_group), (self.paired_group, 0)] {
            let start_time = self.simulation.get_time();
            // A channel pays in order, so an applied credit covers the earlier ones.
            while execute_transfer(&mut self.simulation, source, destination)? != Ok(CreditState::Applied) {
                let delay = self.simulation.get_time() - start_time;
                assert!(delay < MAX_CREDIT_DELAY, "the credits of group {source} are pending after {delay:?}");
            }
        }
        Ok(())
    }

    fn is_seal_successful(&mut self, group: u32) -> Result<bool, Violation> {
        let request = SealRequest { group, logical_time: self.simulation.get_unix_ms(), ..Default::default() };
        Ok(matches!(self.simulation.execute_request(group, request.into())?, Some(CallResult::Seal(_))))
    }

    /// Requires that credits, seals, trims and the backup, which must be running, go on for 10 s.
    fn check_progress(&mut self) -> TestResult {
        self.check_credits()?;
        let mut end_offsets = Vec::new();
        for group in 0..GROUP_COUNT {
            assert!(self.is_seal_successful(group)?, "group {group} is not sealed");
            end_offsets.push(self.get_end_offset(group)?);
        }
        let start_ms = self.simulation.get_unix_ms();
        for _ in 0..20 {
            self.check_credits()?;
            self.simulation.run_for(SECOND / 2)?;
        }
        let restorable_times = self.simulation.load_backup_catalog()?.get_restorable_times();
        assert!(restorable_times.last().is_some_and(|times| *times.end() > start_ms), "{restorable_times:?}");
        for (group, before_offset) in (0..).zip(end_offsets) {
            let request = TrimRequest { group, before_offset, generation: 1, no_forward: true };
            while let result = self.simulation.execute_request(group, request.into())?
                && !matches!(result, Some(CallResult::Trim(_)))
            {
                let delay_ms = self.simulation.get_unix_ms() - start_ms;
                assert!(delay_ms < MAX_TRIM_DELAY_MS, "the trim of group {group} returns {result:?}");
                self.simulation.run_for(SECOND / 2)?;
            }
        }
        let leader = self.simulation.get_replica(NODE_A, 0).expect("the survivor runs");
        assert_eq!((leader.get_two_copy_index(), leader.get_tail_index()), (LogIndex(0), LogIndex(0)));
        Ok(())
    }

    /// Ends all faults, and restarts every node with a high transfer rate.
    fn release_copies(&mut self) {
        self.simulation.set_transfer_rate(FAST_COPY_BYTES_PER_SECOND);
        for node_id in 0..self.simulation.get_metadata().nodes.len() as u32 {
            self.simulation.start_fault(Fault::Kill { node_id });
        }
        self.simulation.end_all_faults();
    }

    fn finish_rebuild(mut self) -> TestResult {
        self.release_copies();
        self.simulation.finish_with_backup()?;
        let statistics = self.simulation.take_statistics();
        let counts = [ErrorCode::OutboxFull.as_str_name(), "forced_recoveries"].map(|name| statistics.get_count(name));
        assert_eq!(counts, [0, 0]);
        Ok(())
    }
}

/// Returns a rebuild after a wipe, with a running backup.
fn start_rebuild(seed: u64) -> Result<Rebuild, Violation> {
    let mut rebuild = Rebuild::prepare_cluster(seed, FAST_COPY_BYTES_PER_SECOND)?;
    rebuild.simulation.start_continuous_backup()?;
    rebuild.simulation.run_for(5 * SECOND)?;
    rebuild.wipe_node().map(|()| rebuild)
}

#[test]
fn wiped_node_stops_no_credit_snapshot_trim_or_backup() -> TestResult {
    let mut rebuild = start_rebuild(1)?;
    (0..2).try_for_each(|_| rebuild.check_progress())?;
    rebuild.finish_rebuild()
}

#[test]
fn replaced_node_stops_no_credit_snapshot_trim_or_backup() -> TestResult {
    let mut rebuild = Rebuild::prepare_cluster(0, SLOW_COPY_BYTES_PER_SECOND)?;
    rebuild.simulation.start_continuous_backup()?;
    rebuild.simulation.run_for(5 * SECOND)?;
    rebuild.replace_node()?;
    rebuild.simulation.skip_learners_in_backup();
    // The groups whose moves have not started yet count as being rebuilt too.
    (0..2).try_for_each(|_| rebuild.check_progress())?;
    rebuild.finish_rebuild()
}

#[test]
fn wiped_node_holds_the_tails_of_its_own_groups_in_a_cluster_of_two_nodes() -> TestResult {
    let config = SimulationConfig { transfer_share: 1.0, channel_message_loss: 0.0, ..SimulationConfig::new(0, 2, 2) };
    let mut rebuild = Rebuild { simulation: start_cluster(config)?, paired_group: 1 };
    rebuild.simulation.start_continuous_backup()?;
    rebuild.simulation.run_for(5 * SECOND)?;
    rebuild.wipe_node()?;
    rebuild.simulation.run_for(3 * SECOND)?;
    rebuild.check_credits()?;
    assert!(rebuild.is_seal_successful(0)? && rebuild.simulation.find_pair(0).is_none());
    rebuild.finish_rebuild()
}

/// The tail gets the whole log only if its backfill starts before the learner has answered, which depends on the seed.
#[test]
fn tail_with_the_whole_log_on_a_wiped_node_outlasts_the_survivor() -> TestResult {
    let mut protected_count = 0;
    for seed in 0..8 {
        let defaults = SimulationConfig::new(seed, 2, 1);
        let mut simulation =
            start_cluster(SimulationConfig { transfer_share: 1.0, has_client_trims: false, ..defaults })?;
        simulation.inject_fault(Fault::Wipe { node_id: FAILED_NODE_ID }, SECOND);
        simulation.start_fault(Fault::SlowJobs { node_id: FAILED_NODE_ID, delay: 2 * SECOND });
        let find_protected_position = |simulation: &Simulation| {
            let leader = simulation.get_replica(NODE_A, 0)?;
            leader.get_log().get_position(leader.get_tail_index()).filter(|position| position.index > LogIndex(0))
        };
        simulation.run_until("a tail or the peer protects the log", SETTLE_TIMEOUT, |simulation| {
            Ok(find_protected_position(simulation).is_some() || simulation.find_pair(0).is_some())
        })?;
        let Some(position) = find_protected_position(&simulation) else { continue };
        protected_count += 1;
        simulation.start_fault(Fault::Wipe { node_id: NODE_A });
        simulation.finish()?;
        assert_eq!(simulation.take_statistics().get_count("groups_with_two_copy_loss"), 0, "{position:?}");
    }
    assert!(protected_count >= 2, "only {protected_count} seeds have a tail with the whole log");
    Ok(())
}

#[test]
fn next_holder_of_a_rebuild_needs_no_earlier_entry() -> TestResult {
    let mut rebuild = start_rebuild(0)?;
    rebuild.check_progress()?;
    let backfill_bytes = rebuild.simulation.list_metric_values("tail_backfill_bytes")?[NODE_A as usize];
    let holder_node_id = rebuild.get_holder_node_id();
    rebuild
        .simulation
        .inject_fault(Fault::Cut { from: Target::Node(NODE_A), to: Target::Node(holder_node_id) }, SECOND);
    rebuild.check_credits()?;
    let next_node_id = rebuild.get_holder_node_id();
    assert!(next_node_id != holder_node_id && next_node_id % 2 == 1, "the holder is node {next_node_id}");
    assert_eq!(rebuild.simulation.list_metric_values("tail_backfill_bytes")?[NODE_A as usize], backfill_bytes);
    rebuild.simulation.run_for(5 * SECOND)?;
    rebuild.check_progress()?;
    rebuild.finish_rebuild()
}

#[test]
fn tail_of_a_rebuild_continues_on_the_next_holder_once_the_first_is_full() -> TestResult {
    let mut rebuild = Rebuild::prepare_cluster(0, FAST_COPY_BYTES_PER_SECOND)?;
    rebuild.wipe_node()?;
    rebuild.check_credits()?;
    rebuild.simulation.set_request_rate(0.0);
    let holder_node_id = rebuild.get_holder_node_id();
    rebuild.simulation.set_disk_capacity(holder_node_id, Some(12 << 20));
    append_large_records(&mut rebuild.simulation)?;
    let next_node_id = rebuild.get_holder_node_id();
    assert!(next_node_id != holder_node_id && next_node_id % 2 == 1, "the holder is node {next_node_id}");
    rebuild.check_credits()?;
    rebuild.simulation.set_disk_capacity(holder_node_id, None);
    rebuild.release_copies();
    rebuild.simulation.finish()
}

#[test]
fn credits_of_a_rebuild_continue_after_a_restart_of_the_survivor() -> TestResult {
    let mut rebuild = start_rebuild(0)?;
    rebuild.check_progress()?;
    rebuild.simulation.inject_fault(Fault::Kill { node_id: NODE_A }, SECOND);
    rebuild.simulation.run_for(10 * SECOND)?;
    rebuild.check_progress()?;
    rebuild.finish_rebuild()
}

#[test]
fn credits_of_a_rebuild_continue_in_and_after_a_rack_cut() -> TestResult {
    let mut rebuild = start_rebuild(0)?;
    let cut = rebuild.simulation.start_fault(RACK_CUT);
    rebuild.simulation.run_for(4 * SECOND)?;
    rebuild.check_credits()?;
    assert_eq!(rebuild.get_holder_node_id() % 2, 0);
    rebuild.simulation.end_fault(cut);
    rebuild.simulation.run_for(6 * SECOND)?;
    assert_eq!(rebuild.get_holder_node_id() % 2, 1);
    rebuild.check_progress()?;
    rebuild.finish_rebuild()
}

#[test]
#[ignore = "expected failure: only the peers of a survivor know that its rack should win the cut"]
fn credits_of_a_rebuild_continue_in_a_cut_of_large_racks() -> TestResult {
    let config =
        SimulationConfig { transfer_share: 1.0, channel_message_loss: 0.0, ..SimulationConfig::new(0, 24, 72) };
    let mut simulation = start_cluster(SimulationConfig { request_rate: 1000.0, ..config })?;
    simulation.inject_fault(Fault::Wipe { node_id: NODE_A }, SECOND);
    simulation.start_fault(Fault::SlowJobs { node_id: NODE_A, delay: 36_000 * SECOND });
    simulation.run_for(5 * SECOND)?;
    simulation.start_fault(RACK_CUT);
    simulation.run_for(4 * SECOND)?;
    Rebuild { simulation, paired_group: 36 }.check_credits()
}

#[test]
fn debits_of_a_rebuild_wait_without_a_holder_and_are_paid_once_one_returns() -> TestResult {
    let mut rebuild = start_rebuild(0)?;
    rebuild.check_credits()?;
    rebuild.simulation.set_request_rate(0.0);
    let cut_holder = |node_id| Fault::Cut { from: Target::Node(NODE_A), to: Target::Node(node_id) };
    let cuts = Vec::from_iter((1..NODE_COUNT).map(|node_id| rebuild.simulation.start_fault(cut_holder(node_id))));
    rebuild.simulation.run_for(4 * SECOND)?;
    assert_eq!(rebuild.simulation.get_replica(NODE_A, 0).and_then(Replica::get_holder), None);
    assert_eq!(execute_transfer(&mut rebuild.simulation, 0, rebuild.paired_group)?, Ok(CreditState::Pending));
    assert!(!rebuild.is_seal_successful(0)?);
    assert!(rebuild.simulation.count_credits_in_transit() > 0);
    cuts.into_iter().for_each(|cut| rebuild.simulation.end_fault(cut));
    rebuild.simulation.run_until("the credits are paid", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.count_credits_in_transit() == 0)
    })?;
    rebuild.finish_rebuild()
}

#[test]
fn replaced_peer_that_returns_recovers_every_paid_debit_from_the_tails() -> TestResult {
    let mut rebuild = Rebuild::prepare_cluster(0, SLOW_COPY_BYTES_PER_SECOND)?;
    let kill = rebuild.replace_node()?;
    rebuild.check_credits()?;
    let holder = Target::Node(rebuild.get_holder_node_id());
    rebuild.simulation.inject_fault(Fault::Cut { from: Target::Node(NODE_A), to: holder }, SECOND);
    rebuild.check_credits()?;
    rebuild.simulation.run_for(5 * SECOND)?;
    rebuild.simulation.start_fault(Fault::Wipe { node_id: NODE_A });
    rebuild.simulation.end_fault(kill);
    rebuild.release_copies();
    rebuild.simulation.run_for(5 * SECOND)?;
    assert!(rebuild.simulation.recover_group(0, FAILED_NODE_ID, None)?);
    rebuild.simulation.finish()?;
    assert_eq!(rebuild.simulation.take_statistics().get_count("planned_reversals"), 0);
    Ok(())
}

#[test]
fn loss_of_the_survivor_in_a_rebuild_withdraws_the_snapshots_that_would_mix_both_histories() -> TestResult {
    let mut rebuild = start_rebuild(0)?;
    rebuild.check_progress()?;
    let kept_time = rebuild.simulation.get_unix_ms() - 2000;
    rebuild.simulation.start_fault(Fault::Wipe { node_id: NODE_A });
    rebuild.release_copies();
    rebuild.simulation.finish()?;
    rebuild.simulation.run_backup_once()?;
    assert!(rebuild.simulation.take_statistics().get_count("groups_with_two_copy_loss") > 0);
    let times = rebuild.simulation.load_backup_catalog()?.get_restorable_times();
    assert!(times.len() > 1 && times[0].contains(&kept_time), "the loss follows {kept_time}: {times:?}");
    // Each must equal one committed history, also at the edges of the withdrawn times.
    for time in [kept_time, *times[0].end(), *times[1].start()] {
        rebuild.simulation.restore_states(Some(time))?;
    }
    rebuild.simulation.finish_with_backup()
}

#[test]
fn sweeps_beside_a_rebuild_send_a_bounded_rate_of_probes() -> TestResult {
    let mut rebuild = start_rebuild(0)?;
    rebuild.check_progress()?;
    let (start_time, start_count) = (rebuild.simulation.get_time(), rebuild.simulation.sum_metric("sweep_probes")?);
    rebuild.check_progress()?;
    let probe_count = rebuild.simulation.sum_metric("sweep_probes")? - start_count;
    let rate = probe_count as f64 / (rebuild.simulation.get_time() - start_time).as_secs_f64() / f64::from(NODE_COUNT);
    assert!((1.0..25.0).contains(&rate), "each node sends {rate} probes per second");
    rebuild.finish_rebuild()
}
