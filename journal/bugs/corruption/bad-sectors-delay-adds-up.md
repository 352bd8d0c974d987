# Each bad sector of an only copy added five minutes

- **Found by:** A model tester of pass 1, who attacked the first fix.
- **Symptom:** With three sectors, the group was not paired after seven minutes. This regression was in no release.
- **Cause:** After [the first fix](transient-read-errors.md), a salvage ended at the first I/O error, and each newly found
  segment restarted the delay.
- **Fix:** The first failed salvage starts a search of all segments, which marks those with persistent errors.
- **Tests:** `bad_sectors_of_the_only_copy_cost_only_their_blocks_and_one_delay`.
