# `tail --cursor` committed records that were still in its pipe

- **Found by:** A model tester of clients and consumers.
- **Symptom:** The reader exited after 5 lines, and the next run skipped the other 195.
- **Cause:** A flush into a pipe counted as delivery.
- **Fix:** `tail` commits only the pages that have left the pipe (`FIONREAD`), and nothing once the reader has closed it early. It cannot know whether a reader has
  processed what it has read.
- **Cost:** With `--count`, it ends only when the pipe is empty or closed.
- **Test:** `tail_commits_no_record_that_remains_in_its_pipe`.
