# One second of read errors stopped a solo leader

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Every payment failed with `UNAVAILABLE` while the peer was away, also after a restart.
- **Cause:** The first EIO dropped the key index, and the rebuild then marked a segment. Nothing read that segment again, and
  its salvage waited for the index.
- **Fix:** A background job reads marked segments again after 1 to 10 s, and clears the mark of an intact one. A key run with an
  I/O error stays in use unless the error persists while other reads succeed.
- **Tests:** `replica_without_a_peer_serves_as_soon_as_read_errors_end`, and the reproduction `read_error_stops_solo_group`.
