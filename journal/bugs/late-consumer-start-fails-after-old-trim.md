# A consumer with a late start fails after a trim by release 0.5.0 (open)

- **Found by:** A model tester of the cursor fixes.
- **Symptom:** A consumer with `last_records` ends with `OFFSET_OUT_OF_RANGE`, although no trim has passed it.
- **Cause:** After a status that takes over 250 ms, it searches for its start by time. In a group that 0.5.0 has trimmed and compacted completely, the time of the last
  trimmed record is unknown, and `Read` gives the same error as for a later one.
- **Fix:** None yet. Starting at `start_offset` after this error would silently skip records that were appended and trimmed during an outage.
  Storage's `TimeSearch` must tell a missing timestamp from a later one, and the leader needs an upper bound for the missing one.
- **Test:** `late_consumer_start_fails_after_old_trim.py`, an expected failure.
