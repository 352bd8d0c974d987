# An import skipped the lines of a run that a complete one had repeated

- **Found by:** a model tester of pass 1.
- **Symptom:** A later import of the same lines set only 2,000 of 5,000 balances.
- **Cause:** A pipe without `--resume` left the progress of the interrupted run.
- **Fix:** A complete run deletes the progress of each interrupted run whose sent lines are a prefix of its input.
- **Test:** `complete_run_supersedes_an_interrupted_run_whose_lines_it_repeats` in `tests/api/imports.rs`.
