//! Random fault schedules with fixed seeds.

use std::ops::Range;

use twinlog_sim::run_seed;

fn run_seeds(seeds: Range<u64>) {
    for seed in seeds {
        assert_eq!(run_seed(seed).map(drop), Ok(()), "seed {seed}");
    }
}

// Four tests, so that the seeds run in parallel.
#[test]
fn first_seeds_keep_every_promise() {
    run_seeds(0..100);
}

#[test]
fn second_seeds_keep_every_promise() {
    run_seeds(100..200);
}

#[test]
fn third_seeds_keep_every_promise() {
    run_seeds(200..300);
}

#[test]
fn fourth_seeds_keep_every_promise() {
    run_seeds(300..400);
}

#[test]
fn one_seed_reproduces_a_run() {
    for seed in 0..20 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed}");
    }
    assert_ne!(run_seed(0).unwrap().digest, run_seed(1).unwrap().digest);
}

/// Each of these seeds failed on an earlier build. Any change shifts a schedule, so they need not reproduce those
/// failures. `journal/simulation.md` names the scripted test of each.
#[test]
fn formerly_failing_seeds_keep_every_promise() {
    for seed in [26030, 27088, 36625, 62545, 63604, 75003, 83455, 86477, 136396, 810674, 1202016] {
        run_seeds(seed..seed + 1);
    }
}
