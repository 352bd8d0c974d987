# An import accepted half a transfer after a gap before a trim point

- **Found by:** a model tester of pass 2.
- **Symptom:** It appended a credit without its debit, and exited with 0.
- **Cause:** The first fix of `export_split_at_trim_point` marked the second part, and accepted it after any lower offset.
- **Fix:** The first part carries the mark, with the exact offset.
- **Test:** `export_that_is_split_at_a_trim_point_inside_an_append_needs_both_parts`.
