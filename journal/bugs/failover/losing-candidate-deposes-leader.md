# A candidate that loses to a fence deposes the leader when the link returns

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** At the heal of a rack cut, solo leaders step down and are elected again, which stalls their groups for 30 to 45 ms.
- **Cause:** A candidate raises its term before its CAS, which then loses to the leader's fence.
- **Fix:** A candidate that takes its leader for failed writes the witness's vote for the next term first, and enters that term only if the write
  succeeded. A campaign beside a healthy peer keeps the old order, so that a hanging store cannot delay the peer's vote.
- **Tried:** Leading at once, without a flush of the own vote, would save one flush per failover. The random walks found two leaders of one term
  after a crash, and both could have written to the same tail.
- **Test:** `candidate_that_loses_to_a_fence_does_not_depose_the_leader_after_the_heal`, and the mutation `lead-before-the-own-vote-is-durable`.
