# Over a slow link, a client closed its working connection before a large append had arrived

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** An append of 1 MB over 2 Mbit/s was sent ten times in 40 s, and never completed.
- **Cause:** The ping waited behind the client's own bytes, and only a pong or a reply counted as contact.
- **Fix:** The client sets a request header, with which a node sends empty replies while a message arrives. It sends frames of 32
  KiB, so the link may be as slow as 0.1 Mbit/s. Progress of the sender's socket was rejected as evidence, since buffers take the
  whole window of 1 MiB. A longer timeout would delay the replacement of a dead connection. A node of 0.3.0 ignores the header.
- **Tests:** `large_append_completes_over_a_slow_link`, which failed before, and the script `large_append_never_completes`.
- **Cost:** One frame per 32 KiB of a message instead of one per 256 KiB.
