# A resumed import with `--min-copies 2` accepted earlier lines on one copy

- **Found by:** A model tester of pass 2, by reading.
- **Symptom:** With no line left to append, it exited with 0 while the group was solo.
- **Cause:** Only a batch checked the copies. Its second copy implies that of all earlier records, so other runs were right.
- **Fix:** A run without a batch compares its position with `two_copy_offset`.
- **Test:** `lines_of_an_earlier_run_need_min_copies`.
