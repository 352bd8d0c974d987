# `tail --cursor --count` exited with 0 and committed nothing

- **Found by:** A model tester of the cursor fixes.
- **Symptom:** A reader took its 5 lines and closed the pipe. Each run printed the same records. Release 0.5.0 committed them.
- **Cause:** Any closed pipe ended the command with status 0, before its commit.
- **Fix:** A complete output that has left the pipe is committed, whether the reader has closed it or not. Any other closed pipe is an error with `--cursor`.
  An error in both cases would fail a correct reader at random. It would protect only a reader that fails within the 10 ms between two polls.
- **Cost:** As in 0.5.0, a reader that buffers all `--count` records and drops some, as `head` can, skips them.
- **Tests:** `tail_commits_its_count_if_the_reader_empties_and_closes_the_pipe` and `tail_commits_no_record_that_remains_in_its_pipe`.
