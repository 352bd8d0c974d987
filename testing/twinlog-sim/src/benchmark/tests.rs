//! Bounds on the figures of the benchmark. They are in simulated time, so the speed of the test machine has no effect.
//!
//! Each bound is about a fifth above today's figure. Lower it after a gain.

use clap::Parser;

use super::{BenchmarkOptions, BenchmarkReport, run_benchmark};

/// A tenth of the user's cluster, with a tenth of the store's capacity.
const SCALED_CLUSTER: &str = "--nodes 60 --groups 400 --rate 15000 --clients 7 --store-slowdown 10";
/// All of the user's nodes and groups. Under a light load, a client is the slowest to learn of a takeover.
const FULL_CLUSTER: &str = "--rate 2000 --clients 8 --skip-checks";

struct Bounds {
    stall_ms: u128,
    one_copy_p50_ms: u128,
    pairing_ms: u128,
    /// Those of the nodes. Relays use whatever capacity is left, and `one_copy_request_count` bounds their rate.
    takeover_request_count: u64,
    one_copy_request_count: u64,
}

fn assert_within_bounds(cluster_arguments: &str, other_arguments: &str, bounds: &Bounds) {
    assert_report_within_bounds(&run_checked_benchmark(cluster_arguments, other_arguments), bounds);
}

fn run_checked_benchmark(cluster_arguments: &str, other_arguments: &str) -> BenchmarkReport {
    let command_line = format!("benchmark {cluster_arguments} {other_arguments}");
    let report = run_benchmark(&BenchmarkOptions::parse_from(command_line.split_whitespace())).unwrap();
    println!("{command_line}\n{report}");
    assert!(report.list_phases().iter().all(|(_, phase)| phase.latencies.call_count > 0));
    assert_eq!(report.count_failed_calls(), 0);
    assert!(report.solo_group_counts.contains(&0), "both racks commit alone");
    report
}

fn assert_report_within_bounds(report: &BenchmarkReport, bounds: &Bounds) {
    assert!((1..=bounds.stall_ms).contains(&report.stall.as_millis()));
    assert!((1..=bounds.one_copy_p50_ms).contains(&report.one_copy.latencies.p50.as_millis()));
    assert!((1..=bounds.pairing_ms).contains(&report.catch_up.duration.as_millis()));
    let [rack_a_count, rack_b_count, _] = report.takeover.store_counts["requests"];
    assert!((1..=bounds.takeover_request_count).contains(&(rack_a_count + rack_b_count)));
    assert!((1..=bounds.one_copy_request_count).contains(&report.one_copy.sum_store_count("requests")));
}

#[test]
fn rack_cut_with_the_cas_service_stays_within_its_bounds() {
    let bounds = Bounds {
        stall_ms: 150,
        one_copy_p50_ms: 21,
        pairing_ms: 570,
        takeover_request_count: 8_000,
        one_copy_request_count: 4_500,
    };
    assert_within_bounds(SCALED_CLUSTER, "", &bounds);
}

#[test]
fn rack_cut_with_leaders_in_both_racks_stays_within_its_bounds() {
    let bounds = Bounds {
        stall_ms: 255,
        one_copy_p50_ms: 27,
        pairing_ms: 540,
        takeover_request_count: 7_500,
        one_copy_request_count: 4_100,
    };
    assert_within_bounds(SCALED_CLUSTER, "--leader-rack both --skip-checks", &bounds);
}

#[test]
fn rack_cut_with_etcd_and_relays_stays_within_its_bounds() {
    let bounds = Bounds {
        stall_ms: 720,
        one_copy_p50_ms: 18,
        pairing_ms: 950,
        takeover_request_count: 620,
        one_copy_request_count: 1_500,
    };
    assert_within_bounds(SCALED_CLUSTER, "--store etcd --relays 3 --skip-checks", &bounds);
}

#[test]
fn rack_cut_of_600_nodes_stays_within_its_bounds() {
    let bounds = Bounds {
        stall_ms: 155,
        one_copy_p50_ms: 12,
        pairing_ms: 500,
        takeover_request_count: 9_800,
        one_copy_request_count: 3_500,
    };
    assert_within_bounds(FULL_CLUSTER, "", &bounds);
}

#[test]
fn hang_of_a_leading_node_stays_within_its_bounds() {
    let bounds = Bounds {
        stall_ms: 180,
        one_copy_p50_ms: 6,
        pairing_ms: 200,
        takeover_request_count: 680,
        one_copy_request_count: 310,
    };
    // A few calls decide this stall. Seed 6 has a link with jitter.
    let run_seed =
        |seed| run_checked_benchmark(SCALED_CLUSTER, &format!("--fault node-hang --skip-checks --seed {seed}"));
    let reports = std::thread::scope(|scope| {
        [0, 1, 2, 3, 4, 6].map(|seed| scope.spawn(move || run_seed(seed))).map(|thread| thread.join().unwrap())
    });
    reports.iter().for_each(|report| assert_report_within_bounds(report, &bounds));
}

#[test]
fn hang_of_a_leading_node_or_of_its_rack_stalls_dedicated_machines_for_under_150_ms() {
    // In seed 7, no client has asked one follower of the node before the others have taken over.
    for arguments in ["--fault node-hang --seed 7", "--fault rack-hang"] {
        let cluster = "--nodes 40 --groups 267 --rate 12000 --clients 16 --hardware dedicated --skip-checks";
        assert!((1..150).contains(&run_checked_benchmark(cluster, arguments).stall.as_millis()));
    }
}

#[test]
fn hang_of_the_leader_rack_stays_within_its_bounds() {
    let bounds = Bounds {
        stall_ms: 275,
        one_copy_p50_ms: 21,
        pairing_ms: 410,
        takeover_request_count: 6_800,
        one_copy_request_count: 4_700,
    };
    assert_within_bounds(SCALED_CLUSTER, "--fault rack-hang --skip-checks", &bounds);
}

#[test]
fn catch_up_fills_a_limited_link_and_keeps_its_commits_fast() {
    let command_line = "benchmark --nodes 20 --groups 130 --rate 5000 --clients 4 --hardware dedicated --skip-checks \
                        --one-copy-ms 3000 --link-mbit-per-s 80";
    let report = run_benchmark(&BenchmarkOptions::parse_from(command_line.split_whitespace())).unwrap();
    println!("{report}");
    assert_eq!((report.count_failed_calls(), report.catch_up_fence_count), (0, 0));
    assert!(report.link_utilization >= Some(0.7));
    assert!(report.catch_up.latencies.p99 <= 2 * report.healthy.latencies.p99);
}

#[test]
fn paused_machine_before_a_cut_or_in_its_catch_up_delays_no_rejoin() {
    let report = run_checked_benchmark(
        "--nodes 40 --groups 267 --rate 1500 --clients 2 --transfers --skip-checks --one-copy-ms 3500",
        "--earlier-pause-ms 500 --catch-up-pause-ms 500",
    );
    assert!(report.catch_up.duration.as_millis() < 1000);
}

#[test]
fn held_entries_of_a_busy_group_do_not_delay_the_barrier() {
    let report = run_checked_benchmark(
        "--nodes 8 --groups 50 --rate 3000 --hot-key-percent 70 --clients 2 --checkpoint-mb 128 --transfers",
        "--healthy-ms 5000 --one-copy-ms 3000 --skip-checks",
    );
    assert!(report.catch_up.duration.as_millis() < 275);
}

#[test]
fn busy_group_on_saturated_machines_catches_up_within_a_second() {
    for load_argument in ["", "--transfers"] {
        let report = run_checked_benchmark(
            "--nodes 8 --groups 50 --rate 3000 --hot-key-percent 50 --clients 2 --iteration-us 3000 --starved-nodes 1",
            &format!("--healthy-ms 3000 --one-copy-ms 1500 --skip-checks {load_argument}"),
        );
        assert!(report.catch_up.duration.as_millis() < 1000);
    }
}
