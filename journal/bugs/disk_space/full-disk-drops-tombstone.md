# A trim on a full disk brought a deleted key back

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A replica that was rebuilt from that node had the old value.
- **Cause:** The first step of a full pass kept a record whose tombstone was in the memtable. A checkpoint then appended that
  tombstone to the compacted prefix, and a later step dropped it.
- **Fix:** A pass drops only the tombstones that were in segments when it started. Cancelling the pass instead would let
  frequent trims starve it.
- **Tests:** `checkpoint_of_a_trimmed_tombstone_during_a_full_pass_does_not_revive_its_key`, and the reproduction
  `full_disk_drops_tombstone`.
