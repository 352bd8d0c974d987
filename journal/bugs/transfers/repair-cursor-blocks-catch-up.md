# `credits-repair` and a returned replica waited for each other

- **Found by:** A model tester of the ledger, as a regression of the [records for a repair](../../ledger/records-for-a-repair.md). No release had the bug.
- **Symptom:** In one node's outage, or in a long rack cut, the cursor stopped retention, and the logs outgrew that node's smaller disk. Its groups never paired again.
- **Cause:** Every tail set the cursor, and only the pairing of all groups released it.
- **Fix:** The cursors [advance with a catch-up in steps](../../ledger/advancing-repair-cursor.md).
- **Cost:** See that decision.
- **Tests:** `small_replica_catches_up_beside_the_repair_cursor_under_continued_transfers` and `repair_is_complete_after_the_loss_of_a_rack_between_two_steps`. The simulated operator no longer deletes the cursor.
  Scripts: `repair_cursor_blocks_catch_up.py` and `repair_cursor_blocks_catch_up_after_cut.py`.

## What remains

The cursor still holds retention during the outage. Expected failure: `tail_in_the_other_rack_holds_no_trim_and_no_settlement`.

Steps send entries to the peer. So the cycle remains if two or more groups lack the space for their snapshots, and one of them cannot take steps:

- Its log was compacted beyond the peer's before its first credit relied on a tail.
- Its follower is a learner, on an empty disk that is smaller than the held logs.
- A seal or a clock has kept its logical time constant for more records than the disk can take.

More space, or `cursor delete credits-repair --holding`, ends it. A fix for the first two needs snapshots of a prefix of the log, which is a new mechanism, and was not tried.

Both scripts used to fail in about a third of their runs, because 1 to 3 appends after the pairing got `DISK_FULL`. Since the node frees its WAL before that fills the disk, 12 runs passed on a busy machine.
A later run of `repair_cursor_blocks_catch_up_after_cut` had 2 refusals, so the race is rarer but remains, and that script is expected to fail in some runs.
