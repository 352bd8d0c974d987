# After retention has freed two full disks, a follower can still refuse its snapshot

- **Found by:** The simulator: `retention_frees_two_disks_that_filled_in_turn`, in 3 of 400 seeds.
- **Symptom:** Neither disk is full, and one group stays on one copy for 30 s while the load goes on.
- **Cause:** Not traced. The leader's replica had 27, 105 and 79 KB, and the follower 25, 127 and 145 KB to spare. A guess: the
  size bound of a refused snapshot, which rises by a quarter with each attempt, or the padding of its small files.
- **Fix:** Open, not tried.
- **Test:** `retention_frees_two_disks_that_filled_in_turn_for_many_seeds`, which is expected to fail.
