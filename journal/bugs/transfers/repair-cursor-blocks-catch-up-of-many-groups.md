# With many groups, the steps filled the disk before any repair cursor advanced

- **Found by:** A model tester of the [advancing repair cursor](../../ledger/advancing-repair-cursor.md). No release had the bug.
- **Symptom:** With 12 groups per node and 9 MB in each, half of the groups stayed on one copy.
- **Cause:** The safe time was read at the two-copy offset, which inside a segment is the start of that segment. So each group had to pass a whole segment first.
- **Fix:** The leader reads the entries after the two-copy index.
- **Cost:** One read of up to 256 KiB for each step.
- **Test:** `steps_advance_the_cursors_inside_a_segment`.
