# A restart hid a jump of the clocks from the backup

A model tester of [the rule for small steps](restart-withdraws-snapshots-of-slow-backup-host.md) found three bugs. No release had the first or the last.

| Script | Symptom | Cause |
|---|---|---|
| `earlier_reboot_hides_small_clock_jump` | `restore --until` exited with 0, and had 71 of 87 payments. | An idle group logs no mark for its reboot, so the mark of a later jump had that downtime, and counted as a restart. |
| `restart_hides_large_clock_jump` | The same, with 95 of 171 payments after a jump of 30 s during a restart | The step included the restart's allowance of 1.5 s, so it never matched the offset of the copier's clock. |
| `short_reboot_withdraws_snapshots_of_slow_backup_host` | Later times could not be selected. | A downtime of under 1 s did not count as a restart. |

- **Fix:** The size of a jump excludes a measured allowance. After a reboot, only a step of at most the allowance is ignored.
- **Cost:** A jump of up to 1.55 s is missed if it is the first step after a reboot. No tester has seen this fix.
- **Tests:** `small_step_that_the_copier_contradicts_skips_times_unless_it_follows_a_restart`, `allowance_of_a_restart_hides_no_jump_from_the_copier`, and those scripts.
