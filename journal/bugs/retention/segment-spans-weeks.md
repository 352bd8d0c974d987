# A move or a merge put weeks of records into one segment

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Retention by age was late by a whole retention period.
- **Cause:** A transfer ended segments only by size. A merge took the span as 0 if its first segment had no timestamp.
- **Fix:** A transfer or checkpoint ends a segment after a day of records, and a merge uses its first timestamp. Existing
  segments stay as they are.
- **Tests:** `neither_a_merge_nor_a_state_sync_delays_retention_by_more_than_a_day`, and the reproduction `segment_spans_weeks`.
