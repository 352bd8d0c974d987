# An unread Batch stream was never reset while its client sent calls

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Two unread streams kept 50 MB for 30 s, and their address got no subscription.
- **Cause:** Each call or reply restarted `stalled_reader_timeout`.
- **Fix:** The writer keeps the start of its wait until it has sent a chunk.
- **Tests:** `unread_batch_stream_is_reset_although_its_client_sends_calls`, which failed before, and the script
  `stalled_batch_not_reset`.
