# The advice for a late `last_in_append` could not be followed

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** It asked for a change of line 1, which was already appended.
- **Cause:** The message was written for a pipe.
- **Fix:** It asks for `first_in_append` in the line that it names.
- **Test:** `lines_before_the_first_marker_are_one_append_or_an_error` in `tests/api/imported_appends.rs`.
