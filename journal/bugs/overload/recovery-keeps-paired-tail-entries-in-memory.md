# A recovery kept the paired entries of a tail in memory

- **Found by:** A model tester of tails and elections.
- **Symptom:** With a budget of 128 MiB, the recovery from a tail of 300 MB took 868 to 1,077 MiB.
- **Cause:** Uncommitted entries stay in memory, and a candidate committed a tail only up to a solo entry. After a restart, a committed paired entry would have counted as being on its peer.
- **Fix:** The candidate first saves its peer's index in `peer_loss`, with the epoch of the tail, and then commits. That limit now also holds while the log ends in an earlier epoch, so no crash between two parts loses it. The peak is 83 MiB.
- **Cost:** One more write of the hard state in such a recovery.
- **Tests:** `survivor_that_restarts_during_its_repair_counts_no_second_copy`, whose new assertion failed before, and the script `recovery_keeps_paired_tail_entries_in_memory`. Since no backfill runs beside a learner, the script had passed without any recovery. It now kills the learner, and fails without a tail.
  The model's check of generations now lets a restored disk that appends a tail apply what the forced recovery has kept, as it did for a learner (walk 46396 with `--tails`).
