# An import reported success after a forced recovery had lost its lines

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A resumed run with no line left exited with 0 on an empty group.
- **Cause:** Only the append of a batch checked the generation.
- **Fix:** Every run checks it at the end of its input.
- **Test:** `run_without_further_lines_fails_after_a_forced_recovery` in `tests/api/imports.rs`.
