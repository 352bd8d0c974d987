# `backup prune --before 6m` meant minutes

- **Found by:** A model tester that tried other systems' public bug reports.
- **Symptom:** An operator who meant months lost all snapshots before the last 6 minutes.
- **Cause:** `prune` lacked the check of `cluster retention`.
- **Fix:** Both use one parser for ages at which data is deleted, which rejects `m`. Timeouts keep the unit, because the manual uses it for them.
- **Cost:** A script with `--before 30m` must write `30min`.
- **Tests:** `age_of_a_snapshot_rejects_the_unit_m`.
