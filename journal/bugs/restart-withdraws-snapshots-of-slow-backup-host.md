# A restart withdrew all later snapshots if the clock of the backup's host was slow

- **Found by:** A model tester of the fixes of backups. No release had the bug.
- **Symptom:** The copier's clock was 2 s slow throughout. After a solo leader had restarted, `--until` could select no later time.
- **Cause:** That restart logs a step of 1.5 s. [The fix for small jumps](restore-until-omits-payments-during-clock-jump.md) took the copier's offset for a contradiction, although it was older than the step.
- **Fix:** The manifest lists the groups that had an offset in their last round. Only a new offset contradicts a small step.
- **Cost:** A jump of up to 2.5 s is missed if the copier's clock was already 0.5 s off, or if a round has seen the offset before the group has logged the step.
- **Tests:** `small_step_skips_times_only_if_the_offset_of_the_copier_is_new`, and the reproduction.
