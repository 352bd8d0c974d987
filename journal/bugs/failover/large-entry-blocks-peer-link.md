# One large append on a slow link kept a node pair on one copy

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** At 10 Mbit/s, an append of 2 MB restarted on over 100 connections.
- **Cause:** Only a whole frame kept a connection open.
- **Fix:** The reader reports a frame that keeps arriving every 100 ms. That keeps the connection, and ends no suspicion, so
  groups with waiting clients still fail over meanwhile.
- **Test:** `connection_stays_open_while_a_frame_keeps_arriving`, and the reproduction of this name.
