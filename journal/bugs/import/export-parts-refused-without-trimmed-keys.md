# An import refuses complete parts of an export

- **Found by:** a model tester of pass 4.
- **Symptom:** A trim had split an append, and the concatenation of `export --to` and `export --from` at the trim point was refused. 0.3.0 accepts it.
- **Cause:** Only the lines of the first part have `trim_offset`. Without a live key below the trim point it is empty, and one of 0.3.0 lacks the field.
- **Fix:** That input equals a second part whose first is missing. So `export --from` at a trim point inside an append scans for one trimmed key,
  and without any marks its first record as the start of an append.
- **Test:** `export_parts_refused_without_trimmed_keys`.
