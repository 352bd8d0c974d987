# After `accept-loss`, a new leader omitted intact keys from a scan

- **Found by:** A model tester of the fixes for lost ranges. No release had the bug.
- **Symptom:** The operator accepted the loss of one key. After a change of the leader, a scan succeeded with 2 of the other 9.
- **Cause:** The acceptance names offsets. A replica that has lost the key index of those too counts every earlier key as lost.
- **Fix:** No acceptance covers such a range, and the command refuses it.
- **Cost:** Scans at that replica keep failing without `allow_lost_keys`.
- **Test:** `accepted_loss_ends_the_failure_of_a_scan_only_if_the_replica_knows_the_lost_keys`, and the script of this name.
