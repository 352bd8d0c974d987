# A restore silently lacked the records of a skipped file

- **Found by:** A model tester of the fixes of backups. No release had the bug.
- **Symptom:** A run [skipped a corrupt last file](corrupt-last-file-stops-backup-run.md) while a group was down. A restore then took the snapshot before that file and exited with 0, also after its repair.
- **Cause:** The file after it made the chain readable again before any group was copied.
- **Fix:** The manifest names the skipped file, the groups that are not copied again, and the time that a snapshot needs for the others. Until both are met, a reader uses that file, or reports it.
- **Rejected:** Skipping only while every group answers. The run can still be interrupted.
- **Cost:** None.
- **Tests:** `restore_needs_a_skipped_file_until_its_groups_are_copied_again`, and the reproduction.
