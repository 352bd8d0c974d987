# An import started again after its file was reformatted

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** After a correction with compact JSON, 4,096 lines were appended twice.
- **Cause:** A run was found only by the text of its first line.
- **Fix:** The name of a progress file also has hashes of the canonical path and of the first parsed record. Either finds the run,
  which then refuses the other lines. A file with another path and another first record is a new input.
- **Test:** `rewritten_file_of_an_interrupted_run_is_refused` in `tests/api/imports.rs`.
