//! Random fault schedules with copiers that are killed, and a store that fails.

mod snapshots;

use std::ops::Range;

use twinlog_sim::{Fault, SimulationConfig, Statistics, run_backup_seed};

use crate::support::*;

fn run_seeds(seeds: Range<u64>) {
    let mut totals = Statistics::default();
    for seed in seeds {
        let summary = run_backup_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        summary.statistics.counts.into_iter().for_each(|(name, count)| totals.add_count(name, count));
    }
    for name in [
        "backup_restored_bases",
        "backup_pruned_files",
        "restored_groups",
        "restore_restarts",
        "restore_faults",
        "archive_reads",
    ] {
        assert!(totals.get_count(name) > 0, "the seeds have no {name}");
    }
}

#[test]
fn first_seeds_back_up_every_snapshot() {
    run_seeds(0..60);
}

#[test]
fn second_seeds_back_up_every_snapshot() {
    run_seeds(60..120);
}

#[test]
fn one_seed_reproduces_a_backup() {
    assert_eq!(run_backup_seed(2), run_backup_seed(2));
}

#[test]
fn forced_recovery_that_loses_copied_entries_leaves_both_histories_restorable() -> TestResult {
    let mut old_snapshot_count = 0;
    for seed in 0..12 {
        let mut simulation =
            start_cluster(SimulationConfig { idempotency_share: 0.3, ..SimulationConfig::new(seed, 2, 1) })?;
        simulation.start_backup(SECOND * (seed % 3) as u32);
        simulation.run_for(SECOND * 8)?;
        simulation.back_up_disk(NODE_B);
        simulation.run_for(SECOND * (1 + seed % 6) as u32)?;
        simulation.start_fault(Fault::Wipe { node_id: NODE_A });
        simulation.start_fault(Fault::Rollback { node_id: NODE_B, reboots: true });
        simulation.end_all_faults();
        simulation.run_for(SECOND)?;
        assert!(simulation.recover_group(0, NODE_B, None)?, "seed {seed}");
        simulation.run_for(SECOND * 15)?;
        simulation.finish_with_backup()?;
        old_snapshot_count += simulation.take_statistics().get_count("backup_restored_lost_entries");
    }
    assert!(old_snapshot_count > 0, "no checked snapshot had a lost entry");
    Ok(())
}
