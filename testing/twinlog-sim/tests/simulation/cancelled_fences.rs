//! Fences and transfers that are cancelled or not needed (R7, R15).

use twinlog_sim::{Fault, Target};

use crate::support::*;

#[test]
fn peer_that_returns_before_its_fence_causes_no_reply_with_one_copy() {
    run_script(|simulation| {
        simulation.start_fault(Fault::Delay { from: Target::AllNodes, to: Target::Witness, delay: SECOND * 6 / 10 });
        simulation.inject_fault(Fault::Pause { node_id: NODE_B }, SECOND * 45 / 100);
        simulation.run_for(SECOND * 5)?;
        assert_eq!([simulation.sum_metric("fences_started")?, simulation.sum_metric("single_copy_acks")?], [1, 0]);
        Ok(())
    });
}

#[test]
fn silent_witness_holds_the_replies_after_a_cancelled_fence_for_about_a_second() {
    run_script(|simulation| {
        simulation.start_fault(Fault::Cut { from: Target::AllNodes, to: Target::Witness });
        simulation.inject_fault(Fault::Pause { node_id: NODE_B }, SECOND * 45 / 100);
        simulation.run_for(SECOND * 13 / 10)?;
        assert_eq!(append_on_node(simulation, NODE_A)?, Ok(1));
        Ok(())
    });
}

#[test]
fn pair_that_stops_together_resumes_on_the_follower_alone() {
    run_script(|simulation| {
        simulation.set_request_rate(0.0);
        simulation.run_for(SECOND * 3)?;
        let [_, stop] = [NODE_A, NODE_B].map(|node_id| simulation.start_fault(Fault::Stop { node_id }));
        simulation.run_for(SECOND * 3)?;
        simulation.end_fault(stop);
        wait_until_solo(simulation, NODE_B)
    });
}

#[test]
fn leader_returns_in_one_term_despite_slow_flushes() {
    for (delay_ms, slow_node_ids) in [150, 240]
        .into_iter()
        .flat_map(|delay_ms| [&[NODE_A][..], &[NODE_B], &[NODE_A, NODE_B]].map(|node_ids| (delay_ms, node_ids)))
    {
        run_script(|simulation| {
            let kill = simulation.start_fault(Fault::Kill { node_id: NODE_A });
            wait_until_solo(simulation, NODE_B)?;
            simulation.end_fault(kill);
            wait_until_paired(simulation)?;
            for &node_id in slow_node_ids {
                simulation.start_fault(Fault::SlowDisk { node_id, delay: SECOND * delay_ms / 1000 });
            }
            let term = simulation.get_replica(NODE_B, 0).unwrap().get_epoch().term.0;
            simulation.run_for(SECOND * 12)?;
            let replica = simulation.get_replica(NODE_A, 0).unwrap();
            assert_eq!(
                (replica.is_leader(), replica.get_epoch().term.0),
                (true, term + 1),
                "{delay_ms} ms on {slow_node_ids:?}"
            );
            Ok(())
        });
    }
}

#[test]
fn leader_that_receives_nothing_does_not_fence_its_peer() {
    for request_rate in [0.0, 200.0] {
        run_script(|simulation| {
            simulation.set_request_rate(request_rate);
            simulation.run_for(SECOND * 3)?;
            for from in [Target::Witness, Target::Node(NODE_B)] {
                simulation.start_fault(Fault::OneWayCut { from, to: Target::Node(NODE_A) });
            }
            wait_until_solo(simulation, NODE_B)
        });
    }
}
