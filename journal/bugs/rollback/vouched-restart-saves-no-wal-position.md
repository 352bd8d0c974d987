# A node that restarted in a witness outage saved no WAL position

- **Found by:** a model tester of the [keepers](../../protocol/wal-position-keepers.md).
- **Symptom:** A pair restarted with `shard.trust_restart_marker`, and later rebooted onto copies from after that restart. It lost acknowledged writes, although two keepers ran.
- **Cause:** Only a process that had written its record sent positions, but such a process commits without that.
- **Fix:** Each active process that may open its peer links sends them.
- **Tests:** `other_nodes_show_the_copies_of_a_pair_from_during_a_witness_outage`, and the reproduction.
