# After a lost range with unknown keys, a group refused every payment for good

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Each append with an idempotency key failed with `DATA_DAMAGED`, also after the window and a trim.
- **Cause:** Only a later segment with idempotency keys could advance their expiry, and none could be written.
- **Fix:** A replica notes the log's highest timestamp when it learns of a lost range. The keys of a trimmed range expire once
  that is older than the window. It is not stored, so a restart delays the expiry. The timestamps of later segments were
  rejected as the bound, because compaction drops them.
- **Tests:** `unknown_idempotency_keys_of_a_lost_range_expire_without_a_later_key`, and the reproduction
  `lost_idempotency_keys_never_expire`.
- **Remainder, fixed in pass 2:** From format version 4 the timestamp is stored with the losses and travels with snapshots, so a
  restart no longer starts the window again. The test now has a restart.
