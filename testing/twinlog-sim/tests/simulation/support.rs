//! Steps that several scripts share.

use std::time::Duration;

use twinlog_cluster::{MetadataChange, MoveGoal};
use twinlog_consensus::{CommitMode, Replica};
use twinlog_proto::v1::{
    AppendRequest, ErrorCode, GetRequest, NewRecord, call::Request, call_reply::Result as CallResult,
};
use twinlog_sim::{Fault, FaultId, Simulation, SimulationConfig, Target, Violation};

pub type TestResult = Result<(), Violation>;

/// In a cluster of two nodes, the node that leads group 0 at the start.
pub const NODE_A: u32 = 0;
pub const NODE_B: u32 = 1;
pub const RACK_CUT: Fault = Fault::Cut { from: Target::Rack(0), to: Target::Rack(1) };
pub const SECOND: Duration = Duration::from_secs(1);
pub const SETTLE_TIMEOUT: Duration = Duration::from_secs(15);

/// Starts a cluster, and runs it under load for a second after every group is paired.
pub fn start_cluster(config: SimulationConfig) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::start(config)?;
    wait_until_paired(&mut simulation)?;
    simulation.run_for(SECOND)?;
    simulation.take_statistics();
    Ok(simulation)
}

/// Runs `script` on one group with the replicas A and B for several seeds, and ends each run with the final checks.
pub fn run_script(script: impl Fn(&mut Simulation) -> TestResult) {
    for seed in 0..8 {
        let result = start_cluster(SimulationConfig::new(seed, 2, 1)).and_then(|mut simulation| {
            assert_eq!(simulation.find_pair(0), Some([NODE_A, NODE_B]));
            script(&mut simulation)?;
            simulation.finish()?;
            assert_eq!(simulation.take_statistics().get_count("forced_recoveries"), 0, "seed {seed}");
            Ok(())
        });
        assert_eq!(result, Ok(()), "seed {seed}");
    }
}

pub fn wait_until_paired(simulation: &mut Simulation) -> TestResult {
    simulation.run_until("every group is paired", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.get_cluster_status()?.is_fully_paired())
    })
}

/// Waits until `node_id` has fenced its peer in group 0 and acknowledges a write alone.
pub fn wait_until_solo(simulation: &mut Simulation, node_id: u32) -> TestResult {
    simulation.run_until("the node commits alone", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.get_replica(node_id, 0).and_then(Replica::get_commit_mode) == Some(CommitMode::Solo))
    })?;
    assert_eq!(append_on_node(simulation, node_id)?, Ok(1));
    Ok(())
}

/// Cuts the rack link, and waits until A commits alone. B cannot reach the witness meanwhile, since it can detect the cut first.
pub fn cut_racks_with_a_as_survivor(simulation: &mut Simulation) -> Result<FaultId, Violation> {
    let cut = simulation.start_fault(RACK_CUT);
    let witness_cut = simulation.start_fault(Fault::Cut { from: Target::Node(NODE_B), to: Target::Witness });
    wait_until_solo(simulation, NODE_A)?;
    simulation.end_fault(witness_cut);
    Ok(cut)
}

/// Sends one append for group 0 to `node_id`. Returns the number of copies, or the error code if there is an answer.
pub fn append_on_node(simulation: &mut Simulation, node_id: u32) -> Result<Result<u32, Option<ErrorCode>>, Violation> {
    let request = AppendRequest { group: Some(0), generation: 1, ..AppendRequest::new([NewRecord::put("key-0", "")]) };
    Ok(match simulation.call_node(node_id, 0, Request::Append(request))? {
        Some(CallResult::Append(reply)) => Ok(reply.copies),
        Some(CallResult::Error(error)) => Err(Some(error.code())),
        _ => Err(None),
    })
}

/// Asserts that `node_id` runs, and serves neither a write nor a read of group 0.
pub fn assert_refuses_service(simulation: &mut Simulation, node_id: u32) -> TestResult {
    let append_result = append_on_node(simulation, node_id)?;
    assert!(matches!(append_result, Err(Some(_))), "{append_result:?}");
    let get_result =
        simulation.call_node(node_id, 0, Request::Get(GetRequest { group: Some(0), ..GetRequest::new(["key-0"]) }))?;
    assert!(matches!(get_result, Some(CallResult::Error(_))), "{get_result:?}");
    Ok(())
}

/// Starts to drain the follower of group 0 to a node that cannot finish its download. Returns the leader and the follower.
pub fn start_slow_move(simulation: &mut Simulation) -> Result<[u32; 2], Violation> {
    simulation.run_for(SECOND * 5)?;
    simulation.trim_all_groups()?;
    simulation.run_for(SECOND * 5)?;
    let pair = simulation.find_pair(0).expect("the group is paired");
    for node_id in list_other_nodes(simulation, pair) {
        simulation.start_fault(Fault::SlowJobs { node_id, delay: SECOND * 3600 });
    }
    simulation.change_cluster(Some(MetadataChange::DrainNode { node_id: pair[1] }), MoveGoal::default());
    simulation.run_until("the leader has a learner", SETTLE_TIMEOUT, |simulation| {
        Ok(simulation.get_replica(pair[0], 0).and_then(Replica::get_learner).is_some())
    })?;
    Ok(pair)
}

/// Restarts the nodes outside `pair`, whose running jobs stay slow, and makes the final checks.
pub fn finish_slow_move(simulation: &mut Simulation, pair: [u32; 2]) -> TestResult {
    for node_id in list_other_nodes(simulation, pair) {
        simulation.start_fault(Fault::Kill { node_id });
    }
    simulation.finish()
}

fn list_other_nodes(simulation: &Simulation, pair: [u32; 2]) -> Vec<u32> {
    (0..simulation.get_metadata().nodes.len() as u32).filter(|node_id| !pair.contains(node_id)).collect()
}
