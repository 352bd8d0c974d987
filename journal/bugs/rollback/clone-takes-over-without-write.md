# A clone at a solo leader's addresses takes over without a write that the running original has

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A clone of a solo leader takes over without an acknowledged write, although the original runs and has it.
- **Cause:** In 0.3.0: the clone only waits until its record is two periods old
  (twinlog-consensus/src/node_record/verdict.rs:191-200), and no acknowledgement waits for a record.
- **Fix:** With [the record for each batch](../../protocol/record-per-batch.md), the clone either has the write or does not know the stored stamp.
- **Test:** `record_shows_every_backup_that_lacks_a_write_on_one_copy` in the simulator, the model scenario `solo-copy`,
  and the reproduction of this name.
