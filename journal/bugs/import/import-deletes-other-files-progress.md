# `--restart` deleted the progress of another file

- **Found by:** a model tester of pass 1.
- **Symptom:** The other file had the same first line. Its rerun duplicated 4,095 lines.
- **Cause:** `--restart` deleted the newest run with that first line.
- **Fix:** It deletes only runs with the same path and first record, and a rerun prefers those.
- **Test:** `restart_keeps_the_progress_of_another_file_with_the_same_first_line` in `tests/api/imports.rs`.
