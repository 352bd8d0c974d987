# `--restart` deleted the progress of a file that was renamed

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** A new file at the former path was restarted, and the renamed one then duplicated 4,096 lines.
- **Cause:** The path alone selected the progress to delete.
- **Fix:** It is deleted only if the path and the first record both match. Any other run records that this path ignores it.
- **Test:** `renamed_file_continues_after_a_restart_at_its_former_path` in `tests/api/imports.rs`.
