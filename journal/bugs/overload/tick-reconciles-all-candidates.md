# A node with 100,000 leaderless groups saturates its loop while its peer is down

- **Found by:** The reproduction `many_groups` on a busy machine, where node 0 did not come to lead every group.
- **Symptom:** After a kill of the peer during the first elections, the node used a whole core, and `/metrics` answered 503 in every sample.
- **Cause:** A candidate that cannot win is never converged, and each tick reconciled every unconverged group.
- **Fix:** A tick takes 4,096 of them in round-robin order, and every group with a waiting call. The node then used 20% of a core, and answered every sample.
  Marking such candidates as converged was not tried: each cause of a blocked election would need its own wake-up.
- **Limits:** The groups that had not had a leader stayed unavailable without the peer, so `many_groups` now waits for the first elections.
- **Test:** `tick_takes_each_group_with_a_call_and_a_bounded_share_of_the_others`.
