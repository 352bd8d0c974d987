# One call with a high logical time made every snapshot and backup fail

- **Found by:** A model tester that reviewed the design of 0.5.0.
- **Symptom:** After a seal at 2^49, or a correction with a time in microseconds, `scan --all` and `backup run` failed with `exceeds the limit`.
- **Cause:** A seal at the limit leaves its group above it, where the other groups could not follow. A correction had no limit.
- **Fix:** Both have the limit 2^49 above the leader's clock. Any constant limit has the same problem at its end, while this one passes an accepted time within the offset of two clocks.
- **What remains:** A cluster in which 0.5.0 has accepted such a correction stays without snapshots, since a group cannot tell that time from a new mistake.
- **Tests:** `other_group_follows_the_highest_accepted_logical_time`, `correction_with_a_logical_time_in_microseconds_is_refused`, and the reproduction.
  Its `--reconcile` variant sets `has_read_debit_copies` again, and requires that an error names `logical_time`.
