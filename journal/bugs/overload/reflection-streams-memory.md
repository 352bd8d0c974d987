# Reflection and health streams were outside every budget

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A `read-only` client with 16,000 unread reflection streams took 1,535 MiB.
- **Cause:** Only the `Log` service charged its streams.
- **Fix:** A reflection stream counts 128 KiB toward its address and a health stream 16 KiB, until its last byte is written. Both
  are admitted like readers, so they exclude no write. Four health streams per connection are free, so that a probe reaches a node
  with full buffers.
- **Tests:** `reflection_streams_count_toward_the_budget_of_their_address`, which failed before, and the script
  `reflection_streams_memory`.
- **Cost:** Reflection is `OVERLOADED` above 5/8 of a buffer.
