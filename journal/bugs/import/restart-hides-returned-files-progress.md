# `--restart` hid a run from its own file

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** A corrected file that returned to its path duplicated 4,096 lines.
- **Cause:** The run recorded only the path of the input that had ignored it.
- **Fix:** It records the path and the first record. Another file with the same path and the same first record counts as a new
  version of the input, so its `--restart` deletes the run.
- **Test:** `renamed_file_continues_after_a_restart_at_its_former_path` in `tests/api/imports.rs`.
