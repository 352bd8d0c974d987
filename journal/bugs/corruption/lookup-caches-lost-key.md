# A lost key was readable on one replica until its cache evicted it

- **Found by:** Seed 902783 of the storage test at `c3ab9ee1`, in pass 3.
- **Symptom:** Both replicas had the same lost ranges. One returned the right value of a lost key for a while, and the other `DATA_DAMAGED`.
- **Cause:** A salvage clears the group's key cache, but a lookup that had read the record before inserted it afterwards.
- **Fix:** A lookup inserts its result only into the cache with which it started.
- **Test:** `lookup_that_spans_a_salvage_does_not_cache_the_lost_key`.
- **Another seed:** 912044 at `cbd4b7a3` failed because the test's check was wrong. The snapshot lacks only entry 242,
  which the receiver had not applied. The offsets of that lost range, 380..389, also span six records that compaction had dropped before it,
  below the start offset 865. Since pass 4 the check excuses an offset only if its entry is in no lost range, and its record is trimmed
  and not the latest of a key. `lost_range_of_a_snapshot_may_span_records_that_compaction_has_dropped` runs the seed,
  and 2001254, whose lost range 490..503 has only the entries 275 and 276 and spans the dropped records of entries 269 and 270.
