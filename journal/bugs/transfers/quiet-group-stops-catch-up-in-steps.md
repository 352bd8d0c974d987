# A group with few writes stopped the catch-up in steps

- **Found by:** A model tester of the [advancing repair cursor](../../ledger/advancing-repair-cursor.md). No release had the bug.
- **Symptom:** No `credits-repair` advanced, and all groups of the returned node stayed on one copy.
- **Cause:** A group that was fenced for a full follower kept the safe time 0, which it had stored before its next record existed. And it took no step, because a backlog in the memtable is offered as no snapshot, so no transfer had failed.
- **Fix:** It reads the time only of an existing record. If it is furthest behind, it sends one round of entries from the memtable, and fences again.
- **Cost:** One fence for each such step.
- **What stays:** A quiet group with transfers that has no repair cursor itself still takes no step. An attempt let each such group set the cursor when it was probed. Busy groups then held their trims too,
  and 2 of 1,000 seeds no longer paired in time, so it was removed. Its test also passed without it.
  At a load of 100, the script failed 14 of 21 runs. In eleven, all held records were gone, and the follower's 80 MiB lacked a few MB for the last segment that retention keeps. In three, the steps stalled early.
  The guess for those is a quiet group with the safe time 0 and a failed transfer, which steps only after a trim. A simulator test of a quiet backlog on disk did not stall, so that is not shown.
- **Test:** `quiet_groups_of_a_full_follower_do_not_stop_the_steps`.
