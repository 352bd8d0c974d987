# A pipe could not be resumed after its writer had failed

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** `--resume` found no run after `export` had failed.
- **Cause:** The end of a pipe deleted the progress file.
- **Fix:** The file moves to the subdirectory `ended`, where only `--resume` finds it. A new run of that input deletes it, and the
  newest 10,000 are kept.
- **Test:** `pipe_whose_writer_has_ended_early_continues_only_with_resume` in `tests/api/imports.rs`.
