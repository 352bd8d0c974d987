# A relay for another store makes a replica without peer and witness acknowledge writes

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A relay whose settings name another store answers probes, so a replica without peer and witness acknowledges
  writes.
- **Cause:** In 0.3.0: a probe is empty. twinlog-witness/src/relay_client.rs:38-40 accepts any answer, and
  twinlog-cas-server/src/relay/upstream.rs:37-42 probes whatever it is configured for.
- **Fix:** No acknowledgement rests on a probe any more. See [the record for each batch](../../protocol/record-per-batch.md).
- **Test:** `node_that_reaches_only_its_relay_stops_serving` in the simulator,
  and the reproduction of this name.
