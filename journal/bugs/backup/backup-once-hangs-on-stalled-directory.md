# `backup run --once` hung on a stalled directory

- **Found by:** A model tester that compared the code with outside documentation.
- **Symptom:** With a flush that blocks, the command ignored `--timeout` and printed nothing.
- **Cause:** Only the requests to S3 had a timeout.
- **Fix:** Operations in a directory have the same. A write that has timed out does not publish its file afterwards, unless it was
  already renaming it.
- **Cost:** A flush that takes over 20 s is repeated, and its thread stays until it returns.
- **Tests:** `blocked_operation_in_a_directory_times_out`, and the reproduction `backup_once_hangs_on_stalled_directory`.
