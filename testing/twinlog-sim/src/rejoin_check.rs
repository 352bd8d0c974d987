//! Random schedules for one rule: with both replicas and the holder healthy and connected, a group serves.
//!
//! No process ends. An outage of the witness starts among the other faults, and outlasts them.

use std::{collections::BTreeSet, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_consensus::{Register, Term};
use twinlog_proto::v1::{AppendRequest, NewRecord, call::Request, call_reply::Result as CallResult};

use crate::{
    Fault, RunSummary, Simulation, SimulationConfig, Target, Violation, config::choose, schedule::catch_panic,
    violation::require,
};

/// The bound on the time from the end of the other faults until a group serves.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(15);

/// Runs the schedule of `seed`. Requires that each group serves without the witness, and is paired after its return.
pub fn run_rejoin_seed(seed: u64) -> Result<RunSummary, Violation> {
    catch_panic(|| {
        let mut random = SmallRng::seed_from_u64(!seed);
        let mut config =
            SimulationConfig::new(seed, choose(&mut random, &[4, 6, 8, 10]), choose(&mut random, &[2, 6, 12]));
        config.request_rate = choose(&mut random, &[0.0, 5.0, 60.0]);
        config.network_latency = Duration::from_micros(choose(&mut random, &[50, 300, 2000]));
        config.returns_conflicting_value = random.random();
        config.shard.tail_takeover = random.random_ratio(1, 4);
        // Those wait for the witness after a fence.
        config.has_two_copy_appends = false;
        if random.random_ratio(1, 3) {
            config.draw_transfer_load();
        }
        RejoinCheck { simulation: Simulation::start(config)?, random, tail_failover_terms: BTreeSet::new() }
            .run_schedule()
    })
}

struct RejoinCheck {
    simulation: Simulation,
    random: SmallRng,
    /// Each group and term in which the witness has voted for the peer of a survivor with a tail.
    tail_failover_terms: BTreeSet<(u32, Term)>,
}

impl RejoinCheck {
    fn run_schedule(mut self) -> Result<RunSummary, Violation> {
        self.simulation.run_until("every group is paired", REJOIN_TIMEOUT, |simulation| {
            Ok(simulation.get_cluster_status()?.is_fully_paired())
        })?;
        self.simulation.run_for(Duration::from_secs(2))?;
        let fault_count = self.random.random_range(1..6);
        let outage_index = self.random.random_range(0..fault_count);
        let mut fault_ids = Vec::new();
        for fault_index in 0..fault_count {
            let fault = self.draw_fault();
            fault_ids.push(self.simulation.start_fault(fault));
            self.wait_for_random_time()?;
            if fault_index == outage_index {
                self.simulation.start_fault(Fault::Cut { from: Target::AllNodes, to: Target::Witness });
                self.wait_for_random_time()?;
            }
            if self.random.random_ratio(1, 3) {
                self.simulation.end_fault(fault_ids.remove(0));
            }
        }
        fault_ids.into_iter().for_each(|fault_id| self.simulation.end_fault(fault_id));
        (0..self.simulation.config.group_count).try_for_each(|group| self.check_group(group))?;

        let mut simulation = self.simulation;
        simulation.finish()?;
        let (simulated_time, digest) = (simulation.now, simulation.digest.digest());
        Ok(RunSummary { simulated_time, statistics: simulation.take_statistics(), digest })
    }

    fn draw_fault(&mut self) -> Fault {
        let node_id = self.random.random_range(0..self.simulation.config.node_count);
        let (node, rack, other_rack) =
            (Target::Node(node_id), Target::Rack(node_id % 2), Target::Rack(1 - node_id % 2));
        let links = [(rack, other_rack), (node, other_rack), (node, Target::AllNodes), (rack, Target::Witness)];
        let (from, to) = choose(&mut self.random, &links);
        let delay = Duration::from_millis(choose(&mut self.random, &[1, 100, 600]));
        let faults = [
            Fault::Cut { from: rack, to: other_rack },
            Fault::Cut { from, to },
            Fault::OneWayCut { from, to },
            Fault::OneWayCut { from: to, to: from },
            Fault::Pause { node_id },
            Fault::ResetConnections { node_id },
            Fault::WitnessDelay { delay, reply_loss: 0.3 },
        ];
        choose(&mut self.random, &faults)
    }

    /// Waits for up to 10 s, or until a few further writes have reached the store, where most races are.
    fn wait_for_random_time(&mut self) -> Result<(), Violation> {
        let limit_s = choose(&mut self.random, &[0.3, 1.0, 3.0, 10.0]);
        let deadline = self.simulation.now + Duration::from_secs_f64(self.random.random_range(0.0..limit_s));
        let mut remaining_change_count = choose(&mut self.random, &[1, 2, 5, u32::MAX, u32::MAX]);
        let (mut write_count, mut registers) = (self.simulation.store.write_count, self.read_registers());
        while remaining_change_count > 0 && self.simulation.run_next_event(deadline)? {
            if std::mem::replace(&mut write_count, self.simulation.store.write_count) != write_count {
                let has_changed = std::mem::replace(&mut registers, self.read_registers()) != registers;
                remaining_change_count -= u32::from(has_changed);
            }
        }
        Ok(())
    }

    /// Also records the takeovers that the registers show.
    fn read_registers(&mut self) -> Vec<Register> {
        let groups = 0..self.simulation.config.group_count;
        let registers: Vec<_> = groups.filter_map(|group| self.simulation.get_register(group).cloned()).collect();
        for (group, register) in (0..).zip(&registers) {
            let has_foreign_vote =
                register.voted_for.is_some_and(|vote| !register.replication_set.contains(vote.replica_id));
            if register.holder.is_some() && has_foreign_vote {
                self.tail_failover_terms.insert((group, register.term));
            }
        }
        registers
    }

    fn check_group(&mut self, group: u32) -> Result<(), Violation> {
        let request =
            AppendRequest { group: Some(group), generation: 1, ..AppendRequest::new([NewRecord::put("", "")]) };
        let is_served = self.simulation.try_run_until(REJOIN_TIMEOUT, |simulation| {
            let result = simulation.execute_request(group, Request::Append(request.clone()))?;
            Ok(matches!(result, Some(CallResult::Append(_))))
        })?;
        // The limit of T7: a replica that has taken over from a tail needs its fence.
        let has_taken_over = self.simulation.list_replicas(group).any(|(_, replica)| {
            self.tail_failover_terms.contains(&(group, replica.get_log().get_last_position().epoch.term))
        });
        self.simulation.statistics.add_count("limit_unfenced_takeover", u64::from(!is_served && has_taken_over));
        require!(
            is_served || has_taken_over,
            Liveness,
            "group {group} does not serve without the witness: {}",
            self.simulation.describe_group(group)
        );
        Ok(())
    }
}
