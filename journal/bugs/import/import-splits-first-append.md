# An import split the first append of a hand-written file

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A transfer with a record of 600 kB became two appends.
- **Cause:** Each line was an append until the first `last_in_append` had been read.
- **Fix:** The reader looks ahead by one maximal append, as far as a pipe has delivered. A first marker after that is an error.
  The lines that a pipe has delivered before a pause cannot be told from an input without markers, and are already appended then.
- **Test:** `lines_before_the_first_marker_are_one_append_or_an_error` in `tests/api/imported_appends.rs`.
