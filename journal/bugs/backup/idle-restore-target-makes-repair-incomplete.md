# The repair of a restore was incomplete if the new cluster had run for 5 s

- **Found by:** A model tester of backups and upgrades.
- **Symptom:** The restore exited with 1 and a trial balance of 100. The same backup restored exactly into a cluster that had just started.
- **Cause:** The empty group had logged a time mark. `Begin` kept its timestamp, so every restored trim had the new cluster's logical time, and seemed later than the loss.
- **Fix:** `Begin` also resets the last timestamp and the logical time. `Open` raises both again.
- **Cost:** It applies only to a state of format version 6, because a replica of 0.5.0 would compute another state.
- **Test:** `times_of_the_new_cluster_do_not_date_the_restored_commands`.
