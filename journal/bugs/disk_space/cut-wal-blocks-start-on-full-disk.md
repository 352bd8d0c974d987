# A node with a shortened WAL does not start on a full disk

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** After a reboot it exits with "No space left on device". 0.3.0 starts.
- **Cause:** Such a start creates a new WAL file (`resume_wal`), so that a failed start cannot hide the cut. That fix stays,
  because its bug lost writes silently.
- **Fix:** If the disk has no space for the new file, the start creates it empty. The first flush extends it, and takes the
  space from the reserve file as any flush does. Shrinking the reserve file at the start would fail without one, and repeated
  failed starts would use it up.
- **Tests:** `node_with_lost_wal_files_starts_on_a_full_disk`, and the reproduction of this name.
