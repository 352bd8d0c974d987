//! The model checks of the reads that pass through a relay.

use twinlog_model::{OmittedRule, RouteScenario, check_parallel_read, check_relay_route};

const THREAD_COUNT: usize = 2;

#[test]
fn short_scenarios_of_the_route_have_no_violation() {
    // The early write is due after 187 ms, and the next record after 250 ms with an entry and after 1 s with a read.
    for (clock_steps_ms, request_count, has_wrong_relay) in
        [(&[200, 50, 750][..], 2, false), (&[200, 100, 200], 2, false), (&[30, 220], 3, false), (&[200, 50], 2, true)]
    {
        let scenario = RouteScenario { clock_steps_ms, request_count, has_wrong_relay };
        let statistics = check_relay_route(scenario, THREAD_COUNT)
            .unwrap_or_else(|counterexample| panic!("{scenario:?}:\n{counterexample:?}"));
        println!("{scenario:?}: {statistics:?}");
    }
}

#[test]
fn parallel_read_has_no_violation() {
    println!("{:?}", check_parallel_read(None, THREAD_COUNT).unwrap());
}

#[test]
fn parallel_read_needs_its_rules() {
    for (rule, expected_violation) in [
        (OmittedRule::FollowerVote, "stale value"),
        (OmittedRule::LeaderVote, "stale value"),
        (OmittedRule::OwnEntry, "stale value"),
        (OmittedRule::RunningLeader, "stale value"),
        (OmittedRule::NextConfirmation, "no majority"),
    ] {
        let violation = check_parallel_read(Some(rule), THREAD_COUNT).map_err(|example| example.violation);
        assert!(violation.as_ref().is_err_and(|text| text.starts_with(expected_violation)), "{rule:?}: {violation:?}");
    }
}
