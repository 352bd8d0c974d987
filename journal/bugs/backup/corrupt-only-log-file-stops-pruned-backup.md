# A corrupt last log file still stopped a pruned backup

- **Found by:** A model tester of the fixes of backups.
- **Symptom:** Every run failed, and named a file that `prune` had deleted.
- **Cause:** [The continuation](corrupt-last-file-stops-backup-run.md) needs the file before the corrupt one, and `prune` could keep only the last.
- **Fix:** It keeps the last two log files.
- **Cost:** Up to one more file for each 500 groups.
- **Test:** The reproduction, as a smoke test.
