//! Leaders that a forced recovery has replaced (R12).

use twinlog_proto::v1::{
    AppendRequest, ErrorCode, NewRecord, TrimRequest, call::Request, call_reply::Result as CallResult,
};
use twinlog_sim::{Fault, SimulationConfig, Target};

use crate::support::*;

#[test]
fn replaced_leader_reports_no_mismatch_for_the_current_generation() -> TestResult {
    let mut simulation = start_cluster(SimulationConfig { request_rate: 0.0, ..SimulationConfig::new(1, 2, 1) })?;
    simulation.start_fault(RACK_CUT);
    wait_until_solo(&mut simulation, NODE_A)?;
    simulation.start_fault(Fault::Cut { from: Target::Node(NODE_A), to: Target::Witness });
    let pause = simulation.start_fault(Fault::Pause { node_id: NODE_A });
    assert!(simulation.recover_group(0, NODE_B, Some(NODE_A))?);
    simulation.end_fault(pause);
    for (node_id, generation, expected_mismatch) in [(NODE_A, 2, false), (NODE_B, 1, true), (NODE_B, 3, true)] {
        let append = AppendRequest { group: Some(0), generation, ..AppendRequest::new([NewRecord::put("key-0", "")]) };
        let trim = TrimRequest { group: 0, before_offset: 0, generation, no_forward: true };
        for request in [Request::Append(append), Request::Trim(trim)] {
            let result = simulation.call_node(node_id, 0, request)?;
            let Some(CallResult::Error(error)) = result else { panic!("node {node_id} returns {result:?}") };
            assert_eq!(error.code() == ErrorCode::GenerationMismatch, expected_mismatch, "{error:?}");
        }
    }
    Ok(())
}
