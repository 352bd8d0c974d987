# A restored group misplaced time ranges

- **Found by:** A model tester of backup and restore.
- **Symptom:** Until the first checkpoint, `History` had changes from outside its range, and `Read` from a time failed as trimmed.
- **Cause:** The bisection of the memtable took the timestamp of each append's first record. A restore logs appends without records, which counted as later than any time.
- **Fix:** It takes the timestamp of the append's header, as the search in segments does.
- **Cost:** None.
- **Tests:** `search_by_time_passes_appends_without_records_in_memory`.
