# `restore --until` omitted payments after a small jump that a running backup had seen

- **Found by:** A model tester of the fixes of backups. It was a regression of [an earlier fix](restart-withdraws-snapshots-of-slow-backup-host.md).
- **Symptom:** All clocks jumped by 2 s while the group was idle. A restore to a later time exited with 0, and had 114 of 130 payments.
- **Cause:** Only a new offset of the copier's clock contradicted a small step. A round had seen the offset before the group logged the step.
- **Fix:** That rule and its field of the manifest are removed. The step of a restart is recognized by its `downtime_ms` instead.
- **Cost:** None beyond that of the earlier fix.
- **Tests:** `small_step_that_the_copier_contradicts_skips_times_unless_it_follows_a_restart`, and the reproduction.
