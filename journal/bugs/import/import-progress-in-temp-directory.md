# An import kept its progress in the temporary directory

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** Without a writable home, a rerun after a reboot duplicated 4,096 lines.
- **Cause:** Any failure to create the state directory fell back to `$TMPDIR`.
- **Fix:** The fallback is removed. The error names the directory and `XDG_STATE_HOME`.
- **Test:** `run_without_a_writable_state_directory_appends_nothing` in `tests/api/imports.rs`.
- **Cost:** Such an account must set `XDG_STATE_HOME`.
