# A consumer behind a slow link discarded all its replies

- **Found by:** A model tester of clients and consumers.
- **Symptom:** At 1 Mbit/s, no record arrived in 80 s while the link carried 10 MB.
- **Cause:** The client saw only complete HTTP/2 frames of up to 256 KiB, so it closed connections that were delivering. Its timeouts also discarded replies that were on their way, and repeated their requests.
- **Fix:** The client counts each read of at least 512 bytes from a connection as progress. The timeouts of a consumer's and a subscription's calls restart with that progress. The node still
  ends a call at its own deadline. `Consumer::commit_cursor` uses the connections without pages. Smaller frames were rejected: they cost the node a write each, and need a new node.
- **Second attempt:** At 320 kbit/s, that still delivered nothing in 240 s. The node closed each connection after 60 s, because its ping waited behind pages. It now keeps one on which
  any byte arrives, and the client sends an empty batch while its own ping waits. The gaps within a reply also extend a consumer's timeouts for silence. That alone did not help, and the first
  change was not measured without it. All 6.40 MB now arrive, with 8.25 MB of traffic for a consumer and 6.59 MB for subscriptions. After a gap, a consumer leaves a dead node up to three gaps later.
- **Cost:** One clock read per large read of a socket, and up to 100 more locks of the dispatcher per second and connection. The script now gets 6.40 MB of records with 6.6 to 7.1 MB of traffic.
- **Test:** `connection_survives_a_frame_that_takes_longer_than_its_silence_timeout`, `only_an_idle_timeout_restarts_while_replies_arrive`,
  `gaps_within_a_reply_extend_the_timeouts_of_a_consumer_for_a_while` and `ping_times_out_only_after_an_interval_without_a_byte`.
