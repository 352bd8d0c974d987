# A paused node repeated a payment after its key had expired

- **Found by:** A model tester that tried the known bugs.
- **Symptom:** A node was paused for longer than the idempotency window with a payment in its socket, which then applied twice.
- **Cause:** A call's timeout starts when the node reads it. Keepalive pings bound the delay of a connection, but a paused node sends none.
- **Fix:** A node measures its own pauses. For 2 s after one of over a minute, or over half a window, it refuses appends with a key. A `first_attempt_ms` for
  keys was rejected: it protects no client that omits it, and relies on the clock of each one.
- **Cost:** `UNAVAILABLE` for those 2 s. Not covered: a proxy that holds a request for a whole window, a suspension that the node's monotonic clock omits, and a
  backlog that takes longer to read.
- **Test:** `append_with_an_idempotency_key_is_refused_after_a_pause_beyond_any_timeout`.
