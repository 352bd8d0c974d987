# A consumer with a late start failed after a trim by release 0.5.0

- **Found by:** A model tester of the cursor fixes.
- **Symptom:** A consumer with `last_records` ended with `OFFSET_OUT_OF_RANGE`, although no trim had passed it.
- **Cause:** After a status that takes over 250 ms, it searches for its start by time. In a group that 0.5.0 has trimmed and compacted completely, the time of the last
  trimmed record is unknown, and `Read` gave the same error as for a later one.
- **Fix:** At its first time mark of format version 6, a group's state keeps its next offset and its last timestamp. A search for a later time ends at that offset or above.
  The timestamp of the mark itself was tried first, and is too late: an idle group logs it only with its next write or maintenance.
- **Cost:** About 12 bytes of state in an upgraded group. The error remains possible before `finalize-upgrade`.
- **Test:** `records_before_the_first_mark_of_version_6_precede_any_later_time`.
