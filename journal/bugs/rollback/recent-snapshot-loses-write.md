# A lone survivor reboots onto a snapshot from after its last node record

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A lone survivor reboots onto a snapshot from after its last node record, and an acknowledged write vanishes.
- **Cause:** In 0.3.0: no acknowledgement waits for the record (twinlog-consensus/src/node_record/writer.rs:190,
  twinlog-shard/src/calls/release.rs:159). The probe leaves no trace in the store.
- **Fix:** A solo entry commits only after the store has confirmed a later stamp. See [the record for each batch](../../protocol/record-per-batch.md), also for the cost.
- **Test:** `record_shows_every_backup_that_lacks_a_write_on_one_copy` in the simulator, the model scenario `solo-old-disk`,
  and the reproduction of this name.
