# A deposed leader answered SEQUENCE_GAP for an acknowledged sequence

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** In a rack cut, the old leader said that `after_sequence` 1 had no outcome, after the new one had acknowledged it.
- **Cause:** That refusal and `TOO_MANY_UNCONFIRMED` depend on the log, but were sent without a proof of leadership.
- **Fix:** Both wait for the proof, like every other answer from the log.
- **Tests:** `deposed_leader_reports_no_gap_for_a_sequence_that_its_successor_has_acknowledged`, which failed before, and the
  script `stale_leader_sequence_gap`.
- **Cost:** These refusals take one round trip to the peer or the witness.
- **Changed tests:** The new timing exposed two simulator tests that also fail without this fix, for 3 and 5 of 150 seeds. In
  `idle_group_stays_paired_beside_a_full_disk` the node freed enough space, so the fault is now applied twice.
  `relay_without_the_store_lets_no_write_be_acknowledged` is unchanged. It showed that after a store outage, the back-off of the
  node record kept a node from using its relay for up to 3 s. The first answered probe after a period without any now starts a
  read of the record at once. Both tests pass 150 seeds.
