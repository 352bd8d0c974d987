# An import beside its own stopping run appended lines twice

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A rerun directly after SIGTERM started at line 1, and duplicated 4,096 lines.
- **Cause:** A locked progress file counted as none.
- **Fix:** A locked file refuses the run. The directory is locked while a run selects or creates its file, so two simultaneous
  starts see each other.
- **Test:** `input_is_refused_while_another_process_appends_it` in `tests/api/imports.rs`.
- **Cost:** Concurrent imports of two files with the same first record into one group need `--restart`.
