# A lone survivor reboots onto a snapshot from after its last node record

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A lone survivor reboots onto a snapshot from after its last node record, and an acknowledged write vanishes.
- **Cause:** In 0.3.0: no acknowledgement waits for the record (twinlog-consensus/src/node_record/writer.rs:190,
  twinlog-shard/src/calls/release.rs:159). The probe leaves no trace in the store.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
