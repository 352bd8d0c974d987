# An accepted loss outlived its repair

- **Found by:** A model tester of the fixes for lost ranges. No release had the bug.
- **Symptom:** A node restored the records after `accept-loss`. A new loss of the same block then left a key out of a successful scan.
- **Cause:** The accepted ranges only grew.
- **Fix:** At its next maintenance, the leader withdraws an acceptance that overlaps no loss.
- **Cost:** A new loss within those 5 s stays accepted.
- **Test:** `acceptance_of_a_loss_ends_when_the_holder_restores_the_records`, and the script of this name.
