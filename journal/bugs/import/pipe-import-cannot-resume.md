# A pipe could not be resumed after its export had failed

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** `--resume` found no run.
- **Cause:** The end of a pipe deleted the progress file.
- **Fix:** For a piped export, the file moves to the subdirectory `ended`, where only `--resume` finds it. A new run of that input
  deletes it, and the newest 10,000 are kept. The end of any other pipe still counts as complete
  (`resume-skips-repeated-pipe.md`).
- **Test:** `resume_continues_an_ended_pipe_only_with_further_lines_of_an_export` in `tests/api/imports.rs`.
