# The unread bytes of a connection were outside every budget

- **Found by:** the journal of 0.3.0.
- **Symptom:** Each further connection of a client with a full buffer held up to 4 MiB of the node.
- **Cause:** HTTP/2 buffers what arrives for a `Batch` stream that waits for its budget.
- **Fix:** A second budget per client address and node counts those bytes, and a stream beyond it ends with `OVERLOADED`. Charging
  the first budget would let waiting streams block each other.
- **Test:** `unread_bytes_of_many_connections_are_bounded`.
