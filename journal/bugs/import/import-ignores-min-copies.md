# A resumed import with `--min-copies 2` accepted one copy

- **Found by:** a model tester of pass 1.
- **Symptom:** After its producer had expired, it found its last batch in the log on one copy, and exited with 0.
- **Cause:** The search of the log did not compare the copies.
- **Fix:** The batch stays pending, and the run fails until it has two copies.
- **Test:** `batch_that_is_found_in_the_log_needs_min_copies` in `tests/api/imports.rs`.
