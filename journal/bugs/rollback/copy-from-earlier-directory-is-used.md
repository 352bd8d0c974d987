# A copy of `manifest` or `node` from an earlier data directory was used

- **Found by:** reading, as the remainder of [a fix](stale-first-copy-is-used.md). Pass 4 reproduced it on the simulated disk.
- **Symptom:** The disk loses a write, and the blocks still hold that file from a deleted data directory. With its `manifest`, the node started
  with that directory's replicas. With its `node`, it took the other storage ID, could not read its WAL, and counted as old.
- **Cause:** Write numbers order only the copies of one directory, and nothing compared the two files.
- **Fix:** Each manifest already ends with the identity. The copy of `node` with that storage ID is preferred, and a copy of `manifest` with
  another one than `node` counts as damaged. If no copies match, the manifest counts as lost, so the files are kept as orphans.
- **Tests:** `copy_from_an_earlier_data_directory_is_ignored` and `whole_file_from_an_earlier_data_directory_counts_as_lost`.
- **Cost:** A start reads the manifest two more times.
