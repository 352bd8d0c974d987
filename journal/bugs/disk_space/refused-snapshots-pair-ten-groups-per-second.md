# After a full disk, ten groups paired per second

- **Found by:** A model tester of storage. Earlier runs had shown pairings of 19 to 22 s after a disk was full for 6 to 8 s,
  without a diagnosis.
- **Symptom:** 600 groups of 130 kB took 64 s to pair, instead of 1 s after a crash.
- **Cause:** Every snapshot that had once been rejected was downloaded alone, and each waited 100 ms for its staging.
- **Fix:** A download runs alone only while the disk has less than 128 times its known size. The 600 groups now pair in 4 s, which
  is the pause between offers.
- **Cost:** None.
- **Tests:** `rejected_snapshots_are_downloaded_together_once_space_returns`, and the reproduction
  `refused_snapshots_pair_ten_groups_per_second`.
