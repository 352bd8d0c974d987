# A restore applied an expiry of keys that 0.5.0 had logged after the snapshot

- **Found by:** A model tester of the upgrade. No release had the bug.
- **Symptom:** The retry of a payment in the snapshot was paid again.
- **Cause:** 0.5.0 logs the expiry without a seal, so it has the logical time of the previous entry, and the plan trusted that.
- **Fix:** An expiry counts if the snapshot has a later timestamp, or if it follows two equal seals, which a leader now logs and 0.5.0 never does. One seal can be the backup's own.
- **Failed attempt:** Trusting it after a time mark of format version 6. The simulator then found expired keys in restores of 0.6.0 at version 5 (seeds 29 and 69).
- **Cost:** A second seal for each expiry. The last keys that 0.5.0 has expired in a quiet group come back until they expire again.
- **Tests:** `expiry_of_release_0_5_counts_only_before_a_timestamp`, and the reproduction.
