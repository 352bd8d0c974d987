//! Consumers and their cursors under random faults.

use twinlog_sim::{Statistics, run_consumer_seed};

#[test]
fn consumers_get_each_committed_record_once_and_no_trim_passes_a_holding_cursor() {
    let mut totals = Statistics::default();
    for seed in 0..60 {
        let summary = run_consumer_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        summary.statistics.counts.iter().for_each(|(name, count)| totals.add_count(name, *count));
    }
    for name in ["consumed_records", "consumer_errors", "cursor_restarts", "ERROR_CODE_HELD_BY_CURSOR"] {
        assert!(totals.get_count(name) > 0, "no seed has counted {name}");
    }
}
