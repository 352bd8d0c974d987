# `--resume` took an earlier complete pipe for an interrupted repeat

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** The repeat was killed before it had a progress file. Its resumption exited with 0, and appended nothing.
- **Cause:** Every pipe that had ended could be resumed.
- **Fix:** Only a piped export can, and only if the input has further lines.
- **Test:** `resume_continues_an_ended_pipe_only_with_further_lines_of_an_export` in `tests/api/imports.rs`.
