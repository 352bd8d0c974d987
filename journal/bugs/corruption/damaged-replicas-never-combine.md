# Replicas that were damaged in different blocks and in their indexes never repaired each other

- **Found by:** A model-run test of 0.3.0. The simulation seed 5006210 at `9e339d3` was traced to it too.
- **Symptom:** A record that was intact on one replica stayed unreadable, and the group stayed `catching_up`.
- **Cause:** With unknown keys and dropped tombstones, a fill could revive a deleted key. So the replica refilled its whole log,
  which needs a source that has no losses and is not behind.
- **Fix:** From format version 4, the second attempt takes the source's losses and its log as far as it goes, and derives the
  unknown rows from them ([design](../../storage/row-recovery.md)). An ordinary fill follows.
- **Tests:** `replicas_that_have_lost_different_blocks_and_their_indexes_combine_their_entries` and the two tests after it,
  `peer_with_entries_that_cannot_be_restored_is_neither_overwritten_nor_removed` across the switch from version 3 to 4, and the
  reproduction. `random_faults` no longer accepts a group that waits for the operator.
- **Cost:** Two messages and a row kind. Before `finalize-upgrade` such a group still waits.
