# A consumer behind a slow link discarded all its replies

- **Found by:** A model tester of clients and consumers.
- **Symptom:** At 1 Mbit/s, no record arrived in 80 s while the link carried 10 MB.
- **Cause:** The client saw only complete HTTP/2 frames of up to 256 KiB, so it closed connections that were delivering. Its timeouts also discarded replies that were on their way, and repeated their requests.
- **Fix:** The client counts each read of at least 512 bytes from a connection as progress. The timeouts of a consumer's and a subscription's calls restart with that progress. The node still
  ends a call at its own deadline. `Consumer::commit_cursor` uses the connections without pages. Smaller frames were rejected: they cost the node a write each, and need a new node.
- **Cost:** One clock read per large read of a socket, and up to 100 more locks of the dispatcher per second and connection. The script now gets 6.40 MB of records with 6.57 MB of traffic.
- **Test:** `connection_survives_a_frame_that_takes_longer_than_its_silence_timeout` and `only_an_idle_timeout_restarts_while_replies_arrive`.
