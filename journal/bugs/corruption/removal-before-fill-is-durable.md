# The source of a fill was removed before the fill was durable

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A leader restored a lost range from a former replica, approved its removal and crashed. The records were lost
  although no disk was.
- **Cause:** `may_need_replica` read the layout in memory.
- **Fix:** It stays true until the manifest with the fill is durable, as for [a repair](repair-reported-before-durable.md).
- **Tests:** `source_of_a_fill_is_needed_until_the_fill_is_durable`, and the reproduction `removal_before_fill_is_durable`.
  `replica_that_has_lost_unknown_keys_is_damaged_until_its_peer_has_refilled_it` had required the bug, and now compares with the
  state on disk.
