# `tail --cursor --count` waited without end after its reader's `shutdown(SHUT_RD)`

- **Found by:** A model that read the fix for sockets.
- **Symptom:** The command waited for a queue that the reader would never empty.
- **Cause:** That shutdown causes no event of `poll`.
- **Fix:** On a Unix stream socket, an empty `send` detects it. On another socket that would send a datagram or consume the error of a reset.
- **Cost:** Three system calls per check.
- **Test:** `tail_commits_no_record_that_remains_in_its_socket`.
