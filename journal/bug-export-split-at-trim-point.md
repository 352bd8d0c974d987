# An export in two parts was refused if they met at a trim point inside an append

- **Found by:** a model tester of pass 1.
- **Symptom:** The import said that the first record of an append was missing.
- **Cause:** The guard of pass 1 could not tell that line from one after a lost line.
- **Fix:** The export marks it with `follows_trim`, and the import accepts it after a line with a lower offset. Marking it as the
  start of an append would have let the second part alone apply half a transfer. If no trimmed key is live, the first part is
  empty, and the import still needs `--allow-partial-appends`.
- **Test:** `export_that_is_split_at_a_trim_point_inside_an_append_needs_both_parts`.
