# A disk and marker from the current solo epoch win the fenced peer's vote

- **Found by** a model tester of pass 1.
- **Symptom.** A lone survivor starts on a snapshot with its restart marker, and has no store for over 3 s. Its peer elects it, and later writes are lost.
- **Cause.** The snapshot's log reaches the fence's epoch, so without the store neither node can tell it from the intact survivor.
- **Fix.** A restarted node opens no peer link until the store has answered a read of its record. A wait only for logs that end solo would miss
  a copy from before the fence.
- **Test.** `old_disk_with_its_own_restart_marker_waits_through_a_witness_outage` in the simulator, and the script of this name.
- **Cost.** A node that restarts in a witness outage serves nothing until the witness is back, as after a reboot. `shard.trust_restart_marker`
  lets an operator who knows that the directory is current start it after 3 s.
- **Limit.** A lost store has no record, and a node that finds one starts, because `rebuild-store` needs its pairs. A machine that is reverted with its
  memory has no start. Until its next record it cannot tell that from an uninterrupted run, unless every paired commit calls the store.
