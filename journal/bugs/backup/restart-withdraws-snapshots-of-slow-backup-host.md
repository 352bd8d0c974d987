# A restart withdrew all later snapshots if the clock of the backup's host was slow

- **Found by:** A model tester of the fixes of backups. No release had the bug.
- **Symptom:** The copier's clock was 2 s slow throughout. After a solo leader had restarted, `--until` could select no later time.
- **Cause:** That restart logs a step of 1.5 s. [The fix for small jumps](restore-until-omits-payments-during-clock-jump.md) took the copier's offset for a contradiction, although it was older than the step.
- **Fix:** The mark's `downtime_ms` shows a restart, [whose allowance counts as no jump](restart-hides-clock-jump.md).
- **Failed attempt:** Letting only a new offset of the copier contradict a step [missed real jumps](restore-until-omits-payments-after-small-jump-in-idle-group.md).
- **Cost:** A jump of up to 2.5 s is missed if the group logs it together with a restart.
- **Tests:** `small_step_that_the_copier_contradicts_skips_times_unless_it_follows_a_restart`, and the reproduction.
