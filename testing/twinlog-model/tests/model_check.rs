//! The short model checks. `docs/internals/model-check.md` has the commands for the long ones.

use twinlog_model::{
    check_exhaustively, check_random_walks, check_record_scenario, list_short_record_scenarios, list_short_scenarios,
};

const THREAD_COUNT: usize = 2;

#[test]
fn short_scenarios_have_no_violation() {
    for scenario in &list_short_scenarios() {
        let statistics = check_exhaustively(scenario, THREAD_COUNT)
            .unwrap_or_else(|counterexample| panic!("scenario {}:\n{counterexample:?}", scenario.name));
        assert!(statistics.state_count > 1_000, "scenario {} has only {statistics:?}", scenario.name);
    }
}

#[test]
fn short_scenarios_of_the_record_have_no_violation() {
    for scenario in &list_short_record_scenarios() {
        let statistics = check_record_scenario(scenario, THREAD_COUNT)
            .unwrap_or_else(|counterexample| panic!("scenario {}:\n{counterexample:?}", scenario.name));
        assert!(statistics.state_count > 1_000, "scenario {} has only {statistics:?}", scenario.name);
    }
}

#[test]
fn random_walks_have_no_violation() {
    check_random_walks(0..4_000, false, THREAD_COUNT).unwrap();
}

#[test]
fn random_walks_with_tails_have_no_violation() {
    check_random_walks(0..4_000, true, THREAD_COUNT).unwrap();
}
