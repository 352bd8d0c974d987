# `Seal` counted a replica with known corruption

- **Found by:** a model second reader, and then a simulator test.
- **Symptom:** `Seal` succeeded while an earlier record had one intact copy, although it promises two.
- **Cause:** It waited only for the copies of its own entry.
- **Fix:** It fails with the retryable `OVERLOADED` until the repair. A backup must go on just then, so it sets `allow_corrupt_copy`, which it does only
  for a leader that has reported such a copy. So no node of 0.5.0 gets that field from a backup, except one that forwards the call.
- **Cost:** Snapshots wait for a repair. So does a backup of 0.5.0.
- **Test:** `seal_waits_while_corruption_leaves_a_record_on_one_copy`.
