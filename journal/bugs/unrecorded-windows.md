# Copies that no record has followed lose a pair's writes

- **Found by:** a model-run test of 0.3.0. They are the first three [limits](../../docs/reference/guarantees.md#limits).
- **Cause:** A pair commits without the witness, so those commits leave no trace outside the two disks.
- **Fix:** Open. Each case equals an execution in which the nodes stop at the time of the copy, and must resume on it. Their disks, markers and
  store are the same in both. Only a record before each paired commit would tell, which would stop every group in a witness outage.
- **Tests,** all expected to fail: `pair_reboots_onto_unrecorded_copies`, `survivor_reverted_after_unrecorded_rejoin`, `reverted_pair_resumes_without_store`,
  and for a forgotten vote `survivor_on_a_copy_from_before_its_vote_does_not_win_the_same_term`.
