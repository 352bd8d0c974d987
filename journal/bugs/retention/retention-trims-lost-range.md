# Retention by age trimmed a lost range of any age

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Records that were 15 s old, and intact on the peer, were trimmed under a retention of 30 days.
- **Cause:** A segment without timestamps counted as too old, and keeps the end offset of a lost predecessor.
- **Fix:** Only a segment with old timestamps sets the trim offset. The preview of a retention now also covers lost records at
  the end of the log.
- **Tests:** `retention_by_age_keeps_recent_lost_records_before_a_segment_without_records`, and the reproduction
  `retention_trims_lost_range`.
