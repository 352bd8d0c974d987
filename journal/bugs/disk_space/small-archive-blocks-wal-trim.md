# A small unwritten archive blocks a trim of records in the WAL

- **Found by:** a model tester of pass 4, which attacked `d7c77633`. No release has it.
- **Symptom:** With an archive of 3 MB and 42 MB of trimmed records in the WAL, a full disk stayed full, and its groups on one copy.
- **Cause:** That commit delayed every checkpoint until the archive was written. So small an archive never got the reserve file.
- **Fix:** The commit is undone, which reopens `unwritten-archive-blocks-trims.md`.
- **Test:** `small_archive_blocks_wal_trim`.
