# A repeated deletion reported that its cursor did not exist

- **Found by:** A model tester of clients and consumers.
- **Symptom:** `delete_cursor` returned False after a lost reply, although it had deleted the cursor.
- **Cause:** The client returned the last attempt's `deleted`.
- **Fix:** Only an existing cursor makes the leader issue a `cursor_version`. With that and an unanswered attempt, the result is true. See [the
  design](../../clients/late-cursor-calls.md).
- **Cost:** Two concurrent deletions can both return true after a lost reply.
- **Test:** `repeated_deletion_reports_that_the_cursor_existed`.
