# A node with a shortened WAL does not start on a full disk

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** After a reboot it exits with "No space left on device". 0.3.0 starts.
- **Cause:** Such a start creates a new WAL file (`resume_wal`), so that a failed start cannot hide the cut. That fix stays,
  because its bug lost writes silently.
- **Fix:** Open, not tried. Shrink the reserve file before that creation.
- **Test:** The reproduction of this name, which is expected to fail.
