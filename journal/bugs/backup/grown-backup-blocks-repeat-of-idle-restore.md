# An interrupted restore to an idle time could not be repeated once the backup had grown

- **Found by:** A model tester of the fixes of backups and restores.
- **Symptom:** The same command exited with 1, and named an unfinished restore to another time. No release had the bug.
- **Cause:** An idle time resolves to the last snapshot only until the backup has a later one.
- **Fix:** A later `--until` continues the restore if the log files have no change between the two times.
- **Rejected:** Storing the requested time in the groups, which changes a stored format.
- **Cost:** Such a repeat searches the log files of each partition.
- **Tests:** `idle_time_selects_the_same_snapshot_after_the_backup_has_grown`, and the reproduction.
