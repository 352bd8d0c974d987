# A forced recovery withdrew times that the backup had offered

- **Found by:** Seed 85 of `twinlog-sim --backup`, with the fix of the [delay of compaction](../tails/dead-peer-stops-compaction-of-whole-log.md). No release had the bug.
- **Symptom:** The latest restorable time fell from 1800000009722 to 1800000009413 after a recovery to generation 1800000009414.
- **Cause:** A generation is the clock time of the recovery, and a group's logical time can be ahead of that. The catalog excluded every time from the generation on, also those that all groups had completed before.
- **Fix:** The first file of a partition that names a recovery stores the time up to which the partition was complete. Those snapshots stay, up to the last change of the series that is cut off, or else for the first second.
  A new series excludes the times from the generation on only if compaction has dropped its first entries. A file also names a recovery that only the group has shown so far.
- **Rejected:** To keep every complete time. The metadata shows a recovery only after the group serves again, so a file can have later entries without naming it. A series that was sealed ahead would then
  [mix both histories](snapshot-mixes-histories-of-unreachable-group.md) permanently. So the times after its last change are still withdrawn once the new generation has used them. They add no record of that group.
- **Cost:** One field for each recovery in the manifest. `--until` still cannot name a time that later changes have [skipped](restore-until-omits-payments-after-clock-jump.md).
- **Tests:** `recovery_keeps_the_times_that_were_restorable_with_a_lost_record_ahead_of_the_clock` and `recovery_of_an_unreachable_group_keeps_the_times_that_were_restorable`.
