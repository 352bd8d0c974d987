# The first hold after `finalize-upgrade` expired early

- **Found by:** The simulator, with `--transfers --seed 7001893`. No release had the bug, and it was not shown on real processes.
- **Symptom:** A hold's deadline was early by up to 1.5 s, if the leader's clock was that far behind the group's last timestamp.
- **Cause:** A group's first clock reading continues its last timestamp. The time after it follows the clock, and so had a step that no mark had logged before the hold.
- **Fix:** A second mark logs that step at once. It costs one entry, once for each group.
- **Test:** `first_hold_after_the_finalization_has_its_timeout_if_the_clock_is_behind_the_last_timestamp` runs that seed, which fails without the fix.
