# `tail --cursor` did not commit behind a slow pipe

- **Found by:** A model tester of clients and consumers.
- **Symptom:** No cursor existed after 150,000 lines and 15 s.
- **Cause:** The commits shared a thread with the blocking writes, and that never yielded during a backlog.
- **Fix:** The commits run on the runtime's thread. The output is flushed after 32 KiB, in parts of about 64 records that end with an append, so the cursor also follows a reader that needs minutes for one page.
- **Cost:** With a cursor, one write per 32 KiB instead of 256 KiB.
- **Test:** `tail_commits_what_its_reader_has_taken_while_its_write_blocks`.
