# While its peer is down, a trim frees nothing of a group's log

Open. Found by a model tester of the [delay of compaction](compaction-takes-entries-of-next-holder.md), which has caused it. 126 MB stayed on the disk for a backlog of 156 bytes.

Cause: the delay uses the hold of a snapshot transfer, which stops all compaction of the group until the usable space is below the backlog.

Attempt: the delay names the peer's index, and a compaction pass pauses before the first segment with a later entry. That passed the test, the script, and the three scripts of the delay.
[The patch](dead-peer-stops-compaction-of-whole-log.patch) is not merged, because its timing makes a seed of the backup's simulation show [another bug](recovery-withdraws-restorable-times.md).
It also needs `trim_and_compact_log` to fill the disk twice, because the entries that the peer has free enough space for the delay to continue.

Test, expected to fail: `trim_frees_the_entries_that_a_failed_peer_has_and_keeps_the_later_ones`. Script: `dead_peer_stops_compaction_of_whole_log.py`.
