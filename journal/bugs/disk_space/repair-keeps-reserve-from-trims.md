# A repair that did not fit kept the space of the reserve file

- **Found by:** reading in pass 2, and a storage test in pass 3.
- **Symptom:** On a full disk, the repair of many segments never ended, and the trim of another group freed nothing.
- **Cause:** The repair requested up to 64 segments, took the whole reserve file for them, and then waited for more space with its chunks staged.
- **Fix:** Such a repair drops its chunks, pauses for ten seconds, and requests half as many segments.
  A single segment that does not fit counts as refused, so that a salvage lets compaction run.
- **Variant:** A model tester of pass 3 showed that one full-size segment never fit (the reproduction `repair_never_fits_reserve`), because each chunk
  needed the space of a further segment. A repair now needs that of one chunk. The first version of the fix had also prevented the salvage.
- **Tests:** `repair_that_does_not_fit_leaves_space_for_the_trim_of_another_group` and `repair_that_does_not_fit_continues_in_smaller_parts`.
- **What remains:** The reserve file grows back only once the disk is no longer full, so another program can take the released space.
