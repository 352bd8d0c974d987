//! Random fault schedules with fixed seeds.

use std::ops::Range;

use twinlog_sim::{run_history_seed, run_seed};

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
fn histories_and_reads_from_a_time_are_complete_under_faults() {
    let mut page_count = 0;
    // The pages of a seed vary with any change of timing, so further seeds run until enough are checked.
    for seed in 0..80 {
        if seed >= 60 && page_count > 1000 {
            break;
        }
        let summary = run_history_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        page_count += summary.statistics.counts.get("histories").unwrap_or(&0);
    }
    assert!(page_count > 1000, "{page_count} pages had changes");
}

#[test]
fn seeds_with_striped_wal_files_keep_every_promise() {
    for seed in 0..16 {
        twinlog_sim::run_striped_wal_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn one_seed_reproduces_a_run() {
    for seed in 0..20 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed}");
    }
    assert_ne!(run_seed(0).unwrap().digest, run_seed(1).unwrap().digest);
}

#[test]
fn catch_up_ends_on_a_disk_that_is_always_slow() {
    for seed in [26030, 36625, 62545, 63604] {
        run_seeds(seed..seed + 1);
    }
}

#[test]
fn operator_repeats_a_recovery_that_met_a_stopped_node_or_a_used_generation() {
    for seed in [75003, 83455] {
        run_seeds(seed..seed + 1);
    }
}

#[test]
fn unapplied_entries_of_a_checkpoint_do_not_block_the_manifest_of_a_full_disk() {
    run_seeds(86477..86478);
}

#[test]
fn idempotency_key_of_a_lost_entry_does_not_expire_with_the_intact_part_of_its_segment() {
    run_seeds(136396..136397);
}

#[test]
fn recovery_is_repeated_while_its_rolled_back_node_is_inactive() {
    run_seeds(810674..810675);
}
