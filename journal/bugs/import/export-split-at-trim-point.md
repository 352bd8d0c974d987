# An export in two parts was refused if they met at a trim point inside an append

- **Found by:** a model tester of pass 1.
- **Symptom:** The import said that the first record of an append was missing.
- **Cause:** The guard of pass 1 could not tell that line from one after a lost line.
- **Fix:** The lines of the first part name the trim point, and the import accepts the record at that offset after them. If no
  trimmed key is live, that part is empty, and the import still needs `--allow-partial-appends`.
- **Test:** `export_that_is_split_at_a_trim_point_inside_an_append_needs_both_parts`.
