# While its peer was down, a trim freed nothing of a group's log

- **Found by:** A model tester of the [delay of compaction](../transfers/compaction-takes-entries-of-next-holder.md), which caused it. No release had the bug.
- **Symptom:** 126 MB stayed on the disk for a backlog of 156 bytes.
- **Cause:** The delay used the hold of a snapshot transfer, which stops all compaction of the group until the usable space is below the backlog.
- **Fix:** The delay names the peer's index, and a compaction pass pauses before the first segment with a later entry. The new timing showed [another bug](../backup/recovery-withdraws-restorable-times.md), which was fixed first.
- **Cost:** None. The tests' helper `trim_and_compact_log` now fills the disk twice, because the entries that the peer has free enough space for the delay to continue.
- **Test:** `trim_frees_the_entries_that_a_failed_peer_has_and_keeps_the_later_ones`. Script: `dead_peer_stops_compaction_of_whole_log.py`.
