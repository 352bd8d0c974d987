# `--restart` left a run without a path

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** Later imports of that file were refused, or skipped 4,096 lines.
- **Cause:** A run of a pipe or of 0.3.0 has no path, so it was never discarded.
- **Fix:** It records that this path ignores it.
- **Test:** `restart_hides_a_run_without_a_path_from_later_runs_of_that_file` in `tests/api/imports.rs`.
