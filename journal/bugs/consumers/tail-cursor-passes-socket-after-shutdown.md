# `tail --cursor` committed unread records after a shutdown of its socket

- **Found by:** A model tester of the fix for sockets.
- **Symptom:** The reader had read 5 of 200 records and shut the socket down. The cursor was at 200.
- **Cause:** [That fix](tail-cursor-passes-unread-socket.md) took a hang-up without an error for an empty queue, which holds only after a close.
- **Fix:** The size of the queue counts after a hang-up too.
- **Cost:** None.
- **Test:** `tail_commits_no_record_that_remains_in_its_socket`.
