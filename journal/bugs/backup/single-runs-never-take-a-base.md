# Single runs never took a periodic base

- **Found by:** A model tester of backup and restore, on 0.5.0.
- **Symptom:** A backup that ran on a schedule had no base, so `prune` deleted nothing.
- **Cause:** `--once` ended with the log's round, and knew only the pending bases that were stored already.
- **Fix:** It also waits for one round of each chain of bases. A base that the run's own entries make due starts in the next run at the latest.
- **Tests:** `single_run_stores_a_periodic_base_that_takes_longer_than_its_log`, and the reproduction.
