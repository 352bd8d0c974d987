# A read from a time reported lost records as trimmed

- **Found by:** A model tester that diagnosed the `--histories` seeds 2422 and 74014222.
- **Symptom:** `OFFSET_OUT_OF_RANGE` instead of `DATA_DAMAGED`, if a lost range included the start offset.
- **Cause:** A lost range has no timestamps, so the search ended below the start offset, which meant a trim.
- **Fix:** Such a search fails with the lost range, like a read from the start offset.
- **Cost:** None.
- **Tests:** `time_in_a_lost_range_that_includes_the_start_offset_is_lost_and_not_trimmed`.
