//! Relays that are dead, slow or cut off from the store. No acknowledgement depends on one (R9).

use twinlog_sim::{Fault, Simulation, SimulationConfig, Target};

use crate::support::*;

/// Runs `script` while A commits alone and has one relay.
fn run_relay_script(script: impl Fn(&mut Simulation) -> TestResult) -> TestResult {
    (0..8).try_for_each(|seed| {
        let mut simulation = start_cluster(SimulationConfig { relay_count: 1, ..SimulationConfig::new(seed, 2, 1) })?;
        simulation.start_fault(Fault::Kill { node_id: NODE_B });
        wait_until_solo(&mut simulation, NODE_A)?;
        script(&mut simulation)?;
        simulation.finish().map(drop)
    })
}

fn assert_acknowledges_without_delay(simulation: &mut Simulation) -> TestResult {
    simulation.run_for(SECOND * 2)?;
    let start_time = simulation.get_time();
    assert_eq!(append_on_node(simulation, NODE_A)?, Ok(1));
    assert!(simulation.get_time() - start_time < SECOND / 10);
    Ok(())
}

#[test]
fn node_acknowledges_while_its_relay_fails() -> TestResult {
    run_relay_script(|simulation| {
        for fault in [
            Fault::KillRelay { index: 0 },
            Fault::Delay { from: Target::Relay(0), to: Target::AllNodes, delay: SECOND },
            Fault::Cut { from: Target::Relay(0), to: Target::Store },
        ] {
            let fault_id = simulation.start_fault(fault);
            assert_acknowledges_without_delay(simulation)?;
            simulation.end_fault(fault_id);
        }
        Ok(())
    })
}

#[test]
fn relay_without_the_store_lets_no_write_be_acknowledged() -> TestResult {
    run_relay_script(|simulation| {
        let cuts = [Target::AllNodes, Target::Relay(0)].map(|from| Fault::Cut { from, to: Target::Store });
        let fault_ids = cuts.map(|cut| simulation.start_fault(cut));
        assert!(append_on_node(simulation, NODE_A)?.is_err());
        fault_ids.into_iter().for_each(|fault_id| simulation.end_fault(fault_id));
        assert_acknowledges_without_delay(simulation)
    })
}

#[test]
fn node_that_reaches_only_its_relay_serves_nothing() -> TestResult {
    run_relay_script(|simulation| {
        let cut = simulation.start_fault(Fault::Cut { from: Target::AllNodes, to: Target::Store });
        simulation.take_statistics();
        assert_refuses_service(simulation, NODE_A)?;
        assert!(simulation.take_statistics().get_count("relayed_probes") > 0);
        simulation.end_fault(cut);
        assert_acknowledges_without_delay(simulation)
    })
}
