//! The short model checks. `docs/internals/model-check.md` has the commands for the long ones.

use twinlog_model::{
    check_exhaustively, check_random_walks, check_record_scenario, list_batched_read_scenarios,
    list_short_record_scenarios, list_short_scenarios,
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
fn reply_from_an_earlier_transaction_serves_a_stale_read() {
    let [correct_scenario, mutated_scenario] = list_batched_read_scenarios();
    check_record_scenario(&correct_scenario, THREAD_COUNT).unwrap();
    let counterexample = check_record_scenario(&mutated_scenario, THREAD_COUNT).unwrap_err();
    assert!(counterexample.violation.starts_with("one copy"), "{counterexample:?}");
}

#[test]
fn random_walks_have_no_violation() {
    check_random_walks(0..4_000, false, THREAD_COUNT).unwrap();
}

#[test]
fn random_walks_with_tails_have_no_violation() {
    check_random_walks(0..4_000, true, THREAD_COUNT).unwrap();
}
