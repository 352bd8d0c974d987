# A time after the last trimmed record counted as trimmed

- **Found by:** A model tester that checked recorded histories against the promises.
- **Symptom:** `Read` and `Subscribe` failed with `OFFSET_OUT_OF_RANGE`, and a complete `History` had `trimmed`.
- **Cause:** Compaction dropped the last trimmed append, and with it the proof that no trimmed record is later.
- **Fix:** It keeps the header of that append. A timestamp in the trim command would need a disk read before each trim, and a new format.
- **Cost:** About 40 bytes for each group. A log that an earlier release has compacted is exact from its next trim on.
- **Tests:** `time_after_the_last_trimmed_record_is_not_trimmed`.
