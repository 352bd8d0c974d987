# A base had an expiry of keys that 0.5.0 had logged after the snapshot

- **Found by:** A model tester of the fixes of backups and restores.
- **Symptom:** After `restore --until`, the retry of a payment in the snapshot was paid again.
- **Cause:** 0.5.0 logs the expiry without a seal, so a base with it had the logical time of the previous run's seal.
- **Fix:** The base of a trimmed group whose state is below format version 6 counts from the leader's clock at its copy. Earlier snapshots use the previous base and the log.
- **Rejected:** Ignoring the expiry of the state. Compaction can already have dropped the entries of those keys.
- **Cost:** Before `finalize-upgrade`, such a base makes the backup seal an idle cluster once.
- **Tests:** `trimmed_base_below_version_6_has_the_time_of_its_copy`, and the reproduction.
