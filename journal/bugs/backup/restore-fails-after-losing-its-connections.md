# A complete restore failed after it had lost its connections

- **Found by:** A model tester of the fixes of backups. No release had the bug.
- **Symptom:** The connected nodes restarted in the last second of a restore. The command waited until `--timeout`, and then said that no hold expires.
- **Cause:** Its wait for the recorded end asked only connected nodes, opened no connection, and ignored the cached metadata.
- **Fix:** After a failure it requests the client's own refresh, which connects, and it reads the cache.
- **Cost:** None.
- **Test:** The reproduction, as a smoke test.
