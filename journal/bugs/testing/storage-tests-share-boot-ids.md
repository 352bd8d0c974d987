# Two storage tests failed with some boot IDs

- **Found by:** Repeated runs for [the WAL of a burst](../disk_space/burst-fills-disk-with-wal.md).
- **Symptom:** Run together, one of `trim_makes_room_on_a_full_disk` and `tails_give_up_their_space_on_a_full_disk` failed in 76 of 100 runs.
- **Cause:** All tests took their boot IDs from one counter, and the boot ID seeds the jitter of checkpoints. Both tests had a wrong assertion:
  - The limit of 68 KiB after a trim was set for a WAL with one copy. At format version 5 it held for 500 of 500 boot IDs. At version 6 the same unused files, which a disk with space keeps for reuse, are twice as large.
  - For 7 of 200 boot IDs, the holder ended the full disk at once by deleting about 30 KiB of unused WAL files, so the test of tails missed its precondition.
- **Failed attempt:** A counter for each test made the results repeatable, but only chose boot IDs that pass. The counter stays.
- **Fix:** Both tests run 40 boot IDs. The first keeps its limit at version 5, counts one copy of the WAL at version 6, and also bounds the other files and the segments.
  In the second, the other program fills the disk once more if the node has freed space. No other storage test failed with eight further sequences of boot IDs.
