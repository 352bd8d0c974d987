# An import accepted a scan that lacked keys

- **Found by:** A model tester of pass 2, by reading.
- **Symptom:** It exited with 0.
- **Cause:** The closing line of a scan was skipped without a check.
- **Fix:** It is refused after fewer records than its `key_count`. Earlier batches are appended by then. A filtered scan
  needs `--allow-partial-appends`, or must drop that line.
- **Test:** `scan_that_lacks_a_key_is_refused`.
