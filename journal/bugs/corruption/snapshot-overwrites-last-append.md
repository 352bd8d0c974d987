# A damaged leader overwrote its returning peer's intact copy

- **Found by** a model-run test of 0.3.0.
- **Symptom.** While the peer was down, the leader trimmed its log, and a block of the last two-copy append was damaged. Its snapshot then replaced the peer's copy.
- **Cause.** A restarted peer serves its last entries only if the request names their epoch. The leader had dropped that epoch at the trim, and took the
  refusal to mean that the peer lacks them too.
- **Fix.** The stored log summary keeps every epoch from the two-copy index on, and eight before it. The format already allows that. Letting the peer commit up to the
  fence's `two_copy_index` was not built: that index lags after a restart of the leader, and a rebooted disk can hold other entries there.
- **Test.** `peer_provides_its_unapplied_entries_of_a_compacted_epoch`.
- **Cost.** Eight more epochs per trimmed group in the manifest.
