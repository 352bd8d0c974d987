# `tail --cursor` committed records that were unread in a socket

- **Found by:** A model tester of the clients.
- **Symptom:** With a Unix socket as standard output, as Node.js creates it, the cursor was at 200 after 5 records were read.
- **Cause:** [The fix for pipes](tail-cursor-passes-unread-pipe.md) counted everything but a FIFO as empty.
- **Fix:** `SIOCOUTQ` bounds the unread bytes of a socket, and the socket's error shows a close with unread data. For TCP, that covers only what the peer has not acknowledged.
- **Cost:** The bound includes buffer overhead, so commits behind a socket are later than behind a pipe.
- **Test:** `tail_commits_no_record_that_remains_in_its_socket`.
