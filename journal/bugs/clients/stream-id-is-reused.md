# A reply could reach the stream of another client

- **Found by:** a model that read the code of 0.4.0.
- **Symptom:** None was observed: a `Batch` stream outlives its calls.
- **Cause:** The ID of a stream was its index in a slab, which the next stream reused.
- **Fix:** Streams and single calls have the versioned keys of a `SlotMap`.
- **Test:** `reply_for_a_dropped_stream_reaches_no_later_stream`.
