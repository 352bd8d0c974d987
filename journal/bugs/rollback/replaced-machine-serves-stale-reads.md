# An isolated solo leader serves stale reads without a bound after its node runs elsewhere

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** An isolated solo leader serves stale reads without a bound, after its node has been restarted on another machine.
- **Cause:** In 0.3.0: twinlog-consensus/src/replica/reads.rs:59, `CommitMode::Solo => true`. The fence excludes the peer, but not
  a second process of the same replica. attested_node_keeps_acknowledging shares that line.
- **Fix:** A solo read waits for a later call on the node's record ([the record for each batch](../../protocol/record-per-batch.md)). A group on one copy therefore serves no
  reads in a witness outage.
- **Test:** `survivor_serves_nothing_while_no_call_on_its_record_is_answered` in the simulator, the model scenario `solo-memory-copy`,
  and the reproduction of this name.
