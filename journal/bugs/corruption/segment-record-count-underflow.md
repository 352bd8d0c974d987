# A segment with more records than offsets caused a panic at the start

- **Found by:** The fuzzer of the WAL.
- **Symptom:** Replay panicked on invalid data with a valid checksum.
- **Cause:** `compute_compacted_offset` subtracts a segment's record count from its end offset, and nothing had compared them.
- **Fix:** Loading such a replica is a decode error, so the record counts as damaged.
- **Test:** `segment_with_more_records_than_offsets_causes_no_panic`.
