# An import failed beside trims to the end of the log

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** A quarter of the runs got `OFFSET_OUT_OF_RANGE`.
- **Cause:** It asked for the generation with a read at the end of the log, which a trim can overtake.
- **Fix:** It uses a get, and the read only where that fails for lost keys.
- **Test:** `trims_to_the_end_of_the_log_fail_no_run` in `tests/api/imports.rs`.
