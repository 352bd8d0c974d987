# A full disk kept a large WAL file that had no needed entry

- **Found by:** the simulator, with `--seed 700878`, after the WAL had doubled.
- **Symptom:** A node stayed full after the deletion of a tail, although most of its space was one WAL file.
- **Cause:** The WAL must continue in a new file, and a checkpoint must follow. Both lacked space, and only a trim released the reserve file for them.
- **Fix:** Both get that space if no entry has to move into a segment.
- **Cost:** None.
- **Test:** `full_disk_frees_the_wal_of_a_deleted_tail`.
