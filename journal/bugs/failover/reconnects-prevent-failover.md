# A peer whose connections ended at once was never suspected

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** With full-size packets corrupted or reset, a node made 3,000 connections in 30 s, and its groups committed nothing.
- **Cause:** Each handshake counted as a frame, so no silence arose.
- **Fix:** Four or more connections that each end within `fence_timeout`, over at least that time, are a sign of failure until
  `link_timeout` after the last. A window of seconds was rejected, because it would stop a link that is reset often and works in
  between. Since pass 2 a connection of up to 5 s counts too, if a paired leader has waited for one commit throughout it.
- **Test:** `peer_whose_slow_connections_end_at_each_large_frame_is_fenced`,
  `peer_whose_connections_end_at_each_large_frame_is_fenced_and_rejoins_afterwards`,
  `only_a_lasting_series_of_short_connections_is_a_failure`, and the reproduction of this name.
