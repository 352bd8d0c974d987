# The end of one backup made another withdraw its snapshots

- **Found by:** A model tester of the operator's tools. No release had the bug.
- **Symptom:** After the cursor of one backup was deleted, the other refused the times from each cursor commit or trim of a quiet group to its next entry.
- **Cause:** The deletion of any backup's cursor counted as that of the own one, and each file started without knowing the group's format version.
- **Fix:** The copier compares the cursor's name. The manifest lists the groups whose series has shown format version 6.
- **Cost:** Up to 1 KB in each manifest.
- **Tests:** `end_of_another_backup_withdraws_no_time`, and the reproduction.
