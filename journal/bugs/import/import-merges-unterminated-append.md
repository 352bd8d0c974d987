# An import accepted `first_in_append` inside an append

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** Without offsets, a debit whose credit line was missing was appended.
- **Cause:** Only a gap in the offsets showed a missing last line.
- **Fix:** In a line without an offset, `first_in_append` inside an append is refused.
- **Test:** `export_that_lacks_any_line_of_its_first_append_is_refused` in `tests/api/imported_appends.rs`.
