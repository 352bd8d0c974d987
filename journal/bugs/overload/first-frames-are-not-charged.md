# The first frame of a waiting stream was outside the limit of unread bytes

- **Found by:** a model tester, as a failure of `unread_bytes_of_many_connections_are_bounded` on a busy machine.
- **Symptom:** Fewer than 20 of 100 streams were refused, so more than the 64 that fit into the limit were waiting.
- **Cause:** The reader took a stream's first frame of 256 KiB from HTTP/2 to decode the prefix, and then charged only what HTTP/2 still had.
  The test was taken to be wrong, but the node did hold those bytes, up to a third more than its limit.
- **Fix:** The rest of that frame is charged too. It costs nothing.
- **Test:** `first_frames_count_as_unread_bytes` delays the second frame, and failed without the fix in the same way. The old test keeps its limits.
