# The export of an append at the size limit could not be imported

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** The import refused an unchanged export.
- **Cause:** An `add` has no value, but its exported balance counted toward the limit.
- **Fix:** A value that is a balance does not count. The largest log entry is unchanged.
- **Test:** `largest_append_with_a_balance_change_is_imported_whole`.
