# A leader that reached only a relay kept acknowledging beside its copy

- **Found by** a model-run test of 0.3.0.
- **Symptom.** A solo leader was cut off from the store but not from its relay. An exact copy took over, and 30 s later both acknowledged offset 1.
- **Cause.** A relay's answer proved contact however long the node had not read its record. Record calls never use a relay.
- **Fix.** A relay's answer counts only within two record periods after the node sent a call that returned its record. Later it counts as a failed
  probe, so the node probes the store itself.
- **Test.** `node_that_reaches_only_its_relay_stops_serving` in the simulator, since [the record for each batch](../../protocol/record-per-batch.md) replaced this fix.
- **Cost.** Such a leader stops acknowledging after two periods. While record calls take longer than a period, probes partly bypass the relays.
