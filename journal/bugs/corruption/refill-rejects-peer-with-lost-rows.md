# A peer whose only losses were rows never refilled a replica

- **Found by:** Storage seeds that a model developer ran on 0.3.0.
- **Symptom:** The group stayed `catching_up` until an operator acted.
- **Cause:** A replica keeps the rows of expiries and tombstones after it has forgotten their range. Its compacted chunks are then
  partial, which a refill refused.
- **Fix:** [The row recovery](../../storage/row-recovery.md) accepts such a source, and adopts its expiries.
- **Tests:** `peer_that_has_only_the_row_of_an_expiry_restores_unknown_keys_and_that_row`.
