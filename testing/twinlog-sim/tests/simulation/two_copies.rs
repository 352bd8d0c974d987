//! The copies that replies report before the register names the pair again (R7).

use twinlog_proto::v1::{AppendRequest, ErrorCode, NewRecord, call::Request, call_reply::Result as CallResult};
use twinlog_sim::{Fault, Simulation, Target, Violation};

use crate::support::*;

/// Sends an append with `min_copies = 2` to A, and returns its number of copies or its error code.
fn append_with_two_copies(simulation: &mut Simulation) -> Result<Result<u32, ErrorCode>, Violation> {
    let records = [NewRecord::put("key-0", "")];
    let request = AppendRequest { group: Some(0), generation: 1, min_copies: 2, ..AppendRequest::new(records) };
    Ok(match simulation.call_node(NODE_A, 0, Request::Append(request))? {
        Some(CallResult::Append(reply)) => Ok(reply.copies),
        Some(CallResult::Error(error)) => Err(error.code()),
        result => panic!("the append has the result {result:?}"),
    })
}

#[test]
fn rejoin_without_the_witness_acknowledges_with_one_copy() {
    run_script(|simulation| {
        let kill = simulation.start_fault(Fault::Kill { node_id: NODE_B });
        wait_until_solo(simulation, NODE_A)?;
        let cut = simulation.start_fault(Fault::Cut { from: Target::Node(NODE_A), to: Target::Witness });
        simulation.end_fault(kill);
        simulation.run_for(SECOND * 8)?;
        assert_eq!(append_on_node(simulation, NODE_A)?, Ok(1));
        assert_eq!(append_with_two_copies(simulation)?, Err(ErrorCode::InsufficientCopies));
        simulation.end_fault(cut);
        wait_until_paired(simulation)?;
        assert_eq!(append_with_two_copies(simulation)?, Ok(2));
        Ok(())
    });
}
